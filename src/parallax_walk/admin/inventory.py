"""Reads the site list and the link list, as CSV or TOML, and writes a link list."""

import csv
import io
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from parallax_walk.admin.topology import propose_links
from parallax_walk.config.loading import load_toml, read_text_file
from parallax_walk.config.manifest import Link, Site
from parallax_walk.config.manifest_validation import validate_links, validate_sites
from parallax_walk.errors import ConfigurationError

RowT = TypeVar("RowT", bound=msgspec.Struct)


class _SiteRow(msgspec.Struct, forbid_unknown_fields=True):
    site_id: str
    region: str
    address: str | None = None
    uplink_mbit_s: float | None = None


class _LinkRow(msgspec.Struct, forbid_unknown_fields=True):
    a: str
    b: str
    mbit_s: float | None = None
    rtt_ms: float = Link(0, 0).rtt_ms


class _Inventory(msgspec.Struct, forbid_unknown_fields=True):
    sites: list[_SiteRow] = []
    links: list[_LinkRow] = []


def load_sites(path: Path) -> list[Site]:
    """Return the sites in file order, without public keys."""
    rows = load_toml(path, _Inventory).sites if _is_toml(path) else _read_csv(path, _SiteRow)
    sites = [Site(public_keys=(), **msgspec.structs.asdict(row)) for row in rows]
    validate_sites(sites)
    return sites


def load_or_propose_links(
    sites: Sequence[Site], site_file: Path, link_file: Path | None
) -> list[Link]:
    """Return the links in `link_file`, else those in a TOML `site_file`, else a proposal."""
    path = link_file or site_file
    if _is_toml(path):
        rows = load_toml(path, _Inventory).links
    else:
        rows = _read_csv(path, _LinkRow) if link_file else []
    if not rows and link_file is None:
        return propose_links(sites)
    indexes = {site.site_id: index for index, site in enumerate(sites)}
    unknown_ids = sorted({site_id for row in rows for site_id in (row.a, row.b)} - set(indexes))
    if unknown_ids:
        raise ConfigurationError(f"{path} links unknown sites: {', '.join(unknown_ids)}")
    links = [Link(indexes[row.a], indexes[row.b], row.mbit_s, row.rtt_ms) for row in rows]
    validate_links(sites, links)
    return links


def encode_links_csv(sites: Sequence[Site], links: Sequence[Link]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(_LinkRow.__struct_fields__)
    for link in links:
        writer.writerow((sites[link.a].site_id, sites[link.b].site_id, link.mbit_s, link.rtt_ms))
    return text.getvalue().encode()


def _is_toml(path: Path) -> bool:
    return path.suffix.lower() == ".toml"


def _read_csv(path: Path, row_type: type[RowT]) -> list[RowT]:
    """Decode each row that is not blank. An empty cell takes the column's default."""
    text = read_text_file(path).lstrip("\n")
    delimiter = max(",;\t", key=text.partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    rows = []
    try:
        columns = ["_".join(name.lower().split()) for name in next(reader, [])]
        for column in filter(None, columns):
            if column not in row_type.__struct_fields__ or columns.count(column) > 1:
                raise ConfigurationError(
                    f"{path} has an unknown or repeated column {column!r}; "
                    f"the columns are {', '.join(row_type.__struct_fields__)}"
                )
        for cells in reader:
            fields: dict[str, Any] = {}
            for index, cell in enumerate(map(str.strip, cells)):
                if cell and (index >= len(columns) or not columns[index]):
                    raise csv.Error(f"cell {index + 1} has no column name")
                if cell:
                    fields[columns[index]] = cell
            if fields:
                rows.append(msgspec.convert(fields, row_type, strict=False))
    except (csv.Error, msgspec.ValidationError) as error:
        raise ConfigurationError(f"{path}, line {reader.line_num}: {error}") from None
    return rows

"""Reads the site list and the link list, as CSV or TOML, and writes a link list."""

import csv
import io
from collections.abc import Sequence
from pathlib import Path

import msgspec

from parallax_walk.admin.spreadsheet import load_csv_rows
from parallax_walk.admin.topology import propose_links
from parallax_walk.config.loading import load_toml
from parallax_walk.config.manifest import Link, Site
from parallax_walk.config.manifest_validation import validate_links, validate_sites
from parallax_walk.errors import ConfigurationError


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
    rows = load_toml(path, _Inventory).sites if _is_toml(path) else load_csv_rows(path, _SiteRow)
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
        rows = load_csv_rows(path, _LinkRow) if link_file else []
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

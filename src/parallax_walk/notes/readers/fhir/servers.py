"""Keeps a source to one server, because an id is unique only there."""

import re

from parallax_walk.notes.readers.rows import SourceFileError
from parallax_walk.notes.readers.sources import Source

_RESOURCE_URL = re.compile(
    r"(?i:https?)://([^/]+?)(?::80|:443)?(/.*?)??/+(Patient|DocumentReference)/[^/]+(?:/_history/.*)?"
)
_DEFAULT_PORT = re.compile(r":(?:80|443)(?=/|$)")


def check_server(position: str, url: str | None, source: Source) -> None:
    """Raise SourceFileError unless the contract has, or may take, the server of `url`."""
    if source.options.is_removal or not (match := _match_url(url)):
        return
    # Patients may have a server of their own.
    key, base, properties = f"{match[3]} server", _get_base(match), source.contract.properties
    if key not in properties and (source.is_open or is_own_url(url, source)):
        properties[key] = base
    if properties.get(key) != base and not _is_alias(base, source):
        raise SourceFileError(
            f"this URL names a server that source {source.name!r} does not have; if it is that "
            "source's server, pass --server-alias HOST once, with the base path if only that "
            "differs. Import another server with its own --source NAME and --note-id-prefix",
            position,
        )


def is_own_url(url: str | None, source: Source) -> bool:
    """Whether `url` is relative, or names a server that the contract has."""
    if not (match := _match_url(url)):
        return True
    return _get_base(match) in source.contract.properties.values() or _is_alias(
        _get_base(match), source
    )


def _match_url(url: str | None) -> re.Match[str] | None:
    return _RESOURCE_URL.fullmatch(url) if url and "://" in url else None


def _get_base(match: re.Match[str]) -> str:
    """Return the host and the base path, without any credentials."""
    return (match[1].rpartition("@")[2] + (match[2] or "")).lower()


def _is_alias(base: str, source: Source) -> bool:
    names = (base, base.partition("/")[0])
    return any(_DEFAULT_PORT.sub("", alias) in names for alias in source.contract.server_aliases)

"""Read-only access to a state directory, also while its node runs."""

import math
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import CorruptDataError, StorageError
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import Reservation
from parallax_walk.protocol.state import WitnessState
from parallax_walk.storage import layout
from parallax_walk.storage.state_directory import (
    BLOB_DIRECTORY_NAME,
    DATABASE_NAME,
    LEGACY_FORMAT_VERSIONS,
    check_format_version,
    decode_row,
)


def _run_query(state_directory: Path, query: str, *parameters: object) -> Iterator[Any]:
    path = Path(state_directory).resolve() / DATABASE_NAME
    try:
        with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
            if check_format_version(database, path):
                yield from database.execute(query, parameters)
    except sqlite3.Error as error:
        raise StorageError(f"cannot read {path}: {error}") from error


def _read_witnessed_slot(state_directory: Path) -> float:
    """Return the last slot whose row is final. Up to state format 7, all rows were."""
    value = read_value(state_directory, layout.WITNESS_KEY)
    return layout.decode_stored(value, WitnessState).witnessed.anchor.slot if value else math.inf


def read_ledger(state_directory: Path) -> Iterator[LedgerRow]:
    """Yield the witnessed rows in slot order, from slot 1 or the retention horizon."""
    query = "SELECT slot, hash, row FROM ledger WHERE slot <= ? ORDER BY slot"
    for row in _run_query(state_directory, query, _read_witnessed_slot(state_directory)):
        yield decode_row(*row)


def read_unwitnessed_rows(state_directory: Path) -> Iterator[LedgerRow]:
    """Yield the rows after those of `read_ledger`. Only a witnessed descendant makes one final."""
    query = "SELECT slot, hash, row FROM ledger WHERE slot > ? ORDER BY slot"
    for row in _run_query(state_directory, query, _read_witnessed_slot(state_directory)):
        yield decode_row(*row)


def read_ledger_hashes(state_directory: Path) -> dict[int, bytes]:
    query = "SELECT slot, hash FROM ledger WHERE slot <= ?"
    return dict(_run_query(state_directory, query, _read_witnessed_slot(state_directory)))


def read_manifests(state_directory: Path) -> list[bytes]:
    """Return every signed manifest that the site has stored, oldest first."""
    query = "SELECT value FROM state WHERE key LIKE ? ORDER BY key"
    rows = _run_query(state_directory, query, f"{layout.MANIFEST_HISTORY_PREFIX}%")
    return [value for (value,) in rows]


def read_authored_proposal(state_directory: Path) -> Proposal | None:
    value = read_value(state_directory, layout.AUTHORED_KEY)
    if not value or value == msgspec.msgpack.encode(None):
        return None
    return layout.decode_stored(value, Proposal)


def read_reservations(state_directory: Path) -> dict[str, Reservation]:
    """Return the site's copy of the privacy reservations, by site id."""
    query = "SELECT value FROM state WHERE key LIKE ?"
    rows = _run_query(state_directory, query, f"{layout.RESERVATIONS_KEY}/%")
    entries = (msgspec.msgpack.decode(value, type=tuple[str, SiteEntry]) for (value,) in rows)
    return {site_id: entry.reservation for site_id, entry in entries if entry.reservation}


def read_value(state_directory: Path, key: str) -> bytes | None:
    rows = _run_query(state_directory, "SELECT key, value FROM state WHERE key = ?", key)
    return dict(rows).get(key)


def is_legacy_directory(state_directory: Path) -> bool:
    """Return whether a release before 0.5.0 created `state_directory`."""
    rows = list(_run_query(state_directory, "PRAGMA user_version"))
    return any(version in LEGACY_FORMAT_VERSIONS for (version,) in rows) or bool(
        read_value(state_directory, layout.LEGACY_STATE_KEY)
    )


def read_fork(state_directory: Path) -> Fork | None:
    """Return the two conflicting rows that stopped the site, if it has seen any."""
    value = read_value(state_directory, layout.FORK_KEY)
    return msgspec.msgpack.decode(value, type=Fork | None) if value else None


def read_version_weights(state_directory: Path) -> tuple[int, Weights]:
    """Return the step and weights of the newest published version on the disk."""
    versions = layout.decode_versions(read_value(state_directory, layout.VERSIONS_KEY))
    directory = Path(state_directory) / BLOB_DIRECTORY_NAME
    names = [path.name for path in directory.glob("*")]
    paths = {
        item: directory / name
        for item in versions
        if (name := layout.find_snapshot_name(names, item.weights_hash))
    }
    versions = list(paths)
    if not versions:
        raise StorageError(f"state directory {state_directory} holds no version")
    version, path = versions[-1], paths[versions[-1]]
    weights = decode_weights(path.read_bytes(), None).match_hash(version.weights_hash)
    if weights is None:
        raise CorruptDataError(f"{path} does not match its hash")
    return version.step, weights

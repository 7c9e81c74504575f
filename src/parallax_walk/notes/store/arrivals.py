"""The order in which a store's patients arrived, which assigns them to cohorts.

A unit's position is its `unit_id`, or the lower one in `origins`. It is 0 for a unit that is no
patient, because an amended note looks like a new one. A position never rises.
"""

from typing import NamedTuple

import msgspec
from blake3 import blake3

from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.notes.store.database import NotesDatabase

ARRIVAL_SCHEMA = (
    # One row for each command that has added patients. The id is random, so a restored store
    # never gets the id of an import that it has lost. A negative id stands for earlier releases.
    """CREATE TABLE IF NOT EXISTS imports (
        import_id INTEGER NOT NULL UNIQUE, last_unit_id INTEGER NOT NULL)""",
    """CREATE TABLE IF NOT EXISTS origins (
        unit_id INTEGER PRIMARY KEY, position INTEGER NOT NULL)""",
)
POSITION = "is_patient * coalesce(position, unit_id)"
UNITS_WITH_ORIGINS = "units LEFT JOIN origins USING (unit_id)"
_UNITS_IN_RANGE = f"""{UNITS_WITH_ORIGINS}
WHERE +number IS NOT NULL AND {POSITION} > ? AND {POSITION} <= ?"""


class PositionRange(NamedTuple):
    """The positions above `start`, up to and including `end`."""

    start: int
    end: int


class SelectedUnit(NamedTuple):
    unit_id: int
    unit_index: int


def has_arrivals(store: NotesDatabase) -> bool:
    return bool(store.read_integer("SELECT 1 FROM sqlite_master WHERE name = 'imports'"))


def read_imports(store: NotesDatabase) -> dict[int, int]:
    """Return the last position of each import by its id, oldest first."""
    if has_arrivals(store):
        return dict(store.read_rows("SELECT * FROM imports ORDER BY rowid"))
    format_version = store.read_format_version()
    queries = ["SELECT fingerprint FROM digest_key", "SELECT max(unit_id) FROM units"]
    if format_version < 2:
        queries = [f"SELECT max(note_index) FROM {split}" for split in SPLITS if format_version]
    state = msgspec.msgpack.encode([list(store.read_rows(query)) for query in queries])
    return {-1 - int.from_bytes(blake3(state).digest(7)): 0} if format_version else {}


def count_training_units(store: NotesDatabase, positions: PositionRange) -> int:
    query = f"SELECT count(*) FROM {_UNITS_IN_RANGE} AND NOT is_held_out"
    return store.read_integer(query, *positions) if positions.start < positions.end else 0


def list_units(store: NotesDatabase, split: Split, positions: PositionRange) -> list[SelectedUnit]:
    query = f"SELECT unit_id, number FROM {_UNITS_IN_RANGE} AND +is_held_out = ? ORDER BY unit_id"
    return list(map(SelectedUnit._make, store.read_rows(query, *positions, SPLITS.index(split))))

"""Classifies the merges of format version 3, which did not store how many notes had moved."""

import itertools

from parallax_walk.notes.database import NotesDatabase
from parallax_walk.notes.unconfirmed_merges import UNKNOWN_NOTE_DIGEST
from parallax_walk.notes.writer import StoreWriter

_SELECT_MERGED_UNITS = """
SELECT successor_id, unit_id, digest FROM units WHERE successor_id IS NOT NULL ORDER BY 1"""
_SELECT_FIRST_UNUSED_NOTE_ID = """
SELECT min(note_id) + 1 FROM (SELECT 0 AS note_id UNION ALL SELECT note_id FROM notes)
WHERE note_id + 1 NOT IN (SELECT note_id FROM notes)"""


def convert_merges(writer: StoreWriter, origin: NotesDatabase) -> None:
    """Add a row to `unconfirmed_merges` for each identifier that `origin` has merged."""
    first_unused_id = origin.read_integer(_SELECT_FIRST_UNUSED_NOTE_ID)
    merged_units = list(origin.read_rows(_SELECT_MERGED_UNITS))
    for survivor_id, rows in itertools.groupby(merged_units, key=lambda row: row[0]):
        digests = {unit_id: digest for _, unit_id, digest in rows}
        source = f"FROM notes WHERE unit_id = {survivor_id}"
        # A note that moves is appended to its unit. If it is withheld, it has no ordinal.
        query = f"SELECT note_id {source} ORDER BY ordinal IS NULL, ordinal, note_id"
        note_ids = [note_id for (note_id,) in origin.read_rows(query)]
        is_changed_number = (
            survivor_id > max(digests) and len(note_ids) > 1 and note_ids[0] == min(note_ids)
        )
        is_ambiguous = (
            not is_changed_number
            and origin.read_integer(f"SELECT count(id_digest) {source}")
            and (len(digests) > 1 or _count_moved_notes(note_ids, first_unused_id) < 2)
        )
        id_digest = UNKNOWN_NOTE_DIGEST if is_ambiguous else None
        writer.execute_many(
            "INSERT INTO unconfirmed_merges VALUES (?, ?, ?)",
            ((digest, id_digest, unit_id) for unit_id, digest in digests.items()),
        )


def _count_moved_notes(note_ids: list[int], first_unused_id: int) -> int:
    """Count the notes that follow a newer one.

    A deletion puts a newer note only before those with an id above `first_unused_id`.
    """
    maxima = itertools.accumulate(note_ids, max)
    return sum(
        note_id < min(maximum, first_unused_id)
        for note_id, maximum in zip(note_ids, maxima, strict=True)
    )

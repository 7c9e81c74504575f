"""Withholds a stored note from training while a question about its retraction has no answer."""

from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.rule import DELETING_ACTIONS
from parallax_walk.notes.store.tables import NoteTables

_SELECT_UNIDENTIFIED_NOTES = """
SELECT note_id FROM notes WHERE text_digest = ?1 AND unit_id IN (
    SELECT coalesce(successor_id, unit_id) FROM units WHERE digest IN (?1, ?2))"""
_IS_DECIDED = f"""note_id NOT IN (SELECT note_id FROM notes) OR EXISTS (
    SELECT 1 FROM staged WHERE key = disputed_notes.key AND (? OR action IN {DELETING_ACTIONS}))"""


class DisputeError(ImportRefusedError):
    """`note_keys` has the key of each stored note that the refused run may retract, by its id."""

    def __init__(self, refusal: ImportRefusedError, note_keys: dict[int, bytes]) -> None:
        super().__init__(None, str(refusal))
        self.note_keys = note_keys


def find_stored_notes(tables: NoteTables, key: bytes) -> dict[int, bytes]:
    """Return `key` by the id of each note that a retraction of it would erase."""
    if len(key) == DIGEST_BYTES:
        rows = tables.execute("SELECT note_id FROM notes WHERE id_digest = ?", (key,))
    else:
        rows = tables.execute(_SELECT_UNIDENTIFIED_NOTES, (key[:DIGEST_BYTES], key[DIGEST_BYTES:]))
    return {note_id: key for (note_id,) in rows}


def withhold_notes(tables: NoteTables, note_keys: dict[int, bytes]) -> None:
    for note_id, key in note_keys.items():
        if note := tables.find_note("note_id = ?", note_id):
            tables.execute("REPLACE INTO disputed_notes VALUES (?, ?)", (note_id, key))
            tables.move_note(note, note.unit_id)


def release_notes(tables: NoteTables, keeps_notes: bool) -> None:
    """Use a note again if an accepted run has its retraction, or has it and `keeps_notes`."""
    tables.execute(
        f"""INSERT OR IGNORE INTO pending SELECT note_id FROM notes WHERE ordinal IS NULL
        AND note_id IN (SELECT note_id FROM disputed_notes WHERE {_IS_DECIDED})""",
        (keeps_notes,),
    )
    tables.execute(f"DELETE FROM disputed_notes WHERE {_IS_DECIDED}", (keeps_notes,))

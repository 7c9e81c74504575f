"""Withholds a note from training while a question about its retraction has no answer."""

from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.rule import DELETING_ACTIONS
from parallax_walk.notes.store.database import SELECT_DISPUTED_NOTES
from parallax_walk.notes.store.tables import NoteTables

# The key of a stored note, and that of the retraction that may concern it.
Dispute = tuple[bytes, bytes]
_SELECT_UNIDENTIFIED_KEYS = """
SELECT CAST(text_digest || patient AS BLOB) FROM notes WHERE text_digest = ?1 AND unit_id IN (
    SELECT coalesce(successor_id, unit_id) FROM units WHERE digest IN (?1, ?2))"""
_DELETE_DECIDED = f"""DELETE FROM disputes WHERE EXISTS (
    SELECT 1 FROM staged WHERE key = disputes.key AND (? OR action IN {DELETING_ACTIONS}))"""


class DisputeError(ImportRefusedError):
    """The refused run may retract stored notes."""

    def __init__(self, refusal: ImportRefusedError, disputes: set[Dispute]) -> None:
        super().__init__(None, str(refusal))
        self.disputes = disputes


def find_disputes(tables: NoteTables, key: bytes) -> set[Dispute]:
    """Return one for each stored note that a retraction of `key` would erase."""
    if len(key) == DIGEST_BYTES:
        rows = tables.execute("SELECT id_digest FROM notes WHERE id_digest = ?", (key,))
    else:
        rows = tables.execute(_SELECT_UNIDENTIFIED_KEYS, (key[:DIGEST_BYTES], key[DIGEST_BYTES:]))
    return {(note_key, key) for (note_key,) in rows}


def withhold_notes(tables: NoteTables, disputes: set[Dispute]) -> None:
    tables.writer.execute_many("INSERT OR IGNORE INTO disputes VALUES (?, ?)", disputes)
    for (note_id,) in tables.execute(SELECT_DISPUTED_NOTES).fetchall():
        if note := tables.find_note("note_id = ? AND ordinal IS NOT NULL", note_id):
            tables.move_note(note, note.unit_id)


def release_notes(tables: NoteTables, keeps_notes: bool) -> None:
    """End a dispute if an accepted run has the retraction, or has the note and `keeps_notes`."""
    note_ids = {note_id for (note_id,) in tables.execute(SELECT_DISPUTED_NOTES)}
    tables.execute(_DELETE_DECIDED, (keeps_notes,))
    note_ids -= {note_id for (note_id,) in tables.execute(SELECT_DISPUTED_NOTES)}
    tables.writer.execute_many(
        "INSERT OR IGNORE INTO pending SELECT note_id FROM notes "
        "WHERE note_id = ? AND ordinal IS NULL",
        [(note_id,) for note_id in note_ids],
    )
    # Release 0.6.0 uses a disputed note again if it amends it.
    withhold_notes(tables, set())

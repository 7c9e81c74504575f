"""Deletes the notes that a full export of their source no longer has."""

from parallax_walk.notes.changes import Action
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.heads import read_heads, write_heads
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, UNKNOWN_VERSION, get_next_version
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID
from parallax_walk.notes.store.tables import IS_UNIDENTIFIED_TEXT, NoteTables, StoredNote

_SELECT_ABSENT_KEYS = f"""
SELECT DISTINCT key FROM heads WHERE source_id = {{}} AND action IN {LIVE_ACTIONS}
    AND NOT EXISTS (SELECT 1 FROM staged WHERE key = heads.key) AND key NOT IN draft_keys"""


def has_absent_notes(tables: NoteTables, source_id: int) -> bool:
    return tables.execute(_SELECT_ABSENT_KEYS.format(source_id)).fetchone() is not None


def delete_absent_notes(tables: NoteTables, source_id: int) -> int:
    """Return the number of deleted notes. A note that another source has too stays."""
    deleted_count = tables.deleted_count
    query = _SELECT_ABSENT_KEYS.format(source_id)
    tables.execute(f"CREATE TEMPORARY TABLE absent AS {query}")
    for (key,) in tables.execute("SELECT key FROM absent"):
        stored = read_heads(tables, key)
        heads = {head for head in stored if head.source_id != source_id}
        if len(key) == DIGEST_BYTES and not heads:
            note = tables.find_note("id_digest = ?", key)
            if note and _has_other_source(tables, note, source_id):
                # It keeps its identifier and its head, so each snapshot considers it again.
                continue
            # A later version follows this deletion, and the same version conflicts with it.
            latest = max(stored, key=lambda head: head.max_version)
            deletion = latest._replace(
                action=Action.DELETE,
                min_version=latest.min_version or UNKNOWN_VERSION,
                max_version=get_next_version(latest.max_version or UNKNOWN_VERSION),
            )
            heads = {deletion}
            tables.execute("DELETE FROM resolutions WHERE key = ?", (key,))
            for note in tables.drain_notes("id_digest = ?", key):
                tables.retire_note(note)
        write_heads(tables, key, heads, stored - heads)
        if len(key) > DIGEST_BYTES:
            _delete_text(tables, key[:DIGEST_BYTES], key[DIGEST_BYTES:])
    tables.execute("DROP TABLE absent")
    return tables.deleted_count - deleted_count


def _has_other_source(tables: NoteTables, note: StoredNote, source_id: int) -> bool:
    """Whether `note` also stands for a note that another source has without an identifier."""
    condition = "text_digest = ? AND unit_id = ? AND note_id != ?"
    return not tables.find_note(condition, note.text_digest, note.unit_id, note.note_id) and any(
        head.is_live and head.source_id not in (source_id, EARLIER_SOURCE_ID)
        for number in tables.list_numbers(note.unit_id) or [tables.key.digest_patient_id("")]
        for head in read_heads(tables, note.text_digest + number)
    )


def _delete_text(tables: NoteTables, text_digest: bytes, patient: bytes) -> None:
    """Delete a note without an identifier, unless a number of its patient still has it."""
    unit = tables.find_unit("digest = ?", patient) or tables.find_unit("digest = ?", text_digest)
    if unit is None:
        return
    numbers = tables.list_numbers(unit.survivor_id) or [patient]
    if not any(head.is_live for item in numbers for head in read_heads(tables, text_digest + item)):
        for note in tables.drain_notes(IS_UNIDENTIFIED_TEXT, text_digest, unit.digest):
            tables.retire_note(note)

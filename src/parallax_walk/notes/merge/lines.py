"""Compares a note that was joined from several rows with the rows of its stored text."""

import msgspec

from parallax_walk.notes.changes import Change
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.store.tables import NoteTables

# Drafts that start with the next row continue a note if they have its version, or if that is the
# stored one. Others are a later version, which says nothing about the rows that this one lacks.
_SELECT_STORED_LINES = """
SELECT text, ends FROM notes
CROSS JOIN line_ends ON (line_ends.key, line_ends.text_digest) = (id_digest, notes.text_digest)
CROSS JOIN texts USING (note_id) WHERE id_digest = :key AND EXISTS (
    SELECT 1 FROM draft_lines WHERE key = :key GROUP BY version HAVING min(number) = :number + 1
        AND (version IN (x'', :version)
            OR :version IN (SELECT min_version FROM heads WHERE key = :key)))"""


def append_stored_lines(tables: NoteTables, change: Change) -> None:
    """Keep the stored rows that are now drafts, which can only be the last ones.

    Call it for a joined note, once `draft_lines` is complete.
    """
    key = tables.key.digest_note_id(change.key or "")
    values = {"key": key, "number": change.line_number, "version": change.min_version}
    if (row := tables.execute(_SELECT_STORED_LINES, values).fetchone()) is None:
        return
    stored_text, stored_ends = row[0], tuple(msgspec.msgpack.decode(row[1]))
    if (row_count := len(change.line_ends)) >= len(stored_ends):
        return
    lines, end = stored_text.split(b"\n"), stored_ends[row_count - 1]
    # A replaced text stays as it is, so that the merge recognizes an older export.
    query = "SELECT 1 FROM history WHERE key = ? AND text_digest = ?"
    if b"\n".join(lines[:end]).rstrip() == change.text:
        change.text, change.line_ends = stored_text, stored_ends
    elif not tables.writer.read_integer(query, key, tables.key.digest_hash(hash_text(change.text))):
        shift = change.text.count(b"\n") + 1 - end
        change.text = b"\n".join([change.text, *lines[end:]])
        later_ends = (item + shift for item in stored_ends[row_count - 1 :])
        change.line_ends = (*change.line_ends[:-1], *later_ends)


def is_first_row(tables: NoteTables, key: bytes, stored_text: bytes, text: bytes) -> bool:
    """Whether `text` is only the first of the rows that the stored note had."""
    if not stored_text.startswith(text + b"\n"):
        return False
    query = """SELECT ends FROM notes CROSS JOIN line_ends USING (text_digest)
        WHERE id_digest = ?1 AND key = ?1"""
    row = tables.execute(query, (key,)).fetchone()
    return text.count(b"\n") + 1 == (msgspec.msgpack.decode(row[0])[0] if row else 1)

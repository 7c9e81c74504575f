"""Brings a store to the current format: creates it, migrates it, or takes over another's state."""

import contextlib
import secrets
from collections.abc import Iterator
from pathlib import Path

import msgspec

from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.database import (
    NOTES_FORMAT_VERSION,
    SCHEMA,
    VERSION_4_SCHEMA,
    NotesDatabase,
)
from parallax_walk.notes.digests import KEY_BYTES, KEY_FILE_NAME, DigestKey, hash_text
from parallax_walk.notes.former_notes import inherit_note_owners
from parallax_walk.notes.tables import NoteTables
from parallax_walk.notes.text_matches import inherit_survivors
from parallax_walk.notes.version_3_answers import convert_answers
from parallax_walk.notes.version_3_merges import convert_merges
from parallax_walk.notes.withdrawals import Kind
from parallax_walk.notes.writer import StoreWriter
from parallax_walk.storage.files import write_file

_INSERT_UNIT = "INSERT INTO units VALUES (?, ?, ?, ?, ?, ?, NULL, 0)"
_SELECT_VERSION_2_UNITS = """
SELECT unit_id, digest, is_patient, is_held_out, CASE WHEN is_patient THEN digest END, NULL FROM"""


def open_tables(writer: StoreWriter, previous_directory: Path | None = None) -> NoteTables:
    """Call it at the start of a transaction. A new store inherits from `previous_directory`."""
    format_version = writer.read_format_version()
    if format_version == 2:
        return _migrate_version_2(writer)
    if format_version == 3:
        for statement in VERSION_4_SCHEMA:
            writer.execute(statement)
        _convert_earlier_state(writer, writer)
        _clear_double_entry_texts(writer, writer.load_key(), writer)
    if format_version > 2:
        return NoteTables(writer, writer.load_key())
    for statement in SCHEMA:
        writer.execute(statement)
    key = DigestKey(secrets.token_bytes(KEY_BYTES))
    if format_version == 0 and previous_directory is not None:
        with contextlib.closing(NotesDatabase(previous_directory)) as previous:
            key = previous.load_key() if previous.read_format_version() > 1 else key
            _inherit_state(writer, key, previous)
            if previous.read_format_version() < NOTES_FORMAT_VERSION:
                _convert_earlier_state(writer, previous)
            else:
                _copy_rows(writer, previous, "identifier_systems", "?, ?")
                _copy_rows(writer, previous, "unconfirmed_merges", "?, ?, ?")
    write_file(writer.directory / KEY_FILE_NAME, key.key, mode=0o600)
    writer.execute("INSERT INTO digest_key VALUES (?)", (key.fingerprint,))
    tables = NoteTables(writer, key)
    if format_version == 1:
        _migrate_version_1(tables)
    return tables


def _migrate_version_1(tables: NoteTables) -> None:
    """Keep the split and the index of every note."""
    for text, digest, is_held_out in _read_version_1_notes(tables.writer, tables.key):
        tables.add_note(tables.add_unit(digest, False, is_held_out).unit_id, text, digest)
    _finish_migration(tables, [*SPLITS, "digests"])


def _migrate_version_2(writer: StoreWriter) -> NoteTables:
    """Keep the split and the index of every note. The texts are not copied."""
    key = writer.load_key()
    writer.execute("DROP TRIGGER delete_text")
    for table in ("notes", "units"):
        writer.execute(f"ALTER TABLE {table} RENAME TO old_{table}")
    for statement in SCHEMA:
        writer.execute(statement)
    writer.execute_many(_INSERT_UNIT, writer.read_rows(f"{_SELECT_VERSION_2_UNITS} old_units"))
    writer.execute(
        """INSERT INTO notes (note_id, unit_id, text_digest, id_digest, is_held_out)
        SELECT note_id, unit_id, text_digest, id_digest, is_held_out != is_withheld
        FROM old_notes CROSS JOIN old_units USING (unit_id)"""
    )
    _copy_version_2_withdrawals(writer, key, writer)
    writer.write_setting("last_folded_note_id", writer.read_integer("SELECT max(rowid) FROM notes"))
    tables = NoteTables(writer, key)
    writer.execute("INSERT INTO pending SELECT note_id FROM notes")
    indices = [f"{split}_{name}" for split in SPLITS for name in ("notes", "units")]
    _finish_migration(tables, ["old_notes", "old_units", "withdrawals", *indices])
    return tables


def _finish_migration(tables: NoteTables, old_tables: list[str]) -> None:
    tables.publish_changes()
    for table in old_tables:
        tables.execute(f"DROP TABLE {table}")
    tables.writer.write_setting("needs_rewrite", 1)
    _convert_earlier_state(tables.writer, tables.writer)


def _convert_earlier_state(writer: StoreWriter, origin: NotesDatabase) -> None:
    """Convert what `writer` has from `origin`, a store of format version 3 or earlier."""
    for table in ("note", "unit"):
        last_id = writer.read_integer(f"SELECT max({table}_id) FROM {table}s")
        writer.write_setting(f"last_version_3_{table}_id", last_id)
    if origin.read_format_version() > 2:
        convert_merges(writer, origin)
    answers = convert_answers(writer.read_setting("answers", b"{}"))
    if origin.read_format_version() > 1:
        query = "SELECT min(is_patient) FROM units WHERE unit_id IN (SELECT unit_id FROM notes)"
        answers.had_only_patients = bool(origin.read_integer(query))
    writer.write_setting("answers", msgspec.json.encode(answers))


def _inherit_state(writer: StoreWriter, key: DigestKey, previous: NotesDatabase) -> None:
    """Copy the splits, merges, retractions, withdrawals and answers, but no note."""
    match previous.read_format_version():
        case 1:
            notes = _read_version_1_notes(previous, key)
            writer.execute_many(
                _INSERT_UNIT, ((None, digest, 0, split, None, None) for _, digest, split in notes)
            )
        case 2:
            units = previous.read_rows(f"{_SELECT_VERSION_2_UNITS} units")
            writer.execute_many(_INSERT_UNIT, units)
            _copy_version_2_withdrawals(writer, key, previous)
            source = "notes CROSS JOIN units USING (unit_id)"
            selection = f"is_held_out != is_withheld, is_withheld FROM {source}"
            _inherit_note_splits(writer, previous, selection)
        case _:
            units = previous.read_rows("SELECT * FROM units")
            writer.execute_many(_INSERT_UNIT, (unit[:6] for unit in units))
            _copy_rows(writer, previous, "retractions", "?, ?")
            _copy_rows(writer, previous, "withdrawal_entries", "?, ?, ?, ?")
            if previous.read_format_version() == 3:
                _clear_double_entry_texts(writer, key, previous)
            writer.write_setting("answers", previous.read_setting("answers", b"{}"))
            for name, value in previous.read_rows("SELECT * FROM settings"):
                if name == "last_version_3_unit_id" or name.startswith("earlier_"):
                    writer.write_setting(name, value)
            _inherit_note_splits(writer, previous, "is_held_out, number IS NULL FROM notes")
            _inherit_template_splits(writer, previous)
            inherit_note_owners(writer, previous)
            inherit_survivors(writer, key, previous)


def _copy_rows(writer: StoreWriter, previous: NotesDatabase, table: str, placeholders: str) -> None:
    rows = previous.read_rows(f"SELECT * FROM {table}")
    writer.execute_many(f"INSERT INTO {table} VALUES ({placeholders})", rows)


def _clear_double_entry_texts(writer: StoreWriter, key: DigestKey, origin: NotesDatabase) -> None:
    """Format version 3 withdrew the text of a removed note even if its patient kept a copy."""
    query = "SELECT value FROM withdrawal_entries WHERE kind = ? AND is_withdrawn"
    for (value,) in writer.execute(query, (Kind.TEXT_OF_PATIENT,)).fetchall():
        if origin.read_integer(
            """SELECT 1 FROM notes WHERE text_digest = ? AND id_digest IS NOT NULL
            AND unit_id = (SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?)""",
            key.digest_hash(key.decrypt_hashes(value[:KEY_BYTES])),
            value[KEY_BYTES:],
        ):
            writer.execute(
                """UPDATE withdrawal_entries SET is_withdrawn = 0, changed_ms = changed_ms + 1
                WHERE kind = ? AND value = ?""",
                (Kind.TEXT_OF_PATIENT, value),
            )


def _inherit_note_splits(writer: StoreWriter, previous: NotesDatabase, selection: str) -> None:
    """Record each text that one note has as a unit, so it keeps its split under any patient."""
    query = f"SELECT text_digest, {selection} GROUP BY text_digest HAVING count(*) = 1"
    for text_digest, is_held_out, is_withheld in previous.read_rows(query):
        writer.execute(
            "INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) VALUES (?, 0, ?)",
            (text_digest, is_held_out),
        )
        if is_withheld:
            writer.execute("INSERT INTO withheld_texts VALUES (?)", (text_digest,))


def _inherit_template_splits(writer: StoreWriter, previous: NotesDatabase) -> None:
    """Record the split of each withheld note whose text others have, as for an erased note."""
    query = """SELECT id_digest, text_digest, digest, notes.is_held_out
        FROM notes CROSS JOIN units USING (unit_id)
        WHERE is_patient AND notes.is_held_out != units.is_held_out AND EXISTS (
            SELECT 1 FROM notes AS other
            WHERE other.text_digest = notes.text_digest AND other.note_id != notes.note_id)"""
    for id_digest, text_digest, unit_digest, is_held_out in previous.read_rows(query):
        writer.execute(
            "INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) VALUES (?, 0, ?)",
            (id_digest or text_digest + unit_digest, is_held_out),
        )
        writer.execute("INSERT OR IGNORE INTO withheld_texts VALUES (?)", (text_digest,))


def _copy_version_2_withdrawals(writer: StoreWriter, key: DigestKey, store: NotesDatabase) -> None:
    writer.execute_many(
        "INSERT INTO withdrawal_entries VALUES (?, ?, 1, 1)",
        (
            (Kind.VERSION_2, key.encrypt_hashes(key.key + digest))
            for (digest,) in store.read_rows("SELECT digest FROM withdrawals")
        ),
    )


def _read_version_1_notes(
    store: NotesDatabase, key: DigestKey
) -> Iterator[tuple[bytes, bytes, int]]:
    for is_held_out, split in enumerate(SPLITS):
        for (text,) in store.read_rows(f"SELECT text FROM {split} ORDER BY note_index"):
            yield text, key.digest_hash(hash_text(text)), is_held_out

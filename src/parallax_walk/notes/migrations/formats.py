"""Brings a store to the current format: creates it, migrates it, or takes over another's state."""

import contextlib
import secrets
from pathlib import Path

from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.digests import KEY_BYTES, KEY_FILE_NAME, DigestKey, hash_text
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.migrations import version_4
from parallax_walk.notes.migrations.entries import VERSION_2
from parallax_walk.notes.migrations.sources import convert_sources
from parallax_walk.notes.store.arrivals import ARRIVAL_SCHEMA, has_arrivals, read_imports
from parallax_walk.notes.store.database import (
    MERGE_SCHEMA,
    NOTES_FORMAT_VERSION,
    OPTIONAL_SCHEMA,
    SCHEMA,
    NotesDatabase,
)
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.storage.files import write_file

_INSERT_UNIT = "INSERT INTO units VALUES (?, ?, ?, ?, ?, ?, NULL, 0, ?)"
_INSERT_NOTE = "INSERT INTO notes VALUES (?, ?, ?, ?, ?, ?, NULL, NULL)"
_COPIED_TABLES = (
    *("withdrawal_entries", "sources", "heads", "history", "resolutions", "links", "pairs"),
    *("imports", "origins", "marks", "spellings", "disputes", *version_4.EARLIER_TABLES),
)
# A new directory keeps the split and the patient of each note of the previous one, but no note.
_FORGET_NOTES = (
    "REPLACE INTO origins SELECT unit_id, 0 FROM units WHERE NOT is_patient AND unit_id IN "
    "(SELECT unit_id FROM notes)",
    """INSERT OR IGNORE INTO withheld_texts SELECT text_digest
    FROM notes CROSS JOIN units USING (unit_id) WHERE notes.is_held_out != units.is_held_out""",
    """INSERT OR IGNORE INTO units (digest, is_patient, is_held_out)
    SELECT text_digest, 0, is_held_out FROM notes GROUP BY text_digest HAVING count(*) = 1
    UNION ALL SELECT coalesce(id_digest, CAST(text_digest || patient AS BLOB)), 0, is_held_out
    FROM notes WHERE id_digest IS NOT NULL OR text_digest IN withheld_texts ORDER BY 1""",
    # Under no key, a former text still decides its patient's arrival, but raises no question.
    """INSERT OR IGNORE INTO history SELECT x'', patient, text_digest FROM history
    WHERE patient != x'' AND key IN (SELECT id_digest FROM notes)""",
    "UPDATE OR REPLACE history SET patient = x'' WHERE key IN (SELECT id_digest FROM notes)",
    f"""INSERT OR IGNORE INTO history
    SELECT key, patient, text_digest FROM heads WHERE action IN {LIVE_ACTIONS}""",
    f"DELETE FROM heads WHERE action IN {LIVE_ACTIONS}",
    "DELETE FROM notes",
    "DELETE FROM settings WHERE name NOT LIKE 'earlier%' AND name != 'last_version_3_unit_id'",
)


def open_tables(writer: StoreWriter, previous_directory: Path | None = None) -> NoteTables:
    """Call it at the start of a transaction. A new store inherits from `previous_directory`."""
    with contextlib.ExitStack() as stack:
        origin: NotesDatabase = writer
        if writer.read_format_version() == 0 and previous_directory is not None:
            origin = stack.enter_context(contextlib.closing(NotesDatabase(previous_directory)))
            # One snapshot, although a command may be changing it.
            origin.read_integer("BEGIN")
        earlier_import_ids = [] if has_arrivals(origin) else list(read_imports(origin))
        for statement in (*ARRIVAL_SCHEMA, *OPTIONAL_SCHEMA):
            writer.execute(statement)
        tables = _convert_store(writer) if origin is writer else _inherit_state(writer, origin)
    for import_id in earlier_import_ids:
        query = "INSERT INTO imports SELECT ?, coalesce(max(unit_id), 0) FROM units"
        writer.execute(query, (import_id,))
    return tables


def _convert_store(writer: StoreWriter) -> NoteTables:
    format_version = writer.read_format_version()
    if format_version == NOTES_FORMAT_VERSION:
        return NoteTables(writer, writer.load_key())
    if format_version > 2:
        writer.execute("ALTER TABLE notes RENAME COLUMN version TO patient")
        writer.execute("ALTER TABLE units ADD COLUMN has_split INTEGER NOT NULL DEFAULT 1")
        for statement in MERGE_SCHEMA:
            writer.execute(statement)
        tables = NoteTables(writer, writer.load_key())
    elif format_version == 2:
        writer.execute("DROP TRIGGER delete_text")
        for table in ("notes", "units"):
            writer.execute(f"ALTER TABLE {table} RENAME TO old_{table}")
        tables = _create_tables(writer, writer.load_key())
        _copy_version_2(tables, writer, "old_")
        indices = [f"{split}_{name}" for split in SPLITS for name in ("notes", "units")]
        _replace_tables(tables, ["old_notes", "old_units", "withdrawals", *indices])
    else:
        tables = _create_tables(writer, None)
        if format_version == 0:
            return tables
        _copy_version_1(tables, writer)
        _replace_tables(tables, [*SPLITS, "digests"])
    _convert_state(tables, format_version)
    return tables


def _create_tables(writer: StoreWriter, key: DigestKey | None) -> NoteTables:
    for statement in SCHEMA:
        writer.execute(statement)
    key = key or DigestKey(secrets.token_bytes(KEY_BYTES))
    if not writer.read_integer("SELECT 1 FROM digest_key"):
        write_file(writer.directory / KEY_FILE_NAME, key.key, mode=0o600)
        writer.execute("INSERT INTO digest_key VALUES (?)", (key.fingerprint,))
    return NoteTables(writer, key)


def _replace_tables(tables: NoteTables, old_tables: list[str]) -> None:
    """Number the copied notes, which gives each the index that it had."""
    tables.execute("INSERT OR IGNORE INTO pending SELECT note_id FROM notes")
    tables.publish_changes()
    for table in old_tables:
        tables.execute(f"DROP TABLE {table}")
    tables.writer.write_setting("needs_rewrite", 1)


def _convert_state(tables: NoteTables, format_version: int) -> None:
    writer = tables.writer
    for table in ("note", "unit") if format_version < 4 else ():
        last_id = writer.read_integer(f"SELECT max({table}_id) FROM {table}s")
        writer.write_setting(f"last_version_3_{table}_id", last_id)
    if format_version == 3:
        version_4.clear_double_entry_texts(tables)
    version_4.convert_tables(tables)
    convert_sources(writer, format_version)


def _inherit_state(writer: StoreWriter, previous: NotesDatabase) -> NoteTables:
    """Copy the splits, links, deletions, withdrawals and sources, but no note."""
    format_version = previous.read_format_version()
    tables = _create_tables(writer, previous.load_key() if format_version > 1 else None)
    if format_version == 1:
        _copy_version_1(tables, previous)
    elif format_version == 2:
        _copy_version_2(tables, previous, "")
    else:
        _copy_tables(writer, previous)
    if format_version < NOTES_FORMAT_VERSION:
        _convert_state(tables, format_version)
    for statement in _FORGET_NOTES:
        writer.execute(statement)
    return tables


def _copy_tables(writer: StoreWriter, previous: NotesDatabase) -> None:
    units = previous.read_rows("SELECT *, 1 FROM units")
    writer.execute_many(_INSERT_UNIT, ((*unit[:6], unit[8]) for unit in units))
    notes = previous.read_rows("SELECT * FROM notes")
    writer.execute_many(_INSERT_NOTE, (note[:6] for note in notes))
    for name, columns in version_4.EARLIER_TABLES.items():
        if previous.read_format_version() < NOTES_FORMAT_VERSION:
            writer.execute(f"CREATE TABLE {name} ({columns})")
    for name in ("settings", *_COPIED_TABLES):
        if column_count := previous.read_integer("SELECT count(*) FROM pragma_table_info(?)", name):
            query = f"INSERT INTO {name} VALUES ({', '.join('?' * column_count)})"
            writer.execute_many(query, previous.read_rows(f"SELECT * FROM {name}"))


def _copy_version_1(tables: NoteTables, origin: NotesDatabase) -> None:
    """Each note is a unit. The texts are copied only within one store."""
    for is_held_out, split in enumerate(SPLITS):
        for (text,) in origin.read_rows(f"SELECT text FROM {split} ORDER BY note_index"):
            digest = tables.key.digest_hash(hash_text(text))
            values = (None, tables.retain_split(digest, is_held_out), digest, None, None)
            note_id = tables.execute(_INSERT_NOTE, (*values, is_held_out)).lastrowid or 0
            if origin is tables.writer:
                tables.execute("INSERT INTO texts VALUES (?, ?)", (note_id, text))
                tables.last_note_id = note_id


def _copy_version_2(tables: NoteTables, origin: NotesDatabase, prefix: str) -> None:
    """The texts are not copied."""
    writer, key = tables.writer, tables.key
    units = origin.read_rows(
        f"""SELECT unit_id, digest, is_patient, is_held_out, iif(is_patient, digest, NULL), NULL, 1
        FROM {prefix}units"""
    )
    writer.execute_many(_INSERT_UNIT, units)
    notes = origin.read_rows(
        f"""SELECT note_id, unit_id, text_digest, id_digest, NULL, is_held_out != is_withheld
        FROM {prefix}notes CROSS JOIN {prefix}units USING (unit_id)"""
    )
    writer.execute_many(_INSERT_NOTE, notes)
    for (digest,) in origin.read_rows("SELECT digest FROM withdrawals"):
        entry = (VERSION_2, key.encrypt_hashes(key.key + digest))
        writer.execute("INSERT INTO withdrawal_entries VALUES (?, ?, 1, 1)", entry)
    writer.write_setting("last_folded_note_id", writer.read_integer("SELECT max(rowid) FROM notes"))

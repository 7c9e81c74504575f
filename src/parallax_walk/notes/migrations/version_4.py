"""Converts the versions, retractions, merges and suspensions of format versions 3 and 4."""

from parallax_walk.notes.changes import FINAL_VERSION, Action, encode_time_version
from parallax_walk.notes.digests import DIGEST_BYTES, KEY_BYTES
from parallax_walk.notes.merge.patients import Cause
from parallax_walk.notes.merge.rule import RECREATED
from parallax_walk.notes.migrations.entries import (
    MISFILED_NOTE,
    RETURNED_NOTE,
    apply_earlier_entries,
)
from parallax_walk.notes.migrations.versions import encode_earlier_version
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals

EARLIER_TABLES = {
    "retractions": "digest PRIMARY KEY, version",
    "unconfirmed_merges": "digest, id_digest, source_id",
    "identifier_systems": "digest, system_digest",
    "suspensions": "unit_id, id_digest",
    "former_notes": "digest, text_digest, unit_id",
}
_INSERT_HEAD = f"INSERT OR IGNORE INTO heads VALUES (?, ?, ?, ?, ?, ?, {EARLIER_SOURCE_ID}, ?)"
# The column `patient` still has the note's version. A unit of format version 2 has no such digest.
_NUMBER = "iif(is_patient AND digest IS NOT folded_digest, digest, x'')"
_SELECT_NOTES = f"""
SELECT coalesce(id_digest, CAST(text_digest || iif(is_patient, digest, ?) AS BLOB)), {_NUMBER},
    text_digest, patient
FROM notes CROSS JOIN units USING (unit_id) ORDER BY 1"""
_STATEMENTS = (
    f"UPDATE notes SET patient = (SELECT {_NUMBER} FROM units WHERE unit_id = notes.unit_id)",
    f"""UPDATE notes SET patient = substr(value, {DIGEST_BYTES + 1}) FROM withdrawal_entries
    WHERE kind = '{RETURNED_NOTE}' AND is_withdrawn AND id_digest = substr(value, 1, {DIGEST_BYTES})
        AND unit_id = (
            SELECT successor_id FROM units WHERE digest = substr(value, {DIGEST_BYTES + 1}))""",
    f"""INSERT INTO pairs SELECT min(merged.digest, units.digest), max(merged.digest, units.digest),
        '{Cause.EARLIER_MERGE}'
    FROM units AS merged JOIN units ON units.unit_id = merged.successor_id""",
    """INSERT OR IGNORE INTO history SELECT iif(former.digest = text_digest,
        CAST(text_digest || units.digest AS BLOB), former.digest), units.digest, text_digest
    FROM former_notes AS former CROSS JOIN units USING (unit_id)""",
    # The record number of each FHIR Patient.
    """INSERT INTO links SELECT digest, system_digest, system_digest, x'', x''
    FROM identifier_systems WHERE system_digest IN (SELECT digest FROM units WHERE is_patient)""",
)


def convert_tables(tables: NoteTables) -> None:
    """Fill the tables of MERGE_SCHEMA, and drop EARLIER_TABLES. No note changes its index."""
    for name, columns in EARLIER_TABLES.items():
        tables.execute(f"CREATE TABLE IF NOT EXISTS {name} ({columns})")
    notes = tables.execute(_SELECT_NOTES, (tables.key.digest_patient_id(""),))
    heads = (
        (*payload, int(Action.UPSERT), *[encode_earlier_version(version)] * 2, 0)
        for *payload, version in notes
    )
    tables.writer.execute_many(_INSERT_HEAD, heads)
    for statement in _STATEMENTS:
        tables.execute(statement)
    for digest, version in tables.execute("SELECT * FROM retractions"):
        _convert_retraction(tables, digest, version)
    withdrawals = Withdrawals(tables)
    _convert_suspensions(withdrawals)
    values = withdrawals.list_values(MISFILED_NOTE)
    apply_earlier_entries(withdrawals, [(MISFILED_NOTE, value) for value in values])
    for name in EARLIER_TABLES:
        tables.execute(f"DROP TABLE {name}")


def clear_double_entry_texts(tables: NoteTables) -> None:
    """Format version 3 withdrew the text of a removed note even if its patient kept a copy."""
    for value in Withdrawals(tables).list_values(Kind.TEXT_OF_PATIENT):
        if tables.find_note(
            """text_digest = ? AND id_digest IS NOT NULL
            AND unit_id = (SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?)""",
            tables.key.digest_hash(tables.key.decrypt_hashes(value[:KEY_BYTES])),
            value[KEY_BYTES:],
        ):
            tables.execute(
                """UPDATE withdrawal_entries SET is_withdrawn = 0, changed_ms = changed_ms + 1
                WHERE kind = ? AND value = ?""",
                (Kind.TEXT_OF_PATIENT, value),
            )


def _convert_retraction(tables: NoteTables, digest: bytes, version: bytes | float | None) -> None:
    """`digest` is a key, or an identifier and a text, and then a suffix that says what it means."""
    first, rest = digest[:DIGEST_BYTES], digest[DIGEST_BYTES:]
    if rest == RECREATED[1] or (len(rest) >= DIGEST_BYTES and rest[DIGEST_BYTES:] == b"replaced"):
        query = "INSERT OR IGNORE INTO history VALUES (?, x'', ?)"
        tables.execute(query, (first, rest[:DIGEST_BYTES]))
    key = digest.removesuffix(b"label")
    if len(key) not in (DIGEST_BYTES, 2 * DIGEST_BYTES):
        return
    if tables.writer.read_integer(
        f"SELECT 1 FROM heads WHERE key = ? AND action = {Action.UPSERT}", key
    ):
        return
    action = Action.DELETE if key == digest else Action.RESTRICT
    interval, query = [encode_earlier_version(version)] * 2, "SELECT * FROM retractions"
    # An undated deletion has the time of its import, or the version that preceded it.
    for _, time_s in tables.execute(f"{query} WHERE digest = ?", (digest + b"deleted",)):
        interval[1] = encode_time_version(round(time_s * 10**6))
    for _, preceding in tables.execute(f"{query} WHERE digest = ?", (digest + b"preceding",)):
        if version is None:
            interval = [encode_earlier_version(preceding), FINAL_VERSION]
    text_digest = first if len(key) > DIGEST_BYTES else b""
    is_undated = interval[0] != interval[1]
    tables.execute(_INSERT_HEAD, (key, b"", text_digest, int(action), *interval, is_undated))


def _convert_suspensions(withdrawals: Withdrawals) -> None:
    """Pair each suspended unit with the withdrawn patient, or with a number that stands for one."""
    tables = withdrawals.tables
    for unit_id, id_digest in tables.execute("SELECT * FROM suspensions").fetchall():
        number = tables.get_unit(unit_id).digest
        owners = withdrawals.list_owners(Kind.NOTE_OWNER, id_digest)
        if not (
            owners := [item for item in owners if withdrawals.is_withdrawn((Kind.PATIENT, item))]
        ):
            owners = [tables.key.digest_hash(id_digest + number)]
            withdrawals.record_entries([(Kind.PATIENT, owners[0])])
        for owner in owners:
            query = "INSERT OR IGNORE INTO pairs VALUES (?, ?, ?)"
            tables.execute(query, (*sorted((number, owner)), Cause.KEY))
        tables.execute("INSERT OR IGNORE INTO suspended_units VALUES (?)", (unit_id,))

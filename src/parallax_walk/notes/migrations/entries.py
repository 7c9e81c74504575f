"""The kinds of withdrawal entries that only earlier formats need or wrote."""

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    KEY_BYTES,
    DigestKey,
    hash_folded_patient_id,
)
from parallax_walk.notes.store.tables import Unit
from parallax_walk.notes.withdrawals.entries import Entry, Kind, Withdrawals

# Matches only a unit of format version 2 whose identifier's case is not known yet.
FOLDED_PATIENT = "folded_patient"
# The key of a store of format version 2, then a row of its table `withdrawals`.
VERSION_2 = "version_2"
# A note's identifier, then a patient from whom it moved without a merge.
MISFILED_NOTE = "misfiled_note"
# A note's identifier, then the number of an unconfirmed merge that its latest row named.
RETURNED_NOTE = "returned_note"


def build_folded_entry(key: DigestKey, patient_id: str) -> Entry:
    return FOLDED_PATIENT, key.encrypt_hashes(hash_folded_patient_id(patient_id))


def is_from_version_3(withdrawals: Withdrawals, entry: Entry) -> bool:
    query = "SELECT 1 FROM withdrawal_entries WHERE kind = ? AND value = ? AND changed_ms < ?"
    start_ms = withdrawals.read_version_4_start_ms()
    return bool(withdrawals.tables.writer.read_integer(query, *entry, start_ms))


def is_unverifiable(withdrawals: Withdrawals, entry: Entry) -> bool:
    """Format version 3 did not record whether a request had matched a note."""
    tables, (kind, value) = withdrawals.tables, entry
    return (
        kind in (Kind.NOTE_ID, Kind.PATIENT)
        and is_from_version_3(withdrawals, entry)
        and withdrawals.read_state((Kind.UNMATCHED, value)) is None
        and tables.find_unit("digest = ?", value) is None
        and not tables.writer.read_integer("SELECT 1 FROM heads WHERE key = ?", value)
    )


def apply_earlier_entries(withdrawals: Withdrawals, entries: list[Entry]) -> None:
    tables = withdrawals.tables
    for kind, value in entries:
        if kind == FOLDED_PATIENT:
            digest = tables.key.digest_hash(tables.key.decrypt_hashes(value))
            _withdraw_unit(withdrawals, tables.find_unit("digest = ?", digest))
        elif kind == VERSION_2:
            _apply_version_2_entry(withdrawals, tables.key.decrypt_hashes(value))
        elif kind == MISFILED_NOTE:
            _deny_merge(withdrawals, value[:DIGEST_BYTES], value[DIGEST_BYTES:])


def _deny_merge(withdrawals: Withdrawals, id_digest: bytes, patient: bytes) -> None:
    note = withdrawals.tables.find_note("id_digest = ?", id_digest)
    owners = {note.patient if note else b"", *withdrawals.list_owners(Kind.NOTE_OWNER, id_digest)}
    unit = withdrawals.tables.find_unit("digest = ?", patient)
    merged_numbers = withdrawals.tables.list_numbers(unit.survivor_id) if unit else ()
    for owner in owners - {b"", patient, *merged_numbers}:
        # It keeps the time of the move, so a later answer prevails over a converted backup.
        withdrawals.tables.execute(
            f"""INSERT OR IGNORE INTO withdrawal_entries SELECT ?, ?, 0, changed_ms
            FROM withdrawal_entries WHERE kind = '{MISFILED_NOTE}' AND value = ?""",
            (Kind.SAME_PATIENT, withdrawals.encode_pair(patient, owner), id_digest + patient),
        )


def _withdraw_unit(withdrawals: Withdrawals, unit: Unit | None) -> None:
    if unit and unit.is_patient and unit.digest != unit.folded_digest:
        withdrawals.record_entries([(Kind.PATIENT, unit.digest)])
    elif unit:
        withdrawals.withdraw_notes("unit_id = ?", unit.survivor_id)


def _apply_version_2_entry(withdrawals: Withdrawals, hashes: bytes) -> None:
    tables, row = withdrawals.tables, hashes[KEY_BYTES:]
    if hashes[:KEY_BYTES] != tables.key.key and tables.find_note("1"):
        raise ConfigurationError(
            f"{tables.writer.directory} was prepared without the removals that release 0.3.0 "
            "recorded at this site; prepare a new directory with --config naming node.toml"
        )
    unit = tables.find_unit("folded_digest = ?1 OR digest = ?1", row[-DIGEST_BYTES:])
    if len(row) == DIGEST_BYTES:
        _withdraw_unit(withdrawals, unit)
        withdrawals.withdraw_notes("text_digest = ?1 OR id_digest = ?1", row)
    elif unit:
        condition = "text_digest = ? AND unit_id = ?"
        withdrawals.withdraw_notes(condition, row[:DIGEST_BYTES], unit.survivor_id)

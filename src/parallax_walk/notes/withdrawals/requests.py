"""Withdraws the notes that a command names by identifier, or by patient and text."""

from collections.abc import Iterable

from parallax_walk.notes.changes import Change, ImportRefusedError
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.merge.patients import Patients
from parallax_walk.notes.migrations.digests import EarlierDigests
from parallax_walk.notes.migrations.entries import is_unverifiable
from parallax_walk.notes.migrations.texts import (
    add_dropped_input,
    list_text_forms,
    select_text_hash,
)
from parallax_walk.notes.store.sources import list_contracts, read_sources
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.withdrawals.entries import Entry, Kind, Withdrawals

_PREFIX_REMEDY = (
    "pass --note-id-prefix NAME if the export numbers its notes separately, or remove the intended "
    "note with --note-id"
)
_SELECT_SOURCE_NAMES = "SELECT name FROM heads CROSS JOIN sources USING (source_id) WHERE key = ?"


def record_request(withdrawals: Withdrawals, entry: Entry) -> None:
    """Record `entry` as unmatched, unless it has erased or kept out a note before."""
    if not withdrawals.is_withdrawn(entry) or is_unverifiable(withdrawals, entry):
        withdrawals.record_entries([entry, (Kind.UNMATCHED, entry[1])])


def withdraw_notes(
    patients: Patients, earlier_digests: EarlierDigests, changes: Iterable[Change]
) -> list[bool]:
    """Return whether each has matched a note. Without a patient, a text matches every note."""
    # The location of each row with the identifier of one note, by the text and unit of another.
    other_notes: dict[tuple[bytes, int], str] = {}
    matches = []
    for change in changes:
        link_count = earlier_digests.link_count
        earlier_digests.convert_change(change)
        if earlier_digests.link_count > link_count:
            patients.update_units()
        if change.text_without_input:
            add_dropped_input(patients.withdrawals, change)
        matches.append(_withdraw_note(patients, change, other_notes))
    for values, location in other_notes.items():
        if patients.tables.find_note("text_digest = ? AND unit_id = ?", *values):
            reason = (
                "one stored note of this patient has this identifier, and another has this text"
            )
            raise ImportRefusedError(location, f"{reason}; {_PREFIX_REMEDY}")
    return matches


def _withdraw_note(
    patients: Patients, change: Change, other_notes: dict[tuple[bytes, int], str]
) -> bool:
    withdrawals, tables, key = patients.withdrawals, patients.tables, patients.tables.key
    patient = key.digest_patient_id(change.patient) if change.patient else b""
    if change.key is None:
        return _withdraw_text(patients, change, patient)
    id_digest, unit_id = key.digest_note_id(change.key), patients.find_holder(patient)
    text_digest = key.digest_hash(select_text_hash(tables, change, id_digest, patient))
    stored = tables.find_note("id_digest = ?", id_digest)
    if stored and stored.text_digest != text_digest:
        location = f"{change.file!r}, {change.position}" if change.file else "--note-id"
        _check_prefix(tables, change, id_digest, location)
        if patient and tables.get_unit(stored.unit_id).is_patient:
            is_same_note = unit_id == stored.unit_id
        else:
            is_same_note = tables.find_note("text_digest = ?", text_digest) is None
        if not is_same_note:
            reason = "the stored note with this identifier has neither this patient nor this text"
            raise ImportRefusedError(location, f"{reason}; {_PREFIX_REMEDY}")
        other_notes[text_digest, stored.unit_id] = location
    entry, mark = (Kind.NOTE_ID, id_digest), (Kind.UNMATCHED, id_digest)
    record_request(withdrawals, entry)
    withdrawals.apply_entry(*entry, Kind.NOTE_ID)
    is_matched = not withdrawals.is_withdrawn(mark)
    condition = "text_digest = ? AND unit_id = ? AND id_digest"
    # The patient's notes with this text and other identifiers stay.
    if change.text and not tables.find_note(f"{condition} IS NOT NULL", text_digest, unit_id):
        has_copy = tables.find_note("text_digest = ? AND id_digest IS NULL", text_digest)
        if has_copy or not (is_matched and patient):
            is_matched |= _withdraw_text(patients, change, patient)
    if is_matched := is_matched or withdrawals.is_withdrawn((Kind.PATIENT_NOTE_ID, id_digest)):
        withdrawals.clear_entries([mark])
    return is_matched


def _withdraw_text(patients: Patients, change: Change, patient: bytes) -> bool:
    """Another directory of the site may have the text in another form, or without its patient."""
    withdrawals, key = patients.withdrawals, patients.tables.key
    removed_count, marks = withdrawals.removed_count, []
    for text_hash in map(hash_text, list_text_forms(change)):
        value = key.encrypt_hashes(text_hash)
        entries: list[Entry] = [(Kind.TEXT, value)]
        if patient:
            entries = [(Kind.TEXT_OF_PATIENT, value + patient), (Kind.TEXT_WITHOUT_PATIENT, value)]
            values = (key.digest_hash(text_hash), patients.find_holder(patient))
        record_request(withdrawals, entries[0])
        withdrawals.record_entries(entries)
        withdrawals.apply_entry(*entries[-1], Kind.NOTE_ID)
        if patient:
            condition = "text_digest = ? AND unit_id = ?"
            withdrawals.withdraw_notes(condition, *values, id_kind=Kind.NOTE_ID)
        marks.append((Kind.UNMATCHED, entries[0][1]))
    if withdrawals.removed_count > removed_count:
        withdrawals.clear_entries(marks)
    return not all(map(withdrawals.is_withdrawn, marks))


def _check_prefix(tables: NoteTables, change: Change, id_digest: bytes, location: str) -> None:
    """The identifier 17 under the prefix R has the digest of another source's R17."""
    if prefix := getattr(change.key, "prefix", ""):
        contracts = list_contracts(read_sources(tables.writer))
        rows = tables.execute(_SELECT_SOURCE_NAMES, (id_digest,))
        if {contracts[name].key_prefix for (name,) in rows} - {prefix}:
            raise ImportRefusedError(
                location,
                "the stored note with this identifier was imported with another --note-id-prefix; "
                "to remove it, pass the prefix and the identifier as one --note-id",
            )

"""A text's digest is that of its form with composed accents. Earlier formats used any form."""

from parallax_walk.notes.changes import Change
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.note import list_equivalent_texts
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID
from parallax_walk.notes.store.tables import IS_UNIDENTIFIED_TEXT, NoteTables
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals, format_entry_test

# Whether the form is withdrawn, whether it is this note's, and whether it has a split.
_RANK_FORM = f"""SELECT
{format_entry_test(Kind.TEXT, ":value")}
    OR {format_entry_test(Kind.TEXT_OF_PATIENT, "CAST(:value || :patient AS BLOB)")}
    OR :patient = x'' AND {format_entry_test(Kind.TEXT_WITHOUT_PATIENT, ":value")},
EXISTS (SELECT 1 FROM heads WHERE key = :key AND text_digest = :digest)
    OR EXISTS (SELECT 1 FROM notes WHERE text_digest = :digest AND :patient = x'')
    OR EXISTS (SELECT 1 FROM notes WHERE text_digest = :digest AND unit_id IN (
        SELECT coalesce(successor_id, unit_id) FROM units WHERE digest IN (:patient, :digest))),
(SELECT is_held_out FROM units WHERE digest = :digest)"""
_COPY_EARLIER_HEADS = f"""
INSERT INTO heads SELECT ?1, patient, ?2, action, min_version, max_version, source_id, is_undated
FROM heads WHERE key = ?3 AND source_id = {EARLIER_SOURCE_ID}
    AND NOT EXISTS (SELECT 1 FROM heads WHERE key = ?1)"""


def list_text_forms(change: Change) -> list[bytes]:
    """Return the current form first."""
    earlier_forms = list_equivalent_texts(change.earlier_text) if change.earlier_text else []
    return list_equivalent_texts(change.text) + earlier_forms


def add_dropped_input(withdrawals: Withdrawals, change: Change) -> None:
    """Give an example the withdrawals, the deletion and the note of its form without the input."""
    tables, key = withdrawals.tables, withdrawals.tables.key
    patient, new_hash = (
        key.digest_patient_id(change.patient or ""),
        hash_text(list_text_forms(change)[0]),
    )
    new_digest = key.digest_hash(new_hash)
    suffixes = {Kind.TEXT: b"", Kind.TEXT_WITHOUT_PATIENT: b"", Kind.TEXT_OF_PATIENT: patient}
    for text_hash in map(hash_text, list_equivalent_texts(change.text_without_input or b"")):
        for kind, suffix in suffixes.items():
            entry, new_entry = (
                (kind, key.encrypt_hashes(item) + suffix) for item in (text_hash, new_hash)
            )
            if withdrawals.is_withdrawn(entry) and withdrawals.read_state(new_entry) is None:
                withdrawals.record_entries([new_entry])
        digest = key.digest_hash(text_hash)
        values = (new_digest + patient, new_digest, digest + patient)
        if change.key or not tables.execute(_COPY_EARLIER_HEADS, values).rowcount:
            continue
        for note in tables.drain_notes(
            IS_UNIDENTIFIED_TEXT, digest, patient if change.patient else digest
        ):
            text_unit_id = tables.retain_split(new_digest, note.is_held_out)
            unit_id = note.unit_id if change.patient else text_unit_id
            tables.execute("DELETE FROM heads WHERE key = ?", (digest + patient,))
            tables.delete_note(note)
            tables.add_note(note._replace(unit_id=unit_id, text_digest=new_digest), change.text)


def restore_other_forms(withdrawals: Withdrawals, change: Change) -> None:
    """Undo the withdrawal of each form of the text but the current one."""
    tables, key = withdrawals.tables, withdrawals.tables.key
    for form in list_text_forms(change)[1:]:
        value, patient = (
            key.encrypt_hashes(hash_text(form)),
            key.digest_patient_id(change.patient or ""),
        )
        unit = tables.find_unit("digest = ?", patient)
        numbers = tables.list_numbers(unit.survivor_id) if unit else [patient]
        withdrawals.clear_entries((kind, value) for kind in (Kind.TEXT, Kind.TEXT_WITHOUT_PATIENT))
        withdrawals.clear_entries((Kind.TEXT_OF_PATIENT, value + number) for number in numbers)


def select_text_hash(
    tables: NoteTables, change: Change, id_digest: bytes | None, patient: bytes
) -> bytes:
    """Return the hash of the form in which the store knows the text, or else of the current one."""
    key, forms = tables.key, list_text_forms(change)
    if len(forms) == 1:
        return hash_text(forms[0])
    ranks, current_digest = {}, key.digest_hash(hash_text(forms[0]))
    own_forms = list_equivalent_texts(change.text) if change.earlier_text else forms
    for form in forms:
        digest = key.digest_hash(text_hash := hash_text(form))
        values = {"value": key.encrypt_hashes(text_hash), "digest": digest, "patient": patient}
        values["key"] = id_digest or digest + (patient or key.digest_patient_id(""))
        [(is_withdrawn, is_stored, split)] = tables.execute(_RANK_FORM, values)
        # With an identifier, the current form of an example amends the earlier one.
        ranks[text_hash] = (is_withdrawn, is_stored and (form in own_forms or not id_digest))
        if split is not None:
            tables.retain_split(current_digest, split)
    return max(ranks, key=ranks.__getitem__)

"""Finds a text that the store knows with another encoding of its accents or its text parts."""

from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.note import NoteRecord, list_equivalent_texts
from parallax_walk.notes.retractions import Retractions
from parallax_walk.notes.tables import NoteTables
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals

_SAME_NOTE = """
SELECT 1 FROM notes WHERE id_digest = ?2 AND +text_digest = ?1
UNION ALL SELECT 1 FROM notes WHERE text_digest = ?1
    AND unit_id = (SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?3)
UNION ALL SELECT 1 FROM retractions WHERE digest = ?4"""
_SAME_TEXT = """
SELECT 1 FROM notes WHERE text_digest = ?1 UNION ALL SELECT 1 FROM units WHERE digest = ?1"""


def select_text_form(withdrawals: Withdrawals, record: NoteRecord) -> bytes:
    """Return the form of `record.text` with the closest match, or that text if none has one."""
    forms = list_equivalent_texts(record.text)
    if len(forms) == 1 and record.earlier_text is None:
        return record.text
    tables, key = withdrawals.tables, withdrawals.tables.key
    patient = key.digest_patient_id(record.patient_id or "")
    id_digest = None if record.note_id is None else key.digest_note_id(record.note_id)

    def rank_form(form: bytes) -> tuple[int, ...]:
        text, digest = key.encrypt_hashes(text_hash := hash_text(form)), key.digest_hash(text_hash)
        _, retraction, _ = Retractions(tables).list_digests(record, id_digest, digest)
        return (
            withdrawals.is_withdrawn((Kind.TEXT, text)),
            withdrawals.is_withdrawn((Kind.TEXT_OF_PATIENT, text + patient)),
            tables.writer.read_integer(_SAME_NOTE, digest, id_digest, patient, retraction),
            tables.writer.read_integer(_SAME_TEXT, digest),
            withdrawals.is_withdrawn((Kind.TEXT_WITHOUT_PATIENT, text)),
        )

    def is_earlier_form_known(form: bytes) -> bool:
        """A unit of that text is not enough: a new directory must store the current form."""
        is_withdrawn, is_withdrawn_for_patient, is_same_note, _, is_listed = rank_form(form)
        if record.patient_id is None:
            is_withdrawn |= is_listed
            is_same_note |= bool(
                tables.find_note("text_digest = ?", key.digest_hash(hash_text(form)))
            )
        return bool(is_withdrawn or is_withdrawn_for_patient or (is_same_note and not id_digest))

    if record.earlier_text is not None:
        forms += filter(is_earlier_form_known, list_equivalent_texts(record.earlier_text))
    return max(forms, key=rank_form)


def inherit_earlier_split(tables: NoteTables, record: NoteRecord, text_digest: bytes) -> None:
    """Give `text_digest` the split that its example had in the form of release 0.4.0."""
    if record.earlier_text is None or tables.find_unit("digest = ?", text_digest):
        return
    for form in list_equivalent_texts(record.earlier_text):
        if unit := tables.find_unit("digest = ?", tables.key.digest_hash(hash_text(form))):
            tables.add_unit(text_digest, False, unit.is_held_out)
            query = """INSERT OR IGNORE INTO withheld_texts
                SELECT ? FROM withheld_texts WHERE text_digest = ?"""
            tables.execute(query, (text_digest, unit.digest))
            return


def list_form_entries(tables: NoteTables, record: NoteRecord) -> list[list[Entry]]:
    """Return the entries of each kind for an example in its current form and that of 0.4.0.

    Call it before `record.text` is replaced by the result of `select_text_form`.
    """
    if record.earlier_text is None:
        return []
    suffixes = {Kind.TEXT: b"", Kind.TEXT_WITHOUT_PATIENT: b""}
    if record.patient_id is not None:
        suffixes[Kind.TEXT_OF_PATIENT] = tables.key.digest_patient_id(record.patient_id)
    forms = list_equivalent_texts(record.text) + list_equivalent_texts(record.earlier_text)
    values = [tables.key.encrypt_hashes(hash_text(form)) for form in forms]
    return [[(kind, value + suffix) for value in values] for kind, suffix in suffixes.items()]

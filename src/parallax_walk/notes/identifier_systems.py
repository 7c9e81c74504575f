"""Detects FHIR identifiers that have the same value and different systems."""

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.source_answers import Question
from parallax_walk.notes.tables import NoteTables


def check_identifier_systems(tables: NoteTables, record: NoteRecord) -> None:
    """Raise UncertainSourcesError for such an identifier. Its digest is of the value alone."""
    if record.note_id and record.note_system:
        digest = tables.key.digest_note_id(record.note_id)
        if (
            _replace_system(tables, digest, record.note_system)
            and not record.answers.trusts_note_ids
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "a document of another identifier system has the same value; import each system "
                "with its own --note-id-prefix NAME, or pass --trust-note-ids if it is one note",
            )
    if record.patient_id and record.patient_system:
        digest = tables.key.digest_patient_id(record.patient_id)
        if _replace_system(tables, digest, record.patient_system) and not record.answers.get_answer(
            Question.PATIENT_SYSTEM
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "a patient of another identifier system has the same value; pass --patient-system "
                "URL with a system whose values are unique within the site",
            )


def _replace_system(tables: NoteTables, digest: bytes, system: str) -> bool:
    """Return whether `digest` had another system."""
    row = (digest, tables.key.digest_hash(system.encode(errors="surrogatepass")))
    query = "SELECT 1 FROM identifier_systems WHERE digest = ? AND system_digest != ?"
    is_changed = bool(tables.writer.read_integer(query, *row))
    tables.execute("REPLACE INTO identifier_systems VALUES (?, ?)", row)
    return is_changed

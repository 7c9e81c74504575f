"""Finds the identifiers that the store has in another number format."""

from collections import Counter

from parallax_walk.notes.changes import Change, ImportRefusedError
from parallax_walk.notes.contract import SourceKind
from parallax_walk.notes.digests import DIGEST_BYTES, PATIENT_ID_KIND
from parallax_walk.notes.identifiers import add_prefix, normalize_text
from parallax_walk.notes.merge.patients import Cause, Patients
from parallax_walk.notes.number_formats import list_formatted_spellings, split_format
from parallax_walk.notes.store.sources import Source
from parallax_walk.notes.withdrawals.entries import Kind, format_entry_test

_FORMATTED_SETTING = "has_formatted_numbers"
# An export formats a whole column.
_MAX_SAMPLE_COUNT = 1000
_SELECT_KNOWN_SPELLINGS = f"""
SELECT patient, other FROM spellings WHERE other IN (SELECT digest FROM units)
    OR {format_entry_test(Kind.PATIENT, "other")}"""


def list_other_spellings(identifier: str) -> list[str]:
    plain = split_format(identifier)[2]
    spellings = {plain, *list_formatted_spellings(plain)}
    return sorted(spellings - {normalize_text(identifier)})


def pair_requested_numbers(patients: Patients, patient_ids: list[str]) -> None:
    """Make a removal ask about the notes that are stored under another spelling."""
    digest_number = patients.tables.key.digest_patient_id
    for patient_id in patient_ids:
        for other in map(digest_number, list_other_spellings(patient_id)):
            if patients.tables.find_unit("digest = ?", other):
                patients.add_pair(digest_number(patient_id), other, Cause.SPELLING)


class SpellingFinder:
    """Valid for one run. Within a source, the contract refuses a new format."""

    def __init__(self, patients: Patients, sources: dict[str, Source]) -> None:
        self._patients, self._tables = patients, patients.tables
        # Earlier releases did not record the formats.
        self.unchecked_sources = {
            name
            for name, source in sources.items()
            if (contract := source.contract)
            and contract.kind == SourceKind.TABLE
            and not contract.number_formats
            and (contract.has_role("patient") or contract.has_role("note_id"))
        }
        self._sample_counts = Counter[str]()
        if self.unchecked_sources and self._tables.last_note_id:
            self._tables.writer.write_setting(_FORMATTED_SETTING, 1)
        self._has_formatted_numbers = bool(self._tables.writer.read_setting(_FORMATTED_SETTING))
        self._withdrawn_numbers = set(patients.withdrawals.list_values(Kind.PATIENT))
        self._tables.execute("CREATE TEMPORARY TABLE spellings (patient, other)")

    def add_number(self, patient_id: str, digest: bytes, is_new: bool) -> None:
        checks_store = is_new and self._has_formatted_numbers
        if not patient_id.isalnum() and split_format(patient_id)[2] != normalize_text(patient_id):
            self._tables.writer.write_setting(_FORMATTED_SETTING, 1)
            checks_store = True
        if not (checks_store or (is_new and self._withdrawn_numbers)):
            return
        data = self._tables.key.digest_identifiers(
            PATIENT_ID_KIND, list_other_spellings(patient_id)
        )
        others = (data[start : start + DIGEST_BYTES] for start in range(0, len(data), DIGEST_BYTES))
        rows = [
            (digest, item) for item in others if checks_store or item in self._withdrawn_numbers
        ]
        self._tables.writer.execute_many("INSERT INTO spellings VALUES (?, ?)", rows)

    def check_key(self, change: Change) -> None:
        """Call it for the changes of `unchecked_sources`."""
        self._sample_counts[change.source] += 1
        if not change.key or self._sample_counts[change.source] > _MAX_SAMPLE_COUNT:
            return
        prefix, note_id = getattr(change.key, "prefix", ""), change.key
        if prefix:
            note_id = getattr(note_id, "earlier_text", note_id)
        others = (add_prefix(prefix, item) for item in list_other_spellings(note_id))
        if not self._has_key(change.key) and any(map(self._has_key, others)):
            raise ImportRefusedError(
                f"{change.file!r}, {change.position}",
                "a stored note has this identifier in another number format, such as with "
                "thousands separators; export it as before, or pass --replace-answers once",
            )

    def add_pairs(self) -> None:
        """Call it once the table `staged` is complete."""
        execute = self._tables.execute
        if pairs := execute(_SELECT_KNOWN_SPELLINGS).fetchall():
            row_ids = dict(execute("SELECT patient, min(row_id) FROM staged GROUP BY 1"))
            for patient, other in pairs:
                self._patients.add_pair(patient, other, Cause.SPELLING, row_ids.get(patient, 0))

    def _has_key(self, note_id: str) -> bool:
        digest = self._tables.key.digest_note_id(note_id)
        return bool(self._tables.writer.read_integer("SELECT 1 FROM heads WHERE key = ?", digest))

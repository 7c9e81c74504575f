"""Finds the identifiers that the store has in another number format."""

from collections import Counter

from parallax_walk.notes.changes import Change, ImportRefusedError
from parallax_walk.notes.contract import SourceKind
from parallax_walk.notes.digests import DIGEST_BYTES, PATIENT_ID_KIND
from parallax_walk.notes.identifiers import add_prefix, normalize_text
from parallax_walk.notes.merge.patients import Cause, Patients
from parallax_walk.notes.number_formats import list_other_spellings, split_format, strip_punctuation
from parallax_walk.notes.store.sources import Source
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.withdrawals.entries import Kind, format_entry_test

# An export formats a whole column.
_MAX_SAMPLE_COUNT = 1000
# Each two known numbers with one plain spelling, and whether they differ in punctuation.
_SELECT_TWINS = f"""
SELECT patient, plain, is_punctuated FROM spellings
WHERE plain IN (SELECT digest FROM units) OR {format_entry_test(Kind.PATIENT, "plain")}
UNION ALL SELECT first.patient, second.patient, max(first.is_punctuated, second.is_punctuated)
FROM spellings AS first JOIN spellings AS second USING (plain)
WHERE first.patient < second.patient"""


def pair_requested_numbers(patients: Patients, patient_ids: list[str]) -> None:
    """Make a removal ask about the notes that are stored under another spelling."""
    tables, digest_number = patients.tables, patients.tables.key.digest_patient_id
    for patient_id in patient_ids:
        _record_spelling(tables, patient_id, number := digest_number(patient_id))
        for other in _digest_other_spellings(tables, patient_id):
            if tables.find_unit("digest = ?", other):
                patients.add_pair(number, other, Cause.SPELLING)
    numbers = set(map(digest_number, patient_ids))
    for patient, other, _ in tables.execute(_SELECT_TWINS).fetchall() if numbers else ():
        if patient in numbers or other in numbers:
            patients.add_pair(patient, other, Cause.SPELLING)


def _record_spelling(tables: NoteTables, patient_id: str, number: bytes) -> None:
    text = split_format(patient_id)[2]
    if (plain := strip_punctuation(text)) != normalize_text(patient_id):
        values = (tables.key.digest_patient_id(plain), number, plain != text)
        tables.execute("INSERT OR IGNORE INTO spellings VALUES (?, ?, ?)", values)


def _digest_other_spellings(tables: NoteTables, patient_id: str) -> list[bytes]:
    """The table `spellings` lacks the numbers of earlier releases and of other directories."""
    data = tables.key.digest_identifiers(PATIENT_ID_KIND, list_other_spellings(patient_id))
    return [data[start : start + DIGEST_BYTES] for start in range(0, len(data), DIGEST_BYTES)]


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
        }
        self._sample_counts = Counter[str]()
        self._withdrawn_numbers = set(patients.withdrawals.list_values(Kind.PATIENT))
        self._pairs: list[tuple[bytes, bytes]] = []

    def add_number(self, patient_id: str, number: bytes, is_new: bool) -> None:
        if not patient_id.isalnum():
            _record_spelling(self._tables, patient_id, number)
        if is_new and self._withdrawn_numbers:
            others = _digest_other_spellings(self._tables, patient_id)
            self._pairs += ((number, item) for item in self._withdrawn_numbers.intersection(others))

    def check_change(self, change: Change) -> None:
        """Call it for the changes of `unchecked_sources`."""
        self._sample_counts[change.source] += 1
        if self._sample_counts[change.source] > _MAX_SAMPLE_COUNT:
            return
        for other in (
            _digest_other_spellings(self._tables, change.patient) if change.patient else ()
        ):
            if self._tables.find_unit("digest = ?", other):
                self._pairs.append(
                    (self._tables.key.digest_patient_id(change.patient or ""), other)
                )
        if not change.key:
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
        if not ((twins := execute(_SELECT_TWINS).fetchall()) or self._pairs):
            return
        row_ids = dict(execute("SELECT patient, min(row_id) FROM staged GROUP BY 1"))
        twins = [twin for twin in twins if twin[0] in row_ids or twin[1] in row_ids]
        # A suffix, as in 1234-5, may equal another number by chance, but not for most numbers.
        punctuated = execute("SELECT patient FROM spellings WHERE is_punctuated")
        staged_count = sum(number in row_ids for (number,) in punctuated)
        twin_count = sum(
            is_punctuated and patient in row_ids for patient, _, is_punctuated in twins
        )
        is_reformatted = 2 * twin_count > staged_count > 0
        for patient, other, is_punctuated in twins:
            is_withdrawn = not self._withdrawn_numbers.isdisjoint((patient, other))
            if is_withdrawn or is_reformatted or not is_punctuated:
                self._pairs.append((patient, other))
        for patient, other in self._pairs:
            row_id = row_ids.get(patient) or row_ids.get(other, 0)
            self._patients.add_pair(patient, other, Cause.SPELLING, row_id)

    def _has_key(self, note_id: str) -> bool:
        digest = self._tables.key.digest_note_id(note_id)
        return bool(self._tables.writer.read_integer("SELECT 1 FROM heads WHERE key = ?", digest))

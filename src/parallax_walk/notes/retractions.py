"""Remembers retracted and replaced notes, so that an older export does not bring them back."""

from collections import Counter
from collections.abc import Callable
from typing import cast

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.note import NoteRecord, NoteStatus
from parallax_walk.notes.source_answers import Question
from parallax_walk.notes.tables import NoteTables, StoredNote, Unit
from parallax_walk.notes.versions import DECIMAL_FORMAT, Version, compare_versions

# These follow the digest of a note that a security label retracts, and that of a text without a
# version that one with a version replaced.
_LABEL_SUFFIX, _REPLACED_SUFFIX = b"label", b"replaced"
# These rows have the latest version of a withdrawn note, and mark one whose retraction was undone.
_WITHDRAWN_SUFFIX, _REINSTATED_SUFFIX = b"withdrawn", b"reinstated"
# This row marks a retraction by a URL that may be another server's. Instead of a version, it has
# the digest of the successor's patient.
_UNCONFIRMED_SUFFIX = b"unconfirmed"
# This is between the digests of a text that was retracted by its identifier, and of its unit.
_IDENTIFIED_INFIX = b"identified"
# This is between the same digests, if an answer has kept a copy without an identifier.
_KEPT_INFIX = b"kept"
# This follows the digests of a joined note and of its text. Instead of a version, the row has the
# line count of each joined row, if one has several lines or the first is blank.
_ROW_COUNT_SUFFIX = b"row lines"
# This is between the digest and the version of a retraction without an identifier. Instead of a
# version, the row has the number of notes with an identifier that the retraction has matched.
# Each note that remained beside a match has a copy under the digests of its identifier and text.
_MATCH_COUNT_INFIX = b"matches"
# This row marks a patient's text with several retractions that have a version and no identifier.
_MULTIPLE_SUFFIX = b"multiple"


class Retractions:
    """Valid for one transaction."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        # The rows that this run has retracted, with the index of the last file that did.
        self._file_indices: dict[bytes, int] = {}
        # The number of equal retractions without an identifier, by file index and match count key.
        self._occurrence_counts: Counter[tuple[int, bytes]] = Counter()
        # By match count key, the index of the first file of this run in which it matched a note.
        self._match_file_indices: dict[bytes, int] = {}

    def list_digests(
        self, record: NoteRecord, id_digest: bytes | None, text_digest: bytes
    ) -> tuple[bytes, bytes, bytes]:
        """Return the rows for all versions of the note, for this text, and for a label."""
        if id_digest is not None:
            return id_digest, id_digest + text_digest, id_digest + _LABEL_SUFFIX
        digest = text_digest + self._tables.key.digest_patient_id(record.patient_id or "")
        return digest, digest, digest + _LABEL_SUFFIX

    def add_retraction(self, record: NoteRecord, digest: bytes, stored: StoredNote | None) -> bool:
        """Return whether `digest` had no retraction before."""
        version = (
            stored.version if stored and record.status == NoteStatus.DELETED else record.version
        )
        earlier_versions = self.read_versions(digest)
        self._file_indices[digest] = record.file_index
        self.pop_successor_patient(digest)
        if all(
            earlier is None or compare_record(record, earlier) > 0 for earlier in earlier_versions
        ):
            self.write_version(digest, version)
        return not earlier_versions

    def add_unconfirmed_replacement(self, record: NoteRecord, id_digest: bytes) -> None:
        """`record` has the successor's patient, and replaces a URL whose id is not stored."""
        if not self.read_versions(id_digest) or self.pop_successor_patient(id_digest):
            patient_digest = self._tables.key.digest_patient_id(record.patient_id or "")
        else:
            patient_digest = None
        self.add_retraction(record, id_digest, None)
        if patient_digest:
            self.write_version(id_digest + _UNCONFIRMED_SUFFIX, patient_digest)

    def pop_successor_patient(self, id_digest: bytes) -> bytes | None:
        """Delete the mark of an unconfirmed replacement, and return its patient digest."""
        for value in self.read_versions(id_digest + _UNCONFIRMED_SUFFIX):
            self.delete_row(id_digest + _UNCONFIRMED_SUFFIX)
            return cast(bytes, value)
        return None

    def lift_retractions(
        self, record: NoteRecord, digests: tuple[bytes, bytes, bytes], is_forced: bool
    ) -> bool:
        """Return False if a retraction still holds for the current `record`."""
        rows = [(digest, version) for digest in digests for version in self.read_versions(digest)]
        # A joined note is imported after all other rows, wherever its own rows were.
        is_latest_row = record.version is None and not record.joined_rows
        for digest, version in rows:
            if is_forced and (is_latest_row or digest not in self._file_indices):
                continue
            order = compare_record(record, version)
            if is_forced and order == 0 and self._file_indices[digest] < record.file_index:
                continue
            # Format version 3 did not store the cause, but only a label retracts a current version.
            is_label = digest == digests[2] or (isinstance(version, float) and record.version)
            if order < 0 or (
                order == 0 and not (is_label and record.status == NoteStatus.ADMITTED)
            ):
                return False
        for digest, _ in rows:
            self.delete_row(digest)
            if digest == digests[0] and record.note_id and not is_forced:
                self.write_version(digest + _REINSTATED_SUFFIX, None)
        return True

    def precedes_text_retraction(self, record: NoteRecord, text_digest: bytes) -> bool:
        """Whether a later version without an identifier retracts the patient's text in `record`."""
        if record.version is None:
            return False
        digest, *_ = self.list_digests(record, None, text_digest)
        return any(compare_record(record, version) < 0 for version in self.read_versions(digest))

    def apply_text_retraction(
        self,
        record: NoteRecord,
        id_digest: bytes,
        text_digest: bytes,
        is_kept: Callable[[NoteRecord], bool],
    ) -> bool:
        """Return whether a later retraction of its text matches `record`.

        After the first match, `is_kept` decides if the text has several retractions.
        """
        if not self.precedes_text_retraction(record, text_digest):
            return False
        digest, *_ = self.list_digests(record, None, text_digest)
        [version] = self.read_versions(digest)
        key = _encode_match_key(digest, version)
        if any(compare_record(record, other) <= 0 for other in self.read_versions(id_digest)):
            return False
        if not self._read_match_count(key):
            self.write_version(key, b"1")
        elif not self.read_versions(digest + _MULTIPLE_SUFFIX) or is_kept(record):
            return False
        self.write_version(id_digest, version)
        return True

    def mark_multiple_retractions(self, record: NoteRecord, text_digest: bytes) -> None:
        """Call it before `add_retraction` for a `record` without an identifier."""
        digest, *_ = self.list_digests(record, None, text_digest)
        if record.version and any(
            digest in self._file_indices or compare_record(record, version)
            for version in self.read_versions(digest)
        ):
            self.write_version(digest + _MULTIPLE_SUFFIX, None)

    def has_text_retraction(self, record: NoteRecord, text_digest: bytes) -> bool:
        """Whether `record`, a retraction without an identifier, is no later than a stored one."""
        digest, *_ = self.list_digests(record, None, text_digest)
        return any(compare_record(record, version) <= 0 for version in self.read_versions(digest))

    def count_occurrence(self, record: NoteRecord, text_digest: bytes) -> tuple[int, int]:
        """Return how often its file has had the retraction `record`, and its stored match count."""
        key = self._get_match_key(record, text_digest)
        self._occurrence_counts[record.file_index, key] += 1
        return self._occurrence_counts[record.file_index, key], self._read_match_count(key)

    def increment_match_count(self, record: NoteRecord, match: StoredNote) -> None:
        key = self._get_match_key(record, match.text_digest)
        self._match_file_indices.setdefault(key, record.file_index)
        match_count = max(self._read_match_count(key), self.count_other_matches(record, match))
        self.write_version(key, b"%d" % (match_count + 1))
        self.write_other_matches(record, match, match_count + 1)
        digest = (match.id_digest or b"") + match.text_digest
        self.delete_row(_encode_match_key(digest, record.version))

    def write_other_matches(self, record: NoteRecord, note: StoredNote, match_count: int) -> None:
        """Store `match_count` for each identified note with the unit and the text of `note`."""
        for (id_digest,) in self._tables.execute(
            """SELECT id_digest FROM notes
            WHERE text_digest = ? AND unit_id = ? AND +id_digest IS NOT NULL""",
            (note.text_digest, note.unit_id),
        ).fetchall():
            note_key = _encode_match_key(id_digest + note.text_digest, record.version)
            self.write_version(note_key, b"%d" % match_count)

    def count_other_matches(self, record: NoteRecord, note: StoredNote) -> int:
        """Return the match count of `record` at its last match while `note` was stored, or 0."""
        digest = (note.id_digest or b"") + note.text_digest
        return self._read_match_count(_encode_match_key(digest, record.version))

    def has_match_in_other_file(self, record: NoteRecord, text_digest: bytes) -> bool:
        """Whether a retraction equal to `record` erased a note in another file of this run."""
        key = self._get_match_key(record, text_digest)
        return self._match_file_indices.get(key, record.file_index) != record.file_index

    def _get_match_key(self, record: NoteRecord, text_digest: bytes) -> bytes:
        digest, *_ = self.list_digests(record, None, text_digest)
        for version in self.read_versions(digest):
            # Format version 3 stored the same version as a float.
            if isinstance(version, float) and compare_record(record, version) == 0:
                return _encode_match_key(digest, version)
        return _encode_match_key(digest, record.version)

    def _read_match_count(self, key: bytes) -> int:
        return sum(map(int, cast(list[bytes], self.read_versions(key))))

    def is_reinstated(self, note: StoredNote) -> bool:
        return bool(self.read_versions((note.id_digest or b"") + _REINSTATED_SUFFIX))

    def is_text_retracted(self, note: StoredNote, patient_digest: bytes) -> bool:
        """`note` has no identifier."""
        return any(
            note.version is None
            or version is None
            or compare_versions(note.version, version, DECIMAL_FORMAT) <= 0
            for version in self.read_versions(note.text_digest + patient_digest)
        )

    def add_identified_text(self, note: StoredNote, owner: Unit) -> None:
        self.write_version(note.text_digest + _IDENTIFIED_INFIX + owner.digest, None)

    def add_kept_copy(self, text_digest: bytes, unit_digest: bytes) -> None:
        self.write_version(text_digest + _KEPT_INFIX + unit_digest, None)

    def is_kept_copy(self, note: StoredNote) -> bool:
        digest = note.text_digest + _KEPT_INFIX + self._tables.get_unit(note.unit_id).digest
        return note.id_digest is None and bool(self.read_versions(digest))

    def list_identified_texts(self, text_digest: bytes, patient: Unit | None) -> list[bytes]:
        """Return the rows of `add_identified_text` for this text, except other patients'."""
        tables, prefix = self._tables, text_digest + _IDENTIFIED_INFIX
        query = "SELECT digest FROM retractions WHERE digest BETWEEN ? AND ?"
        return [
            digest
            for (digest,) in tables.execute(query, (prefix, prefix + b"\xff" * DIGEST_BYTES))
            if (owner := tables.find_unit("digest = ?", digest.removeprefix(prefix)))
            and (
                not owner.is_patient
                or patient is None
                or tables.get_survivor(owner).unit_id == patient.unit_id
            )
        ]

    def add_replaced_text(self, note: StoredNote) -> None:
        digest = (note.id_digest or b"") + note.text_digest + _REPLACED_SUFFIX
        self.write_version(digest, None)

    def is_text_replaced(self, note: StoredNote, text_digest: bytes) -> bool:
        return bool(self.read_versions((note.id_digest or b"") + text_digest + _REPLACED_SUFFIX))

    def write_row_count(self, record: NoteRecord, id_digest: bytes, text_digest: bytes) -> None:
        rows = record.joined_rows
        if not rows[0].strip() or any(b"\n" in row for row in rows):
            digest = id_digest + text_digest + _ROW_COUNT_SUFFIX
            self.write_version(digest, _encode_line_counts(rows))

    def is_truncated_by_draft(self, record: NoteRecord, stored: StoredNote) -> bool:
        """Whether `record` has the first rows of `stored` unchanged, and the next is a draft."""
        if not record.has_draft_line:
            return False
        text = self._tables.read_text(stored)
        digest = (stored.id_digest or b"") + stored.text_digest + _ROW_COUNT_SUFFIX
        if line_counts := next(iter(self.read_versions(digest)), None):
            prefix = _encode_line_counts(record.joined_rows) + b","
            has_further_row = cast(bytes, line_counts).startswith(prefix)
        else:
            # Format version 3 stored no count, and `text` lacks the blank rows at its start.
            blank_count = next((i for i, row in enumerate(record.joined_rows) if row.strip()), 0)
            has_further_row = len(record.joined_rows) <= blank_count + text.count(b"\n")
        line_end, separator, _ = text.removeprefix(record.text).partition(b"\n")
        is_prefix = text.startswith(record.text) and not line_end.decode().strip()
        return is_prefix and bool(separator) and has_further_row

    def write_withdrawn_version(self, id_digest: bytes, version: Version | None) -> None:
        if version is not None:
            self.write_version(id_digest + _WITHDRAWN_SUFFIX, version)

    def precedes_withdrawn_version(self, record: NoteRecord) -> bool:
        digest = self._tables.key.digest_note_id(record.note_id or "") + _WITHDRAWN_SUFFIX
        return any(compare_record(record, version) < 0 for version in self.read_versions(digest))

    def write_version(self, digest: bytes, version: Version | None) -> None:
        self._tables.execute("REPLACE INTO retractions VALUES (?, ?)", (digest, version))

    def delete_row(self, digest: bytes) -> None:
        self._tables.execute("DELETE FROM retractions WHERE digest = ?", (digest,))

    def read_versions(self, digest: bytes) -> list[Version | None]:
        query = "SELECT version FROM retractions WHERE digest = ?"
        return [version for (version,) in self._tables.execute(query, (digest,))]


def _encode_match_key(digest: bytes, version: Version | None) -> bytes:
    return digest + _MATCH_COUNT_INFIX + (version if isinstance(version, bytes) else b"")


def _encode_line_counts(rows: tuple[bytes, ...]) -> bytes:
    return b",".join(b"%d" % (row.count(b"\n") + 1) for row in rows)


def compare_record(record: NoteRecord, version: Version | None) -> int:
    """Return 1 if `record` is later than `version`, -1 if earlier, and 0 if either has none."""
    if record.version is None or version is None or record.version == version:
        return 0
    try:
        return compare_versions(
            record.version, version, record.answers.get_answer(Question.VERSION_FORMAT)
        )
    except ValueError as error:
        raise UncertainSourcesError(record.format_location(), str(error)) from None

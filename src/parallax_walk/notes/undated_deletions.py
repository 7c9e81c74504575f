"""Orders a deletion or retraction without a time among the versions of its note, or asks."""

import time

from parallax_walk.notes.answers import require_answer
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.note import NoteRecord, NoteStatus
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.source_answers import DeletedNotes, Question
from parallax_walk.notes.tables import StoredNote

# These follow the digest of an identifier in the table `retractions`. The first row has the time
# at which a deletion was imported. The second marks a document that was created again.
_IMPORT_TIME_SUFFIX, _RECREATED_SUFFIX = b"deleted", b"recreated"
# This row has the latest version that precedes a table's retraction without a version.
_PRECEDING_VERSION_SUFFIX = b"preceding"
# This row has the latest version that a history lists below a deletion without a time.
_DELETED_VERSION_SUFFIX = b"deleted version"
# This row marks a note that a retraction with neither an identifier nor a version has erased.
_TEXT_RETRACTION_SUFFIX = b"text retraction"


class UndatedDeletions:
    """Valid for one import. A deletion waits for its end, because a later row may cancel it."""

    def __init__(self, retractions: Retractions) -> None:
        self._retractions = retractions
        self.pending: dict[bytes, NoteRecord] = {}
        # The latest record without a version that cancelled a deletion of this run.
        self.recreating_record: NoteRecord | None = None
        # The latest row of each note with an unknown retracted version, until a retraction follows.
        self._unordered_records: dict[bytes, NoteRecord] = {}
        # The identifier, file and text hash of each retracted row without a version.
        self._retracted_texts: set[tuple[bytes, int, bytes]] = set()

    def add_deletion(self, record: NoteRecord, id_digest: bytes) -> None:
        self.pending[id_digest] = record

    def record_deleted_version(self, record: NoteRecord, id_digest: bytes) -> None:
        if record.version is not None and not self._is_version_deleted(record, id_digest):
            self._retractions.write_version(id_digest + _DELETED_VERSION_SUFFIX, record.version)

    def _is_version_deleted(self, record: NoteRecord, id_digest: bytes) -> bool:
        versions = self._retractions.read_versions(id_digest + _DELETED_VERSION_SUFFIX)
        return any(record.version and compare_record(record, item) <= 0 for item in versions)

    def confirm_deletion(
        self, record: NoteRecord, id_digest: bytes, stored: StoredNote | None
    ) -> bool:
        """Return False if `record` repeats a deletion that `stored` has followed."""
        retractions = self._retractions
        is_recreated = retractions.read_versions(id_digest + _RECREATED_SUFFIX)
        if stored and is_recreated and is_document_kept(record):
            return False
        if not retractions.read_versions(id_digest):
            retractions.write_version(id_digest + _IMPORT_TIME_SUFFIX, time.time())
        return True

    def is_deleted(self, record: NoteRecord, id_digest: bytes, stored: StoredNote | None) -> bool:
        """Whether the current `record` preceded a deletion. If not, that deletion is cancelled."""
        retractions, is_pending = self._retractions, id_digest in self.pending
        import_times = retractions.read_versions(id_digest + _IMPORT_TIME_SUFFIX)
        if not (is_pending or import_times):
            return False
        versions = [stored.version] if stored else retractions.read_versions(id_digest)
        if not is_pending and (stored or not versions):
            return False
        if self._is_version_deleted(record, id_digest):
            return True
        version = next(iter(versions), None)
        order = compare_record(record, version)
        if record.version is None and (version is not None or not is_pending):
            return True
        if stored is None and version is not None and order <= 0:
            return True
        is_repeated = stored and retractions.read_versions(id_digest + _RECREATED_SUFFIX)
        is_later = (is_pending and order > 0) or any(
            compare_record(record, import_time) > 0 for import_time in import_times
        )
        if not (is_repeated or is_later or is_document_kept(record)):
            if stored is None:
                retractions.write_version(id_digest, record.version)
            if not import_times:
                retractions.write_version(id_digest + _IMPORT_TIME_SUFFIX, time.time())
            return True
        self.pending.pop(id_digest, None)
        if record.version is None:
            self.recreating_record = record
        retractions.delete_row(id_digest)
        retractions.delete_row(id_digest + _IMPORT_TIME_SUFFIX)
        retractions.write_version(id_digest + _RECREATED_SUFFIX, None)
        return False

    def confirm_retraction(
        self, record: NoteRecord, id_digest: bytes, stored: StoredNote | None
    ) -> bool:
        """Return False if the table row `record` repeats a retraction that `stored` followed."""
        digest = id_digest + _RECREATED_SUFFIX
        unordered_record = self._unordered_records.get(id_digest)
        if unordered_record and compare_record(record, unordered_record.version) >= 0:
            del self._unordered_records[id_digest]
            self._retractions.delete_row(digest)
        if stored is None:
            if record.version is None and record.text:
                self._retracted_texts.add((id_digest, record.file_index, hash_text(record.text)))
            return True
        is_undated_row = record.version is None and record.answers.stored.key.names
        return not (
            is_undated_row and self._retractions.read_versions(digest) and is_document_kept(record)
        )

    def record_preceding_version(self, record: NoteRecord, stored: StoredNote) -> None:
        """Call it when `record` retracts `stored`."""
        if record.version is None and stored.version is not None and stored.id_digest:
            digest = stored.id_digest + _PRECEDING_VERSION_SUFFIX
            self._retractions.write_version(digest, stored.version)

    def review_retraction(self, record: NoteRecord, id_digest: bytes) -> None:
        """Ask whether the current table row `record` follows a retraction without a version."""
        retractions, digest = self._retractions, id_digest + _PRECEDING_VERSION_SUFFIX
        is_versioned_row = record.version is not None and record.answers.stored.key.names
        if not is_versioned_row or retractions.read_versions(id_digest) != [None]:
            return
        versions = retractions.read_versions(digest)
        if versions and compare_record(record, versions[0]) <= 0:
            return
        if (id_digest, record.file_index, hash_text(record.text)) in self._retracted_texts and (
            not versions or id_digest in self._unordered_records
        ):
            # The retraction quotes this version.
            self._unordered_records.pop(id_digest, None)
            is_kept = False
        elif not versions or id_digest in self._unordered_records:
            self._unordered_records[id_digest] = record
            is_kept = record.answers.get_answer(Question.DELETED_NOTES) == DeletedNotes.KEEP
        else:
            is_kept = is_document_kept(record)
        if is_kept:
            retractions.delete_row(id_digest)
            retractions.write_version(id_digest + _RECREATED_SUFFIX, None)
        else:
            retractions.write_version(digest, record.version)

    def record_text_retraction(self, record: NoteRecord, stored: StoredNote) -> None:
        """Call it when `record`, without an identifier, retracts `stored`."""
        if stored.id_digest and is_unordered_text_retraction(record, stored):
            self._retractions.write_version(encode_text_retraction_key(stored.id_digest), None)

    def precedes_retracted_text(
        self, record: NoteRecord, id_digest: bytes, text_row: bytes, is_forced: bool
    ) -> bool:
        """Ask whether the current `record` corrects a note that was retracted by another text."""
        retractions, digest = self._retractions, encode_text_retraction_key(id_digest)
        if not retractions.read_versions(digest):
            return False
        if is_forced or is_kept_after_text_retraction(record):
            retractions.delete_row(digest)
            return False
        retractions.write_version(text_row, None)
        return True

    def check_answers(self) -> None:
        """Call it after the last row. Require an answer for a row that no retraction followed."""
        for record in self._unordered_records.values():
            is_document_kept(record)


def encode_text_retraction_key(id_digest: bytes) -> bytes:
    return id_digest + _TEXT_RETRACTION_SUFFIX


def is_unordered_text_retraction(record: NoteRecord, stored: StoredNote | None) -> bool:
    """Whether `record` is a retraction without an identifier, and both lack a version."""
    is_unordered = record.version is None and not (stored and stored.version)
    return is_unordered and record.note_id is None and record.status == NoteStatus.RETRACTED


def is_kept_after_text_retraction(record: NoteRecord) -> bool:
    return is_document_kept(record, "a retraction without an identifier")


def is_document_kept(
    record: NoteRecord, description: str = "a deletion or retraction without a version"
) -> bool:
    answer = require_answer(
        record.answers,
        Question.DELETED_NOTES,
        record.format_location(),
        f"{description} may precede or follow this note's latest one; "
        "pass --deleted-notes keep if the note exists now, or else --deleted-notes erase",
    )
    return answer == DeletedNotes.KEEP

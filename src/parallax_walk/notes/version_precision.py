"""Asks about a table row whose time is too coarse to order it among the versions of its note."""

from collections.abc import Callable

from msgspec.structs import replace

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord, NoteStatus
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.tables import StoredNote, Unit
from parallax_walk.notes.undated_deletions import is_document_kept
from parallax_walk.notes.versions import TimeVersion, Version

# This follows the digest of a retraction. The row has the exclusive end of its time's interval.
_INTERVAL_END_SUFFIX = b"interval end"
# These rows have the version of a retraction that an answer put before a less precise row, and
# after one. The digest of that row's text follows the second.
_KEPT_SUFFIX, _ERASED_INFIX = b"coarse row kept", b"coarse row erased"
_COARSE_RETRACTION = "a retraction with a less precise time"


class VersionPrecision:
    """Valid for one import. The version 2027-01-05 may precede or follow 2027-01-05 10:00."""

    def __init__(
        self,
        retractions: Retractions,
        skips_bad_rows: bool,
        is_moved: Callable[[NoteRecord, StoredNote], bool],
        find_patient: Callable[[str | None], Unit | None],
    ) -> None:
        self._is_moved, self._find_patient = is_moved, find_patient
        self._retractions, self._skips_bad_rows = retractions, skips_bad_rows

    def precedes_note(self, record: NoteRecord, text_digest: bytes, stored: StoredNote) -> bool:
        """Whether `record` is an earlier version than `stored`."""
        order = compare_record(record, stored.version)
        if order > 0 and stored.id_digest:
            versions = self._retractions.read_versions(stored.id_digest + _KEPT_SUFFIX)
            return any(compare_record(record, version) <= 0 for version in versions)
        if not _contains_version(record, stored.version):
            return order < 0
        if record.status == NoteStatus.RETRACTED:
            return is_document_kept(record, _COARSE_RETRACTION)
        is_repeated = stored.text_digest == text_digest and not self._is_moved(record, stored)
        if is_repeated or self._skips_bad_rows:
            return True
        raise UncertainSourcesError(
            record.format_location(),
            "this row differs from the stored note, and its less precise time may precede or "
            "follow that note's; pass --skip-bad-rows to keep the stored note, or "
            "--ignore-versions to replace it",
        )

    def record_retraction(
        self, record: NoteRecord, digest: bytes, stored: StoredNote | None
    ) -> None:
        """Call it after `Retractions.add_retraction`, with the same arguments."""
        retractions, end_digest = self._retractions, digest + _INTERVAL_END_SUFFIX
        if not (end := _copy_with_interval_end(record)):
            return
        if all(compare_record(end, other) > 0 for other in retractions.read_versions(end_digest)):
            retractions.write_version(end_digest, end.version)
        if stored and _contains_version(record, stored.version):
            retractions.add_retraction(replace(record, version=stored.version), digest, stored)

    def precedes_retraction(self, record: NoteRecord, digest: bytes, text_digest: bytes) -> bool:
        """Whether the current `record` overlaps a retraction's interval, and stays retracted."""
        retractions = self._retractions
        for version in retractions.read_versions(digest):
            if record.note_id and _contains_version(record, version):
                return not self._confirm_coarse_row(record, digest, text_digest, version)
        is_within_interval = any(
            compare_record(record, start) > 0 and compare_record(record, end) < 0
            for start in retractions.read_versions(digest)
            for end in retractions.read_versions(digest + _INTERVAL_END_SUFFIX)
        )
        if not is_within_interval or is_document_kept(record, _COARSE_RETRACTION):
            return False
        retractions.write_version(digest, record.version)
        return True

    def _confirm_coarse_row(
        self, record: NoteRecord, digest: bytes, text_digest: bytes, version: Version | None
    ) -> bool:
        """Return whether `record` follows the retraction at `version`, and if so, lift that."""
        retractions, erased_digest = self._retractions, digest + _ERASED_INFIX + text_digest
        patient = self._find_patient(record.patient_id)
        is_retracted_text = retractions.list_identified_texts(text_digest, patient)
        later_versions = retractions.read_versions(erased_digest)
        if is_retracted_text or any(compare_record(record, item) < 0 for item in later_versions):
            return False
        if not is_document_kept(record, "a retraction with a more precise time"):
            retractions.write_version(erased_digest, version)
            return False
        retractions.write_version(digest + _KEPT_SUFFIX, version)
        end = _copy_with_interval_end(record) or record
        return retractions.lift_retractions(end, (digest, digest, digest), is_forced=False)


def _contains_version(record: NoteRecord, version: Version | None) -> bool:
    """Whether `version` is within the interval of `record`, and after its start."""
    if compare_record(record, version) >= 0:
        return False
    end = _copy_with_interval_end(record)
    return end is not None and compare_record(end, version) > 0


def _copy_with_interval_end(record: NoteRecord) -> NoteRecord | None:
    """Return None unless `record` is a table row with a time. A FHIR history has its own order."""
    if isinstance(record.version, TimeVersion) and record.answers.stored.key.names:
        return replace(record, version=record.version.encode_interval_end())
    return None

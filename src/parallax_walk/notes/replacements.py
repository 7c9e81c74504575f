"""Decides whether a FHIR document that `replaces` another one retracts it."""

from collections.abc import Iterator

import msgspec

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.identifier_systems import has_identifier_system, read_servers
from parallax_walk.notes.note import CURRENT_STATUSES, NoteRecord, NoteStatus, ReplacedDocument
from parallax_walk.notes.patients import PatientTracker
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.tables import StoredNote, Unit
from parallax_walk.notes.withdrawals import Kind, Withdrawals

# In the table `retractions`, it marks a FHIR document without an id. It follows the digest of the
# document's identifier, or else that of its text.
_MISSING_ID_SUFFIX = b"without id"
_UNKNOWN_TARGET_REMEDY = (
    "add the target's identifier to the export, or erase any replaced note with "
    "`parallax data remove` and pass --skip-bad-rows"
)


class Replacements:
    """Valid for one import. A URL that may be another server's counts only within one patient."""

    def __init__(
        self, withdrawals: Withdrawals, retractions: Retractions, patients: PatientTracker
    ) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        self._retractions, self._patients = retractions, patients
        # Replacements across two patients, whom this run may still merge. Each has the `id_digest`
        # of the replaced document, and the digest of the successor's patient.
        self._deferred: list[tuple[NoteRecord, bytes, bytes]] = []
        # The replacements by a successor with an id, by the `id_digest` of their unknown target.
        self._unknown_targets: dict[bytes, NoteRecord] = {}

    def track_document(
        self, record: NoteRecord, id_digest: bytes | None, text_digest: bytes
    ) -> None:
        if record.lacks_resource_id and record.status in CURRENT_STATUSES:
            self._retractions.write_version((id_digest or text_digest) + _MISSING_ID_SUFFIX, None)
        elif id_digest and record.status != NoteStatus.REPLACED:
            self._unknown_targets.pop(id_digest, None)

    def check_unknown_targets(self) -> None:
        """Call it after `resolve_patients`. Raise if a target may be stored without its id."""
        for record in self._unknown_targets.values():
            target = record.replaced_document
            patient = target and self._patients.find_patient(target.successor_patient_id)
            if not (target and patient):
                continue
            if self._may_be_version_3_note(target, patient):
                raise UncertainSourcesError(
                    record.format_location(),
                    "a document replaces an id that is not stored, and an earlier release may have "
                    "stored that target under its identifier; if so, pass that identifier to "
                    "`parallax data remove --note-id`, and import a successor with the same text "
                    "alone with --restore-withdrawn. Otherwise pass --skip-bad-rows",
                )
            if self._may_be_stored(target, patient):
                raise UncertainSourcesError(
                    record.format_location(),
                    "a document replaces an id that is not stored, and its patient has documents "
                    f"without an id; {_UNKNOWN_TARGET_REMEDY}",
                )

    def _may_be_version_3_note(self, target: ReplacedDocument, patient: Unit) -> bool:
        """Format version 3 stored the value of an identifier like an equal id."""
        tables = self._tables
        if not (target.note_id and tables.writer.read_setting("last_version_3_unit_id")):
            return False
        digest = tables.key.digest_note_id(target.note_id)
        note = tables.find_note("id_digest = ? AND +unit_id = ?", digest, patient.unit_id)
        return note is not None and not read_servers(tables, digest)

    def _may_be_stored(self, target: ReplacedDocument, patient: Unit) -> bool:
        tables, system = self._tables, target.note_id and target.note_system
        query = "SELECT id_digest, text_digest FROM notes WHERE unit_id = ?"
        return any(
            self._retractions.read_versions((id_digest or text_digest) + _MISSING_ID_SUFFIX)
            # Another value in the system of the target's identifier is another document.
            and not (id_digest and system and has_identifier_system(tables, id_digest, system))
            for id_digest, text_digest in tables.execute(query, (patient.unit_id,)).fetchall()
        )

    def find_other_target(self, record: NoteRecord, skips_bad_rows: bool) -> NoteRecord | None:
        """Return `record` for the identifier under which its target is stored, if not its id.

        Raise UncertainSourcesError if the target may be any note of the successor's patient.
        """
        tables, target = self._tables, record.replaced_document
        if target is None:
            return None
        if target.note_id and target.note_system:
            digest = tables.key.digest_note_id(target.note_id)
            if has_identifier_system(tables, digest, target.note_system):
                return msgspec.structs.replace(record, note_id=target.note_id)
        if skips_bad_rows:
            return None
        patient = self._patients.find_patient(target.successor_patient_id)
        digest = tables.key.digest_note_id(record.note_id or "")
        is_known = (
            tables.find_note("id_digest = ?", digest)
            or self._retractions.read_versions(digest)
            or self._withdrawals.has_matched((Kind.NOTE_ID, digest))
        )
        if not is_known and target.has_successor_id:
            self._unknown_targets[digest] = record
        elif not is_known and patient and tables.find_note("unit_id = ?", patient.unit_id):
            raise UncertainSourcesError(
                record.format_location(),
                "a document without an id replaces an id that is not stored, and its patient has "
                f"notes; {_UNKNOWN_TARGET_REMEDY}",
            )
        return None

    def confirm_replacement(
        self, record: NoteRecord, id_digest: bytes, stored: StoredNote | None
    ) -> bool:
        """Return whether `record` applies now. Clear its version if it retracts every version."""
        retractions = self._retractions
        if self._is_successor_outdated(record):
            if retractions.read_versions(id_digest):
                return False
        elif not (stored and retractions.is_reinstated(stored)):
            # A server may update the replaced document after its successor, and leave it current.
            record.version = None
        if not record.patient_id:
            return True
        if stored is None:
            retractions.add_unconfirmed_replacement(record, id_digest)
            return False
        owner = self._tables.get_unit(stored.unit_id)
        if not owner.is_patient or record.answers.trusts_note_ids:
            return True
        if owner == self._patients.find_patient(record.patient_id):
            return True
        self._defer_replacement(
            record, id_digest, self._tables.key.digest_patient_id(record.patient_id)
        )
        return False

    def review_document(self, record: NoteRecord, id_digest: bytes, is_restored: bool) -> None:
        """Defer an earlier replacement of the id of the new `record`, if it may be foreign."""
        tables, digest = self._tables, self._retractions.pop_successor_patient(id_digest)
        if digest is None or is_restored or record.patient_id is None:
            return
        if (
            digest == tables.key.digest_patient_id(record.patient_id)
            or record.answers.trusts_note_ids
        ):
            return
        version = next(iter(self._retractions.read_versions(id_digest)), None)
        self._retractions.delete_row(id_digest)
        self._defer_replacement(msgspec.structs.replace(record, version=version), id_digest, digest)

    def list_deferred(self, skips_bad_rows: bool) -> Iterator[tuple[NoteRecord, StoredNote]]:
        """Call it after `resolve_patients`. Yield each replacement that holds, with its note."""
        tables = self._tables
        for record, id_digest, patient_digest in self._deferred:
            if (stored := tables.find_note("id_digest = ?", id_digest)) is None:
                continue
            unit = tables.find_unit("digest = ?", patient_digest)
            if unit and tables.get_survivor(unit).unit_id == stored.unit_id:
                yield record, stored
            elif not skips_bad_rows:
                raise UncertainSourcesError(
                    record.format_location(),
                    "a document replaces a URL with the id of another patient's document; pass "
                    "--trust-note-ids if it is that document, or else --skip-bad-rows",
                )

    def _defer_replacement(
        self, record: NoteRecord, id_digest: bytes, patient_digest: bytes
    ) -> None:
        record = msgspec.structs.replace(record, patient_id=None, status=NoteStatus.REPLACED)
        self._deferred.append((record, id_digest, patient_digest))

    def _is_successor_outdated(self, record: NoteRecord) -> bool:
        if record.successor_id is None:
            return False
        id_digest = self._tables.key.digest_note_id(record.successor_id)
        successor = self._tables.find_note("id_digest = ?", id_digest)
        versions = [successor.version] if successor else self._retractions.read_versions(id_digest)
        return any(compare_record(record, version) < 0 for version in versions)

"""Verifies a stored ledger against the signed manifests, in constant memory."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.errors import ConfigurationError, CorruptDataError, InvalidMessageError
from parallax_walk.protocol.forks import Fork, is_conflict
from parallax_walk.protocol.records import Kind, LedgerRow, Record
from parallax_walk.protocol.verification import (
    SignatureVerifier,
    check_child,
    verify_certificate,
    verify_ed25519,
)
from parallax_walk.storage.ledger_reader import read_fork, read_ledger, read_manifests

MAX_REPORTED_ERRORS = 100


class AuditReport(msgspec.Struct):
    """The audit passes if `errors` is empty.

    A row is verified if it, or a descendant linked to it by hashes, has a valid certificate.
    `gaps` are inclusive ranges of missing slots after `first_slot`. A site has them while it
    catches up, or if its neighbors had already pruned those rows.
    """

    manifest_serial: int
    row_count: int = 0
    first_slot: int | None = None
    last_slot: int | None = None
    generation: int = 0
    epoch: int = 0
    step: int = 0
    certificate_count: int = 0
    recovery_count: int = 0
    verified_row_count: int = 0
    unverified_tail_count: int = 0
    has_fork: bool = False
    gaps: list[tuple[int, int]] = []
    errors: list[str] = []


def audit_state_directory(
    state_directory: Path, ca_certificate_pem: bytes, signed_manifests: Sequence[bytes] = ()
) -> AuditReport:
    """Audit one site. `signed_manifests` supplement those in the state directory."""
    manifests = [
        verify_manifest(signed, ca_certificate_pem)
        for signed in (*signed_manifests, *read_manifests(state_directory))
    ]
    if not manifests:
        raise ConfigurationError(f"{state_directory} holds no manifest: its node has never run")
    return audit_rows(read_ledger(state_directory), manifests, read_fork(state_directory))


def audit_rows(
    rows: Iterable[LedgerRow],
    manifests: Sequence[Manifest],
    fork: Fork | None = None,
    verify: SignatureVerifier = verify_ed25519,
) -> AuditReport:
    """Audit `rows`, which are in slot order. The caller has verified `manifests`.

    `fork` is the site's stored evidence of a second history, whose rows its ledger does not hold.
    """
    auditor = _Auditor(manifests, verify)
    if fork is not None:
        auditor.report_fork(fork.own_row.record, fork.other_row.record)
    try:
        for row in rows:
            auditor.check_row(row)
    except CorruptDataError as error:
        auditor.add_error(str(error))
    auditor.check_segment_end()
    return auditor.report


class _Auditor:
    def __init__(self, manifests: Sequence[Manifest], verify: SignatureVerifier) -> None:
        self._verify = verify
        manifests = sorted(manifests, key=lambda manifest: manifest.serial)
        newest = manifests[-1]
        self.report = AuditReport(newest.serial)
        self._keys = [site.public_keys for site in newest.sites]
        # The generations of the signed recovery records, by record hash.
        self._signed_generations = {
            history.entry.record.hash: history.entry.record.generation
            for manifest in manifests
            for history in manifest.recovery_histories
        }
        self._parent = newest.genesis
        # Slots since the last certificate that close a term, which only a recovery or a
        # replacement may adopt.
        self._uncertified_closing_slots: list[int] = []
        # Recovery records that no stored manifest signs, and no signed descendant covers yet.
        self._unsigned_recoveries: list[Record] = []
        for manifest in manifests:
            if manifest != newest:
                try:
                    check_successor(manifest, newest)
                except ConfigurationError as error:
                    self.add_error(f"manifest {manifest.serial} conflicts with the newest: {error}")

    def add_error(self, message: str) -> None:
        if len(self.report.errors) < MAX_REPORTED_ERRORS:
            self.report.errors.append(message)

    def report_fork(self, own: Record, other: Record) -> None:
        self.report.has_fork = True
        self.add_error(
            f"the ledger has two histories: this site committed {_describe_record(own)}, which "
            f"conflicts with {_describe_record(other)}"
        )

    def check_row(self, row: LedgerRow) -> None:
        record, report = row.record, self.report
        if record.slot > self._parent.slot + 1:
            if report.row_count:
                report.gaps.append((self._parent.slot + 1, record.slot - 1))
            if is_conflict(self._parent, record):
                self.report_fork(self._parent, record)
            self._forget_covered_records(record)
            self.check_segment_end()
            report.unverified_tail_count = 0
        else:
            self._check_parent(record)
        report.row_count += 1
        report.unverified_tail_count += 1
        report.first_slot = report.first_slot or record.slot
        report.last_slot, report.generation = record.slot, record.generation
        report.epoch, report.step = record.epoch, record.step
        is_recovery = record.kind is Kind.RECOVER
        is_certified = self._check_recovery(record) if is_recovery else self._check_certificate(row)
        if is_recovery or (is_certified and record.is_replacement):
            self._uncertified_closing_slots.clear()
        elif is_certified:
            self._report_uncertified_closings()
        elif record.closes_term:
            self._uncertified_closing_slots.append(record.slot)
        if is_certified:
            report.verified_row_count += report.unverified_tail_count
            report.unverified_tail_count = 0
        self._parent = record

    def check_segment_end(self) -> None:
        self._report_uncertified_closings()
        for record in self._unsigned_recoveries:
            self.add_error(f"slot {record.slot}: no stored manifest signs this recovery record")
        self._unsigned_recoveries.clear()

    def _forget_covered_records(self, after_gap: Record) -> None:
        """A later recovery can vouch for the records before a gap, which this site cannot show."""
        if self._parent.generation < after_gap.generation:
            self._uncertified_closing_slots.clear()
        if self._parent.generation < max(self._signed_generations.values(), default=0):
            self._unsigned_recoveries.clear()

    def _check_parent(self, record: Record) -> None:
        try:
            check_child(self._parent, record)
        except InvalidMessageError as error:
            self.add_error(str(error))
            self.report.unverified_tail_count = 0

    def _report_uncertified_closings(self) -> None:
        for slot in self._uncertified_closing_slots:
            self.add_error(f"slot {slot} closes its term without a valid certificate")
        self._uncertified_closing_slots.clear()

    def _check_certificate(self, row: LedgerRow) -> bool:
        if row.certificate is None:
            return False
        try:
            verify_certificate(row.record, row.certificate, self._keys, self._verify)
        except InvalidMessageError as error:
            self.add_error(str(error))
            return False
        self.report.certificate_count += 1
        return True

    def _check_recovery(self, record: Record) -> bool:
        self.report.recovery_count += 1
        if record.hash not in self._signed_generations:
            self._unsigned_recoveries.append(record)
            return False
        self._unsigned_recoveries.clear()
        return True


def _describe_record(record: Record) -> str:
    return f"slot {record.slot} (step {record.step}, hash {record.hash.hex()[:12]})"

"""The ledger sync's work on the disk. Everything here runs inside an I/O function."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import CorruptDataError
from parallax_walk.protocol.forks import has_other_election, has_same_election
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.storage.encoded_rows import EncodedRow
from parallax_walk.storage.store import Store

MAX_ROW_COUNT = 256
# A copied row keeps its certificate if none of this many rows before it has one.
CERTIFICATE_INTERVAL = 64
# The rows whose ancestry is checked in one scan, which delays other I/O by about 10 ms.
PRUNING_ROW_COUNT = 1024


class LedgerScanner:
    """Finds the missing slots, after removing the rows that a recovery has abandoned.

    It keeps no durable state: a scan that fails is repeated, and so is the first of every process.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        # Every missing slot is in one of `_gaps`, or at least `_next_slot`.
        self._gaps: list[range] = []
        self._next_slot = 1
        self._recovery: Record | None = None
        # The oldest record that is known to lead to `_recovery`.
        self._ancestor: Record | None = None
        # The same, if the elections that records list may stand in for missing rows.
        self._distant_ancestor: Record | None = None
        # Rows from here on have yet to be compared with their children, and so have those of
        # `_earlier_slots`, because the last process may have stopped before it reached them.
        self._linked_slot = store.get_ledger_end()
        self._earlier_slots = range(1, self._linked_slot + 1)
        # Set if the last scan found another branch: the slots that it may also occupy.
        self.suspect_slots: range | None = None

    def find_gaps(self, last_slot: int, manifest: Manifest) -> list[range]:
        self.suspect_slots = None
        if manifest.recovery is not None and manifest.recovery.record != self._recovery:
            for generation, slot in manifest.recovery_positions:
                self._store.truncate_ledger(slot, generation)
                self._forget_slots_from(slot)
            self._recovery = self._ancestor = self._distant_ancestor = manifest.recovery.record
        if self._ancestor is not None:
            self._ancestor = self._prune_rows_before(self._ancestor)
        candidates = [*self._gaps, range(self._next_slot, last_slot + 1)]
        self._gaps = [gap for slots in candidates for gap in self._store.find_ledger_gaps(slots)]
        self._next_slot = max(self._next_slot, last_slot + 1)
        if self._ancestor is None or self._distant_ancestor is None:
            self._distant_ancestor = None
        else:
            oldest = min(self._ancestor, self._distant_ancestor, key=lambda record: record.slot)
            self._distant_ancestor = self._prune_rows_across_gaps(oldest)
        return self._gaps

    def get_first_verified_slot(self, manifest: Manifest) -> int:
        """Return the slot below which rows may be of a history that a recovery abandoned."""
        if manifest.recovery is not None and manifest.recovery.record != self._recovery:
            return manifest.recovery.record.slot
        return self._distant_ancestor.slot if self._distant_ancestor else 1

    def find_unlinked_rows(self) -> tuple[LedgerRow, LedgerRow] | None:
        """Return adjacent rows that do not link, among the next ones of the ledger's prefix.

        Rows also arrive with certificates, and are then not compared with the stored ones.
        """
        stop = min(self._store.get_ledger_end(), self._linked_slot + PRUNING_ROW_COUNT) + 1
        slots, self._linked_slot = range(self._linked_slot, stop), stop - 1
        earlier_rows = _read_encoded_slots(self._store, self._earlier_slots, PRUNING_ROW_COUNT)
        is_last_batch = len(earlier_rows) < PRUNING_ROW_COUNT
        stop = self._earlier_slots.stop
        self._earlier_slots = range(stop if is_last_batch else earlier_rows[-1].slot, stop)
        rows = _read_encoded_slots(self._store, slots, len(slots))
        for parent, child in (*pairwise(rows), *pairwise(earlier_rows)):
            if child.slot == parent.slot + 1 and child.parent_hash != parent.hash:
                parent_row, child_row = self._store.read_rows(parent.slot, 2)
                return parent_row, child_row
        return None

    def remove_displaced_rows(self, run: Sequence[LedgerRow]) -> bool:
        """If `run` leads to the recovery record, remove the stored rows that differ from it."""
        if self._ancestor is None or run[-1].record.hash != self._ancestor.parent_hash:
            return False
        hashes = {row.record.hash for row in run}
        stored = read_slots(self._store, range(run[0].record.slot, self._ancestor.slot))
        if slots := [row.record.slot for row in stored if row.record.hash not in hashes]:
            self._delete_rows(slots)
        return True

    def _delete_rows(self, slots: list[int]) -> None:
        self._store.delete_rows(slots)
        self._forget_slots_from(slots[0])

    def _prune_rows_before(self, ancestor: Record) -> Record | None:
        """Follow parent hashes until a row is missing, or is removed because it does not match.

        A site that took no part in a recovery can hold another branch below the recovery record.
        """
        if ancestor.slot <= 1:
            return None
        parent_rows = read_slots(self._store, range(ancestor.slot - 1, ancestor.slot))
        first_slot = max(1, ancestor.slot - PRUNING_ROW_COUNT)
        rows = read_slots(self._store, range(first_slot, ancestor.slot)) if parent_rows else []
        for record in (row.record for row in reversed(rows)):
            if record.slot != ancestor.slot - 1:
                break
            if record.hash != ancestor.parent_hash:
                self._delete_rows([record.slot])
                self.suspect_slots = range(max(1, ancestor.slot - MAX_ROW_COUNT), ancestor.slot)
                break
            ancestor = record
        return ancestor

    def _prune_rows_across_gaps(self, ancestor: Record) -> Record:
        """Pass the rows that lead to `ancestor`, and remove those of another election."""
        stop = ancestor.slot
        for gap in reversed(self._gaps):
            stop = gap.start if gap.stop == stop else stop
        if not any(
            has_same_election(row.record, ancestor)
            or has_other_election(row.record, ancestor)
            or row.record.hash == ancestor.parent_hash
            for row in read_slots(self._store, range(stop - 1, stop))
        ):
            return ancestor
        rows = read_slots(self._store, range(max(1, stop - PRUNING_ROW_COUNT), stop))
        abandoned_slots = []
        for record in (row.record for row in reversed(rows)):
            if record.hash == ancestor.parent_hash or (
                record.slot + 1 < ancestor.slot and has_same_election(record, ancestor)
            ):
                ancestor = record
            elif has_other_election(record, ancestor):
                abandoned_slots.append(record.slot)
            else:
                break
        if abandoned_slots:
            self._delete_rows(abandoned_slots[::-1])
        return ancestor

    def _forget_slots_from(self, slot: int) -> None:
        self._next_slot = min(self._next_slot, slot)
        self._gaps = [
            range(gap.start, min(gap.stop, slot)) for gap in self._gaps if gap.start < slot
        ]


def read_slots(store: Store, slots: range, limit: int | None = None) -> list[LedgerRow]:
    rows = store.read_rows(slots.start, len(slots[:limit]))
    return [row for row in rows if row.record.slot in slots]


def _read_encoded_slots(store: Store, slots: range, limit: int) -> list[EncodedRow]:
    rows = store.read_encoded_rows(slots.start, len(slots[:limit]))
    return [row for row in rows if row.slot in slots]


def read_requested_rows(store: Store, gaps: Sequence[range], limit: int) -> list[EncodedRow]:
    """Return up to `limit` rows in `gaps`. A damaged row withholds no other."""
    rows: list[EncodedRow] = []
    for gap in gaps:
        try:
            rows += _read_encoded_slots(store, gap, limit - len(rows))
        except CorruptDataError:
            for slot in gap[: limit - len(rows)]:
                with suppress(CorruptDataError):
                    rows += _read_encoded_slots(store, range(slot, slot + 1), 1)
    return rows


class BrokenLink(NamedTuple):
    """Adjacent rows that do not link. `is_confirmed` if a stored row descends from `received`."""

    stored: LedgerRow
    received: LedgerRow
    is_confirmed: bool


class RunLinks(NamedTuple):
    conflict: BrokenLink | None
    has_stored_child: bool


def check_links(store: Store, run: Sequence[LedgerRow]) -> RunLinks:
    """Compare `run`, which has consecutive slots, with the stored rows after and before it."""
    first, last = run[0].record, run[-1].record
    successors = read_slots(store, range(last.slot + 1, last.slot + 2))
    if successors and successors[0].record.parent_hash != last.hash:
        return RunLinks(BrokenLink(successors[0], run[-1], is_confirmed=False), False)
    has_child = bool(successors)
    for stored in read_slots(store, range(first.slot - 1, first.slot)):
        if stored.record.hash != first.parent_hash:
            return RunLinks(BrokenLink(stored, run[0], is_confirmed=has_child), has_child)
    return RunLinks(None, has_child)

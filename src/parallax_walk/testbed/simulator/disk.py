"""An in-memory `Store` whose writes can be lost or torn until they are synced."""

import copy
from collections.abc import Callable, Mapping, Sequence
from random import Random

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.encoded_rows import EncodedRow, encode_row
from parallax_walk.storage.ledger_gaps import find_gaps
from parallax_walk.storage.store import MissingBlobError
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import TrainedUpdate

# Sees each batch before it is written, and returns the rows to store in place of equal ones.
BatchObserver = Callable[[Mapping[str, bytes], Sequence[LedgerRow]], Sequence[LedgerRow]]
VisitContent = tuple[StoredVisit, TrainedUpdate] | None
# The file of an early visit has no fsync. Linux writes it back within this time by default.
WRITEBACK_DELAY_S = 35.0


class VolatileCounter:
    """Names the newest synced values. Backups share it, and a reboot sets `values` to None."""

    values: dict[str, bytes] | None = None
    # The copy of the budget file in the runtime directory.
    budget_file = b""


class CorruptedBlob(bytes):
    """The content of a file after a bit has flipped."""

    original: bytes


class SimulatedDisk:
    """The host calls `sync` between running an I/O function and reporting its result."""

    def __init__(self, store_id: int, ledger_retention_slots: int | None = None) -> None:
        self.store_id = store_id
        self.is_new = False
        self._retention_slots = ledger_retention_slots
        self.values: dict[str, bytes] = {}
        self.rows: dict[int, LedgerRow] = {}
        self.blobs: dict[str, bytes] = {}
        self.budget_file = b""
        self.stored_visit: VisitContent = None
        # Each former value that a power loss can bring back, and the time of its replacement.
        self._replaced_visits: list[tuple[VisitContent, float]] = []
        self.ledger_end = 0
        # The values and blob names that survive a power loss.
        self.synced_values: dict[str, bytes] = {}
        self.unsynced_blob_names: set[str] = set()
        self.is_full = self.is_read_failing = False
        self.counter = VolatileCounter()
        # Set on a disk that was restored by a file copy.
        self.has_changed_marker = False
        self._is_marking = False
        self.observe_batch: BatchObserver = lambda values, rows: rows
        self._synced_ledger_end = 0
        self._replaced_rows: dict[int, LedgerRow | None] = {}

    @property
    def continuity(self) -> Continuity:
        if self.counter.values is self.synced_values and not self.has_changed_marker:
            return Continuity.CONTINUOUS
        is_restored = self.counter.values is not None or self.has_changed_marker
        return Continuity.RESTORED if is_restored else Continuity.REBOOTED

    def mark_continuous(self) -> None:
        self._is_marking = True

    def sync(self) -> None:
        if self._is_marking:
            self.has_changed_marker = False
        if self._is_marking or self.counter.values is self.synced_values:
            self.counter.values = self.values
        self._is_marking = False
        self._finish_sync()

    def _finish_sync(self) -> None:
        self.synced_values, self._synced_ledger_end = self.values, self.ledger_end
        self._replaced_rows = {}
        self.unsynced_blob_names = set()

    def lose_unsynced_writes(self, random: Random) -> None:
        """Keep or drop the open transaction, and keep, drop or tear each unsynced blob."""
        self._is_marking = False
        if random.random() < 0.7:
            self.values, self.ledger_end = self.synced_values, self._synced_ledger_end
            for slot, row in self._replaced_rows.items():
                self.rows.pop(slot, None)
                if row is not None:
                    self.rows[slot] = row
        for name in sorted(self.unsynced_blob_names & self.blobs.keys()):
            outcome = random.choice(("kept", "lost", "torn"))
            if outcome == "lost":
                del self.blobs[name]
            elif outcome == "torn":
                self.blobs[name] = self.blobs[name][: random.randrange(len(self.blobs[name]) + 1)]
        self.sync()

    def write_visit(self, content: VisitContent, now: float) -> None:
        """Store `content` without a sync. None deletes the file."""
        if content is not self.stored_visit:
            self._replaced_visits = [*self._list_replaced_visits(now), (self.stored_visit, now)]
            self.stored_visit = content

    def lose_unsynced_visit(self, random: Random, now: float) -> None:
        """Keep, tear or revert the visit's file, if it has changed within `WRITEBACK_DELAY_S`."""
        if replaced := self._list_replaced_visits(now):
            self.stored_visit = random.choice([self.stored_visit, None, random.choice(replaced)[0]])
        self._replaced_visits = []

    def _list_replaced_visits(self, now: float) -> list[tuple[VisitContent, float]]:
        return [item for item in self._replaced_visits if now - item[1] < WRITEBACK_DELAY_S]

    def corrupt_blobs(self, random: Random) -> None:
        """Flip one bit in about half of the blobs."""
        for name, blob in self.blobs.items():
            if blob and random.random() < 0.5:
                damaged = bytearray(blob)
                damaged[random.randrange(len(blob))] ^= 1 << random.randrange(8)
                self.damage_blob(name, bytes(damaged))

    def damage_blob(self, name: str, data: bytes) -> None:
        blob = self.blobs[name]
        self.blobs[name] = corrupted = CorruptedBlob(data)
        corrupted.original = getattr(blob, "original", blob)

    def get_synced_blobs(self) -> dict[str, bytes]:
        blobs = dict(self.blobs)
        for name in self.unsynced_blob_names:
            blobs.pop(name, None)
        return blobs

    def create_backup(self) -> "SimulatedDisk":
        backup = copy.copy(self)
        backup.rows, backup.blobs, backup.is_full = dict(self.rows), dict(self.blobs), False
        backup._is_marking, backup._replaced_visits = False, []
        backup._finish_sync()
        return backup

    def read_value(self, key: str) -> bytes | None:
        return self.values.get(key)

    def write_batch(self, values: Mapping[str, bytes], rows: Sequence[LedgerRow]) -> int:
        self._check_space()
        rows = self.observe_batch(values, rows)
        self.values = {**self.values, **values}
        for row in rows:
            stored = self.rows.get(row.record.slot)
            if stored is None or row.record.generation > stored.record.generation:
                self._replaced_rows.setdefault(row.record.slot, stored)
                self.rows[row.record.slot] = row
        if not rows or self._retention_slots is None:
            return self.skip_ledger_gap(0)
        horizon = max(row.record.slot for row in rows) - self._retention_slots
        for slot in [slot for slot in self.rows if slot <= horizon]:
            self._replaced_rows.setdefault(slot, self.rows.pop(slot))
        return self.skip_ledger_gap(horizon)

    def get_ledger_end(self) -> int:
        return self.ledger_end

    def read_rows(self, first_slot: int, limit: int) -> list[LedgerRow]:
        self._check_readable()
        slots = sorted([slot for slot in self.rows if slot >= first_slot])
        return [self.rows[slot] for slot in slots[:limit]]

    def read_encoded_rows(self, first_slot: int, limit: int) -> list[EncodedRow]:
        return list(map(encode_row, self.read_rows(first_slot, limit)))

    def find_ledger_gaps(self, slots: range) -> list[range]:
        if self.rows and self._retention_slots is not None:
            slots = range(max(slots.start, max(self.rows) - self._retention_slots + 1), slots.stop)
        return list(find_gaps(slots, sorted(slot for slot in self.rows if slot in slots)))

    def delete_rows(self, slots: Sequence[int]) -> None:
        self._check_space()
        for slot in slots:
            self._replaced_rows.setdefault(slot, self.rows.pop(slot, None))
            self.ledger_end = min(self.ledger_end, slot - 1)

    def skip_ledger_gap(self, slot: int) -> int:
        self.ledger_end = max(self.ledger_end, slot)
        while self.ledger_end + 1 in self.rows:
            self.ledger_end += 1
        return self.ledger_end

    def truncate_ledger(self, slot: int, generation: int) -> int:
        self._check_space()
        for row_slot, row in list(self.rows.items()):
            if row_slot >= slot and row.record.generation < generation:
                self._replaced_rows.setdefault(row_slot, self.rows.pop(row_slot))
                self.ledger_end = min(self.ledger_end, slot - 1)
        return self.skip_ledger_gap(0)

    def write_blob(self, name: str, data: bytes) -> None:
        self._check_space()
        # The rename over an existing file is atomic, so only a new file can be lost or torn.
        if name not in self.blobs:
            self.unsynced_blob_names.add(name)
        self.blobs[name] = data

    def write_blobs(self, blobs: Mapping[str, bytes]) -> None:
        for name, data in blobs.items():
            self.write_blob(name, data)

    def read_blob(self, name: str) -> bytes:
        self._check_readable()
        if name not in self.blobs:
            raise MissingBlobError(f"blob {name} does not exist")
        return bytes(self.blobs[name])

    def delete_blobs(self, names: Sequence[str]) -> None:
        for name in names:
            self.blobs.pop(name, None)

    def list_blobs(self) -> list[str]:
        return list(self.blobs)

    def count_unlisted_files(self) -> int:
        return 0

    def reread_unlisted_files(self, deletes_damaged: bool) -> list[str]:
        return []

    def _check_readable(self) -> None:
        if self.is_read_failing:
            raise StorageError("input/output error")

    def _check_space(self) -> None:
        if self.is_full:
            raise StorageError("no space left on device")

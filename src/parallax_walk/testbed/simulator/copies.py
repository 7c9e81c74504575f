"""Checks by the files on the disks that a save has as many copies as it promises."""

import math
from collections import defaultdict
from collections.abc import Sequence, Set
from functools import lru_cache

from parallax_walk.protocol.records import Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.storage.layout import parse_blob_name
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History
from parallax_walk.testbed.simulator.machine import Machine

# Four voters and a receiver. It is independent of the protocol's constant, which it checks.
REQUIRED_COPY_COUNT = 5
# The acceptors and the learner. With no more members, none is left to store a backup.
LOG_SITE_COUNT = 8
_parse_name = lru_cache(1 << 14)(parse_blob_name)


def list_synced_weights(disk: SimulatedDisk, removed_names: Set[str] = frozenset()) -> set[bytes]:
    """Return the weights of which `disk` has a snapshot, or diffs that lead back to one."""
    children: dict[bytes | None, list[bytes]] = defaultdict(list)
    for name in (disk.blobs.keys() - disk.unsynced_blob_names) | removed_names:
        if parsed := _parse_name(name):
            children[parsed[1]].append(parsed[0])
    hashes = children.pop(None, [])
    for weights_hash in hashes:
        hashes += children.pop(weights_hash, ())
    return set(hashes)


def _list_synced_files(disk: SimulatedDisk) -> set[bytes]:
    names = disk.blobs.keys() - disk.unsynced_blob_names
    return {parsed[0] for name in names if (parsed := _parse_name(name))}


def has_synced_weights(disk: SimulatedDisk, weights_hash: bytes) -> bool:
    return weights_hash in list_synced_weights(disk)


class CopyChecker:
    def __init__(self, history: History, machines: Sequence[Machine]) -> None:
        self._history = history
        self._machines = machines
        # By site, when it last found a file damaged, and deleted it.
        self.damaged_at: dict[int, float] = {}
        # By record hash.
        self.proposed_at: dict[bytes, float] = {}
        # The newest record that was found to have REQUIRED_COPY_COUNT copies.
        self._protected = history.newest.records[0]
        # The newest record up to which every update was found to have a backup.
        self._backed_up = self._protected
        # By site, its saves for which its disk has had only the diff so far.
        self._diff_saves: dict[int, list[Record]] = defaultdict(list)

    def check_save(self, site: int, record: Record, member_count: int) -> None:
        """The receiver needs weights that contain the update, or its diff and five such disks."""
        machine = self._machines[site]
        if site in self.damaged_at:
            return
        self._check_kept_diffs(machine)
        if self._find_newest_copy(machine, record):
            return
        has_diff = record.weights_hash in _list_synced_files(machine.disk)
        if not (has_diff and record.visit and record.visit.diff_hash):
            raise ViolationError(f"P2: site {site} saved slot {record.slot} without its file")
        self._diff_saves[site].append(record)
        if not self._history.is_ancestor(record, self._protected):
            self._count_copies(site, record)
        if member_count > LOG_SITE_COUNT:
            self._check_backups(site, record)
        else:
            self._backed_up = record

    def _check_kept_diffs(self, machine: Machine) -> None:
        """A site deletes the diff of its save only for weights that contain the update."""
        records, newest = self._diff_saves[machine.site], self._history.newest
        if not records:
            return
        hashes = _list_synced_files(machine.disk)
        self._diff_saves[machine.site] = [item for item in records if item.weights_hash in hashes]
        is_exempt = (
            machine.damages or len(self._history.branches[newest.records[-1].generation]) > 1
        )
        for record in records:
            is_deleted = record.weights_hash not in hashes and not is_exempt
            is_current = record.generation == newest.records[-1].generation
            if is_deleted and is_current and not self._find_newest_copy(machine, record):
                raise ViolationError(
                    f"P2: site {machine.site} deleted the diff of its saved slot {record.slot}"
                )

    def _count_copies(self, site: int, record: Record) -> None:
        """A disk that has been damaged or replaced may have had a copy."""
        copies = [
            self._find_newest_copy(machine, record)
            or (record if machine.damages or machine.site in self.damaged_at else None)
            for machine in self._machines
        ]
        newest = sorted(filter(None, copies), key=lambda item: -item.slot)
        if len(newest) < REQUIRED_COPY_COUNT:
            raise ViolationError(
                f"P2: site {site} saved slot {record.slot}, which {len(newest)} disks can rebuild"
            )
        self._protected = newest[REQUIRED_COPY_COUNT - 1]

    def _check_backups(self, site: int, record: Record) -> None:
        """Each update up to `record` needs its diff, or later weights, on a disk outside the log.

        A site is outside the log if any record from that update on leaves it out.
        """
        branches = self._history.branches[record.generation]
        lineage = next(item for item in branches if record in item)
        first_slot = self._backed_up.slot + 1 if self._backed_up in lineage else 1
        log_sites = set(range(len(self._machines)))
        for update in reversed(lineage.records[first_slot:]):
            for acceptors in (update.acceptors, update.child_acceptors):
                log_sites &= {*dict(acceptors), update.learner}
            if (
                update.slot <= record.slot
                and get_diff_hash(update)
                and lineage.has_retained(update)
            ):
                outside = [item for item in self._machines if item.site not in log_sites]
                if outside and not any(self._has_backup(machine, update) for machine in outside):
                    raise ViolationError(
                        f"P2: site {site} saved slot {record.slot}, "
                        f"although slot {update.slot} has no backup outside the log"
                    )
        if record.slot >= first_slot:
            self._backed_up = record

    def _has_backup(self, machine: Machine, record: Record) -> bool:
        """A disk that has been damaged or replaced since `record` existed may have had one."""
        replaced_at = machine.last_damage.timestamp.time if machine.last_damage else -math.inf
        damaged_at = max(replaced_at, self.damaged_at.get(machine.site, -math.inf))
        return bool(
            damaged_at >= self.proposed_at.get(record.hash, 0.0)
            or record.weights_hash in _list_synced_files(machine.disk)
            or self._find_newest_copy(machine, record)
        )

    def _find_newest_copy(self, machine: Machine, record: Record) -> Record | None:
        """Return the newest chosen descendant of `record`, or itself, that `machine` rebuilds."""
        hashes = list_synced_weights(machine.disk)
        lines = (
            lineage.records[record.slot :]
            for lineages in self._history.branches.values()
            for lineage in lineages
            if record in lineage
        )
        copies = (item for line in lines for item in line if item.weights_hash in hashes)
        return max(copies, key=lambda item: item.slot, default=None)

"""Checks by the bytes on the disks that a save has as many copies as it promises."""

import math
from collections import defaultdict
from collections.abc import Iterable, Set

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History
from parallax_walk.testbed.simulator.machine import LostFiles, Machine
from parallax_walk.testbed.simulator.thresholds import list_members
from parallax_walk.testbed.simulator.weight_files import (
    WeightFile,
    WeightFileVerifier,
    list_rebuildable_hashes,
    parse_file_name,
)
from parallax_walk.testbed.simulator.witnesses import WitnessChecker
from parallax_walk.testbed.simulator.world import World

# The figures of docs/protocol.md. They are independent of the constants that they check.
REQUIRED_COPY_COUNT = 5
MAX_FULL_LOG_MEMBER_COUNT = 16
# A copy that was destroyed, or whose site was removed or joined the log, is replaced in this time.
REPAIR_TIME_S = 20.0
RECHECK_INTERVAL_S = 0.5


def list_synced_weights(disk: SimulatedDisk, removed_names: Set[str] = frozenset()) -> set[bytes]:
    """Return the weights of which `disk` names a snapshot, or diffs that lead back to one."""
    names = (disk.blobs.keys() - disk.unsynced_blob_names) | removed_names
    return list_rebuildable_hashes(filter(None, map(parse_file_name, names)))


def has_synced_weights(disk: SimulatedDisk, weights_hash: bytes) -> bool:
    return weights_hash in list_synced_weights(disk)


def list_log_sites(record: Record) -> set[int | None]:
    """Return the sites that keep the log after `record`."""
    return {*record.child_acceptor_sites, record.learner}


class CopyChecker:
    """A fault can destroy a copy between its receipt and the save. It counts only if the disk had
    it, and only for `REPAIR_TIME_S`.
    """

    def __init__(self, simulation: World, history: History, witnesses: WitnessChecker) -> None:
        self._simulation = simulation
        self._history = history
        self._witnesses = witnesses
        self._verifier = WeightFileVerifier(history.get_replayed_weights())
        # By record hash.
        self.chosen_at: dict[bytes, float] = {}
        # The newest records that were found to have REQUIRED_COPY_COUNT copies, and backups.
        self._protected = self._backed_up = history.newest.records[0]
        self._checked_at = -math.inf
        # By site, its saves for which its disk has had only the diff so far.
        self._diff_saves: dict[int, list[Record]] = defaultdict(list)

    def check_save(self, site: int, record: Record, member_count: int) -> None:
        """The receiver needs weights that contain the update, or its diff and five such disks."""
        machine, now = self._simulation.machines[site], self._simulation.loop.now
        if now - self._checked_at > RECHECK_INTERVAL_S:
            self._protected = self._backed_up = self._history.newest.records[0]
            self._checked_at = now
        # A process can find a file damaged between its decision and the event.
        own_losses = (item for item in machine.lost_files if item.disk is machine.disk)
        files = self._read_files(machine, self._list_unrepaired(own_losses, record))
        self._check_kept_diffs(machine, files)
        has_diff = get_diff_hash(record) is not None
        if not self._find_newest_copy(files, record):
            # A process can install a removal between its decision and the event.
            member_count = max(member_count, len(self._list_members(record)))
            if not (has_diff and record.weights_hash in dict(files)):
                raise ViolationError(f"P2: site {site} saved slot {record.slot} without its file")
            if member_count <= MAX_FULL_LOG_MEMBER_COUNT:
                raise ViolationError(
                    f"P2: site {site} of {member_count} members saved slot {record.slot}, "
                    "which its own disk cannot rebuild"
                )
            self._diff_saves[site].append(record)
            if not self._history.is_ancestor(record, self._protected):
                self._count_copies(site, record)
        needs_backup = has_diff and member_count > MAX_FULL_LOG_MEMBER_COUNT
        if needs_backup and not self._history.is_ancestor(record, self._backed_up):
            self._check_backups(site, record)

    def check_witnessed(self, site: int, record: Record, manifest: Manifest) -> None:
        """`site`, which has `manifest`, is the first to take `record` as witnessed."""
        has_log = manifest.training.get_lookahead_depth(record.update_count) > 0
        is_large = len(list_members(manifest)) > MAX_FULL_LOG_MEMBER_COUNT
        first = self._list_recent_records(record)[0]
        sites = (self._list_members(first) | self._list_members(record)) - list_log_sites(record)
        if has_log and is_large and sites and record.kind in (Kind.UPDATE, Kind.PASS):
            files = set().union(*(self._read_copies(item, record) for item in sites))
            self._require_backup(files, record, f"site {site} has witnessed")

    def can_rebuild_without_log(self, record: Record) -> bool:
        """Return whether the members' disks outside the witnessed log yield `record`'s update."""
        sites = list_members(self._simulation.manifest)
        sites.difference_update(list_log_sites(self._history.witnessed))
        machines = (item for item in self._simulation.machines if item.site in sites)
        files = set().union(*map(self._read_files, machines))
        return self._find_newest_copy(files, record, self._history.initial_hashes) is not None

    def _list_unrepaired(self, losses: Iterable[LostFiles], record: Record) -> list[LostFiles]:
        """The evidence for a save is no older than its record, however late the receiver logs."""
        min_time = self.chosen_at.get(record.hash, 0) - REPAIR_TIME_S
        return [item for item in losses if item.lost_at > min_time]

    def _read_files(self, machine: Machine, losses: Iterable[LostFiles] = ()) -> set[WeightFile]:
        blob_sets = machine.disk.get_synced_blobs(), *(item.blobs for item in losses)
        return set().union(*map(self._verifier.list_valid_files, blob_sets))

    def _read_copies(self, site: int, record: Record) -> set[WeightFile]:
        """Return the files of `site` on which a save of `record` may rest."""
        machine = self._simulation.machines[site]
        return self._read_files(machine, self._list_unrepaired(machine.lost_files, record))

    def _check_kept_diffs(self, machine: Machine, files: set[WeightFile]) -> None:
        """A site deletes the diff of its save only for weights that contain the update."""
        records, hashes = self._diff_saves[machine.site], dict(files)
        self._diff_saves[machine.site] = [item for item in records if item.weights_hash in hashes]
        for record in records:
            if record.weights_hash in hashes or self._find_newest_copy(files, record):
                continue
            saved_at = self.chosen_at[record.hash]
            is_lost = any(item.lost_at >= saved_at for item in machine.lost_files)
            is_current = record.generation == self._history.witnessed.generation
            if is_current and record in self._history.newest and not is_lost:
                raise ViolationError(
                    f"P2: site {machine.site} deleted the diff of its saved slot {record.slot}"
                )

    def _count_copies(self, site: int, record: Record) -> None:
        first = self._list_recent_records(record)[0]
        sites = self._list_members(first) | self._list_members(record)
        copies = (self._find_newest_copy(self._read_copies(x, record), record) for x in sites)
        newest = sorted(filter(None, copies), key=lambda item: -item.slot)
        if len(newest) < REQUIRED_COPY_COUNT:
            raise ViolationError(
                f"P2: site {site} saved slot {record.slot}, which {len(newest)} disks can rebuild"
            )
        self._protected = newest[REQUIRED_COPY_COUNT - 1]

    def _check_backups(self, site: int, record: Record) -> None:
        """The members' disks outside the log must yield `record`'s update by themselves.

        A site that has recently joined the log or been removed counts with its earlier weights.
        """
        files: set[WeightFile] = set()
        counted_sites: set[int] = set()
        later_hashes: set[bytes] = set()
        records = self._list_recent_records(record)
        for item in reversed(records):
            later_hashes.discard(item.weights_hash)
            log_sites = list_log_sites(item) & {*dict(item.acceptors), item.learner}
            for other in self._list_members(item) - log_sites - counted_sites:
                counted_sites.add(other)
                copies = self._read_copies(other, record)
                files.update(file for file in copies if file[0] not in later_hashes)
            later_hashes.add(item.weights_hash)
        if not self._list_members(records[-1]) <= list_log_sites(records[-1]):
            self._backed_up = self._require_backup(files, record, f"site {site} saved")

    def _require_backup(self, files: set[WeightFile], record: Record, claim: str) -> Record:
        """Return the newest record from `record` on that `files` yield."""
        if copy := self._find_newest_copy(files, record, self._history.initial_hashes):
            return copy
        proposed, missing = self._history.proposed, record
        hashes = list_rebuildable_hashes(files, self._history.initial_hashes)
        while (parent := proposed[missing.parent_hash]).weights_hash not in hashes:
            missing = parent
        raise ViolationError(
            f"P2: {claim} slot {record.slot}, "
            f"although slot {missing.slot} has no backup outside the log"
        )

    def _list_recent_records(self, record: Record) -> list[Record]:
        """Return the line of `record`, from the newest one `REPAIR_TIME_S` before it to the end."""
        history = self._history
        lineages = history.lineages[record.generation], *history.branches[record.generation]
        records = next(item for item in lineages if record in item).records
        slot, min_time = record.slot, self.chosen_at.get(record.hash, 0) - REPAIR_TIME_S
        while slot and self.chosen_at.get(records[slot].hash, math.inf) > min_time:
            slot -= 1
        return records[slot:]

    def _list_members(self, record: Record) -> set[int]:
        members = list_members(self._witnesses.get_manifest(record))
        return members.intersection(range(len(self._simulation.machines)))

    def _find_newest_copy(
        self, files: Iterable[WeightFile], record: Record, base_hashes: Iterable[bytes] = ()
    ) -> Record | None:
        """Return the newest chosen descendant of `record`, or itself, that `files` yield."""
        hashes = list_rebuildable_hashes(files, base_hashes)
        lines = (
            lineage.records[record.slot :]
            for lineages in self._history.branches.values()
            for lineage in lineages
            if record in lineage
        )
        copies = (item for line in lines for item in line if item.weights_hash in hashes)
        return max(copies, key=lambda item: item.slot, default=None)

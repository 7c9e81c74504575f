"""The part of a site that outlives its processes, and what an operator can do to it."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from parallax_walk.protocol.records import Voter
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.testbed.simulator.cpu import CpuCosts
from parallax_walk.testbed.simulator.disk import SimulatedDisk, VolatileCounter


@dataclass(slots=True)
class CrashPoint:
    """A crash at a future `operation`. `successor` then applies to the restarted process."""

    operation: str
    remaining_count: int
    downtime_s: float
    successor: "CrashPoint | None"


class Timestamp(NamedTuple):
    """`sequence_number` orders one machine's starts and restores that have the same `time`."""

    time: float
    sequence_number: int


@dataclass(slots=True)
class Damage:
    """A wipe or a restore. A hidden one has left no trace, as at block level with a reboot."""

    timestamp: Timestamp
    is_restore: bool
    erased_values: dict[str, bytes]
    restored_values: dict[str, bytes]
    is_hidden: bool = False


@dataclass(slots=True)
class LostFiles:
    """The weight files of `disk` just before it was replaced, or was found to be damaged."""

    disk: SimulatedDisk
    blobs: dict[str, bytes]
    lost_at: float


@dataclass(slots=True)
class Machine:
    site: int
    disk: SimulatedDisk
    clock_rate: float
    # The manifest file. It is no part of the state directory, so a restore leaves it alone.
    signed_manifest: bytes = b""
    disk_slowdown: float = 1.0
    # The shares of disk operations whose reads fail, and of compute jobs that fail.
    read_error_share: float = 0.0
    compute_error_share: float = 0.0
    # The CPU time that a lack of CPU adds to each callback.
    cpu_delay_s: float = 0.0
    # With costs, work takes CPU time, and the process gets at most `core_count` cores.
    cpu_costs: CpuCosts | None = None
    core_count: float = math.inf
    # The number of faults that keep the process from starting.
    stop_count: int = 0
    crash_point: CrashPoint | None = None
    crashes_on_token: bool = False
    is_trainer_hung: bool = False
    damages: list[Damage] = field(default_factory=list)
    lost_files: list[LostFiles] = field(default_factory=list)
    # When each process started, by its boot id. A new voter id is the boot id of its process.
    start_times: dict[int, Timestamp] = field(default_factory=dict)
    # The counters of replaced disks, which a restore to one of their backups would meet again.
    former_counters: list[VolatileCounter] = field(default_factory=list)
    timestamp_count: int = 0

    def record_start(self, boot_id: int, now: float) -> None:
        damage = self.last_damage
        # A reboot also hides a restore that an earlier process saw and had not yet stored.
        if damage and damage.is_restore and self.disk.synced_values is damage.restored_values:
            damage.is_hidden |= self.disk.continuity is not Continuity.RESTORED
        self.start_times[boot_id] = self._create_timestamp(now)

    def reboot(self) -> None:
        """Clear volatile storage. The process must have stopped."""
        for counter in (self.disk.counter, *self.former_counters):
            counter.values = None

    def restore_disk(self, backup: SimulatedDisk, is_file_copy: bool, now: float) -> None:
        disk = backup.create_backup()
        disk.has_changed_marker |= is_file_copy
        self._replace_disk(disk, now, is_restore=True)

    def wipe_disk(self, empty_disk: SimulatedDisk, now: float) -> None:
        empty_disk.is_new = True
        self._replace_disk(empty_disk, now, is_restore=False)

    def record_lost_files(self, now: float) -> None:
        self.lost_files.append(LostFiles(self.disk, self.disk.get_synced_blobs(), now))

    def is_damaged_as(self, voter: Voter) -> bool:
        """Return whether the disk was wiped or restored after the site first became `voter`."""
        started_at = self.start_times.get(voter.voter_id, Timestamp(0.0, 0))
        return self.last_damage is not None and self.last_damage.timestamp > started_at

    @property
    def last_damage(self) -> Damage | None:
        return self.damages[-1] if self.damages else None

    def _create_timestamp(self, now: float) -> Timestamp:
        self.timestamp_count += 1
        return Timestamp(now, self.timestamp_count)

    def _replace_disk(self, disk: SimulatedDisk, now: float, is_restore: bool) -> None:
        if (counter := self.disk.counter) is not disk.counter:
            counter.values = None if counter.values is None else {}
            self.former_counters.append(counter)
        self.record_lost_files(now)
        disk.is_full = self.disk.is_full
        values = self.disk.synced_values, disk.synced_values
        self.damages.append(Damage(self._create_timestamp(now), is_restore, *values))
        self.disk = disk

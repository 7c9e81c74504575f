"""The part of a site that outlives its processes, and what an operator can do to it."""

from dataclasses import dataclass, field
from typing import NamedTuple

from parallax_walk.protocol.records import Holder, Voter
from parallax_walk.protocol.rejoin import Continuity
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
    is_block_restore: bool
    is_hidden: bool = False
    # Whether a quorum has confirmed the site's certificate since.
    is_repaired: bool = False


@dataclass(slots=True)
class Machine:
    site: int
    disk: SimulatedDisk
    clock_rate: float
    # The manifest file. It is no part of the state directory, so a restore leaves it alone.
    signed_manifest: bytes = b""
    disk_slowdown: float = 1.0
    # The number of faults that keep the process from starting.
    stop_count: int = 0
    crash_point: CrashPoint | None = None
    crashes_on_token: bool = False
    is_trainer_hung: bool = False
    last_damage: Damage | None = None
    # When each process started, by its boot id. A new voter id is the boot id of its process.
    start_times: dict[int, Timestamp] = field(default_factory=dict)
    # The counters of replaced disks, which a restore to one of their backups would meet again.
    former_counters: list[VolatileCounter] = field(default_factory=list)
    timestamp_count: int = 0

    def record_start(self, boot_id: int, now: float) -> None:
        self.start_times[boot_id] = self._create_timestamp(now)

    def reboot(self) -> None:
        """Clear volatile storage. The process must have stopped."""
        damage, disk = self.last_damage, self.disk
        if damage is not None and disk.has_changed_marker:
            damage.is_hidden = False
        elif damage is not None and disk.continuity is Continuity.RESTORED:
            damage.is_hidden = damage.is_block_restore
        for counter in (disk.counter, *self.former_counters):
            counter.values = None

    def restore_disk(self, backup: SimulatedDisk, is_file_copy: bool, now: float) -> None:
        disk = backup.create_backup()
        disk.has_changed_marker |= is_file_copy
        is_hidden = disk.continuity is not Continuity.RESTORED
        self._replace_disk(disk, Damage(self._create_timestamp(now), not is_file_copy, is_hidden))

    def wipe_disk(self, empty_disk: SimulatedDisk, now: float) -> None:
        self._replace_disk(empty_disk, Damage(self._create_timestamp(now), is_block_restore=False))

    def is_damaged_as(self, voter: Voter) -> bool:
        """Return whether the disk was wiped or restored after the site first became `voter`."""
        started_at = self.start_times.get(voter.voter_id, Timestamp(0.0, 0))
        return self.last_damage is not None and self.last_damage.timestamp > started_at

    @property
    def has_evident_damage(self) -> bool:
        return self.last_damage is not None and not self.last_damage.is_hidden

    def is_unrepaired_since(self, holder: Holder) -> bool:
        """Return whether the disk shows damage from after the start of the process `holder`."""
        damage = self.last_damage
        if damage is None or damage.is_hidden or damage.is_repaired:
            return False
        return damage.timestamp > self.start_times[holder.boot_id]

    def _create_timestamp(self, now: float) -> Timestamp:
        self.timestamp_count += 1
        return Timestamp(now, self.timestamp_count)

    def _replace_disk(self, disk: SimulatedDisk, damage: Damage) -> None:
        if (counter := self.disk.counter) is not disk.counter:
            counter.values = None if counter.values is None else {}
            self.former_counters.append(counter)
        disk.is_full = self.disk.is_full
        self.disk, self.last_damage = disk, damage

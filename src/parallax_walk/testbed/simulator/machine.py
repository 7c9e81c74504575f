"""The part of a site that outlives its processes, and what an operator can do to it."""

from dataclasses import dataclass, field

from parallax_walk.testbed.simulator.disk import SimulatedDisk, VolatileCounter


@dataclass(slots=True)
class CrashPoint:
    """A crash at a future `operation`. `successor` then applies to the restarted process."""

    operation: str
    remaining_count: int
    downtime_s: float
    successor: "CrashPoint | None"


@dataclass(slots=True)
class Damage:
    """A wipe or a restore. A hidden one is block-level, and a reboot has erased its only trace."""

    time: float
    is_block_restore: bool
    is_hidden: bool = False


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
    # Counts the events after which the site cannot know that its disk has every write.
    incarnation: int = 0
    # The counters of replaced disks, which a restore to one of their backups would meet again.
    former_counters: list[VolatileCounter] = field(default_factory=list)

    def reboot(self) -> None:
        """Clear volatile storage. The process must have stopped."""
        damage, disk = self.last_damage, self.disk
        is_unnoticed = disk.counter.values is not disk.synced_values and not disk.has_changed_marker
        if damage is not None and damage.is_block_restore and is_unnoticed:
            damage.is_hidden = True
        for counter in (disk.counter, *self.former_counters):
            counter.values = None
        self.incarnation += 1

    def restore_disk(self, backup: SimulatedDisk, is_file_copy: bool, now: float) -> None:
        disk = backup.create_backup()
        disk.has_changed_marker |= is_file_copy
        is_hidden = not disk.has_changed_marker and disk.counter.values is None
        self._replace_disk(disk, Damage(now, not is_file_copy, is_hidden))

    def wipe_disk(self, empty_disk: SimulatedDisk, now: float) -> None:
        self._replace_disk(empty_disk, Damage(now, is_block_restore=False))

    def is_damaged_since(self, time: float) -> bool:
        return self.last_damage is not None and self.last_damage.time >= time

    def _replace_disk(self, disk: SimulatedDisk, damage: Damage) -> None:
        # A backup with the newest write of its store id takes no vote back.
        self.incarnation += disk.counter.values is not disk.synced_values
        if (counter := self.disk.counter) is not disk.counter:
            counter.values = None if counter.values is None else {}
            self.former_counters.append(counter)
        disk.is_full = self.disk.is_full
        self.disk, self.last_damage = disk, damage

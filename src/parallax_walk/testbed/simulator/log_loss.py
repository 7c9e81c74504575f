"""After the faults: the backups are complete again, and the loss of the log loses no save."""

from collections.abc import Iterator, Mapping
from typing import Any

from parallax_walk.protocol.records import Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.testbed.simulator import copies
from parallax_walk.testbed.simulator.disk import CorruptedBlob
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.thresholds import list_members

MAX_RESTART_COUNT = 3


def list_retained_saves(simulation: Simulation) -> list[Record]:
    checker = simulation.checker
    return list(filter(checker.history.newest.has_retained, checker.saved.values()))


def wait_for_backups(simulation: Simulation, elapsed_s: float = 0.0) -> None:
    """With every site running, the disks outside the log must soon yield the newest save.

    `elapsed_s` of the repair time have passed already.
    """

    def has_backups() -> bool:
        newest = max(list_retained_saves(simulation), key=lambda item: item.slot, default=None)
        if newest is None or get_diff_hash(newest) is None:
            return True
        return simulation.checker.copies.can_rebuild_without_log(newest)

    if not simulation.loop.run_until(has_backups, copies.REPAIR_TIME_S - elapsed_s):
        raise ViolationError(
            f"P2: the newest save has no backup outside the log after {copies.REPAIR_TIME_S:.0f} s"
        )


def lose_log_disks(simulation: Simulation, injector: FaultInjector) -> Iterator[str]:
    """Wipe every log site, restart others during the rebuild, and yield the cause of each pause."""
    random, loop, checker = simulation.random, simulation.loop, simulation.checker
    injector.repair_sites(range(len(simulation.machines)))
    yield from resolve_pauses(simulation, injector)
    members = list_members(simulation.manifest)
    if len(members) <= copies.MAX_FULL_LOG_MEMBER_COUNT:
        return
    blobs = (blob for machine in simulation.machines for blob in machine.disk.blobs.values())
    # A flipped bit in a backup is a lost disk, which the sites must notice by themselves.
    elapsed_s = 0.0
    if any(isinstance(blob, CorruptedBlob) for blob in blobs):
        loop.run_for(elapsed_s := copies.REPAIR_TIME_S)
    wait_for_backups(simulation, elapsed_s)
    saved = [item for item in list_retained_saves(simulation) if get_diff_hash(item)]
    sites = sorted(members & copies.list_log_sites(checker.history.witnessed))
    restarted = random.sample(sorted(members - set(sites)), random.randint(0, MAX_RESTART_COUNT))

    def restart_site(site: int) -> None:
        loop.call_later(random.uniform(0.1, 3), None, simulation.hold_site(site, is_silent=False))

    def restart_during_rebuild(now: float, site: int, event: str, _: Mapping[str, Any]) -> None:
        while event == "rebuild_started" and restarted:
            loop.call_later(random.uniform(0, 0.05), None, restart_site, restarted.pop())

    simulation.listeners.append(restart_during_rebuild)
    injector.fired_counts["log_loss"] += 1
    simulation.record_event(0, "fault", {"kind": "log_loss", "sites": sites})
    releases = [simulation.hold_site(site, is_silent=True) for site in sites]
    for site, release_site in zip(sites, releases, strict=True):
        simulation.machines[site].wipe_disk(simulation.create_disk(), loop.now)
        loop.call_later(random.uniform(0.1, 5), None, release_site)
    yield from resolve_pauses(simulation, injector)
    restarted.clear()
    for record in saved:
        if not checker.history.newest.has_retained(record):
            raise ViolationError(f"P2: the loss of the log has lost the saved slot {record.slot}")

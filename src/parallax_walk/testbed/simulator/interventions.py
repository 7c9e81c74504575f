"""An operator who does what each pause asks for and no more, until the walk runs again."""

from collections.abc import Iterator

from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.authority import MAX_LEASE_WAIT_S
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.liveness import STALL_TIMEOUT_S, wait_for_recovery
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.stalls import (
    find_largest_component,
    is_reservation_erased,
    is_stale_site_pause,
    list_sites_with_dropped_saves,
    list_stale_sites,
)

MAX_PAUSE_COUNT = 8
ALARM_TIMEOUT_S = 30.0


def resolve_pauses(simulation: Simulation, injector: FaultInjector) -> Iterator[str]:
    """Yield the cause of each pause. Repair the sites that it names, or else run `recover`."""
    authority, all_sites = injector.authority, range(len(simulation.machines))
    for _ in range(MAX_PAUSE_COUNT):
        pause = wait_for_recovery(simulation, injector.failed_sites)
        if simulation.checker.is_exempt:
            _resolve_exempt_conflict(simulation, injector)
            continue
        if pause is None:
            return
        yield pause.cause.value
        simulation.record_event(0, "pause_resolved", {"cause": pause.cause, "sites": pause.sites})
        if is_stale_site_pause(pause) or pause.cause is PauseCause.FORK:
            _wipe_stale_sites(simulation, injector)
            continue
        if injector.repair_sites(simulation.random.sample(pause.sites, pause.site_count)):
            continue
        # A named site without a fault can be cut off by one that keeps crashing.
        crashing_sites = [item.site for item in simulation.machines if item.crashes_on_token]
        if pause.sites and injector.repair_sites(crashing_sites):
            continue
        is_advised = pause.cause in (PauseCause.NEEDS_RECOVERY, PauseCause.NO_WEIGHTS)
        if not (is_advised or is_reservation_erased(simulation)):
            raise ViolationError(f"liveness: no site that {pause} names has a fault")
        authority.start_recovery()
        if _wait_for_recovery_plan(simulation, injector):
            continue
        if injector.repair_sites(all_sites) and _wait_for_recovery_plan(simulation, injector):
            continue
        raise ViolationError(f"liveness: recover fails: {authority.recovery_error}")
    raise ViolationError(f"liveness: the walk is still paused after {MAX_PAUSE_COUNT} repairs")


def _wipe_stale_sites(simulation: Simulation, injector: FaultInjector) -> None:
    """Restart each site whose status or runbook asks for it with an empty state directory."""
    connected = find_largest_component(simulation, injector.failed_sites)
    sites = list_sites_with_dropped_saves(simulation, connected)
    sites = sites or list_stale_sites(simulation, connected)
    releases = [simulation.hold_site(site, is_silent=False) for site in sites]
    for site, release_site in zip(sites, releases, strict=True):
        simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)
        release_site()


def _wait_for_recovery_plan(simulation: Simulation, injector: FaultInjector) -> bool:
    timeout_s = STALL_TIMEOUT_S + MAX_LEASE_WAIT_S
    return simulation.loop.run_until(lambda: not injector.authority.is_recovering, timeout_s)


def _resolve_exempt_conflict(simulation: Simulation, injector: FaultInjector) -> None:
    """Require the alarm, and then a recovery, after which every check applies again."""
    check_fork_alarm(simulation, injector)
    if simulation.checker.is_exempt:
        injector.authority.start_recovery()
        if not _wait_for_recovery_plan(simulation, injector):
            raise ViolationError(f"liveness: recover fails: {injector.authority.recovery_error}")


def check_fork_alarm(simulation: Simulation, injector: FaultInjector) -> None:
    """After an exempt conflict, every member that holds rows of another history must stop."""
    injector.repair_sites(range(len(simulation.machines)))
    members = [site for site, item in enumerate(simulation.manifest.sites) if not item.removed]

    def is_stopped_or_recovered() -> bool:
        simulation.install_newest_manifest()
        forks = (simulation.hosts[site].engine.replica.state.fork for site in members)
        return all(forks) or not simulation.checker.is_exempt

    if simulation.loop.run_until(is_stopped_or_recovered, ALARM_TIMEOUT_S):
        return
    history = simulation.checker.history
    anchors = [simulation.hosts[site].engine.replica.anchor for site in members]
    newest = max(anchors, key=lambda record: record.position)
    held_slots = {slot for site in members for slot in simulation.machines[site].disk.rows}
    for site in members:
        rows = simulation.machines[site].disk.rows
        slots = [slot for slot, row in rows.items() if not history.is_ancestor(row.record, newest)]
        # Without the next row, nothing need show that these belong to another history.
        is_visible = slots and max(slots) + 1 in held_slots
        if is_visible and not simulation.hosts[site].engine.replica.state.fork:
            raise ViolationError(
                f"P4: site {site} holds slot {max(slots)} of another history and raises no alarm"
            )

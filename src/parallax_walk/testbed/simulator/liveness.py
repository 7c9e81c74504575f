"""Checks that the walk, the ledger and reads recover once only permanent faults remain."""

from functools import partial

from parallax_walk.engine.reporting import get_node_status
from parallax_walk.testbed.scenario import find_components
from parallax_walk.testbed.simulator.checker import get_required_vote_count
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.walk.bounds import get_max_gap_updates

# Simulated seconds without a new update, and then for the ledger and reads to recover.
STALL_TIMEOUT_S = 60.0
RECOVERY_TIMEOUT_S = 60.0
# Time for every site to reconnect, catch up and load its trainer.
SETTLING_S = 20.0
BASELINE_UPDATE_COUNT = 10
READ_SITE_COUNT = 4


def check_liveness(simulation: Simulation, failed_sites: set[int]) -> bool:
    """Return False if the permanent faults require the walk to pause, and True if it recovers."""
    checker, loop = simulation.checker, simulation.loop
    start_slot, start_step = checker.chosen[-1].slot, checker.chosen[-1].step
    start_position = checker.chosen[-1].position
    connected = _find_largest_component(simulation, failed_sites)
    healthy = sorted(connected - failed_sites)
    settled_at, settled_step = loop.now + SETTLING_S, start_step

    def list_unvisited() -> list[int]:
        if simulation.manifest.walk.policy != "sweep":
            return healthy if checker.chosen[-1].step < start_step + BASELINE_UPDATE_COUNT else []
        return [site for site in healthy if checker.last_update_positions[site] <= start_position]

    progress = (start_step, loop.now)
    while unvisited := list_unvisited():
        if len(simulation.manifests) > 1:
            simulation.install_newest_manifest()
        loop.run_for(0.2)
        step = checker.chosen[-1].step
        if loop.now < settled_at:
            settled_step = step
        if step > progress[0]:
            progress = (step, loop.now)
        elif loop.now - progress[1] > STALL_TIMEOUT_S:
            if not _can_progress(simulation, connected, healthy):
                return False
            status = get_node_status(simulation.hosts[healthy[0]].engine)
            raise ViolationError(
                f"liveness: no update in {STALL_TIMEOUT_S} s after step {step}; "
                f"pause_reason is {status.pause_reason!r}"
            )
        if step - settled_step > get_max_gap_updates(len(simulation.machines)):
            if not _can_progress(simulation, connected, healthy):
                return False
            raise ViolationError(f"P5: site {unvisited[0]} is reachable and got no visit")
    problem = _find_recovery_problem(simulation, healthy, start_slot)
    is_live = _can_progress(simulation, connected, healthy)
    if problem and is_live:
        raise ViolationError(f"liveness: {problem}")
    return is_live


def _find_recovery_problem(simulation: Simulation, healthy: list[int], slot: int) -> str | None:
    unread = set(simulation.random.sample(healthy, min(READ_SITE_COUNT, len(healthy))))
    deadline = simulation.loop.now + RECOVERY_TIMEOUT_S
    while True:
        problem = _find_ledger_problem(simulation, healthy, slot)
        if not problem and not unread:
            return None
        if simulation.loop.now > deadline:
            return f"site {min(unread)} answers no read" if unread else problem
        for site in sorted(unread):
            simulation.send_read(site, None, partial(unread.discard, site))
        simulation.loop.run_for(0.5)


def _find_ledger_problem(simulation: Simulation, healthy: list[int], slot: int) -> str | None:
    """Every site must hold only chosen rows, and each row up to `slot` that any of them holds."""
    lineage, disks = simulation.checker.history.newest, simulation.machines
    held_slots: set[int] = set()
    for site in healthy:
        for row in disks[site].disk.rows.values():
            if row.record in lineage:
                held_slots.add(row.record.slot)
            elif row.record.slot + 1 in disks[site].disk.rows:
                return f"site {site} keeps an abandoned row in slot {row.record.slot}"
    for site in healthy:
        for gap in disks[site].disk.find_ledger_gaps(range(1, slot + 1)):
            if missing_slots := held_slots.intersection(gap):
                return f"the ledger of site {site} lacks slot {min(missing_slots)}"
    return None


def _find_largest_component(simulation: Simulation, failed_sites: set[int]) -> set[int]:
    """Return the sites that stay connected. A site with a full disk or hung trainer relays."""

    def is_relaying(site: int) -> bool:
        machine, host = simulation.machines[site], simulation.hosts[site]
        is_down = machine.stop_count or host.backlog is not None or machine.crashes_on_token
        return not (site in failed_sites and (is_down or simulation.manifest.sites[site].removed))

    sites = [str(site) for site in simulation.hosts if is_relaying(site)]
    pairs = [
        (str(endpoint.site), str(neighbor))
        for endpoints in simulation.links.endpoints
        for neighbor, endpoint in endpoints.items()
        if not endpoint.cut_count
        and not endpoint.peer.cut_count
        and max(endpoint.site, neighbor) < len(simulation.machines)
    ]
    return set(map(int, find_components(sites, pairs)[0]))


def _can_progress(simulation: Simulation, connected: set[int], healthy: list[int]) -> bool:
    """Return whether a majority is connected and includes a quorum that can write.

    The chosen record that closed the last term needs its own quorum until a site has committed it.
    """
    chosen, machines = simulation.checker.chosen, simulation.machines
    voters = {
        simulation.hosts[site].engine.context.voter
        for site in connected
        if not machines[site].disk.is_full
    }
    known_slot = max(simulation.hosts[site].engine.replica.anchor.slot for site in connected)
    member_count = len(simulation.hosts[min(connected)].engine.context.topology.static_view.members)
    return (
        2 * len(connected) > member_count
        and bool(healthy)
        and all(
            len(voters.intersection(record.child_acceptors))
            >= get_required_vote_count(record.child_acceptors)
            for record in chosen[known_slot:]
        )
    )

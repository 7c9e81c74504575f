"""Checks that the walk, the ledger and reads recover once only permanent faults remain."""

import math
from functools import partial
from itertools import takewhile
from statistics import median

from parallax_walk.admin.audit import audit_rows
from parallax_walk.engine.pauses import Pause, get_pause
from parallax_walk.protocol.records import Kind
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import MANIFEST_HISTORY_PREFIX
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.exclusions import MAX_SLOWDOWN
from parallax_walk.testbed.simulator.history import can_prove_ancestor
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.slowness import MAX_PASS_COUNT
from parallax_walk.testbed.simulator.stalls import (
    find_false_pause,
    find_largest_component,
    is_budget_spent,
    list_sites_with_dropped_saves,
    list_stale_sites,
)
from parallax_walk.testbed.simulator.thresholds import (
    get_max_wait_turns,
    list_members,
    list_memberships,
)

# Simulated seconds without a new update, after which a true pause is accepted, and then required.
PAUSE_DELAY_S, STALL_TIMEOUT_S = 10.0, 60.0
# For the ledger and reads to recover.
RECOVERY_TIMEOUT_S = 60.0
# Time for every site to reconnect, catch up and load its trainer.
SETTLING_S = 20.0
# For an update of every healthy site, beside three rounds: the longest exclusion on a slow clock.
UPDATE_TIMEOUT_S = 1000.0
BASELINE_UPDATE_COUNT = 10
MAX_UNREPORTED_SKIP_COUNT = 4
READ_SITE_COUNT = 4


def check_liveness(simulation: Simulation, failed_sites: set[int]) -> bool:
    """Return True if everything recovers, and False if the walk pauses for a true reason."""
    return wait_for_recovery(simulation, failed_sites) is None


def wait_for_recovery(simulation: Simulation, failed_sites: set[int]) -> Pause | None:
    """Wait until every healthy site has trained, or until all report a true pause: return one."""
    checker, loop = simulation.checker, simulation.loop
    start = checker.history.witnessed
    connected = find_largest_component(simulation, failed_sites)
    healthy = sorted(connected - failed_sites)
    # The walk can then still run through sites that keep crashing, and need not reach these.
    is_minority = 2 * len(connected) <= sum(not site.removed for site in simulation.manifest.sites)
    settled_at, settled_step = loop.now + SETTLING_S, start.step

    def list_unvisited() -> list[int]:
        if simulation.manifest.walk.policy != "sweep" or not healthy:
            is_done = checker.history.witnessed.step >= start.step + BASELINE_UPDATE_COUNT
            return [] if is_done else sorted(connected)
        return [
            site
            for site in healthy
            if checker.last_update_positions[site] <= start.position
            and not is_budget_spent(simulation, site)
        ]

    progress, step_offset = (start.step, loop.now), start.step_offset
    timeout_s = UPDATE_TIMEOUT_S + 3 * sum(map(simulation.get_visit_s, simulation.hosts))
    deadline = loop.now + timeout_s
    while (unvisited := list_unvisited()) and not checker.is_exempt:
        if loop.now > deadline:
            raise ViolationError(f"P5: site {unvisited[0]} has no update in {timeout_s:.0f} s")
        if sites := list_sites_with_dropped_saves(simulation, connected):
            return get_pause(simulation.hosts[sites[0]].engine)
        # One round can witness the updates of all `unvisited` during the next interval.
        unvisited_step = checker.history.witnessed.step
        if len(simulation.manifests) > 1:
            simulation.install_newest_manifest()
        loop.run_for(0.2)
        step = checker.history.witnessed.step
        # After a lossy recovery, the sites need declarations or each other's reservations.
        is_recovered = checker.history.witnessed.step_offset != step_offset
        if is_recovered or any(map(checker.eligibility.has_penalty, unvisited)):
            settled_at, step_offset = loop.now + SETTLING_S, checker.history.witnessed.step_offset
        if loop.now < settled_at:
            settled_step = step
        if step != progress[0]:
            progress = (step, loop.now)
        elif loop.now - progress[1] > PAUSE_DELAY_S:
            observers = healthy or sorted(connected)
            problem = find_false_pause(simulation, connected, observers)
            if problem is None:
                return get_pause(simulation.hosts[simulation.random.choice(observers)].engine)
            if (stall_s := loop.now - progress[1]) > _get_stall_timeout_s(simulation, observers):
                raise ViolationError(
                    f"liveness: no update in {stall_s:.0f} s after step {step}; {problem}"
                )
        if unvisited_step - settled_step > _get_max_wait_updates(simulation, unvisited, start.slot):
            if is_minority:
                return None
            if set(unvisited) <= set(list_stale_sites(simulation, connected)):
                return get_pause(simulation.hosts[unvisited[0]].engine)
            raise ViolationError(f"P5: site {unvisited[0]} is reachable and got no visit")
    if problem := _find_recovery_problem(simulation, healthy, start.slot):
        # The walk can stop just after the last visit, when the links of a permanent cut time out.
        if find_false_pause(simulation, connected, healthy) is None:
            return get_pause(simulation.hosts[healthy[0]].engine)
        if stale_sites := list_stale_sites(simulation, connected):
            return get_pause(simulation.hosts[stale_sites[0]].engine)
        if not is_minority:
            raise ViolationError(f"liveness: {problem}")
    if not checker.is_exempt and healthy:
        _audit_site(simulation, simulation.random.choice(healthy))
    return None


def _get_max_wait_updates(simulation: Simulation, sites: list[int], start_slot: int) -> int:
    """A site that has had the token and passed it on has further turns for its update."""
    count, median_s = (
        len(simulation.machines),
        median(map(simulation.get_visit_s, simulation.hosts)),
    )
    records = simulation.checker.chosen[start_slot:]
    passing_sites = {record.author for record in records if record.kind is Kind.PASS}
    turn_counts = (
        (MAX_PASS_COUNT + 1) * math.ceil(simulation.get_visit_s(site) / median_s / MAX_SLOWDOWN)
        if site in passing_sites
        else 1
        for site in sites
    )
    return min(turn_counts) * get_max_wait_turns(count)


def _get_stall_timeout_s(simulation: Simulation, sites: list[int]) -> float:
    """Each hung trainer may hold the token twice, if all `sites` report more than a few skips."""
    deadline_s = simulation.manifest.walk.visit_deadline_s
    hung_sites = {machine.site for machine in simulation.machines if machine.is_trainer_hung}
    pauses = [get_pause(simulation.hosts[site].engine) for site in sites]
    if all(pause and pause.cause is PauseCause.SKIPPED_VISITS for pause in pauses):
        return STALL_TIMEOUT_S + 2 * len(hung_sites) * deadline_s
    records = takewhile(lambda record: not record.visit, reversed(simulation.checker.chosen))
    skip_count = sum(record.kind is Kind.SKIP and record.author in hung_sites for record in records)
    return max(STALL_TIMEOUT_S, (min(skip_count, MAX_UNREPORTED_SKIP_COUNT) + 2) * deadline_s)


def _audit_site(simulation: Simulation, site: int) -> None:
    host = simulation.hosts[site]
    manifests = [
        simulation.manifests[value]
        for key, value in host.store.values.items()
        if key.startswith(MANIFEST_HISTORY_PREFIX)
    ]
    rows = host.store.read_rows(1, len(host.store.rows))
    for error in audit_rows(rows, manifests, verify=host.verify_signature).errors:
        raise ViolationError(f"audit: site {site}: {error}")


def _find_recovery_problem(simulation: Simulation, healthy: list[int], slot: int) -> str | None:
    unread = set(simulation.random.sample(healthy, min(READ_SITE_COUNT, len(healthy))))
    deadline = simulation.loop.now + RECOVERY_TIMEOUT_S
    while not simulation.checker.is_exempt:
        problem = _find_ledger_problem(simulation, healthy, slot)
        if not problem and not unread:
            break
        if simulation.loop.now > deadline:
            return f"site {min(unread)} answers no read" if unread else problem
        if len(simulation.manifests) > 1:
            # Sites whose only link is to an added member get its manifest from nobody else.
            simulation.install_newest_manifest()
        for site in sorted(unread):
            simulation.send_read(site, None, partial(unread.discard, site))
        simulation.loop.run_for(0.5)
    return None


def _find_ledger_problem(simulation: Simulation, healthy: list[int], slot: int) -> str | None:
    """Every site must hold only chosen rows, and each provable row up to `slot` that any holds."""
    lineage, disks = simulation.checker.history.newest, simulation.machines
    for site in healthy:
        if not simulation.hosts[site].engine.replica.is_caught_up:
            return f"site {site} has not caught up"
    members = list_members(simulation.manifest)
    if members == set(healthy) and list_memberships(lineage.records[-1], simulation.manifest) != [
        members
    ]:
        return "the change of membership is not finished"
    held_slots: set[int] = set()
    for site in healthy:
        for row in disks[site].disk.rows.values():
            if row.record in lineage:
                held_slots.add(row.record.slot)
            elif row.record.slot + 1 in disks[site].disk.rows:
                return f"site {site} keeps an abandoned row in slot {row.record.slot}"
    first_slot = _find_first_provable_slot(simulation, held_slots)
    for site in healthy:
        for gap in disks[site].disk.find_ledger_gaps(range(first_slot, slot + 1)):
            if missing_slots := held_slots.intersection(gap):
                return f"the ledger of site {site} lacks slot {min(missing_slots)}"
    return None


def _find_first_provable_slot(simulation: Simulation, held_slots: set[int]) -> int:
    """Return the slot below which no row in `held_slots` is shown to lead to the last recovery.

    Such a row equals one of a history that the recovery abandoned, which no site may copy.
    """
    if simulation.manifest.recovery is None:
        return 1
    record = simulation.manifest.recovery.record
    for slot in sorted((item for item in held_slots if item < record.slot), reverse=True):
        if not can_prove_ancestor(record, slot):
            break
        record = simulation.checker.chosen[slot]
    return record.slot

"""Most acceptors are short of CPU time, while the other sites have enough."""

import math
import re
from functools import partial

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.checkpoints.start_weights import StartWeights
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.simulator.known_violations import check_known_bug_with_seeds, expect_failure
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_cpu_starvation import set_core_count

# Every quorum needs two of the starved acceptors, so all logs seem equally late.
STARVED_COUNT, CPU_SHARE = 5, 0.13
# An acceptor whose log is behind the others' reports that after 5 s, and is then replaced.
ADAPTATION_S, WINDOW_S = 15, 15
MAX_SAVE_DELAY_S = 5.0


def starve_acceptors(seed, cpu_share):
    """Return a simulation, and the acceptors that get `cpu_share` of the CPU time they need."""
    simulation = ScriptedSimulation(
        20, seed, link_offsets=(1, 2, 5), lookahead_depth=12, walk=WalkSettings()
    )
    simulation.get_visit_s = lambda site: 1.5
    simulation.loop.run_for(2)
    sites, duration_s = simulation.list_acceptors()[:STARVED_COUNT], 3
    set_core_count(simulation, simulation.sites, math.inf)
    simulation.loop.run_for(duration_s)
    used_s = sum(sum(simulation.hosts[site].cpu.used_s.values()) for site in sites)
    set_core_count(simulation, sites, cpu_share * used_s / len(sites) / duration_s)
    if cpu_share < 1:
        # The last test shows the charges of healthy sites, which would end this run.
        simulation.checker.faults.faulty_sites.update(simulation.sites)
    return simulation, sites


def measure_save_delays(simulation, excluded_sites):
    """Return for how long within WINDOW_S each update between other sites awaited its save."""
    checker, loop = simulation.checker, simulation.loop
    first_times, last_times, end_time = {}, {}, loop.now + WINDOW_S
    while loop.now < end_time:
        for record_hash in checker.proposed.keys() - checker.saved.keys():
            first_times.setdefault(record_hash, loop.now)
            last_times[record_hash] = loop.now
        loop.run_for(0.1)
    return [
        last_times[record.hash] - first_times[record.hash]
        for record in checker.chosen
        if record.visit
        and record.hash in first_times
        and {record.author, record.next_holder.site}.isdisjoint(excluded_sites)
    ]


def are_saves_timely(seed, cpu_share):
    """Only updates whose author and receiver have enough CPU time count."""
    simulation, sites = starve_acceptors(seed, cpu_share)
    simulation.loop.run_for(ADAPTATION_S)
    delays_s = measure_save_delays(simulation, sites)
    return max(delays_s, default=math.inf) < MAX_SAVE_DELAY_S


def test_saves_are_timely_without_a_shortage():
    assert are_saves_timely(0, cpu_share=math.inf)


@expect_failure("starved acceptors that every quorum needs keep their seats")
def test_saves_are_timely_again_while_most_acceptors_are_starved():
    check_known_bug_with_seeds(partial(are_saves_timely, cpu_share=CPU_SHARE), 1, max_count=4)


@expect_failure("a checkpoint from a starved acceptor is taken for lost and requested again")
def test_no_download_of_a_checkpoint_is_repeated(monkeypatch):
    failed_sites, fail_attempt = set(), StartWeights._fail_attempt

    def record_failure(start_weights, attempt):
        failed_sites.add(start_weights._context.site)
        fail_attempt(start_weights, attempt)

    def are_downloads_timely(seed):
        failed_sites.clear()
        simulation, sites = starve_acceptors(seed, CPU_SHARE)
        assert not failed_sites
        return not simulation.loop.run_until(lambda: failed_sites.difference(sites), 30)

    monkeypatch.setattr(StartWeights, "_fail_attempt", record_failure)
    check_known_bug_with_seeds(are_downloads_timely, 1, max_count=4)


def are_healthy_sites_uncharged(seed):
    options = {"link_offsets": (1, 2, 5), "link_mbit_s": 100, "parameter_count": 20_000}
    simulation = ScriptedSimulation(12, seed, lookahead_depth=6, walk=WalkSettings(), **options)
    simulation.loop.run_for(2)
    sites = simulation.list_acceptors()[:STARVED_COUNT]
    simulation.checker.faults.faulty_sites.update(sites)
    set_core_count(simulation, sites, 0.01)
    try:
        simulation.loop.run_for(20)
    except ViolationError as error:
        match = re.fullmatch(r"P5: slot \d+ charges site (\d+) without a delay", str(error))
        if match is None:
            raise
        site = int(match[1])
        assert simulation.hosts[site].engine.context.topology.get_measured_rate(site) < math.inf
        return False
    return True


@expect_failure("a site with two links to starved neighbors counts as the cause of their slowness")
def test_healthy_neighbor_of_starved_sites_is_not_charged():
    check_known_bug_with_seeds(are_healthy_sites_uncharged, 1, max_count=40)

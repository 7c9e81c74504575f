"""An overload ends with its cause. Work has a cost of CPU time here, and the checker is on."""

import math
from itertools import cycle

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.testbed.simulator.cpu import CpuCosts
from tests.simulator.scripted import ScriptedSimulation

# The starved sites get this share of the CPU time that an acceptor has used at the full rate.
CPU_SHARE = 0.2


def set_core_count(simulation, sites, core_count):
    for site in sites:
        machine = simulation.machines[site]
        machine.cpu_costs, machine.core_count = CpuCosts(), core_count
        simulation.hosts[site].update_cpu_time()


def send_reads(simulation):
    for site in cycle(simulation.sites):
        simulation.send_read(site, None)
        yield 0.1


def measure_rate(simulation, duration_s):
    saved_count = len(simulation.checker.saved)
    simulation.loop.run_for(duration_s)
    return (len(simulation.checker.saved) - saved_count) / duration_s


@pytest.mark.parametrize("target", ["acceptors", "all"])
def test_rate_falls_with_the_cpu_time_and_returns_with_it(target):
    simulation = ScriptedSimulation(
        20, link_offsets=(1, 2, 5), lookahead_depth=12, walk=WalkSettings()
    )
    simulation.loop.run_script(send_reads(simulation))
    set_core_count(simulation, simulation.sites, float("inf"))
    full_rate, acceptors = measure_rate(simulation, 6), simulation.list_acceptors()
    used_s = sum(sum(simulation.hosts[site].cpu.used_s.values()) for site in acceptors)
    sites = acceptors if target == "acceptors" else simulation.sites
    set_core_count(simulation, sites, CPU_SHARE * used_s / len(acceptors) / 6)
    starved_rate = measure_rate(simulation, 60)
    set_core_count(simulation, sites, float("inf"))
    simulation.loop.run_for(5)
    assert starved_rate >= 0.5 * CPU_SHARE * full_rate
    assert measure_rate(simulation, 5) >= 0.8 * full_rate
    chosen = simulation.checker.chosen
    assert all(x.hash in simulation.checker.saved for x in chosen[:-60] if x.visit)


def test_links_that_seemed_slow_in_a_shortage_keep_no_site_off_the_route():
    options = {"link_offsets": (1, 2, 5), "link_mbit_s": 100, "parameter_count": 20_000}
    simulation = ScriptedSimulation(12, 1, lookahead_depth=6, walk=WalkSettings(), **options)
    loop, checker = simulation.loop, simulation.checker
    topology = simulation.hosts[0].engine.context.topology

    def list_slow_sites():
        return [site for site in simulation.sites if topology.get_measured_rate(site) < math.inf]

    loop.run_for(3)
    set_core_count(simulation, simulation.sites, 0.004)
    loop.run_for(40)
    assert list_slow_sites()
    set_core_count(simulation, simulation.sites, math.inf)
    assert loop.run_until(lambda: not (list_slow_sites() or simulation.list_excluded_sites()), 15)
    position = checker.chosen[-1].position
    assert loop.run_until(lambda: min(checker.last_update_positions) > position, 10)

"""Restored acceptors never revive a term that has ended, even in a majority."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from parallax_walk.engine.pauses import get_pause
from parallax_walk.testbed.scenario import ScenarioLink
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


def create_meshed_simulation(site_count):
    schedule = draw_schedule(0, site_count)
    pairs = combinations([site.id for site in schedule.scenario.sites], 2)
    links = tuple(ScenarioLink(a, b, rtt_ms=10) for a, b in pairs)
    scenario = replace(schedule.scenario, train_ms=500, links=links)
    walk = replace(schedule.walk, policy="sweep", placement="spread")
    return Simulation(replace(schedule, scenario=scenario, walk=walk, faults=()))


def restore_into_partition(site_count, restore_count, reaches_walk_first, is_majority=False):
    """Cut off two acceptors, then restore others of their term to that side, one at a time."""
    simulation = create_meshed_simulation(site_count)
    simulation.start()
    simulation.loop.run_for(6)
    committee = [voter.site for voter in simulation.checker.chosen[-1].child_acceptors]
    backups = [machine.disk.create_backup() for machine in simulation.machines]
    cut_directions = []

    def isolate_sites(sites):
        outbound = simulation.links.list_crossing(sites)
        directions = outbound + [endpoint.peer for endpoint in outbound]
        simulation.links.set_cut(directions, True)
        simulation.links.set_cut(cut_directions, False)
        cut_directions[:] = directions

    def commit_new_record():
        earlier_hashes = set(simulation.checker.proposed)
        simulation.loop.run_for(10)
        assert simulation.checker.chosen[-1].hash not in earlier_hashes

    isolate_sites(committee[:2])
    commit_new_record()
    for index, site in enumerate(committee[2 : 2 + restore_count], 2):
        simulation.stop_site(site, is_silent=False)
        simulation.machines[site].disk = backups[site]
        if reaches_walk_first:
            simulation.start_site(site)
            commit_new_record()
        isolate_sites(committee[: index + 1])
        simulation.start_site(site)
        if not is_majority or index < 1 + restore_count:
            commit_new_record()
    if is_majority:
        simulation.loop.run_for(30)
        assert get_pause(simulation.hosts[committee[0]].engine).cause == "no_evidence"
        simulation.links.set_cut(cut_directions, False)
        simulation.loop.run_for(10)
    commit_new_record()


@pytest.mark.parametrize(("restore_count", "reaches_walk_first"), [(2, False), (3, True)])
def test_restores_into_a_minority_are_safe(restore_count, reaches_walk_first):
    restore_into_partition(16, restore_count, reaches_walk_first)


def test_majority_with_three_stale_restores_pauses_until_the_partition_heals():
    restore_into_partition(9, 3, reaches_walk_first=False, is_majority=True)

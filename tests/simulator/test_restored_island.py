"""A minority island in which stale and restored acceptors make up a quorum of a past term."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from parallax_walk.testbed.scenario import ScenarioLink
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize(("seed", "restore_count"), [(0, 4), (1, 3), (2, 5), (5, 5)])
def test_island_neither_commits_nor_confirms_reads(seed, restore_count):
    schedule = draw_schedule(seed, 16)
    site_ids = [site.id for site in schedule.scenario.sites]
    links = tuple(ScenarioLink(a, b, rtt_ms=10) for a, b in combinations(site_ids, 2))
    simulation = Simulation(
        replace(
            schedule,
            scenario=replace(schedule.scenario, train_ms=500, links=links),
            walk=replace(schedule.walk, policy="sweep", placement="spread"),
            faults=(),
            lookahead_depth=0,
            parameter_count=16,
        )
    )
    simulation.start()
    simulation.loop.run_for(6)
    committee = [voter.site for voter in simulation.checker.chosen[-1].child_acceptors]
    backups = [machine.disk.create_backup() for machine in simulation.machines]
    cut = []
    for island_size in range(2, 3 + restore_count):
        outgoing = simulation.links.list_crossing(committee[:island_size])
        old_cut, cut = cut, outgoing + [end.peer for end in outgoing]
        site = committee[island_size - 1]
        if island_size > 2:
            simulation.stop_site(site, False)
            simulation.machines[site].disk = backups[site]
        simulation.links.set_cut(cut, True)
        simulation.links.set_cut(old_cut, False)
        if island_size > 2:
            simulation.start_site(site)
        # The simulation raises ViolationError on a fork or a stale read.
        commit_count = len(simulation.checker.chosen)
        simulation.loop.run_for(10)
        assert len(simulation.checker.chosen) > commit_count
    simulation.loop.run_for(25)

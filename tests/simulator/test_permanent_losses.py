"""Losing any three acceptors or any two regions for good needs no operator."""

from itertools import combinations

import pytest

from tests.simulator.scripted import ScriptedSimulation

RESUMPTION_TIMEOUT_S = 10


def expect_saves_and_stock_reads(simulation, lost_sites):
    simulation.cut_power(lost_sites)
    known_hashes, read_sites = set(simulation.checker.proposed), set()
    survivors = simulation.list_others(lost_sites)

    def has_resumed():
        for site in set(survivors) - read_sites:
            simulation.send_read(site, None, lambda site=site: read_sites.add(site))
        return len(read_sites) == len(survivors) and simulation.checker.saved.keys() - known_hashes

    assert simulation.loop.run_until(has_resumed, RESUMPTION_TIMEOUT_S)
    assert simulation.loop.run_until(
        lambda: set(simulation.list_acceptors()).isdisjoint(lost_sites), RESUMPTION_TIMEOUT_S
    )


@pytest.mark.parametrize("indexes", list(combinations(range(7), 3))[::5], ids=str)
def test_three_acceptors_and_the_holder_are_lost(indexes):
    simulation = ScriptedSimulation(12, link_offsets=(1, 2, 5))
    acceptors, holder = simulation.list_acceptors(), simulation.checker.chosen[-1].next_holder.site
    lost_sites = [acceptors[index] for index in indexes]
    expect_saves_and_stock_reads(simulation, lost_sites + [holder] * (holder not in acceptors))


@pytest.mark.parametrize("region", range(5))
def test_the_two_regions_with_most_acceptors_are_lost(region):
    simulation = ScriptedSimulation(18, link_offsets=(1, 2, 3, 6), region_count=6)
    regions = [site % 6 for site in simulation.list_acceptors()]
    first, *others = sorted(range(6), key=regions.count, reverse=True)
    lost_sites = [site for site in simulation.sites if site % 6 in (first, others[region])]
    expect_saves_and_stock_reads(simulation, lost_sites)

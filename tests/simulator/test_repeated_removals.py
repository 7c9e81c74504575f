"""A site whose notes keep being removed does not hold up the token."""

import pytest

from parallax_walk.protocol.records import Kind
from tests.simulator.test_passes import VISIT_S, collect_records, create_simulation, list_authors


@pytest.mark.parametrize(("site_count", "depth", "seed"), [(5, 3, 0), (9, 5, 1), (17, 5, 2)])
def test_series_of_removals_leaves_the_other_sites_their_rate(site_count, depth, seed):
    simulation = create_simulation(site_count, depth, seed=seed)
    simulation.loop.run_for(3)

    def count_other_updates():
        return sum(map(bool, list_authors(collect_records(simulation, 12), Kind.UPDATE)))

    expected_count, host, loop = count_other_updates(), simulation.hosts[0], simulation.loop
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    visits = host.engine._lookahead
    host.trainer.has_removed_notes = lambda: (
        host.get_time() > visits._visit.started_at + VISIT_S / 2 if visits._visit else False
    )
    assert count_other_updates() >= 0.95 * expected_count
    assert simulation.event_counts["early_visit_dropped"] > 5
    host.trainer.has_removed_notes = lambda: False
    first_slot = len(simulation.checker.chosen)
    assert loop.run_until(
        lambda: 0 in list_authors(simulation.checker.chosen[first_slot:], Kind.UPDATE), 20
    )

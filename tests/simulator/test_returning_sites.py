"""Under lookahead, sites that restart neither hold up the others nor miss their bound."""

from itertools import pairwise

from parallax_walk.testbed.simulator.thresholds import get_max_wait_turns
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.test_passes import create_simulation

SITE_COUNT, VISIT_S, FIRST_VISIT_S = 48, 2.0, 8.0


def test_sites_that_return_late_in_a_round_do_not_hold_up_the_next():
    simulation = create_simulation(SITE_COUNT, 8, link_offsets=(1, 7))
    loop, checker, cold_sites = simulation.loop, simulation.checker, set()
    simulation.get_visit_s = lambda site: FIRST_VISIT_S if site in cold_sites else VISIT_S
    loop.run_for(6)
    sites = simulation.list_others(simulation.list_acceptors())[::5]
    simulation.stop_sites(sites)
    loop.run_for(4)
    replica = simulation.hosts[simulation.list_acceptors()[0]].engine.replica

    def get_round():
        return decode_walk_state(replica.latest.chain.entries[-1].walk_state).round

    old_round = get_round()
    assert loop.run_until(lambda: get_round() > old_round, 20)
    # More than a route's length of this round remains after these turns.
    step = checker.chosen[-1].step
    assert loop.run_until(lambda: checker.chosen[-1].step >= step + 16, 20)
    cold_sites.update(sites)
    simulation.start_sites(sites)
    first_slot, position, update_times = len(checker.chosen), checker.chosen[-1].position, []

    def record_update(now, site, event, fields):
        if event == "proposed" and fields["kind"] == "update":
            update_times.append(now)

    simulation.listeners.append(record_update)
    loop.run_for(FIRST_VISIT_S)
    cold_sites.clear()
    assert loop.run_until(lambda: min(checker.last_update_positions) > position, 40)
    assert max(b - a for a, b in pairwise(update_times)) <= VISIT_S
    records = checker.chosen[first_slot:][: get_max_wait_turns(SITE_COUNT)]
    assert {record.author for record in records}.issuperset(sites)

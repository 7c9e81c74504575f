"""What failed visits cost their site, and what a hung trainer costs the others."""

import re

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.visits.backoff import VisitBackoff
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.walk import penalties
from parallax_walk.walk.bounds import get_max_gap_updates
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 5
UPDATES_PER_S = 2.5


def fail_visits(failure_count, **settings):
    """Return a simulation in which the trainer of site 0 has just recovered."""
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings(**settings))
    simulation.machines[0].is_trainer_hung = True
    counts = simulation.event_counts
    assert simulation.loop.run_until(lambda: counts["visit_failed"] == failure_count, 200)
    simulation.machines[0].is_trainer_hung = False
    assert simulation.loop.run_until(simulation.hosts[0].trainer.is_ready, 5)
    return simulation


def count_updates_until_visit(simulation):
    checker = simulation.checker
    start = checker.chosen[-1]
    assert simulation.loop.run_until(lambda: checker.last_update_positions[0] > start.position, 300)
    return checker.chosen[-1].step - start.step


def test_one_failed_visit_costs_only_that_turn():
    simulation = fail_visits(1)
    assert simulation.get_status(0).is_trainer_ready
    assert count_updates_until_visit(simulation) <= get_max_gap_updates(SITE_COUNT)


def test_second_failure_costs_the_time_that_status_states():
    simulation = fail_visits(2, visit_deadline_s=1)
    # The status follows the committed record.
    assert simulation.loop.run_until(lambda: simulation.get_status(0).trainer_error, 2)
    status = simulation.get_status(0)
    assert not status.is_trainer_ready
    remaining_s = int(re.search(r"off the route for (\d+) s", status.trainer_error)[1])
    assert 50 < remaining_s <= 2 * penalties.DEBT_FACTOR
    excess_count = count_updates_until_visit(simulation) - remaining_s * UPDATES_PER_S
    assert -UPDATES_PER_S < excess_count <= get_max_gap_updates(SITE_COUNT)
    assert simulation.get_status(0).trainer_error is None


def test_restart_ends_an_exclusion():
    simulation = fail_visits(2)
    simulation.stop_sites([0])
    simulation.start_site(0)
    assert simulation.loop.run_until(lambda: simulation.get_status(0).is_trainer_ready, 5)
    assert count_updates_until_visit(simulation) <= 2 * get_max_gap_updates(SITE_COUNT)


def test_trainer_that_stays_hung_rarely_holds_the_token():
    simulation = fail_visits(2)
    simulation.machines[0].is_trainer_hung = True
    simulation.loop.run_for(300)
    assert simulation.event_counts["visit_failed"] == 2


def test_trainer_that_hangs_at_every_second_visit_rarely_holds_the_token():
    simulation = fail_visits(1)
    count_updates_until_visit(simulation)
    simulation.machines[0].is_trainer_hung = True
    simulation.loop.run_for(200)
    assert simulation.event_counts["visit_failed"] == 2


def test_failure_after_the_debt_is_paid_costs_only_that_turn():
    simulation = fail_visits(1, visit_deadline_s=2)
    simulation.loop.run_for(2 * penalties.DEBT_FACTOR)
    simulation.machines[0].is_trainer_hung = True
    assert simulation.loop.run_until(lambda: simulation.event_counts["visit_failed"] == 2, 10)
    simulation.machines[0].is_trainer_hung = False
    assert simulation.loop.run_until(simulation.hosts[0].trainer.is_ready, 5)
    assert simulation.get_status(0).trainer_error is None
    assert count_updates_until_visit(simulation) <= get_max_gap_updates(SITE_COUNT)


def test_machine_that_is_eight_times_slower_is_never_excluded():
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings())
    simulation.get_visit_s = lambda site: 3.2 if site == 0 else 0.4
    assert not simulation.loop.run_until(simulation.list_excluded_sites, 30)


def test_checker_reports_a_ready_site_that_stays_off_the_route(monkeypatch):
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings())
    backoff = simulation.hosts[0].engine.context.visit_backoff
    monkeypatch.setattr(VisitBackoff, "is_excluded_for_fault", property(lambda x: x is backoff))
    with pytest.raises(ViolationError, match="P5: site 0 waited"):
        simulation.loop.run_for(30)


def test_checker_reports_an_exclusion_beyond_its_limit(monkeypatch):
    monkeypatch.setattr(penalties, "MAX_EXCLUSION_MS", 700_000)
    with pytest.raises(ViolationError, match="P5: site 0 is excluded"):
        fail_visits(2)


@pytest.mark.parametrize("depth", [0, 4])
def test_two_regenerations_in_one_outage_exclude_no_site(depth):
    simulation = ScriptedSimulation(8, walk=WalkSettings(), lookahead_depth=depth)
    site = simulation.list_others(simulation.list_acceptors())[0]
    # Its links stay up, but it takes no token.
    holder = simulation.hosts[site].engine._holder
    holder.poll = lambda: None
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].epoch == 2, 30)
    del holder.poll
    assert simulation.list_excluded_sites() == []


def test_longer_visits_at_all_sites_exclude_only_the_first():
    simulation = ScriptedSimulation(9, walk=WalkSettings())
    simulation.get_visit_s = lambda site: 12.0
    assert not simulation.loop.run_until(lambda: len(simulation.list_excluded_sites()) > 1, 50)

"""What failed visits cost their site, and what a hung trainer costs the others."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.visits.backoff import VisitBackoff
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.walk.bounds import get_max_gap_updates
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 5


def fail_visits(failure_count):
    """Return a simulation in which the trainer of site 0 has just recovered."""
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings())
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


def test_second_failure_costs_the_rounds_that_status_states():
    simulation = fail_visits(2)
    status = simulation.get_status(0)
    assert not status.is_trainer_ready
    assert "repeated failed visits (2)" in status.trainer_error
    penalty_count = 8 * (SITE_COUNT - 1)
    update_count = count_updates_until_visit(simulation)
    assert penalty_count / 2 < update_count <= penalty_count + get_max_gap_updates(SITE_COUNT)
    assert simulation.get_status(0).trainer_error is None


def test_trainer_that_stays_hung_rarely_holds_the_token():
    simulation = fail_visits(3)
    simulation.machines[0].is_trainer_hung = True
    simulation.loop.run_for(300)
    assert simulation.event_counts["visit_failed"] == 4


def hang_periodically(success_count, duration_s, **settings):
    """Return a simulation in which site 0 has hung after every `success_count` updates."""
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings(**settings))
    loop, machine, checker = simulation.loop, simulation.machines[0], simulation.checker

    def wait_for_change(get_value):
        value = get_value()
        assert loop.run_until(lambda: get_value() != value, 300)

    while loop.now < duration_s:
        machine.is_trainer_hung = True
        wait_for_change(lambda: simulation.event_counts["visit_failed"])
        machine.is_trainer_hung = False
        for _ in range(success_count if loop.now < duration_s else 0):
            wait_for_change(lambda: checker.last_update_positions[0])
    assert loop.run_until(simulation.hosts[0].trainer.is_ready, 5)
    return simulation


def test_trainer_that_hangs_at_every_second_visit_rarely_holds_the_token():
    assert hang_periodically(1, 180).event_counts["visit_failed"] == 3


def test_failure_after_sixteen_successes_costs_only_that_turn():
    simulation = hang_periodically(16, 80)
    assert simulation.event_counts["visit_failed"] == 2
    assert count_updates_until_visit(simulation) <= get_max_gap_updates(SITE_COUNT)


def test_failure_after_successes_that_outlast_the_previous_one_costs_only_that_turn():
    simulation = hang_periodically(10, 85, visit_deadline_s=10)
    assert simulation.event_counts["visit_failed"] >= 3
    assert simulation.get_status(0).trainer_error is None
    assert count_updates_until_visit(simulation) <= get_max_gap_updates(SITE_COUNT)


def test_checker_reports_a_ready_site_that_stays_off_the_route(monkeypatch):
    monkeypatch.setattr(VisitBackoff, "observe_round", lambda *arguments: None)
    with pytest.raises(ViolationError, match="P5: site 0 waited"):
        count_updates_until_visit(fail_visits(1))

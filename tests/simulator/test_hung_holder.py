"""Without lookahead, a holder whose trainer hangs must not stall the walk for many visits."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.training.deadline import compute_default_deadline_s
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

MAX_STALL_S = 90
DEADLINE_BUG = expect_failure("a hang that uses CPU time is noticed only at the deadline")


@pytest.mark.parametrize("sequence_length", [256, pytest.param(1024, marks=DEADLINE_BUG)])
def test_walk_goes_on_after_a_trainer_hangs(sequence_length):
    settings = TrainingSettings(sequence_length=sequence_length, lookahead_depth=0)
    deadline_s = compute_default_deadline_s(settings)
    simulation = ScriptedSimulation(5, walk=WalkSettings(visit_deadline_s=deadline_s))
    checker, loop = simulation.checker, simulation.loop
    site = simulation.get_route()[2]
    simulation.machines[site].is_trainer_hung = True
    assert loop.run_until(lambda: simulation.hosts[site].trainer_hung_until > loop.now, 10)
    loop.run_for(1)
    step = checker.chosen[-1].step
    has_progress = loop.run_until(lambda: checker.chosen[-1].step > step, MAX_STALL_S)
    check_known_bug(has_progress, f"visit_deadline_s={deadline_s}")


def test_site_that_has_become_much_slower_loses_no_visit():
    simulation = ScriptedSimulation(3, walk=WalkSettings(visit_deadline_s=1000))
    checker = simulation.checker
    simulation.wait_for_saves(3)
    simulation.get_visit_s = lambda site: 100.0 if site == 0 else 0.4

    def has_long_visit():
        return any(record.visit and record.visit.train_s > 99 for record in checker.chosen[-3:])

    assert simulation.loop.run_until(has_long_visit, 200)
    assert simulation.event_counts["visit_failed"] == 0

"""A site that is suspended again and again, each time too briefly for its links to time out."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.watchdog import SilenceTimeouts
from tests.simulator.scripted import ScriptedSimulation


def suspend_repeatedly(simulation, site, count):
    for _ in range(count):
        simulation.set_paused(site, True)
        simulation.loop.run_for(1.85)
        simulation.set_paused(site, False)
        simulation.loop.run_for(0.05)


def test_walk_avoids_the_site_until_it_runs_steadily():
    simulation = ScriptedSimulation(7, link_offsets=(1, 2), walk=WalkSettings())
    checker = simulation.checker
    suspend_repeatedly(simulation, 1, 5)
    start = checker.chosen[-1]
    suspend_repeatedly(simulation, 1, 10)
    # 19 s hold 47 visits.
    assert checker.chosen[-1].step - start.step >= 42
    assert "suspended repeatedly" in simulation.get_status(1).trainer_error
    simulation.loop.run_for(15)
    assert simulation.get_status(1).is_trainer_ready
    assert checker.last_update_positions[1] > start.position


def test_one_late_holder_does_not_lengthen_the_timeout_for_others():
    silence_timeouts = SilenceTimeouts()
    for _ in range(3):
        silence_timeouts.record_false_alarm(1)
    assert silence_timeouts.get_timeout_s(1) == 8 * timeouts.MIN_SILENCE_TIMEOUT_S
    assert silence_timeouts.get_timeout_s(0) == timeouts.MIN_SILENCE_TIMEOUT_S
    silence_timeouts.record_false_alarm(2)
    assert silence_timeouts.get_timeout_s(0) == 2 * timeouts.MIN_SILENCE_TIMEOUT_S
    for _ in range(300):
        silence_timeouts.decay_timeouts()
    assert silence_timeouts.get_timeout_s(1) == timeouts.MIN_SILENCE_TIMEOUT_S

"""A holder whose result needs a reservation only at the end of a long visit keeps the token."""

from parallax_walk.training.privacy import forecast
from tests.simulator.scripted import ScriptedSimulation


def test_long_visit_without_a_reservation_ahead_is_saved(monkeypatch):
    simulation = ScriptedSimulation(5)
    # As after several power losses.
    monkeypatch.setattr(forecast, "_estimate_visit_share", lambda *_: 0.0)
    simulation.wait_for_saves(15)
    epoch = simulation.checker.chosen[-1].epoch
    simulation.get_visit_s = lambda site: 25.0
    simulation.wait_for_saves(4, timeout_s=130)
    assert simulation.checker.chosen[-1].epoch == epoch

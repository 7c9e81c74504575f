"""The final check that every healthy site trains again."""

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.messages import TreeRequest
from parallax_walk.testbed.simulator import liveness
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.engine.test_diff_log import Traffic
from tests.simulator.scripted import ScriptedSimulation


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(liveness, "SETTLING_S", 0.5)
    return ScriptedSimulation(6, lookahead_depth=5, privacy=PrivacySettings(enabled=False))


def test_round_that_witnesses_several_turns_of_every_site(simulation):
    resumed_at = simulation.loop.now + 4
    Traffic(simulation).is_lost = lambda site, neighbor, message: (
        isinstance(message, TreeRequest) and simulation.loop.now < resumed_at
    )
    assert liveness.check_liveness(simulation, set())


def test_site_that_never_trains(simulation):
    simulation.hosts[0].trainer.is_ready = lambda: False
    simulation.loop.run_for(2)
    with pytest.raises(ViolationError, match="site 0 is reachable and got no visit"):
        liveness.check_liveness(simulation, set())


def test_exclusion_that_never_ends_meets_the_deadline(simulation, monkeypatch):
    monkeypatch.setattr(liveness, "UPDATE_TIMEOUT_S", 8.0)
    simulation.hosts[0].trainer.is_ready = lambda: False
    simulation.checker.eligibility.has_penalty = lambda site: site == 0
    simulation.loop.run_for(2)
    with pytest.raises(ViolationError, match="site 0 has no update in"):
        liveness.check_liveness(simulation, set())

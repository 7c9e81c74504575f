"""Weights that arrive after their turn are replaced, however old their checkpoint may be."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize("depth", [2, 4])
def test_site_does_not_train_a_round_ahead_on_a_tail_that_missed_its_turn(depth):
    simulation = ScriptedSimulation(
        20, link_offsets=(1, 2, 5), lookahead_depth=depth, walk=WalkSettings()
    )
    site = simulation.get_route()[-1]
    lookahead, ages = simulation.hosts[site].engine._holder._lookahead, []
    require_weights = lookahead._weights.require

    def require_late_weights(schedule):
        result = require_weights(schedule)
        return result if lookahead.pass_count else None

    def record_age(time, author, event, fields):
        if (author, event) == (site, "early_visit_started") and lookahead.pass_count:
            ages.append(fields["max_age"])

    lookahead._weights.require = require_late_weights
    simulation.listeners.append(record_age)
    assert simulation.loop.run_until(lambda: ages, 20)
    assert ages[0] <= 4 * depth

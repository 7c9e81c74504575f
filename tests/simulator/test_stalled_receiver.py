"""A receiver that is suspended for seconds, and keeps its process, owes its `saved` event."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

SAVE_BUG = expect_failure("a receiver logs no save for a token that came during its suspension")


@pytest.mark.parametrize("suspension_s", [0.8, pytest.param(1.8, marks=SAVE_BUG)])
def test_committed_update_is_saved_after_its_receiver_resumes(suspension_s):
    simulation = ScriptedSimulation(7, walk=WalkSettings())
    checker, loop = simulation.checker, simulation.loop
    loop.run_for(2)
    site, first_slot = simulation.get_route()[1], len(checker.chosen)
    simulation.set_paused(site, True)
    loop.run_for(suspension_s)
    simulation.set_paused(site, False)
    record = checker.chosen[first_slot]
    assert record.visit and record.next_holder.site == site
    simulation.wait_for_saves(25)
    assert record.hash in checker.history.witnessed_hashes
    check_known_bug(record.hash in checker.saved, f"slot {record.slot}")

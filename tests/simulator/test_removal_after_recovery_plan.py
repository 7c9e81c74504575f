"""A blackout between the plan of a recovery and its push leaves the recovery record as anchor."""

import pytest

from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize("is_removed", [False, True])
def test_member_that_is_absent_or_removed_after_the_plan_needs_no_second_recovery(is_removed):
    simulation = ScriptedSimulation(12)
    assert simulation.authority.remove_site(11)
    simulation.wait_for_saves(5)
    simulation.stop_sites([11])
    record = simulation.run_recover().entry.record
    simulation.cut_power(simulation.sites)
    absent = simulation.list_others([record.author, *dict(record.child_acceptors)])[0]
    others = simulation.list_others([absent, 11])
    assert not is_removed or simulation.authority.remove_site(absent)
    simulation.start_sites(others)
    simulation.install_newest_manifest(others[0])
    simulation.wait_for_saves(3)
    assert simulation.checker.history.witnessed.configuration > record.configuration

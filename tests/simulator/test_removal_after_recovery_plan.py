"""A blackout between the plan of a recovery and its push leaves the recovery record as anchor."""

import pytest

from parallax_walk.protocol.records import Kind
from parallax_walk.status import PauseCause
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize("is_removed", [False, True])
def test_only_a_removal_after_the_plan_requires_another_recovery(is_removed):
    simulation = ScriptedSimulation(12)
    assert simulation.authority.remove_site(11)
    simulation.wait_for_saves(5)
    simulation.stop_sites([11])
    record = simulation.run_recover().entry.record
    simulation.cut_power(simulation.sites)
    absent = simulation.list_others([record.author, *dict(record.child_acceptors)])[0]
    others = simulation.list_others([absent, 11])
    simulation.start_sites(others)
    simulation.install_newest_manifest(others[0])
    simulation.loop.run_for(15)
    replica = simulation.hosts[others[0]].engine.replica
    assert replica.anchor.kind is Kind.RECOVER
    assert simulation.get_pause(others[0]).sites == (absent,)
    if is_removed:
        assert simulation.authority.remove_site(absent)
        simulation.install_newest_manifest(others[0])
        assert simulation.expect_pause().cause is PauseCause.NEEDS_RECOVERY
        assert simulation.run_recover(waits_for_leases=True).may_have_lost_saved_updates
    else:
        simulation.start_site(absent)
    simulation.wait_for_saves(3)

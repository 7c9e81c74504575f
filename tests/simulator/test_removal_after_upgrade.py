"""A blackout whose anchor is of release 0.5.0, and so lists no members."""

import pytest

from parallax_walk.protocol import quorums
from parallax_walk.storage.layout import WITNESS_KEY
from parallax_walk.testbed.simulator.witnesses import WitnessChecker
from tests.simulator.scripted import ScriptedSimulation


def stop_old_release():
    """Cut all power when a quorum has voted for an update, and no disk has its certificate."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(quorums.plan_memberships, "__code__", (lambda *_: ()).__code__)
        patch.setattr(WitnessChecker, "check_memberships", lambda *_: None)
        simulation = ScriptedSimulation(12)
        step = simulation.checker.chosen[-1].step
        while simulation.checker.chosen[-1].step == step:
            simulation.loop.run_for(0.001)
    assert not simulation.checker.chosen[-1].memberships
    simulation.cut_power(simulation.sites)
    for machine in simulation.machines:
        del machine.disk.values[WITNESS_KEY]
    return simulation


@pytest.mark.parametrize("is_removed", [False, True])
def test_upgrade_keeps_the_last_update_without_an_absent_member(is_removed):
    simulation = stop_old_release()
    last = simulation.checker.chosen[-1]
    absent = simulation.list_acceptors()[0]
    others = simulation.list_others([absent])
    assert not is_removed or simulation.authority.remove_site(absent)
    simulation.start_sites(others)
    simulation.install_newest_manifest(others[0])
    simulation.expect_resumption()
    assert last in simulation.checker.history.newest, "the last update is lost"

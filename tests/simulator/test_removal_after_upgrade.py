"""A blackout whose anchor is of release 0.4.0, and so has no `removed_site_count`."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.consensus import elected_records
from parallax_walk.engine.visits import record_builder
from parallax_walk.protocol.holder import create_child
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import UPGRADE_REMOVED_COUNT_KEY
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation


def create_legacy_child(*arguments, **fields):
    return create_child(*arguments, **fields | {"removed_site_count": None})


def list_followers(simulation):
    holders = [record.next_holder for record in simulation.checker.chosen[-2:]]
    sites = [*simulation.list_acceptors(), *(holder.site for holder in holders if holder)]
    return [site for site in simulation.list_others(sites) if simulation.hosts[site].is_alive]


@pytest.fixture(params=[True, False], ids=["committed_removal", "uncommitted_removal"])
def upgrade(request, monkeypatch):
    """Remove one site and stop all others. Return the simulation, its members and a follower."""
    with monkeypatch.context() as patch:
        patch.setattr(elected_records, "create_child", create_legacy_child)
        patch.setattr(record_builder, "create_child", create_legacy_child)
        # Release 0.4.0 committed a removal only while the walk had a holder.
        patch.setattr(elected_records, "count_removed_sites", lambda _: 0)
        if not request.param:
            patch.setattr(SimulatedTrainer, "is_ready", lambda _: False)
            patch.setattr(ScriptedSimulation, "wait_for_saves", lambda *_: None)
        simulation = ScriptedSimulation(12)
        simulation.loop.run_for(5)
        removed = list_followers(simulation)[0]
        simulation.stop_sites([removed])
        members = simulation.list_others([removed])
        assert simulation.authority.remove_site(removed)
        simulation.install_newest_manifest(members[0])
        simulation.loop.run_for(8)
        is_committed = simulation.checker.chosen[-1].manifest_serial == simulation.manifest.serial
        assert is_committed == request.param
        follower = list_followers(simulation)[0]
        simulation.cut_power(members)
    for machine in simulation.machines:
        machine.disk.values.pop(UPGRADE_REMOVED_COUNT_KEY, None)
    return simulation, members, follower


def test_removal_before_the_upgrade_needs_no_recovery_after_another_manifest(upgrade):
    simulation, members, absent = upgrade
    members.remove(absent)
    simulation.start_sites(members)
    simulation.sign_manifest(replace(simulation.manifest, serial=simulation.manifest.serial + 1))
    simulation.install_newest_manifest(members[0])
    assert simulation.expect_pause().sites == (absent,)
    assert simulation.get_status(members[0]).manifest_serial == simulation.manifest.serial
    simulation.start_site(absent)
    simulation.expect_resumption()


def test_removal_after_the_upgrade_requires_a_recovery_also_after_a_restart(upgrade):
    simulation, members, absent = upgrade
    members.remove(absent)
    simulation.start_sites(members)
    assert simulation.authority.remove_site(absent)
    simulation.install_newest_manifest(members[0])
    assert simulation.expect_pause().cause is PauseCause.NEEDS_RECOVERY
    simulation.cut_power(members)
    simulation.start_sites(members)
    assert simulation.expect_pause().cause is PauseCause.NEEDS_RECOVERY
    assert simulation.run_recover(waits_for_leases=True).may_have_lost_saved_updates
    simulation.wait_for_saves(3)

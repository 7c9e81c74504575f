"""A committee keeps the size that the membership requires, and a record names only known sites."""

from collections import Counter

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import order_rollback
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.messages import ManifestUpdate
from parallax_walk.engine.visits import record_builder
from parallax_walk.protocol import voting
from parallax_walk.protocol.versions import Version
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from parallax_walk.walk import placement
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation


def reboot_with_slow_disks(simulation, sites):
    simulation.stop_sites(sites)
    for site in sites:
        simulation.machines[site].reboot()
        simulation.machines[site].disk_slowdown = 3000
    simulation.start_sites(sites)
    simulation.loop.run_for(2)
    for site in sites:
        simulation.machines[site].disk_slowdown = 1


@pytest.fixture
def spare_site(monkeypatch):
    """Leave the last site out of the first manifest."""
    monkeypatch.setattr(Schedule, "spare_site_count", 1)


def list_committee_sizes(simulation):
    return {len(record.child_acceptors) for record in simulation.checker.chosen}


def test_four_of_five_sites_that_reboot_with_slow_disks_stay_acceptors():
    simulation = ScriptedSimulation(5)
    holder = simulation.checker.chosen[-1].next_holder.site
    reboot_with_slow_disks(simulation, simulation.list_others([holder]))
    simulation.expect_resumption()
    assert list_committee_sizes(simulation) == {5}


def test_four_healthy_sites_of_five_continue_after_a_reboot_with_a_slow_disk():
    simulation = ScriptedSimulation(5)
    reboot_with_slow_disks(simulation, [4])
    simulation.stop_sites([3])
    simulation.expect_resumption()
    assert list_committee_sizes(simulation) == {5}


def propose_one_small_committee(monkeypatch):
    def plan_committee(context, chain, *arguments):
        monkeypatch.setattr(record_builder, "plan_committee", original)
        fields = original(context, chain, *arguments)
        return fields._replace(next_acceptors=chain.tail.child_acceptors[:4])

    original = record_builder.plan_committee
    monkeypatch.setattr(record_builder, "plan_committee", plan_committee)


@pytest.mark.parametrize("has_blackout", [False, True])
def test_acceptors_refuse_a_holders_small_committee(monkeypatch, has_blackout):
    simulation = ScriptedSimulation(5)
    propose_one_small_committee(monkeypatch)
    simulation.loop.run_for(1)
    assert any(len(item.child_acceptors) == 4 for item in simulation.checker.proposed.values())
    if has_blackout:
        simulation.cut_power(simulation.sites)
        simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert list_committee_sizes(simulation) == {5}


def test_checker_finds_a_small_committee(monkeypatch):
    simulation = ScriptedSimulation(5)
    propose_one_small_committee(monkeypatch)
    monkeypatch.setattr(voting, "is_committee_too_small", lambda *arguments: False)
    with pytest.raises(ViolationError, match="4 acceptors for 5 members"):
        simulation.wait_for_saves(3)


@pytest.mark.parametrize("site_count", [4, 6])
def test_added_site_that_has_not_started_does_not_pause_the_walk(spare_site, site_count):
    simulation = ScriptedSimulation(site_count)
    simulation.authority.add_site()
    simulation.stop_sites([site_count - 1])
    simulation.wait_for_saves(8)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert len(simulation.list_acceptors()) == site_count


@pytest.mark.parametrize("stopped_site", [0, 3])
def test_walk_starts_without_one_of_the_first_four_sites(monkeypatch, stopped_site):
    simulation = Simulation(ScriptedSimulation(7).schedule)
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedTrainer, "is_ready", lambda trainer: False)
        simulation.start()
        for site in range(7):
            simulation.stop_site(site, is_silent=False)
            simulation.machines[site].reboot()
        for sites in (range(4), range(4, 7)):
            for site in sites:
                simulation.start_site(site)
            simulation.loop.run_for(10)
        simulation.stop_site(stopped_site, is_silent=False)
        slot = simulation.checker.chosen[-1].slot
        simulation.loop.run_for(20)
        assert simulation.checker.chosen[-1].slot == slot
    assert simulation.loop.run_until(lambda: simulation.checker.saved, 30)


def test_site_that_is_added_during_a_visit_is_not_on_the_route_of_that_update(spare_site):
    # A private site is not ready before the other members, which lack its manifest, have answered.
    simulation = ScriptedSimulation(6, privacy=PrivacySettings(enabled=False))
    schedule = simulation.schedule
    simulation.schedule = replace(schedule, scenario=replace(schedule.scenario, train_ms=15000.0))
    simulation.wait_for_saves(1)
    simulation.loop.run_for(1)
    simulation.schedule = schedule
    holder = simulation.checker.chosen[-1].next_holder.site
    networks = [
        simulation.hosts[site].engine.context.network for site in range(5) if site != holder
    ]
    handlers = [network._handlers[ManifestUpdate].pop() for network in networks]
    changes = {"serial": 2, "sites": simulation.all_sites, "links": simulation.all_links}
    simulation.sign_manifest(replace(simulation.manifest, **changes))
    simulation.install_newest_manifest(holder)
    simulation.add_machine()
    simulation.start_site(5)
    proposal_count = simulation.event_counts["proposed"]
    assert simulation.loop.run_until(
        lambda: simulation.event_counts["proposed"] > proposal_count, 30
    )
    engine = simulation.hosts[holder].engine
    assert 5 in engine.context.topology.get_view().trainable
    entry = engine.replica.state.authored.chain.entries[-1]
    assert entry.record.manifest_serial == 1
    assert 5 not in {
        *decode_walk_state(entry.walk_state).route,
        *dict(entry.record.child_acceptors),
    }
    simulation.wait_for_saves(1)
    for network, handler in zip(networks, handlers, strict=True):
        network.subscribe(ManifestUpdate, handler)
    assert simulation.loop.run_until(lambda: simulation.checker.last_update_positions[5][1], 60)


def test_site_that_is_added_to_an_idle_walk_becomes_a_voter(spare_site):
    simulation = ScriptedSimulation(4)
    simulation.authority.pause_walk()
    simulation.authority.add_site()
    simulation.stop_sites([3])
    simulation.loop.run_for(15)
    simulation.start_site(3)
    simulation.loop.run_for(10)
    assert simulation.hosts[3].engine.context.voter in simulation.checker.chosen[-1].child_acceptors


@pytest.mark.parametrize("is_removed", [False, True])
def test_site_that_is_added_and_removed_during_a_blackout_needs_no_recovery(spare_site, is_removed):
    simulation = ScriptedSimulation(6)
    founders = list(range(5))
    simulation.cut_power(founders)
    assert simulation.authority.add_site()
    if is_removed:
        assert simulation.authority.remove_site(5)
        simulation.stop_sites([5])
    simulation.start_sites(founders)
    for site in founders:
        simulation.install_newest_manifest(site)
    simulation.expect_resumption()


def get_region_pair_load(record):
    loads = Counter(voter.site % 6 for voter in record.child_acceptors)
    return sum(sorted(loads.values())[-2:])


def test_idle_walk_rebalances_the_regions_and_then_writes_no_record():
    simulation = ScriptedSimulation(12, region_count=6)
    simulation.stop_sites([0, 1, 6, 7])
    simulation.wait_for_saves(5)
    simulation.authority.pause_walk()
    simulation.install_newest_manifest(2)
    simulation.loop.run_for(15)
    assert get_region_pair_load(simulation.checker.chosen[-1]) == 4
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(15)
    record = simulation.checker.chosen[-1]
    simulation.loop.run_for(15)
    assert (simulation.checker.chosen[-1], get_region_pair_load(record)) == (record, 3)


def test_rotation_leaves_at_most_three_acceptors_in_two_of_six_regions(monkeypatch):
    monkeypatch.setattr(placement, "SPREAD_ROTATION_SLOTS", 3)
    simulation = ScriptedSimulation(9, region_count=6)
    simulation.wait_for_saves(20)
    slot = simulation.checker.chosen[-1].slot
    simulation.wait_for_saves(30)
    records = simulation.checker.chosen[slot:]
    assert sum(record.closes_term for record in records) >= 7
    assert max(map(get_region_pair_load, records)) == 3


def test_stopped_acceptors_are_replaced_while_an_import_is_awaited():
    simulation = ScriptedSimulation(12)
    ordered = order_rollback(simulation.manifest, Version(0, b"import", 0))
    simulation.sign_manifest(
        replace(ordered, serial=2, rollback=replace(ordered.rollback, is_import=True))
    )
    simulation.install_newest_manifest()
    simulation.loop.run_for(5)
    holder = simulation.checker.chosen[-1].next_holder.site
    stopped = [site for site in simulation.list_acceptors() if site != holder][:4]
    for site in stopped:
        simulation.stop_sites([site])
        simulation.loop.run_for(5)
    assert set(stopped).isdisjoint(simulation.list_acceptors())
    assert simulation.get_pause(holder).cause is PauseCause.AWAITS_IMPORT


@pytest.mark.parametrize("guard", ["manifest", "marker", None])
def test_images_of_all_founders_beside_a_site_added_later(spare_site, guard):
    """Without a guard, the founders are in the state of a blackout before the addition."""
    simulation, founders = ScriptedSimulation(5), range(4)
    backups, old_manifest = simulation.create_backups(), simulation.machines[0].signed_manifest
    simulation.authority.add_site()
    simulation.wait_for_saves(30)
    simulation.stop_sites(simulation.sites)
    simulation.restore_sites(founders, backups, "block_and_reboot")
    simulation.machines[0].disk.has_changed_marker = guard == "marker"
    manifest = next(reversed(simulation.manifests)) if guard == "manifest" else old_manifest
    for site in founders:
        simulation.machines[site].signed_manifest = manifest
    simulation.start_sites(founders)
    if guard:
        assert simulation.expect_pause().sites == ((4,) if guard == "manifest" else ())
        simulation.start_site(4)
        simulation.install_newest_manifest(0)
        simulation.expect_no_loss()
    else:
        assert simulation.loop.run_until(lambda: simulation.checker.is_exempt, 15)
        simulation.start_site(4)
        simulation.install_newest_manifest(0)
        simulation.loop.run_for(10)
        assert {simulation.get_pause(site).cause for site in simulation.sites} == {PauseCause.FORK}

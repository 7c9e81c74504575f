"""A fleet in which some member is always down needs no operator."""

import pytest

from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.liveness import check_liveness
from parallax_walk.testbed.simulator.schedule import Schedule, SimulatedFault
from parallax_walk.testbed.simulator.thresholds import get_answer_count
from tests.simulator.scripted import ScriptedSimulation

SAVE_TIMEOUT_S, READ_TIMEOUT_S = 30, 60


def create_fleet(site_count=16, **options):
    """Return a simulation, and a member that is absent for good."""
    simulation = ScriptedSimulation(site_count, link_offsets=(1, 2, 5), **options)
    absent = simulation.list_others(simulation.list_acceptors())[0]
    simulation.hold_site(absent, is_silent=True)
    simulation.wait_for_saves(3)
    return simulation, absent


def expect_service(simulation, absent_sites):
    """Require a new save and a stock read in time, and then a visit at every other site."""
    known_hashes, reads = set(simulation.checker.proposed), []
    site = simulation.list_others(absent_sites)[-1]

    def has_read():
        simulation.send_read(site, None, lambda: reads.append(site))
        return reads

    assert simulation.loop.run_until(
        lambda: simulation.checker.saved.keys() - known_hashes, SAVE_TIMEOUT_S
    ), "no save"
    assert simulation.loop.run_until(has_read, READ_TIMEOUT_S - SAVE_TIMEOUT_S)
    assert check_liveness(simulation, set(absent_sites))
    assert (simulation.checker.exemption_count, simulation.manifest.generation) == (0, 0)


@pytest.mark.parametrize("kind", ["patch_night", "blackout"])
def test_reboot_of_the_fleet_with_an_absent_member(kind):
    simulation, absent = create_fleet()
    FaultInjector(simulation).fire_fault(SimulatedFault(0, kind, "all", duration_s=3))
    simulation.loop.run_for(8)
    expect_service(simulation, [absent])


def test_loss_of_four_acceptors_for_good():
    simulation, absent = create_fleet()
    lost = simulation.list_acceptors()[:4]
    simulation.cut_power(lost)
    expect_service(simulation, [absent, *lost])


def test_replacement_waits_for_exactly_the_documented_number_of_members():
    simulation = ScriptedSimulation(16)
    sites = [*simulation.list_acceptors(), *simulation.list_others(simulation.list_acceptors())]
    count = get_answer_count(16)
    simulation.cut_power(sites)
    simulation.start_sites(sites[: count - 1])
    pause = simulation.expect_pause()
    assert (pause.cause, pause.site_count) == (PauseCause.NO_EVIDENCE, 1)
    simulation.start_site(sites[count - 1])
    expect_service(simulation, sites[count:])


def test_containers_that_are_replaced_at_every_restart():
    simulation, absent = create_fleet(9, container_sites=frozenset(range(9)))
    for _ in range(3):
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        expect_service(simulation, [absent])


def test_wiped_sites_train_and_count_again_although_a_member_is_absent():
    simulation, absent = create_fleet()
    running = simulation.list_others([absent])
    for group in (running[:3], running[3:6], running[6:9]):
        simulation.wipe_sites(group)
        simulation.start_sites(group)
        simulation.loop.run_for(4)
    # The six sites that were never wiped are too few to replace the committee.
    simulation.cut_power(running)
    simulation.start_sites(running)
    expect_service(simulation, [absent])


def test_records_of_a_cut_off_committee_are_abandoned_without_an_alarm():
    simulation = ScriptedSimulation(20)
    island = list({*simulation.list_acceptors()[:4], *simulation.get_route()[:3]})
    simulation.set_isolated(island, True)
    expect_service(simulation, island)
    assert len(simulation.checker.history.branches[0]) == 2
    simulation.set_isolated(island, False)
    expect_service(simulation, [])


def test_suspended_committee_confirms_no_read_after_its_successor_has_published():
    simulation = ScriptedSimulation(16)
    island, published = simulation.list_acceptors()[:4], simulation.checker.chosen[-1].published
    site, reads = simulation.list_others(island)[0], []
    simulation.set_isolated(island, True)
    # The links between suspended sites stay open, because neither end times out.
    for member in island:
        simulation.hosts[member].backlog = []
    assert simulation.loop.run_until(
        lambda: simulation.checker.history.witnessed.published.step > published.step + 2, 90
    )
    simulation.send_read(site, None, lambda: reads.append(site))
    assert simulation.loop.run_until(lambda: reads, 10)
    for member in island:
        simulation.send_read(member, None)
        simulation.set_paused(member, False)
    simulation.loop.run_for(5)
    simulation.set_isolated(island, False)
    expect_service(simulation, [])


def test_wiped_majority_beside_a_replaced_committee_saves_nothing():
    simulation = ScriptedSimulation(16)
    island = simulation.list_acceptors()[:4]
    simulation.stop_sites(island)
    expect_service(simulation, island)
    others = simulation.list_others(island)
    simulation.stop_sites(others)
    simulation.wipe_sites(others[:8])
    simulation.start_sites(island + others[:8])
    saved_count = len(simulation.checker.saved)
    simulation.loop.run_for(20)
    assert len(simulation.checker.saved) == saved_count


@pytest.mark.parametrize("has_blackout", [False, True])
def test_consortium_more_than_doubles_in_one_step(has_blackout, monkeypatch):
    monkeypatch.setattr(Schedule, "spare_site_count", 6)
    simulation = ScriptedSimulation(10)
    for _ in range(6):
        assert simulation.authority.add_site()
    expect_service(simulation, [])
    assert len(simulation.checker.chosen[-1].memberships) == 1
    if has_blackout:
        simulation.cut_power(simulation.sites)
        simulation.start_sites(simulation.sites[2:])
        expect_service(simulation, simulation.sites[:2])


def test_removal_of_an_absent_member_during_a_blackout_needs_no_recovery():
    simulation, absent = create_fleet()
    running = simulation.list_others([absent])
    simulation.cut_power(running)
    assert simulation.authority.remove_site(absent)
    simulation.start_sites(running)
    simulation.install_newest_manifest(running[0])
    expect_service(simulation, [absent])

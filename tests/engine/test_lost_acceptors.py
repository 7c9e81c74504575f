"""Losses that need no operator, and the sites that a pause names."""

from collections import Counter

import pytest

from parallax_walk.engine.timeouts import LAZY_WRITE_INTERVAL_S
from parallax_walk.status import PauseCause
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation


def assert_walk_and_reads_resume(simulation, site, timeout_s=10):
    saved_count, reads = len(simulation.checker.saved), []
    simulation.send_read(site, None, lambda: reads.append(site))
    assert simulation.loop.run_until(
        lambda: reads and len(simulation.checker.saved) > saved_count + 2, timeout_s
    )


def test_three_acceptors_and_the_holder_are_lost_for_good():
    simulation = ScriptedSimulation(12)
    acceptors, holder = simulation.list_acceptors(), simulation.checker.chosen[-1].next_holder.site
    lost = {holder, *sorted(acceptors, key=lambda site: site != holder)[:3]}
    simulation.stop_sites(lost)
    assert_walk_and_reads_resume(simulation, simulation.list_others(lost)[0])


def test_acceptors_spread_out_again_after_two_regions_return():
    simulation = ScriptedSimulation(18, link_offsets=(1, 2, 3), region_count=6)
    lost = [site for site in simulation.sites if site % 6 < 2]
    simulation.stop_sites(lost)
    assert_walk_and_reads_resume(simulation, 2)
    simulation.start_sites(lost)
    simulation.wait_for_saves(30)
    loads = Counter(site % 6 for site in simulation.list_acceptors())
    assert sorted(loads.values()) == [1, 1, 1, 1, 1, 2]


def test_five_sites_survive_a_reboot_while_one_is_down():
    simulation = ScriptedSimulation(5)
    simulation.stop_sites([3, 4])
    simulation.machines[3].disk.counter.values = None
    simulation.start_site(3)
    assert_walk_and_reads_resume(simulation, 0)


def test_any_one_of_four_stopped_acceptors_ends_the_pause():
    simulation = ScriptedSimulation(12)
    stopped = sorted(simulation.list_acceptors()[:4])
    simulation.stop_sites(stopped)
    simulation.loop.run_for(3)
    status = simulation.get_status(simulation.list_others(stopped)[0])
    assert status.required_sites == [simulation.get_site_id(site) for site in stopped]
    assert status.required_site_count == 1
    simulation.start_site(stopped[-1])
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("link_offsets", [None, (1, 2)])
def test_required_sites_restore_the_majority_and_the_paths_to_the_acceptors(link_offsets):
    simulation = ScriptedSimulation(20, link_offsets=link_offsets)
    simulation.stop_sites(simulation.sites[3:])
    simulation.loop.run_for(3)
    status = simulation.get_status(0)
    assert 8 <= status.required_site_count < 17
    required = status.required_sites[-status.required_site_count :]
    simulation.start_sites([int(site_id[1:]) for site_id in required])
    simulation.wait_for_saves(3)


def cut_power_after_save(simulation):
    """Return the sites that hold the token next, none of which is an acceptor."""
    while True:
        simulation.wait_for_saves(1)
        receiver = simulation.checker.chosen[-1].next_holder.site
        entry = simulation.hosts[receiver].engine.replica.latest.chain.entries[-1]
        route = list(decode_walk_state(entry.walk_state).route[:3])
        if set(route).isdisjoint(simulation.list_acceptors()):
            break
    simulation.cut_power(simulation.sites)
    return route


def test_removal_of_the_members_that_a_replacement_needs_asks_for_recover_and_for_no_site():
    simulation = ScriptedSimulation(8)
    simulation.cut_power(simulation.sites)
    absent = [6, 7]
    simulation.start_sites(simulation.list_others(absent))
    pause = simulation.expect_pause()
    assert (pause.sites, pause.site_count) == ((6, 7), 1)
    for site in absent:
        assert simulation.authority.remove_site(site)
        simulation.install_newest_manifest(0)
    pause = simulation.expect_pause()
    assert (pause.cause, pause.sites) == (PauseCause.NEEDS_RECOVERY, ())
    simulation.run_recover(waits_for_leases=True)
    simulation.wait_for_saves(3)


@pytest.mark.parametrize(("absent_acceptor_count", "other_count"), [(0, 2), (3, 2), (5, 0), (7, 2)])
def test_pause_after_a_blackout_names_every_site_that_it_needs_at_once(
    absent_acceptor_count, other_count
):
    simulation = ScriptedSimulation(15)
    simulation.loop.run_for(LAZY_WRITE_INTERVAL_S)
    route, acceptors = cut_power_after_save(simulation), simulation.list_acceptors()
    others = simulation.list_others(route + acceptors)[:other_count]
    simulation.start_sites(
        simulation.list_others(route + acceptors[:absent_acceptor_count] + others)
    )
    pause = simulation.expect_pause()
    simulation.start_sites(pause.sites[: pause.site_count])
    simulation.expect_resumption()


def test_blackout_does_not_wait_for_the_sites_that_last_had_the_token():
    simulation = ScriptedSimulation(15)
    route = cut_power_after_save(simulation)
    simulation.start_sites(simulation.list_others(route))
    simulation.expect_resumption()


def test_pause_at_a_cut_off_site_says_that_fewer_sites_may_end_it():
    simulation = ScriptedSimulation(9, link_offsets=(1, 2))
    stopped = [1, 2, 7, 8, 4]
    simulation.stop_sites(stopped)
    simulation.loop.run_for(5)
    pause = simulation.get_pause(0)
    assert (len(pause.sites), pause.site_count, pause.has_alternatives) == (4, 4, True)
    assert "fewer or other sites may be enough" in pause.reason
    simulation.start_site(next(site for site in stopped if site in simulation.list_acceptors()))
    simulation.wait_for_saves(3)


def test_pause_says_that_members_other_than_acceptors_may_complete_the_majority():
    simulation = ScriptedSimulation(9)
    acceptors = simulation.list_acceptors()
    others = simulation.list_others(acceptors)
    simulation.stop_sites(acceptors[:4] + others)
    pause = simulation.expect_pause()
    assert (pause.site_count, pause.has_alternatives) == (2, True)
    simulation.start_sites([acceptors[0], others[0]])
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("absent", [(4, 5), (2, 3, 4, 5)])
def test_pause_after_a_blackout_has_no_alternatives(absent):
    """Eight of nine members must answer."""
    simulation = ScriptedSimulation(9, link_offsets=(1, 2))
    simulation.loop.run_for(LAZY_WRITE_INTERVAL_S)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.list_others(absent))
    pause = simulation.expect_pause()
    assert (pause.sites, pause.site_count, pause.has_alternatives) == (
        absent,
        len(absent) - 1,
        False,
    )


@pytest.mark.parametrize("is_removed_first", [False, True])
def test_member_that_is_removed_during_a_blackout_is_not_awaited(is_removed_first):
    simulation = ScriptedSimulation(15)
    route = cut_power_after_save(simulation)
    absent = simulation.list_others(route + simulation.list_acceptors())[0]
    others = simulation.list_others([absent])
    simulation.start_sites(simulation.sites if is_removed_first else others)
    simulation.loop.run_for(10)
    assert simulation.authority.remove_site(absent)
    simulation.install_newest_manifest(others[0])
    simulation.wait_for_saves(5)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(others)
    simulation.expect_resumption()

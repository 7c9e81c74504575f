"""A site that is suspended again and again, each time too briefly for its links to time out."""

from functools import partial

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.watchdog import SilenceTimeouts
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.simulator import links
from tests.simulator.known_violations import (
    check_known_bug,
    check_known_bug_with_seeds,
    expect_failure,
)
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_turn_endings import wait_for_event


def suspend_repeatedly(simulation, site, count):
    for _ in range(count):
        simulation.set_paused(site, True)
        simulation.loop.run_for(1.85)
        simulation.set_paused(site, False)
        simulation.loop.run_for(0.05)


def wait_for_return(simulation, site):
    checker, start = simulation.checker, simulation.checker.chosen[-1]
    assert simulation.loop.run_until(
        lambda: checker.last_update_positions[site] > start.position, 15
    )
    assert simulation.get_status(site).is_trainer_ready


def suspend_sites(simulation, sites, count, suspension_s, run_s):
    """Return the authors of the updates that were chosen meanwhile."""
    first_slot = len(simulation.checker.chosen)
    for _ in range(count):
        for is_paused, duration_s in ((True, suspension_s), (False, run_s)):
            for site in sites:
                simulation.set_paused(site, is_paused)
            simulation.loop.run_for(duration_s)
    records = simulation.checker.chosen[first_slot:]
    return [record.author for record in records if record.kind is Kind.UPDATE]


def test_site_that_runs_almost_half_the_time_costs_the_walk_little():
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    suspend_sites(simulation, [1], 4, 1.85, 1.5)
    authors = suspend_sites(simulation, [1], 40, 1.85, 1.5)
    # 134 s hold 335 visits.
    assert len(authors) >= 0.95 * 335
    assert 1 in authors


@expect_failure("a site whose suspensions delay each of its turns is off the route")
def test_site_that_runs_almost_half_the_time_keeps_its_turns():
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    suspend_sites(simulation, [1], 4, 1.85, 1.5)
    authors = suspend_sites(simulation, [1], 8, 1.85, 1.5)
    check_known_bug(authors.count(1) >= len(authors) // 5 - 1 > 0, authors)


def test_site_returns_soon_after_two_suspensions_within_its_visits():
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    checker = simulation.checker
    for _ in range(2):
        assert any(wait_for_event(simulation, "visit_started") == 1 for _ in range(20))
        suspend_sites(simulation, [1], 1, 1.85, 3)
    position = checker.chosen[-1].position
    assert simulation.loop.run_until(lambda: checker.last_update_positions[1] > position, 15)


def test_site_that_is_suspended_in_every_visit_leaves_the_route():
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    for _ in range(3):
        assert any(wait_for_event(simulation, "visit_started") == 1 for _ in range(20))
        suspend_sites(simulation, [1], 1, 1.85, 3)
    assert simulation.list_excluded_sites() == [1]


@pytest.mark.parametrize("suspended_count", [3, 5])
def test_general_overload_takes_no_site_off_the_route(suspended_count):
    simulation = ScriptedSimulation(5, walk=WalkSettings())
    sites = simulation.sites[:suspended_count]
    suspend_sites(simulation, sites, 5, 1.85, 0.3)
    assert simulation.hosts[0].engine.context.suspensions.is_unstable
    assert set(suspend_sites(simulation, sites, 25, 1.85, 0.3)) == set(simulation.sites)


def test_walk_avoids_a_site_with_short_suspensions():
    simulation = ScriptedSimulation(7, link_offsets=(1, 2), walk=WalkSettings())
    suspend_sites(simulation, [1], 8, 1.3, 0.02)
    # 19.8 s hold 49 visits.
    assert len(suspend_sites(simulation, [1], 15, 1.3, 0.02)) >= 44


def test_walk_avoids_the_site_until_it_runs_steadily():
    simulation = ScriptedSimulation(7, link_offsets=(1, 2), walk=WalkSettings())
    checker = simulation.checker
    suspend_repeatedly(simulation, 1, 5)
    start = checker.chosen[-1]
    suspend_repeatedly(simulation, 1, 10)
    # 19 s hold 47 visits.
    assert checker.chosen[-1].step - start.step >= 42
    assert "delayed the token" in simulation.get_status(1).trainer_error
    wait_for_return(simulation, 1)


SECOND_TURN_BUG = expect_failure("a silent holder that advertises no suspensions keeps its turn")


@pytest.mark.parametrize("earlier_count", [2, pytest.param(0, marks=SECOND_TURN_BUG)])
def test_suspended_holder_costs_one_silence_timeout(monkeypatch, earlier_count):
    # Earlier silences raise the timeouts of real links beyond that of a holder.
    monkeypatch.setattr(links, "BASE_TIMEOUT_S", 8.0)
    simulation = ScriptedSimulation(8, link_offsets=(1, 2), walk=WalkSettings())
    site, get_visit_s = (
        simulation.list_others(simulation.list_acceptors())[0],
        simulation.get_visit_s,
    )
    simulation.get_visit_s = lambda item: 20.0 if item == site else get_visit_s(item)
    assert any(wait_for_event(simulation, "visit_started") == site for _ in range(20))
    suspend_sites(simulation, [site], earlier_count, 1.85, 0.3)
    authors = suspend_sites(simulation, [site], 1, 6.5, 0.05)
    assert simulation.event_counts["regenerated"] == 1
    simulation.wait_for_saves(3)
    check_known_bug(bool(authors))


def stall_links(simulation, site, count, stall_s, up_s):
    for _ in range(count):
        for is_isolated, duration_s in ((True, stall_s), (False, up_s)):
            simulation.set_isolated([site], is_isolated)
            simulation.loop.run_for(duration_s)


def avoid_stalling_links(stall_s, up_s, seed):
    """Return whether the walk had 90% of its rate from the sixth stall on."""
    simulation = ScriptedSimulation(8, seed, walk=WalkSettings())
    checker = simulation.checker
    stall_links(simulation, 1, 5, stall_s, up_s)
    start = checker.chosen[-1]
    stall_links(simulation, 1, 8, stall_s, up_s)
    # A visit takes 0.4 s.
    has_rate = checker.chosen[-1].step - start.step >= 0.9 * 8 * (stall_s + up_s) / 0.4
    wait_for_return(simulation, 1)
    # One later stall is charged only if the site is unstable again, which takes two.
    simulation.loop.run_for(6)
    stall_links(simulation, 1, 1, stall_s, 1.5)
    assert simulation.get_status(1).is_trainer_ready
    return has_rate


def test_walk_avoids_a_site_whose_links_stall_for_long():
    assert avoid_stalling_links(4.5, 1.0, seed=0)


@expect_failure("a site that advertises its stalls delays one more turn before it is excluded")
def test_walk_avoids_a_site_whose_links_stall_briefly():
    """In one seed of twelve, that turn comes after the fifth stall."""
    check_known_bug_with_seeds(partial(avoid_stalling_links, 1.85, 0.1), 4, max_failure_count=2)


def test_walk_avoids_a_site_whose_outgoing_traffic_stalls_repeatedly():
    simulation = ScriptedSimulation(8, walk=WalkSettings())
    steps = []
    for _ in range(13):
        for is_cut, duration_s in ((True, 1.85), (False, 0.1)):
            simulation.links.set_cut(simulation.links.list_crossing([1]), is_cut)
            simulation.loop.run_for(duration_s)
        steps.append(simulation.checker.chosen[-1].step)
    # 15.6 s hold 39 visits.
    assert steps[-1] - steps[4] >= 35


def test_one_late_holder_does_not_lengthen_the_timeout_for_others():
    silence_timeouts = SilenceTimeouts()
    for _ in range(3):
        silence_timeouts.record_false_alarm(1)
    assert silence_timeouts.get_timeout_s(1) == 8 * timeouts.MIN_SILENCE_TIMEOUT_S
    assert silence_timeouts.get_timeout_s(0) == timeouts.MIN_SILENCE_TIMEOUT_S
    silence_timeouts.record_false_alarm(2)
    assert silence_timeouts.get_timeout_s(0) == 2 * timeouts.MIN_SILENCE_TIMEOUT_S
    for _ in range(300):
        silence_timeouts.decay_timeouts()
    assert silence_timeouts.get_timeout_s(1) == timeouts.MIN_SILENCE_TIMEOUT_S


@pytest.mark.parametrize("has_second_neighbor", [True, False])
def test_neighbor_of_a_suspended_site_stays_on_the_route(has_second_neighbor):
    simulation = ScriptedSimulation(7, link_offsets=(1,), walk=WalkSettings())
    if not has_second_neighbor:
        endpoint = simulation.links.endpoints[2][3]
        simulation.links.set_cut([endpoint, endpoint.peer], True)
    suspend_sites(simulation, [1], 8, 1.85, 0.1)
    assert not simulation.get_status(1).is_trainer_ready
    assert simulation.get_status(2).trainer_error is None

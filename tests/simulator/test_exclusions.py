"""A site is off the route only for its own fault, and for a bounded number of turns."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.visits import delays
from parallax_walk.testbed.simulator import checker
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.links import MessageFaults
from parallax_walk.testbed.simulator.thresholds import get_max_excluded_turns, get_max_wait_turns
from parallax_walk.walk import bounds, penalties
from tests.engine.test_disk_faults import count_events, delay_writes
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_failed_visits import SITE_COUNT, count_updates_until_visit, fail_visits
from tests.simulator.test_suspended_site import suspend_repeatedly


def test_exclusion_ends_after_its_turns_however_fast_the_walk_is():
    simulation = fail_visits(2)
    simulation.get_visit_s = lambda site: 0.05
    count = get_max_excluded_turns(SITE_COUNT)
    assert count - 20 < count_updates_until_visit(simulation) <= count + get_max_wait_turns(5)


def test_slow_disk_is_off_the_route_for_a_bounded_number_of_turns(monkeypatch):
    monkeypatch.setattr(bounds, "MAX_EXCLUDED_TURN_COUNT", 80)
    monkeypatch.setattr(checker, "get_max_excluded_turns", lambda site_count: 80)
    simulation = ScriptedSimulation(5)
    delay_writes(simulation, 1, 2.5)
    simulation.loop.run_for(30)
    visit_count = count_events(simulation, 1, "visit_started")
    simulation.loop.run_for(60)
    assert count_events(simulation, 1, "visit_started") > visit_count


@pytest.mark.parametrize("seed", range(3))
def test_two_separate_outages_of_a_holder_exclude_it_for_no_time(seed):
    simulation = ScriptedSimulation(6, seed, walk=WalkSettings())
    chosen, site = simulation.checker.chosen, simulation.list_acceptors()[-1]
    for _ in range(2):
        assert simulation.loop.run_until(lambda: simulation.get_route()[1] == site, 15)
        # Its links stay up, but it takes no token until the first regeneration.
        holder, epoch = simulation.hosts[site].engine._holder, chosen[-1].epoch
        holder.poll = lambda: None
        assert simulation.loop.run_until(lambda epoch=epoch: chosen[-1].epoch > epoch, 15)
        del holder.poll
        assert not simulation.loop.run_until(simulation.list_excluded_sites, 15)


@pytest.mark.parametrize("seed", range(3))
def test_rate_that_delayed_frames_left_behind_is_charged_no_more(seed):
    """The checker accepts a charge only within 30 s of the fault, and the rate lasts for 120 s."""
    simulation = ScriptedSimulation(6, seed, lookahead_depth=3, walk=WalkSettings())
    simulation.get_visit_s = lambda site: 2.0
    simulation.wait_for_saves(20)
    topology = simulation.hosts[0].engine.context.topology
    simulation.links.message_faults[0] = MessageFaults(0, 0, 0.4, 0.05)
    for site in (1, 2):
        simulation.hosts[site].engine.context.network.throughput.slow_links = ((0, 6000.0),)
    simulation.loop.run_for(2)
    simulation.links.message_faults.clear()
    assert topology.get_measured_rate(0) == 6000
    simulation.loop.run_for(70)


def test_checker_reports_an_exclusion_beyond_its_turns(monkeypatch):
    monkeypatch.setattr(checker, "get_max_excluded_turns", lambda site_count: 30)
    simulation = fail_visits(2)
    with pytest.raises(ViolationError, match="P5: site 0 waited for 52 turns"):
        simulation.loop.run_for(40)


@pytest.mark.parametrize("fault", ["suspensions", "suspensions after a cut", "link outages"])
def test_checker_reports_an_exclusion_that_outlasts_its_cause(monkeypatch, fault):
    end_exclusions = delays.end_exclusions
    monkeypatch.setattr(delays, "end_exclusions", lambda *x: end_exclusions(*x[:4], lambda _: True))
    simulation = ScriptedSimulation(7, link_offsets=(1, 2), walk=WalkSettings())
    if fault == "suspensions after a cut":
        for is_cut in (True, False):
            simulation.links.set_cut([simulation.links.endpoints[1][2]], is_cut)
    if fault == "link outages":
        for _ in range(15):
            for is_isolated, duration_s in ((True, 1.85), (False, 0.1)):
                simulation.set_isolated([1], is_isolated)
                simulation.loop.run_for(duration_s)
    else:
        suspend_repeatedly(simulation, 1, 15)
    with pytest.raises(ViolationError, match=r"P5: site 1 is excluded .* allow 0 s"):
        simulation.loop.run_for(40)


def test_checker_computes_the_length_of_an_exclusion(monkeypatch):
    monkeypatch.setattr(penalties, "DEBT_FACTOR", 64)
    with pytest.raises(ViolationError, match=r"P5: site 0 is excluded .* allow [1-9]"):
        fail_visits(2, visit_deadline_s=1)


def test_checker_reports_a_site_that_is_excluded_for_the_delays_of_another(monkeypatch):
    simulation = ScriptedSimulation(SITE_COUNT, walk=WalkSettings(visit_deadline_s=1))
    healthy = simulation.hosts[1].engine.context.holder
    monkeypatch.setattr(
        delays, "charge_delay", lambda walk, _, *x: penalties.charge_delay(walk, healthy, *x)
    )
    simulation.machines[0].is_trainer_hung = True
    with pytest.raises(ViolationError, match=r"P5: site 1 is excluded .* allow 0 s"):
        simulation.loop.run_for(30)

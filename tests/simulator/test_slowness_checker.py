"""Engines that starve a healthy site, or train on stale weights, are caught."""

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.visits import delays, early_turn
from parallax_walk.engine.visits.outcome import Outcome
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.checks.checker import check_ancestor
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.fault_times import FAULT_MEMORY_S
from parallax_walk.testbed.simulator.slowness import SlownessChecker
from parallax_walk.walk import slowdowns
from parallax_walk.walk.penalties import charge_delay
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation


def create_simulation(site_count, depth):
    privacy = PrivacySettings(enabled=False)
    return ScriptedSimulation(site_count, lookahead_depth=depth, privacy=privacy)


@pytest.mark.parametrize("other_fault", [None, "absent site", "slow link", "order"])
def test_healthy_site_that_always_passes(monkeypatch, other_fault):
    simulation = create_simulation(6, 2)
    if other_fault == "slow link":
        endpoint = simulation.links.endpoints[4][5]
        endpoint.declared_bytes_per_s = endpoint.peer.declared_bytes_per_s = 1
    elif other_fault == "absent site":
        simulation.stop_sites([5])
        simulation.loop.run_for(FAULT_MEMORY_S + 5)
    elif other_fault == "order":
        simulation.authority.set_lookahead_depth(3)
    expect_passes_to_be_reported(monkeypatch, simulation)


def test_healthy_site_that_always_passes_while_the_acceptors_rotate(monkeypatch):
    walk = WalkSettings(placement="route")
    simulation = ScriptedSimulation(9, lookahead_depth=2, walk=walk)
    assert len({record.acceptors for record in simulation.checker.chosen}) > 1
    expect_passes_to_be_reported(monkeypatch, simulation)


def test_unreachable_quorum_counts_with_its_declared_rates():
    simulation = ScriptedSimulation(6, link_mbit_s=100)
    simulation.stop_sites([3, 4, 5])
    assert simulation.links.get_widest_rate(0, set(simulation.sites), 4) == 100e6 / 8


def expect_passes_to_be_reported(monkeypatch, simulation):
    choose_outcome = early_turn.EarlyTurn.choose_outcome
    monkeypatch.setattr(
        early_turn.EarlyTurn,
        "choose_outcome",
        lambda turn, chain: (
            Outcome(Kind.PASS) if chain.tail.next_holder.site == 0 else choose_outcome(turn, chain)
        ),
    )
    with pytest.raises(ViolationError, match="the healthy site 0 passed 4 times"):
        simulation.loop.run_for(10)


@pytest.mark.parametrize(("depth", "is_link_cut"), [(0, False), (2, False), (2, True)])
def test_healthy_site_that_is_charged(monkeypatch, depth, is_link_cut):
    simulation = create_simulation(6, depth)
    if is_link_cut:
        simulation.links.set_cut([simulation.links.endpoints[0][1]], True)
        simulation.loop.run_for(10)
    holder = simulation.hosts[0].engine.context.holder
    monkeypatch.setattr(
        delays.DelayMeter,
        "charge_delays",
        lambda meter, walk, now_ms, has_failed: charge_delay(walk, holder, 1000, now_ms),
    )
    with pytest.raises(ViolationError, match="charges site 0 without a delay"):
        simulation.loop.run_for(2)


def test_all_sites_that_start_too_early(monkeypatch):
    monkeypatch.setattr(slowdowns, "get_start_distance", lambda *arguments: 6)
    monkeypatch.setattr(SlownessChecker, "_check_age", lambda *arguments: None)
    with pytest.raises(ViolationError, match=r"median planned age is 6\.0 times"):
        create_simulation(8, 1).loop.run_for(10)


def test_one_healthy_site_that_starts_too_early(monkeypatch):
    get_distance = slowdowns.get_start_distance
    monkeypatch.setattr(
        slowdowns,
        "get_start_distance",
        lambda state, site, *x: 6 if site == 3 else get_distance(state, site, *x),
    )
    with pytest.raises(ViolationError, match="the healthy site 3 has an age of"):
        create_simulation(8, 1).loop.run_for(10)


@expect_failure("under lookahead a version is named by a linear checksum")
def test_versions_have_cryptographic_hashes():
    simulation = create_simulation(6, 2)
    simulation.loop.run_for(4)
    versions = {record.staged for record in simulation.checker.chosen if record.staged.step}
    assert versions
    check_known_bug(not any(is_linear_hash(item.weights_hash) for item in versions))


def test_update_that_states_a_pass_which_the_ledger_lacks():
    records = create_simulation(6, 2).checker.chosen
    index = max(index for index, record in enumerate(records) if record.visit)
    visit = records[index].visit
    for pass_count in (0, 1):
        ancestor = replace(visit.ancestor, pass_count=pass_count)
        record = records[index].replace_fields(visit=replace(visit, ancestor=ancestor))
        assert len(list(check_ancestor(record, reversed(records[:index])))) == pass_count


def test_long_visit_is_no_delay_on_a_fast_clock():
    simulation = ScriptedSimulation(4, max_clock_drift=0.3)
    assert max(machine.clock_rate for machine in simulation.machines) > 1.1
    simulation.get_visit_s = lambda site: 25.0
    simulation.wait_for_saves(12, timeout_s=500)
    assert not simulation.list_excluded_sites()


def test_hung_visit_is_a_delay_although_lookahead_begins_during_it():
    simulation = create_simulation(4, 0)
    site = simulation.get_route()[2]
    simulation.machines[site].is_trainer_hung = True
    simulation.loop.run_for(3)
    simulation.authority.set_lookahead_depth(2)
    chosen = simulation.checker.chosen
    assert simulation.loop.run_until(lambda: any(x.kind is Kind.SKIP for x in chosen), 40)
    assert simulation.hosts[site].engine.context.manifest.training.lookahead_depth == 2

"""Sites whose anchor predates every retained ledger row, and sites whose key is revoked."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.messages import PreVoteRequest, Propose
from parallax_walk.protocol.messages import Commit, PromiseRequest
from parallax_walk.protocol.records import Ballot
from parallax_walk.status import PauseCause
from tests.engine.test_hidden_forks import HIDING_ELECTION_COUNT, delete_all_rows
from tests.simulator.scripted import ScriptedSimulation

STALE_SITE = 0


def create_simulation_with_stale_site():
    simulation = ScriptedSimulation(5)
    simulation.stop_sites([STALE_SITE])
    expire_history(simulation)
    simulation.start_site(STALE_SITE)
    simulation.loop.run_for(10)
    assert "has the ledger rows" in simulation.get_pause(STALE_SITE).reason
    return simulation


def expire_history(simulation, absent_sites=(STALE_SITE,)):
    others = simulation.list_others(absent_sites)
    for _ in range(HIDING_ELECTION_COUNT):
        simulation.stop_sites(others)
        simulation.start_sites(others)
        simulation.wait_for_saves(3)
    delete_all_rows(simulation, others)


def wipe_site(simulation, site):
    simulation.stop_sites([site])
    simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)


def wait_for_rejoin(simulation, site):
    replica = simulation.hosts[site].engine.replica
    assert simulation.loop.run_until(lambda: replica.has_rejoined, 30)


def test_empty_site_catches_up_although_a_stale_neighbor_connects_first():
    simulation, empty_site = create_simulation_with_stale_site(), 1
    others = simulation.list_others([STALE_SITE, empty_site])
    wipe_site(simulation, empty_site)
    simulation.set_isolated(others, True)
    simulation.start_site(empty_site)
    simulation.loop.run_for(3)
    reason = simulation.get_pause(empty_site).reason
    assert "neighbor and a majority" in reason and "s000 cannot catch up" in reason
    simulation.set_isolated(others, False)
    wait_for_rejoin(simulation, empty_site)


@pytest.mark.parametrize("seed", range(4))
def test_empty_site_ignores_an_isolated_neighbor_that_considers_itself_caught_up(seed):
    simulation, empty_site = ScriptedSimulation(5, seed), 1
    others = simulation.list_others([STALE_SITE, empty_site])
    simulation.set_isolated([STALE_SITE], True)
    expire_history(simulation)
    simulation.wait_for_saves(3)
    wipe_site(simulation, empty_site)
    simulation.set_isolated(others, True)
    simulation.set_isolated([STALE_SITE], False)
    simulation.start_site(empty_site)
    simulation.loop.run_for(10)
    assert simulation.get_status(STALE_SITE).is_caught_up
    assert simulation.get_status(empty_site).live_neighbors == ["s000"]
    simulation.set_isolated(others, False)
    wait_for_rejoin(simulation, empty_site)


@pytest.mark.parametrize("message_type", [Propose, Commit, PromiseRequest, PreVoteRequest])
def test_empty_site_ignores_the_messages_of_a_stale_holder(message_type):
    simulation, empty_site = create_simulation_with_stale_site(), 1
    stale = simulation.hosts[STALE_SITE].engine.replica
    message = {
        Propose: Propose(stale.latest, is_repeat=True),
        Commit: Commit(stale.committed),
        PromiseRequest: PromiseRequest(stale.committed, Ballot(9, STALE_SITE, 1), ()),
        PreVoteRequest: PreVoteRequest(1, stale.committed),
    }[message_type]
    wipe_site(simulation, empty_site)
    simulation.set_isolated([empty_site], True)
    simulation.start_site(empty_site)
    simulation.loop.run_for(1)
    simulation.hosts[empty_site].engine.context.network._dispatch(STALE_SITE, message)
    simulation.set_isolated([empty_site], False)
    wait_for_rejoin(simulation, empty_site)


def test_empty_site_that_awaits_a_majority_is_not_reported_as_required():
    simulation = ScriptedSimulation(5)
    simulation.stop_sites([2, 3, 4])
    wipe_site(simulation, 1)
    simulation.start_site(1)
    simulation.loop.run_for(1)
    assert simulation.expect_pause().sites == (2, 3, 4)


def test_walk_resumes_after_a_blackout_with_a_stale_acceptor():
    simulation = create_simulation_with_stale_site()
    anchor = simulation.hosts[STALE_SITE].engine.replica.anchor
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert simulation.hosts[STALE_SITE].engine.replica.anchor == anchor


def test_resumption_awaits_the_report_of_a_stale_site():
    simulation = create_simulation_with_stale_site()
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.list_others([STALE_SITE]))
    assert simulation.expect_pause().sites == (STALE_SITE,)
    simulation.start_site(STALE_SITE)
    simulation.expect_resumption()


def test_stale_acceptor_that_did_not_reboot_promises_like_any_member():
    simulation = create_simulation_with_stale_site()
    others = simulation.list_others([STALE_SITE])
    simulation.cut_power(others)
    simulation.start_sites(others)
    simulation.expect_resumption()
    assert "follow their status first" in simulation.get_pause(STALE_SITE).reason


def test_emptying_a_stale_acceptor_restores_the_quorum_as_the_status_says():
    simulation = create_simulation_with_stale_site()
    simulation.stop_sites([4])
    simulation.loop.run_for(15)
    pause = simulation.get_pause(1)
    assert (pause.cause, pause.sites) == (PauseCause.NO_QUORUM, (STALE_SITE, 4))
    assert "s000 cannot catch up" in pause.reason and "with an empty one" in pause.reason
    wipe_site(simulation, STALE_SITE)
    simulation.start_site(STALE_SITE)
    simulation.expect_resumption()


def test_stale_site_behind_a_stale_neighbor_leaves_the_route():
    simulation, absent_sites = ScriptedSimulation(7), (STALE_SITE, 1)
    simulation.set_isolated(absent_sites, True)
    expire_history(simulation, absent_sites)
    endpoints = [simulation.links.endpoints[STALE_SITE][site] for site in range(2, 7)]
    simulation.links.set_cut([*endpoints, *(item.peer for item in endpoints)], False)
    simulation.loop.run_for(30)
    assert simulation.get_status(1).reachable_count == 7
    assert "has the ledger rows" in simulation.get_pause(1).reason
    replica, epoch = simulation.hosts[1].engine.replica, simulation.checker.chosen[-1].epoch
    assert not simulation.loop.run_until(lambda: replica.is_caught_up, 15)
    assert simulation.checker.chosen[-1].epoch == epoch
    for site in absent_sites:
        wipe_site(simulation, site)
        simulation.start_site(site)
        wait_for_rejoin(simulation, site)


def test_revoked_site_reports_its_revocation():
    simulation = ScriptedSimulation(5)
    revoked_keys = (simulation.manifest.sites[0].public_keys[-1],)
    simulation.set_isolated([0], True)
    simulation.sign_manifest(
        replace(simulation.manifest, serial=2, revoked_public_keys=revoked_keys)
    )
    simulation.install_newest_manifest(0)
    simulation.loop.run_for(10)
    assert simulation.hosts[0].engine.context.manifest.revoked_public_keys == revoked_keys
    status = simulation.get_status(0)
    assert "revoked" in status.pause_reason and status.required_sites == []

    simulation.install_newest_manifest(1)
    simulation.loop.run_for(3)
    simulation.stop_sites([4])
    simulation.loop.run_for(10)
    assert "s000 can return only with a new key" in simulation.get_pause(1).reason


def test_site_at_a_retired_index_asks_for_a_restart():
    simulation = ScriptedSimulation(5)
    simulation.set_isolated([0], True)
    moved, *others = simulation.manifest.sites
    sites = (replace(moved, site_id="retired-index-0", removed=True), *others, moved)
    simulation.hosts[0].engine.context.set_manifest(replace(simulation.manifest, sites=sites))
    assert simulation.get_pause(0).reason.endswith("a new index; restart its node")

"""Sites whose anchor predates every retained ledger row, and sites whose key is revoked."""

import pytest
from msgspec.structs import replace

from tests.engine.test_hidden_forks import HIDING_ELECTION_COUNT, delete_all_rows
from tests.simulator.scripted import ScriptedSimulation

STALE_SITE = 0


def create_simulation_with_stale_site():
    simulation = ScriptedSimulation(5)
    others = simulation.list_others([STALE_SITE])
    simulation.stop_sites([STALE_SITE])
    for _ in range(HIDING_ELECTION_COUNT):
        simulation.stop_sites(others)
        simulation.start_sites(others)
        simulation.wait_for_saves(3)
    delete_all_rows(simulation, others)
    simulation.start_site(STALE_SITE)
    simulation.loop.run_for(10)
    if "has the ledger rows" not in simulation.get_pause(STALE_SITE).reason:
        pytest.fail("STALE_SITE does not report missing ledger rows")
    return simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an empty site adopts the first certificate it gets"
)
def test_empty_site_catches_up_although_a_stale_neighbor_connects_first():
    simulation, empty_site = create_simulation_with_stale_site(), 1
    others = simulation.list_others([STALE_SITE, empty_site])
    simulation.stop_sites([empty_site])
    simulation.machines[empty_site].wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.set_isolated(others, True)
    simulation.start_site(empty_site)
    simulation.loop.run_for(3)
    simulation.set_isolated(others, False)
    replica = simulation.hosts[empty_site].engine.replica
    assert simulation.loop.run_until(lambda: replica.is_caught_up, 30)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a resumption awaits a site that cannot catch up"
)
def test_walk_resumes_after_a_blackout_with_a_stale_acceptor():
    simulation = create_simulation_with_stale_site()
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="get_pause ignores revoked_public_keys"
)
def test_revoked_site_reports_its_revocation():
    simulation = ScriptedSimulation(5)
    revoked_keys = (simulation.manifest.sites[0].public_keys[-1],)
    simulation.set_isolated([0], True)
    simulation.sign_manifest(
        replace(simulation.manifest, serial=2, revoked_public_keys=revoked_keys)
    )
    simulation.install_newest_manifest(0)
    simulation.loop.run_for(10)
    if simulation.hosts[0].engine.context.manifest.revoked_public_keys != revoked_keys:
        pytest.fail("site 0 did not install manifest 2")
    assert "revoked" in simulation.get_status(0).pause_reason

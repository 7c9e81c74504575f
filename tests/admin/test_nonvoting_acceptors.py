"""`push` counts only the acceptors that can vote."""

from functools import reduce
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.distribution import check_push_safety
from parallax_walk.errors import ConfigurationError
from parallax_walk.node import backend
from tests.admin.consortia import create_consortium
from tests.admin.test_distribution import RUNNING, list_sites
from tests.simulator.scripted import ScriptedSimulation


@pytest.fixture
def current(tmp_path):
    return create_consortium(tmp_path, site_count=12).load_manifest()


def check_push(current, manifest, nonvoting_ids, status=RUNNING):
    sites = [replace(site, can_vote=site.site_id not in nonvoting_ids) for site in list_sites()]
    check_push_safety(current, manifest, status, sites)


def test_removal_waits_until_rebooted_acceptors_vote_again(monkeypatch):
    monkeypatch.setattr(backend, "CertificateMonitor", Mock())
    simulation = ScriptedSimulation(7)
    monkeypatch.setattr(simulation, "get_visit_s", lambda site: 20.0)
    simulation.loop.run_for(3)
    anchor, current = simulation.checker.chosen[-1], simulation.manifest
    host = simulation.hosts[anchor.next_holder.site]
    node = backend.SiteBackend(host.engine, host, Mock())
    others = simulation.list_others([anchor.next_holder.site])
    manifest = reduce(changes.remove_site, map(simulation.get_site_id, others[2:4]), current)
    simulation.cut_power(others[:2])
    simulation.start_sites(others[:2])
    simulation.loop.run_for(10)
    status = simulation.get_status(anchor.next_holder.site)
    assert (status.slot, status.reachable_count) == (anchor.slot, 7)
    with pytest.raises(ConfigurationError, match=r"can lose only 1 .* cannot vote"):
        check_push_safety(current, manifest, status, node.list_sites())
    simulation.wait_for_saves(1)
    check_push_safety(current, manifest, status, node.list_sites())


def test_nonvoting_acceptor_can_be_removed_without_a_spare_one(current):
    check_push(current, changes.remove_site(current, "s0"), {"s0", "s1", "s2"})
    with pytest.raises(ConfigurationError, match=r"only 0 .* s0, s1, s2 are reachable but cannot"):
        check_push(current, changes.remove_site(current, "s3"), {"s0", "s1", "s2"})


def test_removal_needs_a_voting_quorum_except_in_a_recovery(current):
    nonvoting_ids = {"s0", "s1", "s2", "s3"}
    with pytest.raises(ConfigurationError, match="only 3 acceptors can vote"):
        check_push(current, changes.remove_site(current, "s0"), nonvoting_ids)
    check_push(current, replace(current, name="other"), nonvoting_ids)
    fenced = replace(current, generation=1)
    check_push(fenced, changes.remove_site(fenced, "s0"), nonvoting_ids)


def test_replaced_keys_count_against_the_voting_acceptors(current):
    manifest = current
    for index in (5, 6):
        manifest = changes.append_public_key(manifest, f"s{index}", bytes([index]) * 32)
    check_push(current, manifest, {"s0"})
    with pytest.raises(ConfigurationError, match=r"keys of s5, s6, .* can lose only 1"):
        check_push(current, manifest, {"s0", "s1"})


def test_push_that_ends_a_manifest_conflict_does_not_wait_for_rebooted_acceptors(current):
    status = SimpleNamespace(**vars(RUNNING) | {"has_manifest_conflict": True})
    nonvoting_ids = {"s0", "s1", "s2", "s3"}
    check_push(current, changes.remove_site(current, "s4"), nonvoting_ids, status)
    manifest = reduce(changes.remove_site, ("s3", "s4", "s5", "s6"), current)
    with pytest.raises(ConfigurationError, match="can lose only 3"):
        check_push(current, manifest, nonvoting_ids, status)

"""Retained, leased, withdrawn and rolled-back versions, on the engine that ships."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.versions import release_version, retain_version, withdraw_version
from parallax_walk.config.governance import VersionOrder
from parallax_walk.engine.reporting import list_version_statuses
from parallax_walk.engine.versions import publisher, read_leases
from parallax_walk.errors import ReadRefusedError
from parallax_walk.protocol.versions import Version, record_rollback
from tests.simulator.test_versions import VersionSimulation


class GovernedSimulation(VersionSimulation):
    def push_manifest(self, manifest):
        self.authority._push_manifest(manifest)
        # The authority's random site may be stopped.
        self.install_newest_manifest(0)
        self.loop.run_for(5)

    def push_order(self, edit_manifest, version):
        order = VersionOrder(version.step, version.weights_hash, "study")
        self.push_manifest(edit_manifest(self.manifest, order))

    def pause_walk(self):
        resume_walk = self.authority.pause_walk()
        self.loop.run_for(8)
        return resume_walk

    def roll_back(self, version):
        self.order_rollback(version)
        self.loop.run_for(8)

    def get_archive(self, site):
        return self.hosts[site].engine.publisher.archive

    def list_storing_sites(self, version):
        return [site for site in self.sites if version.step in self.list_steps(site)]

    def get_best_hash(self):
        statuses = [list_version_statuses(self.hosts[site].engine) for site in self.sites]
        hashes = [item.weights_hash for items in statuses for item in items if item.is_best]
        assert hashes == hashes[:1] * len(self.sites)
        return bytes.fromhex(hashes[0])

    def read_version(self, site, min_step):
        results = []
        self.hosts[site].engine.reads.resolve_version(min_step, results.append)
        self.wait_until(lambda: results)
        return results[0]


@pytest.fixture
def simulation(monkeypatch):
    """Only step 0 is a checkpoint, so that no other version stays by chance."""
    select_versions = "parallax_walk.engine.versions.retention.MAX_CHECKPOINT_COUNT"
    monkeypatch.setattr(select_versions, 1)
    simulation = GovernedSimulation(monkeypatch, 5, lambda step, site: 4 - step / 100)
    simulation.wait_until(lambda: len(simulation.list_steps(0)) > 3)
    return simulation


def test_retained_version_spreads_from_one_site_and_stays_until_its_release(simulation):
    version = simulation.get_archive(0).list_published()[-1]
    simulation.get_archive(0).leases.renew_lease(version.step)
    simulation.loop.run_for(1)
    simulation.wait_until(lambda: simulation.list_storing_sites(version) == [0])
    simulation.pause_walk()
    simulation.push_order(retain_version, version)
    for step in range(read_leases.MAX_LEASE_COUNT):
        simulation.get_archive(0).leases.renew_lease(10**6 + step)
    simulation.loop.run_for(10)
    assert simulation.list_storing_sites(version) == simulation.sites
    statuses = list_version_statuses(simulation.hosts[3].engine)
    assert [item.step for item in statuses if item.retention_reason == "study"] == [version.step]
    simulation.push_manifest(release_version(simulation.manifest, version.step))
    simulation.wait_until(lambda: not simulation.list_storing_sites(version))


def test_lease_survives_a_restart_and_expires(simulation, monkeypatch):
    version = simulation.get_archive(0).list_published()[-1]
    simulation.get_archive(0).leases.renew_lease(version.step)
    simulation.loop.run_for(1)
    simulation.wait_until(lambda: simulation.list_storing_sites(version) == [0])
    simulation.pause_walk()
    monkeypatch.setattr(read_leases, "LEASE_DURATION_S", 30)
    simulation.stop_sites([0])
    simulation.start_sites([0])
    simulation.loop.run_for(20)
    assert simulation.list_storing_sites(version) == [0]
    simulation.loop.run_for(20)
    assert simulation.list_storing_sites(version) == []


def test_status_names_a_retained_version_that_no_site_has(simulation):
    simulation.push_order(retain_version, Version(1, bytes(32), 0))
    assert "lacks the retained steps [1]" in simulation.get_status(0).publication_notice


@pytest.mark.parametrize("rolls_back", [False, True])
def test_withdrawn_newest_version_is_not_served_and_no_reader_goes_back(simulation, rolls_back):
    resume_walk = simulation.pause_walk()
    *_, previous, version = simulation.get_archive(0).list_published()
    assert simulation.get_best_hash() == version.weights_hash
    simulation.stop_sites([4])
    simulation.push_order(withdraw_version, version)
    simulation.start_sites([4])
    for site, min_step in [(4, version.step), (4, None), (0, version.step), (0, None)]:
        result = simulation.read_version(site, min_step)
        assert isinstance(result, ReadRefusedError)
    assert "is withdrawn" in str(result)
    assert "rollback" in simulation.get_status(0).publication_notice
    assert simulation.read_version(0, previous.step) == previous
    assert simulation.get_best_hash() == simulation.head.review.best.weights_hash
    assert simulation.head.review.best == previous
    if rolls_back:
        simulation.roll_back(previous)
    else:
        resume_walk()
        simulation.wait_until(lambda: simulation.head.review.best.step > version.step)
    assert simulation.read_version(4, version.step).step > version.step
    assert simulation.list_storing_sites(version) == []
    weights = simulation.hosts[0].engine.weights
    simulation.wait_until(lambda: rolls_back or not weights.has_snapshot(version.weights_hash))


def test_withdrawal_covers_the_same_weights_under_a_later_step(simulation):
    simulation.pause_walk()
    version = simulation.get_archive(0).list_published()[-2]
    simulation.roll_back(version)
    assert simulation.list_storing_sites(simulation.head.published) == simulation.sites
    simulation.push_order(withdraw_version, version)
    assert simulation.list_storing_sites(simulation.head.published) == []
    assert simulation.get_best_hash() != version.weights_hash


@pytest.mark.parametrize("target_index", [0, -2])
def test_rolled_back_version_is_not_best_until_the_rollback_is_undone(simulation, target_index):
    simulation.pause_walk()
    best = simulation.head.review.best
    target = simulation.get_archive(0).list_published()[target_index]
    assert target.step < best.step
    simulation.roll_back(target)
    simulation.push_manifest(replace(simulation.manifest, rollback=None))
    assert simulation.get_best_hash() == target.weights_hash
    simulation.roll_back(best)
    assert simulation.get_best_hash() == best.weights_hash


def test_best_that_release_0_5_0_kept_through_a_rollback_is_replaced(simulation, monkeypatch):
    monkeypatch.setattr(
        publisher,
        "record_rollback",
        lambda review, *arguments: replace(record_rollback(review, *arguments), best=review.best),
    )
    simulation.pause_walk()
    target = simulation.get_archive(0).list_published()[-2]
    simulation.roll_back(target)
    assert simulation.get_best_hash() == target.weights_hash


def test_status_names_the_wait_for_the_leases_of_replaced_acceptors(simulation, monkeypatch):
    assert simulation.get_status(0).publication_notice is None
    monkeypatch.setattr("parallax_walk.protocol.leases.may_publish", lambda *_: False)
    assert "read leases" in simulation.get_status(0).publication_notice

"""A withdrawal follows the values, under every step and hash."""

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.identity import compute_values_hash
from parallax_walk.admin.versions import retain_version, withdraw_version
from parallax_walk.config.governance import VersionOrder
from parallax_walk.engine.messages import ManifestUpdate
from parallax_walk.errors import ConfigurationError, ReadRefusedError
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.versions import HoldCause
from tests.evaluation.governed_simulation import TensorSimulation, export_tensors


@pytest.fixture(params=[0, 3], ids=["paged_hashes", "linear_hashes"])
def simulation(request, monkeypatch):
    return TensorSimulation(monkeypatch, lookahead_depth=request.param)


def get_newest(simulation):
    version = simulation.get_archive(0).list_published()[-1]
    return version, simulation.read_weights(0, version)


def list_serving_sites(simulation, weights):
    tensors, sites = export_tensors(weights), simulation.sites
    return [site for site in sites if tensors in simulation.list_served_tensors(site).values()]


def count_rollbacks(simulation):
    return sum(record.kind is Kind.ROLLBACK for record in simulation.checker.chosen)


@pytest.mark.parametrize("is_original_deleted", [False, True])
def test_withdrawal_of_the_original_covers_its_import(simulation, is_original_deleted):
    original, weights = get_newest(simulation)
    if is_original_deleted:
        simulation.wait_for_deletion(original)
    simulation.pause_walk()
    copy = simulation.import_weights(weights)
    assert copy.weights_hash != original.weights_hash
    assert list_serving_sites(simulation, weights) == simulation.sites
    simulation.push_order(withdraw_version, original)
    assert list_serving_sites(simulation, weights) == []
    assert isinstance(simulation.read_version(1, None), ReadRefusedError)
    simulation.wipe_sites([3])
    simulation.stop_sites([4])
    simulation.start_sites([3, 4])
    for _ in range(40):
        simulation.loop.run_for(0.25)
        assert list_serving_sites(simulation, weights) == []
    for site in simulation.sites:
        assert simulation.list_withdrawn_steps(site) == [original.step, copy.step]


def test_withdrawal_of_an_import_covers_an_original_that_one_site_keeps(simulation):
    original, weights = get_newest(simulation)
    simulation.get_archive(0).leases.renew_lease(original.step)
    simulation.wait_for_deletion(original, kept_sites=[0])
    resume_walk = simulation.pause_walk()
    copy = simulation.import_weights(weights)
    resume_walk()
    simulation.wait_for_deletion(copy)
    simulation.push_order(withdraw_version, copy)
    assert list_serving_sites(simulation, weights) == []
    assert export_tensors(weights) not in simulation.list_stored_tensors(0).values()


def test_withdrawal_of_an_import_that_no_site_has_read_covers_the_original(simulation):
    """Release 0.6.0 can have deleted the import's file."""
    original, weights = get_newest(simulation)
    simulation.push_order(retain_version, original)
    copy = replace(original, step=simulation.head.staged.step + 10**6)
    copy = replace(copy, weights_hash=compute_values_hash(weights))
    simulation.push_order(withdraw_version, copy)
    assert list_serving_sites(simulation, weights) == []
    simulation.wait_for_publication()
    assert simulation.read_version(0, None).step > original.step


def test_import_of_withdrawn_values_is_refused_and_the_walk_continues(simulation):
    original, weights = get_newest(simulation)
    simulation.wait_for_deletion(original)
    simulation.push_order(withdraw_version, original)
    imported = simulation.order_import(weights)
    with pytest.raises(ConfigurationError, match=f"withdrawn as step {original.step}"):
        simulation.upload_weights(2, imported)
    simulation.wait_for_saves(10)
    assert count_rollbacks(simulation) == 0


def test_withdrawal_ends_the_wait_for_the_upload_of_its_values(simulation):
    version, weights = get_newest(simulation)
    simulation.order_import(weights)
    simulation.push_order(withdraw_version, version)
    simulation.wait_for_saves(10)
    assert count_rollbacks(simulation) == 0


def test_upload_that_skips_the_check_is_not_committed(simulation):
    original, weights = get_newest(simulation)
    simulation.wait_for_deletion(original)
    simulation.push_order(withdraw_version, original)
    imported = simulation.order_import(weights)
    simulation.get_archive(simulation.head.next_holder.site).store_weights(imported)
    simulation.wait_for_saves(10)
    assert count_rollbacks(simulation) == 0


def test_import_that_is_withdrawn_during_its_evaluation_is_held(simulation, monkeypatch):
    original, weights = get_newest(simulation)
    simulation.wait_for_publication()
    simulation.pause_walk()
    published = simulation.head.published
    for host in simulation.hosts.values():
        monkeypatch.setattr(host.evaluator, "start_evaluation", lambda *_: None)
    simulation.upload_weights(0, simulation.order_import(weights))
    simulation.push_order(withdraw_version, original)
    assert simulation.head.review.held[-1].cause == HoldCause.WITHDRAWN
    assert simulation.read_version(1, None) == published


def test_rollback_that_a_manifest_orders_beside_the_withdrawal_is_void(simulation):
    """Release 0.6.0 signs such a manifest."""
    version, _ = get_newest(simulation)
    orders = (VersionOrder(version.step, version.weights_hash),)
    serial = simulation.manifest.serial + 1
    simulation.sign_manifest(replace(simulation.manifest, withdrawn_versions=orders, serial=serial))
    simulation.order_rollback(version)
    simulation.wait_for_saves(20)
    assert count_rollbacks(simulation) == 0


def test_step_of_a_rollback_is_withdrawn_after_sites_have_dropped_it(simulation):
    version, weights = get_newest(simulation)
    simulation.get_archive(0).leases.renew_lease(version.step)
    resume_walk = simulation.pause_walk()
    simulation.roll_back(version)
    copy = simulation.head.published
    resume_walk()
    simulation.wait_for_deletion(copy)
    simulation.push_order(withdraw_version, version)
    simulation.loop.run_for(5)
    for site in simulation.sites:
        assert simulation.list_withdrawn_steps(site) == [version.step, copy.step]
        assert export_tensors(weights) not in simulation.list_stored_tensors(site).values()


def test_discarded_best_is_deleted_once_it_is_withdrawn(simulation):
    resume_walk = simulation.pause_walk()
    best = simulation.head.review.best
    tensors = export_tensors(simulation.read_weights(0, best))
    simulation.roll_back(simulation.get_archive(0).list_published()[1])
    assert simulation.head.review.rolled_back_best == best
    simulation.push_order(withdraw_version, best)
    resume_walk()
    # They were the token's weights, so a log of diffs can start from them until its next snapshot.
    simulation.wait_until(
        lambda: all(tensors not in simulation.list_stored_tensors(s).values() for s in range(5))
    )


def test_withdrawal_with_a_mistyped_hash_applies_to_its_step(simulation):
    version, weights = get_newest(simulation)
    simulation.push_order(retain_version, version)
    simulation.push_order(withdraw_version, replace(version, weights_hash=bytes(32)))
    simulation.wait_for_saves(10)
    assert list_serving_sites(simulation, weights) == []
    assert simulation.get_status(0).publication_notice is None


def test_withdrawal_of_an_import_of_step_0_spares_the_base_model(simulation):
    simulation.pause_walk()
    base = simulation.manifest.genesis.published
    copy = simulation.import_weights(simulation.read_weights(0, base))
    simulation.push_order(withdraw_version, copy)
    assert simulation.list_storing_sites(copy) == []
    assert simulation.list_storing_sites(base) == simulation.sites


def test_restarted_site_waits_for_the_manifest_that_its_neighbor_announces(monkeypatch):
    simulation = TensorSimulation(monkeypatch)
    simulation.pause_walk()
    version = simulation.get_archive(0).list_published()[-2]
    simulation.stop_sites(simulation.sites[1:])
    simulation.push_order(withdraw_version, version)
    network = simulation.hosts[0].engine.context.network
    send_to_neighbors = network.send_to_neighbors

    def drop_manifests(neighbors, message):
        if not isinstance(message, ManifestUpdate):
            send_to_neighbors(neighbors, message)

    monkeypatch.setattr(network, "send_to_neighbors", drop_manifests)
    simulation.start_sites([4])
    simulation.loop.run_for(10)
    assert simulation.get_status(4).manifest_serial < simulation.manifest.serial
    assert "has not received" in str(simulation.read_version(4, version.step))

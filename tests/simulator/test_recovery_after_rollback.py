"""What a recovery serves if its weights descend from a rollback whose record was lost."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import order_rollback
from parallax_walk.engine.versions.publisher import get_version_fields
from parallax_walk.engine.versions.review import get_review
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_surviving_weights import get_saved_step, restore_all_sites


@pytest.fixture
def simulation():
    return create_restored_simulation(target_index=0)


def create_restored_simulation(target_index):
    simulation = ScriptedSimulation(3)
    simulation.wait_for_saves(20)
    backups, manifest = simulation.create_backups(), simulation.manifest
    target = simulation.hosts[0].engine.publisher.list_published()[target_index]
    simulation.authority._push_manifest(order_rollback(manifest, target))
    simulation.wait_for_saves(10)
    for backup, current in zip(backups, simulation.create_backups(), strict=True):
        backup.blobs |= current.blobs
    restore_all_sites(simulation, backups)
    return simulation


def test_recovery_does_not_serve_a_version_that_its_weights_rolled_back(simulation):
    saved_step, genesis = get_saved_step(simulation), simulation.manifest.genesis
    versions = simulation.hosts[0].engine.publisher.list_published()
    assert versions[-1].weights_hash != genesis.weights_hash
    record = simulation.run_recover().entry.record
    assert record.published.weights_hash == genesis.weights_hash
    assert record.recovery.source_step >= saved_step
    assert set(versions) <= set(record.recovery.versions)
    simulation.wait_for_saves(30)
    assert simulation.checker.chosen[-1].published.step > record.published.step


def test_recovery_does_not_compare_versions_with_one_that_was_rolled_back(simulation):
    assert simulation.run_recover().entry.record.review.baseline is None


def test_next_recovery_does_not_serve_the_rolled_back_version_either(simulation):
    simulation.authority.pause_walk()
    first = simulation.run_recover().entry.record
    for host in simulation.hosts.values():
        host.engine.publisher.choose_versions = lambda parent, _: get_version_fields(parent)
    simulation.loop.run_for(5)
    assert simulation.checker.chosen[-1].published == first.published
    restore_all_sites(simulation, simulation.create_backups())
    second = simulation.run_recover().entry.record
    assert second.published.weights_hash == first.published.weights_hash
    assert second.review.baseline is None


def test_returning_loss_source_does_not_restore_a_rolled_back_baseline():
    simulation = create_restored_simulation(target_index=1)
    record, manifest = simulation.run_recover().entry.record, simulation.manifest
    pinned_review = get_review(replace(manifest, evaluation_texts=("a",)), record)
    pinned_review = replace(pinned_review, best=record.published)
    assert record.review.best.weights_hash == record.published.weights_hash
    review = get_review(manifest, record.replace_fields(review=pinned_review))
    assert review.baseline.weights_hash == record.published.weights_hash

"""A recovery from older backups, followed by one from newer backups of the same generation."""

import pytest

from parallax_walk.admin.changes import order_rollback
from parallax_walk.protocol.records import Kind
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_surviving_weights import restore_all_sites


def run_two_recoveries(has_rollback):
    """Return the simulation, the newer backups' last record, and the second recovery record."""
    simulation = ScriptedSimulation(3)
    simulation.wait_for_saves(10)
    older_backups, manifest = simulation.create_backups(), simulation.manifest
    if has_rollback:
        simulation.authority._push_manifest(order_rollback(manifest, manifest.genesis.published))
    simulation.wait_for_saves(80)
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(15)
    newer_backups, last = simulation.create_backups(), simulation.checker.chosen[-1]
    restore_all_sites(simulation, older_backups)
    simulation.run_recover()
    simulation.loop.run_for(5)
    restore_all_sites(simulation, newer_backups)
    simulation.install_newest_manifest()
    simulation.loop.run_for(5)
    record = simulation.run_recover().entry.record
    assert record.weights_hash == last.weights_hash
    simulation.loop.run_for(2)
    resume_walk()
    return simulation, last, record


@pytest.fixture(scope="module")
def recoveries():
    return run_two_recoveries(has_rollback=False)


def test_rollback_between_the_backups_is_not_repeated():
    simulation, last, record = run_two_recoveries(has_rollback=True)
    simulation.wait_for_saves(5)
    later_records = simulation.checker.history.newest.records[record.slot :]
    assert Kind.ROLLBACK not in {item.kind for item in later_records}
    assert record.published.weights_hash == last.published.weights_hash


def test_publication_does_not_wait_for_the_time_between_the_backups(recoveries):
    simulation, _, record = recoveries
    simulation.wait_for_saves(15)
    assert simulation.checker.chosen[-1].staged.step > record.step


def test_best_version_is_that_of_the_newer_backups(recoveries):
    _, last, record = recoveries
    best, expected = record.review.best, last.review.best
    # A review keeps its best version against one that is better only within the error.
    assert 0 <= expected.held_out_loss - best.held_out_loss <= 2 * best.loss_error
    assert best.step >= expected.step

"""What a recovery serves if its weights descend from a rollback whose record was lost."""

import pytest

from parallax_walk.admin.changes import order_rollback
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_surviving_weights import restore_all_sites


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the surviving ledger ends before the rollback"
)
def test_recovery_does_not_serve_a_version_that_its_weights_rolled_back():
    simulation = ScriptedSimulation(3)
    simulation.wait_for_saves(20)
    backups, manifest = simulation.create_backups(), simulation.manifest
    abandoned_hashes = {record.published.weights_hash for record in simulation.checker.chosen}
    abandoned_hashes.discard(manifest.genesis.weights_hash)
    simulation.authority._push_manifest(order_rollback(manifest, manifest.genesis.published))
    simulation.wait_for_saves(10)
    for backup, current in zip(backups, simulation.create_backups(), strict=True):
        backup.blobs |= current.blobs
    restore_all_sites(simulation, backups)
    record = simulation.run_recover().entry.record
    assert record.published.weights_hash not in abandoned_hashes

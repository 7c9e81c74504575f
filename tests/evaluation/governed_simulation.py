"""A simulation in which the authority's orders are checked against the values that sites hold."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.versions.governance import list_withdrawn_steps
from parallax_walk.protocol.steps import STEPS_PER_SECOND
from parallax_walk.protocol.versions import RunStart, Version
from parallax_walk.storage.layout import find_snapshot_name, parse_blob_name
from parallax_walk.testbed.simulator import simulation, trainer
from tests.evaluation.test_version_governance import GovernedSimulation

# Like the grid of a real consortium, it is not a float32.
GRID_STEP = 0.003


def export_tensors(weights):
    return (weights.values.astype(np.float32) * np.float32(weights.grid_step)).tobytes()


def compute_falling_loss(step, site):
    return 4 - step % STEPS_PER_SECOND / 1000


class TensorSimulation(GovernedSimulation):
    """Only step 0 is a checkpoint, so that no other version stays by chance."""

    def __init__(self, monkeypatch, get_loss=compute_falling_loss, **options):
        monkeypatch.setattr("parallax_walk.engine.versions.retention.MAX_CHECKPOINT_COUNT", 1)
        for module in (simulation, trainer):
            monkeypatch.setattr(module, "Weights", partial(Weights, grid_step=GRID_STEP))
        super().__init__(monkeypatch, 5, get_loss, **options)
        self.wait_until(lambda: len(self.list_steps(0)) > 3)

    def read_weights(self, site, version):
        disk = self.machines[site].disk
        name = find_snapshot_name(disk.list_blobs(), version.weights_hash)
        return decode_weights(disk.read_blob(name), None)

    def list_served_tensors(self, site):
        """Return the tensors that `site` would export, by step."""
        versions = self.get_archive(site).list_published()
        return {item.step: export_tensors(self.read_weights(site, item)) for item in versions}

    def list_stored_tensors(self, site):
        """Return the tensors of the snapshots on the disk of `site`, by hash."""
        disk = self.machines[site].disk
        names = {name: parsed for name in disk.list_blobs() if (parsed := parse_blob_name(name))}
        return {
            weights_hash: export_tensors(decode_weights(disk.read_blob(name), None))
            for name, (weights_hash, base_hash) in names.items()
            if base_hash is None
        }

    def list_withdrawn_steps(self, site):
        return list_withdrawn_steps(self.get_archive(site).get_manifest(), self.head.published)

    def order_import(self, weights):
        """Order the export of `weights`, and return the weights that its import gives."""
        imported = Weights(weights.values, float(np.float32(weights.grid_step)))
        self.checker.history.newest._weights[imported.weights_hash] = imported
        run = RunStart(self.manifest.run.run_id)
        self.order_rollback(Version(0, imported.weights_hash, 0, run=run), is_import=True)
        self.loop.run_for(3)
        return imported

    def upload_weights(self, site, weights, duration_s=10):
        archive = self.get_archive(site)
        self.wait_until(lambda: archive.check_import(weights))
        archive.store_weights(weights)
        self.loop.run_for(duration_s)

    def import_weights(self, weights):
        """Return the published version of the import, in a paused walk."""
        imported = self.order_import(weights)
        self.upload_weights(0, imported)
        assert self.head.published.weights_hash == imported.weights_hash
        return self.head.published

    def wait_for_deletion(self, version, kept_sites=()):
        self.wait_until(lambda: self.list_storing_sites(version) == list(kept_sites))
        self.loop.run_for(5)

    def pin_texts(self, texts):
        self.push_manifest(replace(self.manifest, evaluation_texts=texts))

    def wait_for_run(self):
        self.wait_until(lambda: self.head.run.run_id == self.manifest.run.run_id)

    def restore_databases(self, backups):
        """Copy `backups` over the state directories, whose newer weight files remain."""
        self.stop_sites(self.sites)
        disks = [machine.disk for machine in self.machines]
        files = [{name: disk.read_blob(name) for name in disk.list_blobs()} for disk in disks]
        self.restore_sites(self.sites, backups, "file_copy")
        for machine, blobs in zip(self.machines, files, strict=True):
            for name, blob in blobs.items():
                machine.disk.write_blob(name, blob)
            machine.disk.sync()
        self.start_sites(self.sites)
        self.loop.run_for(10)

"""Random orders, pins, restores and recoveries. The checks compare tensors, and no hashes."""

import random
from contextlib import nullcontext
from typing import NamedTuple

import pytest

from parallax_walk.adapter.weights import Weights
from parallax_walk.admin import changes
from parallax_walk.admin.versions import release_version, retain_version, withdraw_version
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.versions import Version
from tests.evaluation.governed_simulation import TensorSimulation, export_tensors

ACTION_COUNT = 12


class Export(NamedTuple):
    version: Version
    weights: Weights

    @property
    def tensors(self):
        return export_tensors(self.weights)


class Model:
    """What the documentation promises after the actions so far."""

    def __init__(self, simulation, seed):
        self.simulation, self.random = simulation, random.Random(seed)
        self.exports, self.retained, self.pinned, self.withdrawn = [], {}, [], set()
        self.run_bests = []
        self.save_backups()

    def save_backups(self):
        self.backups = self.simulation.create_backups()
        self.backup_promises = list(self.pinned), list(self.run_bests)

    def export_version(self, site=0):
        """Prefer copies, under which the mistakes hide."""
        versions = [v for v in self.simulation.get_archive(site).list_published() if v.update_count]
        if not versions:
            self.simulation.wait_for_publication()
            self.simulation.loop.run_for(2)
            return self.export_version(site)
        exports = [Export(item, self.simulation.read_weights(site, item)) for item in versions]
        known = {item.tensors for item in self.exports}
        weights = [5 if item.tensors in known else 1 for item in exports]
        self.exports += self.random.choices(exports, weights)
        return self.exports[-1]

    def publish_versions(self):
        for _ in range(self.random.randint(1, 6)):
            self.simulation.wait_for_publication()

    def pin_version(self):
        site = self.random.choice(self.simulation.sites)
        export = self.export_version(site)
        self.simulation.get_archive(site).leases.renew_lease(export.version.step)
        self.pinned.append((site, export))
        return export

    def retain_version(self):
        export = self.pin_version()
        self.simulation.push_order(retain_version, export.version)
        self.retained[export.version.step] = export

    def release_version(self):
        if steps := [item.step for item in self.simulation.manifest.retained_versions]:
            step = self.random.choice(steps)
            self.simulation.push_manifest(release_version(self.simulation.manifest, step))
            del self.retained[step]

    def roll_back(self):
        simulation, version = self.simulation, self.pin_version().version
        if version.run.run_id == simulation.manifest.run.run_id:
            simulation.push_manifest(changes.order_rollback(simulation.manifest, version))

    def import_export(self):
        self.export_version()
        simulation, export = self.simulation, self.random.choice(self.exports)
        if export.version.run.run_id != simulation.manifest.run.run_id:
            return
        imported = simulation.order_import(export.weights)
        is_withdrawn = export.tensors in self.withdrawn
        with pytest.raises(ConfigurationError) if is_withdrawn else nullcontext():
            simulation.upload_weights(self.random.choice(simulation.sites), imported, 2)

    def withdraw_version(self):
        self.export_version()
        export = self.random.choice(self.exports[-4:])
        self.simulation.push_order(withdraw_version, export.version)
        self.withdrawn.add(export.tensors)

    def start_run(self):
        simulation = self.simulation
        simulation.authority.start_run(16)
        simulation.wait_for_run()
        records = (r for r in reversed(simulation.checker.chosen) if r.run != simulation.head.run)
        if (best := next(records).review.best) and best.step:
            weights = simulation.checker.history.newest._weights[best.weights_hash]
            self.run_bests = [*self.run_bests[-1:], Export(best, weights)]

    def wipe_site(self):
        site = self.random.choice(self.simulation.sites)
        self.simulation.wipe_sites([site])
        self.simulation.start_sites([site])
        self.pinned = [item for item in self.pinned if item[0] != site]
        self.simulation.loop.run_for(10)

    def recover_without_one_site(self):
        simulation, site = self.simulation, self.random.choice(self.simulation.sites)
        simulation.stop_sites([site])
        simulation.run_recover(waits_for_leases=True)
        simulation.start_sites([site])
        simulation.loop.run_for(10)

    def restore_all_sites(self):
        """Pins and reviews go back with the databases. Retentions are in the manifest."""
        self.simulation.restore_databases(self.backups)
        self.simulation.run_recover(waits_for_leases=True)
        self.simulation.loop.run_for(10)
        self.simulation.wait_for_run()
        pinned, run_bests = self.backup_promises
        self.pinned = [item for item in self.pinned if item in pinned]
        self.run_bests = [item for item in self.run_bests if item in run_bests]

    def run_action(self):
        actions = {
            self.publish_versions: 3,
            self.pin_version: 2,
            self.retain_version: 2,
            self.release_version: 1,
            self.roll_back: 3,
            self.import_export: 4,
            self.withdraw_version: 3,
            self.start_run: 1,
            self.wipe_site: 1,
            self.save_backups: 1,
            self.recover_without_one_site: 1,
            self.restore_all_sites: 1,
        }
        [action] = self.random.choices(list(actions), list(actions.values()))
        print(action.__name__)
        action()
        self.simulation.loop.run_for(2)

    def check_served_tensors(self):
        for site in self.simulation.sites:
            served = self.simulation.list_served_tensors(site)
            assert self.withdrawn.isdisjoint(served.values())
            pinned = [export for pinning_site, export in self.pinned if pinning_site == site]
            for export in (*pinned, *self.retained.values(), *self.run_bests):
                if export.tensors not in self.withdrawn:
                    assert served.get(export.version.step) == export.tensors, export.version

    def has_withdrawn_files(self):
        stored = map(self.simulation.list_stored_tensors, self.simulation.sites)
        return any(self.withdrawn.intersection(item.values()) for item in stored)


@pytest.mark.parametrize("seed", range(4))
def test_promised_values_are_served_and_withdrawn_ones_are_not(monkeypatch, seed):
    simulation = TensorSimulation(monkeypatch, seed=seed, lookahead_depth=3 * (seed % 2))
    model = Model(simulation, seed)
    for _ in range(ACTION_COUNT):
        model.run_action()
        model.check_served_tensors()
    # A withdrawn baseline stays until a better version replaces it.
    simulation.wait_until(lambda: not model.has_withdrawn_files(), 120)
    model.check_served_tensors()

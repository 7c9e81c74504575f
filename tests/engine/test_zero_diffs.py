"""An update that rounds to zero has the weights of its parent, and must not be its own base."""

from dataclasses import replace

import pytest

from parallax_walk.engine.consensus.backup_tracker import CHECK_INTERVAL_S
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.testbed.simulator import history, trainer
from tests.engine.test_diff_backups import list_lost_steps, wipe_log_sites
from tests.engine.test_diff_log import create_simulation


@pytest.fixture(autouse=True)
def round_updates_of_odd_sites_to_zero(monkeypatch):
    create_update = trainer.create_update

    def create_rounded_update(weights, site, data_position):
        update = create_update(weights, site, data_position)
        return replace(update, deltas=update.deltas * (1 - site % 2))

    for module in (history, trainer):
        monkeypatch.setattr(module, "create_update", create_rounded_update)


def check_files(simulation):
    for host in simulation.hosts.values():
        files = host.engine.weights.files
        assert all(files.get_lineage(item) for item in files.get_bases() if item in files)
    assert not simulation.event_counts["weights_unreadable"]


@pytest.mark.parametrize("design", [BackupDesign.DIFFS, BackupDesign.SNAPSHOTS])
def test_backups_cover_updates_that_change_nothing(design):
    simulation = create_simulation(22, depth=3, backup_design=design)
    simulation.get_visit_s = lambda site: 1.0
    simulation.loop.run_for(2 * CHECK_INTERVAL_S)
    check_files(simulation)
    assert not simulation.event_counts["backup_requested"]
    saved = wipe_log_sites(simulation)
    assert len({record.weights_hash for record in saved}) < 0.7 * len(saved)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


def test_log_that_has_missed_records_stores_no_file_that_is_its_own_base():
    simulation = create_simulation(9, depth=4)
    for site in simulation.sites[:4]:
        simulation.set_isolated([site], True)
        simulation.loop.run_for(4)
        simulation.set_isolated([site], False)
        for _ in range(20):
            simulation.loop.run_for(0.1)
            check_files(simulation)
    simulation.wait_for_saves(10)

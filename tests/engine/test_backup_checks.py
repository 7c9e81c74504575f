"""A backup that is damaged or deleted in place stops counting, although no rebuild reads it."""

import pytest

from parallax_walk.engine.consensus.backup_tracker import CHECK_INTERVAL_S
from parallax_walk.engine.log import diff_log
from parallax_walk.engine.log.backup_messages import BackupCheckRequest
from parallax_walk.engine.messages import WeightsRequest
from parallax_walk.engine.weights.files import MAX_DIFF_CHAIN_LENGTH
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.messages import BackupsRevoked
from tests.engine.test_backup_repairs import REPAIR_TIME_S, list_outside_sites
from tests.engine.test_diff_backups import DESIGNS, list_lost_steps, wipe_log_sites
from tests.engine.test_diff_log import Traffic, create_simulation


def create_paused_simulation(design):
    simulation = create_simulation(24, depth=12, backup_design=design)
    # The pause stages a version, which would put the weights on every disk.
    Traffic(simulation).is_lost = lambda site, neighbor, message: (
        isinstance(message, WeightsRequest) and message.priority >= PUBLICATION_PRIORITY
    )
    simulation.authority._set_paused(True)
    simulation.loop.run_for(3)
    return simulation


@pytest.mark.parametrize("design", DESIGNS)
@pytest.mark.parametrize("damage", ["overwritten", "deleted"])
def test_backups_that_are_damaged_in_place_are_made_again(design, damage):
    simulation = create_paused_simulation(design)
    copies, witnessed = simulation.checker.copies, simulation.checker.history.witnessed
    name_prefix = witnessed.weights_hash.hex()
    for machine in (simulation.machines[site] for site in list_outside_sites(simulation)):
        machine.record_lost_files(simulation.loop.now)
        for name in [item for item in machine.disk.blobs if item.startswith(name_prefix)]:
            blob = machine.disk.blobs.pop(name)
            if damage == "overwritten":
                machine.disk.blobs[name] = blob[:-9] + bytes(9)
    assert not copies.can_rebuild_without_log(witnessed)
    assert simulation.loop.run_until(
        lambda: copies.can_rebuild_without_log(witnessed), REPAIR_TIME_S
    )
    saved = wipe_log_sites(simulation)
    simulation.authority._set_paused(False)
    simulation.install_newest_manifest(list_outside_sites(simulation)[0])
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


def test_checks_of_intact_backups_revoke_nothing_and_ask_one_site():
    simulation = create_paused_simulation(BackupDesign.SNAPSHOTS)
    traffic = Traffic(simulation)
    simulation.loop.run_for(3 * CHECK_INTERVAL_S)
    sites = [site for _, site, item in traffic.frames if isinstance(item, BackupCheckRequest)]
    assert 2 <= len(sites) <= 3 and len(set(sites)) == 1
    assert not simulation.event_counts["weights_unreadable"]
    assert not simulation.event_counts["backup_requested"]


def test_check_rereads_a_long_log_whose_weights_are_in_memory(monkeypatch):
    """An acceptor that leaves the log is a backup with such files."""
    monkeypatch.setattr(diff_log, "MIN_CHECKPOINT_INTERVAL", 1000)
    simulation = create_simulation(18, depth=12)
    site, record = simulation.list_acceptors()[0], simulation.checker.history.witnessed
    engine, disk = simulation.hosts[site].engine, simulation.machines[site].disk
    weights, loaded = engine.weights, []
    lineage = weights.files.get_lineage(record.weights_hash)
    assert len(lineage) > MAX_DIFF_CHAIN_LENGTH + 1
    weights.load(record.weights_hash, loaded.append)
    assert simulation.loop.run_until(lambda: loaded, 1)
    weights.add(loaded[0])
    simulation.machines[site].record_lost_files(simulation.loop.now)
    name = next(item for item in disk.blobs if item.startswith(lineage[-1].hex()))
    disk.blobs[name] = disk.blobs[name][:-9] + bytes(9)
    engine._backup_writer._report_file(record.step, record.weights_hash, None)
    traffic = Traffic(simulation)
    # No other use of the log may find the damage.
    simulation.set_isolated([site], True)
    engine.context.network.send(site, BackupCheckRequest(record.step))
    assert simulation.loop.run_until(lambda: traffic.list_messages(BackupsRevoked, site), 0.3)

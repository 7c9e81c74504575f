"""The disks outside the log rebuild the witnessed weights, also after one of them is lost."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

from parallax_walk.engine.consensus.backup_tracker import BACKUP_SITE_COUNT
from parallax_walk.engine.consensus.catalog import MAX_UNWRITTEN_COUNT
from parallax_walk.engine.log.backup_messages import SnapshotChunk
from parallax_walk.engine.log.messages import BackupStored, DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.messages import WeightsRequest
from parallax_walk.engine.visits import committee
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.inventory import create_excluded_label
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import parse_blob_name
from tests.engine.test_diff_backups import DESIGNS, create_simulation, list_diff_files
from tests.engine.test_diff_log import Traffic, list_keepers

# That of docs/protocol.md, for links on which a download takes no time.
REPAIR_TIME_S = 20


def list_outside_sites(simulation):
    record, sites = simulation.checker.history.witnessed, simulation.manifest.sites
    log_sites = {*dict(record.child_acceptors), record.learner}
    return [site for site in simulation.list_others(log_sites) if not sites[site].removed]


def is_backed_up(simulation, lost_site=None):
    children = defaultdict(list)
    for site in set(list_outside_sites(simulation)) - {lost_site}:
        for name in simulation.machines[site].disk.get_synced_blobs():
            weights_hash, base_hash = parse_blob_name(name)
            children[base_hash].append(weights_hash)
    hashes = [simulation.manifest.genesis.weights_hash, *children.pop(None, ())]
    for weights_hash in hashes:
        hashes += children.pop(weights_hash, ())
    return simulation.checker.history.witnessed.weights_hash in hashes


def find_sole_backup(simulation):
    def list_sites():
        return [x for x in list_outside_sites(simulation) if not is_backed_up(simulation, x)]

    assert simulation.loop.run_until(list_sites, 10)
    return list_sites()[0]


def list_unprotected_saves(simulation, save_count, lost_site=None):
    steps = []

    def check_save(now, site, event, fields):
        if event == "saved" and not is_backed_up(simulation, lost_site):
            steps.append(fields["step"])

    simulation.listeners.append(check_save)
    simulation.wait_for_saves(save_count)
    simulation.listeners.remove(check_save)
    return steps


def wipe_site(simulation, site):
    simulation.wipe_sites([site])
    simulation.start_site(site)


def restore_site(simulation, site):
    backups = simulation.create_backups()
    backups[site].blobs.clear()
    simulation.restore_sites([site], backups, "block_and_reboot")
    simulation.start_site(site)


def remove_site(simulation, site):
    assert simulation.authority.remove_site(site)


def destroy_site(simulation, site):
    simulation.wipe_sites([site])


@pytest.mark.parametrize("lose_disk", [wipe_site, restore_site, remove_site, destroy_site])
@pytest.mark.parametrize("design", DESIGNS)
def test_no_later_save_depends_on_a_lost_disk(lose_disk, design):
    simulation = create_simulation(18, backup_design=design)
    lose_disk(simulation, find_sole_backup(simulation))
    # A round that has just ended can still be on its way to the receivers.
    simulation.loop.run_for(0.1)
    assert not list_unprotected_saves(simulation, 20)
    assert simulation.event_counts["backup_requested"] <= 2


def pause_walk(simulation):
    # The pause stages a version, which would put the weights on every disk.
    Traffic(simulation).is_lost = lambda site, neighbor, message: (
        isinstance(message, WeightsRequest) and message.priority >= PUBLICATION_PRIORITY
    )
    simulation.authority._set_paused(True)
    simulation.loop.run_for(3)


@pytest.mark.parametrize("lose_disk", [wipe_site, remove_site])
def test_backup_is_made_again_while_the_walk_is_paused(lose_disk):
    simulation = create_simulation(20)
    pause_walk(simulation)
    lose_disk(simulation, find_sole_backup(simulation))
    assert not is_backed_up(simulation)
    assert simulation.loop.run_until(lambda: is_backed_up(simulation), REPAIR_TIME_S)


@pytest.mark.parametrize("lose_disk", [wipe_site, remove_site])
def test_lost_snapshot_is_replaced_while_the_walk_is_paused(lose_disk):
    simulation = create_simulation(20, backup_design=BackupDesign.SNAPSHOTS)
    pause_walk(simulation)
    record = simulation.checker.history.witnessed
    # The snapshot and the last diff can be on different disks, and either is a backup.
    for site in list_outside_sites(simulation):
        names = simulation.machines[site].disk.get_synced_blobs()
        if any(parse_blob_name(name)[0] == record.weights_hash for name in names):
            lose_disk(simulation, site)
    assert not is_backed_up(simulation)
    assert simulation.loop.run_until(lambda: is_backed_up(simulation), REPAIR_TIME_S)
    assert simulation.checker.history.witnessed.step == record.step


@pytest.mark.parametrize("design", DESIGNS)
def test_backup_is_made_again_without_a_majority(design):
    simulation = create_simulation(22, backup_design=design)
    site = find_sole_backup(simulation)
    others = [x for x in list_outside_sites(simulation) if x != site]
    simulation.stop_sites(others[2:])
    simulation.wipe_sites([site])
    assert not is_backed_up(simulation)
    assert simulation.loop.run_until(lambda: is_backed_up(simulation), REPAIR_TIME_S)
    assert simulation.get_pause(others[0]).cause is PauseCause.NO_MAJORITY


@pytest.mark.parametrize("design", DESIGNS)
def test_backup_is_made_again_after_a_site_finds_its_files_damaged(design):
    simulation = create_simulation(18, backup_design=design)
    site = find_sole_backup(simulation)
    engine, disk = simulation.hosts[site].engine, simulation.machines[site].disk
    simulation.machines[site].record_lost_files(simulation.loop.now)
    for name in [x for x in disk.blobs if parse_blob_name(x)[1]]:
        del disk.blobs[name]
    engine.weights.files.read_blobs(list(engine.weights.get_file_bases()), lambda result: None)
    simulation.loop.run_for(0.2)
    assert not list_unprotected_saves(simulation, 10)


def delay_backups(engine, delay_s):
    append_diff, due_times = engine.weights.files.append_diff, {}

    def append_late(weights_hash, *arguments):
        now = engine.context.get_time()
        if engine.diff_log.is_following or now > due_times.setdefault(weights_hash, now + delay_s):
            append_diff(weights_hash, *arguments)

    engine.weights.files.append_diff = append_late


@pytest.mark.parametrize("is_rotating", [False, True])
@pytest.mark.parametrize("design", DESIGNS)
def test_every_save_has_backups_although_these_are_slow(monkeypatch, is_rotating, design):
    simulation = create_simulation(17, backup_design=design)
    if is_rotating:
        monkeypatch.setattr(committee, "TERM_DEADLINE_COUNT", 0.01)
    for host in simulation.hosts.values():
        delay_backups(host.engine, 0.7)
    assert not list_unprotected_saves(simulation, 60)
    assert not is_rotating or any(record.closes_term for record in simulation.checker.chosen[-60:])


@pytest.mark.parametrize("design", DESIGNS)
def test_backup_that_took_long_to_store_is_kept(design):
    simulation = create_simulation(17, depth=4, backup_design=design)
    site = simulation.list_others(list_keepers(simulation))[0]
    engine, chosen = simulation.hosts[site].engine, simulation.checker.chosen
    record = next(
        x for x in reversed(chosen) if x.visit and site not in (x.author, x.next_holder.site)
    )
    request = DiffBackupRequest(chosen[record.slot - 1], record, record.hash)
    # A later snapshot on this disk, downloaded or pushed, would rightly release the diff.
    engine._backup_writer._store_snapshot = lambda target, newest: None
    Traffic(simulation).is_lost = lambda sender, neighbor, message: (
        neighbor == site and isinstance(message, SnapshotChunk)
    )
    delay_backups(engine, 2.5)
    engine.context.network._dispatch(simulation.list_acceptors()[0], request)
    # As many records pass meanwhile in a fast walk.
    for index in range(MAX_UNWRITTEN_COUNT):
        engine.replica.add_label(create_excluded_label(bytes([index])))
    engine.diff_pool.add_diff(record.visit.diff_hash, find_diff(simulation, record))
    assert simulation.loop.run_until(lambda: engine.weights.files.has_diff(record.weights_hash), 4)
    simulation.loop.run_for(2.5)
    assert engine.weights.files.has_diff(record.weights_hash)


def find_diff(simulation, record):
    disk, name = list_diff_files(simulation, record)[0]
    return disk.blobs[name]


def test_requests_go_beyond_the_nearest_sites_if_none_of_them_answers():
    simulation = create_simulation(24)
    traffic, silent_sites = Traffic(simulation), set()

    def is_lost(site, neighbor, message):
        if isinstance(message, WeightsBackupRequest) and len(silent_sites) < BACKUP_SITE_COUNT:
            silent_sites.add(neighbor)
        is_diff_receipt = isinstance(message, BackupStored) and message.base_hash is not None
        return is_diff_receipt or (isinstance(message, BackupStored) and site in silent_sites)

    traffic.is_lost = is_lost
    simulation.loop.run_for(1)
    simulation.wait_for_saves(1, timeout_s=30)
    assert len(silent_sites) == BACKUP_SITE_COUNT


@pytest.mark.parametrize("design", DESIGNS)
def test_restart_of_a_site_whose_files_precede_a_version_needs_no_repair(design):
    simulation = create_simulation(18, backup_design=design)
    site = find_sole_backup(simulation)
    simulation.hosts[site].trainer.get_error = lambda: "the trainer is starting"
    walk = replace(simulation.manifest.walk, publish_interval_s=2.0)
    simulation.authority._push_manifest(replace(simulation.manifest, walk=walk))
    simulation.loop.run_for(6)
    traffic = Traffic(simulation)
    simulation.stop_sites([site])
    simulation.wait_for_saves(15)
    assert not traffic.list_messages(WeightsBackupRequest)


def test_small_consortium_saves_although_every_site_outside_the_log_is_down():
    simulation = create_simulation(12)
    simulation.stop_sites(simulation.list_others(list_keepers(simulation)))
    simulation.wait_for_saves(20, timeout_s=15)

"""Sites keep the weights that a recovery needs, and `recover` resumes from the newest."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.admin.changes import order_rollback
from parallax_walk.admin.recovery import get_signed_plan
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.consensus import recovery
from parallax_walk.engine.consensus.catalog import WeightCatalog
from parallax_walk.engine.weights.files import MAX_DIFF_CHAIN_LENGTH
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.storage.layout import (
    INVENTORY_KEY,
    get_blob_name,
    parse_blob_label,
    parse_blob_name,
)
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation

RARE_VERSIONS = WalkSettings(publish_interval_s=1000.0)


def get_saved_step(simulation):
    return next(reversed(simulation.checker.saved.values())).step


def restore_all_sites(simulation, backups):
    """Restore `backups` beside the newest manifest, and let the sites run and restart."""
    simulation.restore_sites(simulation.sites, backups, "file_copy")
    for machine in simulation.machines:
        machine.signed_manifest = next(reversed(simulation.manifests))
    for _ in range(2):
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        simulation.loop.run_for(10)


def remove_labels(disk):
    """Give `disk` the contents that release 0.4.0 would have stored."""
    disk.values = {key: item for key, item in disk.values.items() if key != INVENTORY_KEY}
    disk.blobs = {get_blob_name(*parse_blob_name(name)): blob for name, blob in disk.blobs.items()}


def wipe_all_sites(simulation, keeps_weights, has_labels=True):
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines:
        if not has_labels:
            remove_labels(machine.disk)
        blobs = machine.disk.blobs if keeps_weights else {}
        machine.wipe_disk(simulation.create_disk(), simulation.loop.now)
        machine.disk.blobs, machine.signed_manifest = blobs, next(reversed(simulation.manifests))
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(10)


def recover_walk(simulation):
    """Return the details of a recovery after which the walk saves updates and answers reads."""
    record, reads = simulation.run_recover(waits_for_leases=True).entry.record, []
    simulation.wait_for_saves(3)
    simulation.send_read(0, None, lambda: reads.append(0))
    assert simulation.loop.run_until(lambda: reads, 10)
    return record.recovery


@pytest.mark.parametrize("has_inventory", [True, False], ids=["current", "release_0_4_0"])
def test_later_certificate_does_not_delete_the_weights_of_a_backup(has_inventory):
    simulation = ScriptedSimulation(12, walk=RARE_VERSIONS)
    simulation.wait_for_saves(12)
    saved_step, backups = get_saved_step(simulation), simulation.create_backups()
    simulation.wait_for_saves(15)
    backups[0] = simulation.create_backups()[0]
    backups[0].blobs = {}
    for backup in [] if has_inventory else backups:
        remove_labels(backup)
    restore_all_sites(simulation, backups)
    assert simulation.get_status(1).step > saved_step + 3
    assert recover_walk(simulation).source_step >= saved_step


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_backups_from_before_recoveries_keep_their_weights_and_versions(recovery_count):
    simulation = ScriptedSimulation(3)
    simulation.wait_for_saves(20)
    saved_step, backups = get_saved_step(simulation), simulation.create_backups()
    versions = simulation.hosts[0].engine.publisher.list_published()[:-1]
    for _ in range(recovery_count):
        simulation.wait_for_saves(20)
        assert recover_walk(simulation).loss is None
    restore_all_sites(simulation, backups)
    details = recover_walk(simulation)
    assert details.source_step >= saved_step
    assert len(versions) > 3
    assert {item.step for item in versions} <= {item.step for item in details.versions}


def test_backups_that_are_found_after_a_recovery_to_step_0_are_used():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    saved_step, backups = get_saved_step(simulation), simulation.create_backups()
    wipe_all_sites(simulation, keeps_weights=False)
    assert recover_walk(simulation).source_step == 0
    restore_all_sites(simulation, backups)
    assert recover_walk(simulation).source_step >= saved_step


@pytest.mark.parametrize("is_live_backup", [False, True])
def test_backups_are_preferred_to_files_left_from_a_recovery_to_step_0(monkeypatch, is_live_backup):
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    simulation.wait_for_saves(MAX_DIFF_CHAIN_LENGTH + 5)
    backups = simulation.create_backups()
    if is_live_backup:
        simulation.wait_for_saves(4)
    saved_step, copies = get_saved_step(simulation), simulation.create_backups()
    steps = {item.weights_hash: item.step for item in simulation.checker.proposed.values()}
    wipe_all_sites(simulation, keeps_weights=False)
    assert recover_walk(simulation).source_step == 0
    for backup, copy, later in zip(backups, copies, simulation.create_backups(), strict=True):
        backup.blobs = copy.blobs | later.blobs
    restore_all_sites(simulation, backups)
    # The checker follows the first recovery, which this restore is meant to undo.
    monkeypatch.setattr(simulation.checker.survivors, "check_recovery", lambda *arguments: None)
    plan = simulation.run_recover()
    record = plan.entry.record
    assert "also store weights that may be newer" in plan.explanation
    assert steps.get(record.weights_hash) == record.recovery.source_step >= saved_step


@pytest.mark.parametrize("has_labels", [True, False], ids=["current", "release_0_4_0"])
def test_weight_files_without_any_database_are_used(has_labels):
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    simulation.loop.run_for(3)
    assert simulation.authority.order_rollback(0)
    simulation.wait_for_saves(8)
    simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    expected_hash = simulation.checker.chosen[-1].weights_hash
    wipe_all_sites(simulation, keeps_weights=True, has_labels=has_labels)
    plan = simulation.run_recover()
    assert plan.entry.record.weights_hash == expected_hash
    assert ("is an estimate" in plan.explanation) != has_labels
    simulation.loop.run_for(10)
    newest = simulation.checker.chosen[-1]
    assert (newest.slot > plan.entry.record.slot, newest.weights_hash) == (True, expected_hash)


@pytest.mark.parametrize("has_labels", [True, False], ids=["current", "release_0_4_0"])
def test_newest_chain_of_diffs_is_used_without_a_database_although_it_is_shorter(
    monkeypatch, has_labels
):
    monkeypatch.setattr("parallax_walk.engine.weights.files.COLLECTION_INTERVAL_S", 1000)
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    simulation.wait_for_saves(MAX_DIFF_CHAIN_LENGTH - 1)
    saved_step = get_saved_step(simulation)
    wipe_all_sites(simulation, keeps_weights=True, has_labels=has_labels)
    weights_hash = simulation.run_recover().entry.record.weights_hash
    records = simulation.checker.proposed.values()
    assert next(item.step for item in records if item.weights_hash == weights_hash) >= saved_step


def test_diffs_that_a_live_backup_copied_after_the_database_are_used():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(6)
    saved_step = get_saved_step(simulation)
    for backup, later in zip(backups, simulation.create_backups(), strict=True):
        backup.blobs = later.blobs
    restore_all_sites(simulation, backups)
    assert recover_walk(simulation).source_step >= saved_step


@pytest.mark.parametrize("has_restart", [False, True])
def test_checker_reports_weights_that_were_deleted_before_the_recovery(monkeypatch, has_restart):
    monkeypatch.setattr(WeightCatalog, "list_pinned_hashes", lambda *args: [])
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(15)
    backups[0] = simulation.create_backups()[0]
    backups[0].blobs = {}
    simulation.restore_sites(simulation.sites, backups, "file_copy")
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(10)
    if has_restart:
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        simulation.loop.run_for(10)
    with pytest.raises(ViolationError, match="had those of the saved step"):
        simulation.run_recover()


def test_saved_weights_outlast_a_plan_whose_weights_are_lost_before_the_push():
    simulation = ScriptedSimulation(7, walk=RARE_VERSIONS)
    simulation.wait_for_saves(1)
    holder = simulation.checker.chosen[-1].next_holder.site
    saved_step, (gone, *others) = get_saved_step(simulation), simulation.list_others([holder])
    simulation.cut_power([gone, *others])
    simulation.loop.run_for(2)

    def lose_planned_weights(now, site, event, fields):
        if event == "recovery_signed" and simulation.manifest.generation == 1:
            prefix = simulation.checker.plans[0].entry.record.weights_hash.hex()
            simulation.stop_sites(simulation.sites)
            for site, disk in enumerate(machine.disk for machine in simulation.machines):
                disk.delete_blobs([name for name in disk.blobs if name.startswith(prefix)])
                simulation.checker.survivors.reset_site(site, disk)

    simulation.listeners.append(lose_planned_weights)
    simulation.start_sites(others)
    record = simulation.run_recover().entry.record
    assert record.recovery.source_step == saved_step + 1
    simulation.start_sites(others)
    simulation.install_newest_manifest(others[0])
    assert simulation.loop.run_until(
        lambda: simulation.get_status(others[0]).pause_cause == "no_weights", 60
    )
    assert simulation.run_recover().entry.record.recovery.source_step == saved_step
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("save_count", [5, 2 * MAX_DIFF_CHAIN_LENGTH + 10])
def test_weights_that_a_backup_copied_after_its_database_are_chosen(save_count):
    simulation = ScriptedSimulation(5, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(save_count)
    record = next(reversed(simulation.checker.saved.values()))
    backups[0].blobs = simulation.create_backups()[0].blobs
    restore_all_sites(simulation, backups)
    assert simulation.run_recover().entry.record.weights_hash == record.weights_hash
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("retention_slots", [None, 8])
def test_weights_that_a_backup_copied_long_before_its_database_are_not_chosen(retention_slots):
    simulation = ScriptedSimulation(5, walk=RARE_VERSIONS, ledger_retention_slots=retention_slots)
    simulation.wait_for_saves(MAX_DIFF_CHAIN_LENGTH + 5)
    blobs = simulation.create_backups()[0].blobs
    simulation.wait_for_saves(MAX_DIFF_CHAIN_LENGTH + 5)
    record, backups = next(reversed(simulation.checker.saved.values())), simulation.create_backups()
    backups[0].blobs = blobs
    restore_all_sites(simulation, backups)
    assert simulation.run_recover().entry.record.weights_hash == record.weights_hash


def test_files_of_an_earlier_backup_in_the_same_directory_are_not_chosen(monkeypatch):
    simulation = ScriptedSimulation(5, walk=RARE_VERSIONS)
    simulation.wait_for_saves(MAX_DIFF_CHAIN_LENGTH + 5)
    blobs = simulation.create_backups()[0].blobs
    simulation.wait_for_saves(10)
    walk = WalkSettings(publish_interval_s=0.5)
    simulation.authority._push_manifest(replace(simulation.manifest, walk=walk))
    simulation.wait_for_saves(100)
    # The search covers the newest versions, but not the earlier backup.
    monkeypatch.setattr(recovery, "MAX_SEARCHED_ROW_COUNT", 100)
    record, backups = next(reversed(simulation.checker.saved.values())), simulation.create_backups()
    backups[0].blobs = blobs | backups[0].blobs
    restore_all_sites(simulation, backups)
    assert simulation.run_recover().entry.record.weights_hash == record.weights_hash


@pytest.mark.parametrize(
    ("method", "has_snapshot"), [("block_and_reboot", False), ("file_copy", True)]
)
def test_diff_without_a_record_is_chosen(method, has_snapshot):
    simulation = ScriptedSimulation(5, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(3)
    weights_hash = next(reversed(simulation.checker.saved.values())).weights_hash
    backups[0].blobs = simulation.create_backups()[0].blobs
    if has_snapshot:
        snapshot = simulation.hosts[0].engine.weights.get(weights_hash).get_snapshot()
        backups[0].blobs[f"{weights_hash.hex()}.full"] = snapshot
    simulation.restore_sites([0], backups, method)
    simulation.restore_sites(simulation.sites[1:], backups, "file_copy")
    for _ in range(2):
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        simulation.loop.run_for(10)
    assert simulation.run_recover().entry.record.weights_hash == weights_hash


def test_finished_rollback_to_an_abandoned_version_is_not_repeated():
    simulation = ScriptedSimulation(5)
    simulation.wait_for_saves(10)
    target = simulation.checker.chosen[-1].published
    simulation.sign_manifest(replace(order_rollback(simulation.manifest, target), serial=2))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(10)
    start_absent_site = simulation.hold_site(4, is_silent=False)
    backups = simulation.create_backups()
    wipe_all_sites(simulation, keeps_weights=False)
    simulation.restore_sites([4], backups, "file_copy")
    assert recover_walk(simulation).source_step == 0
    start_absent_site()
    simulation.wait_for_saves(30)
    assert not [record for record in simulation.checker.chosen if record.kind == "rollback"]
    assert "manifest 2 is dropped" in simulation.checker.plans[-1].explanation
    assert "manifest 2 is dropped" in get_signed_plan(simulation.manifest).explanation


def test_finished_rollback_does_not_replace_weights_from_beyond_the_restored_ledger():
    simulation = ScriptedSimulation(5)
    simulation.wait_for_saves(10)
    target, backups = simulation.checker.chosen[-1].published, simulation.create_backups()
    simulation.sign_manifest(replace(order_rollback(simulation.manifest, target), serial=2))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(10)
    saved_step = get_saved_step(simulation)
    for backup, current in zip(backups, simulation.create_backups(), strict=True):
        backup.blobs |= current.blobs
    restore_all_sites(simulation, backups)
    assert recover_walk(simulation).source_step >= saved_step
    simulation.wait_for_saves(5)
    assert not [record for record in simulation.checker.chosen if record.kind == "rollback"]
    assert "manifest 2 is dropped" in simulation.checker.plans[-1].explanation
    assert "manifest 2 is dropped" in get_signed_plan(simulation.manifest).explanation


def test_repeated_rollback_to_step_0_does_not_outrank_backups_that_are_found_later():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    manifest = simulation.manifest
    simulation.authority._push_manifest(order_rollback(manifest, manifest.genesis.published))
    simulation.wait_for_saves(40)
    saved_step, backups = get_saved_step(simulation), simulation.create_backups()
    wipe_all_sites(simulation, keeps_weights=False)
    assert recover_walk(simulation).source_step == 0
    restore_all_sites(simulation, simulation.create_backups())
    recover_walk(simulation)
    restore_all_sites(simulation, backups)
    record = simulation.run_recover().entry.record
    assert record.update_count >= saved_step


def test_rollback_that_the_backups_lack_is_carried_out_once():
    simulation = ScriptedSimulation(3)
    backups, manifest = simulation.create_backups(), simulation.manifest
    simulation.sign_manifest(
        replace(order_rollback(manifest, manifest.genesis.published), serial=2)
    )
    restore_all_sites(simulation, backups)
    recover_walk(simulation)
    simulation.wait_for_saves(5)
    assert sum(record.kind == "rollback" for record in simulation.checker.chosen) == 1
    assert "is then carried out" in simulation.checker.plans[-1].explanation


@pytest.mark.parametrize("save_count", [5, 2 * MAX_DIFF_CHAIN_LENGTH + 10])
def test_unnamed_files_of_release_0_4_0_are_reported_unless_diffs_order_them(save_count):
    simulation = ScriptedSimulation(5, walk=RARE_VERSIONS)
    saved_step, backups = get_saved_step(simulation), simulation.create_backups()
    simulation.wait_for_saves(save_count)
    record = next(reversed(simulation.checker.saved.values()))
    backups[0].blobs = simulation.create_backups()[0].blobs
    for backup in backups:
        remove_labels(backup)
    restore_all_sites(simulation, backups)
    plans = []
    simulation.sign_manifest(replace(simulation.manifest, serial=2, generation=1))
    simulation.install_newest_manifest(0)
    simulation.loop.run_for(5)
    simulation.hosts[0].engine.recovery_planner.plan_recovery(plans.append)
    assert simulation.loop.run_until(lambda: plans, 60)
    is_ordered = save_count < MAX_DIFF_CHAIN_LENGTH
    assert plans[0].entry.record.recovery.source_step >= saved_step
    assert (plans[0].entry.record.weights_hash == record.weights_hash) == is_ordered
    assert ("also store weights that may be newer" in plans[0].explanation) != is_ordered


def test_snapshot_that_a_backup_copied_before_its_record_was_stored_is_chosen(monkeypatch):
    monkeypatch.setattr("parallax_walk.engine.weights.files.MAX_DIFF_CHAIN_LENGTH", 0)
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(5)
    record = next(reversed(simulation.checker.saved.values()))
    backups[0].blobs |= simulation.create_backups()[record.next_holder.site].blobs
    restore_all_sites(simulation, backups)
    first = simulation.run_recover().entry.record
    assert (first.weights_hash, first.recovery.source_step) == (record.weights_hash, record.step)


def test_saved_weights_whose_records_are_lost_are_chosen_shortly_after_an_election():
    """The receiver is no acceptor, so its database has the file's label but not the proposal."""
    simulation = ScriptedSimulation(12, walk=RARE_VERSIONS)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.wait_for_saves(2)
    backups = simulation.create_backups()
    simulation.wait_for_saves(3)
    while True:
        record = next(reversed(simulation.checker.saved.values()))
        if (receiver := record.next_holder.site) not in simulation.list_acceptors():
            break
        simulation.wait_for_saves(1)
    blobs = simulation.create_backups()[receiver].blobs
    inventory = Inventory(tuple(map(parse_blob_label, blobs)))
    backups[receiver].blobs = blobs
    backups[receiver].values = backups[receiver].values | {
        INVENTORY_KEY: msgspec.msgpack.encode(inventory)
    }
    restore_all_sites(simulation, backups)
    assert record.epoch > 0
    assert simulation.run_recover().entry.record.weights_hash == record.weights_hash


@pytest.mark.parametrize("is_unusable_first", [False, True])
def test_diff_without_its_base_does_not_replace_a_usable_one(is_unusable_first):
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    record, backups = next(reversed(simulation.checker.saved.values())), simulation.create_backups()
    unusable = {get_blob_name(record.weights_hash, bytes(32)): b"diff"}
    for backup in backups:
        backup.blobs = unusable | backup.blobs if is_unusable_first else backup.blobs | unusable
    restore_all_sites(simulation, backups)
    assert recover_walk(simulation).source_step >= record.step


def test_kept_files_are_deleted_once_the_walk_has_passed_them():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    backups = simulation.create_backups()
    restore_all_sites(simulation, backups)
    recover_walk(simulation)
    simulation.wait_for_saves(60)
    for site, backup in enumerate(backups):
        versions = simulation.hosts[site].engine.publisher.list_published()
        names = backup.blobs.keys() & simulation.machines[site].disk.blobs.keys()
        assert set(map(parse_blob_name, names)) <= {(item.weights_hash, None) for item in versions}


def test_step_0_is_derived_from_the_first_settings(monkeypatch):
    simulation = ScriptedSimulation(3)
    first = simulation.manifest

    def create_initial_weights(_, manifest):
        is_first = manifest.training == first.training
        return simulation.initial_weights if is_first else Weights(np.ones(8, np.int16))

    monkeypatch.setattr(SimulatedTrainer, "create_initial_weights", create_initial_weights)
    training = replace(first.training, learning_rate=0.5)
    simulation.sign_manifest(
        replace(first, serial=2, training=training, initial_training=first.training)
    )
    wipe_all_sites(simulation, keeps_weights=False)
    assert recover_walk(simulation).source_step == 0


def test_site_counts_as_fenced_only_once_its_own_grants_have_expired():
    simulation = ScriptedSimulation(12)
    absent, first, plans = simulation.list_acceptors()[:5], simulation.manifest, []
    site = simulation.list_others(absent)[0]
    simulation.stop_sites(absent)
    simulation.sign_manifest(replace(first, serial=2, generation=1))
    simulation.install_newest_manifest(site)
    for returning in ([], absent[:1]):
        simulation.start_sites(returning)
        simulation.loop.run_for(5)
        started_at, plan_count = simulation.loop.now, len(plans)
        simulation.hosts[site].engine.recovery_planner.plan_recovery(plans.append)
        assert simulation.loop.run_until(lambda count=plan_count: len(plans) > count, 60)
        assert simulation.loop.now - started_at >= RECOVERY_DELAY_S
        assert set(plans[-1].fenced_sites) == {*simulation.list_others(absent), *returning}


@pytest.mark.parametrize("has_election", [False, True])
def test_diff_that_skips_the_newest_record_is_chosen(has_election):
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    simulation.wait_for_saves(2)
    base_hash = next(reversed(simulation.checker.saved.values())).weights_hash
    simulation.wait_for_saves(1)
    blobs = simulation.create_backups()[0].blobs
    if has_election:
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
    simulation.wait_for_saves(3)
    backups = simulation.create_backups()
    simulation.wait_for_saves(4)
    later_hash = next(reversed(simulation.checker.saved.values())).weights_hash
    names = [name for backup in simulation.create_backups() for name in backup.blobs]
    label = next(parse_blob_label(name) for name in names if name.startswith(later_hash.hex()))
    backups[0].blobs = blobs | {get_blob_name(later_hash, base_hash, label): b"not read"}
    restore_all_sites(simulation, backups)
    assert simulation.run_recover().entry.record.weights_hash == later_hash

"""Copies are counted by the bytes on the disks, and again after a disk has been lost."""

from functools import partial

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.log.backup_messages import SnapshotNotice
from parallax_walk.testbed.simulator import copies
from parallax_walk.testbed.simulator.copies import (
    REPAIR_TIME_S,
    CopyChecker,
    list_log_sites,
)
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.large_schedule import draw_large_schedule, draw_sweep_schedule
from parallax_walk.testbed.simulator.log_loss import wait_for_backups
from parallax_walk.testbed.simulator.runner import run_schedule
from parallax_walk.testbed.simulator.schedule import RESOURCE_KINDS
from tests.engine.test_retries_under_load import delay_messages
from tests.simulator.known_violations import (
    check_known_bug,
    check_known_bug_with_seeds,
    expect_failure,
)
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 21


def create_simulation(seed=0):
    simulation = ScriptedSimulation(
        SITE_COUNT, seed, link_offsets=(1, 2, 5), lookahead_depth=3, walk=WalkSettings()
    )
    simulation.get_visit_s = lambda site: 1.5
    simulation.wait_for_saves(15)
    return simulation


def list_backup_sites(simulation):
    return simulation.list_others(list_log_sites(simulation.checker.history.witnessed))


def find_fatal_sites(simulation):
    """Return a minimal set of sites without which the backups lack the newest save."""
    saved = max(simulation.checker.saved.values(), key=lambda record: record.slot)
    disks = {site: simulation.machines[site].disk for site in list_backup_sites(simulation)}
    blobs, sites = {site: disk.blobs for site, disk in disks.items()}, []
    for disk in disks.values():
        disk.blobs = {}
    for site, disk in disks.items():
        disk.blobs = blobs[site]
        if simulation.checker.copies.can_rebuild_without_log(saved):
            disk.blobs = {}
            sites.append(site)
    for site in sites:
        disks[site].blobs = blobs[site]
    return sites


@pytest.mark.parametrize("fault", ["wipe", "restore", "removal"])
def test_lost_backups_are_replaced_within_the_repair_time(fault):
    simulation = create_simulation()
    images = simulation.create_backups()
    simulation.wait_for_saves(10)
    sites = find_fatal_sites(simulation)
    if fault == "removal":
        assert all(map(simulation.authority.remove_site, sites))
    else:
        for site in sites:
            images[site].blobs = {}
        if fault == "wipe":
            simulation.wipe_sites(sites)
        else:
            simulation.restore_sites(sites, images, "block_and_reboot")
        simulation.start_sites(sites)
    wait_for_backups(simulation)
    simulation.wait_for_saves(10)


def write_truncated_snapshot(disk, name, blob):
    SimulatedDisk.write_blob(disk, name, blob[:-1] if name.endswith(".full") else blob)


@pytest.mark.parametrize(
    ("claim", "other_check"), [("saved", "check_witnessed"), ("witnessed", "check_save")]
)
def test_backup_with_wrong_bytes_is_no_copy(monkeypatch, claim, other_check):
    simulation = create_simulation()
    monkeypatch.setattr(CopyChecker, other_check, lambda *arguments: None)
    simulation.checker.copies._check_kept_diffs = lambda *arguments: None
    step = max(record.step for record in simulation.checker.saved.values()) - 5
    names = {x.weights_hash.hex() for x in simulation.checker.chosen if x.step <= step}
    for site in list_backup_sites(simulation):
        disk = simulation.machines[site].disk
        for name in disk.blobs:
            # The later diffs stay intact, and lead from weights that no backup has.
            if name.endswith(".full") or name[:64] in names:
                disk.blobs[name] = disk.blobs[name][:-1]
        disk.write_blob = partial(write_truncated_snapshot, disk)
    # A site that has lately joined the log counts with its earlier files.
    monkeypatch.setattr(copies, "REPAIR_TIME_S", 0)
    with pytest.raises(ViolationError, match=f"{claim} slot .* has no backup outside the log"):
        simulation.wait_for_saves(10)


def test_destroyed_backups_count_only_for_the_repair_time():
    simulation = create_simulation()
    checker = simulation.checker
    record = max(checker.saved.values(), key=lambda item: item.slot)
    log_sites = set.intersection(*map(list_log_sites, checker.chosen[record.slot - 1 :]))
    simulation.wipe_sites(simulation.list_others(log_sites))
    site = record.next_holder.site
    checker.copies._check_backups(site, record)
    checker.copies.chosen_at[record.hash] = simulation.loop.now + REPAIR_TIME_S + 0.01
    with pytest.raises(ViolationError, match="has no backup outside the log"):
        checker.copies._check_backups(site, record)


def test_disk_that_was_once_wiped_is_no_copy_of_later_saves():
    simulation = create_simulation()
    sites = list_backup_sites(simulation)[:5]
    simulation.wipe_sites(sites)
    simulation.start_sites(sites)
    simulation.wait_for_saves(10)
    record = max(simulation.checker.saved.values(), key=lambda item: item.slot)
    for machine in simulation.machines:
        machine.disk.blobs.clear()
    with pytest.raises(ViolationError, match="which 0 disks can rebuild"):
        simulation.checker.copies._count_copies(0, record)


def test_sweeps_have_many_schedules_in_the_default_mode():
    schedules = [draw_sweep_schedule(seed) for seed in range(300)]
    large = [item for item in schedules if len(item.scenario.sites) > 16 and item.lookahead_depth]
    assert sum(item.walk == WalkSettings() for item in large) > 90
    assert any(fault.duration_s > 600 for x in large for fault in x.faults if fault.duration_s)
    assert {fault.kind for item in large for fault in item.faults} >= {*RESOURCE_KINDS, "log_loss"}
    assert any(item.callback_s for item in large)


@pytest.mark.parametrize("seed", range(6))
def test_loss_of_backups_and_then_of_the_log_loses_no_save(seed):
    """Without the log, 24 members have a replacement quorum, and 21 only a rejoined majority."""
    kind = ("wipe", "restore", "remove_site")[seed % 3]
    result = run_schedule(draw_large_schedule(seed, 21 if seed < 4 else 24, (kind,)))
    assert (result.violation, result.fault_counts["log_loss"]) == (None, 1)


def recover_with_one_disk(simulation, record, site):
    """Return whether the disk of `site` has kept the save of `record`."""
    simulation.wipe_sites(simulation.list_others([site]))
    simulation.start_sites(simulation.sites)
    assert simulation.run_recover().may_have_lost_saved_updates
    return simulation.checker.history.newest.has_retained(record)


def test_recovery_keeps_the_saves_of_the_only_site_with_a_disk():
    """The snapshot of the newest round is outside the log, at a receiver or at another site."""
    simulation = create_simulation()
    record = max(simulation.checker.saved.values(), key=lambda item: item.step)
    hashes = {x.weights_hash for x in simulation.checker.chosen[record.slot :]}
    sites = [
        site
        for site in list_backup_sites(simulation)
        if hashes & copies.list_synced_weights(simulation.machines[site].disk)
    ]
    assert sites and recover_with_one_disk(simulation, record, sites[0])


def wait_for_due_receiver(simulation, notices):
    """Return the next round's record whose receiver is outside the log and had no recent snapshot.

    The snapshots must spread, so a site gets another only after half of those sites have had one.
    """
    for _ in range(60):
        count = len(notices)
        assert simulation.loop.run_until(lambda count=count: len(notices) > count, 20)
        record, sites = notices[count][2].committed.anchor, list_backup_sites(simulation)
        recent_sites = [site for site, _, _ in notices[:count][-(len(sites) // 2) :]]
        site = record.next_holder.site
        if record.visit and site in sites and site not in recent_sites:
            return record
    pytest.fail("no receiver was due for a snapshot in 60 rounds")


def test_recovery_keeps_a_save_on_the_disk_of_its_receiver_alone():
    """A round's receiver outside the log gets the weights, unless it had a recent snapshot."""
    simulation = create_simulation()
    simulation.get_visit_s = lambda site: 4.0
    notices = delay_messages(simulation, simulation.sites, SnapshotNotice, 0.0)
    assert simulation.loop.run_until(lambda: len(notices) >= SITE_COUNT // 2, 60)
    for _ in range(8):
        record = wait_for_due_receiver(simulation, notices)
        assert simulation.loop.run_until(lambda x=record: x.hash in simulation.checker.saved, 10)
        disk = simulation.machines[record.next_holder.site].disk
        assert copies.has_synced_weights(disk, record.weights_hash)
    assert recover_with_one_disk(simulation, record, record.next_holder.site)


@expect_failure("above 16 members at most one receiver of each round gets the weights")
def test_recovery_keeps_the_saves_of_every_receiver_of_a_round():
    simulation = create_simulation()
    simulation.get_visit_s = lambda site: 0.2
    simulation.wait_for_saves(15)
    saved = sorted(simulation.checker.saved.values(), key=lambda record: record.step)
    record = [x for x in saved[:-1] if x.next_holder.site in list_backup_sites(simulation)][-1]
    check_known_bug(recover_with_one_disk(simulation, record, record.next_holder.site))


def recover_with_newest_receiver(seed):
    simulation = create_simulation(seed)
    saved = simulation.checker.saved.values()
    record = [x for x in saved if x.next_holder.site in list_backup_sites(simulation)][-1]
    return recover_with_one_disk(simulation, record, record.next_holder.site)


@expect_failure("above 16 members the snapshot of a round need not go to its last receiver")
def test_recovery_keeps_the_newest_save_outside_the_log_on_its_receivers_disk():
    check_known_bug_with_seeds(recover_with_newest_receiver, 1, max_count=12)

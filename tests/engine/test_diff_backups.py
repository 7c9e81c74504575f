"""Saved updates survive the loss of every log site's disk, through the diffs at other sites."""

from collections import Counter
from itertools import pairwise, takewhile

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.consensus import backup_writer
from parallax_walk.engine.consensus.backup_tracker import BackupTracker
from parallax_walk.engine.consensus.coordinator import Coordinator, get_round_interval_s
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import BackupStored, DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.messages import LedgerRequest, TreeRequest, WeightsRequest
from parallax_walk.engine.visits import committee, record_builder
from parallax_walk.engine.visits.committee import CommitteeFields
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.leases import LEASE_DURATION_S
from parallax_walk.protocol.records import Kind
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import find_snapshot_name, parse_blob_name
from tests.engine import test_diff_log
from tests.engine.test_diff_log import (
    Traffic,
    list_keepers,
    use_rules_of_large_consortia,  # noqa: F401
)

DESIGNS = [BackupDesign.DIFFS, BackupDesign.SNAPSHOTS]


def create_simulation(*arguments, backup_design=BackupDesign.DIFFS, **options):
    """Rounds count diffs whenever snapshots are slow. Without snapshots they always do."""
    return test_diff_log.create_simulation(*arguments, backup_design=backup_design, **options)


def list_lost_steps(simulation, saved):
    return [x.step for x in saved if not simulation.checker.history.newest.has_retained(x)]


def wipe_log_sites(simulation):
    """Return the updates that the other sites have logged as saved."""
    sites = list_keepers(simulation)
    simulation.wipe_sites(sites)
    simulation.loop.run_for(1)
    return [x for x in simulation.checker.saved.values() if x.next_holder.site not in sites]


def list_diff_files(simulation, record):
    return [
        (machine.disk, name)
        for machine in simulation.machines
        for name in machine.disk.blobs
        if (parsed := parse_blob_name(name)) and parsed[0] == record.weights_hash and parsed[1]
    ]


@pytest.mark.parametrize("publish_interval_s", [2.0, 1000.0])
def test_replacement_rebuilds_the_weights_without_an_operator(publish_interval_s):
    walk = WalkSettings(publish_interval_s=publish_interval_s)
    simulation = create_simulation(24, depth=12, walk=walk)
    simulation.wait_for_saves(100)
    wipe_log_sites(simulation)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, simulation.checker.saved.values())
    assert simulation.event_counts["weights_rebuilt"] == 1


@pytest.mark.parametrize("site_count", [9, 12])
def test_recovery_rebuilds_the_weights_although_most_updates_stayed_among_log_sites(site_count):
    simulation = create_simulation(site_count)
    simulation.wait_for_saves(30)
    sites, saved = list_keepers(simulation), wipe_log_sites(simulation)
    simulation.start_sites(sites)
    simulation.run_recover()
    simulation.wait_for_saves(3)
    assert saved and not list_lost_steps(simulation, saved)


def test_rebuild_skips_a_damaged_copy_and_survives_a_power_loss():
    simulation = create_simulation(24, depth=12)
    saved = wipe_log_sites_during_power_loss(simulation)
    record = next(x for x in reversed(saved) if len(list_diff_files(simulation, x)) == 2)
    disk, name = list_diff_files(simulation, record)[0]
    next(x for x in simulation.machines if x.disk is disk).record_lost_files(simulation.loop.now)
    disk.blobs[name] = disk.blobs[name][:-9] + bytes(9)
    simulation.checker.check_event = ignore_rejections(simulation.checker.check_event)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert simulation.event_counts["diff_rejected"] == 1
    assert not list_lost_steps(simulation, saved)


def wipe_log_sites_during_power_loss(simulation):
    simulation.cut_power(simulation.sites)
    return wipe_log_sites(simulation)


def ignore_rejections(check_event):
    return lambda host, event, fields: event == "diff_rejected" or check_event(host, event, fields)


def test_recovery_resumes_before_the_first_diff_that_no_disk_has():
    simulation = create_simulation(24, depth=12)
    lost = wipe_log_sites_during_power_loss(simulation)[-5]
    for disk, name in list_diff_files(simulation, lost):
        del disk.blobs[name]
    simulation.start_sites(simulation.sites)
    assert simulation.expect_pause().cause is PauseCause.NO_WEIGHTS
    plan = simulation.run_recover()
    assert plan.may_have_lost_saved_updates
    assert plan.entry.record.recovery.source_step == lost.step - 1


def test_coordinator_finds_another_site_if_author_and_receiver_store_nothing():
    simulation = create_simulation(24, depth=12)
    for site in simulation.list_others(list_keepers(simulation)):
        simulation.hosts[site].engine._backup_writer._add_own_records = lambda: None
    simulation.wait_for_saves(40)
    saved = wipe_log_sites(simulation)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


@pytest.mark.parametrize("design", DESIGNS)
@pytest.mark.parametrize("loss", ["of_diffs", "all_but_the_third", "first_of_each_step"])
def test_receivers_save_despite_lost_receipts(design, loss):
    simulation = create_simulation(backup_design=design)
    traffic, step = Traffic(simulation), simulation.checker.chosen[-1].step + 20
    site, counts = simulation.list_others(list_keepers(simulation))[-1], Counter()

    def is_lost(sender, neighbor, message):
        coordinator = simulation.hosts[sender].engine._coordinator.find_coordinator()
        if not isinstance(message, BackupStored) or neighbor != coordinator:
            return False
        counts.update([message.step, "all"])
        return {
            "of_diffs": message.base_hash is not None,
            "all_but_the_third": counts["all"] % 3,
            "first_of_each_step": counts[message.step] == 1,
        }[loss]

    def has_saved():
        saved = simulation.checker.saved.values()
        return any(x.step > step and x.next_holder.site == site for x in saved)

    traffic.is_lost = is_lost
    assert simulation.loop.run_until(has_saved, 10)
    assert counts["all"] > 20


@pytest.mark.parametrize("design", DESIGNS)
def test_nothing_is_witnessed_or_saved_until_a_backup_is_confirmed(design):
    simulation = create_simulation(17, backup_design=design)
    traffic, checker = Traffic(simulation), simulation.checker
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, BackupStored)
    simulation.loop.run_for(2)
    counts = checker.history.witnessed.slot, len(checker.saved)
    read_count = simulation.event_counts["read"]
    # This outlasts a read lease.
    simulation.loop.run_for(LEASE_DURATION_S + 5)
    assert (checker.history.witnessed.slot, len(checker.saved)) == counts
    assert simulation.event_counts["read"] > read_count
    assert not simulation.event_counts["read_refused"]
    assert simulation.event_counts["backup_requested"] < 10
    traffic.is_lost = lambda site, neighbor, message: False
    simulation.wait_for_saves(20, timeout_s=10)


def test_backups_need_no_request_unless_author_and_receiver_are_log_sites():
    simulation = create_simulation(24, depth=12)
    traffic, keepers = Traffic(simulation), set(list_keepers(simulation))
    simulation.wait_for_saves(60)
    records = [message.record for message in traffic.list_messages(DiffBackupRequest)]
    assert records and all({x.author, x.next_holder.site} <= keepers for x in records)
    # A log site that receives such an update has another site store its snapshot.
    due = [
        x for x in simulation.checker.saved.values() if x.step == backup_writer.SNAPSHOT_INTERVAL
    ]
    senders = [site for site, _, item in traffic.frames if isinstance(item, WeightsBackupRequest)]
    assert set(senders) <= keepers & {x.next_holder.site for x in due} and len(senders) <= 1
    assert not simulation.event_counts["backup_requested"]


def test_diffs_are_released_without_versions_and_still_rebuild_the_weights():
    simulation = create_simulation(22, depth=21)
    simulation.wait_for_saves(700)
    others = simulation.list_others(list_keepers(simulation))
    assert max(len(simulation.machines[site].disk.blobs) for site in others) < 60
    saved = wipe_log_sites(simulation)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


@pytest.mark.parametrize("is_moving", [False, True])
def test_records_that_the_coordinator_has_missed_need_no_complete_weights(monkeypatch, is_moving):
    record_commits = BackupTracker._record_commits

    def record_some_commits(tracker, records):
        last = records[-1]
        sites = {*dict(last.child_acceptors), last.learner}
        kept = [x for x in records[:-1] if x.slot % 2 or {x.author, x.next_holder.site} & sites]
        record_commits(tracker, [*kept, last])

    monkeypatch.setattr(BackupTracker, "_record_commits", record_some_commits)
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 1000)
    simulation = create_simulation(24, depth=20)
    traffic, acceptors = Traffic(simulation), simulation.list_acceptors()
    for site in acceptors[:3] if is_moving else ():
        monkeypatch.setattr(Coordinator, "find_coordinator", lambda _, site=site: site)
        # The advertisement that moves the coordinator causes a poll at every site.
        for host in simulation.hosts.values():
            host.engine.request_poll()
        simulation.wait_for_saves(25, timeout_s=2)
    simulation.wait_for_saves(60, timeout_s=3)
    assert not traffic.list_messages(WeightsBackupRequest)
    # In the longer run, sites also fetch weights to release their diffs.
    assert is_moving or not traffic.list_messages(WeightsRequest)


def list_sole_backups_of_learner(simulation):
    """Return the earlier updates that had no author or receiver outside the log but the learner."""
    chosen, keepers = simulation.checker.chosen, set(list_keepers(simulation))
    learner = chosen[-1].learner
    updates = (x for x in takewhile(lambda x: x.learner is None, chosen) if x.kind is Kind.UPDATE)
    return [x for x in updates if {learner} <= {x.author, x.next_holder.site} <= keepers]


def list_outside_disks(simulation):
    sites = simulation.list_others(list_keepers(simulation))
    return {site: simulation.machines[site].disk for site in sites}


def test_backups_of_a_site_that_becomes_the_learner_are_replaced():
    simulations = (create_simulation(24, 8, link_offsets=(1, 3), seed=seed) for seed in range(30))
    simulation = next(filter(list_sole_backups_of_learner, simulations))
    disks = list_outside_disks(simulation).values()
    for record in list_sole_backups_of_learner(simulation):
        assert any(disk in disks for disk, _ in list_diff_files(simulation, record))
    saved = wipe_log_sites(simulation)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


def test_snapshot_replaces_the_backups_of_a_new_learner_if_the_log_lacks_them(monkeypatch):
    simulation = create_simulation(24, depth=8, link_offsets=(1, 3))
    checker, keepers = simulation.checker, set(list_keepers(simulation))
    pairs = ({x.author, x.next_holder.site} - keepers for x in checker.saved.values())
    (learner,), first_slot = next(x for x in pairs if len(x) == 1), len(checker.chosen)
    monkeypatch.setattr(DiffPool, "can_serve_diff", lambda pool, record: False)
    monkeypatch.setattr(record_builder, "plan_committee", lambda *_: CommitteeFields(None, learner))
    assert simulation.loop.run_until(lambda: checker.history.witnessed.learner == learner, 5)
    later = [item for item in checker.chosen[first_slot:] if item.learner == learner]
    disks = list_outside_disks(simulation).values()
    assert any(find_snapshot_name(disk.blobs, x.weights_hash) for disk in disks for x in later)
    monkeypatch.undo()
    saved = wipe_log_sites(simulation)
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


def test_ledger_rows_of_saves_among_log_sites_survive_their_disks():
    simulation = create_simulation(24, depth=8, link_offsets=(1, 3))
    keepers, saved = set(list_keepers(simulation)), simulation.checker.saved
    traffic, first_slot = Traffic(simulation), len(simulation.checker.chosen)
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, LedgerRequest)
    simulation.wait_for_saves(40)
    records = [x for x in saved.values() if x.slot > first_slot]
    assert any({x.author, x.next_holder.site} <= keepers for x in records)
    wipe_log_sites(simulation)
    simulation.expect_resumption()
    simulation.loop.run_for(1)
    slots = {slot for machine in simulation.machines for slot in machine.disk.rows}
    assert {x.slot for x in records if {x.author, x.next_holder.site} <= keepers} <= slots


def lose_log_without_backup_requests(simulation, traffic):
    """`traffic` drops every WeightsBackupRequest.

    A replacement's coordinator has no receipts, so without snapshots its first round needs one
    request. That gets through only once the replacement has kept every save.
    """
    saved, checker = wipe_log_sites(simulation), simulation.checker
    assert simulation.loop.run_until(lambda: any(x.is_replacement for x in checker.chosen), 30)
    assert not list_lost_steps(simulation, saved)
    if simulation.schedule.backup_design is BackupDesign.DIFFS:
        traffic.is_lost = lambda site, neighbor, message: False
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, saved)


@pytest.mark.parametrize("design", DESIGNS)
def test_saves_need_no_download_of_weights_after_a_rotation(monkeypatch, design):
    simulation = create_simulation(24, depth=12, backup_design=design)
    traffic, learner = Traffic(simulation), simulation.checker.chosen[-1].learner
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, WeightsBackupRequest)
    acceptors, request_count = (
        simulation.list_acceptors(),
        simulation.event_counts["backup_requested"],
    )
    monkeypatch.setattr(Coordinator, "find_coordinator", lambda _: acceptors[-1])
    with monkeypatch.context() as patch:
        patch.setattr(committee, "TERM_DEADLINE_COUNT", 0.01)
        assert simulation.loop.run_until(lambda: learner in simulation.list_acceptors(), 5)
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].learner is not None, 5)
    simulation.loop.run_for(1)
    record = simulation.checker.chosen[-1]
    assert simulation.loop.run_until(
        lambda: simulation.checker.history.witnessed.slot >= record.slot, 1
    )
    assert simulation.event_counts["backup_requested"] == request_count
    monkeypatch.undo()
    lose_log_without_backup_requests(simulation, traffic)


@pytest.mark.parametrize("design", DESIGNS)
def test_rotation_that_moves_the_coordinator_delays_no_save(monkeypatch, design):
    monkeypatch.setattr(
        Coordinator,
        "find_coordinator",
        lambda self: self._replica.anchor.child_acceptors[0].site,
    )
    simulation = create_simulation(32, depth=5, link_offsets=(1, 5), backup_design=design)
    traffic, learner = Traffic(simulation), simulation.checker.chosen[-1].learner
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, WeightsBackupRequest)
    coordinator, times = simulation.list_acceptors()[0], [simulation.loop.now]
    simulation.listeners.append(lambda now, site, event, _: event == "saved" and times.append(now))
    with monkeypatch.context() as patch:
        patch.setattr(committee, "TERM_DEADLINE_COUNT", 0.01)
        assert simulation.loop.run_until(lambda: learner in simulation.list_acceptors(), 5)
    simulation.loop.run_for(3)
    assert simulation.list_acceptors()[0] != coordinator
    assert min(message.request.keeper_count for message in traffic.list_messages(TreeRequest))
    interval_s = get_round_interval_s(simulation.hosts[0].engine.context)
    assert max(b - a for a, b in pairwise([*times, simulation.loop.now])) < 1.25 * interval_s
    lose_log_without_backup_requests(simulation, traffic)

"""Each round puts its exact weights on one more disk outside the log, while that is quick."""

from itertools import pairwise

import pytest

from parallax_walk.engine.consensus import backup_snapshots, backup_writer
from parallax_walk.engine.consensus.backup_snapshots import MAX_WAIT_S
from parallax_walk.engine.consensus.backup_transfer import SnapshotSender
from parallax_walk.engine.consensus.coordinator import get_round_interval_s
from parallax_walk.engine.log.backup_messages import SnapshotChunk, SnapshotNotice, SnapshotRequest
from parallax_walk.engine.log.messages import BackupStored
from parallax_walk.engine.messages import WeightsRequest
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.errors import ConfigurationError
from parallax_walk.node.backup_design import VARIABLE_NAME, read_backup_design
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.storage.layout import find_snapshot_name, parse_blob_name
from parallax_walk.testbed.simulator.simulation import Simulation
from tests.engine.test_backup_repairs import list_outside_sites, list_unprotected_saves
from tests.engine.test_diff_backups import list_lost_steps
from tests.engine.test_diff_log import Traffic, create_simulation, list_keepers
from tests.engine.test_loss_bound import count_fatal_disks, get_saved_step, restart_without

SITE_COUNT = 18
DESIGNS = [BackupDesign.SNAPSHOTS, BackupDesign.REQUIRED_SNAPSHOTS]


def list_snapshot_sites(simulation, record):
    disks = {x: simulation.machines[x].disk for x in list_outside_sites(simulation)}
    return [
        site
        for site, disk in disks.items()
        if find_snapshot_name(disk.get_synced_blobs(), record.weights_hash)
    ]


def list_rounds(simulation, duration_s):
    """Return the time of each further round, and the sites that then had its snapshot."""
    rounds, history, end_time = [], simulation.checker.history, simulation.loop.now + duration_s
    step = history.witnessed.step
    while simulation.loop.now < end_time:
        simulation.loop.run_for(0.01)
        if history.witnessed.step > step:
            step = history.witnessed.step
            rounds.append((simulation.loop.now, list_snapshot_sites(simulation, history.witnessed)))
    return rounds


def get_longest_gap_s(rounds):
    return max(second[0] - first[0] for first, second in pairwise(rounds))


def get_interval_s(simulation):
    return get_round_interval_s(simulation.hosts[0].engine.context)


def delay_snapshots(monkeypatch, delay_s):
    send_snapshot = SnapshotSender._send_snapshot

    def send_late(sender, *arguments):
        sender._context.host.clock.call_later(delay_s, lambda: send_snapshot(sender, *arguments))

    monkeypatch.setattr(SnapshotSender, "_send_snapshot", send_late)


@pytest.mark.parametrize("design", DESIGNS)
def test_each_round_has_its_weights_on_another_outside_disk(design):
    simulation = create_simulation(SITE_COUNT, backup_design=design)
    step = get_saved_step(simulation)
    disk_count, rounds = count_fatal_disks(simulation, step), list_rounds(simulation, 2.5)
    assert len(rounds) >= 4 and all(sites for _, sites in rounds)
    assert len({sites[0] for _, sites in rounds[:4]}) == 4
    assert count_fatal_disks(simulation, step) >= disk_count + 3


def test_one_outside_disk_keeps_every_save_without_any_diff():
    simulation = create_simulation(24, depth=12)
    simulation.cut_power(simulation.sites)
    for machine in simulation.machines:
        for name in [item for item in machine.disk.blobs if parse_blob_name(item)[1]]:
            del machine.disk.blobs[name]
    saved = list(simulation.checker.saved.values())
    (site,) = list_snapshot_sites(simulation, simulation.checker.history.witnessed)
    restart_without(simulation, simulation.list_others([site]))
    simulation.run_recover()
    simulation.wait_for_saves(3)
    assert not list_lost_steps(simulation, saved)


def test_learner_sends_the_snapshots_without_reading_its_log_again(monkeypatch):
    simulation, loads, load = create_simulation(SITE_COUNT), [], WeightFiles.load
    learner = list_keepers(simulation)[-1]
    files, traffic = simulation.hosts[learner].engine.weights.files, Traffic(simulation)
    monkeypatch.setattr(WeightFiles, "load", lambda *x, **y: loads.append(x[0]) or load(*x, **y))
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 4)
    simulation.wait_for_saves(30)
    senders = [site for site, _, message in traffic.frames if isinstance(message, SnapshotNotice)]
    assert senders and set(senders) == {learner} and files not in loads
    assert not traffic.list_messages(WeightsRequest)


def test_snapshots_avoid_slow_links():
    slow_sites = range(6)
    uplinks = {site: 0.4 if site in slow_sites else 1000 for site in range(SITE_COUNT)}
    simulation = create_simulation(SITE_COUNT, 2, uplinks=uplinks, parameter_count=60_000)
    traffic = Traffic(simulation)
    simulation.loop.run_for(5)
    sites = {site for _, site, message in traffic.frames if isinstance(message, SnapshotChunk)}
    assert len(sites) > 2 and sites.isdisjoint(slow_sites)


def test_wait_for_snapshots_does_not_make_the_rounds_rarer(monkeypatch):
    simulation = create_simulation(SITE_COUNT, depth=12)
    delay_snapshots(monkeypatch, 0.2)
    simulation.loop.run_for(1)
    rounds = list_rounds(simulation, 3)
    assert all(sites for _, sites in rounds)
    assert len(rounds) >= 3 / get_interval_s(simulation) - 1


def test_slow_snapshots_delay_one_round_and_then_become_rare(monkeypatch):
    simulation = create_simulation(SITE_COUNT, depth=12)
    traffic, step = Traffic(simulation), get_saved_step(simulation)
    disk_count = count_fatal_disks(simulation, step)
    # Weights that take this long have a longer timeout, and no other site downloads them sooner.
    monkeypatch.setattr(backup_snapshots, "WEIGHTS_TIMEOUT_S", 5.0)
    monkeypatch.setattr(backup_writer.BackupWriter, "_has_excess_diffs", lambda writer: False)
    delay_snapshots(monkeypatch, 1.5)
    interval_s = get_interval_s(simulation)
    assert get_longest_gap_s([(simulation.loop.now, []), *list_rounds(simulation, 2)]) < (
        MAX_WAIT_S + 2 * interval_s
    )
    assert get_longest_gap_s(list_rounds(simulation, 7)) < 1.5 * interval_s
    assert len(traffic.list_messages(SnapshotRequest)) == 2
    assert count_fatal_disks(simulation, step) > disk_count


@pytest.mark.parametrize("design", DESIGNS)
def test_saves_wait_for_lost_snapshots_only_if_those_are_required(design):
    simulation = create_simulation(SITE_COUNT, backup_design=design)
    traffic = Traffic(simulation)
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, SnapshotChunk)
    simulation.loop.run_for(0.5)
    assert bool(list_rounds(simulation, 4)) == (design is BackupDesign.SNAPSHOTS)
    assert len(traffic.list_messages(SnapshotRequest)) <= 3
    traffic.is_lost = lambda site, neighbor, message: False
    assert any(sites for _, sites in list_rounds(simulation, 5))


def test_site_that_has_the_snapshot_already_sends_a_receipt():
    simulation = create_simulation(SITE_COUNT)
    learner = simulation.hosts[list_keepers(simulation)[-1]].engine
    committed, traffic = learner.replica.witnessed, Traffic(simulation)
    site = list_snapshot_sites(simulation, committed.anchor)[0]
    sender = learner._backup_writer._sender
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, SnapshotRequest)
    sender._choose_site = lambda record: site
    sender._build_weights(committed)
    simulation.loop.run_for(0.1)
    receipts = traffic.list_messages(BackupStored, site)
    assert (committed.anchor.step, None) in [(item.step, item.base_hash) for item in receipts]


def test_lost_receipt_costs_no_further_snapshot():
    simulation, lost = create_simulation(SITE_COUNT), []
    traffic = Traffic(simulation)

    def is_lost(site, neighbor, message):
        is_first = isinstance(message, BackupStored) and message.base_hash is None and not lost
        lost.extend([message] if is_first else [])
        return is_first

    traffic.is_lost = is_lost
    start, rounds = (simulation.loop.now, []), list_rounds(simulation, 3)
    assert lost and all(sites for _, sites in rounds)
    assert get_longest_gap_s([start, *rounds]) < MAX_WAIT_S


@pytest.mark.parametrize("design", DESIGNS)
def test_no_later_save_depends_on_a_wiped_snapshot(design):
    simulation = create_simulation(SITE_COUNT, backup_design=design)
    simulation.wipe_sites(list_snapshot_sites(simulation, simulation.checker.history.witnessed))
    # A round that has just ended can still be on its way to the receivers.
    simulation.loop.run_for(0.1)
    assert not list_unprotected_saves(simulation, 20)


@pytest.mark.parametrize("design", DESIGNS)
def test_acceptor_sends_the_snapshots_after_the_learner_has_stopped(design):
    simulation = create_simulation(SITE_COUNT, backup_design=design)
    simulation.stop_sites(list_keepers(simulation)[-1:])
    simulation.wait_for_saves(10)
    rounds = list_rounds(simulation, 2)
    assert len(rounds) >= 3 and all(sites for _, sites in rounds)


@pytest.mark.parametrize("design", DESIGNS)
def test_loss_of_the_log_needs_no_operator_and_no_rebuild(design):
    simulation = create_simulation(24, depth=12, backup_design=design)
    simulation.wipe_sites(list_keepers(simulation))
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, simulation.checker.saved.values())


def test_sites_without_snapshots_get_none_of_their_messages(monkeypatch):
    """Those of release 0.6.0 would drop them."""
    old_sites, create_host = range(0, SITE_COUNT, 2), Simulation._create_host

    def create_mixed_host(simulation, machine):
        host = create_host(simulation, machine)
        if machine.site in old_sites:
            context = host.engine.context
            context.backup_design = BackupDesign.DIFFS
            for kind in (SnapshotRequest, SnapshotNotice, SnapshotChunk):
                context.network._handlers[kind] = [lambda _, message: pytest.fail(str(message))]
        return host

    monkeypatch.setattr(Simulation, "_create_host", create_mixed_host)
    simulation = create_simulation(SITE_COUNT)
    # The coordinator is the first acceptor that runs.
    while (site := simulation.hosts[1].engine._coordinator.find_coordinator()) in old_sites:
        simulation.stop_sites([site])
        simulation.wait_for_saves(10)
    sites = {site for _, item in list_rounds(simulation, 3) for site in item}
    assert len(sites.difference(old_sites)) >= 2


def test_variable_selects_the_design(monkeypatch):
    monkeypatch.delenv(VARIABLE_NAME, raising=False)
    assert read_backup_design() is BackupDesign.SNAPSHOTS
    monkeypatch.setenv(VARIABLE_NAME, "diffs")
    assert read_backup_design() is BackupDesign.DIFFS
    monkeypatch.setenv(VARIABLE_NAME, "none")
    with pytest.raises(ConfigurationError, match="diffs, required_snapshots, got 'none'"):
        read_backup_design()

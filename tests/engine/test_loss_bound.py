"""Above 16 members: how many disks must be lost with a save, and what such a loss then costs.

journal/diff-backups.md has the argument.
"""

import pytest

from parallax_walk.engine.consensus import backup_writer
from parallax_walk.engine.consensus.backup_tracker import BackupTracker
from parallax_walk.engine.log.messages import DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.messages import LedgerRequest, Propose, TreeRequest
from parallax_walk.engine.visits import committee, early_turn, record_builder
from parallax_walk.engine.visits.committee import CommitteeFields
from parallax_walk.engine.visits.outcome import Outcome
from parallax_walk.protocol import backups
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.messages import Commit
from parallax_walk.protocol.records import Kind
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import parse_blob_name
from parallax_walk.testbed.simulator import fatal_sets
from parallax_walk.testbed.simulator.copies import list_synced_weights
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.engine.test_diff_backups import list_lost_steps
from tests.engine.test_diff_log import Traffic, create_simulation, list_keepers

# The figures of docs/protocol.md. In release 0.5.0, seven or eight disks could lose a save.
MIN_DISK_COUNT, SNAPSHOT_INTERVAL = 9, 128


def list_fatal_sets(simulation, step):
    steps = {record.weights_hash: record.step for record in simulation.checker.chosen}
    return fatal_sets.list_fatal_sets(simulation.machines, steps, step)


def count_fatal_disks(simulation, step):
    return min(map(len, list_fatal_sets(simulation, step).values()))


def get_saved_step(simulation):
    return max(record.step for record in simulation.checker.saved.values())


def restart_without(simulation, sites):
    simulation.cut_power(simulation.sites)
    simulation.wipe_sites(sites)
    simulation.start_sites(simulation.sites)


@pytest.mark.parametrize(("site_count", "depth"), [(17, 6), (24, 2), (40, 24)])
def test_nine_disks_hold_a_save_while_the_log_has_a_learner(site_count, depth):
    simulation = create_simulation(site_count, depth, backup_design=BackupDesign.DIFFS)
    assert count_least_disks(simulation, 40) == MIN_DISK_COUNT


@pytest.mark.parametrize(("site_count", "depth"), [(17, 6), (24, 2)])
def test_snapshots_put_a_save_on_no_fewer_disks(site_count, depth):
    assert count_least_disks(create_simulation(site_count, depth), 40) >= MIN_DISK_COUNT


@pytest.mark.parametrize(("site_count", "depth"), [(17, 6), (24, 2)])
def test_eight_disks_hold_a_save_across_rotations(monkeypatch, site_count, depth):
    """Every run must keep the bound. Whether a run reaches it depends on the seed."""
    for seed in range(10):
        simulation = create_simulation(site_count, depth, seed=seed)
        chosen, first_slot = simulation.checker.chosen, len(simulation.checker.chosen)
        with monkeypatch.context() as patch:
            patch.setattr(committee, "TERM_DEADLINE_COUNT", 0.01)
            disk_count = count_least_disks(simulation, 60)
            while sum(record.closes_term for record in chosen[first_slot:]) < 2:
                assert len(chosen) < first_slot + 300, "fewer than two rotations in 300 records"
                disk_count = min(disk_count, count_least_disks(simulation, 20))
        assert disk_count >= MIN_DISK_COUNT - 1
        if disk_count == MIN_DISK_COUNT - 1:
            return
    pytest.fail(f"no run had a save on exactly {MIN_DISK_COUNT - 1} disks")


def test_save_gains_disks_with_the_later_saves():
    simulation = create_simulation(24, depth=12)
    step = get_saved_step(simulation)
    disk_count = count_fatal_disks(simulation, step)
    simulation.wait_for_saves(24)
    assert count_fatal_disks(simulation, step) > disk_count


def count_least_disks(simulation, save_count):
    """Return the size of the smallest fatal set at any of the next `saved` events."""
    counts = []

    def count_disks(now, site, event, fields):
        if event == "saved":
            counts.append(count_fatal_disks(simulation, fields["step"]))

    simulation.listeners.append(count_disks)
    simulation.wait_for_saves(save_count)
    return min(counts)


@pytest.mark.parametrize("index", range(MIN_DISK_COUNT))
def test_any_one_disk_of_the_smallest_fatal_set_keeps_every_save(index):
    simulation = create_simulation(17)
    sites = min(list_fatal_sets(simulation, get_saved_step(simulation)).values(), key=len)
    saved = list(simulation.checker.saved.values())
    restart_without(simulation, sites - {sorted(sites)[index]})
    simulation.run_recover()
    simulation.wait_for_saves(3)
    assert not list_lost_steps(simulation, saved)


def test_walk_pauses_and_names_the_step_without_a_fatal_set():
    simulation = create_simulation(32)
    saved_step = get_saved_step(simulation)
    step, sites = min(list_fatal_sets(simulation, saved_step).items(), key=lambda x: len(x[1]))
    restart_without(simulation, sites)
    pause = simulation.expect_pause()
    assert pause.cause is PauseCause.NO_WEIGHTS
    assert f"up to step {simulation.checker.history.witnessed.step};" in pause.reason
    plan = simulation.run_recover()
    assert plan.may_have_lost_saved_updates
    assert plan.entry.record.recovery.source_step == step - 1


def test_only_site_with_a_disk_announces_the_loss_of_its_saves():
    simulation = create_simulation(17)
    site = simulation.list_others(list_keepers(simulation))[0]
    simulation.wipe_sites(simulation.list_others([site]))
    simulation.start_sites(simulation.sites)
    assert simulation.expect_recovery()


def test_lost_diff_costs_no_update_before_the_last_snapshot():
    simulation = create_simulation(40, depth=24, backup_design=BackupDesign.DIFFS)
    simulation.wait_for_saves(2 * SNAPSHOT_INTERVAL + 1 - get_saved_step(simulation))
    # The download starts after the round that saves its update, and ends before the next round.
    step = simulation.checker.history.witnessed.step
    assert simulation.loop.run_until(lambda: get_saved_step(simulation) > step, 2)
    simulation.cut_power(simulation.sites)
    sets = list_fatal_sets(simulation, get_saved_step(simulation))
    assert min(len(sets[step]) for step in range(1, SNAPSHOT_INTERVAL)) > MIN_DISK_COUNT
    for machine in simulation.machines:
        machine.record_lost_files(simulation.loop.now)
        for name in [x for x in machine.disk.blobs if (parse_blob_name(x) or [0, 0])[1]]:
            del machine.disk.blobs[name]
    restart_without(simulation, list_keepers(simulation))
    assert simulation.expect_pause().cause is PauseCause.NO_WEIGHTS
    assert simulation.run_recover().entry.record.recovery.source_step >= 2 * SNAPSHOT_INTERVAL


def test_receiver_that_keeps_the_log_has_another_site_store_its_snapshot(monkeypatch):
    simulation = create_simulation(17, backup_design=BackupDesign.DIFFS)
    traffic, keepers = Traffic(simulation), list_keepers(simulation)
    monkeypatch.setattr(backup_writer, "SNAPSHOT_INTERVAL", 1)
    for site in simulation.list_others(keepers):
        simulation.hosts[site].engine._backup_writer._is_snapshot_due = lambda record: False
    step = get_saved_step(simulation)
    disk_count = count_fatal_disks(simulation, step)
    simulation.wait_for_saves(30)
    assert traffic.list_messages(WeightsBackupRequest)
    assert count_fatal_disks(simulation, step) > disk_count


def test_weights_that_can_be_abandoned_release_no_backup():
    simulation, hashes = create_simulation(17), set()
    site = simulation.list_others(list_keepers(simulation))[0]
    # The site's own records would pin files too.
    simulation.hosts[site].trainer.get_error = lambda: "the trainer is starting"
    simulation.loop.run_for(2)
    Traffic(simulation).is_lost = lambda _, neighbor, message: isinstance(message, TreeRequest)
    source = simulation.hosts[simulation.list_acceptors()[0]].engine
    for _ in range(2):
        simulation.loop.run_for(0.5)
        source.context.network.send(site, WeightsBackupRequest(source.replica.committed))
        simulation.loop.run_for(0.5)
        hashes |= list_synced_weights(simulation.machines[site].disk)
    simulation.loop.run_for(2.5)
    unwitnessed = simulation.checker.chosen[simulation.checker.history.witnessed.slot + 1 :]
    hashes &= {record.weights_hash for record in unwitnessed}
    assert len(hashes) >= 2 and hashes <= list_synced_weights(simulation.machines[site].disk)


def test_rows_of_passes_and_ends_of_terms_survive_the_log(monkeypatch):
    simulation = create_simulation(24, depth=8, link_offsets=(1, 3))
    keepers, first_slot = set(list_keepers(simulation)), len(simulation.checker.chosen)
    traffic = Traffic(simulation)
    # A message of its own could be on its way, or be lost, when a later update is saved.
    traffic.is_lost = lambda site, neighbor, message: (
        isinstance(message, LedgerRequest)
        or (isinstance(message, DiffBackupRequest) and message.parent is None)
    )
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    choose_outcome = early_turn.EarlyTurn.choose_outcome
    with monkeypatch.context() as patch:
        patch.setattr(
            early_turn.EarlyTurn,
            "choose_outcome",
            lambda turn, chain: (
                Outcome(Kind.PASS)
                if chain.tail.next_holder.site in keepers
                else choose_outcome(turn, chain)
            ),
        )
        simulation.wait_for_saves(40)
    records = simulation.checker.chosen[first_slot:]
    slots = {x.slot for x in records if {x.author, x.next_holder.site} <= keepers}
    saved_slot = max(record.slot for record in simulation.checker.saved.values())
    slots = {slot for slot in slots if slot <= saved_slot}
    assert slots and slots <= list_surviving_slots(simulation)


def test_row_that_ends_a_term_survives_although_the_token_passes_it_to_nobody(monkeypatch):
    simulation = create_simulation(24, depth=8)
    traffic, chosen = Traffic(simulation), simulation.checker.chosen
    keepers, first_slot = list_keepers(simulation), len(chosen)
    coordinator = simulation.hosts[0].engine._coordinator.find_coordinator()

    def is_lost(site, neighbor, message):
        if neighbor in list_keepers(simulation) or isinstance(message, Commit):
            return isinstance(message, LedgerRequest)
        # A later certificate can overtake this one in every other kind of message.
        body = getattr(message, "request", message)
        chain = (
            body.proposal.chain if isinstance(body, Propose) else getattr(body, "committed", None)
        )
        is_closing = chain is not None and chain.anchor.closes_term
        return is_closing or isinstance(message, LedgerRequest)

    # The announcement of the certificate reaches other sites only while they await the token.
    receiver = simulation.hosts[coordinator].engine._receiver
    receiver._list_waiting_sites = lambda: keepers
    traffic.is_lost, plan_committee = is_lost, record_builder.plan_committee
    monkeypatch.setattr(
        record_builder,
        "plan_committee",
        lambda context, chain, *arguments: (
            plan_committee(context, chain, *arguments)
            if context.site in keepers
            else CommitteeFields(None, chain.tail.learner)
        ),
    )
    simulation.stop_sites([max(set(keepers[:-1]) - {coordinator})])
    simulation.wait_for_saves(30)
    slots = {record.slot for record in chosen[first_slot:] if record.closes_term}
    assert slots and slots <= list_surviving_slots(simulation)


def list_surviving_slots(simulation):
    sites = simulation.list_others(list_keepers(simulation))
    return {slot for site in sites for slot in simulation.machines[site].disk.rows}


def test_checker_catches_a_save_after_an_update_without_a_backup(monkeypatch):
    evidence = backups.Evidence(frozenset(), 0)
    monkeypatch.setattr(backups, "_list_evidence", lambda *_: iter([evidence]))
    monkeypatch.setattr(BackupTracker, "request_backups", lambda *_: None)
    with pytest.raises(ViolationError, match="has no backup outside the log"):
        create_simulation(17, backup_design=BackupDesign.DIFFS).wait_for_saves(60)

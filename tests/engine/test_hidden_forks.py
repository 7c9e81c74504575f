"""No site takes certificates, rows or versions of a history that is not shown to be its own."""

from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from parallax_walk.engine.consensus.election_history import ElectionHistory
from parallax_walk.engine.messages import VersionList
from parallax_walk.engine.timeouts import LAZY_WRITE_INTERVAL_S
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.forks import (
    Fork,
    is_ancestry_hidden,
    is_history_abandoned,
    list_kept_elections,
)
from parallax_walk.protocol.records import LedgerRow, RecoveryDetails
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import ELECTIONS_KEY
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.engine.test_recovery_survey import request_plan
from tests.simulator.forked import ForkedSimulation, disable_checker
from tests.simulator.scripted import ScriptedSimulation

# More than a record lists.
HIDING_ELECTION_COUNT = 10


def create_fork(monkeypatch, election_count, is_suspended=False, first_election_count=0, **options):
    """Return the simulation and the witness's anchor, while the witness is still out."""
    simulation = ForkedSimulation(**options)
    simulation.run_elections(first_election_count)
    disable_checker(monkeypatch)
    if is_suspended:
        simulation.set_paused(simulation.witness, True)
    else:
        simulation.stop_sites([simulation.witness])
        simulation.start_site(simulation.witness)
        simulation.stop_sites([simulation.witness])
    anchor = simulation.hosts[simulation.witness].engine.replica.anchor
    simulation.restore_others()
    simulation.wait_for_events("saved", anchor.slot + 15)
    simulation.run_elections(election_count)
    return simulation, anchor


def delete_all_rows(simulation, sites, keeps_elections=False):
    """First let `sites` store a recent anchor, without which they would need the rows too."""
    simulation.loop.run_for(2 * LAZY_WRITE_INTERVAL_S)
    simulation.stop_sites(sites)
    for site in sites:
        disk = simulation.machines[site].disk
        disk.delete_rows(list(disk.rows))
        if not keeps_elections:
            disk.write_batch({ELECTIONS_KEY: b""}, [])
        disk.sync()
    simulation.start_sites(sites)


def list_stored_hashes(simulation, sites):
    disks = [simulation.machines[site].disk for site in sites]
    return {row.record.hash for disk in disks for row in disk.rows.values()}


@pytest.mark.parametrize("is_suspended", [False, True])
@pytest.mark.parametrize("election_count", [1, HIDING_ELECTION_COUNT])
def test_witness_keeps_its_history_despite_later_elections(
    monkeypatch, election_count, is_suspended
):
    simulation, anchor = create_fork(monkeypatch, election_count, is_suspended)
    simulation.set_paused(simulation.witness, False)
    simulation.start_site(simulation.witness)
    simulation.loop.run_for(10)
    assert (
        simulation.hosts[simulation.witness].engine.replica.anchor.election_id == anchor.election_id
    )
    assert simulation.event_counts["fork_detected"] == len(simulation.sites)


@pytest.mark.parametrize("keeps_witness_history", [False, True])
def test_other_election_in_the_anchor_slot_raises_the_alarm(monkeypatch, keeps_witness_history):
    simulation, anchor = create_fork(
        monkeypatch, HIDING_ELECTION_COUNT, retained_version_count=1000
    )
    witness, others = simulation.witness, simulation.others
    deleted_hashes = list_stored_hashes(simulation, others)
    deleted_hashes -= list_stored_hashes(simulation, [witness])
    delete_all_rows(simulation, others, keeps_elections=True)
    simulation.start_site(witness)
    simulation.loop.run_for(10)
    assert simulation.event_counts["fork_detected"] == len(simulation.sites)
    simulation.stop_sites(simulation.sites)
    simulation.start_sites(simulation.sites)
    assert {simulation.get_pause(site).cause for site in simulation.sites} == {PauseCause.FORK}
    simulation.loop.run_for(5)
    assert simulation.hosts[witness].engine.replica.anchor == anchor

    # `recover` refuses a site whose ledger is a prefix of another's in the same history.
    newest = max(others, key=lambda site: simulation.hosts[site].engine.replica.anchor.slot)
    chosen, abandoned = (witness, newest) if keeps_witness_history else (newest, witness)
    kept_versions = list_versions(simulation, chosen)
    abandoned_versions = list_versions(simulation, abandoned) - kept_versions
    abandoned_hashes = list_stored_hashes(simulation, [abandoned])
    if keeps_witness_history:
        abandoned_hashes |= deleted_hashes | {
            simulation.hosts[abandoned].engine.replica.anchor.hash
        }
    assert kept_versions and abandoned_versions and abandoned_hashes
    recover_through_site(simulation, monkeypatch, chosen)
    simulation.loop.run_for(20)
    assert kept_versions <= list_versions(simulation, chosen)
    assert abandoned_hashes.isdisjoint(list_stored_hashes(simulation, [chosen]))
    for site in simulation.sites:
        assert simulation.hosts[site].engine.replica.has_rejoined
        assert abandoned_versions.isdisjoint(list_versions(simulation, site))


def test_witness_keeps_its_state_to_itself_if_no_row_can_decide(monkeypatch):
    simulation, anchor = create_fork(monkeypatch, HIDING_ELECTION_COUNT)
    witness, others = simulation.witness, simulation.others
    delete_all_rows(simulation, others)
    own_hashes = list_stored_hashes(simulation, [witness])
    simulation.start_site(witness)
    simulation.loop.run_for(30)
    assert simulation.hosts[witness].engine.replica.anchor == anchor
    assert list_stored_hashes(simulation, [witness]) == own_hashes
    assert own_hashes.isdisjoint(list_stored_hashes(simulation, others))
    pause = simulation.get_pause(witness)
    assert (pause.cause, "with an empty one" in pause.reason) == (PauseCause.NOT_CAUGHT_UP, True)
    simulation.wait_for_events("saved", 3)

    simulation.stop_sites([witness])
    simulation.machines[witness].wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.start_site(witness)
    assert simulation.loop.run_until(
        lambda: simulation.hosts[witness].engine.replica.has_rejoined, 20
    )


@pytest.mark.parametrize("has_election_lists", [True, False])
def test_site_that_missed_many_elections_of_its_own_history_catches_up(
    monkeypatch, has_election_lists
):
    if not has_election_lists:
        # The elections of release 0.4.0 are in no list, so only ledger rows show the ancestry.
        monkeypatch.setattr(ElectionHistory, "get_election_id", lambda self, slot: None)
    simulation = ForkedSimulation()
    simulation.set_paused(simulation.witness, True)
    simulation.run_elections(HIDING_ELECTION_COUNT)
    position = simulation.checker.chosen[-1].position
    simulation.set_paused(simulation.witness, False)
    positions = simulation.checker.last_update_positions
    assert simulation.loop.run_until(lambda: positions[simulation.witness] > position, 30)


@pytest.mark.parametrize("is_restored", [False, True])
def test_site_catches_up_after_many_elections_whose_rows_have_expired(is_restored):
    simulation, site = ScriptedSimulation(5, ledger_retention_slots=8), 0
    others, backups = simulation.list_others([site]), simulation.create_backups()
    simulation.stop_sites([site])
    if is_restored:
        simulation.restore_sites([site], backups, "file_copy")
    for _ in range(2 * HIDING_ELECTION_COUNT):
        simulation.stop_sites(others)
        simulation.start_sites(others)
        simulation.wait_for_saves(3)
    simulation.start_site(site)
    anchor, newest = simulation.hosts[site].engine.replica.anchor, simulation.checker.chosen[-1]
    rows = [row for item in others for row in simulation.machines[item].disk.rows.values()]
    assert rows and all(is_ancestry_hidden(anchor, row.record) for row in rows)
    positions = simulation.checker.last_update_positions
    assert simulation.loop.run_until(lambda: positions[site] > newest.position, 30)


def test_election_history_drops_elections_that_the_anchor_does_not_link_to():
    simulation = ScriptedSimulation(5)
    engine = simulation.hosts[0].engine
    anchor = engine.replica.anchor.replace_fields(
        election_slot=40, election_id=4, earlier_elections=((30, 3),)
    )
    for stored, expected_ids in (
        ([(35, 9), (30, 3), (20, 2)], [None, 2, 3, 4]),
        ([(30, 9), (20, 2)], [None, None, 3, 4]),
    ):
        simulation.machines[0].disk.write_batch({ELECTIONS_KEY: msgpack.encode(stored)}, [])
        replica = SimpleNamespace(anchor=anchor, add_commit_listener=lambda _: None)
        history = ElectionHistory(engine.context, replica)
        assert [history.get_election_id(slot) for slot in (19, 29, 39, 40)] == expected_ids


def test_version_list_of_another_history_is_not_merged(monkeypatch):
    simulation, _ = create_fork(
        monkeypatch, HIDING_ELECTION_COUNT, is_suspended=True, retained_version_count=100
    )
    message = simulation.hosts[simulation.witness].engine.publisher.archive.broadcast._message
    assert isinstance(message, VersionList)
    archive = simulation.hosts[simulation.others[0]].engine.publisher.archive
    own_steps = {version.step for version in archive.versions}
    # Both histories may have published at the same steps, where a site prefers its own version.
    unused_step = min(set(range(max(own_steps))) - own_steps)
    moved = replace(message.published[-1], step=unused_step)
    message = replace(message, published=[*message.published, moved])
    foreign = set(message.published) - set(archive.versions)
    assert moved in foreign
    archive._receive_list(simulation.witness, message)
    simulation.loop.run_for(5)
    assert foreign.isdisjoint(archive.versions)


@pytest.mark.parametrize("election_count", [1, HIDING_ELECTION_COUNT])
def test_abandoned_rows_behind_a_gap_do_not_spread_after_a_recovery(monkeypatch, election_count):
    simulation, _ = create_fork(monkeypatch, election_count)
    witness, others = simulation.witness, simulation.others
    abandoned_hashes = list_stored_hashes(simulation, [witness])
    delete_all_rows(simulation, others)
    recover_through_site(simulation, monkeypatch, others[0])
    simulation.start_site(witness)
    simulation.loop.run_for(30)
    assert simulation.hosts[witness].engine.replica.has_rejoined
    assert abandoned_hashes.isdisjoint(list_stored_hashes(simulation, others))
    # The witness deletes them only if the recovery record shows their election to be another.
    kept_hashes = abandoned_hashes & list_stored_hashes(simulation, [witness])
    assert kept_hashes == (set() if election_count == 1 else abandoned_hashes)


def recover_through_site(simulation, monkeypatch, site):
    planner = simulation.hosts[site].engine.recovery_planner
    plan_recovery = planner.plan_recovery
    with monkeypatch.context() as patch:
        patch.setattr(type(planner), "plan_recovery", lambda _, callback: plan_recovery(callback))
        patch.setattr(simulation.checker, "check_recovery", lambda *arguments: False)
        simulation.authority.start_recovery()
        assert simulation.loop.run_until(lambda: not simulation.authority.is_recovering, 120)
    simulation.wait_for_events("saved", 3)


def list_versions(simulation, site):
    return set(simulation.hosts[site].engine.publisher.list_published()[1:])


@pytest.mark.parametrize("is_witness_present", [False, True])
@pytest.mark.parametrize("election_count", [1, HIDING_ELECTION_COUNT])
def test_recovery_keeps_exactly_the_versions_of_the_chosen_history(
    monkeypatch, election_count, is_witness_present
):
    simulation, _ = create_fork(monkeypatch, election_count, retained_version_count=1000)
    witness, site = simulation.witness, simulation.others[0]
    kept = list_versions(simulation, site)
    abandoned = list_versions(simulation, witness) - kept
    assert abandoned
    if is_witness_present:
        simulation.start_site(witness)
        simulation.wait_for_events("fork_detected", len(simulation.sites))
    # The second recovery also hears what a witness that missed the first has on its disk.
    for _ in range(2):
        recover_through_site(simulation, monkeypatch, site)
        simulation.start_site(witness)
    simulation.loop.run_for(10)
    assert kept <= list_versions(simulation, site)
    assert all(abandoned.isdisjoint(list_versions(simulation, item)) for item in simulation.sites)


@pytest.mark.parametrize("witness_state", ["alarmed", "missed_alarm", "lost_database"])
@pytest.mark.parametrize(
    ("first_election_count", "election_count"),
    [
        (0, 1),
        (0, HIDING_ELECTION_COUNT),
        (HIDING_ELECTION_COUNT, 1),
        (HIDING_ELECTION_COUNT, HIDING_ELECTION_COUNT),
    ],
)
def test_later_recovery_does_not_choose_weights_of_the_abandoned_history(
    monkeypatch, first_election_count, election_count, witness_state
):
    simulation, _ = create_fork(
        monkeypatch, election_count, first_election_count=first_election_count
    )
    witness, others = simulation.witness, simulation.others
    backups = simulation.create_backups()
    simulation.start_site(witness)
    simulation.wait_for_events("fork_detected", len(simulation.sites))
    simulation.loop.run_for(1)
    simulation.stop_sites([witness])
    if witness_state == "missed_alarm":
        simulation.restore_sites([witness], backups, "file_copy")
    elif witness_state == "lost_database":
        simulation.machines[witness].wipe_disk(simulation.create_disk(), simulation.loop.now)
        simulation.machines[witness].disk.blobs = backups[witness].blobs
    for _ in range(2):
        recover_through_site(simulation, monkeypatch, others[0])
    simulation.stop_sites(others)
    for site in others:
        simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)
        simulation.machines[site].signed_manifest = next(reversed(simulation.manifests))
    for _ in range(2):
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        simulation.loop.run_for(10)
    recover_through_site(simulation, monkeypatch, others[0])
    record, genesis = simulation.manifest.recovery.record, simulation.manifest.genesis
    assert record.weights_hash == genesis.weights_hash
    assert {item.weights_hash for item in record.recovery.versions} == {genesis.weights_hash}


def test_abandoned_branch_is_recognized_after_more_elections_than_a_record_lists(monkeypatch):
    simulation, chosen = create_fork(monkeypatch, 1)
    host = simulation.hosts[simulation.others[0]]
    fork = Fork(LedgerRow(chosen, None), LedgerRow(host.engine.replica.anchor, None))
    elections = list_kept_elections([chosen], fork)
    details = RecoveryDetails(chosen.step, (), "fork", kept_elections=elections)
    recovery = chosen.replace_fields(recovery=details)
    assert not is_history_abandoned(chosen, recovery)
    simulation.run_elections(HIDING_ELECTION_COUNT)
    anchor = simulation.hosts[simulation.others[0]].engine.replica.anchor
    assert is_history_abandoned(anchor, recovery)


@pytest.mark.parametrize(
    ("has_empty_ledger", "election_count"), [(False, 2), (True, 2), (False, HIDING_ELECTION_COUNT)]
)
def test_lagging_site_refuses_a_plan_that_abandons_its_own_history(
    monkeypatch, has_empty_ledger, election_count
):
    simulation = ForkedSimulation()
    disable_checker(monkeypatch)
    witness, planner = simulation.witness, simulation.others[-1]
    simulation.stop_sites([witness])
    simulation.restore_others()
    if not has_empty_ledger:
        simulation.wait_for_events("saved", 10)
    backups = simulation.create_backups()
    simulation.run_elections(election_count)
    simulation.wait_for_events("saved", 10)
    simulation.start_site(witness)
    simulation.loop.run_for(10)
    simulation.stop_sites(simulation.others)
    simulation.restore_sites([planner], backups, "file_copy")
    # The alarm from the witness arrives first, and stops the planner from catching up.
    simulation.start_site(planner)
    simulation.loop.run_for(10)
    simulation.start_sites(simulation.others)
    simulation.loop.run_for(10)
    anchors = {site: simulation.hosts[site].engine.replica.anchor for site in simulation.others}
    newest_site = max(anchors, key=lambda site: anchors[site].slot)
    assert anchors[planner].step < anchors[newest_site].step

    check_only_newest_site_plans(simulation, planner, newest_site)
    explanation = request_plan(simulation, witness).explanation
    assert f"up to step {anchors[newest_site].step} " in explanation


def fence_sites(simulation):
    manifest = simulation.manifest
    simulation.sign_manifest(replace(manifest, generation=1, serial=manifest.serial + 1))
    simulation.install_newest_manifest(simulation.witness)
    simulation.loop.run_for(5)


def check_only_newest_site_plans(simulation, lagging_site, newest_site):
    anchor = simulation.hosts[newest_site].engine.replica.anchor
    fence_sites(simulation)
    error, plan = request_plan(simulation, lagging_site), request_plan(simulation, newest_site)
    assert isinstance(error, ConfigurationError), error.explanation
    assert "--url" in str(error)
    assert plan.entry.record.recovery.source_step >= anchor.step
    assert " 1 of 10 answering sites have them" in plan.explanation


def test_former_holder_refuses_to_replace_a_save_by_its_fenced_proposal(monkeypatch):
    simulation = ForkedSimulation()
    disable_checker(monkeypatch)
    witness = simulation.witness
    simulation.stop_sites([witness])
    simulation.restore_others()
    simulation.wait_for_events("saved", 10)
    replicas = {site: simulation.hosts[site].engine.replica for site in simulation.others}
    anchor = max((replica.anchor for replica in replicas.values()), key=lambda item: item.slot)
    holder, step = anchor.next_holder.site, anchor.step
    assert replicas[holder].anchor == replicas[holder].latest.chain.tail == anchor
    simulation.set_isolated([witness, holder], True)
    # Only the first visit after the regeneration ends, so both sides have one more update.
    trainers, start_visit = [], SimulatedTrainer.start_visit

    def start_first_visit(trainer, *arguments):
        trainers.append(trainer)
        if len(trainers) == 1:
            start_visit(trainer, *arguments)

    simulation.loop.run_for(0.5)
    monkeypatch.setattr(SimulatedTrainer, "start_visit", start_first_visit)
    simulation.wait_for_events("saved", 1)
    simulation.start_site(witness)
    simulation.loop.run_for(10)
    simulation.set_isolated([witness, holder], False)
    simulation.loop.run_for(10)
    newest_site = max(replicas, key=lambda site: replicas[site].anchor.slot)
    assert replicas[holder].anchor.step == step
    assert replicas[holder].latest.chain.tail.step == replicas[newest_site].anchor.step
    check_only_newest_site_plans(simulation, holder, newest_site)


def test_plan_after_a_fork_names_newer_files_of_an_unknown_election(monkeypatch):
    simulation, _ = create_fork(monkeypatch, election_count=0)
    backups = simulation.create_backups()
    simulation.run_elections(2)
    simulation.wait_for_events("saved", 10)
    simulation.start_site(simulation.witness)
    simulation.loop.run_for(10)
    simulation.stop_sites(simulation.others)
    for site in simulation.others:
        blobs = dict(simulation.machines[site].disk.blobs)
        simulation.restore_sites([site], backups, "file_copy")
        simulation.machines[site].disk.blobs.update(blobs)
    simulation.start_sites(simulation.others)
    simulation.loop.run_for(10)
    fence_sites(simulation)
    explanation = request_plan(simulation, simulation.others[0]).explanation
    assert "also store weights that may be newer" in explanation

"""Each check of the promise check passes a true record, and fails once the record is altered."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.faults.promises.checks import check_committees
from benchmarks.faults.promises.cluster import CheckedCluster, create_checked_scenario
from benchmarks.faults.promises.history import Fault, History, Recovery, StatusSample
from benchmarks.faults.promises.lookahead_checks import check_lookahead
from benchmarks.faults.promises.privacy_checks import check_refunds
from benchmarks.faults.promises.recovery_checks import check_recovery, check_repeated_rollbacks
from benchmarks.faults.promises.resource_checks import check_processes
from benchmarks.faults.promises.version_checks import check_damage_pauses, check_exported_losses
from benchmarks.faults.promises.visit_checks import check_visit_gaps
from benchmarks.faults.promises.weight_files import list_intact_hashes
from parallax_walk.protocol.records import Ancestor, Kind, RecoveryDetails, Visit
from parallax_walk.protocol.steps import MAX_UPDATE_COUNT
from parallax_walk.training.contribution import BudgetStatus
from tests.simulator.scripted import ScriptedSimulation

SITE_IDS = [f"s{index:03}" for index in range(5)]


@pytest.fixture(scope="module")
def simulation():
    return ScriptedSimulation(len(SITE_IDS))


def create_records(simulation, authors):
    genesis = simulation.manifest.genesis
    fields = {"kind": Kind.UPDATE, "manifest_serial": 1, "next_acceptors": None}
    return [genesis] + [
        genesis.replace_fields(
            slot=step, step=step, author=author, weights_hash=step.to_bytes(32), **fields
        )
        for step, author in enumerate(authors, 1)
    ]


def create_proposals(records):
    return [
        {"event": "proposed", "kind": "update", "site": SITE_IDS[item.author]}
        | {"time": item.slot, "epoch": 0, "slot": item.slot, "step": item.step}
        for item in records
    ]


def create_sample(sampled_at, **fields):
    return StatusSample(sampled_at, "s000", 1, 0.0, None, None, None, [], **fields)


@pytest.mark.parametrize(
    ("source_step", "published_step", "restored_sites", "promises"),
    [
        (6, MAX_UPDATE_COUNT, ["s000"], []),
        (5, MAX_UPDATE_COUNT, ["s000"], ["surviving weights"]),
        (6, MAX_UPDATE_COUNT, [], ["P2"]),
        (6, 9, ["s000"], ["P3"]),
    ],
)
def test_warning_of_recover_excuses_only_unavoidable_losses(
    simulation, source_step, published_step, restored_sites, promises
):
    records = create_records(simulation, [1] * 9)
    saves = [
        {"site": "s000", "time": r.step, "slot": r.slot, "step": r.step}
        | {"weights_hash": r.weights_hash.hex()}
        for r in records[1:]
    ]
    first = records[source_step].replace_fields(
        kind=Kind.RECOVER,
        generation=1,
        slot=10,
        published=replace(records[0].published, step=published_step),
        recovery=RecoveryDetails(source_step, (), "possible loss"),
    )
    history = History(state_losses=[(site, 15.0) for site in restored_sites])
    recovery = Recovery(20.0, [], 1, True, {"s003": {records[6].weights_hash.hex()}})
    retained = check_recovery(history, recovery, [*records, first], saves, SITE_IDS)
    assert (list(history.violations), retained) == (promises, saves[:source_step])


def test_damaged_weight_files_do_not_count_as_surviving(simulation, tmp_path):
    record = simulation.checker.chosen[-2]
    blobs = simulation.machines[0].disk.blobs
    (tmp_path / "weights").mkdir()
    for name, blob in blobs.items():
        (tmp_path / "weights" / name).write_bytes(blob)
    assert record.weights_hash.hex() in list_intact_hashes(tmp_path)
    for path in tmp_path.glob("weights/*.full"):
        path.write_bytes(path.read_bytes()[:-1])
    assert list_intact_hashes(tmp_path) == set()


@pytest.mark.parametrize(("size", "promises"), [(5, []), (4, ["P2"])])
def test_committee_needs_every_member_up_to_seven(simulation, size, promises):
    genesis, record = create_records(simulation, [0])
    record, history = record.replace_fields(next_acceptors=genesis.next_acceptors[:size]), History()
    check_committees(history, [record], {1: simulation.manifest})
    assert list(history.violations) == promises


@pytest.mark.parametrize(
    ("ended_at", "repaired_at", "ready_at", "promises"),
    [
        (40.0, 0.0, 50.0, []),
        (5.0, 40.0, 50.0, []),
        (5.0, 0.0, 10.0, ["P5"]),
        (5.0, 0.0, 50.0, ["P5"]),
        (5.0, 70.0, 50.0, ["P5"]),
        (5.0, 40.0, 10.0, ["P5"]),
    ],
)
def test_wait_of_a_faulted_site_counts_from_its_return(
    simulation, ended_at, repaired_at, ready_at, promises
):
    records = create_records(simulation, [1, 2, 3, 4] * 15 + [0])
    history = History(
        faults=[Fault("pause", 1.0, ["s000"], ended_at=ended_at, episode_ended_at=62.0)],
        statuses=[create_sample(6.0), create_sample(ready_at, is_trainer_ready=True)],
        repair_times=[repaired_at],
    )
    check_visit_gaps(history, records, {1: simulation.manifest}, create_proposals(records))
    assert list(history.violations) == promises


@pytest.mark.parametrize(
    ("fields", "promises"),
    [
        ({}, []),
        ({"max_age": 65}, ["lookahead"]),
        ({"max_age": 0}, ["lookahead"]),
        ({"overtaken_count": 1}, ["lookahead"]),
        ({"step": 2, "weights_hash": b"r" * 32}, ["lookahead"]),
    ],
)
def test_lookahead_limits_hold_for_abandoned_records(simulation, fields, promises):
    manifest, history = simulation.manifest, History()
    manifest = replace(manifest, training=replace(manifest.training, lookahead_depth=1))
    genesis, *updates = create_records(simulation, [0, 1, 2])
    ancestor = replace(Ancestor(1, updates[0].weights_hash, 1), **fields)
    records = [genesis]
    for record, start in zip(updates, (None, None, ancestor), strict=True):
        visit = Visit(0, 1, 1, 0.0, None, None, start, bytes(32))
        records.append(record.replace_fields(parent_hash=records[-1].hash, visit=visit))
    first = records[2].replace_fields(kind=Kind.RECOVER, generation=1, weights_hash=b"r" * 32)
    counts = check_lookahead(history, [*records, first], {1: manifest})
    assert (list(history.violations), counts["early_visit_count"]) == (promises, 1)


@pytest.mark.parametrize("kind", [Kind.UPDATE, Kind.SKIP])
@pytest.mark.parametrize(("isolated_site", "promises"), [("s000", []), ("s001", ["P5"])])
def test_partition_exempts_only_its_smaller_side(simulation, kind, isolated_site, promises):
    records = [
        item.replace_fields(kind=kind) for item in create_records(simulation, [1, 2, 3, 4] * 15)
    ]
    fault = Fault("partition", 1.0, SITE_IDS, isolated_sites=[isolated_site])
    history = History(faults=[fault])
    check_visit_gaps(history, records, {1: simulation.manifest}, create_proposals(records))
    assert list(history.violations) == promises


@pytest.mark.parametrize(
    ("has_failed_visit", "trainer_error", "promises"),
    [
        (True, "its turns delayed the token", []),
        (False, "its turns delayed the token", ["P5"]),
        (True, None, ["P5"]),
    ],
)
def test_exclusion_needs_a_fault_of_the_site_and_shows_in_its_status(
    simulation, has_failed_visit, trainer_error, promises
):
    records = create_records(simulation, [1, 2, 3, 4] * 15)
    samples = [replace(create_sample(time), trainer_error=trainer_error) for time in (-1, 1, 1000)]
    failures = [
        {"site": "s000", "event": name, "time": time, "wait_s": 0}
        for name, time in (("visit_started", -30), ("visit_failed", 0))
    ]
    history, events = History(statuses=samples), failures if has_failed_visit else []
    check_visit_gaps(
        history, records, {1: simulation.manifest}, events + create_proposals(records)[1:]
    )
    assert list(history.violations) == promises


@pytest.mark.parametrize(("round_count", "promises"), [(250, []), (270, ["P5"])])
def test_exclusion_has_a_bound_in_turns(simulation, round_count, promises):
    records = create_records(simulation, [1, 2, 3, 4] * round_count)
    error = "its turns delayed the token"
    samples = [replace(create_sample(time), trainer_error=error) for time in (-1, 1, 1000)]
    failure = {"site": "s000", "event": "visit_failed", "time": 0}
    proposals = [item | {"time": item["time"] / 100} for item in create_proposals(records)[1:]]
    history = History(statuses=samples)
    check_visit_gaps(history, records, {1: simulation.manifest}, [failure, *proposals])
    assert list(history.violations) == promises


@pytest.mark.parametrize(("damage_count", "promises"), [(2, []), (3, ["pause"])])
def test_no_update_follows_three_severely_damaged_versions(simulation, damage_count, promises):
    (parent, record), history = create_records(simulation, [0]), History()
    parent = parent.replace_fields(review=replace(parent.review, severe_damage_count=damage_count))
    records = [parent, record.replace_fields(parent_hash=parent.hash)]
    check_damage_pauses(history, records, {1: simulation.manifest})
    assert list(history.violations) == promises


@pytest.mark.parametrize(("source_step", "promises"), [(3, []), (1, ["rollback"])])
def test_recovery_does_not_undo_a_rollback(simulation, source_step, promises):
    records, history = create_records(simulation, [0, 1, 2]), History(final_slot=2)
    target = records[0].published
    records[2] = records[2].replace_fields(
        kind=Kind.ROLLBACK, rollback_serial=2, weights_hash=target.weights_hash
    )
    first = records[source_step].replace_fields(
        kind=Kind.RECOVER,
        generation=1,
        slot=2,
        recovery=RecoveryDetails(source_step, (target,), "possible loss"),
    )
    check_repeated_rollbacks(history, [*records, first], [*records[:2], first])
    assert list(history.violations) == promises


@pytest.mark.parametrize(
    ("kind", "exited_at", "last_event", "promises"),
    [
        ("fill_disks", 3.0, "node_spawned", []),
        ("fill_disks", 3.0, "node_started", ["no crash"]),
        ("fill_disks", 9.0, "node_spawned", ["no crash"]),
        ("file_copy", 3.0, "node_spawned", ["no crash"]),
    ],
)
def test_only_a_start_on_a_full_disk_may_exit(kind, exited_at, last_event, promises):
    history = History(faults=[Fault(kind, 1.0, ["s000"], ended_at=5.0)])
    events = [
        {"event": "node_spawned"},
        {"event": last_event},
        {"event": "output", "text": "error: state directory state: disk I/O error"},
        {"event": "node_crashed"},
    ]
    check_processes(history, [item | {"site": "s000", "time": exited_at} for item in events])
    assert list(history.violations) == promises


@pytest.mark.parametrize(("sampled_at", "promises"), [(4.0, []), (9.0, ["budget"])])
@pytest.mark.parametrize("name", ["spent_share", "held_out_spent_share"])
def test_restored_budget_must_regain_both_shares_in_its_episode(name, sampled_at, promises):
    budget = BudgetStatus(0.5, 0.5, 4.0, 8.0)
    history = History(
        faults=[Fault("disk_image", 2.0, ["s000"], episode_ended_at=8.0)],
        budget_restores=[("s000", 3.0)],
        statuses=[
            create_sample(1.0, privacy_budget=budget),
            create_sample(sampled_at, privacy_budget=replace(budget, **{name: 0.49})),
        ],
    )
    check_refunds(history)
    assert list(history.violations) == promises


@pytest.mark.parametrize(
    ("increase", "recovery_loss", "promises"),
    [(0.19, None, []), (0.25, None, ["damaged version"]), (0.25, "possible loss", [])],
)
def test_exported_loss_has_the_limit_of_the_manifest(simulation, increase, recovery_loss, promises):
    genesis, history = simulation.manifest.genesis, History()
    recovery = genesis.replace_fields(
        kind=Kind.RECOVER,
        published=replace(genesis.published, step=15),
        recovery=RecoveryDetails(15, (), recovery_loss),
    )
    noise = np.random.default_rng(0).normal(0, 0.02, (3, 5, 4))
    losses = {0: 5 + noise[0], 10: 3 + noise[1], 20: 3 + increase + noise[2]}
    check_exported_losses(history, losses, [recovery], 0.2)
    assert list(history.violations) == promises


@pytest.mark.parametrize(("is_running", "expected_locks"), [(True, [True]), (False, [])])
def test_declaration_does_not_overlap_a_restore(tmp_path, is_running, expected_locks):
    history = History(statuses=[create_sample(1.0, privacy_budget=BudgetStatus(0.5, 0.5, 4, 8))])
    cluster, locks = CheckedCluster(create_checked_scenario(0, 7, True), tmp_path, history), []

    async def run_command(*arguments):
        locks.append(cluster.site_locks["s000"].locked())

    cluster.run_command, cluster.is_node_running = run_command, lambda site_id: is_running
    asyncio.run(cluster._declare_budget("s000", may_lack_tables=False))
    assert locks == expected_locks


@pytest.mark.parametrize(("failure_count", "promises"), [(1, ["P5"]), (2, [])])
def test_one_fault_excuses_an_exclusion_of_one_minute(simulation, failure_count, promises):
    records = create_records(simulation, [1, 2, 3, 4] * 15)
    error = "its turns delayed the token"
    samples = [replace(create_sample(time), trainer_error=error) for time in (-71, -70, 1, 1000)]
    events = [
        {"site": "s000", "event": name, "time": -75 - index, "wait_s": 0}
        for index in range(failure_count)
        for name in ("visit_started", "visit_failed")
    ]
    history = History(statuses=samples)
    check_visit_gaps(
        history, records, {1: simulation.manifest}, events + create_proposals(records)[1:]
    )
    assert list(history.violations) == promises


@pytest.mark.parametrize(("round_count", "promises"), [(16, []), (18, ["P5"])])
def test_site_that_only_passes_is_reported(simulation, round_count, promises):
    records, history = create_records(simulation, [0, 1, 2, 3, 4] * round_count), History()
    records = [
        item.replace_fields(kind=Kind.PASS) if item.slot and item.author == 0 else item
        for item in records
    ]
    check_visit_gaps(history, records, {1: simulation.manifest}, create_proposals(records))
    assert list(history.violations) == promises

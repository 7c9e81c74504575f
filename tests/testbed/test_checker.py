"""Plants one violation at a time in a correct run and expects the checker to name it."""

from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.protocol.chain import create_root_chain
from parallax_walk.protocol.records import (
    Ancestor,
    Entry,
    Holder,
    Kind,
    LedgerRow,
    Visit,
    compute_hash,
)
from parallax_walk.protocol.state import WitnessState
from parallax_walk.protocol.versions import Version
from parallax_walk.storage.layout import WITNESS_KEY
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.checks.checker import find_violations
from parallax_walk.testbed.checks.history import FiredFault, History, Read, Saved
from parallax_walk.testbed.checks.ledger import MergedLedger, combine_ledgers, merge_ledgers
from parallax_walk.testbed.cluster.consortium import create_walk_settings, enrol_sites
from parallax_walk.testbed.report import measure_stalls, summarize_visits, summarize_walk
from parallax_walk.testbed.scenario import create_scenario

SCENARIO = create_scenario(site_count=4, train_ms=500.0, duration_s=200.0)
FAIR_AUTHORS = [0, 1, 2, 3] * 10
UNFAIR_AUTHORS = [0, 1, 2] * 30


@pytest.fixture(scope="module")
def manifest(tmp_path_factory):
    directory = tmp_path_factory.mktemp("consortium")
    return enrol_sites(SCENARIO, directory, create_walk_settings(SCENARIO, {}))


def create_run(manifest, authors=FAIR_AUTHORS, changes_by_step=None):
    """Return a run with one update per second, in which each record publishes its parent."""
    genesis = manifest.genesis
    first = genesis.replace_fields(
        slot=1,
        kind=Kind.MEMBERSHIP,
        parent_hash=genesis.hash,
        next_holder=Holder(authors[0], 1),
    )
    records, saves = [first], []
    for step, (author, receiver) in enumerate(zip(authors, [*authors[1:], 0], strict=True), 1):
        parent = records[-1]
        fields = {
            "slot": step + 1,
            "step": step,
            "kind": Kind.UPDATE,
            "parent_hash": parent.hash,
            "author": author,
            "next_holder": Holder(receiver, 1),
            "weights_hash": compute_hash(bytes(step)),
            "published": Version(parent.step, parent.weights_hash, 0, None),
            "visit": Visit(step, 1, 1, 0.5, None, None),
        }
        record = parent.replace_fields(**(fields | (changes_by_step or {}).get(step, {})))
        records.append(record)
        site_ids = SCENARIO.sites[receiver].id, SCENARIO.sites[author].id
        weights_hash = record.weights_hash.hex()
        saves.append(
            Saved(step, *site_ids, 0, step, weights_hash, 1, 0.5, step + 1, round=(step - 1) // 4)
        )
    return History([], saves, [], []), MergedLedger([LedgerRow(r, None) for r in records])


def create_read(start, reader, step, min_step=None):
    return Read(start, start + 1, reader, "s000", step, compute_hash(bytes(step)).hex(), min_step)


def find_promises(manifest, history, ledger):
    return {text.split(":")[0] for text in find_violations(SCENARIO, manifest, history, ledger)}


def test_correct_run_has_no_violation(manifest):
    history, ledger = create_run(manifest)
    history.reads = [create_read(10, 0, 5), create_read(10.5, 2, 4), create_read(20, 1, 3, 2)]
    assert find_violations(SCENARIO, manifest, history, ledger) == []


@pytest.mark.parametrize(
    ("changes", "expected_promise"),
    [
        ({"parent_hash": bytes(32)}, "P4"),
        ({"epoch": 1}, "P1"),
        ({"author": 3}, "P1"),
        ({"step": 8}, "P2"),
        ({"kind": Kind.SKIP}, "P2"),
        ({"visit": Visit(5, 1, 1, 0.5, None, None)}, "P2"),
        ({"published": Version(1, compute_hash(bytes(1)), 0, None)}, "P3"),
    ],
)
def test_invalid_record_is_caught(manifest, changes, expected_promise):
    history, ledger = create_run(manifest, changes_by_step={9: changes})
    assert expected_promise in find_promises(manifest, history, ledger)


@pytest.mark.parametrize("index", [5, -1])
def test_lost_update_is_caught(manifest, index):
    history, ledger = create_run(manifest)
    del ledger.rows[index]
    assert find_promises(manifest, history, ledger) == {"P2"}


def test_second_token_is_caught(manifest):
    history, ledger = create_run(manifest)
    history.saves.append(replace(history.saves[-1], weights_hash="00"))
    assert find_promises(manifest, history, ledger) == {"P1", "P2"}


@pytest.mark.parametrize(
    "reads",
    [
        [create_read(10, 1, 5, 0), create_read(12, 1, 4, 0)],
        [create_read(10, 1, 5, 6)],
        [create_read(10, 1, 5, 0), create_read(12, 0, 4)],
        [replace(create_read(10, 0, 5), weights_hash="00")],
        [create_read(50, 0, len(FAIR_AUTHORS))],
    ],
    ids=["older", "below_min_step", "stale_stock_client", "wrong_weights", "unpublished"],
)
def test_invalid_read_is_caught(manifest, reads):
    history, ledger = create_run(manifest)
    history.reads = reads
    assert find_promises(manifest, history, ledger) == {"P3"}


@pytest.mark.parametrize(
    ("faults", "expected_promises"),
    [
        ([], {"P5"}),
        ([FiredFault(1, "kill", ["s003"], None)], set()),
        ([FiredFault(1, "partition", ["s003"], 50)], set()),
        ([FiredFault(1, "kill", ["s003"], 1)], {"P5"}),
        ([FiredFault(1, "link_down", ["s003", "s000"], None)], {"P5"}),
    ],
)
def test_starved_site_is_caught_while_reachable(manifest, faults, expected_promises):
    history, ledger = create_run(manifest, UNFAIR_AUTHORS)
    history.faults = faults
    assert find_promises(manifest, history, ledger) == expected_promises


def test_crash_and_absent_progress_are_caught(manifest):
    crash = {"event": "node_crashed", "site": "s000", "exit_code": 1, "t": 1.0}
    history = History([crash], [], [], [])
    assert find_promises(manifest, history, MergedLedger()) == {"crash", "progress"}


def test_fork_between_disks_is_caught(manifest, tmp_path):
    history, ledger = create_run(manifest)
    _, other_ledger = create_run(manifest, changes_by_step={40: {"diff_size": 1}})
    disks = {"a": ledger.rows[:10], "b": ledger.rows[10:], "c": other_ledger.rows}
    for name, rows in disks.items():
        store = StateDirectory(tmp_path / name)
        store.write_batch({}, rows)
        store.close()
    assert merge_ledgers([tmp_path / "a", tmp_path / "wiped", tmp_path / "b"]) == ledger
    merged = merge_ledgers(tmp_path / name for name in disks)
    assert merged.forks == combine_ledgers([ledger, other_ledger]).forks == [41]
    assert find_promises(manifest, history, merged) == {"P4"}


def test_rows_beyond_a_disks_witnessed_slot_count_only_as_ancestors(manifest, tmp_path):
    rows = create_run(manifest)[1].rows
    abandoned = LedgerRow(rows[2].record.replace_fields(step=99), None)
    disks = {"idle": ([rows[0], rows[4]], 4), "acceptor": (rows[:6], 0), "other": ([abandoned], 0)}
    for name, (stored_rows, witnessed_index) in disks.items():
        chain = create_root_chain(Entry(rows[witnessed_index].record, b""))
        values = {WITNESS_KEY: msgspec.msgpack.encode(WitnessState(chain, chain))}
        with closing(StateDirectory(tmp_path / name)) as store:
            store.write_batch(values, stored_rows)
    assert merge_ledgers(tmp_path / name for name in disks) == MergedLedger(rows[:5])
    assert len(merge_ledgers([tmp_path / "idle", tmp_path / "other"]).rows) == 2


def test_report_figures(manifest):
    history, ledger = create_run(manifest)
    history.saves[0] = replace(history.saves[0], step_count=1, planned_step_count=2)
    figures = summarize_walk(SCENARIO, history, [row.record for row in ledger.rows])
    assert figures["ceiling_share"] == pytest.approx(39.5 * 0.5 / 200)
    assert figures["ceiling_share_complete_rounds"] == pytest.approx(35.5 * 0.5 / 36)
    assert (figures["overhead_ms_p50"], figures["max_visit_gap_hops"]) == (500, 4)
    assert not figures["walk_running_at_end"]


def test_dropped_visits_exclude_those_that_may_still_be_committed(manifest):
    history, ledger = create_run(manifest)
    starts = [(save.author, save.step, save.t - 2) for save in history.saves]
    # A repeated visit, one that is never committed, and one that is too recent to judge.
    starts += [("s000", 5, 0.5), ("s001", 99, 50), ("s002", 99, 199)]
    history.events = [
        {"event": "training_started", "site": site, "data_position": position, "t": t}
        for site, position, t in sorted(starts, key=lambda start: start[2])
    ]
    figures = summarize_visits(manifest, history, [row.record for row in ledger.rows], 200)
    assert figures == {"dropped_visit_share": 2 / 42, "visit_start_to_save_s_p50": 2}


def test_late_save_under_lookahead_is_no_stall(manifest):
    changes = {"visit": Visit(0, 1, 1, 0.5, None, None, Ancestor(0, b"", 40))}
    history, ledger = create_run(manifest, changes_by_step=dict.fromkeys(range(1, 41), changes))
    history.saves[9] = replace(history.saves[9], t=30.5)
    figures = summarize_walk(SCENARIO, history, [row.record for row in ledger.rows])
    assert figures["overhead_ms_p50"] == 1000 and figures["overhead_ms_p99"] <= 2000


def test_stall_is_not_hidden_by_a_commit_in_flight(manifest):
    history, _ = create_run(manifest)
    del history.saves[10:14]
    history.faults = [FiredFault(9.9, "kill", ["s000"], 1), FiredFault(39.5, "kill", ["s001"])]
    assert measure_stalls(history, history.saves, 50) == [4.5, 10]


def test_stall_is_not_charged_to_the_previous_fault(manifest):
    history, _ = create_run(manifest)
    del history.saves[20:29]
    history.faults = [FiredFault(5, "kill", ["s000"], 1), FiredFault(20.5, "kill", ["s001"], 1)]
    assert measure_stalls(history, history.saves, 40) == [0.5, 9]

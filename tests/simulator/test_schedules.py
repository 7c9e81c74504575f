import json
import os
import subprocess
import sys
from itertools import count

import pytest
from msgspec.structs import replace

from parallax_walk.testbed.simulator.runner import run_schedule, summarize_results
from parallax_walk.testbed.simulator.schedule import FAULT_KINDS, LARGE_MANIFEST_SIZE, draw_schedule


def run_simulate_command(*arguments, hash_seed="0"):
    program = "from parallax_walk.cli.app import main; main()"
    return subprocess.run(
        [sys.executable, "-c", program, "simulate", *arguments],
        capture_output=True,
        text=True,
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
    )


@pytest.mark.parametrize("seed", range(12))
def test_mixed_faults_violate_nothing(seed):
    result = run_schedule(draw_schedule(seed))
    assert (result.violation, result.is_exempt) == (None, False)


@pytest.mark.parametrize("kind", [kind for kind in FAULT_KINDS if kind != "log_loss"])
def test_each_fault_kind_fires_and_violates_nothing(kind):
    result = run_schedule(draw_schedule(FAULT_KINDS.index(kind), 9, (kind,)))
    assert (result.violation, result.is_exempt) == (None, False)
    assert result.fault_counts[kind] > 0


@pytest.mark.parametrize("site_count", [1, 2, 5, 20])
def test_walk_without_faults_never_regenerates(site_count):
    result = run_schedule(replace(draw_schedule(3, site_count), faults=()))
    assert (result.violation, result.pause_causes, result.regeneration_count) == (None, [], 0)
    assert result.update_count >= site_count
    assert result.read_count > 0


def test_schedules_start_with_every_lookahead_depth():
    depths = {draw_schedule(seed, 5).lookahead_depth for seed in range(1500)}
    assert depths == {*range(25), "auto"}
    assert {draw_schedule(seed).lookahead_depth for seed in range(300)} >= {32, 64, 256}


def test_summary_counts_depths_large_manifests_and_sites_without_diffs():
    schedules = (draw_schedule(seed, 16) for seed in count())
    slow = next(
        s for s in schedules if sum(1 < x.uplink_mbit_s < 10 for x in s.scenario.sites) == 4
    )
    slow = replace(slow, faults=(), manifest_size=LARGE_MANIFEST_SIZE, lookahead_changes=())
    sequential = replace(slow, lookahead_depth=0, lookahead_changes=((1.0, 0),))
    summary = summarize_results(map(run_schedule, [slow, sequential]))
    assert summary["lookahead_depths"] == {"0": 1, str(slow.lookahead_depth): 1}
    assert (summary["slow_link_schedules"], summary["large_manifest_schedules"]) == (1, 1)
    assert summary["violations"] == []


def test_trace_is_the_same_in_every_process():
    first, second = (
        run_simulate_command("--seed", "4", "--sites", "8", "--trace", hash_seed=hash_seed)
        for hash_seed in ("1", "2")
    )
    assert first.returncode == 0
    assert first.stderr == second.stderr
    assert {"fault", "saved"} <= {json.loads(line)["event"] for line in first.stderr.splitlines()}


def test_command_summarizes_parallel_schedules():
    process = run_simulate_command("--count", "2", "--jobs", "2", "--sites", "7", "--json")
    summary = json.loads(process.stdout)
    assert (process.returncode, summary["schedules"], summary["violations"]) == (0, 2, [])


def test_trace_of_several_schedules_is_refused():
    process = run_simulate_command("--count", "2", "--trace")
    assert process.returncode == 1
    assert "--trace replays one seed" in process.stderr


def test_image_that_differs_only_in_its_budget_file_undercounts_nothing():
    assert run_schedule(draw_schedule(350_044)).violation is None


def test_site_that_is_added_right_after_a_removal_stalls_no_small_consortium():
    assert run_schedule(draw_schedule(310_596)).violation is None


def test_first_start_that_needs_only_an_absent_acceptor_asks_only_for_that():
    assert run_schedule(draw_schedule(310_677)).violation is None

"""Record clients and acknowledgments while real nodes fail, then check every promise.

    python -m benchmarks.faults.promise_check --seed 1 --sites 16 --episodes 20 --output promises

An episode runs one disaster or up to three overlapping faults, and requires a full recovery. The
seed fixes the faults, their delays and their durations. The exit status is 1 on a violation.
"""

import argparse
import asyncio
import json
import os
import sys
from collections import Counter
from pathlib import Path
from random import Random

from benchmarks.faults.promises import upgrade
from benchmarks.faults.promises.checks import check_history
from benchmarks.faults.promises.clients import run_clients
from benchmarks.faults.promises.cluster import (
    ADAPTER_MB,
    CheckedCluster,
    LivenessError,
    create_checked_scenario,
)
from benchmarks.faults.promises.disasters import DISASTERS
from benchmarks.faults.promises.faults import FAULTS, run_episode
from benchmarks.faults.promises.history import History
from benchmarks.faults.promises.operations import DELAY_TOLERANCE, PRIVATE_SETTINGS, spend_budgets
from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.testbed.cluster.consortium import SCENARIO_FILE_NAME
from parallax_walk.testbed.scenario import load_scenario

FAULT_KINDS = [*FAULTS, *DISASTERS]


async def run_earlier_release(arguments: argparse.Namespace, history: History) -> CheckedCluster:
    checkout, directory, port = arguments.upgrade_from, arguments.output, arguments.api_port
    async with upgrade.run_earlier_cluster(checkout, directory, arguments.sites, port):
        scenario = load_scenario(directory / SCENARIO_FILE_NAME)
        options = {"is_enrolled": True, "first_api_port": port}
        cluster = CheckedCluster(scenario, directory, history, **options)
        async with run_clients(cluster, history):
            await upgrade.train_earlier_cluster(cluster, checkout, arguments.private)
    upgrade.load_earlier_events(cluster)
    return cluster


async def run_episodes(arguments: argparse.Namespace, cluster: CheckedCluster) -> None:
    kinds = [kind for kind in arguments.faults if kind not in arguments.omit_faults]
    if arguments.upgrade_from:
        await upgrade.start_upgraded_nodes(cluster, Random(arguments.seed))
    else:
        await cluster.wait_for_recovery()
    if arguments.private:
        await cluster.apply_change(
            "set", *PRIVATE_SETTINGS, f"training.delay_tolerance={DELAY_TOLERANCE}"
        )
    for index in range(arguments.episodes):
        await run_episode(cluster, Random(f"{arguments.seed} {index}"), kinds)
    if arguments.private:
        await spend_budgets(cluster)
    await cluster.pause_and_converge()
    await cluster.audit_sites()


async def record_history(arguments: argparse.Namespace) -> tuple[CheckedCluster, History]:
    history = History()
    if arguments.upgrade_from:
        cluster = await run_earlier_release(arguments, history)
    else:
        scenario = create_checked_scenario(
            arguments.seed,
            arguments.sites,
            arguments.private,
            arguments.adapter_mb,
            arguments.link_mbit_s,
        )
        depth = arguments.lookahead_depth
        cluster = CheckedCluster(scenario, arguments.output, history, lookahead_depth=depth)
    with cluster.log.append_to_file(arguments.output / "log.jsonl"):
        try:
            await cluster.start_nodes()
            if not arguments.upgrade_from:
                await cluster.wait_for_walk()
            async with run_clients(cluster, history):
                try:
                    await run_episodes(arguments, cluster)
                except LivenessError as error:
                    history.add_violation("liveness", f"{error}; faults: {history.faults[-3:]}")
                    statuses = json.dumps(await cluster.fetch_statuses(), indent=1)
                    (arguments.output / "statuses.json").write_text(statuses)
                await cluster.record_resources()
        finally:
            await cluster.stop_nodes()
    return cluster, history


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--episodes", type=int, default=20)
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument("--omit-faults", nargs="+", choices=FAULT_KINDS, default=[])
    parser.add_argument("--private", action="store_true", help="ends by spending every budget")
    parser.add_argument(
        "--lookahead-depth", type=parse_lookahead_depth, default=0, help="at the start"
    )
    parser.add_argument("--adapter-mb", type=float, default=ADAPTER_MB)
    parser.add_argument("--link-mbit-s", type=float, help="lets the token overtake its diffs")
    parser.add_argument("--upgrade-from", type=Path, help="a checkout of an earlier release")
    parser.add_argument("--api-port", type=int, default=8400, help="for --upgrade-from")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    # The node launcher imports `benchmarks.faults.promises.scanning_node`.
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    cluster, history = asyncio.run(record_history(arguments))
    history.write_json(arguments.output / "history.json")
    counts = check_history(cluster, history)
    report = {
        "seed": arguments.seed,
        "site_count": arguments.sites,
        "faults": dict(Counter(fault.kind for fault in history.faults)),
        "answers": dict(Counter(read.client for read in history.reads if read.step is not None)),
        "failed_read_count": sum(read.step is None for read in history.reads),
        "max_recovery_s": round(max(history.recovery_durations_s, default=0), 1),
        "max_failover_s": round(max(history.failover_durations_s, default=0), 1),
        "max_resident_mb": round(max(history.resident_mb, default=0)),
        "resumptions": sum(item["event"] == "resumption_started" for item in cluster.events),
        "replacements": sum(item["event"] == "committee_replaced" for item in cluster.events),
        "followed_pauses": dict(Counter(history.followed_pause_causes)),
        "recovery_count": len(history.recoveries),
        "declaration_count": history.declaration_count,
        **counts,
        "violations": history.violations,
    }
    (arguments.output / "report.json").write_text(json.dumps(report, indent=2))
    lines = [f"{name}: {value}" for name, value in report.items()]
    print(json.dumps(report) if arguments.json else "\n".join(lines))
    return int(bool(history.violations))


if __name__ == "__main__":
    sys.exit(main())

"""Shows with strace that every vote, acknowledgment and private update follows its fsync.

    python -m benchmarks.faults.fsync_check --sites 8 --lookahead-depth 0
    python -m benchmarks.faults.fsync_check --sites 20 --lookahead-depth 8
    python -m benchmarks.faults.fsync_check --bug no_database_fsync    # must exit 1

Private nodes walk, lose the holder, and all reboot. Their traces are replayed on a model of a disk
that keeps only fsynced data. At each promise, SQLite opens what a power loss would have left, and
that must contain what was promised. Tracing needs root, or `kernel.yama.ptrace_scope = 0`.
"""

import argparse
import asyncio
import json
import os
import sys
import tempfile
from collections import Counter
from pathlib import Path

from benchmarks.faults.fsyncs import traced_node, traced_workers
from benchmarks.faults.fsyncs.rules import PromiseChecker
from benchmarks.faults.fsyncs.timeline import Timeline
from benchmarks.faults.fsyncs.trace import read_system_calls
from parallax_walk.config.loading import load_node_config
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario


async def wait_for_saves(cluster: LocalCluster, save_count: int) -> None:
    start_index = len(cluster.events)
    await cluster.wait_until(
        lambda: sum(x["event"] == "saved" for x in cluster.events[start_index:]) >= save_count,
        f"{save_count} saves",
        timeout_s=300,
    )


async def run_faults(cluster: LocalCluster, save_count: int) -> None:
    async with cluster:
        await wait_for_saves(cluster, save_count)
        killed = cluster.resolve_targets(["@holder", "@receiver"])
        await asyncio.gather(*map(cluster.kill_node, killed))
        await wait_for_saves(cluster, save_count)
        await asyncio.gather(*map(cluster.kill_node, cluster.site_ids))
        for site_id in cluster.site_ids:
            cluster.reboot_machine(site_id)
        await asyncio.gather(*map(cluster.start_node, cluster.site_ids))
        await wait_for_saves(cluster, save_count)
        # Each strace then writes the rest of its trace.
        await asyncio.gather(*map(cluster.kill_node, cluster.site_ids))


def check_traces(cluster: LocalCluster, trace_directory: Path) -> dict:
    genesis_hash = cluster.manifest.genesis.weights_hash
    worker_traces = trace_directory.glob(traced_workers.TRACE_PATTERN)
    worker_calls = [call for path in worker_traces for call in read_system_calls(path)]
    timelines = [
        Timeline(
            trace_directory / site_id,
            load_node_config(cluster.get_config_path(site_id)),
            genesis_hash,
            worker_calls,
        )
        for site_id in cluster.site_ids
    ]
    checker = PromiseChecker(cluster.manifest, timelines)
    return {
        "fsync_count": sum(timeline.fsync_count for timeline in timelines),
        "check_counts": dict(sorted(checker.check_counts.items())),
        "violation_counts": Counter(item["rule"] for item in checker.violations),
        "first_violations": checker.violations[:5],
    }


def run_check(directory: Path, site_count: int, depth: int, save_count: int, bug: str) -> dict:
    os.environ[traced_node.DIRECTORY_VARIABLE] = str(directory / "traces")
    os.environ[traced_node.BUG_VARIABLE] = bug
    scenario = create_scenario(site_count, adapter_mb=0.05, private=True, publish_interval_s=5.0)
    entry_point = f"{traced_node.__name__}:run_traced_node"
    options = ClusterOptions(
        lookahead_depth=depth,
        node_entry_point=entry_point,
        fork_server_module=traced_workers.__name__,
    )
    cluster = LocalCluster(scenario, directory, options)
    asyncio.run(run_faults(cluster, save_count))
    return check_traces(cluster, directory / "traces")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=8, help="at least 6, since two are killed")
    parser.add_argument("--lookahead-depth", type=int, default=0)
    parser.add_argument("--saves", type=int, default=40, help="in each of the three phases")
    parser.add_argument("--bug", choices=[*traced_node.BUGS, *traced_workers.BUGS], default="")
    parser.add_argument("--output", type=Path, help="a new directory that keeps the traces")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = (options.output or Path(name)).resolve()
        report = run_check(
            directory, options.sites, options.lookahead_depth, options.saves, options.bug
        )
    print(json.dumps(report, indent=2))
    sys.exit(bool(report["violation_counts"]))


if __name__ == "__main__":
    main()

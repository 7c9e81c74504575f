"""The cost of a design for backups on real nodes, with the CPU time of each role.

    PARALLAX_BACKUP_DESIGN=diffs python -m benchmarks.faults.backup_cost SCENARIO 16 results

It runs the scenario without readers. A site's CPU time counts for the role that it has at each
sample, and leaves out its workers.
"""

import argparse
import asyncio
import time
from collections import Counter
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from parallax_walk.node.backup_design import read_backup_design
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.cluster.usage import read_node_counters
from parallax_walk.testbed.scenario import load_scenario

SAMPLE_INTERVAL_S = 2.0


async def read_roles(cluster):
    """Return the role of each site of the log, by index."""
    site_id = cluster.site_ids[0]
    first_slot = max(1, (await cluster.get_status(site_id)).slot - 8)
    url = f"{cluster.get_api_url(site_id)}/admin/ledger?first_slot={first_slot}&limit=50"
    async with aiohttp.request("GET", url, raise_for_status=True) as response:
        record = (await response.json())[-1]["fields"]
    return {record["learner"]: "learner"} | {site: "acceptor" for site, _ in record["acceptors"]}


async def measure_cpu_shares(cluster, duration_s):
    """Return the mean share of a core that one site of each role has used."""
    processes = [psutil.Process(cluster.nodes[site_id].pid) for site_id in cluster.site_ids]
    cpu_s, elapsed_s, end_time = Counter(), Counter(), time.time() + duration_s
    while (started_at := time.time()) < end_time:
        old_times = [sum(process.cpu_times()[:2]) for process in processes]
        roles = await read_roles(cluster)
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        for index, process in enumerate(processes):
            role = roles.get(index, "other")
            cpu_s[role] += sum(process.cpu_times()[:2]) - old_times[index]
            elapsed_s[role] += time.time() - started_at
    return {role: cpu_s[role] / elapsed_s[role] for role in sorted(cpu_s)}


async def run_scenario(arguments):
    scenario = load_scenario(arguments.scenario_file)
    options = ClusterOptions(lookahead_depth=arguments.depth)
    async with LocalCluster(scenario, arguments.directory, options) as cluster:
        await asyncio.sleep(arguments.warmup_s)
        old_counters, start_time = await read_node_counters(cluster), time.time()
        shares = await measure_cpu_shares(cluster, arguments.duration_s)
        sizes, duration_s = Counter(), time.time() - start_time
        for (_, name), count in (await read_node_counters(cluster) - old_counters).items():
            sizes[name] += count * name.startswith("bytes_sent.")
    proposed = {
        (e["epoch"], e["slot"]): e["time"] for e in cluster.events if e["event"] == "proposed"
    }
    delays_s = [
        event["time"] - proposed[event["epoch"], event["slot"]]
        for event in cluster.events
        if event["event"] == "saved" and 0 <= event["time"] - start_time < duration_s
    ]
    count, (median_s, slowest_s) = len(delays_s), np.percentile(delays_s, (50, 99))
    print(
        f"{scenario.adapter_mb:g} MB {read_backup_design()}: {count / duration_s:.2f} saves/s, "
        f"{sizes.total() / count / 1e6:.1f} MB each, "
        f"{sizes['bytes_sent.SnapshotChunk'] / count / 1e6:.1f} of snapshots; "
        f"delay {median_s:.2f} s, p99 {slowest_s:.2f} s; % of a core: "
        + ", ".join(f"{role} {100 * share:.1f}" for role, share in shares.items())
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=int)
    parser.add_argument("directory", type=Path, help="for the sites' files")
    parser.add_argument("--warmup-s", type=float, default=20.0)
    parser.add_argument("--duration-s", type=float, default=60.0)
    asyncio.run(run_scenario(parser.parse_args()))


if __name__ == "__main__":
    main()

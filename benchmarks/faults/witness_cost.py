"""Measure the delay of a save, and what a node spends while it is neither acceptor nor holder.

It runs real nodes, first with a running walk and then with a paused one. A figure is the median
over the sites that are not acceptors. A save's delay runs from its proposal.

    python -m benchmarks.faults.witness_cost --site-count 50
"""

import argparse
import asyncio
import json
import os
import statistics
import sys
import tempfile
from pathlib import Path

from parallax_walk.storage.state_directory import WRITE_COUNT_NAME
from parallax_walk.testbed.cluster import LocalCluster
from parallax_walk.testbed.scenario import create_scenario

SETTLING_S = 15


async def read_totals(cluster, site_id):
    counters = (await cluster.get_status(site_id)).counters
    fields = Path(f"/proc/{cluster.nodes[site_id].pid}/stat").read_text().rpartition(")")[2].split()
    write_count = (cluster.get_state_directory(site_id) / WRITE_COUNT_NAME).read_bytes()[:8]
    return {
        "cpu_ms": 1000 * (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        "writes": int.from_bytes(write_count),
        "bytes": counters["bytes_sent"],
        "frames": counters["frames_sent"],
    }


async def measure_rates(cluster, duration_s):
    acceptors = (await cluster.get_status(cluster.site_ids[0])).acceptors
    site_ids = [site_id for site_id in cluster.site_ids if site_id not in acceptors]
    before = await asyncio.gather(*(read_totals(cluster, site_id) for site_id in site_ids))
    await asyncio.sleep(duration_s)
    after = await asyncio.gather(*(read_totals(cluster, site_id) for site_id in site_ids))
    pairs = list(zip(before, after, strict=True))
    medians = {
        key: statistics.median(new[key] - old[key] for old, new in pairs) for key in after[0]
    }
    return {f"{key}_per_s": round(value / duration_s, 2) for key, value in medians.items()}


def summarize_saves(events):
    proposed_at = {item["slot"]: item["time"] for item in events if item["event"] == "proposed"}
    saves = [item for item in events if item["event"] == "saved" and item["slot"] in proposed_at]
    delays_s = [item["time"] - proposed_at[item["slot"]] for item in saves]
    return {
        "count": len(saves),
        "median_delay_s": round(statistics.median(delays_s), 3),
        "max_delay_s": round(max(delays_s), 3),
    }


async def pause_walk(cluster):
    url = cluster.get_api_url(cluster.site_ids[0])
    for arguments in (["pause"], ["push", "authority/manifest.json", "--url", url]):
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "parallax_walk", "consortium", *arguments),
            cwd=cluster.directory,
            stdout=asyncio.subprocess.DEVNULL,
        )
        if await process.wait():
            raise RuntimeError(f"`consortium {arguments[0]}` exited with {process.returncode}")


async def run_benchmark(arguments, directory):
    scenario = create_scenario(
        arguments.site_count,
        adapter_mb=0.05,
        train_ms=arguments.train_ms,
        private=arguments.private,
        publish_interval_s=600.0,
    )
    async with LocalCluster(scenario, directory) as cluster:
        await asyncio.sleep(SETTLING_S)
        event_count = len(cluster.events)
        running = await measure_rates(cluster, arguments.duration_s)
        saves = summarize_saves(cluster.events[event_count:])
        await pause_walk(cluster)
        await asyncio.sleep(2 * SETTLING_S)
        paused = await measure_rates(cluster, arguments.duration_s)
    print(json.dumps({"saves": saves, "running": running, "paused": paused}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-count", type=int, default=50)
    parser.add_argument("--train-ms", type=float, default=2000)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--private", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()

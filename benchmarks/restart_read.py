"""Measures the time from the restart of a killed node to its first answer to a stock client.

Usage: python benchmarks/restart_read.py OUTPUT_DIRECTORY [--scenario FILE] [--count 10]

The testbed forks nodes and workers from loaded parents, so the time to import Python is left out.
"""

import argparse
import asyncio
import random
import time
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from parallax_walk.testbed.cluster import LocalCluster
from parallax_walk.testbed.readers import send_read
from parallax_walk.testbed.scenario import load_scenario

OUTAGE_S, RETRY_INTERVAL_S = 20.0, 0.1
EVENT_NAMES = ("node_started", "caught_up", "rejoined", "version_stored")


async def measure_restart(cluster, session, site_id, delay_s):
    await asyncio.sleep(delay_s)
    await cluster.kill_node(site_id)
    await asyncio.sleep(OUTAGE_S)
    start_index, start_time = len(cluster.events), time.time()
    await cluster.start_node(site_id)
    while (await send_read(session, cluster.get_api_url(site_id), None))[1] is None:
        await asyncio.sleep(RETRY_INTERVAL_S)
    times = {
        event["event"]: round(event["time"] - start_time, 2)
        for event in reversed(cluster.events[start_index:])
        if event["site"] == site_id and event["event"] in EVENT_NAMES
    }
    print(f"{site_id} answered after {time.time() - start_time:.2f} s; {times}", flush=True)


async def run_benchmark(arguments):
    scenario = msgspec.structs.replace(load_scenario(arguments.scenario), faults=())
    async with (
        LocalCluster(scenario, arguments.output_directory) as cluster,
        aiohttp.ClientSession() as session,
        asyncio.TaskGroup() as tasks,
    ):
        for index, site_id in enumerate(random.Random(0).sample(cluster.site_ids, arguments.count)):
            tasks.create_task(measure_restart(cluster, session, site_id, 5 + 7 * index))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/consortium.json"))
    parser.add_argument("--count", type=int, default=10)
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()

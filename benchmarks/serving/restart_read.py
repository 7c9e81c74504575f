"""Measures the time from the restart of a killed node to its first answer to a stock client.

Usage: python -m benchmarks.serving.restart_read OUTPUT_DIRECTORY [--scenario FILE] [--count 10]

The testbed forks nodes and workers from loaded parents, so the time to import Python is left out.
With `--model NAME`, seven sites train that model, and one restarts as a hospital's node does: as a
new process that spawns its workers.
"""

import argparse
import asyncio
import os
import random
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from benchmarks.learning.pretrained_cluster import create_cluster
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.spec import create_model_spec
from parallax_walk.testbed.cluster import LocalCluster
from parallax_walk.testbed.cluster.launcher import RUNTIME_DIRECTORY_NAME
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


async def measure_cold_start(cluster, session, site_id, read_delay_s):
    run_directory = cluster.get_site_directory(site_id) / RUNTIME_DIRECTORY_NAME
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "parallax_walk", "node", cluster.get_config_path(site_id)),
        env=os.environ | {"RUNTIME_DIRECTORY": str(run_directory)},
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.DEVNULL,
    )
    try:
        await asyncio.sleep(read_delay_s)
        start_time = time.monotonic()
        while (await send_read(session, cluster.get_api_url(site_id), None))[1] is None:
            await asyncio.sleep(RETRY_INTERVAL_S)
        duration_s = time.monotonic() - start_time
        print(f"a read {read_delay_s} s after the start took {duration_s:.2f} s", flush=True)
    finally:
        process.kill()
        await process.wait()


async def run_pretrained_benchmark(arguments):
    settings = TrainingSettings(
        steps_per_visit=1, batch_size=1, sequence_length=64, privacy=PrivacySettings(enabled=False)
    )
    # No version is staged: evaluations at all seven sites would saturate the one host.
    model, worker = create_model_spec(arguments.model, 8), WorkerConfig(thread_count=2)
    async with (
        create_cluster(
            arguments.output_directory, 7, model, settings, worker, publish_interval_s=3600
        ) as cluster,
        aiohttp.ClientSession() as session,
    ):
        await cluster.wait_for_event("saved", lambda event: event["step"] >= 4)
        await cluster.kill_node(cluster.site_ids[0])
        for read_delay_s in [0, 15] * arguments.count:
            await measure_cold_start(cluster, session, cluster.site_ids[0], read_delay_s)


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
    parser.add_argument("--model")
    arguments = parser.parse_args()
    uvloop.run((run_pretrained_benchmark if arguments.model else run_benchmark)(arguments))


if __name__ == "__main__":
    main()

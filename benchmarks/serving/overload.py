"""Offers one site more reads than it can compute, and counts what happens to them.

python -m benchmarks.serving.overload --rate 27 --keys 1 500

Reads of 16 tokens arrive as a Poisson process, whatever the site answers, and time out after 10 s.
Each rate and key count starts on an idle site. `--core` confines the cluster to one core.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import time
from itertools import product

import aiohttp
import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.serving.analysts import KEYS, PROMPTS, post_completion
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario

CLIENT_TIMEOUT_S = 10.0


async def offer_reads(url, rate, key_count, duration_s):
    generator = random.Random(0)
    durations = {"answered": [], "refused": [], "timed_out": []}

    async def send_read(key):
        body = {"prompt": generator.choice(PROMPTS), "max_tokens": 16}
        start_time = time.monotonic()
        _, _, error = await post_completion(session, url, body, key)
        outcome = {None: "answered", "TimeoutError": "timed_out"}.get(error, "refused")
        durations[outcome].append(time.monotonic() - start_time)

    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=CLIENT_TIMEOUT_S, ceil_threshold=60),
        ) as session,
        asyncio.TaskGroup() as tasks,
    ):
        arrival_time = time.monotonic()
        end_time = arrival_time + duration_s
        while (arrival_time := arrival_time + generator.expovariate(rate)) < end_time:
            await asyncio.sleep(arrival_time - time.monotonic())
            tasks.create_task(send_read(generator.choice(KEYS[:key_count]).name))
    return {
        outcome: {
            "count": len(values),
            "p50_p99_s": np.percentile(values, [50, 99]).round(3).tolist(),
        }
        for outcome, values in durations.items()
        if values
    }


async def run_benchmark(arguments):
    scenario = create_scenario(
        3, adapter_mb=arguments.adapter_mb, train_ms=1000, publish_interval_s=120
    )
    latency_s = arguments.target_latency_s
    api_changes = {} if latency_s is None else {"target_latency_s": latency_s}
    options = ClusterOptions(
        edit_config=lambda config: replace(
            config, api=replace(config.api, keys=KEYS, **api_changes)
        )
    )
    own_cores = os.sched_getaffinity(0)
    if arguments.core is not None:
        os.sched_setaffinity(0, {arguments.core})
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(scenario, directory, options) as cluster:
            os.sched_setaffinity(0, own_cores)
            await cluster.wait_for_event("saved")
            url = cluster.get_api_url(cluster.site_ids[0])
            for rate, key_count in product(arguments.rate, arguments.keys):
                async with aiohttp.ClientSession() as session:
                    while (await post_completion(session, url, {"prompt": "a"}, KEYS[0].name))[2]:
                        await asyncio.sleep(1)
                result = await offer_reads(url, rate, key_count, arguments.duration_s)
                print(json.dumps({"rate": rate, "keys": key_count, **result}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rate", type=float, nargs="+", default=[27], help="reads per second")
    parser.add_argument("--keys", type=int, nargs="+", default=[1, 500], help="API key counts")
    parser.add_argument("--adapter-mb", type=float, default=64)
    parser.add_argument("--duration-s", type=float, default=45)
    parser.add_argument("--target-latency-s", type=float, help="default: that of the node")
    parser.add_argument("--core", type=int)
    uvloop.run(run_benchmark(parser.parse_args()))

"""Measures the walk's rate while one node's API is under each kind of load.

python -m benchmarks.serving.api_load [LOAD...] [--connections 128] [--duration-s 4]

The cluster is on loopback with short visits, where a busy node costs the walk the most. Each load
runs in a process of its own, and alternates three times with an idle period. A second key polls
the status meanwhile.
"""

import argparse
import asyncio
import json
import multiprocessing
import re
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import aiohttp
import uvloop
from msgspec.structs import replace

from benchmarks.serving.analysts import measure_walk_rate
from parallax_walk.config.api_config import ApiKey
from parallax_walk.serving.wire import hash_api_key
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario

KEYS = tuple(ApiKey(name, hash_api_key(name), "operator") for name in ("load", "probe"))
WARM_UP_S = 1.0
COMPLETION = {"prompt": "Chief complaint:", "max_tokens": 16}
# Each load is a path, a key and a body.
LOADS = {
    "metrics": ("/metrics", "load", None),
    "status": ("/admin/status", "load", None),
    "dashboard": ("/dashboard/history", "load", None),
    "ledger": ("/admin/ledger", "load", None),
    "download": ("/v1/versions/latest/adapter.zip", "load", None),
    "wrong-key": ("/v1/models", "unknown", None),
    "reconnect": ("/healthz", "unknown", None),
    "invalid-body": ("/v1/completions", "load", {"prompt": [1] * 60_000 + ["text"]}),
    "large-body": ("/v1/completions", "load", {"prompt": "a" * 8_000_000}),
    "completion": ("/v1/completions", "load", COMPLETION),
    "stream": ("/v1/completions", "load", COMPLETION | {"stream": True}),
    "logprobs": ("/v1/completions", "load", COMPLETION | {"logprobs": 20, "echo": True}),
}


async def send_requests(url, name, connection_count, duration_s):
    path, key, fields = LOADS[name]
    method, body = ("GET", None) if fields is None else ("POST", json.dumps(fields).encode())
    statuses = Counter()

    async def repeat_request():
        while True:
            try:
                async with session.request(method, url + path, data=body) as response:
                    async for _ in response.content.iter_any():
                        pass
                statuses[response.status] += 1
            except aiohttp.ClientError:
                statuses["closed"] += 1

    connector = aiohttp.TCPConnector(limit=0, force_close=name == "reconnect")
    headers = {"Authorization": f"Bearer {key}"}
    async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
        tasks = [asyncio.create_task(repeat_request()) for _ in range(connection_count)]
        await asyncio.sleep(duration_s)
        for task in tasks:
            task.cancel()
    return statuses


def run_load(*arguments):
    return uvloop.run(send_requests(*arguments))


async def poll_status(url, latencies_s):
    async with aiohttp.ClientSession(headers={"Authorization": "Bearer probe"}) as session:
        while True:
            start_time = time.monotonic()
            async with session.get(f"{url}/admin/status", raise_for_status=True) as response:
                await response.read()
            latencies_s.append(time.monotonic() - start_time)
            await asyncio.sleep(0.2)


async def wait_for_backlog(url):
    """The node still processes what closed connections have sent, which must not count as idle."""
    previous_counts, counts = None, []
    async with aiohttp.ClientSession(headers={"Authorization": "Bearer probe"}) as session:
        while counts != previous_counts:
            async with session.get(f"{url}/metrics") as response:
                text = await response.text()
            previous_counts = counts
            counts = re.findall(r'^parallax_api_requests_total.route="(?!/metrics).*', text, re.M)
            await asyncio.sleep(WARM_UP_S)


async def measure_load(cluster, executor, name, arguments):
    url, duration_s = cluster.get_api_url(cluster.site_ids[0]), arguments.duration_s
    idle_rates, loaded_rates, latencies_s, statuses = [], [], [], Counter()
    for _ in range(3):
        idle_rates.append(await measure_walk_rate(cluster, duration_s))
        load = executor.submit(run_load, url, name, arguments.connections, WARM_UP_S + duration_s)
        await asyncio.sleep(WARM_UP_S)
        probe = asyncio.create_task(poll_status(url, latencies_s))
        loaded_rates.append(await measure_walk_rate(cluster, duration_s))
        probe.cancel()
        statuses += await asyncio.wrap_future(load)
        await wait_for_backlog(url)
    return {
        "load": name,
        "walk_slowdown_percent": round(100 * (1 - sum(loaded_rates) / sum(idle_rates)), 1),
        "requests_per_s": {s: round(n / 3 / (WARM_UP_S + duration_s)) for s, n in statuses.items()},
        "probe_p50_ms": latencies_s and round(1e3 * statistics.median(latencies_s), 1),
        "idle_updates_per_s": idle_rates,
        "loaded_updates_per_s": loaded_rates,
    }


async def run_benchmark(arguments):
    scenario = create_scenario(
        arguments.sites,
        adapter_mb=arguments.adapter_mb,
        train_ms=arguments.visit_ms,
        publish_interval_s=30,
    )
    options = ClusterOptions(
        edit_config=lambda config: replace(config, api=replace(config.api, keys=KEYS))
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
    ):
        executor.submit(int).result()
        async with LocalCluster(scenario, directory, options) as cluster:
            await cluster.wait_for_event("saved", lambda event: event["step"] >= 200)
            for name in arguments.loads or LOADS:
                result = await measure_load(cluster, executor, name, arguments)
                print(json.dumps(result), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("loads", nargs="*", help=", ".join(LOADS))
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--adapter-mb", type=float, default=0.5)
    parser.add_argument("--visit-ms", type=float, default=10)
    parser.add_argument("--connections", type=int, default=128)
    parser.add_argument("--duration-s", type=float, default=4)
    parsed_arguments = parser.parse_args()
    if unknown_names := set(parsed_arguments.loads) - LOADS.keys():
        parser.error(f"unknown loads: {sorted(unknown_names)}")
    uvloop.run(run_benchmark(parsed_arguments))

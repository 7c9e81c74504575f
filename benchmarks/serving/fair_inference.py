"""Measures one key's short query while another key sends large requests to the same node.

    python -m benchmarks.serving.fair_inference                  # the built-in model
    python -m benchmarks.serving.fair_inference --model HuggingFaceTB/SmolLM2-135M-Instruct

The walk is paused, so that only inference is measured. The worker has one thread.
`api.target_latency_s` is an hour, so that the scheduler gets every request.
"""

import argparse
import asyncio
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from parallax_walk.admin.bootstrap import create_local_consortium
from parallax_walk.config.api_config import ApiKey
from parallax_walk.config.manifest import Link, Site, WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.spec import TINY_MODEL_NAME, create_model_spec, create_tiny_model_spec
from parallax_walk.serving.wire import hash_api_key
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario

KEY_COUNT = 50
SHORT_QUERY = {"prompt": "Chief complaint:", "max_tokens": 4}
LARGE_REQUESTS = {
    "long_answers": {"prompt": ["Assessment and plan:"] * 32, "max_tokens": 512},
    "long_prompts": {"prompt": ["No pain at rest. " * 50] * 32, "max_tokens": 16},
}


async def post_completion(session, url, key, body):
    """Return the request's seconds and its completion tokens."""
    start, headers = time.monotonic(), {"Authorization": f"Bearer {key}"}
    body = {**body, "min_step": 0, "temperature": 0}
    async with session.post(f"{url}/v1/completions", json=body, headers=headers) as response:
        token_count = (await response.json())["usage"]["completion_tokens"]
    return time.monotonic() - start, token_count


async def measure_queries(session, url, key, duration_s, think_time_s, body=SHORT_QUERY):
    """Return the latencies of queries that follow each other for `duration_s`."""
    latencies, end, generator = [], time.monotonic() + duration_s, random.Random(key)
    while time.monotonic() < end:
        await asyncio.sleep(generator.uniform(0, 2 * think_time_s))
        start = time.monotonic()
        try:
            await asyncio.wait_for(post_completion(session, url, key, body), 2 * duration_s)
            latencies.append(time.monotonic() - start)
        except TimeoutError:
            latencies.append(float("inf"))
    return latencies


def summarize_latencies(latencies):
    return {
        "count": len(latencies),
        "median_s": round(statistics.median(latencies), 3),
        "max_s": round(max(latencies), 3),
    }


async def measure_node(session, url, duration_s):
    async def repeat_request(body):
        while True:
            await post_completion(session, url, 1, body)

    await post_completion(session, url, 0, SHORT_QUERY)
    report = {"idle": summarize_latencies(await measure_queries(session, url, 0, 3, 0.1))}
    body = {**SHORT_QUERY, "max_tokens": 16}
    analysts = [
        measure_queries(session, url, key, duration_s, 0.1, body) for key in range(KEY_COUNT)
    ]
    latencies = await asyncio.gather(*analysts)
    report["many_keys"] = summarize_latencies([item for items in latencies for item in items])
    for name, body in LARGE_REQUESTS.items():
        # The cost of short steps to a key that has the node to itself.
        small_body = {"prompt": body["prompt"][:16], "max_tokens": min(body["max_tokens"], 32)}
        report[f"{name}_alone_s"] = round(
            (await post_completion(session, url, 1, small_body))[0], 2
        )
    for name, body in LARGE_REQUESTS.items():
        tasks = [asyncio.create_task(repeat_request(body)) for _ in range(8)]
        await asyncio.sleep(1)
        report[name] = summarize_latencies(await measure_queries(session, url, 0, duration_s, 0.25))
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await post_completion(session, url, 0, SHORT_QUERY)
    return report


async def run_benchmark(directory, arguments):
    is_tiny = arguments.model == TINY_MODEL_NAME
    model = create_tiny_model_spec(0.5) if is_tiny else create_model_spec(arguments.model)
    scenario = create_scenario(3)
    sites = [Site(site.id, site.region, (), "127.0.0.1:1") for site in scenario.sites]
    links = [Link(0, 1), Link(1, 2), Link(0, 2)]
    walk = WalkSettings(paused=True)
    create_local_consortium(directory, sites, links, model, TrainingSettings(), walk)
    keys = tuple(ApiKey(f"key{index}", hash_api_key(str(index))) for index in range(KEY_COUNT))

    def edit_config(node):
        worker = WorkerConfig(device="cpu", thread_count=1)
        api = replace(node.api, keys=keys, target_latency_s=3600.0)
        return replace(node, api=api, worker=worker)

    options = ClusterOptions(is_enrolled=True, edit_config=edit_config)
    async with (
        LocalCluster(scenario, directory, options) as cluster,
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as session,
    ):
        url = cluster.get_api_url(cluster.site_ids[0])
        return await measure_node(session, url, arguments.duration_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default=TINY_MODEL_NAME)
    parser.add_argument("--duration-s", type=float, default=8)
    with tempfile.TemporaryDirectory() as temporary:
        print(json.dumps(asyncio.run(run_benchmark(Path(temporary), parser.parse_args()))))

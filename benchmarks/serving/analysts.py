"""Measures the analysts' latency and availability on a local cluster with shaped links.

python -m benchmarks.serving.analysts                      # every experiment, 40 sites
python -m benchmarks.serving.analysts one-node crashes --sites 12 --duration-s 15

Links take their rates and round trips from scenarios/consortium.json. Each analyst has a key. Half
of them send `min_step`, and the others behave like stock clients. The exit status is 1 if any
analyst saw an older version than before.
"""

import argparse
import asyncio
import json
import random
import tempfile
import time
from collections import Counter
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from parallax_walk.config.api_config import ApiKey
from parallax_walk.serving.wire import hash_api_key
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario, load_scenario

REFERENCE_SCENARIO = Path(__file__).parents[2] / "scenarios" / "consortium.json"
PROMPTS = ["Assessment and plan:", "Chief complaint:", "The patient was discharged home with"]
REGION_COUNT = 4
START_DELAY_S = 10.0
WARM_UP_S = 3.0
KEYS = tuple(ApiKey(f"key-{index}", hash_api_key(f"key-{index}")) for index in range(500))


@dataclass
class Read:
    site_id: str
    has_min_step: bool
    duration_s: float
    step: int | None
    is_regression: bool
    token_count: int
    error: str | None


def create_shaped_scenario(arguments):
    """Return a ring with chords, in contiguous regions, with sampled consortium links."""
    reference = load_scenario(REFERENCE_SCENARIO)
    scenario = create_scenario(
        arguments.sites,
        adapter_mb=arguments.adapter_mb,
        train_ms=arguments.visit_ms,
        publish_interval_s=arguments.publish_interval_s,
    )
    sites = tuple(
        replace(site, region=f"r{index * REGION_COUNT // arguments.sites}")
        for index, site in enumerate(scenario.sites)
    )

    def is_local(link, regions):
        return regions[link.a] == regions[link.b]

    reference_regions = {site.id: site.region for site in reference.sites}
    regions = {site.id: site.region for site in sites}
    generator = random.Random(0)
    links = []
    for link in scenario.links:
        is_local_link = is_local(link, regions)
        similar = [x for x in reference.links if is_local(x, reference_regions) == is_local_link]
        links.append(replace(generator.choice(similar), a=link.a, b=link.b))
    return replace(scenario, sites=sites, links=tuple(links))


@asynccontextmanager
async def run_analysts(cluster, site_ids, analyst_count, think_time_s):
    """Yield the list of finished reads. Sites follow Zipf(1.1), and change at 20% of the reads."""
    reads = []
    weights = [(rank + 1) ** -1.1 for rank in range(len(site_ids))]
    is_stopping = asyncio.Event()

    async def run_analyst(index):
        generator = random.Random(index)
        has_min_step, seen_step = bool(index % 2), 0
        site_id = generator.choices(site_ids, weights)[0]
        while not is_stopping.is_set():
            if think_time_s:
                await asyncio.wait([stop_task], timeout=generator.expovariate(1 / think_time_s))
                if is_stopping.is_set():
                    return
            body = {"prompt": generator.choice(PROMPTS), "max_tokens": 16}
            body["min_step"] = seen_step if has_min_step else None
            start_time = time.monotonic()
            url = cluster.get_api_url(site_id)
            step, token_count, error = await post_completion(session, url, body, KEYS[index].name)
            duration_s = time.monotonic() - start_time
            # A killed node is not a live site.
            if step is not None or cluster.is_node_running(site_id):
                is_regression = step is not None and step < seen_step
                reads.append(
                    Read(site_id, has_min_step, duration_s, step, is_regression, token_count, error)
                )
            seen_step = max(seen_step, step or 0)
            if generator.random() < 0.2:
                site_id = generator.choices(site_ids, weights)[0]

    stop_task = asyncio.create_task(is_stopping.wait())
    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=30)
        ) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for index in range(analyst_count):
            tasks.create_task(run_analyst(index))
        yield reads
        is_stopping.set()


async def post_completion(session, url, body, key):
    headers = {"Authorization": f"Bearer {key}"}
    try:
        async with session.post(f"{url}/v1/completions", json=body, headers=headers) as response:
            answer = await response.json()
    except (aiohttp.ClientError, TimeoutError) as error:
        return None, 0, type(error).__name__
    if "error" in answer:
        return None, 0, answer["error"]["message"][:60]
    return answer["step"], answer["usage"]["completion_tokens"], None


def summarize_reads(reads):
    summary = {
        "version_count": len({read.step for read in reads} - {None}),
        "regression_count": sum(read.is_regression for read in reads),
        "errors": Counter(read.error for read in reads if read.error),
    }
    for name, has_min_step in (("min_step", True), ("stock", False)):
        group = [read for read in reads if read.has_min_step == has_min_step]
        served = [read for read in group if read.step is not None]
        summary[name] = {"read_count": len(group), "failure_count": len(group) - len(served)}
        if served:
            p50, p99 = np.percentile([read.duration_s * 1e3 for read in served], [50, 99])
            token_count = round(np.mean([read.token_count for read in served]), 1)
            summary[name] |= {"p50_ms": round(p50), "p99_ms": round(p99), "tokens": token_count}
    return summary


async def measure_walk_rate(cluster, duration_s):
    start_index = len(cluster.events)
    await asyncio.sleep(duration_s)
    times = [event["time"] for event in cluster.events[start_index:] if event["event"] == "saved"]
    if len(times) < 2:
        return round(len(times) / duration_s, 3)
    return round((len(times) - 1) / (times[-1] - times[0]), 3)


async def measure_load(cluster, site_ids, analyst_count, think_time_s, duration_s):
    """Alternate three times between an idle and a loaded cluster."""
    idle_rates, loaded_rates, all_reads = [], [], []
    for _ in range(3):
        idle_rates.append(await measure_walk_rate(cluster, duration_s / 3))
        async with run_analysts(cluster, site_ids, analyst_count, think_time_s) as reads:
            await asyncio.sleep(WARM_UP_S)
            # The warm-up is excluded from the latencies, but not from the failures.
            reads[:] = [read for read in reads if read.step is None or read.is_regression]
            loaded_rates.append(await measure_walk_rate(cluster, duration_s / 3))
        all_reads += reads
    return summarize_reads(all_reads) | {
        "reads_per_s": round(len(all_reads) / duration_s),
        "idle_updates_per_s": idle_rates,
        "loaded_updates_per_s": loaded_rates,
        "walk_slowdown_percent": round(100 * (1 - sum(loaded_rates) / sum(idle_rates)), 1),
    }


async def measure_one_node(cluster, duration_s):
    """50 analysts at one site, each sending its next request as soon as it has an answer."""
    return await measure_load(cluster, cluster.site_ids[:1], 50, 0, duration_s)


async def measure_cluster(cluster, duration_s):
    """500 analysts at all sites, each with a mean think time of 5 s."""
    return await measure_load(cluster, cluster.site_ids, 500, 5, duration_s)


async def measure_occasional_reads(cluster, duration_s):
    """250 analysts at all sites, each with a mean think time of 20 s."""
    return await measure_load(cluster, cluster.site_ids, 250, 20, duration_s)


async def measure_crashes(cluster, duration_s):
    """Kill the holder every 5 s, and restart it 2 s later."""
    crash_count = round(duration_s / 5)
    async with run_analysts(cluster, cluster.site_ids, 50, 1) as reads:
        for _ in range(crash_count):
            await asyncio.sleep(3)
            (holder,) = cluster.resolve_targets(["@holder"])
            await cluster.kill_node(holder)
            await asyncio.sleep(2)
            await cluster.start_node(holder)
    return summarize_reads(reads) | {"crash_count": crash_count}


async def measure_partition(cluster, duration_s):
    """Cut off the holder's region, with 25 analysts on each side."""
    minority = cluster.resolve_targets(["@holder_region"])
    majority = [site_id for site_id in cluster.site_ids if site_id not in minority]
    links = cluster.get_partition_links(minority)
    cluster.cut_links(links)
    async with (
        run_analysts(cluster, minority, 25, 0.5) as minority_reads,
        run_analysts(cluster, majority, 25, 0.5) as majority_reads,
    ):
        await asyncio.sleep(duration_s)
    cluster.heal_links(links)
    return {
        "minority": summarize_reads(minority_reads),
        "majority": summarize_reads(majority_reads),
        "regression_count": sum(r.is_regression for r in minority_reads + majority_reads),
        "sites_with_min_step_reads": len(
            {r.site_id for r in minority_reads + majority_reads if r.has_min_step and r.step}
        ),
    }


EXPERIMENTS = {
    "one-node": measure_one_node,
    "cluster": measure_cluster,
    "occasional": measure_occasional_reads,
    "crashes": measure_crashes,
    "partition": measure_partition,
}


async def run_experiments(arguments):
    regression_count = 0
    options = ClusterOptions(
        proxy_all_links=True,
        edit_config=lambda config: replace(config, api=replace(config.api, keys=KEYS)),
    )
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(create_shaped_scenario(arguments), directory, options) as cluster:
            await asyncio.sleep(START_DELAY_S)
            for name in arguments.experiments or EXPERIMENTS:
                psutil.cpu_percent()
                result = await EXPERIMENTS[name](cluster, arguments.duration_s)
                result["host_cpu_percent"] = psutil.cpu_percent()
                print(json.dumps({"experiment": name, **result}), flush=True)
                regression_count += result["regression_count"]
    return regression_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("experiments", nargs="*", help=", ".join(EXPERIMENTS))
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--adapter-mb", type=float, default=0.5)
    parser.add_argument("--visit-ms", type=float, default=100)
    parser.add_argument("--publish-interval-s", type=float, default=5)
    parser.add_argument("--duration-s", type=float, default=45)
    parsed_arguments = parser.parse_args()
    if unknown_names := set(parsed_arguments.experiments) - EXPERIMENTS.keys():
        parser.error(f"unknown experiments: {sorted(unknown_names)}")
    raise SystemExit(uvloop.run(run_experiments(parsed_arguments)) > 0)

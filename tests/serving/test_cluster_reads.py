"""Reads against real node processes."""

import asyncio
import itertools

import aiohttp
import openai
import pytest

from parallax_walk.errors import ReadRefusedError
from parallax_walk.serving.client import Client
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.faults.snapshots import create_snapshot
from parallax_walk.testbed.scenario import create_scenario

MESSAGES = [{"role": "user", "content": "Assessment and plan:"}]


async def read_step(cluster, site_id, **extra_body):
    """Read through the official client, and check the weights against the saved update."""
    base_url = f"{cluster.get_api_url(site_id)}/v1"
    async with openai.AsyncOpenAI(base_url=base_url, api_key="unused", max_retries=0) as client:
        answer = await client.chat.completions.create(
            model="parallax", messages=MESSAGES, max_tokens=4, extra_body=extra_body
        )
    saved = [e for e in cluster.events if e["event"] == "saved" and e["step"] == answer.step]
    assert all(event["weights_hash"] == answer.weights_hash for event in saved)
    return answer.step


async def wait_for_version(cluster, site_id, min_step):
    while True:
        try:
            return await read_step(cluster, site_id, min_step=min_step)
        except (openai.InternalServerError, openai.APIConnectionError):
            await asyncio.sleep(0.1)


async def wait_for_listener(cluster, site_id):
    while True:
        try:
            return await cluster.get_status(site_id)
        except aiohttp.ClientConnectionError:
            await asyncio.sleep(0.1)


async def check_version_swaps(cluster):
    """Stock clients change site at every read, and none is refused or sees an older version."""

    async def read_versions(offset):
        steps = []
        for site_id in itertools.islice(itertools.cycle(cluster.site_ids), offset, None):
            steps.append(await read_step(cluster, site_id))
            if len(set(steps)) >= 4 and len(steps) >= len(cluster.site_ids):
                return steps

    histories = await asyncio.gather(*map(read_versions, range(0, 8, 2)))
    assert all(steps == sorted(steps) for steps in histories)


async def check_restored_site(cluster, site_id, other_site_id):
    """A site restored from an old disk refuses while cut off, and is never stale afterwards."""
    snapshot_directory = cluster.directory / "snapshot"
    create_snapshot(cluster.get_state_directory(site_id), snapshot_directory)
    old_step = (await cluster.get_status(site_id)).step
    seen_step = await wait_for_version(cluster, other_site_id, old_step + 20)
    await asyncio.to_thread(Client(cluster.get_api_url(other_site_id)).complete, "a")
    links = cluster.get_partition_links([site_id])
    await cluster.kill_node(site_id)
    cluster.cut_links(links)
    cluster.restore_state(site_id, snapshot_directory)
    await cluster.start_node(site_id)
    await wait_for_listener(cluster, site_id)
    client = Client(cluster.get_api_url(site_id), retry_timeout_s=0)
    errors = await asyncio.gather(
        read_step(cluster, site_id), asyncio.to_thread(client.complete, "a"), return_exceptions=True
    )
    assert [type(error) for error in errors] == [openai.InternalServerError, ReadRefusedError]
    cluster.heal_links(links)
    assert await wait_for_version(cluster, site_id, None) >= seen_step


async def check_partitioned_site(cluster, site_id, other_site_id):
    local_step = await wait_for_version(cluster, site_id, 1)
    cluster.cut_links(cluster.get_partition_links([site_id]))
    isolated_step = (await cluster.get_status(site_id)).step
    await wait_for_version(cluster, other_site_id, isolated_step + 20)
    assert await read_step(cluster, site_id, min_step=local_step) >= local_step
    with pytest.raises(openai.InternalServerError):
        await read_step(cluster, site_id)


def test_reads_are_monotonic_across_sites_restores_and_partitions(tmp_path):
    async def run_cluster():
        scenario = create_scenario(publish_interval_s=0.5)
        async with LocalCluster(
            scenario, tmp_path, ClusterOptions(proxy_all_links=True)
        ) as cluster:
            for site_id in cluster.site_ids:
                await wait_for_version(cluster, site_id, 1)
            await check_version_swaps(cluster)
            await check_restored_site(cluster, "s003", "s000")
            await check_partitioned_site(cluster, "s005", "s000")

    asyncio.run(run_cluster())

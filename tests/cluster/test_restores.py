"""Restores of real state directories under real node processes."""

import asyncio
import shutil

from parallax_walk.testbed.cluster import LocalCluster
from parallax_walk.testbed.scenario import create_scenario


def list_saved_steps(cluster):
    return [event["step"] for event in cluster.events if event["event"] == "saved"]


async def wait_for_saves(cluster, count):
    expected_count = len(list_saved_steps(cluster)) + count
    await cluster.wait_until(lambda: len(list_saved_steps(cluster)) >= expected_count, "saves")


def is_waiting_for(status, site_id):
    return "lost state" in (status.pause_reason or "") and status.required_sites == [site_id]


async def run_blackout(cluster, site_ids):
    await asyncio.gather(*map(cluster.kill_node, site_ids))
    for site_id in site_ids:
        cluster.reboot_machine(site_id)


def test_three_restored_sites_beside_a_stale_one_wait_for_the_fifth(tmp_path):
    async def run_test():
        scenario = create_scenario(5, train_ms=50)
        async with LocalCluster(scenario, tmp_path / "cluster") as cluster:
            stale, *restored, witness = site_ids = cluster.site_ids
            await wait_for_saves(cluster, 5)
            await run_blackout(cluster, site_ids)
            for site_id in restored:
                shutil.copytree(cluster.get_state_directory(site_id), tmp_path / site_id)
            await asyncio.gather(*map(cluster.start_node, site_ids))
            await wait_for_saves(cluster, 2)
            await cluster.kill_node(stale)
            await wait_for_saves(cluster, 10)
            await asyncio.gather(run_blackout(cluster, restored), cluster.kill_node(witness))
            event_count = len(cluster.events)
            for site_id in restored:
                cluster.restore_state(site_id, tmp_path / site_id)
            await asyncio.gather(*map(cluster.start_node, [stale, *restored]))
            saved_steps = list_saved_steps(cluster)
            await cluster.wait_for_event("restore_detected")
            await cluster.wait_for_event(
                "caught_up", lambda event: event["site"] == stale, start_index=event_count
            )
            # A restored site that is still starting is rightly required too.
            async with asyncio.timeout(60):
                while not is_waiting_for(await cluster.get_status(stale), witness):
                    await asyncio.sleep(0.2)
            assert list_saved_steps(cluster) == saved_steps

            await cluster.start_node(witness)
            await wait_for_saves(cluster, 5)
            assert min(list_saved_steps(cluster)[len(saved_steps) :]) > max(saved_steps)
            names = [item["event"] for item in cluster.events]
            assert "committee_replaced" in names[:event_count]
            assert "committee_replaced" not in names[event_count:]
            assert "resumption_started" in names[event_count:]

    asyncio.run(run_test())

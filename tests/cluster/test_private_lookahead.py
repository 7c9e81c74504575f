"""Lookahead with differential privacy on real node processes."""

import asyncio
from collections import Counter

from parallax_walk.testbed.checks.checker import check_ancestor
from tests.admin.test_live_operations import OperatedCluster


def test_each_early_update_has_its_own_charge_through_kills_and_depth_changes(tmp_path):
    async def wait_for_updates(cluster, update_count):
        step = (await cluster.wait_for_update())["step"]
        await cluster.wait_for_event("saved", lambda event: event["step"] >= step + update_count)

    async def run():
        async with OperatedCluster(tmp_path) as cluster:
            await cluster.apply_change(
                "set",
                "training.privacy.enabled=true",
                "training.privacy.expected_batch_size=2",
                "training.lookahead_depth=3",
            )
            await cluster.wait_for_event("early_visit_started")
            await wait_for_updates(cluster, 8)
            killed = cluster.resolve_targets(["@holder", "@receiver"])
            await asyncio.gather(*map(cluster.kill_node, killed))
            await wait_for_updates(cluster, 8)
            await asyncio.gather(*map(cluster.start_node, killed))
            await cluster.wait_for_update(killed[0])
            await cluster.apply_change("set", "training.lookahead_depth=0")
            await wait_for_updates(cluster, 8)
            return cluster, await cluster.check_ledgers()

    cluster, records = asyncio.run(run())
    for index, record in enumerate(records):
        assert list(check_ancestor(record, reversed(records[:index]))) == []
    private = [record for record in records if record.visit and record.visit.loss is None]
    assert sum(record.visit.ancestor is not None for record in private) >= 8
    assert private[-1].visit.ancestor is None
    releases = Counter(cluster.site_ids[record.author] for record in private)
    charges = Counter(e["site"] for e in cluster.events if e["event"] == "privacy_charged")
    assert releases <= charges

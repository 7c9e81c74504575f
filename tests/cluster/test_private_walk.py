"""Differential privacy on real node processes."""

import asyncio

from parallax_walk.cli.status import format_status
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.scenario import create_scenario
from tests.admin.test_live_operations import OperatedCluster


async def wait_for_charge(cluster, site_id):
    event = await cluster.wait_for_event(
        "privacy_charged", lambda event: event["site"] == site_id, start_index=len(cluster.events)
    )
    return event["epsilon"]


def test_spent_budgets_pause_the_walk_and_survive_a_wipe(tmp_path):
    async def run():
        async with OperatedCluster(tmp_path) as cluster:
            await cluster.wait_for_update()
            # The steps that were taken without privacy are charged, and exceed this plan.
            await cluster.apply_change(
                "set",
                "training.privacy.enabled=true",
                "training.privacy.expected_batch_size=2",
                "training.privacy.epsilon=2",
                "training.privacy.planned_visit_count=1",
            )
            status = await cluster.wait_for_status(
                "s000", lambda status: "ready to train" in (status.pause_reason or "")
            )
            assert "budget is spent" in status.trainer_error
            await cluster.apply_change(
                "set", "training.privacy.epsilon=8", "training.privacy.planned_visit_count=1000"
            )
            epsilon = await wait_for_charge(cluster, "s003")
            await cluster.kill_node("s003")
            cluster.wipe_state("s003")
            await cluster.start_node("s003")
            assert await wait_for_charge(cluster, "s003") > epsilon
            await cluster.wait_for_update("s003")
            status = await cluster.wait_for_status("s003", lambda status: status.contribution)
            assert status.contribution.epsilon > epsilon
            assert "it helps little" in format_status(status)
            records = await cluster.check_ledgers()
        losses = [record.visit.loss for record in records if record.visit]
        assert losses[0] is not None
        assert losses[-1] is None

    asyncio.run(run())


def test_private_scenario_hands_on_sparse_diffs(tmp_path):
    adapter_mb = 5
    scenario = create_scenario(
        4, private=True, adapter_mb=adapter_mb, duration_s=8.0, publish_interval_s=60.0
    )
    report = asyncio.run(run_bench(scenario, tmp_path))
    assert report["private"] and not report["violations"]
    # A third of the weights change, at under two and a half bits each.
    assert 0.5 < 8 * report["diff_bytes_mean"] / (adapter_mb * 1e6 / 4) < 2.5 / 3
    assert "diff_rejected" not in (tmp_path / "events.jsonl").read_text()

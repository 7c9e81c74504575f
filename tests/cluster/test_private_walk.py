"""Differential privacy on real node processes."""

import asyncio

from parallax_walk.admin.doctor import _check_privacy, load_site_manifest
from parallax_walk.cli.status import format_status
from parallax_walk.config.loading import load_node_config
from parallax_walk.serving.metrics import list_learning_gauges
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.scenario import create_scenario
from tests.admin.consortia import run_command
from tests.admin.test_live_operations import OperatedCluster
from tests.admin.test_manifest_conflicts import restart_node


async def wait_for_charge(cluster, site_id):
    event = await cluster.wait_for_event(
        "privacy_charged", lambda event: event["site"] == site_id, start_index=len(cluster.events)
    )
    return event["epsilon"]


async def check_budget_after_restart(cluster, site_id, expected):
    """The walk is paused, so no visit tells the new process what was spent."""
    await cluster.terminate_node(site_id)
    (cluster.get_site_directory(site_id) / "privacy-budget.sqlite").unlink()
    status = await restart_node(cluster, site_id)
    assert status.privacy_budget.spent_share == expected.spent_share > 0.5
    assert list_learning_gauges(status, [])["privacy_spent_share"][0] == expected.spent_share
    detail = f"{expected.spent_share:.1%} of the budget is spent"
    assert detail in format_status(status)
    config = load_node_config(cluster.get_config_path(site_id))
    assert detail in _check_privacy(config, load_site_manifest(config)).detail


def count_restores(cluster):
    return sum(event["event"] == "privacy_spending_restored" for event in cluster.events)


async def lose_every_copy(cluster, site_id):
    """The other sites know at least the cost of the last committed update."""
    epsilon = await wait_for_charge(cluster, site_id)
    await cluster.wait_for_update(site_id)
    await cluster.kill_node(site_id)
    cluster.wipe_state(site_id)
    for pattern in ("privacy-budget.sqlite", "run/budget.*"):
        [path] = cluster.get_site_directory(site_id).glob(pattern)
        path.unlink()
    restore_count = count_restores(cluster)
    await cluster.start_node(site_id)
    assert await wait_for_charge(cluster, site_id) > epsilon
    assert count_restores(cluster) > restore_count
    await cluster.terminate_node(site_id)
    shares = ("--training-percent", 80, "--held-out-percent", 10)
    run_command("site", "declare-budget", cluster.get_config_path(site_id), *shares)
    await cluster.start_node(site_id)
    await wait_for_charge(cluster, site_id)
    status = await cluster.wait_for_status(site_id, lambda status: status.contribution)
    assert 0.8 < status.privacy_budget.spent_share < 0.9


def test_spent_budgets_pause_the_walk_and_survive_a_wipe(tmp_path):
    async def run():
        async with OperatedCluster(tmp_path) as cluster:
            await cluster.wait_for_update()
            await cluster.apply_change(
                "set",
                "training.privacy.enabled=true",
                "training.privacy.expected_batch_size=2",
                "training.privacy.epsilon=2",
                "training.privacy.planned_visit_count=1",
                # The held-out notes then suffice, so no late report charges the training budget.
                "evaluation.max_loss_increase=1",
            )
            status = await cluster.wait_for_status(
                "s000", lambda status: "ready to train" in (status.pause_reason or "")
            )
            assert "budget is spent" in status.trainer_error
            await check_budget_after_restart(cluster, "s000", status.privacy_budget)
            await cluster.apply_change(
                "set", "training.privacy.epsilon=8", "training.privacy.planned_visit_count=1000"
            )
            epsilon = await wait_for_charge(cluster, "s003")
            await cluster.kill_node("s003")
            assert not count_restores(cluster)
            cluster.wipe_state("s003")
            await cluster.start_node("s003")
            assert await wait_for_charge(cluster, "s003") > epsilon
            await cluster.wait_for_update("s003")
            status = await cluster.wait_for_status("s003", lambda status: status.contribution)
            assert status.privacy_budget.epsilon == status.contribution.epsilon > epsilon
            assert "it helps little" in format_status(status)
            await lose_every_copy(cluster, "s003")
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

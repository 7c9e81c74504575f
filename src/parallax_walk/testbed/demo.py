"""The script of `parallax demo`."""

import asyncio
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path

from rich.console import Console
from rich.live import Live

from parallax_walk.admin.audit import audit_state_directory
from parallax_walk.serving.client import Client
from parallax_walk.testbed.checks.checker import find_violations
from parallax_walk.testbed.checks.history import FiredFault, create_history
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.events import Event
from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.demo_view import DemoView
from parallax_walk.testbed.scenario import create_scenario

PROMPT = "A 64-year-old woman presents to"
MAX_TOKENS = 80
KILL_AT_SHARE = 0.4
DOWNTIME_S = 5.0


async def run_demo(node_count: int, duration_s: float) -> bool:
    """Return whether the audit passed and every promise held."""
    console = Console(markup=False, highlight=False)
    scenario = create_scenario(node_count, adapter_mb=0.5, train_ms=100.0, publish_interval_s=3.0)
    with tempfile.TemporaryDirectory(prefix="parallax-demo-") as directory:
        console.print(f"Starting {node_count} nodes, each with its own notes.", style="bold")
        cluster = LocalCluster(scenario, Path(directory))
        view = DemoView(cluster, console)
        async with cluster:
            assert cluster.log.start_time is not None
            start_time = cluster.log.start_time
            await print_completion(cluster, console, "Before training", step=0)
            live = Live(console=console, get_renderable=view.render_panel, refresh_per_second=8)
            with live if console.is_terminal else nullcontext():
                await asyncio.sleep(duration_s * KILL_AT_SHARE)
                fault = await crash_holder(cluster, console, start_time)
                await asyncio.sleep(start_time + duration_s - time.time())
            await print_completion(cluster, console, "After training")
        return audit_cluster(cluster, console, start_time, fault)


async def print_completion(
    cluster: LocalCluster, console: Console, title: str, step: int | None = None
) -> None:
    urls = list(map(cluster.get_api_url, cluster.site_ids))
    with Client(urls, state_directory=cluster.directory / "client") as client:
        answer = await asyncio.to_thread(
            client.complete, PROMPT, step=step, max_tokens=MAX_TOKENS, temperature=0
        )
    console.print(f"{title}, the version at step {answer.step} completes a prompt:", style="bold")
    console.print(f"  {PROMPT + answer.text!a}", soft_wrap=True)


async def crash_holder(cluster: LocalCluster, console: Console, start_time: float) -> FiredFault:
    """Kill a site at the start of its visit, and restart it after the token has moved on."""
    holder: asyncio.Future[str] = asyncio.get_running_loop().create_future()

    def pause_next_holder(event: Event) -> None:
        if event["event"] == "visit_started" and not holder.done():
            cluster.pause_node(event["site"])
            holder.set_result(event["site"])

    cluster.log.listeners.append(pause_next_holder)
    await cluster.wait_until(holder.done, "a visit")
    site_id, kill_time, index = holder.result(), time.time(), len(cluster.events)
    await cluster.kill_node(site_id)
    console.print(f"Killed the holder {site_id} in the middle of its visit.", style="bold red")
    event = await cluster.wait_for_event("regenerated", start_index=index)
    console.print(
        f"{event['site']} regenerated the token after {event['time'] - kill_time:.2f} s. "
        f"Epoch {event['epoch']} fences off the old holder.",
        style="bold green",
    )
    await asyncio.sleep(DOWNTIME_S)
    await cluster.start_node(site_id)
    console.print(f"Restarted {site_id}.", style="bold")
    return FiredFault(kill_time - start_time, "kill", [site_id], time.time() - kill_time)


def audit_cluster(
    cluster: LocalCluster, console: Console, start_time: float, fault: FiredFault
) -> bool:
    state_directories = list(map(cluster.get_state_directory, cluster.site_ids))
    ca_certificate = (cluster.get_site_directory(cluster.site_ids[0]) / "ca.crt").read_bytes()
    audits = [audit_state_directory(path, ca_certificate) for path in state_directories]
    history = create_history(cluster.events, start_time, [], [fault])
    errors = [error for audit in audits for error in audit.errors]
    errors += find_violations(
        cluster.scenario, cluster.manifest, history, merge_ledgers(state_directories)
    )
    for error in errors:
        console.print(f"  {error}", style="red")
    console.print(
        f"Audit {'failed' if errors else 'passed'}: {len(audits)} ledgers, "
        f"{sum(audit.certificate_count for audit in audits)} certificates, "
        f"{len(history.saves)} saved updates, {len(errors)} errors.",
        style="bold red" if errors else "bold green",
    )
    return not errors

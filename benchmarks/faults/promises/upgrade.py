"""Runs an earlier release in the directory that the checked cluster then takes over."""

import asyncio
import os
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random

from benchmarks.faults.promises.cluster import CheckedCluster, CommandError
from benchmarks.faults.promises.history import Fault
from benchmarks.faults.promises.stalls import resume_by_status

# Long enough for several versions, each of which the earlier release publishes after 5 s.
EARLIER_RUN_S = 15.0
ENTRY_POINT = "from parallax_walk.cli.app import main; main()"


async def run_earlier_command(checkout: Path, *arguments: object) -> None:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", ENTRY_POINT, *map(str, arguments)),
        stdout=asyncio.subprocess.DEVNULL,
        env=os.environ | {"PYTHONPATH": str(checkout.resolve() / "src")},
    )
    if await process.wait():
        raise CommandError(f"{arguments} in {checkout} exited with code {process.returncode}")


@asynccontextmanager
async def run_earlier_cluster(
    checkout: Path, directory: Path, site_count: int, api_port: int
) -> AsyncIterator[None]:
    options = ("--nodes", site_count, "--api-port", api_port, "--directory", directory)
    await run_earlier_command(checkout, "cluster", "up", "--detach", *options)
    try:
        yield
    finally:
        await run_earlier_command(checkout, "cluster", "down", "--directory", directory)


async def train_earlier_cluster(cluster: CheckedCluster, checkout: Path, is_private: bool) -> None:
    authority = ("--authority", cluster.authority_directory)
    if is_private:
        settings = ("training.privacy.enabled=true", "training.privacy.expected_batch_size=2")
        await run_earlier_command(checkout, "consortium", "set", *settings, *authority)
        url = ("--url", cluster.get_api_url(cluster.members[0]))
        manifest_file = cluster.authority_directory / "manifest.json"
        await run_earlier_command(checkout, "consortium", "push", manifest_file, *url)
    await asyncio.sleep(EARLIER_RUN_S)


def load_earlier_events(cluster: CheckedCluster) -> None:
    for line in (cluster.directory / "events.jsonl").read_bytes().splitlines():
        cluster.log.append_line("earlier release", line)


async def _declare_intact_budget(cluster: CheckedCluster, site_id: str) -> None:
    """Shares of 0 add no cost, so the budget checks still test the earlier release's charges."""

    async def has_declaration_request() -> bool:
        return "declare-budget" in str(await cluster.fetch_json(site_id, "/admin/status"))

    if cluster.is_node_running(site_id):
        await cluster.retry_until(has_declaration_request, f"a declaration request at {site_id}")
    options = ("--training-percent", 0, "--held-out-percent", 0)
    await cluster.run_command("site", "declare-budget", cluster.get_config_path(site_id), *options)


async def start_upgraded_nodes(cluster: CheckedCluster, random: Random) -> None:
    """Follow the changelog's steps, with only half of the sites at first."""
    fault = Fault("upgrade", time.time(), list(cluster.members))
    cluster.history.faults.append(fault)
    await asyncio.gather(*map(cluster.kill_node, cluster.members[::2]))
    if cluster.is_private:
        await asyncio.gather(*(_declare_intact_budget(cluster, site) for site in cluster.members))
    await resume_by_status(cluster, random)
    await asyncio.gather(*map(cluster.ensure_running, cluster.members))
    if cluster.is_private:
        await cluster.apply_change("calibrate")
    fault.ended_at = time.time()
    await cluster.wait_for_recovery()
    fault.episode_ended_at = time.time()

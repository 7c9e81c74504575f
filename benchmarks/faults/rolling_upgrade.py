"""Upgrades real nodes one by one to a release with another wire format, under load and faults.

python -m benchmarks.faults.rolling_upgrade --sites 12 --lagging 2 --depth 3 --fault kill
"""

import argparse
import asyncio
import itertools
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from benchmarks.faults.next_release import RELEASE_LINK_NAME, build_next_release
from parallax_walk.status import PauseCause
from parallax_walk.testbed.checks.checker import find_violations
from parallax_walk.testbed.checks.history import FiredFault, create_history
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.readers import run_readers, send_read
from parallax_walk.testbed.scenario import Readers, create_scenario

TIMEOUT_S = 120.0
FAULT_DURATION_S = 3.0


class MixedCluster(LocalCluster):
    def __init__(self, scenario, directory, lookahead_depth):
        entry_point = "benchmarks.faults.next_release:run_selected_release"
        options = ClusterOptions(lookahead_depth=lookahead_depth, node_entry_point=entry_point)
        super().__init__(scenario, directory / "cluster", options)
        self.next_release = build_next_release(directory / "next")
        # The sites that were out, each with the start and the end of that time.
        self.outages = []

    async def run_command(self, *arguments, is_next_release=True):
        """Return the exit status and the output of `parallax consortium`."""
        environment = os.environ | {"PARALLAX_AUTHORITY": str(self.directory / "authority")}
        if is_next_release:
            environment["PYTHONPATH"] = str(self.next_release)
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "parallax_walk", "consortium", *arguments),
            env=environment,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    async def wait_for_response(self, site_id, path, condition=lambda body: True):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                try:
                    async with aiohttp.request("GET", self.get_api_url(site_id) + path) as response:
                        if response.ok and condition(body := await response.json()):
                            return body
                except aiohttp.ClientError:
                    pass
                await asyncio.sleep(0.2)

    async def install_release(self, site_id, is_next_release=True):
        start_time = time.time()
        await self.terminate_node(site_id)
        link = self.get_site_directory(site_id) / RELEASE_LINK_NAME
        link.unlink(missing_ok=True)
        if is_next_release:
            link.symlink_to(self.next_release)
        await self.start_node(site_id)
        await self.wait_for_response(site_id, "/readyz")
        self.outages.append((site_id, start_time, time.time()))

    async def wait_for_save(self, author=None):
        await self.wait_for_event(
            "saved", lambda event: author in (None, event["author"]), start_index=len(self.events)
        )

    async def interrupt_holder(self, fault, site_ids):
        """Kill or suspend the holder, or its first successor in `site_ids`."""
        candidates = self.resolve_targets(["@holder", "@receiver"])
        site_id = next((item for item in candidates if item in site_ids), site_ids[0])
        start_time = time.time()
        if fault == "kill":
            await self.kill_node(site_id)
            await self.start_node(site_id)
        else:
            self.pause_node(site_id)
            await asyncio.sleep(FAULT_DURATION_S)
            self.resume_node(site_id)
        await self.wait_for_response(site_id, "/readyz")
        self.outages.append((site_id, start_time, time.time()))


async def upgrade_sites(cluster, lagging_count, fault):
    """Return the time of the order. Raise AssertionError if a step gives another result."""
    lagging = cluster.site_ids[1::4][:lagging_count]
    capable = [site_id for site_id in cluster.site_ids if site_id not in lagging]
    url = f"--url={cluster.get_api_url(lagging[0])}"
    await cluster.install_release(capable[0])
    status, output = await cluster.run_command("upgrade", url)
    assert status == 1 and "nothing was signed" in output, output
    await cluster.wait_for_save(capable[0])
    await cluster.install_release(capable[0], is_next_release=False)
    for index, site_id in enumerate(capable):
        await cluster.install_release(site_id)
        if fault and index == len(capable) // 2:
            await cluster.interrupt_holder(fault, cluster.site_ids)
    # The authority's ordinary changes must still reach both releases.
    assert (await cluster.run_command("set", "walk.visit_deadline_s=40"))[0] == 0
    assert (await cluster.run_command("push", url))[0] == 0
    status, output = await cluster.run_command("upgrade", url)
    assert status == 0 and f"install the release: {', '.join(lagging)}\n" in output, output
    status, output = await cluster.run_command("pause", is_next_release=False)
    assert status == 1 and "cannot sign" in output, output

    index = len(cluster.events)
    push = asyncio.create_task(
        cluster.run_command("push", f"--url={cluster.get_api_url(capable[-1])}")
    )
    await cluster.wait_for_event(
        "manifest_installed", lambda e: e["serial"] == 3, start_index=index
    )
    order_time = time.time()
    if fault:
        await cluster.interrupt_holder(fault, capable[:-1])
    assert (result := await push)[0] == 0, result
    for site_id in capable:
        await cluster.wait_for_response(
            site_id, "/admin/status", lambda s: s["protocol_level"] == 2
        )
    await cluster.wait_for_save()
    for site_id in lagging:
        await check_site_left_behind(cluster, site_id, capable[0])
        await cluster.install_release(site_id)
        cluster.outages.append((site_id, order_time, time.time()))
        await cluster.wait_for_save(site_id)
    return order_time


async def check_site_left_behind(cluster, site_id, capable_site_id):
    """It says so, and serves and gets manifests, also after a restart."""
    await cluster.terminate_node(site_id)
    await cluster.start_node(site_id)
    status = await cluster.wait_for_response(
        site_id,
        "/admin/status",
        lambda body: "runs at protocol level 2" in str(body["pause_reason"]),
    )
    assert (status["pause_cause"], status["protocol_level"]) == (PauseCause.OUTDATED_RELEASE, 1)
    assert status["published_step"] > 0
    async with aiohttp.ClientSession() as session:
        url = cluster.get_api_url(site_id)
        assert (await send_read(session, url, 1))[0] == 200
        assert (await send_read(session, url, None))[0] == 503
    fleet = await cluster.wait_for_response(capable_site_id, "/admin/fleet")
    assert "left_behind" in fleet[0]["problems"], fleet[0]
    serial = status["manifest_serial"] + 1
    await cluster.run_command("set", f"walk.visit_deadline_s={40 + serial}")
    await cluster.run_command("push", f"--url={cluster.get_api_url(capable_site_id)}")
    await cluster.wait_for_response(
        site_id, "/admin/status", lambda s: s["manifest_serial"] == serial
    )


async def run_upgrade(
    directory, site_count, lagging_count, lookahead_depth, fault, is_private=False
):
    readers = Readers(count=4, requests_per_s=2)
    scenario = create_scenario(
        site_count,
        adapter_mb=0.05,
        train_ms=250.0,
        publish_interval_s=3.0,
        readers=readers,
        private=is_private,
    )
    reads = []
    async with MixedCluster(scenario, directory, lookahead_depth) as cluster:
        start_time = cluster.log.start_time
        urls = {site_id: cluster.get_api_url(site_id) for site_id in cluster.site_ids}
        load = asyncio.create_task(run_readers(readers, 0, urls, start_time, reads.append))
        try:
            with cluster.log.append_to_file(directory / "events.jsonl"):
                order_time = await upgrade_sites(cluster, lagging_count, fault)
        finally:
            load.cancel()
            await asyncio.gather(load, return_exceptions=True)
    faults = [
        FiredFault(start - start_time, "kill", [site_id], end - start)
        for site_id, start, end in cluster.outages
    ]
    history = create_history(cluster.events, start_time, reads, faults)
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
    order_s = order_time - start_time
    active_s = history.select_events("protocol_level_activated")[0]["t"]
    gaps = list(itertools.pairwise(save.t for save in history.saves))
    return {
        "violations": find_violations(scenario, cluster.manifest, history, ledger),
        "duration_s": gaps[-1][1],
        "saved_count": len(history.saves),
        "answered_read_count": sum(read.step is not None for read in reads),
        "activation_s": active_s - order_s,
        "max_stall_s": max(end - start for start, end in gaps),
        "activation_stall_s": max(b - a for a, b in gaps if b >= order_s and a <= active_s + 5),
        "rejected_message_count": len(list(history.select_events("message_rejected"))),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--lagging", type=int, default=2)
    parser.add_argument("--depth", type=int, default=0)
    parser.add_argument("--private", action="store_true")
    parser.add_argument("--fault", choices=["kill", "pause"], help="Also hits the activation.")
    parser.add_argument("--output", type=Path, help="A new directory that keeps the run's files.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        arguments = options.sites, options.lagging, options.depth, options.fault, options.private
        result = asyncio.run(run_upgrade(options.output or Path(name), *arguments))
    print(json.dumps(result))
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()

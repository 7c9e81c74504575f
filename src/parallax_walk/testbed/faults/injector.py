"""Fires a scenario's faults at their times and undoes them. Faults may overlap."""

import asyncio
import time
from collections import Counter
from functools import partial
from pathlib import Path

from parallax_walk.testbed.checks.history import FiredFault
from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.cluster.network import DirectedLink
from parallax_walk.testbed.faults.quorum import find_quorum
from parallax_walk.testbed.faults.snapshots import create_snapshot
from parallax_walk.testbed.scenario import NETWORK_FAULT_KINDS, Fault


class FaultInjector:
    def __init__(self, cluster: LocalCluster, start_time: float) -> None:
        self.fired_faults: list[FiredFault] = []
        self._cluster = cluster
        self._start_time = start_time
        self._crash_counts: Counter[str] = Counter()
        self._pause_counts: Counter[str] = Counter()
        self._disk_full_counts: Counter[str] = Counter()

    async def run_schedule(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index, fault in enumerate(self._cluster.scenario.faults):
                snapshot_directory = self._cluster.directory / "snapshots" / str(index)
                tasks.create_task(self._run_fault(fault, snapshot_directory))

    async def _sleep_until(self, t: float) -> None:
        await asyncio.sleep(self._start_time + t - time.time())

    async def _run_fault(self, fault: Fault, snapshot_directory: Path) -> None:
        if fault.kind == "restore" and fault.snapshot_at_s is not None:
            await self._sleep_until(fault.snapshot_at_s)
            await self._snapshot_candidates(fault, snapshot_directory)
        await self._sleep_until(fault.at_s)
        quorum = await find_quorum(self._cluster) if "@quorum" in fault.targets else []
        resolve_targets = partial(self._cluster.resolve_targets, fault.targets, quorum)
        await self._cluster.wait_until(lambda: bool(resolve_targets()), f"targets {fault.targets}")
        site_ids = resolve_targets()
        fired = FiredFault(time.time() - self._start_time, fault.kind, site_ids, fault.duration_s)
        self.fired_faults.append(fired)
        if fault.kind in NETWORK_FAULT_KINDS:
            links = self._get_cut_links(fault, site_ids)
            self._cluster.cut_links(links)
            await self._wait_for_end(fired)
            self._cluster.heal_links(links)
            return
        async with asyncio.TaskGroup() as tasks:
            for site_id in site_ids:
                if fault.kind == "pause":
                    tasks.create_task(self._pause_site(site_id, fired))
                elif fault.kind == "disk_full":
                    tasks.create_task(self._fill_disk(site_id, fired))
                else:
                    tasks.create_task(self._crash_site(site_id, fired, snapshot_directory))

    async def _wait_for_end(self, fault: FiredFault) -> None:
        if fault.duration_s is None:
            await asyncio.Event().wait()
        await self._sleep_until(fault.end_t)

    def _get_cut_links(self, fault: Fault, site_ids: list[str]) -> list[DirectedLink]:
        """Return the links to cut. Two `link_down` targets that are not neighbors have none."""
        if fault.kind == "partition":
            return self._cluster.get_partition_links(site_ids, fault.one_way)
        links = self._cluster.get_partition_links(site_ids[:1], fault.one_way)
        return [link for link in links if set(link) == set(site_ids)]

    async def _snapshot_candidates(self, fault: Fault, snapshot_directory: Path) -> None:
        has_roles = any(target.startswith("@") for target in fault.targets)
        for site_id in self._cluster.site_ids if has_roles else set(fault.targets):
            async with self._cluster.site_locks[site_id]:
                state_directory = self._cluster.get_state_directory(site_id)
                await asyncio.to_thread(
                    create_snapshot, state_directory, snapshot_directory / site_id
                )

    async def _crash_site(self, site_id: str, fault: FiredFault, snapshot_directory: Path) -> None:
        cluster = self._cluster
        self._crash_counts[site_id] += 1
        edits = {
            "reboot": partial(cluster.reboot_machine, site_id),
            "power_loss": partial(cluster.reboot_machine, site_id),
            "wipe": partial(cluster.wipe_state, site_id),
            "restore": partial(cluster.restore_state, site_id, snapshot_directory / site_id),
        }
        end_node = cluster.terminate_node if fault.kind == "reboot" else cluster.kill_node
        await end_node(site_id, edits.get(fault.kind))
        await self._wait_for_end(fault)
        self._crash_counts[site_id] -= 1
        if not self._crash_counts[site_id]:
            await cluster.ensure_running(site_id)
            if self._pause_counts[site_id]:
                cluster.pause_node(site_id)

    async def _pause_site(self, site_id: str, fault: FiredFault) -> None:
        self._pause_counts[site_id] += 1
        self._cluster.pause_node(site_id)
        await self._wait_for_end(fault)
        self._pause_counts[site_id] -= 1
        if not self._pause_counts[site_id]:
            self._cluster.resume_node(site_id)

    async def _fill_disk(self, site_id: str, fault: FiredFault) -> None:
        self._disk_full_counts[site_id] += 1
        self._cluster.set_disk_full(site_id, True)
        await self._wait_for_end(fault)
        self._disk_full_counts[site_id] -= 1
        self._cluster.set_disk_full(site_id, self._disk_full_counts[site_id] > 0)

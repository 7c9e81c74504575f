"""CPU, memory and traffic of a cluster's processes during the measured time."""

import asyncio
import itertools
import time
from collections import Counter
from contextlib import suppress

import aiohttp
import msgspec
import psutil

from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.cluster.processes import NodeProcess

STATUS_TIMEOUT_S = 5.0


class Usage(msgspec.Struct):
    """One host's figures. The lists have one element per node process, workers excluded."""

    core_count: int
    host_cpu_share: float
    cluster_core_count: float
    total_memory_mb: float
    byte_count: int
    node_core_shares: list[float]
    node_pss_mb: list[float]
    node_rss_mb: list[float]


async def read_sent_byte_counts(cluster: LocalCluster) -> Counter[NodeProcess]:
    """Return the counters of the nodes that answer, for links that have no proxy."""
    counts: Counter[NodeProcess] = Counter()

    async def read_count(site_id: str, node: NodeProcess) -> None:
        with suppress(aiohttp.ClientError, TimeoutError):
            status = await asyncio.wait_for(cluster.get_status(site_id), STATUS_TIMEOUT_S)
            counts[node] = status.counters.get("bytes_sent", 0)

    if cluster.network.has_direct_links:
        await asyncio.gather(*itertools.starmap(read_count, cluster.nodes.items()))
    return counts


class UsageMeter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._start_byte_count = cluster.network.get_byte_count()
        self._start_host_times = psutil.cpu_times()
        self._start_time = time.monotonic()
        self._start_cpu_s = self._read_cpu_seconds()

    def measure_usage(self) -> Usage:
        """Return the usage since construction. Memory is the current value."""
        byte_count = self._cluster.network.get_byte_count() - self._start_byte_count
        elapsed_s = time.monotonic() - self._start_time
        start, end = self._start_host_times, psutil.cpu_times()
        idle_s = end.idle + end.iowait - start.idle - start.iowait
        core_shares = {
            process.pid: (cpu_s - self._start_cpu_s.get(process, 0.0)) / elapsed_s
            for process, cpu_s in self._read_cpu_seconds().items()
        }
        memory = {}
        for process in self._cluster.process_group.list_members():
            with suppress(psutil.Error):
                memory[process.pid] = process.memory_full_info()
        node_pids = {node.pid for node in self._cluster.nodes.values()}
        node_pids &= core_shares.keys() & memory.keys()
        return Usage(
            core_count=psutil.cpu_count() or 1,
            host_cpu_share=1 - idle_s / max(sum(end) - sum(start), 1e-9),
            cluster_core_count=sum(core_shares.values()),
            total_memory_mb=sum(info.pss for info in memory.values()) / 1e6,
            byte_count=byte_count,
            node_core_shares=[core_shares[pid] for pid in node_pids],
            node_pss_mb=[memory[pid].pss / 1e6 for pid in node_pids],
            node_rss_mb=[memory[pid].rss / 1e6 for pid in node_pids],
        )

    def _read_cpu_seconds(self) -> dict[psutil.Process, float]:
        cpu_seconds = {}
        for process in self._cluster.process_group.list_members():
            with suppress(psutil.Error):
                times = process.cpu_times()
                cpu_seconds[process] = times.user + times.system
        return cpu_seconds

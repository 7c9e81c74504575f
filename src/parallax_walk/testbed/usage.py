"""CPU, memory and traffic of a cluster's processes during the measured time."""

import time
from contextlib import suppress

import msgspec
import psutil

from parallax_walk.testbed.cluster import LocalCluster


class Usage(msgspec.Struct):
    """One host's figures. The lists have one element per node process, workers excluded."""

    core_count: int
    host_cpu_share: float
    cluster_core_count: float
    total_memory_mb: float
    # None if some links have no proxy to count their bytes.
    byte_count: int | None
    node_core_shares: list[float]
    node_pss_mb: list[float]
    node_rss_mb: list[float]


class UsageMeter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._start_byte_count = cluster.network.get_byte_count()
        self._start_host_times = psutil.cpu_times()
        self._start_time = time.monotonic()
        self._start_cpu_s = self._read_cpu_seconds()

    def measure_usage(self) -> Usage:
        """Return the usage since construction. Memory is the current value."""
        network = self._cluster.network
        byte_count = network.get_byte_count() - self._start_byte_count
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
            byte_count=None if network.has_direct_links else byte_count,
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

"""CPU, memory and traffic of a cluster's processes during the measured time."""

import asyncio
import itertools
import statistics
import time
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

import aiohttp
import msgspec
import psutil

from parallax_walk.testbed.cluster.local import LocalCluster
from parallax_walk.testbed.cluster.processes import NodeProcess

STATUS_TIMEOUT_S = 5.0
_KINDS_BY_SERVICE: dict[str | None, str] = {"launcher": "nodes", "proxy": "proxies"}


class ProcessSample(NamedTuple):
    kind: str
    cpu_s: float


class Usage(msgspec.Struct):
    """One host's figures. The lists have one element per process."""

    core_count: int
    host_cpu_share: float
    cluster_core_count: float
    total_memory_mb: float
    byte_count: int
    node_core_shares: list[float]
    node_pss_mb: list[float]
    node_rss_mb: list[float]
    trainer_pss_mb: list[float]
    core_s_by_kind: dict[str, float]
    # The increase of the counters, summed over the nodes that run at the end.
    counters: dict[str, int] = {}


async def read_node_counters(cluster: LocalCluster) -> Counter[tuple[NodeProcess, str]]:
    """Return the counters of the nodes that answer."""
    counts: Counter[tuple[NodeProcess, str]] = Counter()

    async def read_counts(site_id: str, node: NodeProcess) -> None:
        with suppress(aiohttp.ClientError, TimeoutError):
            status = await asyncio.wait_for(cluster.get_status(site_id), STATUS_TIMEOUT_S)
            counts.update({(node, name): count for name, count in status.counters.items()})

    await asyncio.gather(*itertools.starmap(read_counts, cluster.nodes.items()))
    return counts


class UsageMeter:
    """The time of a process that has exited is counted in the children's time of its parent."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._start_byte_count = cluster.network.get_byte_count()
        self._start_host_times = psutil.cpu_times()
        self._start_time = time.monotonic()
        # The newest CPU time of each inference worker that a sample has seen.
        self._inference_cpu_s: dict[psutil.Process, float] = {}
        self._start_samples = self.sample_processes()
        self._start_cpu_s = self._sum_by_kind(self._start_samples)
        self._previous_samples = self._start_samples
        self._previous_totals = self._read_totals(self._start_samples)

    def sample_processes(self) -> dict[psutil.Process, ProcessSample]:
        """An inference worker's time after its last sample counts as that of the trainers."""
        group, samples = self._cluster.process_group, {}
        services = {pid: name.split("-")[0] for name, pid in group.get_service_pids().items()}
        for process in group.list_members():
            with suppress(psutil.Error), process.oneshot():
                service = services.get(process.pid) or services.get(process.ppid())
                kind, cpu_s = (
                    _KINDS_BY_SERVICE.get(service, "trainers"),
                    sum(process.cpu_times()[:4]),
                )
                if process.name() in ("inference", "evaluator"):
                    kind, self._inference_cpu_s[process] = "inference", cpu_s
                samples[process] = ProcessSample(kind, cpu_s)
        return samples

    def measure_interval(self) -> dict[str, float]:
        """Return the usage since the previous call, and the host's current memory."""
        samples = self.sample_processes()
        totals = self._read_totals(samples)
        changes = {name: value - self._previous_totals[name] for name, value in totals.items()}
        node_pids = {node.pid for node in self._cluster.nodes.values()}
        node_core_s = [
            sample.cpu_s - self._previous_samples[process].cpu_s
            for process, sample in samples.items()
            if process.pid in node_pids and process in self._previous_samples
        ]
        self._previous_samples, self._previous_totals = samples, totals
        memory = psutil.virtual_memory()
        return changes | {
            "median_node_core_s": statistics.median(node_core_s or [0.0]),
            "max_node_core_s": max(node_core_s, default=0.0),
            "core_count": psutil.cpu_count() or 1,
            "memory_mb": (memory.total - memory.available) / 1e6,
        }

    def measure_usage(self) -> Usage:
        """Return the usage since construction. Memory is the current value."""
        byte_count = self._cluster.network.get_byte_count() - self._start_byte_count
        elapsed_s = time.monotonic() - self._start_time
        start, end = self._start_host_times, psutil.cpu_times()
        idle_s = end.idle + end.iowait - start.idle - start.iowait
        samples = self.sample_processes()
        core_s = {
            kind: cpu_s - self._start_cpu_s[kind]
            for kind, cpu_s in self._sum_by_kind(samples).items()
        }
        memory = {}
        for process in samples:
            with suppress(psutil.Error):
                memory[process] = process.memory_full_info()
        node_pids = {node.pid for node in self._cluster.nodes.values()}
        nodes = [process for process in memory if process.pid in node_pids]
        unsampled = ProcessSample("nodes", 0.0)
        return Usage(
            core_count=psutil.cpu_count() or 1,
            host_cpu_share=1 - idle_s / max(sum(end) - sum(start), 1e-9),
            cluster_core_count=(sum(core_s.values()) - core_s["harness"]) / elapsed_s,
            total_memory_mb=sum(info.pss for info in memory.values()) / 1e6,
            byte_count=byte_count,
            node_core_shares=[
                (samples[node].cpu_s - self._start_samples.get(node, unsampled).cpu_s) / elapsed_s
                for node in nodes
            ],
            node_pss_mb=[memory[node].pss / 1e6 for node in nodes],
            node_rss_mb=[memory[node].rss / 1e6 for node in nodes],
            trainer_pss_mb=[
                info.pss / 1e6 for key, info in memory.items() if samples[key].kind == "trainers"
            ],
            core_s_by_kind=core_s,
        )

    def _read_totals(self, samples: dict[psutil.Process, ProcessSample]) -> dict[str, float]:
        times = psutil.cpu_times()
        return {f"{kind}_core_s": cpu_s for kind, cpu_s in self._sum_by_kind(samples).items()} | {
            "host_core_s": sum(times) - times.idle - times.iowait,
            # The part of that time in which a virtual CPU waited for a physical one.
            "steal_core_s": times.steal,
            "byte_count": self._cluster.network.get_byte_count(),
            "duration_s": time.monotonic(),
        }

    def _sum_by_kind(self, samples: dict[psutil.Process, ProcessSample]) -> dict[str, float]:
        cpu_s = dict.fromkeys(("nodes", "trainers", "inference", "proxies"), 0.0)
        for sample in samples.values():
            cpu_s[sample.kind] += sample.cpu_s
        exited_s = sum(self._inference_cpu_s.values()) - cpu_s["inference"]
        cpu_s["inference"] += exited_s
        cpu_s["trainers"] -= exited_s
        return cpu_s | {"harness": time.process_time()}

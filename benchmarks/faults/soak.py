"""Runs many short visits on a few real nodes, and samples their memory, descriptors and disk.

Usage: python -m benchmarks.faults.soak OUTPUT_DIRECTORY [--handoffs 100000] \
        [--retention-slots 20000]
"""

import argparse
import asyncio
import json
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil
import uvloop

from parallax_walk.testbed.checks.history import Read
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.events import Event, encode_lines
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.readers import run_readers
from parallax_walk.testbed.scenario import Readers, create_scenario

SAMPLE_COUNT = 100


def measure_directory_mb(directory: Path) -> float:
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count / 1e6


def count_descriptors(node: psutil.Process) -> Counter[str]:
    """Return the descriptor count by type. TCP sockets are split by local port and state."""
    types = {}
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            target = str(path.readlink())
            types[int(path.name)] = "file" if target.startswith("/") else target.split(":")[0]
    sockets = node.net_connections("tcp")
    listen_ports = {item.laddr.port for item in sockets if item.status == psutil.CONN_LISTEN}
    for item in sockets:
        port = item.laddr.port if item.laddr.port in listen_ports else "outbound"
        types[item.fd] = f"tcp {port} {item.status}"
    return Counter(types.values())


def sample_resources(cluster: LocalCluster) -> dict[str, Any]:
    """Return one value per node, and totals for the workers and the testbed's services."""
    nodes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
    others = []
    for process in set(cluster.process_group.list_members()) - set(nodes):
        # An idle worker may exit at any time.
        with suppress(psutil.Error):
            others.append((process.memory_full_info().pss, process.num_fds()))
    directories = list(map(cluster.get_state_directory, cluster.site_ids))
    return {
        "host_cpu_share": psutil.cpu_percent() / 100,
        "node_rss_mb": [node.memory_info().rss / 1e6 for node in nodes],
        "node_fd_count": [node.num_fds() for node in nodes],
        "fd_count_by_type": sum(map(count_descriptors, nodes), Counter[str]()),
        "node_thread_count": [node.num_threads() for node in nodes],
        "state_mb": [measure_directory_mb(directory) for directory in directories],
        "weights_mb": [measure_directory_mb(directory / "weights") for directory in directories],
        "other_process_count": len(others),
        "other_pss_mb": sum(pss for pss, _ in others) / 1e6,
        "other_fd_count": sum(fd_count for _, fd_count in others),
    }


async def run_soak(arguments: argparse.Namespace, directory: Path) -> None:
    scenario = create_scenario(
        site_count=8,
        adapter_mb=arguments.adapter_mb,
        train_ms=0.0,
        publish_interval_s=2.0,
        readers=Readers(count=8, requests_per_s=2),
    )
    options = ClusterOptions(
        edit_config=lambda config: msgspec.structs.replace(
            config, ledger_retention_slots=arguments.retention_slots
        )
    )
    counts: Counter[str] = Counter()

    def count_event(event: Event) -> None:
        counts[event["event"]] += 1
        if event.get("level") != "info":
            print(event, flush=True)

    def count_read(read: Read) -> None:
        counts["read_refused" if read.step is None else "read_answered"] += 1

    async def wait_for_saves(count: int) -> None:
        await cluster.wait_until(lambda: counts["saved"] >= count, f"{count} saves", 600)

    async with LocalCluster(scenario, directory, options) as cluster:
        start_time = time.time()
        psutil.cpu_percent()
        cluster.log.listeners.append(count_event)
        urls = {site_id: cluster.get_api_url(site_id) for site_id in cluster.site_ids}
        readers = asyncio.create_task(
            run_readers(scenario.readers, scenario.seed, urls, start_time, count_read)
        )
        with (arguments.output_directory / "samples.jsonl").open("wb", buffering=0) as file:
            for index in range(1, SAMPLE_COUNT + 1):
                await wait_for_saves(arguments.handoffs * index // SAMPLE_COUNT)
                sample = {"saved": counts["saved"], "t": time.time() - start_time}
                sample |= sample_resources(cluster)
                file.write(encode_lines([sample]))
                cluster.events.clear()
        readers.cancel()
        await asyncio.gather(readers, return_exceptions=True)
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
    summary = {"ledger_rows": len(ledger.rows), "ledger_forks": len(ledger.forks), **counts}
    print(json.dumps(summary, indent=2))


def print_samples(path: Path) -> None:
    """Print every tenth sample, with the largest of the nodes' values."""
    for line in path.read_text().splitlines()[9::10]:
        values = {k: max(v) if isinstance(v, list) else v for k, v in json.loads(line).items()}
        fd_counts = values.pop("fd_count_by_type")
        print(*(f"{name}={round(value, 2)}" for name, value in values.items()), fd_counts)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--handoffs", type=int, default=100_000)
    parser.add_argument("--retention-slots", type=int, default=20_000)
    parser.add_argument("--adapter-mb", type=float, default=0.02)
    parsed = parser.parse_args()
    parsed.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=parsed.output_directory) as name:
        uvloop.run(run_soak(parsed, Path(name)))
    print_samples(parsed.output_directory / "samples.jsonl")

"""Runs one scenario over several machines, which share a prepared directory and a stop time.

The hosts exchange only the nodes' and readers' traffic. Faults come from outside, and a host that
has crashed continues when the same command runs again.
"""

import asyncio
import math
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from parallax_walk.admin.authority import Authority
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.layout import ACCEPTOR_KEY
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.bench import prioritize_reads, write_results
from parallax_walk.testbed.checks.evaluation import measure_losses
from parallax_walk.testbed.checks.history import FiredFault, Read, create_history
from parallax_walk.testbed.checks.ledger import MergedLedger, combine_ledgers, merge_ledgers
from parallax_walk.testbed.cluster.consortium import SCENARIO_FILE_NAME
from parallax_walk.testbed.cluster.events import Event
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.cluster.network import assign_hosts
from parallax_walk.testbed.cluster.usage import Usage, UsageMeter, read_node_counters
from parallax_walk.testbed.readers import run_readers
from parallax_walk.testbed.scenario import load_scenario

RESULT_FILE_NAME = "result.msgpack"
SAMPLE_INTERVAL_S = 5.0


class HostResult(msgspec.Struct):
    """The times of `reads` are Unix times."""

    index: int
    host_count: int
    stop_time: float
    ledger: MergedLedger
    reads: list[Read]
    usage: Usage | None
    losses: dict[str, Any]


def _adopt_prepared_directory(state_directory: Path) -> None:
    """Keep a copied `state_directory` on which no node has run from counting as a restore."""
    with closing(StateDirectory(state_directory)) as store:
        if store.read_value(ACCEPTOR_KEY) is None:
            store.mark_original()


async def run_host_until(
    directory: Path, options: ClusterOptions, stop_time: float, output_directory: Path
) -> None:
    if stop_time <= time.time():
        raise ConfigurationError(f"the stop time {stop_time} has passed")
    stop = asyncio.create_task(asyncio.sleep(stop_time - time.time(), stop_time))
    await run_host(directory, options, stop, output_directory)


async def run_host(
    directory: Path, options: ClusterOptions, stop: asyncio.Future[float], output_directory: Path
) -> None:
    """Run until `stop` completes. Its result is the Unix time that ends the measurement."""
    scenario, hosts = load_scenario(directory / SCENARIO_FILE_NAME), options.hosts
    if not 2 <= len(hosts.addresses) <= len(scenario.sites) + 1:
        raise ConfigurationError(
            f"expected 2 to {len(scenario.sites) + 1} hosts, got {len(hosts.addresses)}"
        )
    if hosts.index >= len(hosts.addresses):
        raise ConfigurationError(f"host index {hosts.index} is outside the list of hosts")
    output_directory.mkdir(parents=True, exist_ok=True)
    cluster = LocalCluster(scenario, directory, replace(options, is_enrolled=True))
    for site_id, host_index in assign_hosts(scenario, len(hosts.addresses)).items():
        if host_index == hosts.index:
            _adopt_prepared_directory(cluster.get_state_directory(site_id))
    reads: list[Read] = []
    usage = None
    with cluster.log.append_to_file(output_directory / "events.jsonl"):
        try:
            await cluster.start_nodes()
            if hosts.index == 0:
                await read_until(cluster, stop, reads)
            else:
                with prioritize_reads(cluster):
                    usage = await measure_until(cluster, stop)
        finally:
            await cluster.stop_nodes()
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.network.local_site_ids))
    ledger.rows = [LedgerRow(row.record, None) for row in ledger.rows]
    losses = measure_losses(cluster) if hosts.index == 1 else {}
    result = HostResult(hosts.index, len(hosts.addresses), await stop, ledger, reads, usage, losses)
    (output_directory / RESULT_FILE_NAME).write_bytes(msgspec.msgpack.encode(result))


async def read_until(cluster: LocalCluster, stop: asyncio.Future[float], reads: list[Read]) -> None:
    scenario = cluster.scenario
    api_urls = {site_id: cluster.get_api_url(site_id) for site_id in cluster.site_ids}
    async with asyncio.TaskGroup() as tasks:
        readers = tasks.create_task(
            run_readers(scenario.readers, scenario.seed, api_urls, 0.0, reads.append)
        )
        await stop
        readers.cancel()


async def measure_until(cluster: LocalCluster, stop: asyncio.Future[float]) -> Usage:
    def has_caught_up() -> bool:
        site_ids = {event["site"] for event in cluster.events if event["event"] == "caught_up"}
        return len(site_ids) == len(cluster.nodes)

    await cluster.wait_until(lambda: has_caught_up() or stop.done(), "catch-up", math.inf)
    meter = await asyncio.to_thread(UsageMeter, cluster)
    start_counters = await read_node_counters(cluster)
    while not stop.done():
        await asyncio.wait([stop], timeout=SAMPLE_INTERVAL_S)
        cluster.check_services()
        # The log outlasts a power loss, and `meter` does not.
        event = {"event": "host_sampled", "level": "info", "host": cluster.options.hosts.index}
        sample = await asyncio.to_thread(meter.measure_interval)
        cluster.log.append_event({"time": time.time(), "site": "harness", **event, **sample})
    counters = await read_node_counters(cluster) - start_counters
    usage = await asyncio.to_thread(meter.measure_usage)
    for (_, name), count in counters.items():
        usage.counters[name] = usage.counters.get(name, 0) + count
    return usage


def merge_hosts(
    directory: Path,
    host_directories: Sequence[Path],
    faults_path: Path | None,
    output_directory: Path,
) -> dict[str, Any]:
    """Check the hosts' results as one run. `faults_path` has history lines with Unix times."""
    results = [
        msgspec.msgpack.decode((path / RESULT_FILE_NAME).read_bytes(), type=HostResult)
        for path in host_directories
    ]
    indexes = sorted(result.index for result in results)
    if indexes != list(range(results[0].host_count)):
        raise ConfigurationError(f"expected {results[0].host_count} hosts, got indexes {indexes}")
    events = [
        event for path in host_directories for event in decode_lines(path / "events.jsonl", Event)
    ]
    start_time = min((e["time"] for e in events if e["event"] == "walk_started"), default=None)
    if start_time is None:
        raise ConfigurationError("the walk did not start before the stop time")
    reads = [
        msgspec.structs.replace(read, start=read.start - start_time, t=read.t - start_time)
        for result in results
        for read in result.reads
        if read.start >= start_time
    ]
    faults = [
        msgspec.structs.replace(fault, t=fault.t - start_time)
        for fault in (decode_lines(faults_path, FiredFault) if faults_path else ())
    ]
    output_directory.mkdir(parents=True, exist_ok=True)
    return write_results(
        output_directory,
        load_scenario(directory / SCENARIO_FILE_NAME, results[0].stop_time - start_time),
        Authority(directory / "authority").load_manifest(),
        create_history(events, start_time, reads, faults),
        combine_ledgers(result.ledger for result in results),
        [result.usage for result in results if result.usage],
        {name: value for result in results for name, value in result.losses.items()},
    )


def decode_lines(path: Path, line_type: Any) -> list[Any]:
    try:
        return msgspec.json.Decoder(line_type).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path}: {error}") from error

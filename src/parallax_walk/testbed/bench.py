"""Runs a scenario under load and faults, checks the promises and writes the output files."""

import asyncio
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed import report
from parallax_walk.testbed.checks.checker import find_violations
from parallax_walk.testbed.checks.evaluation import measure_losses
from parallax_walk.testbed.checks.history import FiredFault, History, Read, Saved, create_history
from parallax_walk.testbed.checks.ledger import MergedLedger, merge_ledgers
from parallax_walk.testbed.cluster.events import encode_lines
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.cluster.usage import Usage, UsageMeter, read_node_counters
from parallax_walk.testbed.faults.injector import FaultInjector
from parallax_walk.testbed.readers import run_readers
from parallax_walk.testbed.save_delays import summarize_save_delays
from parallax_walk.testbed.scenario import Scenario

PROGRESS_INTERVAL_S = 10.0
# Puts the readers and the inference workers above the nodes. See journal/read-latency.md.
READ_NICE_INCREMENT = -13


async def run_bench(
    scenario: Scenario,
    output_directory: Path,
    options: ClusterOptions | None = None,
    keep_state: bool = False,
    show_progress: Callable[[str], None] = lambda message: None,
    injector_type: type[FaultInjector] = FaultInjector,
) -> dict[str, Any]:
    """Return the report. State directories are inside `output_directory`, on the same disk."""
    output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=output_directory))
    try:
        cluster = LocalCluster(scenario, directory, options)
        for name in ("report.json", "history.jsonl", "ledger.jsonl", "events.jsonl"):
            (output_directory / name).unlink(missing_ok=True)
        show_progress(f"starting {len(scenario.sites)} nodes in {directory}")
        launch_time = time.time()
        with cluster.log.append_to_file(output_directory / "events.jsonl"):
            async with cluster:
                start_time = cluster.log.start_time
                assert start_time is not None
                with prioritize_reads(cluster):
                    reads, faults, usage = await apply_load(
                        cluster, start_time, show_progress, injector_type
                    )
        show_progress("checking the history and evaluating the model")
        history = create_history(cluster.events, start_time, reads, faults)
        ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
        figures = measure_losses(cluster)
        figures["startup_s"] = start_time - launch_time
        return write_results(
            output_directory, scenario, cluster.manifest, history, ledger, [usage], figures
        )
    finally:
        if not keep_state:
            shutil.rmtree(directory)


@contextmanager
def prioritize_reads(cluster: LocalCluster) -> Iterator[None]:
    """As root, raise the priority of the readers, and of the fork servers and their new workers.

    Real readers and inference workers do not wait for a CPU behind hundreds of other sites.
    """
    services = cluster.process_group.get_service_pids()
    pids = [os.getpid(), *(pid for name, pid in services.items() if name.startswith("fork"))]
    original_niceness = {process: process.nice() for process in map(psutil.Process, pids)}

    def set_niceness(increment: int) -> None:
        for process, niceness in original_niceness.items():
            with suppress(OSError, psutil.Error):
                # A thread that waits for a CPU can hold the interpreter lock.
                for thread in process.threads():
                    os.setpriority(os.PRIO_PROCESS, thread.id, niceness + increment)

    set_niceness(READ_NICE_INCREMENT)
    try:
        yield
    finally:
        set_niceness(0)


async def apply_load(
    cluster: LocalCluster,
    start_time: float,
    show_progress: Callable[[str], None],
    injector_type: type[FaultInjector] = FaultInjector,
) -> tuple[list[Read], list[FiredFault], Usage]:
    scenario = cluster.scenario
    reads: list[Read] = []
    injector = injector_type(cluster, start_time)
    api_urls = {site_id: cluster.get_api_url(site_id) for site_id in cluster.site_ids}
    background = asyncio.gather(
        injector.run_schedule(),
        run_readers(scenario.readers, scenario.seed, api_urls, start_time, reads.append),
    )
    try:
        meter = await asyncio.to_thread(UsageMeter, cluster)
        start_counters = await read_node_counters(cluster)
        event_count = save_count = 0
        while (remaining_s := start_time + scenario.duration_s - time.time()) > 0:
            await asyncio.sleep(min(remaining_s, PROGRESS_INTERVAL_S))
            cluster.check_services()
            await asyncio.to_thread(meter.sample_processes)
            if background.done():
                background.result()
            save_count += sum(event["event"] == "saved" for event in cluster.events[event_count:])
            event_count = len(cluster.events)
            show_progress(f"{time.time() - start_time:5.0f} s: {save_count} updates saved")
    finally:
        background.cancel()
        await asyncio.gather(background, return_exceptions=True)
    counters = await read_node_counters(cluster) - start_counters
    usage = await asyncio.to_thread(meter.measure_usage)
    for (_, name), count in counters.items():
        usage.counters[name] = usage.counters.get(name, 0) + count
    if cluster.network.has_direct_links:
        usage.byte_count = max(usage.byte_count, usage.counters.get("bytes_sent", 0))
    return reads, injector.fired_faults, usage


def write_results(
    output_directory: Path,
    scenario: Scenario,
    manifest: Manifest,
    history: History,
    ledger: MergedLedger,
    usages: Sequence[Usage],
    figures: dict[str, Any],
) -> dict[str, Any]:
    records = [row.record for row in ledger.rows]
    entries: list[Saved | Read | FiredFault] = [*history.saves, *history.reads, *history.faults]
    entries.sort(key=lambda entry: entry.t)
    (output_directory / "history.jsonl").write_bytes(encode_lines(entries))
    (output_directory / "events.jsonl").write_bytes(encode_lines(history.events))
    ledger_lines = (
        {
            "slot": record.slot,
            "kind": record.kind,
            "epoch": record.epoch,
            "step": record.step,
            "author": manifest.sites[record.author].site_id,
            "hash": record.hash.hex(),
            "parent_hash": record.parent_hash.hex(),
            "weights_hash": record.weights_hash.hex(),
            "next_acceptors": [
                manifest.sites[voter.site].site_id for voter in record.next_acceptors or ()
            ],
        }
        for record in records
    )
    (output_directory / "ledger.jsonl").write_bytes(encode_lines(ledger_lines))
    walk = report.summarize_walk(scenario, history, records)
    updates = {(record.epoch, record.slot) for record in records if record.kind is Kind.UPDATE}
    result = {
        "scenario": scenario.name,
        "private": manifest.training.privacy.enabled,
        "site_count": len(scenario.sites),
        "duration_s": scenario.duration_s,
        "violations": find_violations(scenario, manifest, history, ledger),
        **walk,
        **summarize_save_delays(history.events, history.faults, updates, scenario.duration_s),
        **report.summarize_visits(manifest, history, records, scenario.duration_s),
        **report.summarize_publication(history),
        **report.summarize_reads(history),
        **figures,
        **report.summarize_usage(usages, walk["saved_updates"]),
    }
    encoded = msgspec.json.format(msgspec.json.encode(result), indent=2)
    (output_directory / "report.json").write_bytes(encoded + b"\n")
    return result

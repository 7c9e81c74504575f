"""Computes the figures of `report.json` from a run's history."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.testbed.checks.history import FiredFault, History, Read, Saved
from parallax_walk.testbed.checks.visit_gaps import measure_gaps
from parallax_walk.testbed.cluster.usage import Usage
from parallax_walk.testbed.scenario import NETWORK_FAULT_KINDS, Scenario

# The walk counts as running if its last save is at most this old, plus two of the longest visits.
RUNNING_ALLOWANCE_S = 5.0


def compute_percentile(values: Iterable[float], percent: float) -> float | None:
    samples = list(values)
    return float(np.percentile(samples, percent)) if samples else None


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def summarize_walk(
    scenario: Scenario, history: History, records: Sequence[Record]
) -> dict[str, Any]:
    duration_s = scenario.duration_s
    saves = [save for save in history.saves if save.t <= duration_s]
    visit_s = {site.id: scenario.get_visit_s(site) for site in scenario.sites}

    def sum_visit_time(selected: Iterable[Saved]) -> float:
        return sum(visit_s[s.author] * s.step_count / s.planned_step_count for s in selected)

    late_saves = [save for save in saves if save.t > duration_s / 2]
    last_round = max((save.round for save in saves), default=0)
    complete = [save for save in saves if save.round < last_round]
    early_steps = {record.step for record in records if record.visit and record.visit.ancestor}
    waits = [replace(save, train_s=0.0) if save.step in early_steps else save for save in saves]
    overheads_ms = [
        (save.t - parent.t - save.train_s) * 1000
        for parent, save in itertools.pairwise(sorted(saves, key=lambda save: save.step))
        if save.step == parent.step + 1 and save.step not in early_steps
    ]
    # An early visit ran before the previous save, and its receiver may save after later ones.
    overheads_ms += [
        (save.t - previous.t) * 1000
        for previous, save in itertools.pairwise(sorted(saves, key=lambda save: save.t))
        if save.step in early_steps
    ]
    diff_sizes = [record.diff_size for record in records if record.kind is Kind.UPDATE]
    ages = [r.step - 1 - r.visit.ancestor.step for r in records if r.visit and r.visit.ancestor]
    gaps = measure_gaps(scenario, history, records)
    running_since = duration_s - RUNNING_ALLOWANCE_S - 2 * max(visit_s.values())
    return {
        "saved_updates": len(saves),
        "updates_per_hour": len(saves) * 3600 / duration_s,
        "ceiling_share": sum_visit_time(saves) / duration_s,
        "second_half_updates_per_s": len(late_saves) / (duration_s / 2),
        "second_half_computing_sites": sum_visit_time(late_saves) / (duration_s / 2),
        "complete_rounds": len({save.round for save in complete}),
        "ceiling_share_complete_rounds": compute_ratio(
            sum_visit_time(complete), complete[-1].t if complete else 0
        ),
        "overhead_ms_mean": compute_ratio(sum(overheads_ms), len(overheads_ms)),
        "overhead_ms_p50": compute_percentile(overheads_ms, 50),
        "overhead_ms_p99": compute_percentile(overheads_ms, 99),
        "train_overrun_ms_mean": compute_ratio(
            1000 * (sum(save.train_s for save in saves) - sum_visit_time(saves)), len(saves)
        ),
        "diff_bytes_mean": compute_ratio(sum(diff_sizes), len(diff_sizes)),
        "age_mean": compute_ratio(sum(ages), len(diff_sizes)),
        "age_max": max(ages, default=0),
        "pass_count": sum(record.kind is Kind.PASS for record in records),
        "dropped_visit_count": len(list(history.select_events("early_visit_dropped"))),
        "hops_per_update": compute_ratio(sum(save.hops for save in saves), len(saves)),
        "max_visit_gap_hops": max(gap.hops for gap in gaps),
        "max_visit_gap_updates": max(gap.updates for gap in gaps),
        "stalls_s": measure_stalls(history, waits, duration_s),
        "read_stalls_s": measure_read_stalls(history, duration_s),
        "epochs": len({record.epoch for record in records}),
        "regeneration_attempts": sum(
            event["t"] > 0 for event in history.select_events("regeneration_started")
        ),
        "walk_running_at_end": bool(saves) and saves[-1].t >= running_since,
    }


def summarize_visits(
    manifest: Manifest, history: History, records: Sequence[Record], duration_s: float
) -> dict[str, Any]:
    """A visit that reaches its worker is charged. It is dropped unless its update is committed.

    Only the last visit at a data position can be. One that may still be waiting is not counted.
    """
    saved_t = {save.slot: save.t for save in history.saves}
    committed = {
        (manifest.sites[record.author].site_id, record.visit.data_position): record.slot
        for record in records
        if record.visit
    }
    starts = [
        ((event["site"], event["data_position"]), event["t"])
        for event in history.select_events("training_started")
    ]
    last_t = dict(starts)
    waits_s = [
        saved_t[slot] - last_t[key]
        for key, slot in committed.items()
        if slot in saved_t and key in last_t
    ]
    decided_t = duration_s - max(waits_s, default=duration_s)
    is_dropped = [key not in committed or t < last_t[key] for key, t in starts if t <= decided_t]
    return {
        "dropped_visit_share": compute_ratio(sum(is_dropped), len(is_dropped)),
        "visit_start_to_save_s_p50": compute_percentile(waits_s, 50),
    }


def get_window_end(history: History, fault: FiredFault, duration_s: float) -> float:
    return min((f.t for f in history.faults if f.t > fault.t + 1), default=duration_s)


def measure_read_stalls(history: History, duration_s: float) -> list[float]:
    """Return, per fault, the longest time in which no site answered a read without `min_step`."""
    times = [read.t for read in history.reads if read.min_step is None and read.step is not None]
    stalls = []
    for fault in history.faults:
        window_end = get_window_end(history, fault, duration_s)
        window = [fault.t, *(t for t in times if fault.t < t < window_end), window_end]
        stalls.append(max(end - start for start, end in itertools.pairwise(window)))
    return stalls


def measure_stalls(history: History, saves: Sequence[Saved], duration_s: float) -> list[float]:
    """Return, per fault, the longest wait for a save, less its visit, until the next fault.

    The first save after a fault would understate the stall: its commit may have been in flight.
    """
    stalls = []
    for fault in history.faults:
        window_end = get_window_end(history, fault, duration_s)
        start, stall = fault.t, 0.0
        for save in saves[bisect.bisect_right(saves, start, key=lambda save: save.t) :]:
            end = save.t if start == fault.t else min(save.t, window_end)
            stall = max(stall, end - start - save.train_s)
            start = save.t
            if start >= window_end:
                break
        else:
            stall = max(stall, (duration_s if start == fault.t else window_end) - start)
        stalls.append(stall)
    return stalls


def summarize_publication(history: History) -> dict[str, Any]:
    """The delay of a version runs from its staging until the last site has stored it."""
    staged_t: dict[int, float] = {}
    for event in history.select_events("version_staged"):
        staged_t.setdefault(event["step"], event["t"])
    stored_t: dict[tuple[int, str], float] = {}
    for event in history.select_events("version_stored"):
        stored_t.setdefault((event["step"], event["site"]), event["t"])
    delays = (t - staged_t[step] for (step, _), t in stored_t.items() if step in staged_t)
    published = {event["step"] for event in history.select_events("version_published")}
    return {
        "publication_delay_s_max": max(delays, default=None),
        "published_versions": len(published),
    }


def summarize_reads(history: History) -> dict[str, Any]:
    def is_site_live(read: Read) -> bool:
        return not any(
            fault.t <= read.t and read.start <= fault.end_t and read.site in fault.sites
            for fault in history.faults
            if fault.kind not in (*NETWORK_FAULT_KINDS, "disk_full")
        )

    def summarize_group(reads: list[Read]) -> dict[str, Any]:
        latencies_ms = [(read.t - read.start) * 1000 for read in reads if read.step is not None]
        return {
            "read_count": len(reads),
            "read_success_share": compute_ratio(len(latencies_ms), len(reads)),
            "read_ms_p50": compute_percentile(latencies_ms, 50),
            "read_ms_p99": compute_percentile(latencies_ms, 99),
        }

    reads = history.reads
    return summarize_group(reads) | {
        "reads_by_kind": {
            "stock": summarize_group([read for read in reads if read.min_step is None]),
            "min_step": summarize_group([read for read in reads if read.min_step is not None]),
            "live_sites": summarize_group(list(filter(is_site_live, reads))),
        }
    }


def summarize_usage(hosts: Sequence[Usage], update_count: int) -> dict[str, Any]:
    """The median node is idle in a large cluster: it only relays and stores versions."""
    core_shares = [share for host in hosts for share in host.node_core_shares]
    pss_mb = [size for host in hosts for size in host.node_pss_mb]
    rss_mb = [size for host in hosts for size in host.node_rss_mb]
    core_s, counters = Counter[str](), Counter[str]()
    for host in hosts:
        core_s.update(host.core_s_by_kind)
        counters.update(host.counters)

    def divide_counters(values: Counter[str], prefix: str = "") -> dict[str, float | None]:
        return {
            name.removeprefix(prefix): compute_ratio(value, update_count)
            for name, value in values.most_common()
            if name.startswith(prefix)
        }

    return {
        "bytes_per_update": compute_ratio(sum(host.byte_count for host in hosts), update_count),
        "bytes_per_update_by_message": divide_counters(counters, "bytes_sent."),
        "frames_per_update_by_message": divide_counters(counters, "frames_sent."),
        "core_s_per_update": compute_ratio(core_s.total(), update_count),
        "core_s_per_update_by_process": divide_counters(core_s),
        "host_count": len(hosts),
        "host_core_count": sum(host.core_count for host in hosts),
        "host_cpu_share": compute_ratio(sum(host.host_cpu_share for host in hosts), len(hosts)),
        "host_cpu_share_max": max((host.host_cpu_share for host in hosts), default=None),
        "cluster_cpu_cores": sum(host.cluster_core_count for host in hosts),
        "total_memory_mb": sum(host.total_memory_mb for host in hosts),
        "node_memory_mb": compute_ratio(sum(pss_mb), len(pss_mb)),
        "node_memory_mb_max": max(pss_mb, default=None),
        "trainer_memory_mb": compute_percentile(
            (size for host in hosts for size in host.trainer_pss_mb), 50
        ),
        "busiest_node_cpu_share": max(core_shares, default=None),
        "idle_node_cpu_share": compute_percentile(core_shares, 50),
        "idle_node_memory_mb": compute_percentile(pss_mb, 50),
        "idle_node_rss_mb": compute_percentile(rss_mb, 50),
    }

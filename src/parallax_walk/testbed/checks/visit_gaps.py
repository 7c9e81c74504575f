"""Measures how long each site waits for the token (promise P5)."""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.protocol.records import Kind, Record
from parallax_walk.testbed.checks.history import FiredFault, History
from parallax_walk.testbed.scenario import Scenario, find_components

# After a fault ends, a site reconnects, catches up and loads its trainer before it is reachable.
RECOVERY_ALLOWANCE_S = 30.0


class Gap(NamedTuple):
    """A wait of one site, its own next turn included. The last wait of a site is open."""

    site: str
    updates: int
    hops: int
    stayed_reachable: bool
    pass_count: int = 0


def find_outages(scenario: Scenario, history: History) -> dict[str, list[tuple[float, float]]]:
    """Return, by site, the intervals in which it was faulted or separated from the token."""
    outages = defaultdict(list)
    change_times = sorted({t for fault in history.faults for t in (fault.t, fault.end_t)})
    for start, end in itertools.pairwise(change_times):
        active_faults = [fault for fault in history.faults if fault.t <= start < fault.end_t]
        if not active_faults:
            continue
        components = find_live_components(scenario, active_faults)
        reachable = components[0] if components else set()
        minority = set().union(*components[1:])
        # Saves continue on a minority side only if it holds the token and a quorum.
        if any(start < save.t < end and save.site in minority for save in history.saves):
            reachable = set()
        for site in scenario.sites:
            if site.id not in reachable:
                outages[site.id].append((start, end + RECOVERY_ALLOWANCE_S))
    return outages


def find_live_components(scenario: Scenario, faults: Sequence[FiredFault]) -> list[set[str]]:
    site_ids = [site.id for site in scenario.sites]
    pairs = [(link.a, link.b) for link in scenario.links]
    for fault in faults:
        targets = set(fault.sites)
        if fault.kind == "partition":
            pairs = [(a, b) for a, b in pairs if (a in targets) == (b in targets)]
        elif fault.kind == "link_down":
            pairs = [pair for pair in pairs if set(pair) != targets]
        else:
            site_ids = [site_id for site_id in site_ids if site_id not in targets]
    return find_components(site_ids, pairs)


def measure_gaps(scenario: Scenario, history: History, records: Sequence[Record]) -> list[Gap]:
    """Return every wait along the ledger.

    The part of a wait that follows a site's recovery from its last outage counts by itself.
    """
    hops_by_slot = {}
    times_by_slot = {}
    for event in history.select_events("proposed"):
        hops_by_slot[event["slot"]] = event.get("hops") or 0
        times_by_slot[event["slot"]] = event["t"]
    for save in history.saves:
        hops_by_slot[save.slot] = save.hops
        times_by_slot.setdefault(save.slot, save.t)
    # Element i describes the moment after i records.
    times, update_counts, hop_counts, pass_counts = [0.0], [0], [0], [0]
    visit_indexes: dict[str, list[int]] = {site.id: [0] for site in scenario.sites}
    for index, record in enumerate(records, 1):
        times.append(max(times[-1], times_by_slot.get(record.slot, 0.0)))
        update_counts.append(update_counts[-1] + (record.kind == Kind.UPDATE))
        pass_counts.append(pass_counts[-1] + (record.kind == Kind.PASS))
        hop_counts.append(hop_counts[-1] + hops_by_slot.get(record.slot, 0))
        if record.kind in (Kind.UPDATE, Kind.PASS) and record.author < len(scenario.sites):
            visit_indexes[scenario.sites[record.author].id].append(index)

    def create_gap(site_id: str, first: int, last: int, stayed_reachable: bool) -> Gap:
        updates = update_counts[last] - update_counts[first]
        hops = hop_counts[last] - hop_counts[first]
        pass_count = pass_counts[last] - pass_counts[first]
        return Gap(site_id, updates, hops, stayed_reachable, pass_count)

    outages = find_outages(scenario, history)
    gaps = []
    for site_id, indexes in visit_indexes.items():
        for first, last in zip(indexes, [*indexes[1:], len(records)], strict=True):
            recovery_t = max(
                (end for start, end in outages[site_id] if start <= times[last]), default=-math.inf
            )
            gaps.append(create_gap(site_id, first, last, recovery_t < times[first]))
            if times[first] <= recovery_t < times[last]:
                recovered = next(i for i in range(first, last + 1) if times[i] > recovery_t)
                gaps.append(create_gap(site_id, recovered, last, True))
    return gaps

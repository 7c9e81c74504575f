"""Checks P5, the bound on the wait for the token."""

from collections.abc import Iterator, Mapping, Sequence

import networkx

from benchmarks.faults.promises.history import Fault, History
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record

# For the advertisement of a site that has returned to reach the holder.
ADVERTISEMENT_DELAY_S = 1.0
HANDOFF_DELAY_S = 0.2
# For a repaired site to start its worker, connect and catch up.
RETURN_TIMEOUT_S = 10.0
# How long docs/walk.md lets a delay count against its site.
MAX_DEBT_S = 1200.0
FIRST_EXCLUSION_S, MAX_EXCLUSION_S = 60.0, 600.0
# A healthy site has an update within this many of its turns.
MAX_TURNS_PER_UPDATE = 4
TURN_KINDS = ("update", "skip", "pass")


def get_proposal_times(events: Sequence[dict]) -> dict[tuple[int, int, int], float]:
    """Return the time of each proposal, by its epoch, slot and step."""
    return {
        (event["epoch"], event["slot"], event["step"]): event["time"]
        for event in events
        if event["event"] == "proposed"
    }


def check_visit_gaps(
    history: History,
    records: Sequence[Record],
    manifests: Mapping[int, Manifest],
    events: Sequence[dict],
) -> dict[str, float]:
    """A site's count of turns stops from the start of a fault there until the site's return."""
    site_ids = [site.site_id for site in manifests[max(manifests)].sites]
    max_gap = 0
    proposal_times = get_proposal_times(events)
    timed_records, proposed_at = [], 0.0
    for record in records:
        proposed_at = proposal_times.get((record.epoch, record.slot, record.step), proposed_at)
        timed_records.append((proposed_at, record))
    first_time = min((fault.started_at for fault in history.faults), default=0.0)
    absences = {site_id: list(_list_failed_visits(events, site_id)) for site_id in site_ids}
    # By site, the start of each failed visit and of each episode, under a key of its own.
    episodes = {site: {item: item[0] for item in items} for site, items in absences.items()}
    for fault in history.faults:
        serials = [item.manifest_serial for time, item in timed_records if time < fault.started_at]
        for site_id in _list_affected_sites(history, fault, manifests[max([1, *serials])]):
            absences[site_id].append((fault.started_at, _find_return_time(history, fault, site_id)))
            episodes[site_id].setdefault((0.0, fault.episode_ended_at), fault.started_at)
    for index, site_id in enumerate(site_ids):
        fault_times = list(episodes[site_id].values())
        absences[site_id].append((0.0, first_time))
        exclusions = list(_list_exclusions(history, site_id, fault_times))
        gap = update_gap = removed_count = excluded_count = 0
        for time, record in timed_records[1:]:
            sites = manifests[record.manifest_serial].sites
            is_absent = any(start <= time <= end for start, end in absences[site_id])
            if is_absent or index >= len(sites) or sites[index].removed:
                gap = update_gap = excluded_count = 0
            elif any(start <= time <= end for start, end in exclusions):
                gap = update_gap = 0
                if record.kind in TURN_KINDS:
                    excluded_count = 0 if record.author == index else excluded_count + 1
                    limit = max(1024, 8 * len(sites)) + _get_bound(len(sites))
                    label = f"{site_id} stays off the route at {record}"
                    history.check_condition(excluded_count != limit + 1, "P5", label)
            elif record.kind in TURN_KINDS:
                excluded_count *= record.author != index
                if not gap:
                    removed_count = sum(site.removed for site in sites)
                gap += 1
                max_gap, bound = max(max_gap, gap), _get_bound(len(sites) - removed_count)
                history.check_condition(gap != bound + 1, "P5", f"{site_id} waits at {record}")
                update_gap += 1
                is_bounded = update_gap != MAX_TURNS_PER_UPDATE * bound + 1
                history.check_condition(is_bounded, "P5", f"{site_id} only passes, at {record}")
                gap *= record.author != index
                update_gap *= record.author != index or record.kind == "pass"
    return {"max_visit_gap": max_gap, "visit_gap_bound": _get_bound(len(site_ids))}


def _get_bound(member_count: int) -> int:
    return max(2 * member_count - 1, member_count + 16)


def _list_failed_visits(events: Sequence[dict], site_id: str) -> Iterator[tuple[float, float]]:
    """Yield the time of each, which includes the record with which the site passes the token on."""
    started_at = 0.0
    for event in (item for item in events if item["site"] == site_id):
        if event["event"] == "visit_started":
            started_at = event["time"] - event["wait_s"]
        elif event["event"] == "visit_failed":
            yield started_at, event["time"] + HANDOFF_DELAY_S


def _list_exclusions(
    history: History, site_id: str, episode_times: Sequence[float]
) -> Iterator[tuple[float, float]]:
    """Yield the times off the route that a site's status states, as far as its faults allow.

    `episode_times` are the starts of its failed visits, and of the episodes that touched it.
    """
    samples = [sample for sample in history.statuses if sample.site_id == site_id]
    started_at = None
    for previous, sample, following in zip(samples, samples[1:], samples[2:], strict=False):
        if "delayed the token" not in (sample.trainer_error or ""):
            started_at = None
            continue
        if started_at is None:
            started_at = sample.sampled_at
            count = sum(0 <= started_at - time <= MAX_DEBT_S for time in episode_times)
            limit = started_at + (MAX_EXCLUSION_S if count > 1 else FIRST_EXCLUSION_S)
        if count:
            yield previous.sampled_at, min(following.sampled_at, limit) + ADVERTISEMENT_DELAY_S


def _list_affected_sites(history: History, fault: Fault, manifest: Manifest) -> set[str]:
    """Return the sites of `fault`, and those that its episode cuts off from most others."""
    site_ids = [site.site_id for site in manifest.sites]
    graph = networkx.Graph((site_ids[link.a], site_ids[link.b]) for link in manifest.links)
    for other in history.faults:
        if other.episode_ended_at == fault.episode_ended_at:
            graph.remove_nodes_from(other.list_absent_sites())
    connected = max(networkx.connected_components(graph), key=len, default=set())
    return set(graph) - connected | set(fault.list_absent_sites())


def _find_return_time(history: History, fault: Fault, site_id: str) -> float:
    """The harness's own repairs set the deadline. A site's status can only make it earlier."""
    deadline = min(_find_repair_time(history, fault) + RETURN_TIMEOUT_S, fault.episode_ended_at)
    times = (
        sample.sampled_at + ADVERTISEMENT_DELAY_S
        for sample in history.statuses
        if sample.site_id == site_id
        and sample.sampled_at > fault.ended_at
        and sample.is_trainer_ready
        and sample.storage_error is sample.pause_reason is None
        and sample.reachable_count == sample.member_count
    )
    return min(next(times, deadline), deadline)


def _find_repair_time(history: History, fault: Fault) -> float:
    """Return when the harness had undone every fault that affects a site in this episode."""
    return max(
        [time for time in history.repair_times if time <= fault.episode_ended_at]
        + [
            other.ended_at
            for other in history.faults
            if other.episode_ended_at == fault.episode_ended_at and (other.sites or other is fault)
        ]
    )

"""One step of the sweep: selects the pending site that follows `source` on the route.

A set of sites is an int with one bit per site index. journal/sweep-route.md derives the weights.
"""

from functools import lru_cache
from heapq import heappop, heappush
from math import inf
from random import Random

from parallax_walk.walk.region_skew import MAX_RUN_LENGTH, Group, RunLimits, list_uplink_classes
from parallax_walk.walk.view import NetworkView

# Sites expanded by the search after it has found its first candidate.
SEARCH_EXPANSION_COUNT = 300
# The share of a candidate's own minimum transfer time that its score omits: every route pays it.
TRANSFER_DISCOUNT = 0.5
# Score terms, as multiples of the mean cost of a link.
RELAY_PENALTY = 0.1
PENDING_NEIGHBOR_PENALTY = 0.02
SCORE_NOISE = 0.02
COST_SAMPLE_SIZE = 16
MIN_LINK_COST_S = 1e-4


@lru_cache(maxsize=16)
def create_site_mask(sites: frozenset[int]) -> int:
    return sum(1 << site for site in sites)


@lru_cache(maxsize=8)
def _create_group_masks(groups: tuple[Group, ...]) -> dict[Group, int]:
    masks = dict.fromkeys(groups, 0)
    for site, group in enumerate(groups):
        masks[group] |= 1 << site
    return masks


def choose_sweep_site(
    view: NetworkView,
    source: int,
    pending: int,
    run_length: int,
    run_limits: RunLimits,
    diff_bytes: int,
    random: Random,
) -> int:
    """Return a site of the non-empty set `pending`.

    `run_length` counts the consecutive visits in the region of `source`, including its own.
    A fractional limit is rounded at random, and a region without one has MAX_RUN_LENGTH.
    """
    candidates = pending & ~(1 << source) or pending
    targets = select_targets(view, source, candidates, run_length, run_limits, random)
    targets = _balance_uplinks(view, targets, pending, run_limits)
    site = _search_best_target(view, source, targets, pending, diff_bytes, random)
    if site is None:
        # The only target is `source`, or the link state in `view` lags behind its site sets.
        return targets.bit_length() - 1
    return site


def select_targets(
    view: NetworkView,
    source: int,
    pending: int,
    run_length: int,
    run_limits: RunLimits,
    random: Random,
) -> int:
    """Return the pending sites in the regions that may take the next visit."""
    masks = _create_group_masks(tuple(view.regions))
    counts = {region: (mask & pending).bit_count() for region, mask in masks.items()}
    pending_count = pending.bit_count()
    current = view.regions[source]
    largest = max(counts, key=counts.__getitem__)
    separator_count = pending_count - counts[largest]
    if separator_count == 0:
        return pending
    run_limit = run_limits.get(current, MAX_RUN_LENGTH)

    # The other regions' sites split the largest region into runs. If they are scarce, they are
    # visited one at a time, and if they are too few for the limit, at equal intervals.
    if counts[largest] > run_limits.get(largest, MAX_RUN_LENGTH) * (separator_count - 1):
        if current != largest:
            return pending & masks[largest]
        run_limit = max(run_limit, (counts[largest] + run_length) / (separator_count + 1))
        if _draw_continuation(run_limit - run_length, random):
            return pending & masks[largest]
        targets = 0
    else:
        targets = masks[current] if _draw_continuation(run_limit - run_length, random) else 0

    # Another region may be entered if its pending share is at least the mean of the others.
    trainable = create_site_mask(view.trainable)
    other_pending_count = pending_count - counts[current]
    other_site_count = (trainable & ~masks[current]).bit_count()
    for region, mask in masks.items():
        site_count = (mask & trainable).bit_count()
        if region != current and counts[region] * other_site_count >= (
            other_pending_count * site_count
        ):
            targets |= mask
    return pending & targets


def _balance_uplinks(view: NetworkView, targets: int, pending: int, run_limits: RunLimits) -> int:
    """Return the targets that keep each class of uplinks within half a run of an even pace.

    Otherwise the slowest sites, which may be one kind of hospital, would all follow each other.
    """
    trainable = create_site_mask(view.trainable)
    pending_share = pending.bit_count() / len(view.trainable)
    lagging = leading = 0
    for group, mask in _create_group_masks(list_uplink_classes(view)).items():
        lead = (mask & trainable).bit_count() * pending_share - (mask & pending).bit_count()
        if abs(lead) >= run_limits.get(group, inf) / 2:
            lagging, leading = (lagging, leading | mask) if lead > 0 else (lagging | mask, leading)
    return targets & lagging or targets & ~leading or targets


def _draw_continuation(remaining_length: float, random: Random) -> bool:
    return remaining_length >= 1 or (remaining_length > 0 and random.random() < remaining_length)


def estimate_link_cost_s(view: NetworkView, diff_bytes: int) -> float:
    """Return the mean handoff time over the links of evenly spaced sites."""
    sample = view.edges[:: max(1, len(view.edges) // COST_SAMPLE_SIZE)]
    costs = [delay_s + diff_bytes / rate for edges in sample for _, delay_s, rate in edges]
    return max(MIN_LINK_COST_S, sum(costs) / max(1, len(costs)))


def _search_best_target(
    view: NetworkView, source: int, targets: int, pending: int, diff_bytes: int, random: Random
) -> int | None:
    """Return the target with the lowest score that a best-first search from `source` finds.

    The score is the handoff time, less half of the transfer time that the target's own links
    impose, so that a slow site prefers another slow site and both share one slow transfer.
    Targets with few pending neighbors are preferred, because later they would need relays.
    """
    edges = view.edges
    link_cost_s = estimate_link_cost_s(view, diff_bytes)
    relay_penalty_s = RELAY_PENALTY * link_cost_s
    best_site, best_score = None, inf
    remaining_expansions = SEARCH_EXPANSION_COUNT
    path_costs = {source: -inf}
    queue = [(-inf, 0.0, 0.0, source)]
    while queue and remaining_expansions:
        queued_cost_s, path_delay_s, path_transfer_s, site = heappop(queue)
        if queued_cost_s > path_costs[site] or path_delay_s >= best_score:
            continue
        remaining_expansions -= best_site is not None
        for neighbor, link_delay_s, bytes_per_s in edges[site]:
            delay_s = path_delay_s + link_delay_s
            transfer_s = diff_bytes / bytes_per_s
            if transfer_s < path_transfer_s:
                transfer_s = path_transfer_s
            cost_s = delay_s + transfer_s
            if cost_s >= path_costs.get(neighbor, inf):
                continue
            path_costs[neighbor] = cost_s
            heappush(queue, (cost_s, delay_s + relay_penalty_s, transfer_s, neighbor))
            if targets >> neighbor & 1 and cost_s - TRANSFER_DISCOUNT * transfer_s < best_score:
                max_rate, pending_degree = bytes_per_s, 0
                for other, _, rate in edges[neighbor]:
                    pending_degree += pending >> other & 1
                    if rate > max_rate:
                        max_rate = rate
                penalty = PENDING_NEIGHBOR_PENALTY * pending_degree + SCORE_NOISE * random.random()
                score = cost_s - TRANSFER_DISCOUNT * diff_bytes / max_rate + penalty * link_cost_s
                if score < best_score:
                    best_site, best_score = neighbor, score
    return best_site

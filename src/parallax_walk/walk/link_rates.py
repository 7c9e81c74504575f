"""What the declared link rates mean for timeouts and for the route. One site cannot skew them."""

import heapq
import math
import statistics
from collections import deque
from collections.abc import Iterator, Sequence
from functools import partial

from parallax_walk.config.manifest import Manifest
from parallax_walk.walk.view import Edge

# A site is an outlier if its fastest link is this many times slower than the median site's.
OUTLIER_RATE_RATIO = 10
# An outlier is left off the route if complete weights take it this many visit deadlines.
MAX_TRANSFER_DEADLINE_COUNT = 10
# A backup link is this many times slower than the fastest link at each of its ends.
BACKUP_RATE_RATIO = 4
# Sixteen transfers of this duration can queue on a detour within the 4 s silence timeout.
MAX_DETOUR_TRANSFER_S = 0.25

SiteEdges = Sequence[Sequence[Edge]]


def get_fastest_rate(edges: Sequence[Edge]) -> float:
    return max((edge.bytes_per_s for edge in edges), default=math.inf)


def get_slow_rate(site_edges: SiteEdges) -> float:
    """Return the bytes per second of the slowest link, but at least the rate of an outlier."""
    rates = (edge.bytes_per_s for edges in site_edges for edge in edges)
    return max(min(rates, default=math.inf), _get_outlier_rate(site_edges))


def compute_path_rates(site_edges: SiteEdges) -> list[float]:
    """Return, for each site, the rate of its widest path from the best-connected site."""
    totals = [sum(edge.bytes_per_s for edge in edges) for edges in site_edges]
    root = totals.index(max(totals))
    rates: dict[int, float] = {}
    heap = [(-get_fastest_rate(site_edges[root]), root)]
    while heap:
        negated_rate, site = heapq.heappop(heap)
        if site not in rates:
            rates[site] = -negated_rate
            for neighbor, _, bytes_per_s in site_edges[site]:
                if neighbor not in rates:
                    heapq.heappush(heap, (max(negated_rate, -bytes_per_s), neighbor))
    return [rates.get(site) or get_fastest_rate(edges) for site, edges in enumerate(site_edges)]


def is_backup_link(site_edges: SiteEdges, site: int, neighbor: int, rate: float) -> bool:
    fastest_rates = get_fastest_rate(site_edges[site]), get_fastest_rate(site_edges[neighbor])
    return BACKUP_RATE_RATIO * rate < min(fastest_rates)


def compute_bottleneck_rate(site_edges: SiteEdges) -> float:
    """Return the rate of the slowest backup link that no faster path replaces, or infinity.

    Such a link joins two groups of sites, so all transfers between them queue on it.
    """
    bottleneck_rate = math.inf
    for rate, site, neighbor in _join_components(site_edges):
        if is_backup_link(site_edges, site, neighbor, rate):
            bottleneck_rate = rate
    return bottleneck_rate


def find_links_with_slow_detours(
    site_edges: SiteEdges, links: set[tuple[int, int]], snapshot_size: int
) -> set[tuple[int, int]]:
    """Return those of `links` whose widest detour around all `links` has a backup link's rate.

    Both sets hold each link in both directions. A link without a detour is not returned, nor is
    one whose detour carries `snapshot_size` bytes within MAX_DETOUR_TRANSFER_S.
    """
    slow_links = set()
    for site, neighbor in links:
        edges = site_edges[site] if 0 <= site < neighbor < len(site_edges) else ()
        for rate in (edge.bytes_per_s for edge in edges if edge.neighbor == neighbor):
            min_rate = min(snapshot_size / MAX_DETOUR_TRANSFER_S, rate / BACKUP_RATE_RATIO)
            has_detour = partial(_has_detour, site_edges, links, site, neighbor)
            if not has_detour(min_rate) and has_detour(0.0):
                slow_links |= {(site, neighbor), (neighbor, site)}
    return slow_links


def _has_detour(
    site_edges: SiteEdges, links: set[tuple[int, int]], first: int, second: int, min_rate: float
) -> bool:
    """Search from both ends. Every site does so at each change, so it must visit few others."""
    sides = [({first}, deque([first])), ({second}, deque([second]))]
    while True:
        (found, queue), other_found = sides[0], sides[1][0]
        if not queue:
            return False
        site = queue.popleft()
        for neighbor, _, rate in site_edges[site]:
            if rate >= min_rate and neighbor not in found and (site, neighbor) not in links:
                if neighbor in other_found:
                    return True
                found.add(neighbor)
                queue.append(neighbor)
        sides.reverse()


def _join_components(site_edges: SiteEdges) -> Iterator[tuple[float, int, int]]:
    """Run Kruskal's algorithm, fastest link first, and yield each `(rate, site, neighbor)`."""
    links = [
        (rate, site, neighbor)
        for site, edges in enumerate(site_edges)
        for neighbor, _, rate in edges
        if site < neighbor
    ]
    components = [{site} for site in range(len(site_edges))]
    for rate, site, neighbor in sorted(links, reverse=True):
        if components[site] is not components[neighbor]:
            smaller, larger = sorted((components[site], components[neighbor]), key=len)
            yield rate, site, neighbor
            larger |= smaller
            for member in smaller:
                components[member] = larger


def find_too_slow_sites(manifest: Manifest, site_edges: SiteEdges) -> frozenset[int]:
    """Return the sites for whose weights the whole walk would wait for minutes in every round."""
    limit_s = MAX_TRANSFER_DEADLINE_COUNT * manifest.walk.visit_deadline_s
    min_rate = min(manifest.model.parameter_count / limit_s, _get_outlier_rate(site_edges))
    return frozenset(
        site for site, edges in enumerate(site_edges) if get_fastest_rate(edges) < min_rate
    )


def _get_outlier_rate(site_edges: SiteEdges) -> float:
    rates = [get_fastest_rate(edges) for edges in site_edges if edges]
    return statistics.median(rates or [0]) / OUTLIER_RATE_RATIO

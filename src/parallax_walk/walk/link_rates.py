"""What the declared link rates mean for timeouts and for the route. One site cannot skew them."""

import heapq
import math
import statistics
from collections.abc import Sequence

from parallax_walk.config.manifest import Manifest
from parallax_walk.walk.view import Edge

# A site is an outlier if its fastest link is this many times slower than the median site's.
OUTLIER_RATE_RATIO = 10
# An outlier is left off the route if complete weights take it this many visit deadlines.
MAX_TRANSFER_DEADLINE_COUNT = 10
# A backup link is this many times slower than the fastest link at each of its ends.
BACKUP_RATE_RATIO = 4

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


def compute_bottleneck_rate(site_edges: SiteEdges) -> float:
    """Return the rate of the slowest backup link that no faster path replaces, or infinity.

    Such a link joins two groups of sites, so all transfers between them queue on it.
    """
    fastest_rates = [get_fastest_rate(edges) for edges in site_edges]
    links = [
        (rate, site, neighbor)
        for site, edges in enumerate(site_edges)
        for neighbor, _, rate in edges
        if site < neighbor
    ]
    components = [{site} for site in range(len(site_edges))]
    bottleneck_rate = math.inf
    for rate, site, neighbor in sorted(links, reverse=True):
        if components[site] is not components[neighbor]:
            smaller, larger = sorted((components[site], components[neighbor]), key=len)
            larger |= smaller
            for member in smaller:
                components[member] = larger
            if BACKUP_RATE_RATIO * rate < min(fastest_rates[site], fastest_rates[neighbor]):
                bottleneck_rate = rate
    return bottleneck_rate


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

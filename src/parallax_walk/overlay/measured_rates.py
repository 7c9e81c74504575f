"""The advertised rates of links that are slower than declared, and the sites that they point to."""

import math
from collections import defaultdict
from collections.abc import Iterable

from parallax_walk.walk.link_rates import SiteEdges, find_links_with_slow_detours

# A site with this many slow links counts as their cause. Otherwise paths would try its other links
# one after the other.
MIN_SLOW_LINK_COUNT = 2


class MeasuredRates:
    """A rate holds in both directions, because multicast trees are searched from their leaves."""

    def __init__(self) -> None:
        # By the measuring site and its neighbor.
        self._reports: dict[int, dict[int, float]] = {}
        # By either end, and then by the other.
        self._link_rates: dict[int, dict[int, float]] = {}
        # The limit on all links of a site.
        self.site_rates: dict[int, float] = {}

    def set_links(self, site: int, slow_links: Iterable[tuple[int, float]]) -> None:
        self._reports[site] = dict(slow_links)
        link_rates: dict[int, dict[int, float]] = defaultdict(dict)
        for first, report in self._reports.items():
            for second, rate in report.items():
                rate = min(rate, link_rates[first].get(second, rate))
                link_rates[first][second] = link_rates[second][first] = rate
        self._link_rates = dict(link_rates)
        self.site_rates = {
            item: max(rates.values())
            for item, rates in link_rates.items()
            if len(rates) >= MIN_SLOW_LINK_COUNT
        }

    def limit_edges(self, site_edges: SiteEdges, snapshot_size: int) -> SiteEdges:
        """A rate outlasts its cause, so it moves no path to a backup link."""
        if not self._link_rates:
            return site_edges
        result, known = list(site_edges), range(len(site_edges))
        links = {(site, other) for site, rates in self._link_rates.items() for other in rates}
        kept_links = find_links_with_slow_detours(site_edges, links, snapshot_size)
        neighbors = (x.neighbor for site in self.site_rates if site in known for x in result[site])
        for site in {*self._link_rates, *neighbors}.intersection(known):
            result[site] = tuple(
                edge._replace(
                    bytes_per_s=min(edge.bytes_per_s, self._get_rate(site, edge.neighbor))
                )
                if (site, edge.neighbor) not in kept_links
                else edge
                for edge in result[site]
            )
        return tuple(result)

    def _get_rate(self, site: int, neighbor: int) -> float:
        ends = (self.site_rates.get(item, math.inf) for item in (site, neighbor))
        return self._link_rates.get(site, {}).get(neighbor) or min(ends)

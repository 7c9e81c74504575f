"""Cheapest paths from one site, for a message of a given size."""

import heapq
import math
from collections.abc import Container
from itertools import pairwise

from parallax_walk.walk.view import UNSTABLE_DELAY_S, NetworkView

RELAY_DELAY_S = 0.0005
# What a site of the log adds to that in a fast walk. See journal/token-serial-path.md.
BUSY_RELAY_DELAY_S = 0.015
# Sending one more copy delays the source's other traffic, the next handoff included.
EXTRA_COPY_PENALTY = 4.0
# The weight of the delay up to the site at which a destination joins a SharedTree.
TREE_DELAY_WEIGHT = 0.5

Path = tuple[int, ...]


class PathTree:
    """Dijkstra's algorithm, run only as far as the queries so far require.

    With `first_hop`, paths share the link to that neighbor unless another is much cheaper, so
    that a source with a slow uplink sends one copy of a multicast.
    """

    def __init__(
        self,
        view: NetworkView,
        source: int,
        size: int,
        first_hop: int | None,
        link_cost_s: float = 0.0,
        busy_sites: Container[int] = (),
    ) -> None:
        self._busy_sites = busy_sites
        self._relay_cost_s = RELAY_DELAY_S + link_cost_s
        self._edges = view.edges
        self._size = size
        self._settled: dict[int, tuple[float, Path]] = {source: (0.0, ())}
        self._best_costs: dict[int, float] = {}
        self._heap: list[tuple[float, int, Path]] = []
        penalty = EXTRA_COPY_PENALTY * size / view.uplink_bytes_per_s[source]
        for neighbor, delay_s, bytes_per_s in view.edges[source]:
            cost = delay_s + size / bytes_per_s
            if first_hop not in (None, neighbor):
                cost += penalty
            heapq.heappush(self._heap, (cost, neighbor, ()))

    def get_path(self, destination: int) -> Path | None:
        """Return the sites after the source, up to and including `destination`."""
        result = self._settle(destination)
        return result[1] if result else None

    def get_cost_s(self, destination: int) -> float:
        result = self._settle(destination)
        return result[0] if result else math.inf

    def _settle(self, destination: int) -> tuple[float, Path] | None:
        settled, heap, best_costs, size = self._settled, self._heap, self._best_costs, self._size
        while destination not in settled and heap:
            cost, site, path = heapq.heappop(heap)
            if site in settled:
                continue
            path = (*path, site)
            settled[site] = (cost, path)
            if site in self._busy_sites:
                cost += BUSY_RELAY_DELAY_S
            for neighbor, delay_s, bytes_per_s in self._edges[site]:
                if neighbor not in settled:
                    next_cost = cost + self._relay_cost_s + delay_s + size / bytes_per_s
                    if next_cost < best_costs.get(neighbor, math.inf):
                        best_costs[neighbor] = next_cost
                        heapq.heappush(heap, (next_cost, neighbor, path))
        return settled.get(destination)


class SharedTree:
    """A multicast tree for bulk data, in which each destination joins at a nearby site of the tree.

    Each new link costs `link_cost_s` on top of its time, so destinations share links at the price
    of some delay. `first_hop` is as in PathTree. See journal/traffic-per-update.md.
    """

    def __init__(
        self, view: NetworkView, source: int, size: int, first_hop: int | None, link_cost_s: float
    ) -> None:
        self._view = view
        self._source = source
        self._size = size
        self._first_hop = first_hop
        self._link_cost_s = link_cost_s
        self._penalty_s = EXTRA_COPY_PENALTY * size / view.uplink_bytes_per_s[source]
        self._paths: dict[int, Path] = {source: ()}
        self._delays_s = {source: 0.0}
        # The cost of one more copy from each site of the tree.
        self._branch_costs_s = {source: self._penalty_s}

    def add_path(self, path: Path) -> None:
        """Add `path`, which starts at the source. Sites of the tree keep their own paths."""
        view, size, parent = self._view, self._size, self._source
        for index, site in enumerate(path):
            if site not in self._paths:
                edge = next(edge for edge in view.edges[parent] if edge.neighbor == site)
                delay_s = self._delays_s[parent] + edge.delay_s + size / edge.bytes_per_s
                self._paths[site], self._delays_s[site] = path[: index + 1], delay_s
                self._branch_costs_s[site] = TREE_DELAY_WEIGHT * delay_s
                if path[0] != self._first_hop:
                    self._branch_costs_s[site] += self._penalty_s
                self._branch_costs_s[parent] += size / view.uplink_bytes_per_s[parent]
            parent = site

    def add_destination(self, destination: int) -> Path | None:
        """Search outward from `destination` for the cheapest site of the tree, and join there."""
        branch_costs_s, size, link_cost_s = self._branch_costs_s, self._size, self._link_cost_s
        heap: list[tuple[float, int, Path]] = [(0.0, destination, ())]
        best_costs = {destination: 0.0}
        while heap:
            cost, site, suffix = heapq.heappop(heap)
            if site in branch_costs_s:
                self.add_path(path := self._paths[site] + suffix)
                return path
            if cost > best_costs[site]:
                continue
            suffix = (site, *suffix)
            for neighbor, delay_s, bytes_per_s in self._view.edges[site]:
                next_cost = cost + link_cost_s + delay_s + size / bytes_per_s
                if site != self._first_hop or neighbor != self._source:
                    next_cost += branch_costs_s.get(neighbor, 0.0)
                if next_cost < best_costs.get(neighbor, math.inf):
                    best_costs[neighbor] = next_cost
                    heapq.heappush(heap, (next_cost, neighbor, suffix))
        return None


def is_path_live(view: NetworkView, source: int, path: Path) -> bool:
    return all(
        any(
            edge.neighbor == site and edge.delay_s < UNSTABLE_DELAY_S for edge in view.edges[parent]
        )
        for parent, site in pairwise((source, *path))
    )


def choose_distributor(view: NetworkView, source: int, preferred: int | None) -> int | None:
    """Return the neighbor that should fan out a multicast from `source`.

    `preferred` gets a copy in any case, and is chosen if it has the uplink to pass it on.
    """
    edges, uplinks = view.edges[source], view.uplink_bytes_per_s
    if not edges:
        return None
    best = max(
        edges,
        key=lambda edge: (
            edge.delay_s < UNSTABLE_DELAY_S,
            edge.bytes_per_s,
            uplinks[edge.neighbor],
            len(view.edges[edge.neighbor]),
            -edge.delay_s,
        ),
    ).neighbor
    if preferred is not None and uplinks[preferred] >= min(uplinks[best], 4 * uplinks[source]):
        return preferred
    return best

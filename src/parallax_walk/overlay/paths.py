"""Cheapest paths from one site, for a message of a given size."""

import heapq
import math

from parallax_walk.walk.view import NetworkView

RELAY_DELAY_S = 0.0005
# Sending one more copy delays the source's other traffic, the next handoff included.
EXTRA_COPY_PENALTY = 4.0

Path = tuple[int, ...]


class PathTree:
    """Dijkstra's algorithm, run only as far as the queries so far require.

    With `first_hop`, paths share the link to that neighbor unless another is much cheaper, so
    that a source with a slow uplink sends one copy of a multicast.
    """

    def __init__(self, view: NetworkView, source: int, size: int, first_hop: int | None) -> None:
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
            for neighbor, delay_s, bytes_per_s in self._edges[site]:
                if neighbor not in settled:
                    next_cost = cost + RELAY_DELAY_S + delay_s + size / bytes_per_s
                    if next_cost < best_costs.get(neighbor, math.inf):
                        best_costs[neighbor] = next_cost
                        heapq.heappush(heap, (next_cost, neighbor, path))
        return settled.get(destination)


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
            edge.bytes_per_s,
            uplinks[edge.neighbor],
            len(view.edges[edge.neighbor]),
            -edge.delay_s,
        ),
    ).neighbor
    if preferred is not None and uplinks[preferred] >= min(uplinks[best], 4 * uplinks[source]):
        return preferred
    return best

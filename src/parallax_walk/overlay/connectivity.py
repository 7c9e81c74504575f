"""The sites that live links connect to this one, updated at a cost that follows the change."""

import math
from collections import deque
from collections.abc import Collection

from parallax_walk.walk.link_rates import SiteEdges


class Connectivity:
    """Each connected site but the first has a neighbor of a lower depth, and so a path to it."""

    def __init__(self, site: int) -> None:
        self.depths = {site: 0}

    def update_sites(self, edges: SiteEdges, changed_sites: Collection[int]) -> bool:
        """Return whether the set has changed. Pass both ends of each link that has changed."""
        depths, detached, stack = self.depths, set(), list(changed_sites)
        while stack:
            if depth := depths.get(site := stack.pop()):
                neighbors = [edge.neighbor for edge in edges[site]]
                if all(depths.get(neighbor, math.inf) >= depth for neighbor in neighbors):
                    del depths[site]
                    detached.add(site)
                    stack += neighbors
        ends = {
            edge.neighbor
            for site in detached.union(changed_sites) - depths.keys()
            for edge in edges[site]
        }
        queue = deque(sorted(ends & depths.keys(), key=depths.__getitem__))
        attached = set()
        while queue:
            for edge in edges[site := queue.popleft()]:
                if edge.neighbor not in depths:
                    depths[edge.neighbor] = depths[site] + 1
                    attached.add(edge.neighbor)
                    queue.append(edge.neighbor)
        return attached != detached

"""The multicast tree on which a staged diff or a checkpoint crosses few links.

journal/bulk-trees.md has the alternatives.
"""

import heapq
import math
from collections.abc import Iterable

from parallax_walk.overlay.paths import EXTRA_COPY_PENALTY, RELAY_DELAY_S, Path
from parallax_walk.walk.view import NetworkView

# A link costs its delay, this many times its transfer time, and the transfer time on the slowest
# link. Slow sites therefore join last, as leaves.
TRANSFER_WEIGHT = 6.0
# Each link before the site at which a branch joins costs this share of a new one.
DEPTH_WEIGHT = 0.1
# In an urgent tree that share is higher, and the time on the slowest link counts only in part.
URGENT_DEPTH_WEIGHT, URGENT_SLOW_TRANSFER_WEIGHT = 0.5, 0.3


def plan_bulk_paths(
    view: NetworkView,
    source: int,
    destinations: Iterable[int],
    size: int,
    slow_transfer_s: float,
    is_urgent: bool = False,
) -> list[Path]:
    """Join the destination that is nearest to the tree, until all reachable ones are in it."""
    depth_weight = URGENT_DEPTH_WEIGHT if is_urgent else DEPTH_WEIGHT
    slow_transfer_s *= URGENT_SLOW_TRANSFER_WEIGHT if is_urgent else 1
    pending, link_cost_s = set(destinations) & view.reachable, RELAY_DELAY_S + slow_transfer_s
    pending.discard(source)
    tree, paths = {source}, []
    # The cost of the cheapest known path from the tree to each site.
    costs = {source: EXTRA_COPY_PENALTY * size / view.uplink_bytes_per_s[source]}
    heap: list[tuple[float, int, Path]] = [(costs[source], source, ())]
    while heap and pending:
        cost, site, path = heapq.heappop(heap)
        if cost != costs[site]:
            continue
        if site in pending:
            pending.remove(site)
            paths.append(path)
            for length, joined in enumerate(path, 1):
                if joined not in tree:
                    tree.add(joined)
                    costs[joined] = depth_weight * length * link_cost_s
                    heapq.heappush(heap, (costs[joined], joined, path[:length]))
            continue
        for neighbor, delay_s, bytes_per_s in view.edges[site]:
            next_cost = cost + link_cost_s + delay_s + TRANSFER_WEIGHT * size / bytes_per_s
            if neighbor not in tree and next_cost < costs.get(neighbor, math.inf):
                costs[neighbor] = next_cost
                heapq.heappush(heap, (next_cost, neighbor, (*path, neighbor)))
    return paths

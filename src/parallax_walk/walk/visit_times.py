"""How long each site's last early visit took, as one byte per site in the walk state."""

import math
from dataclasses import replace
from functools import lru_cache

import numpy as np

from parallax_walk.walk.state import WalkState

# A byte is the binary logarithm of the milliseconds, times this. Zero is an unknown duration.
LEVELS_PER_OCTAVE = 8
# A site that takes more than this many times the median is overtaken whenever it starts.
MAX_SLOWDOWN = 3
# Such sites are planned before the last visits of a round: this many, in lengths of the route.
ROUND_END_ROUTE_COUNT = 1.5


def record_visit_time(state: WalkState, site: int, train_s: float) -> WalkState:
    level = round(LEVELS_PER_OCTAVE * math.log2(max(2.0, 1000 * train_s)))
    levels = bytearray(state.visit_times.ljust(site + 1, b"\0"))
    levels[site] = min(level, 255)
    return replace(state, visit_times=bytes(levels))


def get_slowdown(state: WalkState, site: int) -> float:
    """Return the visit time of `site` over the median, or 1 if it is shorter or unknown."""
    levels = state.visit_times
    excess = levels[site] - _compute_median_level(levels) if site < len(levels) else 0
    return 2.0 ** (max(0, excess) / LEVELS_PER_OCTAVE)


def select_candidates(state: WalkState, pending: int, route_length: int) -> int:
    """Return the mask of the sites to plan next. No site could overtake the last of a round."""
    if not state.visit_times or pending.bit_count() > ROUND_END_ROUTE_COUNT * route_length:
        return pending
    limit = _compute_median_level(state.visit_times) + LEVELS_PER_OCTAVE * math.log2(MAX_SLOWDOWN)
    slow_sites = np.flatnonzero(np.frombuffer(state.visit_times, np.uint8) > limit)
    return pending & sum(1 << site for site in slow_sites.tolist()) or pending


@lru_cache(maxsize=4)
def _compute_median_level(levels: bytes) -> int:
    known = np.sort(np.frombuffer(levels.replace(b"\0", b"") or b"\0", np.uint8), kind="stable")
    return int(known[len(known) // 2])

"""How much longer than a typical site each site needs under lookahead, and so how early it starts.

A *turnaround* is the walk's time from the record on whose weights a visit trains until its update
can be appended. It includes the download and the upload, so a slow link counts like a slow GPU.
"""

import math
from dataclasses import replace
from functools import lru_cache

from parallax_walk.walk.state import WalkState

# A site's level is the binary logarithm of its slowdown, times this.
LEVELS_PER_OCTAVE = 4
MAX_LEVEL = 4 * LEVELS_PER_OCTAVE
# An update lowers a level by at most this much, and weights that miss their turn raise it so.
LEVEL_STEP = LEVELS_PER_OCTAVE // 2
# A slowdown up to this has level 0, so that jitter leaves most sites there. Others are rounded up.
LEVEL_TOLERANCE = 1.2
# Each update moves the typical turnaround toward its own by at most this factor, which converges
# to the median. The first updates move it further.
MEDIAN_STEP_RATIO = 1.015
# Each pass lets one more visit start, so the token must not pass sites that are all late. It stops
# once passes exceed one for this many updates, by the first number or that share of the depth.
UPDATES_PER_PASS = 4
MIN_EXCESS_PASS_COUNT, EXCESS_PASS_DEPTH_SHARE = 3, 1 / 8
# After such passes the typical turnaround is probably wrong, and moves by this factor.
FAST_STEP_RATIO = 1.25
# The number of turns for a typical visit is rounded up from this fraction on.
ROUNDING_SLACK = 0.2
# A site up to this slowdown, times LEVEL_TOLERANCE, keeps a share of the updates.
MAX_PROTECTED_SLOWDOWN = 8
# The others make up for the turns of sites that pass, but for no more than a fifth of all turns.
MIN_MEAN_SLOWDOWN = 0.8


def get_slowdown(state: WalkState, site: int) -> float:
    return 2.0 ** (_get_level(state, site) / LEVELS_PER_OCTAVE)


def get_start_distance(state: WalkState, site: int, depth: int, site_count: int) -> int:
    """Return how many turns before its own `site` starts its visit, among `site_count` sites.

    The mean is `depth`, rounded up, so that depth + 1 visits run at once. A site that passes even
    if it starts a whole round ahead counts by the share of its turns that have an update.
    """
    max_slowdown = max(1.0, site_count / (depth + 1))
    mean_slowdown = 1 + _sum_excess(state.slowdown_levels, max_slowdown) / max(1, site_count)
    window = math.ceil((depth + 1) / max(MIN_MEAN_SLOWDOWN, mean_slowdown) - ROUNDING_SLACK)
    distance = round(window * get_slowdown(state, site)) - 1
    return max(0, min(max(1, distance), site_count - 1)) if depth else 0


def has_too_many_passes(state: WalkState, depth: int) -> bool:
    limit = max(MIN_EXCESS_PASS_COUNT, EXCESS_PASS_DEPTH_SHARE * depth)
    return state.pass_load > UPDATES_PER_PASS * (limit - 1)


def record_unexpected_pass(state: WalkState) -> WalkState:
    return replace(state, pass_load=state.pass_load + UPDATES_PER_PASS)


def record_turnaround(
    state: WalkState, site: int, turnaround_ms: int, update_count: int
) -> WalkState:
    """Return `state` after an update of `site`. Its level falls by at most LEVEL_STEP."""
    turnaround_ms = max(1, turnaround_ms)
    typical_ms = state.typical_turnaround_ms or turnaround_ms
    ratio = max(MEDIAN_STEP_RATIO, 1 + 1 / (1 + update_count))
    if state.pass_load > UPDATES_PER_PASS and turnaround_ms > typical_ms:
        ratio = max(ratio, FAST_STEP_RATIO)
    bounds = math.floor(typical_ms / ratio), math.ceil(typical_ms * ratio)
    typical_ms = min(max(bounds[0], turnaround_ms), bounds[1])
    state = replace(state, typical_turnaround_ms=typical_ms, pass_load=max(0, state.pass_load - 1))
    level = max(_compute_level(state, turnaround_ms), _get_level(state, site) - LEVEL_STEP)
    return _set_level(state, site, level)


def record_missed_turn(state: WalkState, site: int, elapsed_ms: int) -> WalkState:
    """Return `state` after `site` had no update in its turn, `elapsed_ms` into its turnaround.

    An `elapsed_ms` of 0 means that the weights for the visit had not arrived.
    """
    level = _get_level(state, site)
    level = max(level, _compute_level(state, elapsed_ms)) if elapsed_ms else level + LEVEL_STEP
    return _set_level(state, site, level)


def _compute_level(state: WalkState, turnaround_ms: int) -> int:
    slowdown = turnaround_ms / (state.typical_turnaround_ms or turnaround_ms)
    return math.ceil(LEVELS_PER_OCTAVE * math.log2(slowdown)) if slowdown > LEVEL_TOLERANCE else 0


def _get_level(state: WalkState, site: int) -> int:
    return state.slowdown_levels[site] if site < len(state.slowdown_levels) else 0


def _set_level(state: WalkState, site: int, level: int) -> WalkState:
    levels = bytearray(state.slowdown_levels.ljust(site + 1, b"\0"))
    levels[site] = max(0, min(level, MAX_LEVEL))
    return replace(state, slowdown_levels=bytes(levels.rstrip(b"\0")))


@lru_cache(maxsize=4)
def _sum_excess(levels: bytes, max_slowdown: float) -> float:
    slowdowns = (2.0 ** (level / LEVELS_PER_OCTAVE) for level in range(MAX_LEVEL + 1))
    return sum(
        levels.count(level)
        * (slowdown - 1 if slowdown <= max_slowdown else max_slowdown / slowdown - 1)
        for level, slowdown in enumerate(slowdowns)
    )

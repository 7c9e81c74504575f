"""Learns from released updates whether regions differ, and limits the runs in each accordingly.

Each holder measures how well its update agrees with the previous one. Where a region's notes are
unlike the others', a pair of updates within it agrees better than the adjacent pair that crosses
its border. Counting how often it does is a sign test, which needs no scale and ignores trends.
journal/region-mixing.md derives the constants.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from typing import Annotated

import msgspec

from parallax_walk.config.manifest import RegionMixing

# Consecutive visits in one region, where regions are alike or the rate has decayed far.
MAX_RUN_LENGTH = 6
# Where regions differ, a run's length times the schedule's factor on the rate is this.
RUN_RATE_PRODUCT = 0.7
# Some runs must have two visits, or no comparison could show that a skew has ended.
MIN_RUN_LENGTH = 1.1
# The first comparisons are made with runs of 2, which give one for each visit.
INITIAL_COMPARISON_COUNT = 48
# The standard errors by which wins must exceed one half, in all regions together or in one.
POOLED_THRESHOLD, REGION_THRESHOLD = 2.0, 2.7
# Consecutive comparisons share a pair, so their variance is 5/3 times that of a coin.
COMPARISON_VARIANCE = 5 / 12
# A region's share of wins counts the pooled share as this many comparisons.
POOLED_WEIGHT = 16
# From this share of wins up, a region has the shortest runs.
FULL_SKEW_SHARE = 0.65
# A tally is halved at this count, so that it follows changes of the notes.
MAX_COMPARISON_COUNT = 128
# Further regions share tallies, which bounds the size of the walk state.
MAX_TALLY_COUNT = 32

_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COMPARISON_COUNT)]
_TallyIndex = Annotated[int, msgspec.Meta(ge=0, lt=MAX_TALLY_COUNT)]
_Tallies = Annotated[tuple[tuple[_Count, _Count], ...], msgspec.Meta(max_length=MAX_TALLY_COUNT)]


class SkewEstimate(msgspec.Struct, frozen=True, array_like=True):
    # The wins and the comparisons of each region, in the order of the regions' first sites.
    tallies: _Tallies = ()
    # The agreement of the newest pair of updates, and its tally unless it crossed a border.
    last_agreement: float | None = None
    last_tally_index: _TallyIndex | None = None


def add_agreement(
    estimate: SkewEstimate, regions: Sequence[str], sites: tuple[int, int], agreement: float
) -> SkewEstimate:
    """Return `estimate` after consecutive updates by the two `sites` had `agreement`."""
    first, second = (regions[site] for site in sites)
    index = _assign_tallies(tuple(regions))[first] if first == second else None
    last_agreement, last_index = estimate.last_agreement, estimate.last_tally_index
    tallies = list(estimate.tallies)
    region_index = last_index if index is None else index
    if last_agreement is not None and region_index is not None and None in (index, last_index):
        is_win = last_agreement > agreement if index is None else agreement > last_agreement
        tallies += [(0, 0)] * (region_index + 1 - len(tallies))
        win_count, count = tallies[region_index]
        if count == MAX_COMPARISON_COUNT:
            win_count, count = round(win_count / 2), count // 2
        tallies[region_index] = (win_count + is_win, count + 1)
    return SkewEstimate(tuple(tallies), agreement, index)


def compute_run_limits(
    estimate: SkewEstimate, regions: Sequence[str], mixing: RegionMixing, rate_factor: float
) -> dict[str, float]:
    """Return the mean length of a run by region. `rate_factor` is the schedule's, at most 1."""
    indices = _assign_tallies(tuple(regions))
    shortest = min(MAX_RUN_LENGTH, max(MIN_RUN_LENGTH, RUN_RATE_PRODUCT / rate_factor))
    if mixing != "adaptive":
        limits = {"skewed": shortest, "alternate": 1, "local": MAX_RUN_LENGTH}
        return dict.fromkeys(indices, limits[mixing])
    is_initial = sum(count for _, count in estimate.tallies) < INITIAL_COMPARISON_COUNT
    longest = max(2, shortest) if is_initial else MAX_RUN_LENGTH
    # Handoffs between regions are in proportion to the inverse of the length.
    return {
        region: 1 / (skew / shortest + (1 - skew) / longest)
        for region, index in indices.items()
        for skew in [_estimate_skew(estimate, index)]
    }


def _estimate_skew(estimate: SkewEstimate, index: int) -> float:
    """Return from 0, if nothing shows that the region differs, to 1."""
    win_count, count = estimate.tallies[index] if index < len(estimate.tallies) else (0, 0)
    pooled_win_count, pooled_count = map(sum, zip((0, 0), *estimate.tallies, strict=True))
    if not (
        _is_significant(pooled_win_count, pooled_count, POOLED_THRESHOLD)
        or _is_significant(win_count, count, REGION_THRESHOLD)
    ):
        return 0.0
    share = (win_count + POOLED_WEIGHT * pooled_win_count / pooled_count) / (count + POOLED_WEIGHT)
    return min(1.0, max(0.0, (share - 0.5) / (FULL_SKEW_SHARE - 0.5)))


def _is_significant(win_count: int, count: int, threshold: float) -> bool:
    return count > 0 and win_count - count / 2 > threshold * math.sqrt(count * COMPARISON_VARIANCE)


@lru_cache(maxsize=4)
def _assign_tallies(regions: tuple[str, ...]) -> dict[str, int]:
    return {region: index % MAX_TALLY_COUNT for index, region in enumerate(dict.fromkeys(regions))}

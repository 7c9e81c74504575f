"""Learns from released updates which groups of sites differ, and limits the runs in each.

The cheapest route keeps sites together by region and by uplink, so those are the groups. Each
holder measures how well its update agrees with the previous one. Where a group's notes are unlike
the others', a pair of updates within it agrees better than a recent pair that crosses a border.
Counting how often it does is a sign test, which needs no scale and ignores trends.
journal/region-mixing.md derives the constants.
"""

import math
from functools import lru_cache
from typing import Annotated, NamedTuple

import msgspec

from parallax_walk.config.manifest import RegionMixing
from parallax_walk.walk.view import NetworkView

# Consecutive visits in one group, where groups are alike or the rate has decayed far.
MAX_RUN_LENGTH, MAX_UPLINK_RUN_LENGTH = 6, 12
# Where groups differ, a run's length times the schedule's factor on the rate is this.
RUN_RATE_PRODUCT = 0.7
# Some runs must have two visits, or no comparison could show that a skew has ended.
MIN_RUN_LENGTH = 1.1
# The first comparisons are made with runs of 2, which give the most for each visit, unless visits
# are so short that the delay of one more link for each run exceeds SUSPECT_TIME_SHARE.
INITIAL_COMPARISON_COUNT = 48
# A skew can be too weak to prove, so runs shorten without proof while one more link for each run
# takes this share of the time: always, and while the pooled share of wins exceeds SUSPECT_SHARE.
FREE_TIME_SHARE, SUSPECT_TIME_SHARE = 0.012, 0.035
SUSPECT_SHARE = 0.55
# The standard errors by which wins must exceed one half, in all groups together or in one.
POOLED_THRESHOLD, GROUP_THRESHOLD = 2.0, 2.7
# Consecutive comparisons share a pair, so their variance is 5/3 times that of a coin.
COMPARISON_VARIANCE = 5 / 12
# A group's share of wins counts the pooled share as this many comparisons.
POOLED_WEIGHT = 16
# A group's runs shorten between these shares of wins. Chance often gives the first.
MIN_SKEW_SHARE, FULL_SKEW_SHARE = 0.56, 0.66
# A tally is halved at this count, so that it follows changes of the notes.
MAX_COMPARISON_COUNT = 128
# Further groups share tallies, which bounds the size of the walk state.
MAX_TALLY_COUNT = 32
# Agreements are stored as integers, in these parts of a deviation.
AGREEMENT_RESOLUTION = 64

# A region's name, or the binary exponent of an uplink.
Group = str | int
RunLimits = dict[Group, float]

_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COMPARISON_COUNT)]
_TallyIndex = Annotated[int, msgspec.Meta(ge=0, lt=MAX_TALLY_COUNT)]
_Tallies = Annotated[tuple[tuple[_Count, _Count], ...], msgspec.Meta(max_length=MAX_TALLY_COUNT)]


class _Pair(NamedTuple):
    """Two consecutive updates. `tally_index` is that of their group, or None if they have two."""

    agreement: int
    tally_index: _TallyIndex | None


class _SignTest(msgspec.Struct, frozen=True, array_like=True):
    # The wins and the comparisons of each group, in the order of the groups' first sites.
    tallies: _Tallies = ()
    # The newest pairs across and within groups of the other kind. Only pairs that are alike in
    # this are compared, so that a skew by region is not taken for one by uplink.
    last_pairs: tuple[_Pair | None, _Pair | None] = (None, None)


class SkewEstimate(msgspec.Struct, frozen=True, array_like=True):
    regions: _SignTest = _SignTest()
    uplinks: _SignTest = _SignTest()


def list_uplink_classes(view: NetworkView) -> tuple[int, ...]:
    return _classify_uplinks(tuple(view.uplink_bytes_per_s))


def add_agreement(
    estimate: SkewEstimate, view: NetworkView, sites: tuple[int, int], agreement: float
) -> SkewEstimate:
    """Return `estimate` after consecutive updates by the two `sites` had `agreement`."""
    first, second = sites
    region_pair, uplink_pair = (
        _Pair(
            round(agreement * AGREEMENT_RESOLUTION),
            _assign_tallies(groups)[groups[first]] if groups[first] == groups[second] else None,
        )
        for groups in (tuple(view.regions), list_uplink_classes(view))
    )
    return SkewEstimate(
        _add_pair(estimate.regions, region_pair, uplink_pair.tally_index is not None),
        _add_pair(estimate.uplinks, uplink_pair, region_pair.tally_index is not None),
    )


def get_skewed_run_length(rate_factor: float) -> float:
    return min(MAX_RUN_LENGTH, max(MIN_RUN_LENGTH, RUN_RATE_PRODUCT / rate_factor))


def compute_run_limits(
    estimate: SkewEstimate,
    view: NetworkView,
    mixing: RegionMixing,
    rate_factor: float,
    link_share: float = 1.0,
    delay_share: float = 0.0,
) -> RunLimits:
    """Return the mean length of a run by group.

    `rate_factor` is the schedule's, at most 1. `link_share` is the time that a diff takes on a mean
    link, divided by the time between updates. `delay_share` is that link's delay, divided by the
    time of a visit.
    """
    regions, classes = tuple(view.regions), list_uplink_classes(view)
    shortest = get_skewed_run_length(rate_factor)
    if mixing == "adaptive":
        shares = link_share, delay_share
        return {
            **_limit_runs(estimate.regions, regions, shortest, MAX_RUN_LENGTH, *shares),
            **_limit_runs(estimate.uplinks, classes, shortest, MAX_UPLINK_RUN_LENGTH, *shares),
        }
    length = {"skewed": shortest, "alternate": 1, "local": MAX_RUN_LENGTH}[mixing]
    limits: RunLimits = dict.fromkeys(_assign_tallies(regions), length)
    if mixing != "local":
        limits |= dict.fromkeys(_assign_tallies(classes), MAX_UPLINK_RUN_LENGTH)
    return limits


def _add_pair(test: _SignTest, pair: _Pair, is_within_other_group: bool) -> _SignTest:
    tallies, (across, within) = list(test.tallies), test.last_pairs
    last_pair = within if is_within_other_group else across
    if last_pair is not None and last_pair.agreement != pair.agreement:
        for inner, outer in ((pair, last_pair), (last_pair, pair)):
            if (index := inner.tally_index) is not None and outer.tally_index is None:
                tallies += [(0, 0)] * (index + 1 - len(tallies))
                win_count, count = tallies[index]
                if count == MAX_COMPARISON_COUNT:
                    win_count, count = round(win_count / 2), count // 2
                tallies[index] = (win_count + (inner.agreement > outer.agreement), count + 1)
    return _SignTest(tuple(tallies), (across, pair) if is_within_other_group else (pair, within))


def _limit_runs(
    test: _SignTest,
    groups: tuple[Group, ...],
    shortest: float,
    longest: float,
    link_share: float,
    delay_share: float,
) -> RunLimits:
    pooled_win_count, pooled_count = map(sum, zip((0, 0), *test.tallies, strict=True))
    longest *= min(1.0, link_share / FREE_TIME_SHARE / MAX_RUN_LENGTH)
    if pooled_count < INITIAL_COMPARISON_COUNT:
        longest = min(longest, max(2, delay_share / SUSPECT_TIME_SHARE))
    elif pooled_win_count > SUSPECT_SHARE * pooled_count:
        longest = min(longest, max(2, link_share / SUSPECT_TIME_SHARE))
    longest = max(shortest, longest)
    has_pooled_skew = _is_significant(pooled_win_count, pooled_count, POOLED_THRESHOLD)
    limits = {}
    for group, index in _assign_tallies(groups).items():
        win_count, count = test.tallies[index] if index < len(test.tallies) else (0, 0)
        skew = 0.0
        if has_pooled_skew or _is_significant(win_count, count, GROUP_THRESHOLD):
            prior_win_count = POOLED_WEIGHT * pooled_win_count / pooled_count
            share = (win_count + prior_win_count) / (count + POOLED_WEIGHT)
            skew = min(1.0, max(0.0, (share - MIN_SKEW_SHARE) / (FULL_SKEW_SHARE - MIN_SKEW_SHARE)))
        # The handoffs between groups are in proportion to the inverse of the length.
        limits[group] = 1 / (skew / shortest + (1 - skew) / longest)
    return limits


def _is_significant(win_count: int, count: int, threshold: float) -> bool:
    return count > 0 and win_count - count / 2 > threshold * math.sqrt(count * COMPARISON_VARIANCE)


@lru_cache(maxsize=4)
def _classify_uplinks(uplinks: tuple[float, ...]) -> tuple[int, ...]:
    return tuple(math.frexp(bytes_per_s)[1] for bytes_per_s in uplinks)


@lru_cache(maxsize=8)
def _assign_tallies(groups: tuple[Group, ...]) -> dict[Group, int]:
    return {group: index % MAX_TALLY_COUNT for index, group in enumerate(dict.fromkeys(groups))}

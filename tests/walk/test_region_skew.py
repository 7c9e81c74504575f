from collections import Counter
from dataclasses import replace
from itertools import groupby
from random import Random
from statistics import mean

import pytest
from msgspec import convert

from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.region_skew import (
    MAX_RUN_LENGTH,
    MAX_TALLY_COUNT,
    MAX_UPLINK_RUN_LENGTH,
    SkewEstimate,
    add_agreement,
    compute_run_limits,
)
from parallax_walk.walk.state import WalkState, decode_walk_state, encode_walk_state
from tests.walk.views import create_view

VIEW = create_view([25] * 6)


def walk_with_skew(
    visit_count,
    skewed_groups,
    mixing="adaptive",
    state=None,
    view=VIEW,
    groups=None,
    diff_bytes=1000,
):
    """Return the state and the visited sites. Agreement has noise and a falling trend."""
    generator, sites = Random(0), []
    state = state or repair_walk(WalkState(), view, 0, "sweep", diff_bytes, b"", False)
    for step in range(visit_count):
        sites.append(state.route[0])
        limits = compute_run_limits(state.skew, view, mixing, 1.0)
        state = advance_walk(state, view, sites[-1], "sweep", diff_bytes, b"", run_limits=limits)
        if step:
            first, second = ((groups or view.regions)[site] for site in sites[-2:])
            agreement = generator.gauss(-step / 50, 1) + 2 * (first == second in skewed_groups)
            skew = add_agreement(state.skew, view, tuple(sites[-2:]), agreement)
            state = decode_walk_state(encode_walk_state(replace(state, skew=skew)))
    return state, sites


def list_run_lengths(sites, groups):
    return [len(list(run)) for _, run in groupby(sites, groups.__getitem__)]


def get_mean_run_length(sites, regions=VIEW.regions):
    runs = groupby(sites, VIEW.regions.__getitem__)
    return mean(len(list(run)) for region, run in runs if region in regions)


def test_similar_regions_get_long_runs():
    _, sites = walk_with_skew(900, ())
    assert get_mean_run_length(sites[150:]) > 4.5


def test_skewed_regions_alternate_within_sixty_visits():
    _, sites = walk_with_skew(450, VIEW.regions)
    assert get_mean_run_length(sites[16:60]) < 2
    assert get_mean_run_length(sites[60:]) < 1.25


def test_only_the_region_that_differs_gets_short_runs():
    _, sites = walk_with_skew(1500, ["r2"])
    assert get_mean_run_length(sites[750:], ["r2"]) < 1.4
    assert get_mean_run_length(sites[750:], set(VIEW.regions) - {"r2"}) > 3


def test_estimate_follows_a_change_of_the_notes():
    state, _ = walk_with_skew(600, ())
    state, sites = walk_with_skew(900, VIEW.regions, state=state)
    assert get_mean_run_length(sites[-150:]) < 1.4
    _, sites = walk_with_skew(4500, (), state=state)
    assert get_mean_run_length(sites[-600:]) > 3


@pytest.mark.parametrize("mixing", ["adaptive", "skewed", "alternate", "local"])
@pytest.mark.parametrize("region_sizes", [[20, 20], [40, 15, 5], [1] * 9, [2] * 40])
def test_each_site_has_one_turn_per_round(mixing, region_sizes):
    view, count = create_view(region_sizes), sum(region_sizes)
    state, sites = walk_with_skew(3 * count, view.regions, mixing, view=view)
    for start in range(0, len(sites), count):
        assert sorted(sites[start : start + count]) == list(range(count))
    assert len(state.skew.regions.tallies) <= MAX_TALLY_COUNT


def test_alternation_spreads_each_region_over_the_round():
    view = create_view([90, 30, 20, 10])
    _, sites = walk_with_skew(300, (), "alternate", view=view)
    counts = Counter(view.regions[site] for site in sites[150:225])
    assert counts == pytest.approx({"r0": 45, "r1": 15, "r2": 10, "r3": 5}, abs=3)


def test_runs_grow_as_the_rate_decays():
    limits = [
        compute_run_limits(SkewEstimate(), VIEW, "skewed", factor)["r0"]
        for factor in (1, 0.35, 0.01)
    ]
    assert limits == pytest.approx([1.1, 2, MAX_RUN_LENGTH])


def test_slow_sites_are_spread_over_the_round():
    view = create_view([100, 100])
    lengths = {}
    for mixing in ("local", "adaptive"):
        _, sites = walk_with_skew(600, (), mixing, view=view, diff_bytes=1_000_000)
        lengths[mixing] = max(list_run_lengths(sites, view.uplink_bytes_per_s))
    assert lengths["adaptive"] <= 2 * MAX_UPLINK_RUN_LENGTH < lengths["local"]


@pytest.mark.parametrize("attribute", ["regions", "uplink_bytes_per_s"])
def test_skew_shortens_the_runs_of_its_own_groups_only(attribute):
    groups = getattr(VIEW, attribute)
    state, sites = walk_with_skew(600, groups, groups=groups, diff_bytes=1_000_000)
    for start in range(150, 600, 30):
        counts = Counter(groups[site] for site in sites[start : start + 30])
        expected = {group: count / 5 for group, count in Counter(groups).items()}
        assert counts == pytest.approx(expected, abs=2)
    for group, limit in compute_run_limits(state.skew, VIEW, "adaptive", 1.0).items():
        is_skewed = (group in VIEW.regions) == (attribute == "regions")
        assert limit < 1.4 if is_skewed else limit >= MAX_RUN_LENGTH


def test_runs_are_short_without_proof_only_if_links_are_cheap():
    def get_limit(win_count, link_share):
        estimate = convert([[[[win_count, 64]]]], SkewEstimate)
        return compute_run_limits(estimate, VIEW, "adaptive", 1.0, link_share)["r0"]

    assert [get_limit(32, share) for share in (0.002, 0.036, 0.2)] == pytest.approx([1.1, 3, 6])
    assert [get_limit(38, share) for share in (0.002, 0.07, 0.3)] == pytest.approx([1.1, 2, 6])


def test_first_runs_have_two_visits_unless_visits_are_short():
    limits = [
        compute_run_limits(SkewEstimate(), VIEW, "adaptive", 1.0, 1.0, delay_share)["r0"]
        for delay_share in (0.0, 0.02, 0.14, 1.0)
    ]
    assert limits == pytest.approx([2, 2, 4, 6])

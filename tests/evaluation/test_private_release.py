"""The noise and the cost of one site's private report."""

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.evaluation.private_release import (
    plan_release,
    release_comparison,
    select_release,
)
from parallax_walk.evaluation.types import EvaluationPlan
from parallax_walk.protocol.versions import EvaluationReport, Measurement, record_rollback
from tests.evaluation import consortium_model
from tests.evaluation.consortium_model import ACCOUNTANT, ConsortiumModel

PLAN = EvaluationPlan(
    7, measures_base_loss=True, loss_cap=12, target_noise=0.1, max_budget_share=0.1
)


@pytest.mark.parametrize("unit_count", [16, 100, 5000])
def test_one_unit_moves_the_scaled_release_by_at_most_the_charged_sensitivity(unit_count):
    release = plan_release(
        replace(PLAN, is_plain_text=True), ACCOUNTANT, "held_out", ACCOUNTANT.limit, unit_count, 32
    )
    _, multiplier, sample_rate = release.mechanism

    def release_values(value, noise=0.0):
        column = np.array([value] + [np.nan] * (release.sample_size - 1))
        columns = dict.fromkeys(release.statistics, column)
        comparison = release_comparison(release, columns, [noise] * len(columns))
        return np.array([getattr(comparison, name).value for name in columns])

    deviations = release_values(np.nan, 1.0) - release_values(np.nan)
    # In a sample, a unit takes the place of another one, whose values may be the opposite.
    other_value = np.nan if sample_rate == 1 else -1e9
    shift = np.linalg.norm((release_values(np.inf) - release_values(other_value)) / deviations)
    assert 0.8 / multiplier < shift <= 1.005 / multiplier
    assert sample_rate >= release.sample_size / unit_count
    assert ACCOUNTANT.compute_cost(sample_rate, multiplier) <= 0.1 * ACCOUNTANT.limit


@pytest.mark.parametrize("is_plain_text", [False, True])
def test_blanking_a_unit_moves_the_means_by_at_most_the_charged_sensitivity(is_plain_text):
    plan = replace(PLAN, is_plain_text=is_plain_text, measures_best_change=True)
    release = plan_release(plan, ACCOUNTANT, "held_out", ACCOUNTANT.limit, 64, 64)
    offsets, norms = {}, []
    for name, (center, radius, *_) in release.statistics.items():
        # `compare_privately` gives a blanked unit NaN, and a `scored_share` of 0.
        blanked = 0.0 if name == "scored_share" else center
        offsets[name] = max(abs(center + sign * radius - blanked) for sign in (-1, 1))
    for change in [-np.inf, *np.linspace(-6, 6, 121), np.inf, np.nan]:
        columns = dict.fromkeys(release.statistics, np.ones(1)) | {"change": np.array([change])}
        comparison = release_comparison(release, columns, [0.0] * len(columns))
        offsets.update(change=comparison.change.value)
        shifts = [offsets[name] / 64 / release.compute_noise_deviation(name) for name in offsets]
        norms.append(np.linalg.norm(shifts))
    # Released values have four decimals.
    assert max(norms) == pytest.approx(1 / release.mechanism.noise_multiplier, rel=1e-4)


@pytest.mark.parametrize("unit_counts", [(92, 107), (1025, 1217)])
def test_report_does_not_depend_on_the_exact_unit_count(unit_counts):
    comparisons = set()
    for unit_count in unit_counts:
        release = plan_release(PLAN, ACCOUNTANT, "held_out", ACCOUNTANT.limit, unit_count, 64)
        columns = dict.fromkeys(release.statistics, np.ones(release.sample_size))
        comparisons.add(release_comparison(release, columns, [1.0] * len(columns)))
    assert len(comparisons) == 1


def test_large_site_clips_less():
    plan = replace(PLAN, is_plain_text=True, target_noise=0.3)
    small, large = (
        plan_release(plan, ACCOUNTANT, "held_out", ACCOUNTANT.limit, count, 128)
        for count in (40, 200_000)
    )
    assert small.statistics["change"].radius == 5 and large.statistics["change"].radius > 5


@pytest.mark.parametrize(("unit_count", "spent_share"), [(0, 0), (3, 0), (500, 1)])
def test_no_report_is_planned_without_units_or_budget(unit_count, spent_share):
    plan, cost = replace(PLAN, is_plain_text=True), (1 - spent_share) * ACCOUNTANT.limit
    assert plan_release(plan, ACCOUNTANT, "held_out", cost, unit_count, 64) is None


def test_examples_that_cannot_be_scored_are_left_out_of_the_means():
    release = plan_release(PLAN, ACCOUNTANT, "held_out", ACCOUNTANT.limit, 256, 128)
    columns = dict.fromkeys(release.statistics, np.resize([1.0, np.nan], 256))
    columns["scored_share"] = np.resize([1.0, 0.0], 256)
    comparison = release_comparison(release, columns, [0.0] * len(columns))
    assert (comparison.loss.value, comparison.change.value) == (1, 1)


@pytest.mark.parametrize(
    ("unit_count", "is_plain_text", "expected"),
    [
        (200, True, 200),
        (2000, True, 128),
        (20_000, True, 32),
        (2000, False, 256),
        (2_000_000, False, 128),
    ],
)
def test_sample_is_larger_only_if_that_saves_budget(unit_count, is_plain_text, expected):
    spent_costs = {"training": 0.0, "held_out": 0.0}
    unit_counts = {"training": 9 * unit_count, "held_out": unit_count}
    plan = replace(PLAN, is_plain_text=is_plain_text, target_noise=0.3 if is_plain_text else 0.1)
    assert select_release(plan, ACCOUNTANT, spent_costs, unit_counts, 32).sample_size == expected


def test_report_of_the_smallest_site_is_valid_under_any_noise():
    releases = (
        plan_release(PLAN, ACCOUNTANT, "held_out", ACCOUNTANT.limit, n, 64) for n in range(20)
    )
    release, generator = next(filter(None, releases)), np.random.default_rng(0)
    columns = dict.fromkeys(release.statistics, np.zeros(release.sample_size))
    for noise in generator.normal(0, 3, (200, len(columns))).tolist():
        comparison = release_comparison(release, columns, noise)
        assert EvaluationReport(0, 0, Measurement(comparison)).is_valid


@pytest.mark.parametrize("unit_count", [250, 2000, 200_000])
def test_change_of_a_text_counts_up_to_five_nats_within_the_target_noise(unit_count):
    plan = replace(PLAN, is_plain_text=True, measures_base_loss=False, target_noise=0.12)
    release = plan_release(plan, ACCOUNTANT, "held_out", ACCOUNTANT.limit, unit_count, 128)
    for sign in (1, -1):
        changes = sign * np.resize([5.0, -1.0], release.sample_size)
        columns = dict.fromkeys(release.statistics, changes)
        assert release_comparison(release, columns, [0.0] * len(columns)).change.value == 2 * sign
    assert release.compute_noise_deviation("change") <= plan.target_noise


@pytest.mark.parametrize("history", ["published", "held", "import"])
@pytest.mark.parametrize(
    ("site_count", "unit_count"), [(3, 2000), (10, 2000), (600, 2000), (3, 700), (3, 10)]
)
def test_large_gains_outweigh_smaller_rises(monkeypatch, site_count, unit_count, history):
    model = ConsortiumModel(site_count, unit_count, is_private=True, base_loss=8.0)
    assert [model.judge(6.0, 10), model.judge(5.0, 100)] == [None, None]
    if history == "import":
        model.record = model.record.replace_fields(review=record_rollback(model.review, 999, None))
    elif history == "held":
        assert model.judge(5.5, 300) is not None

    def release_mixed_changes(release, columns, noise):
        changes = np.resize([-4.5, 2.5, -4.5, 2.5, -4.5], release.sample_size)
        return release_comparison(release, columns | {"change": changes}, noise)

    monkeypatch.setattr(consortium_model, "release_comparison", release_mixed_changes)
    assert model.review.is_plain_text and model.judge(3.3, 999) is None
    change = model.published[-1].change
    assert abs(change.value + 1.7) <= 4 * change.error

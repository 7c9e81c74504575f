"""The rule that publishes or holds a version, and the losses that it reports."""

import math
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.engine.versions.explanations import explain_damage_pause, explain_publication
from parallax_walk.engine.versions.planning import draw_evaluator_order, get_evaluator_rank
from parallax_walk.engine.versions.pooling import pool_estimates
from parallax_walk.engine.versions.status import describe_versions
from parallax_walk.engine.versions.verdict import judge_version
from parallax_walk.protocol.versions import (
    Comparison,
    Estimate,
    EvaluationReport,
    HoldCause,
    Measurement,
    Review,
    Version,
)
from tests.evaluation.consortium_model import ACCOUNTANT, ConsortiumModel

LIMIT = 0.2


def test_distance_never_vouches_for_a_model_of_examples():
    model = ConsortiumModel(5, 200, is_private=True, has_examples=True)
    assert model.judge(1.0, 100) is None
    assert model.judge(4.0, 101) == HoldCause.UNVERIFIED


def test_nothing_is_published_without_budget_and_the_status_names_the_sites():
    model = ConsortiumModel(3, 200, is_private=True)
    model.judge(4.0, 10)
    model.spent_costs[1:] = [dict.fromkeys(["training", "held_out"], ACCOUNTANT.limit)] * 2
    assert model.judge(3.0, 1000) == HoldCause.UNVERIFIED
    notice = explain_publication(model.manifest, model.record)
    assert "s1 has too few" in notice and "s2 has too few" in notice and "pin-texts" in notice
    assert model.review.consecutive_held_count == 0


def test_training_units_vouch_where_release_0_3_0_charged_the_whole_held_out_budget():
    model = ConsortiumModel(4, 30, is_private=True)
    for costs in model.spent_costs:
        costs["held_out"] = ACCOUNTANT.limit
    assert model.judge(4.0, 60) is None
    assert all(0 < item["training"] <= ACCOUNTANT.limit / 60 for item in model.spent_costs)
    assert model.judge(4.6, 200) == HoldCause.WORSE_THAN_BEST


def test_best_follows_a_gain_that_is_too_uncertain_to_move_the_baseline():
    model = ConsortiumModel(5, 200)
    model.judge(4.0)

    def judge_change(step, value):
        comparison = Comparison(Estimate(4 + value, 0.3), Estimate(value, 0.3), unit_count=10)
        reports = [EvaluationReport(site, 1, Measurement(comparison)) for site in range(5)]
        record = model.record.replace_fields(staged=Version(step, b"%d" % step, 0))
        review, published = judge_version(model.manifest, record, reports)
        model.record = record.replace_fields(review=review, published=published or record.published)
        return published is not None, review.best.step, review.baseline.step

    # The pooled error is 0.134.
    assert judge_change(2, -0.1) == (True, 1, 1)
    assert judge_change(3, -0.3) == (True, 3, 1)
    assert judge_change(4, -0.25) == (True, 3, 1)
    assert judge_change(5, -0.1) == (False, 3, 1)
    assert "rollback 3`" in explain_damage_pause(model.manifest, model.record)
    assert judge_change(6, -0.4) == (True, 6, 6)


@pytest.mark.parametrize(("first_loss", "later_loss"), [(7.0, 12.0), (0.2, 4.0)])
def test_site_with_outlying_notes_cannot_block(first_loss, later_loss):
    model = ConsortiumModel(5, base_loss=[7.0, 5.0, 5.0, 5.0, 5.0])
    assert model.judge([first_loss, 4.0, 4.1, 3.9, 4.0]) is None
    assert model.judge([later_loss, 3.9, 4.0, 3.8, 3.9]) is None
    assert model.review.best.step == 2


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize(("first_loss", "is_published"), [(2.5, False), (7.0, True)])
def test_label_that_is_learned_late_is_no_outlier(first_loss, is_published, is_private):
    model = ConsortiumModel(5, 2000, is_private, has_examples=True, base_loss=9.0)
    assert model.judge([first_loss, 0.3, 0.3, 0.3, 0.3], 10) is None
    assert (model.judge([10.0, 0.2, 0.2, 0.2, 0.2], 100) is None) is is_published


def test_one_site_can_neither_vouch_for_a_version_nor_make_it_the_best():
    model = ConsortiumModel(5)
    model.judge(4.0)
    assert model.judge([0.1, 4.3, 4.3, 4.3, 4.3]) is not None
    assert model.judge([0.1, 4.15, 4.15, 4.15, 4.15]) is None
    assert model.review.best.step == 1


@pytest.mark.parametrize(
    ("loss", "is_private", "expected_count"),
    [(5.5, False, 3), (12.0, True, 3), (3.5, True, 39), (3.5, False, None)],
)
def test_severe_decline_pauses_soon_and_a_mild_one_only_to_save_budget(
    loss, is_private, expected_count
):
    model = ConsortiumModel(7, 20_000, is_private)
    model.judge(3.0, 100)
    for step in range(110, 1000, 10):
        if not model.is_paused:
            assert model.judge(loss, step) == HoldCause.WORSE_THAN_BEST
    assert (model.review.consecutive_held_count if model.is_paused else None) == expected_count


def test_severe_versions_pause_only_in_a_row():
    model = ConsortiumModel()
    model.judge(4.0)
    assert all(model.judge(loss) for loss in [5.5, 5.5, 4.4] * 5) and not model.is_paused


def test_oscillating_labelling_run_never_pauses():
    model = ConsortiumModel(5, has_examples=True, base_loss=8.0)
    for _ in range(400):
        model.judge(model.random.exponential(0.3) + model.random.exponential(0.1, 5))
        assert not model.is_paused
    assert model.compute_max_excess() <= LIMIT + 0.02


@pytest.mark.parametrize(
    ("shares", "expected"),
    [([0] * 7, HoldCause.REPETITION), ([1] + [0] * 6, HoldCause.REPETITION), ([1] * 7, None)],
)
@pytest.mark.parametrize("pinned_texts", [(), ("Text.",)])
def test_repetition_is_normal_if_several_sites_have_such_notes(shares, expected, pinned_texts):
    model = ConsortiumModel()
    model.manifest = replace(model.manifest, evaluation_texts=pinned_texts)
    assert model.judge(4.0, repetition=0.9, repetitive_shares=shares) == expected


def test_advice_after_a_damaged_import_names_the_best_version():
    model = ConsortiumModel()
    model.judge(4.0, 132)
    model.record = model.record.replace_fields(review=replace(model.review, baseline=None))
    assert [model.judge(9.0) for _ in range(3)] == [HoldCause.WORSE_THAN_BASE] * 3
    assert "rollback 132`" in explain_damage_pause(model.manifest, model.record)


@pytest.mark.parametrize(("loss", "expected_best_step"), [(4.0, 9), (5.8, 0)])
def test_best_of_release_0_3_0_stays_unless_it_is_worse_than_the_base(loss, expected_best_step):
    model, old = ConsortiumModel(), Version(9, b"9", 0, -1.16, 0.03, "held-out notes")
    model.losses[9] = np.full(7, loss)
    model.record = model.record.replace_fields(published=old, review=Review(None, old, old))
    model.judge(loss + 0.05)
    assert model.review.best.step == expected_best_step
    assert describe_versions(model.manifest, model.review, [old])[0].held_out_loss is None


def test_noisy_site_counts_less():
    estimates = [Estimate(0.0, 0.01)] * 4 + [Estimate(1.0, 1.0)] * 3
    assert pool_estimates(estimates, [None] * 7, 7, 0.15).value < 0.03


def test_measured_error_does_not_lower_the_weight_of_a_damaged_site():
    estimates = [Estimate(0.0, 0.01)] * 4 + [Estimate(1.0, 0.7)]
    assert pool_estimates(estimates, [10] * 5, 5, 0.15).value == pytest.approx(0.2)


def test_evaluators_come_from_every_region_in_proportion():
    regions, members = ["a"] * 60 + ["b"] * 40 + ["c"] * 20, frozenset(range(120))
    view = SimpleNamespace(regions=regions, members=members, durable=members, trainable=members)
    samples = [draw_evaluator_order(view, bytes([seed]))[:12] for seed in range(100)]
    assert all(Counter(regions[s] for s in item) == {"a": 6, "b": 4, "c": 2} for item in samples)
    assert {site for item in samples for site in item} == members


def test_durable_and_then_trainable_sites_evaluate_first():
    order = [5, 0, 3, 1, 4, 2]
    view = SimpleNamespace(members=frozenset(order), durable={1, 2, 3, 4}, trainable={0, 2, 4})
    ranks = {x: get_evaluator_rank(view, x, frozenset(order[: order.index(x)])) for x in order}
    assert ranks == {4: 0, 2: 1, 3: 2, 1: 3, 0: 4, 5: 5}


@pytest.mark.parametrize(("value", "expected"), [(3.0, True), (math.nan, False), (1e9, False)])
def test_report_with_a_number_out_of_range_is_invalid(value, expected):
    comparison = Comparison(Estimate(3.0, 0.1), Estimate(0.0, 0.1), accuracy=Estimate(0.5, value))
    assert EvaluationReport(0, 0, Measurement(comparison)).is_valid is expected

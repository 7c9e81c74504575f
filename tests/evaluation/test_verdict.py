"""The rule that publishes or holds a version."""

import random
from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.engine.versions.pooling import pool_estimates
from parallax_walk.engine.versions.retention import select_retained_versions
from parallax_walk.engine.versions.status import describe_versions
from parallax_walk.engine.versions.verdict import judge_version
from parallax_walk.protocol.versions import (
    Comparison,
    Estimate,
    EvaluationReport,
    HoldCause,
    Measurement,
    Version,
)
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation

BASE_LOSS = 5.0


class Judge:
    """Evaluates a sequence of versions from their true losses at seven sites."""

    def __init__(self, site_count=7):
        self.manifest = Simulation(draw_schedule(0, site_count)).manifest
        self.record = self.manifest.genesis
        self.losses = {0: [BASE_LOSS] * 7}
        self.base_losses = [BASE_LOSS] * 7
        self.random = random.Random(0)

    def judge(self, losses, error=0.0, reference_loss=5.0, repetition=0.0, shares=None):
        """Return the cause of the hold, or None. `losses` of None give no comparison."""
        review, step = self.record.review, len(self.losses)
        self.losses[step] = losses = [losses] * 7 if isinstance(losses, float) else losses
        baseline_step = review.baseline.step if review.baseline else 0

        def estimate(value, radius):
            noise = self.random.gauss(0, error * radius)
            return Estimate(max(-radius, min(radius, value)) + noise, error * radius)

        def compare(site):
            return Comparison(
                estimate(losses[site] - self.losses[baseline_step][site], 1),
                estimate(losses[site] - BASE_LOSS, 3),
                None if review.initial else Estimate(self.base_losses[site], error),
                Estimate(shares[site], 0.02) if shares else None,
            )

        reports = [
            EvaluationReport(
                site, baseline_step, Measurement(reference_loss, 5.0, repetition, comparison)
            )
            for site in range(7)
            for comparison in [compare(site) if losses else None]
        ]
        record = self.record.replace_fields(staged=Version(step, bytes([step % 256]), 0))
        review, published = judge_version(self.manifest, record, reports)
        self.record = record.replace_fields(review=review, published=published or record.published)
        return None if published else review.held[-1].cause


def test_best_is_the_version_with_the_lowest_loss_and_each_loss_is_its_own():
    judge = Judge()
    for loss in (2.5, 2.3, 2.4, 2.2, 2.35):
        assert judge.judge(loss, error=0.01) is None
        assert judge.record.published.held_out_loss == pytest.approx(loss, abs=0.04)
    assert judge.record.review.best.step == 4


def test_step_0_stays_the_best_until_a_version_improves_on_it():
    judge = Judge()
    assert judge.judge(5.05) is None
    assert (judge.record.review.best.step, judge.record.review.best.held_out_loss) == (0, BASE_LOSS)
    assert judge.judge(5.15) is HoldCause.WORSE_THAN_BASE


def test_slow_drift_is_held_although_each_version_is_close_to_the_previous_one():
    judge = Judge()
    causes = [judge.judge(4.0 + 0.01 * index, error=0.05) for index in range(60)]
    assert causes[:20] == [None] * 20
    assert set(causes[45:]) == {HoldCause.WORSE_THAN_BEST}


@pytest.mark.parametrize("site_count", [7, 60])
def test_noisy_reports_on_a_plateau_raise_no_alarm_and_do_not_drift(site_count):
    judge = Judge(site_count)
    for _ in range(250):
        losses = [4.0 + judge.random.gauss(0, 0.1) for _ in range(7)]
        assert judge.judge(losses, error=0.1) is None
    assert judge.record.published.held_out_loss == pytest.approx(4.0, abs=0.3)


@pytest.mark.parametrize("own_loss", [0.0, 50.0])
def test_one_site_neither_vouches_for_damage_nor_raises_an_alarm(own_loss):
    judge = Judge()
    judge.judge(4.0)
    assert judge.judge([own_loss] + [4.3] * 6) is HoldCause.WORSE_THAN_BEST
    assert judge.judge([own_loss] + [4.0] * 6) is None
    assert judge.record.published.held_out_loss == pytest.approx(4.0)


def test_site_whose_values_are_clipped_does_not_choose_the_best():
    judge, skewed = Judge(), [3.4, 3.8, 4.0, 4.2, 4.4, 4.8]
    judge.judge([5.0, *skewed])
    assert judge.judge([0.0, *(loss + 0.1 for loss in skewed)]) is None
    assert judge.record.review.best.step == 1


def test_site_of_garbage_does_not_shift_the_loss_of_step_0():
    judge = Judge()
    judge.base_losses = [7.0, 4.4, 4.6, 5.0, 5.0, 5.2, 5.4]
    judge.judge(4.5)
    assert judge.record.review.initial.held_out_loss == pytest.approx(5.0, abs=0.1)


def test_repeated_string_is_damage_unless_two_sites_have_it_in_their_notes():
    judge = Judge()
    assert judge.judge(3.0, repetition=0.9, shares=[1.0] + [0.0] * 6) is HoldCause.REPETITION
    assert judge.judge(None, repetition=0.9) is HoldCause.REPETITION
    assert judge.judge(3.0, repetition=0.9, shares=[1.0, 0.5] + [0.0] * 5) is None
    assert judge.record.review.consecutive_held_count == 0


def test_reference_text_decides_only_where_the_notes_cannot():
    judge = Judge()
    assert judge.judge(None, reference_loss=7.0) is None
    assert judge.judge(None, reference_loss=9.0) is None
    assert judge.record.review.best is None
    assert judge.judge(None, reference_loss=12.0) is HoldCause.REFERENCE_LOSS
    assert judge.judge(4.0, reference_loss=12.0) is None


def test_pinning_texts_hides_the_losses_that_were_measured_on_notes():
    judge = Judge()
    judge.judge(2.0)
    earlier = judge.record.published
    judge.manifest = replace(judge.manifest, evaluation_texts=("A text.",))
    judge.record = judge.record.replace_fields(
        review=msgspec.structs.replace(judge.record.review, initial=None)
    )
    judge.losses[1] = [4.5] * 7
    assert judge.judge(4.6) is None
    release_0_2_0 = Version(9, b"", 0, held_out_loss=0.1)
    versions = [earlier, judge.record.published, release_0_2_0]
    statuses = describe_versions(judge.manifest, judge.record.review, versions)
    expected = [(4.5, True), (4.6, False), (None, False)]
    assert [(item.held_out_loss, item.is_best) for item in statuses] == expected


def test_noisy_site_counts_less():
    estimates = [Estimate(0.0, 0.01)] * 4 + [Estimate(1.0, 1.0)] * 3
    assert pool_estimates(estimates, 7).value < 0.03


def test_retention_is_bounded_and_spaced_and_sites_agree_after_merging():
    generator, step = random.Random(0), 0
    everything, retained = [Version(0, b"", 0)], [Version(0, b"", 0)]
    for _ in range(2000):
        step += generator.randint(1, 100)
        everything.append(Version(step, b"", 0))
        retained = select_retained_versions([*retained, everything[-1]], 4, {everything[1].step})
        assert len(retained) <= 13
    assert retained == select_retained_versions(everything, 4, {everything[1].step})
    steps = [item.step for item in retained]
    assert steps[:2] == [0, everything[1].step]
    assert max(b - a for a, b in pairwise(steps)) <= step / 4 + 100

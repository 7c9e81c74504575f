"""`best` and the baseline across changes of the loss source, rollbacks and imports."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.admin.curve import list_curve_points
from parallax_walk.engine.versions.review import get_review
from parallax_walk.engine.versions.status import describe_versions
from parallax_walk.protocol.versions import HoldCause, record_rollback
from tests.evaluation.consortium_model import ConsortiumModel


def pin_texts(model, texts, losses):
    """`losses` has the loss of each earlier step under the new source."""
    model.manifest = replace(model.manifest, evaluation_texts=texts)
    model.losses |= {step: np.full(len(model.unit_counts), loss) for step, loss in losses.items()}


def roll_back(model, step, version=None):
    baseline = version and replace(version, step=step)
    model.losses[step] = model.losses[version.step if version else 0]
    review = record_rollback(
        get_review(model.manifest, model.record), step, baseline, version and version.step
    )
    model.record = model.record.replace_fields(review=review)


@pytest.mark.parametrize("is_private", [False, True])
def test_pinning_and_clearing_texts_keeps_the_best_version_and_its_limit(is_private):
    model = ConsortiumModel(7, 2000, is_private)
    model.judge(1.0, 10)
    best = model.review.best
    pin_texts(model, ("Text.",), {10: 7.0})
    assert model.judge(7.0, 20) == HoldCause.WORSE_THAN_BASE
    assert best in model.review.list_versions()
    pin_texts(model, (), {10: 1.0})
    assert describe_versions(model.manifest, model.review, [best])[0].is_best
    assert model.judge(3.3, 40) == HoldCause.WORSE_THAN_BEST
    assert model.review.best == best


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize(("later_loss", "expected_step"), [(3.0, 10), (1.0, 20)])
def test_returning_source_takes_the_better_of_both_best_versions(
    later_loss, expected_step, is_private
):
    model = ConsortiumModel(7, 2000, is_private)
    model.judge(2.0, 10)
    pin_texts(model, ("Text.",), {10: 4.0})
    assert model.judge(3.0, 20) is None and model.review.best.step == 20
    pin_texts(model, (), {10: 2.0, 20: later_loss})
    assert model.judge(min(2.0, later_loss) + 0.6, 40) == HoldCause.WORSE_THAN_BEST
    assert model.review.best.step == model.review.baseline.step == expected_step


@pytest.mark.parametrize("is_private", [False, True])
def test_returning_source_keeps_a_later_best_until_there_is_evidence(is_private):
    model = ConsortiumModel(7, 2000, is_private)
    model.judge(3.0, 10)
    pin_texts(model, ("Text.",), {})
    model.judge(1.0, 20)
    pin_texts(model, (), {})
    for review in (model.review, get_review(model.manifest, model.record)):
        versions = describe_versions(model.manifest, review, model.published)
        assert [item.step for item in versions if item.is_best] == [20]


@pytest.mark.parametrize(("loss", "expected_step"), [(3.0, 10), (1.0, 30)])
def test_former_best_before_a_rollback_is_ranked_and_sets_no_limit(loss, expected_step):
    model = ConsortiumModel()
    model.judge(2.0, 10)
    model.judge(2.1, 11)
    pin_texts(model, ("Text.",), {10: 4.0, 11: 4.5})
    roll_back(model, 12, model.published[-1])
    model.judge(3.0, 20)
    pin_texts(model, (), {10: 2.0, 20: 4.0})
    assert get_review(model.manifest, model.record).best.step == 20
    assert model.judge(loss, 30) is None and model.review.best.step == expected_step


def test_replacing_unsuitable_texts_restores_the_best_version_and_its_limit():
    model = ConsortiumModel()
    assert model.judge(1.0, 10) is None and model.judge(1.15, 15) is None
    pin_texts(model, ("Unsuitable.",), {10: 7.0, 15: 7.0})
    assert model.judge(7.0, 20) == HoldCause.WORSE_THAN_BASE
    pin_texts(model, ("Suitable.",), {10: 1.0, 15: 1.15})
    assert model.judge(1.3, 30) == HoldCause.WORSE_THAN_BEST
    assert model.review.best.step == 10


@pytest.mark.parametrize("losses", [(), (4.5, 4.0)])
def test_version_that_release_0_4_0_rolled_back_sets_no_limit(losses):
    model = ConsortiumModel()
    model.judge(1.0, 10)
    roll_back(model, 11)
    model.record = model.record.replace_fields(staged=replace(model.record.staged, step=11))
    for loss in losses:
        model.judge(loss)
    review = replace(model.review, rollback_step=0)
    model.record = model.record.replace_fields(review=review, rollback_serial=1)
    pin_texts(model, ("Text.",), {})
    assert [model.judge(loss) for loss in (3.8, 3.5)] == [None, None]
    assert model.judge(4.0) == HoldCause.WORSE_THAN_BEST


def test_best_on_notes_outlasts_any_number_of_pinned_sets():
    model = ConsortiumModel()
    model.judge(4.0)
    for index in range(6):
        pin_texts(model, (f"Text {index}.",), {})
        model.judge(3.5 - index / 2)
    assert [item.version.step for item in model.review.former_bests] == [6, 1]


def test_best_of_another_source_is_replaced_only_by_a_better_version_after_a_rollback():
    model = ConsortiumModel()
    model.judge(2.0, 10)
    model.judge(2.1, 11)
    pin_texts(model, ("Text.",), {10: 1.0, 11: 5.0})
    roll_back(model, 12, model.published[-1])
    assert [model.judge(loss) for loss in (4.0, 3.0, 1.5)] == [None] * 3
    assert model.review.best.step == 10
    assert model.judge(0.8, 20) is None and model.review.best.step == 20


def test_limit_above_the_base_model_outlasts_the_first_verdict_of_a_source():
    model = ConsortiumModel()
    model.judge(2.0, 10)
    pin_texts(model, ("Text.",), {10: 6.0})
    assert [model.judge(loss) for loss in (7.0, 6.0)] == [HoldCause.WORSE_THAN_BASE] * 2


@pytest.mark.parametrize("losses", [(1.0, 3.0), (3.0, 1.0)])
def test_import_replaces_the_best_version(losses):
    for seed in range(10):
        model = ConsortiumModel(7, 200, True, has_examples=True, base_loss=11.0, seed=seed)
        model.judge(losses[0], 10)
        roll_back(model, 20)
        assert model.judge(losses[1], 20) is None and model.review.best.step == 20


def test_outlier_follows_the_baseline_through_a_rollback():
    model = ConsortiumModel(5, base_loss=7.0)
    model.judge(6.0)
    model.judge([6.0, 3.0, 3.1, 2.9, 3.0])
    ordinary, skewed = model.published
    roll_back(model, 3, ordinary)
    assert model.judge([12.0, 6.0, 6.0, 6.0, 6.0]) is not None
    roll_back(model, 5, skewed)
    assert model.judge([12.0, 3.0, 3.1, 2.9, 3.0]) is None


def test_losses_of_another_sequence_length_are_not_shown():
    model = ConsortiumModel()
    model.judge(4.0)
    manifest = replace(model.manifest, training=replace(model.manifest.training, sequence_length=9))
    assert describe_versions(manifest, model.review, model.published)[0].held_out_loss is None


def test_review_of_release_0_4_0_stays_valid():
    model = ConsortiumModel(is_private=True)
    model.judge(4.0, 10)
    versions = {
        name: replace(getattr(model.review, name), loss_source="private notes")
        for name in ("initial", "baseline", "best")
    }
    old = replace(model.review, loss_source="private notes", **versions)
    assert get_review(model.manifest, model.record.replace_fields(review=old)) == model.review
    assert describe_versions(model.manifest, old, [old.best])[0].held_out_loss is not None


@pytest.mark.parametrize("verdict_count", [0, 1])
def test_losses_of_release_0_4_0_end_with_their_sequence_length(monkeypatch, verdict_count):
    monkeypatch.setattr("parallax_walk.admin.curve.decode_unverified_manifest", lambda item: item)
    model = ConsortiumModel()
    model.judge(4.0, 10)
    old = replace(model.record.published, loss_source="notes")
    old_record = model.record.replace_fields(published=old)
    client = SimpleNamespace(
        get_signed_manifest=lambda: model.manifest,
        get_status=lambda: model.record,
        read_ledger=lambda *_: [old_record, model.record],
    )

    def list_shown_losses():
        losses = [point.value for point in list_curve_points(client) if point.step == old.step]
        return [describe_versions(model.manifest, model.review, [old])[0].held_out_loss, *losses]

    model.judge(3.0, 20)
    assert list_shown_losses() == [old.held_out_loss] * 2
    training = replace(model.manifest.training, sequence_length=17)
    model.manifest = replace(model.manifest, training=training)
    for _ in range(verdict_count):
        model.judge(2.0)
    assert list_shown_losses() == [None]


def test_curve_has_only_losses_of_the_current_source(monkeypatch):
    monkeypatch.setattr("parallax_walk.admin.curve.decode_unverified_manifest", lambda item: item)
    model = ConsortiumModel()
    model.judge(2.0, 10)
    records = [model.record]
    pin_texts(model, ("Text.",), {0: 9.0, 10: 7.0})
    model.judge(6.0, 20)
    client = SimpleNamespace(
        get_signed_manifest=lambda: model.manifest,
        get_status=lambda: model.record,
        read_ledger=lambda *_: [*records, model.record],
    )
    points = list_curve_points(client)
    assert [(point.step, round(point.value)) for point in points] == [(0, 9), (20, 6)]

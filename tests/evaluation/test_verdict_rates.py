"""Properties of the publication check that depend on chance, as rates over consecutive seeds."""

from copy import deepcopy

import numpy as np
import pytest

from benchmarks.learning.publication_rates import Damage, Sites, is_damage_served
from parallax_walk.engine.versions.explanations import explain_publication
from tests.evaluation.consortium_model import ACCOUNTANT, ConsortiumModel
from tests.simulator.known_violations import check_known_bug, expect_failure

LIMIT, SEEDS = 0.2, range(20)
# Thirty days at one visit every 10 s.
LAST_STEP = 259_200


def age_budgets(model, loss):
    """Measure when it is due for thirty days, at most every tenth of the run. Return the step."""
    step = 12
    while step < LAST_STEP:
        model.judge(loss + 0.15 * model.random.choice([-1, 1], len(model.unit_counts)), step)
        step = max(int(1.1 * step), model.review.next_measurement_step)
    return step


@pytest.mark.parametrize("is_private", [False, True])
def test_loss_follows_large_steps_and_is_never_negative(is_private):
    is_covered, base_losses = [], []
    for seed in range(100):
        model = ConsortiumModel(5, 2000, is_private, has_examples=True, base_loss=8.0, seed=seed)
        for index, loss in enumerate([3.0, 0.27, 0.03, 0.03, 0.03]):
            if model.judge(loss, 10 * 2**index) is None:
                version = model.published[-1]
                assert version.held_out_loss >= 0
                is_covered.append(abs(version.held_out_loss - loss) <= 3 * version.loss_error)
        base_losses.append(model.review.initial.held_out_loss)
    assert len(is_covered) >= 490 and np.mean(is_covered) >= 0.99
    assert np.sqrt(np.mean((np.array(base_losses) - 8.0) ** 2)) <= 0.15


@pytest.mark.parametrize(("site_count", "is_private"), [(7, False), (600, False), (600, True)])
def test_errors_cover_the_choice_of_sites_and_best_ignores_noise(site_count, is_private):
    results = []
    for seed in range(10):
        model, baselines = ConsortiumModel(site_count, 200, is_private, seed=seed), {None}
        losses = 2.5 + model.random.exponential(0.7, site_count)
        for index in range(1, 151):
            model.judge(losses, 100 * index)
            baselines.add(model.review.baseline)
        assert not model.is_paused
        results.append((len(model.published), model.compute_coverage(), len(baselines)))
    published_count, coverage, baseline_count = np.mean(results, axis=0)
    assert published_count >= 140 and coverage >= 0.9 and baseline_count <= 5


OLD_VERSIONS = expect_failure("noisy sites keep an early version of a converged model")


@pytest.mark.parametrize(
    ("site_count", "unit_count", "seed_count", "has_examples"),
    [
        *[(3, 10, 100, has_examples) for has_examples in (False, True)],
        pytest.param(7, 200, 500, False, marks=OLD_VERSIONS),
        (7, 200, 500, True),
        *[(7, 2000, 200, has_examples) for has_examples in (False, True)],
    ],
)
def test_after_thirty_days_budget_is_left_and_slow_damage_is_not_served(
    site_count, unit_count, seed_count, has_examples
):
    is_recent, is_recent_or_as_good, is_last_within_limit = [], [], []
    for seed in range(seed_count):
        model = ConsortiumModel(site_count, unit_count, True, has_examples, seed=seed)
        step = age_budgets(model, 3.0)
        assert model.published and not model.is_paused
        for costs in model.spent_costs:
            assert costs["held_out"] < 0.99 * ACCOUNTANT.limit
            max_shares = {10: 0.25, 200: 0.06 * has_examples, 2000: 0}
            assert costs["training"] <= max_shares[unit_count] * ACCOUNTANT.limit
        last_step = model.published[-1].step
        # Noisy sites hold plain text that has not improved. That must not cost readers any loss.
        is_as_good = unit_count == 200 and not has_examples and model.losses[last_step].mean() <= 3
        is_recent.append(last_step > LAST_STEP / 3)
        is_recent_or_as_good.append(is_recent[-1] or is_as_good)
        if seed >= 100:
            continue
        for index in range(1, 61):
            model.judge(3.0 + 0.02 * index, int(step * 1.02**index))
        error = max(item.change.error for item in model.published if item.change)
        assert model.compute_max_excess() <= LIMIT + 2 * error
        last, best = (model.losses[v.step].mean() for v in (model.published[-1], model.review.best))
        is_last_within_limit.append(last <= best + LIMIT)
        assert "is not published" in explain_publication(model.manifest, model.record)
    assert unit_count == 10 or np.mean(is_recent_or_as_good) >= 0.9
    assert np.mean(is_last_within_limit) >= 0.97
    check_known_bug(unit_count == 10 or np.mean(is_recent) >= 0.9, np.mean(is_recent))


def test_small_sites_get_versions_by_distance_and_spend_only_when_the_model_has_moved():
    is_expected, is_gain_published = [], []
    for seed in range(100):
        model = ConsortiumModel(3, 10, is_private=True, seed=seed)
        model.judge(4.98, 10)
        spent_costs = deepcopy(model.spent_costs)
        # Noise can verify step 10, which then is the origin of distances and shrinks their limit.
        is_verified = any(item.change for item in model.published)
        causes = [model.judge(5 - step / 2500, step) for step in range(30, 160, 10)]
        if not is_verified:
            is_expected.append(
                causes == [None] * 13
                and model.spent_costs == spent_costs
                and model.review.baseline_regret == pytest.approx(0.06, abs=0.01)
                and model.published[-1].held_out_loss is None
                and model.published[-1].compared_step == 0
            )
        model.judge(4.85, 160)
        assert model.spent_costs != spent_costs
        is_gain_published.append(model.judge(4.0, 400) is None)
        if not is_gain_published[-1]:
            assert model.judge(4.0, model.review.next_measurement_step) is None
        assert model.review.best.step >= 400
    assert np.mean(is_gain_published) >= 0.95
    assert len(is_expected) >= 80 and np.mean(is_expected) >= 0.98


def test_one_report_of_examples_does_not_move_sites_to_the_training_budget(monkeypatch):
    model = ConsortiumModel(7, 200, is_private=True)
    step = age_budgets(model, 3.0)
    # No version is close enough to go unmeasured.
    monkeypatch.setattr("parallax_walk.engine.versions.planning.get_max_distance", lambda *_: -1.0)
    model.has_examples, training_costs = True, []
    for index in range(3):
        model.judge(2.0 - index / 2, step * 4**index)
        training_costs.append(model.spent_costs[0]["training"])
    assert training_costs[:2] == [0, 0] and training_costs[2] > 0


def test_distance_stops_vouching_when_plain_text_is_replaced_by_examples():
    model = ConsortiumModel(5, 200, is_private=True)
    assert model.judge(4.0, 100) is None
    model.has_examples = True
    assert model.judge(4.5, 101) is not None
    assert "may have added examples" in explain_publication(model.manifest, model.record)
    assert model.judge(3.0, model.review.next_measurement_step) is None
    assert model.published[-1].change and not model.review.is_plain_text


@pytest.mark.parametrize(
    ("unit_count", "example_shares"),
    [(200, [0.3] * 5), (200, [1] + [0] * 6), (10, [1, 1, 0]), (200, [1] * 150 + [0] * 450)],
)
def test_distance_stops_vouching_when_examples_are_added(unit_count, example_shares):
    for seed in SEEDS:
        model = ConsortiumModel(len(example_shares), unit_count, is_private=True, seed=seed)
        model.judge(4.0, 10_000)
        model.has_examples = example_shares
        assert model.judge(4.5, 10_001) is not None


def test_distance_still_vouches_after_imports_of_plain_text():
    causes = []
    for seed in range(100):
        model = ConsortiumModel(5, 200, is_private=True, seed=seed)
        model.judge(4.0, 100)
        cost = model.spent_costs[0]["held_out"]
        model.example_releases.clear()
        causes.append(model.judge(4.0, 101))
        assert model.spent_costs[0]["held_out"] <= cost * (1 + 1 / 24)
    assert causes.count(None) >= 98


def test_distance_does_not_vouch_without_example_shares(monkeypatch):
    model = ConsortiumModel(5, 200, is_private=True)
    model.judge(4.0, 100)
    monkeypatch.setattr(model, "release_example_share", lambda *_: None)
    assert model.judge(4.0, 101) is not None


def test_small_site_among_large_ones_keeps_budget():
    published_counts = []
    for seed in SEEDS:
        model = ConsortiumModel(4, [2000, 2000, 2000, 40], is_private=True, seed=seed)
        for step in range(100, 10_000, 100):
            model.judge(4.0, step)
        assert sum(model.spent_costs[3].values()) < ACCOUNTANT.limit / 2
        published_counts.append(len(model.published))
    assert np.mean(published_counts) >= 85


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize(("site_count", "damage"), [(5, 5.0), (12, 1.5)])
def test_damage_to_one_site_is_held_but_never_pauses(site_count, damage, is_private):
    causes = []
    for seed in SEEDS:
        model = ConsortiumModel(site_count, 2000, is_private, has_examples=True, seed=seed)
        assert model.judge(0.03, 10) is None
        losses = [0.03 + damage] + [0.03] * (site_count - 1)
        causes += [model.judge(losses, 100 * index) for index in range(1, 41)]
        assert not model.is_paused
    assert causes.count(None) <= 0.002 * len(causes)


@pytest.mark.parametrize("unit_count", [200, 2000])
def test_clipping_does_not_hide_the_loss_of_a_rare_label(unit_count):
    sites, damage = Sites(5, unit_count, has_examples=True), Damage(7.0, note_share=0.05)
    assert np.mean([is_damage_served(sites, damage, seed, 10) for seed in range(200)]) <= 0.03


@pytest.mark.parametrize(
    ("sites", "damage", "offer_count"),
    [
        (Sites(600, 200), Damage(5.0, note_share=0.1), 5),
        (Sites(7, 200), Damage(5.0, note_share=0.1), 10),
        (Sites(600, 200), Damage(3.0, site_share=0.1), 10),
        (Sites(600, 30, is_private=False), Damage(3.0, site_share=0.1), 20),
        (Sites(10, 10), Damage(3.0, site_share=0.1), 3),
        (Sites(3, 2000), Damage(0.22), 100),
        (Sites(10, 10), Damage(5.0, note_share=0.1), 5),
        (Sites(3, 200), Damage(5.0, note_share=0.08), 20),
        (Sites(3, 200), Damage(2.0, note_share=0.15), 20),
        (Sites(3, 10), Damage(5.0, note_share=0.1), 5),
        (Sites(10, 10), Damage(5.0, note_share=0.06), 20),
    ],
    ids=str,
)
def test_lasting_damage_is_not_served(sites, damage, offer_count):
    seeds = range(40 if sites.site_count * offer_count > 100 else 300)
    rate = np.mean([is_damage_served(sites, damage, seed, offer_count) for seed in seeds])
    assert rate <= (0.05 if sites.unit_count == 10 else 0.03)


def test_rise_of_twice_the_narrow_clip_is_not_served_with_half_of_the_budget():
    sites, damage = Sites(3, 200), Damage(2.0, note_share=0.15)
    assert np.mean([is_damage_served(sites, damage, seed, 5, 0.5) for seed in range(100)]) <= 0.03


@pytest.mark.parametrize(("has_examples", "rise"), [(True, 5.0), (False, 1.5)])
def test_lasting_damage_to_a_fifth_of_600_sites_does_not_pass_by_a_lucky_draw(has_examples, rise):
    sites, damage = Sites(600, 30, False, has_examples), Damage(rise, site_share=0.2)
    # The first draw has the fewest evaluators.
    assert not any(is_damage_served(sites, damage, seed, 1) for seed in range(60))
    assert not any(is_damage_served(sites, damage, seed, 40) for seed in range(2))


def test_healed_walk_is_published_soon_after_many_failed_checks():
    for seed in SEEDS:
        model = ConsortiumModel(7, 2000, is_private=True, seed=seed)
        model.judge(3.0, 100)
        assert all(model.judge(3.4, step) for step in range(200, 2200, 100))
        assert None in (model.judge(3.0, step) for step in range(3000, 6000, 1000))


def test_status_says_what_noisy_evidence_can_verify():
    model = ConsortiumModel(3, 10, is_private=True)
    assert model.judge(3.0, 100) is None
    assert model.judge(3.15, 1000) == "unverified"
    notice = explain_publication(model.manifest, model.record)
    assert "too noisy" in notice and "an error below 0.10" in notice and "pin-texts" in notice

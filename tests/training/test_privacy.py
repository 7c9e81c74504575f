"""The accountant, the budget file and each site's plan."""

import sqlite3

import pytest
from msgspec.structs import replace
from opacus.accountants.analysis import rdp

from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError, PrivacyBudgetError, StorageError
from parallax_walk.model.spec import create_tiny_training_settings
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.plan import count_affordable_visits, plan_step
from tests.workers.worker_setup import NOTES

PRIVACY = PrivacySettings(planned_visit_count=30)
SETTINGS = TrainingSettings(steps_per_visit=1, privacy=PRIVACY)


def test_privacy_is_on_by_default_and_off_in_the_testbed():
    assert TrainingSettings().privacy.enabled
    assert not create_tiny_training_settings(0.5, 0.1).privacy.enabled


@pytest.mark.parametrize("epsilon", [0.5, 2, 8, 100])
@pytest.mark.parametrize("sample_rate", [1e-4, 0.05, 1.0])
@pytest.mark.parametrize("noise", [0.4, 1.1, 30])
def test_filter_agrees_with_opacus_at_its_order(epsilon, sample_rate, noise):
    accountant = create_filter(epsilon, 1e-7)
    orders, cost = [accountant.order], accountant.compute_cost(sample_rate, noise)
    [expected] = rdp.compute_rdp(q=sample_rate, noise_multiplier=noise, steps=1, orders=orders)
    assert cost == pytest.approx(expected, rel=1e-4)
    with pytest.warns(UserWarning, match="Optimal order"):
        limit_epsilon, _ = rdp.get_privacy_spent(orders=orders, rdp=[accountant.limit], delta=1e-7)
    assert limit_epsilon == pytest.approx(epsilon)


@pytest.mark.parametrize("unit_count", [30, 2_000, 2_000_000])
@pytest.mark.parametrize("epsilon", [1, 8])
@pytest.mark.parametrize("steps_per_visit", [1, 4])
def test_budget_covers_the_planned_visits_and_is_never_exceeded(
    unit_count, epsilon, steps_per_visit
):
    privacy = replace(PRIVACY, epsilon=epsilon)
    settings = TrainingSettings(steps_per_visit=steps_per_visit, privacy=privacy)
    accountant, spent, step_count = create_filter(epsilon, privacy.delta), 0.0, 0
    with pytest.raises(PrivacyBudgetError):
        while True:
            plan = plan_step(settings, unit_count, spent)
            spent += accountant.compute_cost(plan.sample_rate, plan.noise_multiplier)
            step_count += 1
    assert 0.95 * accountant.limit < spent <= accountant.limit
    assert step_count >= privacy.planned_visit_count * steps_per_visit
    visit_count = count_affordable_visits(settings, unit_count)
    assert visit_count == pytest.approx(step_count / steps_per_visit, rel=0.1)


def test_larger_sites_and_shorter_plans_get_more_signal():
    settings = replace(SETTINGS, privacy=PrivacySettings())
    plans = [plan_step(settings, unit_count, 0.0) for unit_count in (500, 20_000, 2_000_000)]
    assert plans[0].expected_batch_size < 128
    assert plans[2].expected_batch_size == pytest.approx(256)
    assert plans[0].signal < plans[1].signal < plans[2].signal
    assert plans[2].noise_multiplier < 0.5
    assert plan_step(SETTINGS, 500, 0.0).signal > plans[0].signal


def test_plan_depends_on_two_digits_of_the_unit_count():
    assert plan_step(SETTINGS, 20_000, 0.0) == plan_step(SETTINGS, 20_999, 0.0)


def test_given_noise_is_a_minimum_and_given_batches_are_maximums():
    privacy = PrivacySettings(noise_multiplier=0.8, expected_batch_size=64, max_sample_rate=0.01)
    settings = TrainingSettings(privacy=privacy)
    assert plan_step(settings, 200_000, 0.0) == pytest.approx((64 / 200_000, 0.8, 64, 1))
    assert plan_step(settings, 2_000, 0.0) == pytest.approx((0.01, 0.8, 20, 3.2))
    assert plan_step(settings, 200_000, 0.0, max_batch_size=5).expected_batch_size == 5
    strict = replace(settings, privacy=replace(privacy, epsilon=1))
    assert plan_step(strict, 20_000, 0.0).noise_multiplier > 1.2


def test_release_beyond_the_limit_is_refused_and_not_recorded(tmp_path):
    first, second = (PrivacyBudget(tmp_path / "budget") for _ in range(2))
    mechanism = Mechanism("training", 1.0, 1.0)
    spent = first.charge_release(mechanism, PRIVACY)
    with pytest.raises(PrivacyBudgetError):
        second.charge_release(mechanism, PRIVACY)
    assert first.get_spent_cost("training", PRIVACY) == spent
    assert second.charge_release(mechanism._replace(split="held_out"), PRIVACY) == spent
    assert (tmp_path / "budget").stat().st_mode & 0o077 == 0


def test_unusable_budget_file_stops_training(tmp_path):
    (tmp_path / "corrupt").write_bytes(b"corrupt" * 100)
    sqlite3.connect(tmp_path / "newer").execute("PRAGMA user_version = 3")
    for name in ("corrupt", "newer", "missing/budget"):
        with pytest.raises(StorageError, match="privacy_budget_file"):
            PrivacyBudget(tmp_path / name).get_spent_cost("training", PRIVACY)


def test_budget_file_inside_the_state_directory_is_refused(tmp_path):
    notes = replace(NOTES, privacy_budget_file="state/budget")
    write_node_config(tmp_path / "node.toml", NodeConfig("site", notes))
    with pytest.raises(ConfigurationError, match="outside state_directory"):
        load_node_config(tmp_path / "node.toml")

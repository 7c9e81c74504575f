"""Each run spends its share of what a site had left, and all of them stay within the limit."""

import contextlib
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.plan import plan_step

PRIVACY = PrivacySettings(planned_visit_count=12)


def train_run(budget, privacy, max_visit_count=100):
    """Return the number of visits that the run got, and the site's spent share after them."""
    settings, count = TrainingSettings(steps_per_visit=1, privacy=privacy), 0
    with contextlib.suppress(PrivacyBudgetError):
        while count < max_visit_count:
            position = budget.files.read_history().data_position
            visit_count, run = (
                budget.verify_history(position),
                budget.get_run_budget("training", privacy),
            )
            spent = budget.get_spent_cost("training", privacy)
            plan = plan_step(settings, 20_000, spent, committed_visit_count=visit_count, run=run)
            mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
            budget.charge_release(mechanism, privacy, position + 1)
            count += 1
    return count, budget.read_status(privacy).spent_share


@pytest.mark.parametrize("seed", range(3))
def test_each_run_spreads_its_share_of_the_rest_over_the_planned_visits(tmp_path, seed):
    random, path = Random(seed), tmp_path / "budget.db"
    _, start = train_run(PrivacyBudget(path), PRIVACY, max_visit_count=random.randint(0, 6))
    for run_id, share in enumerate([random.uniform(0.1, 0.9), random.uniform(0.1, 0.9), 1.0], 1):
        privacy = replace(PRIVACY, run_id=run_id, budget_share=share)
        first_count, _ = train_run(PrivacyBudget(path), privacy, max_visit_count=5)
        # A new process, as after a restart, must not take the share anew.
        count, spent = train_run(PrivacyBudget(path), privacy)
        assert first_count + count >= PRIVACY.planned_visit_count
        assert 0.9 * share <= (spent - start) / (1 - start) <= share + 1e-9
        start = spent


@pytest.mark.parametrize("split", ["training", "held_out"])
def test_charge_beyond_the_share_is_refused_until_the_share_is_raised(tmp_path, split):
    budget, privacy = PrivacyBudget(tmp_path / "budget.db"), replace(PRIVACY, budget_share=0.01)
    mechanism = Mechanism(split, 3.0, 1.0)
    with pytest.raises(PrivacyBudgetError, match="this run's share"):
        budget.charge_release(mechanism, privacy)
    assert budget.get_spent_cost(split, privacy) == 0
    assert budget.charge_release(mechanism, replace(privacy, budget_share=0.5)) > 0

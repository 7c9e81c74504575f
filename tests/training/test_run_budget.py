"""Each run spends its share of what a site had left, and all of them stay within the limit."""

import contextlib
import time
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.history import History
from parallax_walk.training.privacy.plan import plan_step
from tests.training.test_shared_spending import enrol_site, witness_enrolments

PRIVACY = PrivacySettings(planned_visit_count=12)


def count_other_visits(budget, privacy):
    return budget.shared.count_visits(History(), privacy)


def train_run(budget, privacy, max_visit_count=100, position=None):
    """Return the number of visits that the run got, and the site's spent share after them."""
    settings, count = TrainingSettings(steps_per_visit=1, privacy=privacy), 0
    if position is None:
        position = budget.files.read_history().data_position
    with contextlib.suppress(PrivacyBudgetError):
        while count < max_visit_count:
            visit_count, run = (
                budget.verify_history(position) + count_other_visits(budget, privacy),
                budget.get_run_budget("training", privacy),
            )
            spent = budget.get_spent_cost("training", privacy)
            plan = plan_step(settings, 20_000, spent, committed_visit_count=visit_count, run=run)
            mechanism = Mechanism("training", plan.noise_multiplier, plan.sample_rate)
            budget.charge_release(mechanism, privacy, position + 1)
            count, position = count + 1, position + 1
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


@pytest.mark.parametrize("epsilon", [7.9, 16.0])
def test_share_is_of_what_a_changed_limit_left_at_the_start(tmp_path, epsilon):
    budget, changed = PrivacyBudget(tmp_path / "budget.db"), replace(PRIVACY, epsilon=epsilon)
    train_run(budget, PRIVACY, max_visit_count=9 if epsilon > 8 else 2)
    start = budget.read_status(changed).spent_share
    train_run(budget, replace(PRIVACY, run_id=1, budget_share=0.2), max_visit_count=2)
    _, spent = train_run(budget, replace(changed, run_id=1, budget_share=0.2))
    assert 0.18 <= (spent - start) / (1 - start) <= 0.2 + 1e-9


def test_first_run_takes_its_share_of_what_another_consortium_left(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    (notes := tmp_path / "notes").mkdir()
    first, second = (enrol_site(tmp_path / name, notes) for name in ("first", "second"))
    witness_enrolments(first, second)
    _, start = train_run(first, replace(PRIVACY, budget_share=0.6))
    count, spent = train_run(second, replace(PRIVACY, budget_share=0.5))
    assert count >= PRIVACY.planned_visit_count
    assert 0.45 <= (spent - start) / (1 - start) <= 0.5 + 1e-9
    assert train_run(first, replace(PRIVACY, budget_share=0.6))[0] == 0


def enter_consortium(budget, genesis_hash):
    exchange = BudgetExchange(budget, Continuity.REBOOTED, None, time.time())
    return exchange.exchange_spending(ExchangeRequest(Reading(None), PRIVACY, genesis_hash), True)


@pytest.mark.parametrize("share", [0.5, 1.0])
def test_budget_file_goes_on_in_a_new_consortium(tmp_path, share):
    budget, privacy = PrivacyBudget(tmp_path / "budget.db"), replace(PRIVACY, budget_share=share)
    enter_consortium(budget, b"first")
    first_count, start = train_run(budget, PRIVACY, max_visit_count=8)
    assert enter_consortium(budget, b"second").data_position == 0
    second_count, _ = train_run(budget, privacy, max_visit_count=2, position=0)
    assert enter_consortium(budget, b"second").data_position == 2
    count, spent = train_run(budget, privacy, position=2)
    assert budget.files.read_history().visit_count == first_count + second_count + count
    assert 0.9 * share <= (spent - start) / (1 - start) <= share + 1e-9


def test_first_run_keeps_its_share_if_an_inherited_budget_file_is_lost(tmp_path):
    budget, privacy = PrivacyBudget(tmp_path / "budget.db"), replace(PRIVACY, budget_share=0.5)
    enter_consortium(budget, b"first")
    train_run(budget, PRIVACY, max_visit_count=8)
    result = enter_consortium(budget, b"second")
    reading = Reading(result.forecast.spent, share_start=result.share_start)
    expected = budget.get_run_budget("training", privacy).end_share
    budget.path.unlink()
    exchange = BudgetExchange(budget, Continuity.REBOOTED, None, time.time())
    exchange.exchange_spending(ExchangeRequest(reading, privacy, b"second"), True)
    assert budget.get_run_budget("training", privacy).end_share == pytest.approx(expected)

"""A site keeps its budget files, and enrols in another consortium with a new state directory."""

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Guarantee, Spending
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.node.budget_consortium import STEP

PRIVACY = PrivacySettings(enabled=True)
GUARANTEE = Guarantee(True, PRIVACY.epsilon, PRIVACY.delta)
REQUEST = ExchangeRequest(
    Spending(),
    PRIVACY,
    genesis_hash=b"second",
    generation=0,
    is_caught_up=True,
    has_rejoined=True,
    is_confirmed=True,
    has_all_replies=False,
)


@pytest.fixture
def budget(tmp_path):
    budget = PrivacyBudget(tmp_path / "budget")
    request = REQUEST._replace(known=Spending(guarantee=GUARANTEE), genesis_hash=b"first")
    BudgetExchange(budget, Continuity.REBOOTED, None).exchange_spending(request, True)
    budget.charge_release(STEP, PRIVACY)
    return budget


@pytest.fixture
def exchange(budget):
    return BudgetExchange(budget, Continuity.REBOOTED, RestoreEvidence.UNUSED_STATE)


@pytest.mark.parametrize("has_all_replies", [False, True])
def test_site_waits_for_every_member_or_a_declaration(budget, exchange, has_all_replies):
    expected = budget.read_status(PRIVACY)
    assert "new state directory" in exchange.exchange_spending(REQUEST, True).status.error
    if not has_all_replies:
        budget.declare_spending({"training": 0, "held_out": 0}, PRIVACY)
    request = REQUEST._replace(has_all_replies=has_all_replies)
    assert exchange.exchange_spending(request, True).status == expected


def test_guarantee_of_the_first_consortium_is_announced(exchange):
    assert exchange.exchange_spending(REQUEST, True).changes.guarantee == GUARANTEE

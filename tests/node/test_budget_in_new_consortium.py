"""A site keeps its budget files, and enrols in another consortium with a new state directory."""

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Guarantee, Reading
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.node.budget_consortium import STEP

PRIVACY = PrivacySettings(enabled=True)
GUARANTEE = Guarantee(True, PRIVACY.epsilon, PRIVACY.delta)
REQUEST = ExchangeRequest(Reading(None), PRIVACY, genesis_hash=b"second")


@pytest.fixture
def budget(tmp_path):
    budget = PrivacyBudget(tmp_path / "budget")
    request = REQUEST._replace(guarantee=GUARANTEE, genesis_hash=b"first")
    BudgetExchange(budget, Continuity.REBOOTED, None, 1.0).exchange_spending(request, True)
    budget.charge_release(STEP, PRIVACY)
    return budget


@pytest.fixture
def exchange(budget):
    return BudgetExchange(budget, Continuity.REBOOTED, RestoreEvidence.UNUSED_STATE, 2.0)


def test_site_keeps_its_spending_without_a_declaration(budget, exchange):
    expected, unread = budget.read_status(PRIVACY), REQUEST._replace(reading=None)
    assert "new state directory" in exchange.exchange_spending(unread, True).status.error
    assert exchange.exchange_spending(REQUEST, True).status == expected


def test_guarantee_of_the_first_consortium_is_announced(exchange):
    assert exchange.exchange_spending(REQUEST, True).guarantee == GUARANTEE

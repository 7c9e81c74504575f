"""How much a site reserves beyond its spending. A wrong forecast costs a wait, never privacy.

journal/privacy-reservations.md has the measurements behind the constants.
"""

from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.protocol.reservations import Reservation, compute_bound
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import History, compute_release_cost
from parallax_walk.training.privacy.other_spending import NO_OTHER_SPENDING
from parallax_walk.training.privacy.plan import compute_run_allowance
from parallax_walk.training.privacy.run_budget import compute_run_budget

# A site whose turns are seconds apart reserves this share of its budget, or one visit if more.
MAX_UNUSED_SHARE = 0.01
# A site reserves nothing ahead once it has forfeited the first share of its budget, plus the second
# share of its spending. Further power losses then cost it time instead of budget.
FORFEIT_LIMIT_SHARE, FORFEIT_LIMIT_SLOPE = 0.02, 0.03
# A step is planned for its cost at the filter's order. At the other orders, it is assumed to cost
# up to this multiple of what the last charges suggest.
OTHER_ORDER_FACTOR, RECENT_CHARGE_COUNT = 1.1, 3
# A reservation exceeds the forecast by this factor, so that a slightly higher one still fits.
RESERVATION_MARGIN = 1.02


class Forecast(NamedTuple):
    """Reservations, each without its position in the ledger."""

    spent: Reservation
    # What the next visit needs, and what to request for one visit and for several.
    required: Reservation
    one_visit: Reservation
    several_visits: Reservation


def forecast_spending(history: History, settings: PrivacySettings) -> Forecast:
    accountant = create_filter(settings.epsilon, settings.delta)
    totals = history.compute_totals(accountant.order)
    other_ids = frozenset(history.other_enrolment_ids)
    spent = Reservation(
        totals,
        history.run_id,
        history.visit_count,
        other_enrolment_ids=other_ids,
        cohort=history.cohort,
    )
    if not (visit_share := _estimate_visit_share(history, settings)):
        return Forecast(spent, spent, spent, spent)
    ratios = _estimate_order_ratios(history, totals["training"], accountant.order)

    def add_share(share: float) -> Reservation:
        curve = {
            order: compute_bound(totals["training"], order) + share * accountant.limit * ratio
            for order, ratio in ratios.items()
        }
        return replace(spent, costs=totals | {"training": curve}, unused_share=share)

    one_visit = several_visits = add_share(RESERVATION_MARGIN * visit_share)
    if not history.forfeited_share and one_visit.unused_share < MAX_UNUSED_SHARE:
        several_visits = add_share(MAX_UNUSED_SHARE)
    return Forecast(spent, add_share(visit_share), one_visit, several_visits)


def _estimate_visit_share(history: History, settings: PrivacySettings) -> float:
    """Return the share of the budget to reserve for the next visit, which may be 0."""
    accountant = create_filter(settings.epsilon, settings.delta)
    cost = history.compute_cost("training", accountant)
    max_forfeited_share = FORFEIT_LIMIT_SHARE + FORFEIT_LIMIT_SLOPE * cost / accountant.limit
    if not settings.enabled or history.forfeited_share >= max_forfeited_share:
        return 0.0
    try:
        run = compute_run_budget(history, settings, "training", NO_OTHER_SPENDING)
        allowance = compute_run_allowance(settings, run, cost, 1, history.visit_count)
    except PrivacyBudgetError:
        return 0.0
    share = allowance / accountant.limit
    # A survey costs about one step. It precedes the first visit, and may precede any other.
    return 2 * share if not cost or 2 * share <= MAX_UNUSED_SHARE else share


def _estimate_order_ratios(
    history: History, spent: dict[int, float], own_order: int
) -> dict[int, float]:
    """Return the cost of the next visit at each order of `spent`, relative to `own_order`."""
    mechanisms = [item for _, item in history.charges if item.split == "training"]
    # A survey has another sample rate, so its costs at higher orders do not predict a step's.
    has_only_survey = len(mechanisms) == 1 and not history.visit_count
    if not any(spent.values()) or max(spent) <= own_order or has_only_survey:
        # A divergence does not fall as the order rises.
        return dict.fromkeys((min(order, own_order) for order in spent), 1.0)
    curves = [
        {order: compute_release_cost(mechanism, order) for order in spent}
        for mechanism in mechanisms[-RECENT_CHARGE_COUNT:]
    ] or [spent]
    ratios = {
        order: OTHER_ORDER_FACTOR * max(curve[order] / curve[own_order] for curve in curves)
        for order in spent
    }
    return {key: ratio if key > own_order else min(1.0, ratio) for key, ratio in ratios.items()}

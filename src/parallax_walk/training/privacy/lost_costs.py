"""Converts between a site's budget history and the spending that the consortium stores for it."""

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.protocol.spending import Account, Spending
from parallax_walk.training.privacy.accountant import RenyiFilter, create_filter
from parallax_walk.training.privacy.history import History

# A smaller difference is an error of rounding between two sums of the same costs.
_COST_TOLERANCE = 1e-12


def describe_spending(
    history: History, known: Spending, boot_id: int, settings: PrivacySettings
) -> Spending:
    """Return the counters of process `boot_id` with which `known` covers all of `history`."""
    accountant, totals = create_filter(settings.epsilon, settings.delta), known.compute_totals()
    costs, data_position = {}, history.data_position
    for split in SPLITS:
        account, cost = Account(accountant.order, split), history.compute_cost(split, accountant)
        if cost > accountant.limit:
            # Epsilon was lowered, and the split has made no release at this order since.
            data_position = 0
        elif (increase := cost - totals.get(account, 0.0)) > _COST_TOLERANCE:
            costs[boot_id, account] = known.costs.get((boot_id, account), 0.0) + increase
    return Spending(data_position, costs)


def restore_costs(history: History, known: Spending, included: Spending | None = None) -> bool:
    """Declare in `history` what it lacks of `known`, and return whether it lacked a cost.

    If `included` is given, `history` lacks at least the difference between the two.
    """
    included_totals, missing_costs = (included or known).compute_totals(), {}
    for account, total in known.compute_totals().items():
        # With a limit of 0, a declaration at a lower order offsets nothing.
        recorded = history.compute_cost(account.split, RenyiFilter(account.order, 0.0, 0.0))
        if (cost := total - min(recorded, included_totals.get(account, 0.0))) > _COST_TOLERANCE:
            missing_costs[account] = cost
    declared_costs = dict.fromkeys(SPLITS, 0.0)
    for (order, split), total in sorted(missing_costs.items(), reverse=True):
        # A higher order's declaration counts at this one too, but is no longer the whole cost.
        cost = max(_COST_TOLERANCE, total - declared_costs[split])
        history.declare_cost(split, order, cost)
        declared_costs[split] += cost
    history.data_position = max(history.data_position, known.data_position)
    return bool(missing_costs)

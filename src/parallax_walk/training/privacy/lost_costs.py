"""Converts between a site's budget history and the spending that the consortium stores for it."""

import math

from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.protocol.spending import RunCost, Spending
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import History, compute_release_cost

# At the default delta, these give the exact cost for every epsilon from 2 up. The last one is the
# order of the strictest settings.
_ANNOUNCED_ORDERS = (*range(2, 13), 16, 24, 32, 48, 64, 91)


def describe_spending(
    history: History, known: Spending, settings: PrivacySettings, generation: int = 0
) -> Spending:
    """Return what `known` lacks of `history`, including its exact cost under `settings`."""
    own_order, runs = create_filter(settings.epsilon, settings.delta).order, {}
    for key, release_count in history.count_releases().items():
        run = known.runs.get(key)
        if run is not None and run.release_count >= release_count and own_order in run.costs:
            continue
        charges = [
            (mechanism, count)
            for (run_id, mechanism), count in history.charges.items()
            if (run_id, mechanism.split) == key
        ]
        costs = {
            order: math.fsum(count * compute_release_cost(item, order) for item, count in charges)
            for order in {*_ANNOUNCED_ORDERS, own_order, *(run.costs if run else ())}
        }
        runs[key] = RunCost(release_count, costs)
    spending = replace(history.spending, generation=generation)
    return known.select_changes(spending.merge_copy(Spending(runs=runs)))


def restore_costs(history: History, known: Spending) -> bool:
    """Add to `history` what it lacks of `known`, and return whether it lacked a cost."""
    release_counts = history.count_releases()
    runs = {key: run for key, run in known.runs.items() if run.release_count > release_counts[key]}
    previous = history.spending
    changes = previous.select_changes(replace(known, runs=runs, generation=0))
    history.spending = previous.merge_copy(changes)
    lost_run_ids = [run_id for run_id, _ in changes.declarations] + [
        key[0]
        for key, run in changes.runs.items()
        if key not in previous.runs or run.release_count > previous.runs[key].release_count
    ]
    if changes.costs and history.compute_missing_legacy_costs():
        lost_run_ids.append(0)
    # A declaration accounts for earlier runs only. A later one shows that it came from a backup.
    if any(run_id >= history.declared_run_id for run_id in lost_run_ids):
        history.verified_run_id = max(history.verified_run_id, history.declared_run_id)
        history.expired_waiver_count = history.waiver_count
        history.restored_run_id = history.start_run()
    return bool(lost_run_ids)

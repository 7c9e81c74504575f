"""Converts between a site's budget history and the spending that the consortium stores for it."""

from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.spending import RunKey, Spending
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import History

# At the default delta, these give the exact cost for every epsilon from 2 up. The last one is the
# order of the strictest settings.
_ANNOUNCED_ORDERS = (*range(2, 13), 16, 24, 32, 48, 64, 91)


def describe_spending(
    history: History, known: Spending, settings: PrivacySettings, generation: int = 0
) -> Spending:
    """Return what `known` lacks of `history`, including its exact cost under `settings`."""
    own_order, runs = create_filter(settings.epsilon, settings.delta).order, {}
    combined_runs = known.select_combined_runs()
    for key, release_count in history.count_releases().items():
        run = known.runs.get(key)
        if run is not None and run.release_count >= release_count and own_order in run.costs:
            continue
        if not any(
            split == key[1] and first_id <= key[0] <= combined.last_run_id
            for (first_id, split), combined in combined_runs.items()
        ):
            orders = {*_ANNOUNCED_ORDERS, own_order, *(run.costs if run else ())}
            runs[key] = history.sum_charges(key, 0, orders)
    for key, run in combined_runs.items():
        recorded = history.sum_charges(key, run.last_run_id, {own_order, *run.costs})
        if history.has_charges(key, run):
            runs[key] = recorded
        elif recorded.release_count > run.release_count:
            costs = {order: max(cost, recorded.costs[order]) for order, cost in run.costs.items()}
            runs[key] = replace(recorded, costs=costs)
    spending = replace(history.spending, generation=generation)
    return known.select_changes(spending.merge_copy(Spending(runs=runs)))


def find_combinable_runs(history: History, known: Spending) -> dict[RunKey, int]:
    """Return the last run id, by first key, of each split's ended runs, if it has several.

    They follow the last declaration, which bounds only earlier runs, and the last restored cost.
    """
    ranges: dict[RunKey, int] = {}
    declared_id = max((run_id for run_id, _ in history.declared_costs), default=0)
    for split in SPLITS:
        restored_id = max(_get_last_run_ids(history.spending, split).values(), default=0)
        last_ids = {
            first_id: last_id
            for first_id, last_id in _get_last_run_ids(known, split).items()
            if first_id > restored_id and first_id >= declared_id and last_id < history.run_id
        }
        if len(last_ids) > 1:
            ranges[min(last_ids), split] = max(last_ids.values())
    return ranges


def combine_runs(history: History, known: Spending, settings: PrivacySettings) -> Spending:
    """`known` must have every member's entry, and `restore_costs` must have been applied to it."""
    orders = {create_filter(settings.epsilon, settings.delta).order}
    orders.update(*(run.costs for run in known.runs.values()))
    ranges = find_combinable_runs(history, known).items()
    return Spending(runs={key: history.sum_charges(key, last, orders) for key, last in ranges})


def restore_costs(history: History, known: Spending) -> bool:
    """Add to `history` what it lacks of `known`, and return whether it lacked a cost."""
    runs = {
        key: run
        for key, run in known.runs.items()
        if run.last_run_id >= max(1, history.run_id) or not history.has_charges(key, run)
    }
    previous = history.spending
    changes = previous.select_changes(replace(known, runs=runs, generation=0))
    history.spending = previous.merge_copy(changes)
    lost_run_ids = [run_id for run_id, _ in changes.declarations] + [
        max(key[0], run.last_run_id)
        for key, run in changes.runs.items()
        if key not in previous.runs or run.revision > previous.runs[key].revision
    ]
    if changes.costs and history.compute_missing_legacy_costs():
        lost_run_ids.append(0)
    # A declaration accounts for earlier runs only. A later one shows that it came from a backup.
    if any(run_id >= history.declared_run_id for run_id in lost_run_ids):
        history.verified_run_id = max(history.verified_run_id, history.declared_run_id)
        history.expired_waiver_count = history.waiver_count
        history.restored_run_id = history.start_run()
    return bool(lost_run_ids)


def _get_last_run_ids(spending: Spending, split: Split) -> dict[int, int]:
    """Return the last run id of each entry of `split`, by its first."""
    runs = spending.runs.items()
    return {key[0]: max(key[0], run.last_run_id) for key, run in runs if key[1] == split}

"""The part of a site's budget that the current run may spend. See docs/runs.md.

It only lowers what a site spends. The limit that protects the patients does not depend on it.
"""

from typing import NamedTuple

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.notes.corpus import Split
from parallax_walk.protocol.reservations import ShareStart
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import History, OwnRunStart, convert_to_bounds
from parallax_walk.training.privacy.other_spending import OtherSpending


class RunBudget(NamedTuple):
    """A range of spent shares, and the site's private visits before the run."""

    start_share: float = 0.0
    end_share: float = 1.0
    start_visit_count: int = 0

    def create_error(self) -> PrivacyBudgetError:
        return PrivacyBudgetError(
            f"this run's share of the privacy budget is spent, which ends at {self.end_share:.1%}; "
            "the authority can raise training.privacy.budget_share, or start another run. New "
            "patients wait for that too, unless they are four times the current cohort"
        )


WHOLE_BUDGET = RunBudget()


def compute_run_budget(
    history: History, settings: PrivacySettings, split: Split, others: OtherSpending
) -> RunBudget:
    """Return the share of what neither earlier runs nor the other enrolments have spent.

    A later run without a start in `history` starts now.
    """
    if not settings.run_id and settings.budget_share == 1:
        return WHOLE_BUDGET
    accountant, key = create_filter(settings.epsilon, settings.delta), (settings.run_id, split)

    def compute_share(item: History) -> float:
        return min(1.0, others.add_history(item, split, accountant) / accountant.limit)

    share = start_share = compute_share(history)
    visit_count = history.committed_visit_count + others.visit_count
    if start := history.own_run_starts.get(key):
        bounds = convert_to_bounds({split: dict(start.costs)}, 0)
        start_share = compute_share(History(bounds=bounds))
        visit_count = start.visit_count + others.visit_count
    elif not settings.run_id:
        start_share, visit_count = compute_share(History()), others.visit_count
    elif key in history.run_starts:
        start_share, visit_count = history.run_starts[key]
    start_share = min(start_share, share)
    return RunBudget(start_share, 1 - (1 - settings.budget_share) * (1 - start_share), visit_count)


def record_run_start(
    history: History, settings: PrivacySettings, split: Split, others: OtherSpending
) -> RunBudget:
    """Return `compute_run_budget`, and store the start of a later run."""
    run, key = compute_run_budget(history, settings, split, others), (settings.run_id, split)
    if settings.run_id and key not in history.own_run_starts:
        accountant = create_filter(settings.epsilon, settings.delta)
        # After release 0.6.0 has stored the start, only a part of the own cost precedes it.
        own_cost = history.compute_cost(split, accountant)
        start_cost = run.start_share * accountant.limit - others.costs[split]
        scale = min(1.0, max(0.0, start_cost) / own_cost) if own_cost else 1.0
        curve = history.compute_totals(accountant.order)[split]
        history.own_run_starts[key] = OwnRunStart(
            max(0, run.start_visit_count - others.visit_count),
            tuple((order, scale * cost) for order, cost in curve.items()),
        )
        history.run_starts.setdefault(key, (run.start_share, run.start_visit_count))
    return run


def create_share_start(history: History, settings: PrivacySettings) -> ShareStart | None:
    """Return what the other sites keep of the current run's start."""
    if (training := history.own_run_starts.get((settings.run_id, "training"))) is None:
        return None
    starts = history.own_run_starts.items()
    costs = [(split, start.costs) for (run_id, split), start in starts if run_id == settings.run_id]
    return ShareStart(
        history.run_id,
        history.cohort.number,
        training.visit_count,
        settings.run_id,
        tuple(sorted(costs, reverse=True)),
    )


def restore_share_start(history: History, start: ShareStart | None, replaces_own: bool) -> None:
    """Without `replaces_own`, a start that the files have stays."""
    if start is None or start.cohort_number != history.cohort.number:
        return
    for split, curve in start.costs:
        if replaces_own or (start.run_id, split) not in history.own_run_starts:
            history.own_run_starts[start.run_id, split] = OwnRunStart(start.visit_count, curve)


def record_new_consortium(history: History, settings: PrivacySettings) -> None:
    """Start the token's positions and the first run at what earlier consortia have left."""
    history.position_offset = max(history.data_position, history.token_position)
    history.record_token_position(0)
    totals = history.compute_totals(create_filter(settings.epsilon, settings.delta).order)
    for split, curve in totals.items():
        history.own_run_starts[0, split] = OwnRunStart(history.visit_count, tuple(curve.items()))

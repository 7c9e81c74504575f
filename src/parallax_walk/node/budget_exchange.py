"""One comparison of a site's budget files with what the consortium knows. It blocks on files."""

from typing import NamedTuple

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.versions.planning import MAX_BUDGET_SHARE
from parallax_walk.errors import StorageError
from parallax_walk.evaluation.private_release import TRAINING_BUDGET_SHARE
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Spending
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.history import History
from parallax_walk.training.privacy.lost_costs import describe_spending, restore_costs
from parallax_walk.training.privacy.plan import get_spent_share


class ExchangeRequest(NamedTuple):
    known: Spending
    settings: PrivacySettings
    generation: int
    is_caught_up: bool
    has_rejoined: bool
    # Whether every member has been reachable, or has answered a request, since the node started.
    has_reached_all: bool
    has_all_replies: bool


class ExchangeResult(NamedTuple):
    status: BudgetStatus
    # What the consortium lacks.
    changes: Spending
    has_restored_costs: bool
    has_missing_steps: bool
    is_restored: bool
    needs_declaration: bool
    # The splits of which only the reserve for releases that absent members may know of is left.
    reserved_splits: tuple[Split, ...]
    # If this is set, the other fields describe a history that could not be stored.
    write_error: str | None


class BudgetExchange:
    """`continuity` is that of the state directory. Use an instance in one thread at a time."""

    def __init__(
        self, budget: PrivacyBudget, continuity: Continuity, evidence: RestoreEvidence | None
    ) -> None:
        self._evidence = evidence
        self._budget = budget
        self._continuity = continuity
        self._has_started = False
        self._key: object = None
        self._result: ExchangeResult | None = None

    def exchange_spending(self, request: ExchangeRequest, tests_writing: bool) -> ExchangeResult:
        """Raise StorageError if a file is unreadable. Unchanged files are not read again."""
        files = self._budget.files
        revisions = files.get_revisions()
        if self._result is not None and not tests_writing and (request, revisions) == self._key:
            return self._result._replace(has_restored_costs=False)
        write_error, has_restored_costs, changes, self._key = None, False, Spending(), None
        try:
            with files.edit_history(tests_writing) as history:
                if not self._has_started:
                    self._start_process(history)
                lacked_costs = restore_costs(history, request.known)
                _verify_history(history, request)
        except StorageError as error:
            write_error, history = str(error), files.read_history()
            restore_costs(history, request.known)
        else:
            self._has_started, has_restored_costs = True, lacked_costs
            changes = describe_spending(history, request.known, request.settings)
            self._key = request._replace(known=request.known.merge_copy(changes)), revisions
        self._result = ExchangeResult(
            self._budget.describe_history(history, request.settings),
            changes,
            has_restored_costs,
            history.missing_step_count > 0,
            history.is_restored,
            _needs_declaration(history, request),
            _list_reserved_splits(history, request.settings),
            write_error,
        )
        return self._result

    def _start_process(self, history: History) -> None:
        """Only the copy in memory, which no backup has, shows that the files have not gone back."""
        has_runtime_copy = self._budget.has_runtime_copy()
        is_restored = self._evidence is RestoreEvidence.LOST_STATE or (
            self._evidence is RestoreEvidence.UNUSED_STATE and history != History()
        )
        if is_restored and not has_runtime_copy:
            history.restored_run_id = history.start_run()
        elif not (
            history.run_id and has_runtime_copy and self._continuity is Continuity.CONTINUOUS
        ):
            history.start_run()


def _verify_history(history: History, request: ExchangeRequest) -> None:
    if not request.is_caught_up:
        return
    # Until a restored site has rejoined, a recovery may still follow.
    if history.is_declared:
        is_complete = request.has_rejoined
    elif history.is_restored:
        is_complete = request.has_rejoined and request.has_all_replies
    else:
        is_complete = request.has_reached_all
    if is_complete and not _needs_declaration(history, request):
        history.verified_run_id = history.run_id
    if not history.is_restored:
        history.spending = history.spending.merge_copy(Spending(generation=request.generation))


def _needs_declaration(history: History, request: ExchangeRequest) -> bool:
    """Return whether every member may have lost a release of this site, as a recovery suggests."""
    uses_privacy = request.settings.enabled or bool(history.charges or history.spending.runs)
    return history.is_restored and uses_privacy and history.spending.generation < request.generation


def _list_reserved_splits(history: History, settings: PrivacySettings) -> tuple[Split, ...]:
    """A restore from a disk image looks like a reboot, unless a member knows of a later release.

    Absent members alone can know of the last survey, visit and report before the site stopped. A
    split is listed if the next release might not fit beside those.
    """
    if history.is_verified:
        return ()
    accountant = create_filter(settings.epsilon, settings.delta)
    filters = {split: history.select_filter(split, accountant) for split in SPLITS}
    costs = history.compute_run_costs("held_out", filters["held_out"])
    verified_cost = sum(cost for run_id, cost in costs.items() if run_id <= history.verified_run_id)
    training_share = get_spent_share(settings.planned_visit_count, visit_count=2)
    training_share += TRAINING_BUDGET_SHARE * MAX_BUDGET_SHARE
    reserves: dict[Split, float] = {
        "training": 2 * training_share * accountant.limit,
        "held_out": (accountant.limit - verified_cost) * MAX_BUDGET_SHARE / (1 - MAX_BUDGET_SHARE),
    }
    return tuple(
        split
        for split, reserve in reserves.items()
        if 0 < filters[split].limit - history.compute_cost(split, filters[split]) < reserve
    )

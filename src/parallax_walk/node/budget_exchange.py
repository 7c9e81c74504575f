"""One comparison of a site's budget files with what the consortium knows. It blocks on files."""

from typing import NamedTuple

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import StorageError
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Spending
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.history import History
from parallax_walk.training.privacy.lost_costs import (
    combine_runs,
    describe_spending,
    find_combinable_runs,
    restore_costs,
)


class ExchangeRequest(NamedTuple):
    known: Spending
    settings: PrivacySettings
    genesis_hash: bytes
    # The step offset of the last lossy recovery, or else its generation, or 0, plus the site's
    # `move_count`. It rises whenever every member may have lost the site's spending.
    generation: int
    is_caught_up: bool
    has_rejoined: bool
    # Whether a quorum of the acceptors has `known` on disk, and `known` has all that it stores.
    is_confirmed: bool
    # Whether every member has answered since the node started.
    has_all_replies: bool
    # Whether the replica has lacked its own state, which a certificate can reveal after the start.
    has_lost_state: bool = False
    # The generation of the newest recovery by a release before 0.5.0, or 0.
    legacy_generation: int = 0
    # Whether a release before 0.5.0 created the state directory, or signed its manifest_file.
    has_legacy_state: bool = False


class ExchangeResult(NamedTuple):
    status: BudgetStatus
    # What the consortium lacks.
    changes: Spending
    has_restored_costs: bool
    has_missing_steps: bool
    needs_declaration: bool
    # Whether a recovery or a new index, and not only the upgrade, may have lost a release.
    has_new_recovery: bool
    # If this is set, `status.error` has the cause and the remedy.
    is_restore_assumed: bool
    needs_all_replies: bool
    has_combinable_runs: bool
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
        revisions = files.get_revisions(), self._budget.shared.read_entries()
        if self._result is not None and not tests_writing and (request, revisions) == self._key:
            return self._result._replace(has_restored_costs=False, changes=Spending())
        write_error, has_restored_costs, changes, self._key = None, False, Spending(), None
        try:
            with files.edit_history(tests_writing) as history:
                is_restored = not self._has_started and self._start_process(history)
                self._budget.check_declaration(history, request.settings, is_restored)
                lacked_costs = restore_costs(history, request.known)
                _verify_history(history, request)
                self._budget.share_spending(history, request.settings)
        except StorageError as error:
            write_error, history = str(error), files.read_history()
            restore_costs(history, request.known)
        else:
            self._has_started, has_restored_costs = True, lacked_costs
            generation = _get_generation(history, request)
            changes = describe_spending(history, request.known, request.settings, generation)
            # Otherwise a member may know of a release that the combined entry would erase.
            if request.has_all_replies and history.run_id == history.verified_run_id:
                changes = changes.merge_copy(combine_runs(history, request.known, request.settings))
            self._key = request._replace(known=request.known.merge_copy(changes)), revisions
        self._result = ExchangeResult(
            self._budget.describe_history(history, request.settings),
            changes,
            has_restored_costs,
            history.missing_step_count > 0,
            _needs_declaration(history, request) and not history.has_rejected_declaration,
            _has_new_recovery(history, request),
            history.is_restore_assumed,
            history.needs_all_replies and not history.has_rejected_declaration,
            bool(find_combinable_runs(history, request.known)),
            write_error,
        )
        return self._result

    def _start_process(self, history: History) -> bool:
        """Return whether the state directory was restored.

        With its copy in memory, a restored site needs only a quorum to show what it lacks.
        """
        has_runtime_copy = self._budget.has_runtime_copy()
        is_restored = self._evidence is RestoreEvidence.LOST_STATE or (
            self._evidence is RestoreEvidence.UNUSED_STATE and history != History()
        )
        if is_restored:
            history.lost_state_run_id = history.start_run()
            if not has_runtime_copy:
                history.restored_run_id = history.run_id
        elif not (
            history.run_id and has_runtime_copy and self._continuity is Continuity.CONTINUOUS
        ):
            history.start_run()
        return is_restored


def _verify_history(history: History, request: ExchangeRequest) -> None:
    if request.has_lost_state:
        history.lost_state_run_id = history.run_id
    if _has_undeclared_upgrade(history, request):
        history.assume_restore()
    if not request.is_caught_up:
        return
    # Files that `site init` has just created look like those of a site that never released.
    # A charge can precede this exchange. Only those of run 0, before release 0.5.0, are evidence.
    is_unused = not history.verified_run_id and all(run_id for run_id, _ in history.charges)
    if _get_generation(history, request) < min(request.legacy_generation, request.generation):
        history.assume_restore()
    elif is_unused and _has_new_recovery(history, request):
        history.restored_run_id = history.run_id
    # The copy in memory is outdated if a backup had it, or if the site ran on another machine.
    has_lost_state = history.lost_state_run_id > history.verified_run_id
    if has_lost_state and _has_new_recovery(history, request):
        history.restored_run_id = history.run_id
    # A reboot can hide a disk image, whose releases no quorum need know after a recovery.
    if not history.is_verified and _has_new_recovery(history, request):
        history.recovered_run_id = history.run_id
    # Until a site has rejoined, a recovery may still follow.
    is_complete = request.has_rejoined and request.is_confirmed
    if history.needs_all_replies:
        is_complete &= request.has_all_replies
    if is_complete and not _needs_declaration(history, request):
        declared = Spending(declarations=history.declared_costs)
        history.spending = history.spending.merge_copy(declared)
        history.verified_run_id = history.run_id
    if history.needs_all_replies or history.has_pending_declaration:
        return
    if request.generation or request.has_rejoined:
        generation = max(_get_generation(history, request), request.generation)
        history.generations[request.genesis_hash] = generation


def _get_generation(history: History, request: ExchangeRequest) -> int:
    """A site that was added after a recovery may have had a membership that it erased."""
    return max(history.generations.get(request.genesis_hash, 0), request.known.generation)


def _has_new_recovery(history: History, request: ExchangeRequest) -> bool:
    """Return whether a recovery since the files were last complete may have lost a release.

    This holds without privacy too: the recovery may have erased every trace of a private period.
    """
    return _get_generation(history, request) < request.generation


def _has_undeclared_upgrade(history: History, request: ExchangeRequest) -> bool:
    """An upgraded site announces a generation, or a run other than 0, only after a declaration."""
    known = request.known
    if known.generation or any(run_id for run_id, _ in (*known.runs, *known.declarations)):
        return False
    return history.has_unverified_upgrade(request.has_legacy_state)


def _needs_declaration(history: History, request: ExchangeRequest) -> bool:
    """Return whether every member may have lost a release of this site."""
    # After a detected restore, the members may know that the site has already declared.
    is_decided = request.is_caught_up or history.is_restore_assumed
    return history.is_restored and (
        _has_new_recovery(history, request)
        or (is_decided and _has_undeclared_upgrade(history, request))
    )

"""One comparison of a site's budget files with its reservation. It blocks on files."""

import contextlib
from typing import NamedTuple

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ParallaxError, StorageError
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import (
    SYNTHETIC_COHORT,
    UNKNOWN_IMPORT_ID,
    FileEvidence,
    Guarantee,
    Reading,
    Reservation,
    ShareStart,
    UnknownCause,
    find_unknown_cause,
    select_stricter,
)
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.cohorts import change_cohort
from parallax_walk.training.privacy.forecast import Forecast, forecast_spending
from parallax_walk.training.privacy.history import (
    COST_TOLERANCE,
    DeclarationState,
    History,
    ReservationUse,
    convert_to_bounds,
)
from parallax_walk.training.privacy.run_budget import (
    create_share_start,
    record_new_consortium,
    restore_share_start,
)


class ExchangeRequest(NamedTuple):
    # None until the site has read its reservation. It omits those that this process requested.
    reading: Reading | None
    settings: PrivacySettings
    genesis_hash: bytes
    # Whether the replica has lacked its own state, which a certificate can reveal after the start.
    has_lost_state: bool = False
    # Whether the site may have run a release before 0.5.0.
    has_legacy_state: bool = False
    # Whether this process will release no further result.
    is_closed: bool = False
    guarantee: Guarantee | None = None
    # The number of this site's committed steps.
    token_position: int = 0
    may_be_unlisted: bool = False
    witnessed_enrolment_ids: frozenset[str] = frozenset()
    # False while the site refuses `settings`, which then must not decide who joins a cohort.
    is_accepted: bool = True


class ExchangeResult(NamedTuple):
    status: BudgetStatus
    # None while the spending is not verified.
    forecast: Forecast | None
    data_position: int
    guarantee: Guarantee | None
    has_restored_costs: bool
    needs_declaration: bool
    # If this is set, the other fields describe a history that could not be stored.
    write_error: str | None
    # Whether the files have releases, and were verified in the request's consortium.
    has_spent_budget: bool
    share_start: ShareStart | None


class BudgetExchange:
    """`continuity` is that of the state directory. Use an instance in one thread at a time."""

    def __init__(
        self,
        budget: PrivacyBudget,
        continuity: Continuity,
        evidence: RestoreEvidence | None,
        start_unix_time: float,
    ) -> None:
        self._evidence = evidence
        self._budget = budget
        self._continuity = continuity
        self._start_unix_time = start_unix_time
        # The last stored history, which restores files that are replaced while the node runs.
        self._history: History | None = None
        self._key: object = None
        self._result: ExchangeResult | None = None

    def exchange_spending(self, request: ExchangeRequest, tests_writing: bool) -> ExchangeResult:
        """Raise StorageError if a file is unreadable. Unchanged files are not read again."""
        files = self._budget.files
        notes_revision = self._budget.cohorts and self._budget.cohorts.read_revision()
        key = request, files.get_revisions(), self._budget.shared.read_entries(), notes_revision
        if self._result is not None and not tests_writing and key == self._key:
            return self._result._replace(has_restored_costs=False)
        write_error, has_restored_costs, self._key = None, False, None
        try:
            with files.edit_history(tests_writing) as history:
                lacked_costs = self._update_history(history, request)
                self._budget.mark_synthetic_costs(history)
                is_in_force = request.settings.enabled and request.is_accepted
                if is_in_force and request.reading and not request.is_closed:
                    # The trainer reports notes that cannot be read.
                    with contextlib.suppress(ParallaxError, OSError):
                        self._budget.advance_cohort(history, request.settings)
                self._budget.share_spending(
                    history, request.settings, request.witnessed_enrolment_ids
                )
        except StorageError as error:
            write_error, history = str(error), files.read_history()
        else:
            self._history, self._key, has_restored_costs = history, key, lacked_costs
        status = self._budget.describe_history(history, request.settings)
        is_verified = request.reading is not None and history.is_verified and not write_error
        # After a detected restore, the members may know that the site has already declared.
        is_decided = request.reading is not None or not history.is_restored
        self._result = ExchangeResult(
            status,
            forecast_spending(history, request.settings) if is_verified else None,
            history.charged_position,
            history.guarantee,
            has_restored_costs,
            history.is_incomplete
            or (is_decided and history.unknown_cause > UnknownCause.MISSING_TABLES)
            or history.declaration.state is DeclarationState.REJECTED,
            write_error,
            request.genesis_hash in history.step_offsets
            and bool(history.has_costs or history.cohort.number),
            create_share_start(history, request.settings),
        )
        return self._result

    def _update_history(self, history: History, request: ExchangeRequest) -> bool:
        """Return whether `history` lacked a cost."""
        previous_cost, is_restored = _sum_costs(history, request.settings), False
        previous_cohort = history.cohort
        if self._history is None:
            is_restored = self._start_process(history)
        else:
            history.merge_copy(self._history)
            history.add_bounds({})
        history.guarantee = select_stricter(history.guarantee, request.guarantee)
        if request.has_lost_state:
            history.restored_run_id = history.run_id
        self._budget.check_declaration(history, request.settings, is_restored)
        if request.reading is not None:
            if request.reading.reservation is not None:
                self._count_reservation(history, request.reading.reservation, request.settings)
            _verify_history(history, request.reading, request)
        elif history.has_unrecorded_period(request.has_legacy_state):
            history.unverified_run = history.run_id, UnknownCause.UNRECORDED_PERIOD
        if request.is_closed:
            _close_run(history)
        cost = _sum_costs(history, request.settings)
        return history.cohort != previous_cohort or cost > (1 + COST_TOLERANCE) * previous_cost

    def _start_process(self, history: History) -> bool:
        """Start a run, and return whether the state directory was restored."""
        is_restored = self._evidence is RestoreEvidence.LOST_STATE or (
            self._evidence is RestoreEvidence.UNUSED_STATE and history != History()
        )
        is_continuous = (
            history.run_id > 0
            and history.is_verified
            and not is_restored
            and self._continuity is Continuity.CONTINUOUS
            and self._budget.has_runtime_copy()
        )
        if is_continuous:
            _close_run(history)
        run_id = history.start_run(self._start_unix_time)
        if is_continuous:
            history.verified_run_id = run_id
        if is_restored:
            history.restored_run_id = run_id
        return is_restored

    def _count_reservation(
        self, history: History, reservation: Reservation, settings: PrivacySettings
    ) -> None:
        """Count all of `reservation` as spent, unless the files show its use."""
        run_id, use = reservation.run_id, history.reservation_use
        history.add_enrolments(reservation.other_enrolment_ids)
        if run_id >= history.declaration.run_id:
            # The declaration came from a backup, and says nothing about the runs after it.
            history.declaration = history.declaration._replace(state=DeclarationState.FINAL)
        if run_id >= history.run_id:
            history.start_run(self._start_unix_time, run_id)
        is_closed = use.is_closed and run_id == use.run_id
        if reservation.cohort == SYNTHETIC_COHORT and self._budget.cohorts is not None:
            return
        has_costs = any(any(curve.values()) for curve in reservation.costs.values())
        is_retired = not history.merge_cohort(reservation.cohort, has_costs)
        if is_retired or (reservation.serial and (is_closed or run_id == use.counted_run_id)):
            return
        accountant = create_filter(settings.epsilon, settings.delta)
        previous_cost = history.compute_cost("training", accountant)
        history.add_bounds(convert_to_bounds(reservation.costs, run_id))
        increase = (history.compute_cost("training", accountant) - previous_cost) / accountant.limit
        history.forfeited_share += max(0.0, min(increase, reservation.unused_share))
        history.visit_count = max(history.visit_count, reservation.visit_count)


def _verify_history(history: History, reading: Reading, request: ExchangeRequest) -> None:
    if history.declaration.state is DeclarationState.REJECTED:
        return
    step_offset = history.step_offsets.get(request.genesis_hash, 0)
    reservation = reading.reservation
    # Without a reservation to cover them, the token's uncharged steps show that the files are old.
    is_covered = reservation is not None and not reservation.is_lower_bound
    lacks_steps = not is_covered and request.token_position > history.data_position
    if lacks_steps and history.has_unrecorded_period(has_legacy_state=False):
        history.incomplete_run_id = history.run_id
    if history.has_pending_declaration:
        history.add_bounds(dict(history.declaration.bounds))
        if history.declaration.has_spending:
            # The lost releases may have sampled patients whom the notes no longer have.
            history.merge_cohort(change_cohort(history.cohort, UNKNOWN_IMPORT_ID))
        history.declaration = history.declaration._replace(state=DeclarationState.FINAL)
        if history.is_incomplete and not history.declaration.bounds:
            return
    else:
        has_lost_run = reservation is not None and reservation.run_id > history.verified_run_id
        evidence = FileEvidence(
            history.is_verified,
            step_offset,
            history.verified_run_id > 0,
            history.is_restored or has_lost_run,
            history.has_unrecorded_period(request.has_legacy_state),
            request.may_be_unlisted,
        )
        if (cause := find_unknown_cause(evidence, reading)) or history.is_incomplete:
            history.unverified_run = history.run_id, cause
            return
    history.verified_run_id = history.run_id
    is_new = request.genesis_hash not in history.step_offsets
    if history.step_offsets and is_new:
        record_new_consortium(history, request.settings)
    restore_share_start(history, reading.share_start, replaces_own=is_new)
    history.step_offsets[request.genesis_hash] = max(step_offset, reading.step_offset)
    if history.reservation_use.run_id != history.run_id:
        counted_run_id = reading.reservation.run_id if reading.reservation else -1
        history.reservation_use = ReservationUse(history.run_id, counted_run_id)


def _sum_costs(history: History, settings: PrivacySettings) -> float:
    accountant = create_filter(settings.epsilon, settings.delta)
    return sum(history.compute_cost(split, accountant) for split in SPLITS)


def _close_run(history: History) -> None:
    """Record that the files have every release of their run."""
    if history.reservation_use.run_id == history.run_id:
        history.reservation_use = history.reservation_use._replace(is_closed=True)

"""Keeps a site's reservation at or above its budget files, and holds back results beyond it.

A copy can be on a network share that hangs, so the event loop touches no file.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine import events, timeouts
from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ParallaxError, StorageError, WorkerError
from parallax_walk.migrations.spending import may_be_unlisted, may_have_unrecorded_period
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest, ExchangeResult
from parallax_walk.node.budget_lead import select_reservation
from parallax_walk.node.consent import Consent
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservations import Reading, covers_costs
from parallax_walk.storage.layout import (
    ACCEPTOR_KEY,
    LEGACY_STATE_KEY,
    PENDING_RESTORE_KEY,
    RestoreEvidence,
    has_legacy_state,
)
from parallax_walk.storage.store import Store
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.walk.state import decode_walk_state, get_data_position

POLL_INTERVAL_S, EXCHANGE_TIMEOUT_S, CONFIRMATION_TIMEOUT_S = 1.0, 20.0, 60.0
# A rejoined site leaves the route if its copy of the reservations stays incomplete for this long.
READING_TIMEOUT_S = 5.0
_OUTDATED_FILE_MESSAGE = "the result was charged to an outdated privacy budget file"
_UNCONFIRMED_MESSAGE = "no majority of the members has witnessed this site's privacy reservation"
_UNREAD_MESSAGE = (
    "the spent privacy budget is unknown: no neighbor has a complete copy of the privacy "
    "reservations, so the site neither trains nor reports; start the absent members"
)

ReleaseCallback = Callable[[ParallaxError | None], None]
JobRunner = Callable[
    [Callable[[], ExchangeResult], Callable[[ExchangeResult | ParallaxError], None]], None
]


class BudgetBackup:
    """`run_job(function, callback)` runs a blocking function off the event loop.

    Create it before `site` starts, whose first write replaces the evidence of a restore.
    `consent` gets the guarantee in the files before any result may be charged to them.
    """

    def __init__(
        self,
        budget: PrivacyBudget,
        site: SiteEngine,
        run_job: JobRunner,
        has_legacy_manifest: bool = False,
        consent: Consent | None = None,
    ) -> None:
        self._consent = consent
        if consent is not None:
            consent.budget_read_error = f"{budget.path} or a copy has not responded yet"
        self._budget = budget
        self._site = site
        self._context = site.context
        self._replica = site.replica
        self._reservations = site.reservations
        self._run_job = run_job
        store = site.context.host.disk.store
        self._pending_restore = _detect_restore(store)
        if self._pending_restore:
            self._replica.writer.set_value(PENDING_RESTORE_KEY, self._pending_restore.value)
        self._has_legacy_state = bool(store.read_value(LEGACY_STATE_KEY))
        # After a restore of its enrolment, only manifest_file shows that the site may have run.
        is_lost = self._pending_restore is RestoreEvidence.LOST_STATE
        if (
            has_legacy_manifest
            or has_legacy_state(store.read_value)
            or may_have_unrecorded_period(self.manifest, is_lost)
        ):
            self._has_legacy_state = True
            self._replica.writer.set_value(LEGACY_STATE_KEY, b"1")
        self._exchange = BudgetExchange(
            budget, store.continuity, self._pending_restore, site.context.host.clock.get_unix_time()
        )
        self._result: ExchangeResult | None = None
        self.storage_error: str | None = None
        # How often this process has written lost releases to the files.
        self.restore_count = 0
        # Called after lost releases were written to the files, their error has ended, or the
        # eligible patients have changed.
        self.on_restore: Callable[[], None] = lambda: None
        self._tests_writing = True
        # The start of the running exchange, and the callbacks of it and of the next one.
        self._started_at: float | None = None
        self._running_callbacks: list[Callable[[], None]] = []
        self._queued_callbacks: list[Callable[[], None]] = []
        self._is_exchange_requested = False
        # The reservation as it was before the first request of this process.
        self._reading: Reading | None = None
        self._has_requested = self._is_closed = False
        # Whether a visit may have been charged, and has not passed on its result.
        self.is_visit_running = False
        self._reading_deadline = math.inf
        self._awaited_splits: list[Sequence[Split]] = []
        self._waiting_visit: tuple[int, Callable[[], None]] | None = None
        # The inputs of the last decision on a reservation.
        self._planned_key: object = None
        self._has_lost_state = self._replica.state.identity.has_lost_state
        self._replica.add_commit_listener(lambda records: self._record_lost_state())
        self._reservations.poll_listeners.append(self._poll_reservation)
        self._poll_files()

    @property
    def manifest(self) -> Manifest:
        """The current manifest, whose limit applies to the next charge."""
        return self._context.manifest

    @property
    def is_verified(self) -> bool:
        """Whether the files account for every release of the site's earlier processes."""
        return self._result is not None and self._result.forecast is not None

    @property
    def is_awaiting_replies(self) -> bool:
        """Whether the members' replies can still verify the spending, without an operator."""
        if self.storage_error or self.is_verified or not self.manifest.training.privacy.enabled:
            return False
        return self._result is None or not self._result.needs_declaration

    @property
    def awaits_result(self) -> bool:
        """Whether a stop should wait for a charged visit.

        The holder commits the result of its visit, and the next process that of an early one.
        """
        context = self._context
        if self._site.has_committable_private_visit:
            return True
        if self._is_closed or not (self.is_visit_running and context.has_early_visit):
            return False
        return not self._reservations.is_result_waiting or context.can_witness(self._replica.anchor)

    @property
    def result_timeout_s(self) -> float:
        """The longest time for which `awaits_result` delays a stop."""
        return self.manifest.walk.visit_deadline_s + timeouts.VISIT_MARGIN_S

    def get_status(self) -> BudgetStatus | None:
        """Return the status as of the last exchange, or None without privacy or an exchange."""
        settings = self._context.manifest.training.privacy
        if not settings.enabled:
            return None
        error = self.get_refusal()
        if self._result is not None:
            return replace(self._result.status, error=error)
        return BudgetStatus(None, None, None, settings.epsilon, error) if error else None

    def get_refusal(self) -> str | None:
        """Return why no result may be charged or leave the site."""
        if not self._context.manifest.training.privacy.enabled:
            return None
        if self.storage_error is not None or (result := self._result) is None:
            return self.storage_error
        if self._reading is None and self._context.get_time() > self._reading_deadline:
            remedy = " or, if every site says this, run `parallax recover --force`"
            return _UNREAD_MESSAGE + (remedy if self._reservations.stored.explain_gap() else "")
        return result.status.error

    def request_exchange(self, callback: Callable[[], None] | None = None) -> None:
        """Call `callback` after an exchange that starts from now on, or after its timeout."""
        self._is_exchange_requested = True
        if callback is not None:
            self._queued_callbacks.append(callback)
        if self._started_at is None:
            self._start_exchange()

    def call_when_chargeable(self, data_position: int, callback: Callable[[], None]) -> None:
        """Call `callback` once a visit at `data_position` may be charged, or there is a refusal.

        This replaces an earlier callback that is still waiting.
        """
        self._waiting_visit = data_position, callback
        self._start_waiting_visit()

    def request_write_test(self) -> None:
        """Call this after a worker's failure, which an unwritable file may have caused."""
        self._tests_writing = True

    def announce_spending(
        self, restore_count: int, callback: ReleaseCallback, splits: Sequence[Split] = SPLITS
    ) -> None:
        """A charged result may be sent once `callback` gets None, and must be dropped otherwise.

        None means that a witnessed reservation covers all that the files have in `splits`.
        `restore_count` is the value from before the charge, whose check ignored any later restore.
        """
        deadline = self._context.get_time() + CONFIRMATION_TIMEOUT_S
        self.request_exchange(
            partial(self._check_release, restore_count, deadline, callback, splits)
        )

    def _check_release(
        self,
        restore_count: int,
        deadline: float,
        callback: ReleaseCallback,
        splits: Sequence[Split],
    ) -> None:
        if self.storage_error is not None:
            callback(StorageError(self.storage_error))
        elif restore_count != self.restore_count:
            callback(WorkerError(_OUTDATED_FILE_MESSAGE))
        elif refusal := self.get_refusal():
            callback(WorkerError(refusal))
        elif self._is_spending_reserved(splits):
            callback(None)
        elif self._context.get_time() > deadline:
            callback(WorkerError(_UNCONFIRMED_MESSAGE))
        else:
            self._record_wait(splits)
            check_again = partial(self._check_release, restore_count, deadline, callback, splits)
            self._queued_callbacks.append(check_again)

    def _start_waiting_visit(self) -> None:
        if self._waiting_visit is None:
            return
        (position, callback), result = self._waiting_visit, self._result
        if not self.get_refusal():
            # A running exchange may hang on a file, which the worker must not meet.
            if result is None or result.forecast is None or self._started_at is not None:
                return
            # Otherwise a stall of the witness rounds would cost one dropped visit after another.
            if result.data_position > position and not self._is_spending_reserved(["training"]):
                self._record_wait(["training"])
                return
        self._waiting_visit = None
        callback()

    def _record_wait(self, splits: Sequence[Split]) -> None:
        """This holds until the end of the next exchange, at which each wait is checked again."""
        self._awaited_splits.append(splits)
        self._reservations.is_result_waiting = True
        self._context.request_poll()

    def _is_spending_reserved(self, splits: Sequence[Split]) -> bool:
        if self._is_closed or self._result is None or self._result.forecast is None:
            return False
        spent, permit = self._result.forecast.spent, self._reservations.permit
        return spent.other_enrolment_ids <= permit.witnessed_enrolment_ids and (
            permit.allows_release({split: spent.costs[split] for split in splits}, spent.cohort)
        )

    def _record_lost_state(self) -> None:
        """The replica clears its flag when it rejoins, which can precede the next exchange."""
        if self._replica.state.identity.has_lost_state and not self._has_lost_state:
            self._has_lost_state = True
            self._reservations.stored.record_lost_state()

    def _poll_reservation(self) -> None:
        reading = self._read_reservation()
        is_closed = self._context.is_draining and not self.awaits_result
        if (reading, is_closed) != (self._reading, self._is_closed):
            self._reading, self._is_closed = reading, is_closed
            self.request_exchange()
        elif self._started_at is None and any(
            map(self._is_spending_reserved, self._awaited_splits)
        ):
            self.request_exchange()
        self._renew_reservation()

    def _read_reservation(self) -> Reading | None:
        if self._has_requested:
            return Reading(None, self._replica.witnessed.anchor.step_offset)
        if self._replica.has_rejoined:
            deadline = self._context.get_time() + READING_TIMEOUT_S
            self._reading_deadline = min(self._reading_deadline, deadline)
        # A declaration is checked against the limit of the newest manifest.
        if self.manifest.serial < self._replica.anchor.manifest_serial:
            return self._reading
        return self._reservations.read_reservation() or self._reading

    def _renew_reservation(self) -> None:
        if self._result is None or (forecast := self._result.forecast) is None:
            return
        reservations, entry = self._reservations, self._replica.latest.chain.entries[-1]
        own, stored = reservations.permit.newest, reservations.own_entry.reservation
        key = forecast, entry.record.hash, own, reservations.is_result_waiting, self._is_closed
        if key == self._planned_key:
            return
        self._planned_key = key
        required = requested = forecast.spent
        site, position = self._context.site, self._result.data_position
        if not self._is_closed and self._context.host.trainer.is_ready():
            required, requested = select_reservation(forecast, entry, site, position)
        if own is not None:
            is_unneeded = self._is_closed or not (
                required.unused_share or site in decode_walk_state(entry.walk_state).route
            )
            is_due = not covers_costs(own.costs, required.costs) or (
                is_unneeded and own.unused_share > 0
            )
        else:
            is_due = (
                reservations.is_result_waiting
                or required.unused_share > 0
                or stored is None
                or stored.is_migrated
                or stored.step_offset != self._replica.witnessed.anchor.step_offset
                or not covers_costs(stored.costs, required.costs)
            )
        named_ids = own.other_enrolment_ids if own else frozenset()
        cohort = (own or stored or requested).cohort
        if is_due or requested.other_enrolment_ids - named_ids or requested.cohort != cohort:
            self._has_requested, reservations.share_start = True, self._result.share_start
            reservations.request_reservation(requested)

    def _poll_files(self) -> None:
        self._context.host.clock.call_later(POLL_INTERVAL_S, self._poll_files)
        if self._started_at is None:
            self._start_exchange()
        elif self._context.get_time() - self._started_at > EXCHANGE_TIMEOUT_S:
            paths = ", ".join(map(str, (self._budget.path, *self._budget.copy_paths)))
            self._set_storage_error(
                f"a privacy budget file has not responded within {EXCHANGE_TIMEOUT_S:g} s: {paths}"
            )
            self._running_callbacks += self._queued_callbacks
            self._queued_callbacks = []
            self._invoke_callbacks()

    def _start_exchange(self) -> None:
        self._started_at, self._is_exchange_requested = self._context.get_time(), False
        self._running_callbacks, self._queued_callbacks = self._queued_callbacks, []
        request = ExchangeRequest(
            self._reading,
            self.manifest.training.privacy,
            self.manifest.genesis.hash,
            self._has_lost_state,
            self._has_legacy_state or may_have_unrecorded_period(self.manifest, False),
            self._is_closed,
            self._reservations.own_entry.guarantee,
            0 if self.is_verified else self._get_token_position(),
            may_be_unlisted(self.manifest, self._context.site),
            self._reservations.permit.witnessed_enrolment_ids,
            self._consent is None or self._consent.has_accepted(self.manifest),
        )
        tests_writing = self._tests_writing or self.storage_error is not None
        self._tests_writing = False
        job = partial(self._exchange.exchange_spending, request, tests_writing)
        self._run_job(job, self._finish_exchange)

    def _get_token_position(self) -> int:
        walk = decode_walk_state(self._replica.witnessed.entries[0].walk_state)
        return get_data_position(walk, self._context.site)

    def _finish_exchange(self, result: ExchangeResult | ParallaxError) -> None:
        previous_refusal = self.get_refusal()
        if isinstance(result, ExchangeResult):
            self._record_history(result)
        if isinstance(result, ParallaxError):
            self._set_storage_error(str(result))
        elif result.write_error is not None:
            self._result = result
            self._set_storage_error(result.write_error)
        else:
            if self._result and self._result.status.cohort != result.status.cohort:
                self._context.host.clock.call_later(0.0, self.on_restore)
            self._result, self.storage_error = result, None
            if self._pending_restore:
                self._pending_restore = None
                self._replica.writer.set_value(PENDING_RESTORE_KEY, b"")
                self._replica.writer.call_when_stored(lambda: None)
            if result.has_restored_costs:
                self.restore_count += 1
                self._context.log_event(events.PrivacySpendingRestored())
                self.on_restore()
            # An unconfirmed enrolment would take it for the members' copy of itself.
            if self._consent is None or self._consent.enrolment.is_confirmed:
                self._reservations.announce_guarantee(result.guarantee)
            self._renew_reservation()
        if (refusal := self.get_refusal()) != previous_refusal:
            self._context.request_poll()
            if refusal is None:
                self.on_restore()
        self._started_at = None
        self._invoke_callbacks()
        if self._is_exchange_requested and self._started_at is None:
            self._start_exchange()

    def _record_history(self, result: ExchangeResult) -> None:
        context, consent = self._context, self._consent
        is_changed = result.has_spent_budget and not context.has_spent_budget
        context.has_spent_budget |= result.has_spent_budget
        if consent is not None:
            previous = consent.guarantee, consent.budget_read_error
            consent.record_budget_guarantee(result.guarantee)
            is_changed |= previous != (consent.guarantee, None)
        if is_changed:
            context.request_poll()

    def _set_storage_error(self, error: str) -> None:
        if self.storage_error is None:
            self._context.log_event(events.PrivacyBudgetFailed(error))
        self.storage_error = error
        if self._consent is not None and self._consent.budget_read_error:
            self._consent.budget_read_error = error

    def _invoke_callbacks(self) -> None:
        self._reservations.is_result_waiting, self._awaited_splits = False, []
        callbacks, self._running_callbacks = self._running_callbacks, []
        self._start_waiting_visit()
        for callback in callbacks:
            callback()


def _detect_restore(store: Store) -> RestoreEvidence | None:
    """Return the evidence, from this process or an earlier one, that the budget files lack."""
    if store.continuity is Continuity.RESTORED:
        return RestoreEvidence.LOST_STATE
    if value := store.read_value(PENDING_RESTORE_KEY):
        return RestoreEvidence(value)
    return RestoreEvidence.UNUSED_STATE if store.read_value(ACCEPTOR_KEY) is None else None

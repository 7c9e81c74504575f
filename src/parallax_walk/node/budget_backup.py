"""Keeps a site's budget files and the consortium's copy of its spending equal.

A copy can be on a network share that hangs, so the event loop touches no file.
"""

import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.recovery_histories import get_legacy_generation, get_lossy_generation
from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ParallaxError, StorageError, WorkerError
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest, ExchangeResult
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Spending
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

logger = logging.getLogger(__name__)

POLL_INTERVAL_S, EXCHANGE_TIMEOUT_S, CONFIRMATION_TIMEOUT_S = 1.0, 20.0, 60.0
MAX_LISTED_SITE_COUNT = 5
_OUTDATED_FILE_MESSAGE = "the result was charged to an outdated privacy budget file"
_UNCONFIRMED_MESSAGE = "no quorum of the acceptors has stored this site's privacy spending"
_DECLARE_COMMAND = "`parallax site declare-budget`"

JobRunner = Callable[
    [Callable[[], ExchangeResult], Callable[[ExchangeResult | ParallaxError], None]], None
]


class BudgetBackup:
    """`run_job(function, callback)` runs a blocking function off the event loop.

    Create it before `site` starts, whose first write replaces the evidence of a restore.
    """

    def __init__(
        self,
        budget: PrivacyBudget,
        site: SiteEngine,
        run_job: JobRunner,
        has_legacy_manifest: bool = False,
    ) -> None:
        self._budget = budget
        self._context = site.context
        self._replica = site.replica
        self._table = site.spendings
        self._quorum = site.spending_quorum
        self._run_job = run_job
        store = site.context.host.disk.store
        self._pending_restore = _detect_restore(store)
        if self._pending_restore:
            self._replica.writer.set_value(PENDING_RESTORE_KEY, self._pending_restore.value)
        self._has_legacy_state = bool(store.read_value(LEGACY_STATE_KEY))
        # After a restore of its enrolment, only manifest_file shows that the site may have run.
        if has_legacy_manifest or has_legacy_state(store.read_value):
            self._has_legacy_state = True
            self._replica.writer.set_value(LEGACY_STATE_KEY, b"1")
        self._exchange = BudgetExchange(budget, store.continuity, self._pending_restore)
        self._result: ExchangeResult | None = None
        self.storage_error: str | None = None
        # How often this process has written lost releases to the files.
        self.restore_count = 0
        # Called after lost releases were written to the files, or their error has ended.
        self.on_restore: Callable[[], None] = lambda: None
        self._tests_writing = True
        # The start of the running exchange, and the callbacks of it and of the next one.
        self._started_at: float | None = None
        self._running_callbacks: list[Callable[[], None]] = []
        self._queued_callbacks: list[Callable[[], None]] = []
        self._is_exchange_requested = False
        self._was_confirmed_at_exchange = False
        # Whether steps without privacy were announced since the last exchange started.
        self._has_new_plain_steps = False
        self._has_lost_state = self._replica.state.identity.has_lost_state
        self._replica.add_commit_listener(lambda records: self._record_lost_state())
        self._table.own_change_listeners.append(self.request_exchange)
        self._quorum.on_progress = self.request_exchange
        self._quorum.request_confirmation()
        self._poll_files()

    @property
    def manifest(self) -> Manifest:
        """The current manifest, whose limit applies to the next charge."""
        return self._context.manifest

    @property
    def is_caught_up(self) -> bool:
        return self._replica.is_caught_up and self._result is not None

    @property
    def is_awaiting_replies(self) -> bool:
        """Whether there is a refusal that the members' replies can end, without an operator."""
        if self.storage_error or self._result is None or not self.get_refusal():
            return False
        return self._result.needs_all_replies and not self._result.needs_declaration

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
        if result.needs_declaration:
            if result.is_restore_assumed:
                return result.status.error
            if not result.has_new_recovery:
                return (
                    f"{result.status.error}; no declaration is known since its upgrade from a "
                    f"release before 0.5.0; run {_DECLARE_COMMAND}"
                )
            cause = "the consortium was recovered since"
            if self._context.manifest.sites[self._context.site].move_count:
                cause = f"`reconcile` gave this site a new index or {cause}"
            return (
                f"{result.status.error}; {cause}, so every member may have lost releases of this "
                f"site; run {_DECLARE_COMMAND}, with 0 if it has never trained or reported"
            )
        if result.needs_all_replies:
            return f"{result.status.error}; {self._describe_wait()}"
        return result.status.error

    def request_exchange(self, callback: Callable[[], None] | None = None) -> None:
        """Call `callback` after an exchange that starts from now on, or after its timeout."""
        self._is_exchange_requested = True
        if callback is not None:
            self._queued_callbacks.append(callback)
        if self._started_at is None:
            self._start_exchange()

    def call_when_exchanged(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the files have all that the other sites have reported."""
        if self._started_at is None and not self._has_new_plain_steps:
            callback()
        else:
            self.request_exchange(callback)

    def request_write_test(self) -> None:
        """Call this after a worker's failure, which an unwritable file may have caused."""
        self._tests_writing = True

    def announce_spending(
        self, restore_count: int, callback: Callable[[ParallaxError | None], None]
    ) -> None:
        """A charged result may be sent once `callback` gets None, and must be dropped otherwise.

        None means that a quorum has stored its cost, and knew of no cost that the files lacked.
        `restore_count` is the value from before the charge, whose check ignored any later restore.
        """
        deadline = self._context.get_time() + CONFIRMATION_TIMEOUT_S

        def finish_announcement() -> None:
            if self.storage_error is not None:
                callback(StorageError(self.storage_error))
            elif restore_count != self.restore_count:
                callback(WorkerError(_OUTDATED_FILE_MESSAGE))
            elif refusal := self.get_refusal():
                callback(WorkerError(refusal))
            elif self._was_confirmed_at_exchange and self._quorum.is_confirmed:
                callback(None)
            elif self._context.get_time() > deadline:
                callback(WorkerError(_UNCONFIRMED_MESSAGE))
            else:
                self._queued_callbacks.append(finish_announcement)

        self.request_exchange(finish_announcement)

    def announce_plain_steps(self, end_position: int) -> None:
        """Steps without privacy advance the data position, and need no budget file."""
        if self._result is None or not self._result.has_missing_steps:
            self._table.announce_spending(Spending(end_position))
            self._has_new_plain_steps = True

    def _record_lost_state(self) -> None:
        """The replica clears its flag when it rejoins, which can precede the next exchange."""
        self._has_lost_state |= self._replica.state.identity.has_lost_state

    def _describe_wait(self) -> str:
        if not (sites := self._quorum.list_unanswered()):
            return "it waits for a quorum of the acceptors"
        names = ", ".join(map(self._context.get_site_id, sites[:MAX_LISTED_SITE_COUNT]))
        if len(sites) > MAX_LISTED_SITE_COUNT:
            names += f" and {len(sites) - MAX_LISTED_SITE_COUNT} more"
        return (
            f"it waits for {names}; start those sites, have them removed, or run {_DECLARE_COMMAND}"
        )

    def _poll_files(self) -> None:
        self._context.host.clock.call_later(POLL_INTERVAL_S, self._poll_files)
        result = self._result
        if result is not None and result.is_restore_assumed and result.needs_declaration:
            # All sites upgrade together, so `request_replies` would cause a burst.
            self._quorum.request_next_reply()
        elif result is not None and result.needs_all_replies:
            self._quorum.request_replies()
        elif result is not None and result.has_combinable_runs:
            self._quorum.request_next_reply()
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
        self._was_confirmed_at_exchange = self._quorum.is_confirmed
        self._has_new_plain_steps = False
        anchor = self._replica.anchor
        site = self._context.manifest.sites[self._context.site]
        step_offset = anchor.step_offset if anchor.lossy_generation else 0
        request = ExchangeRequest(
            self._table.get_own_spending(),
            self._context.manifest.training.privacy,
            self._context.manifest.genesis.hash,
            (step_offset or get_lossy_generation(self._context.manifest)) + site.move_count,
            self._replica.is_caught_up,
            self._replica.has_rejoined
            and self._context.manifest.serial >= self._replica.anchor.manifest_serial,
            is_confirmed=self._quorum.is_confirmed,
            has_all_replies=not self._quorum.list_unanswered(),
            has_lost_state=self._has_lost_state,
            legacy_generation=get_legacy_generation(self._context.manifest),
            has_legacy_state=self._has_legacy_state,
        )
        tests_writing = self._tests_writing or self.storage_error is not None
        self._tests_writing = False
        job = partial(self._exchange.exchange_spending, request, tests_writing)
        self._run_job(job, self._finish_exchange)

    def _finish_exchange(self, result: ExchangeResult | ParallaxError) -> None:
        previous_refusal = self.get_refusal()
        if isinstance(result, ParallaxError):
            self._set_storage_error(str(result))
        elif result.write_error is not None:
            self._result = result
            self._set_storage_error(result.write_error)
        else:
            self._result, self.storage_error = result, None
            if self._pending_restore:
                self._pending_restore = None
                self._replica.writer.set_value(PENDING_RESTORE_KEY, b"")
                self._replica.writer.call_when_stored(lambda: None)
            self._table.announce_spending(result.changes)
            if result.changes.runs or result.changes.declarations:
                self._quorum.request_confirmation()
            if result.has_restored_costs:
                self.restore_count += 1
                logger.warning("privacy_spending_restored")
                self._quorum.request_replies()
                self.on_restore()
        if (refusal := self.get_refusal()) != previous_refusal:
            self._context.request_poll()
            if refusal is None:
                self.on_restore()
        self._invoke_callbacks()
        self._started_at = None
        if self._is_exchange_requested:
            self._start_exchange()

    def _set_storage_error(self, error: str) -> None:
        if self.storage_error is None:
            logger.warning("privacy_budget_failed", extra={"fields": {"error": error}})
        self.storage_error = error

    def _invoke_callbacks(self) -> None:
        callbacks, self._running_callbacks = self._running_callbacks, []
        for callback in callbacks:
            callback()


def _detect_restore(store: Store) -> RestoreEvidence | None:
    """Return the evidence, from this process or an earlier one, that the budget files lack."""
    if store.continuity is Continuity.RESTORED:
        return RestoreEvidence.LOST_STATE
    if value := store.read_value(PENDING_RESTORE_KEY):
        return RestoreEvidence(value)
    return RestoreEvidence.UNUSED_STATE if store.read_value(ACCEPTOR_KEY) is None else None

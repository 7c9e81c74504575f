"""The engine's Trainer on a real training worker."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from parallax_walk.adapter.update import ChangedPages, Update
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.node.budget_backup import POLL_INTERVAL_S, BudgetBackup
from parallax_walk.node.consent import Consent
from parallax_walk.node.removal_monitor import RemovalMonitor
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.node.visit_file import FileContent, VisitFile
from parallax_walk.training.contribution import BudgetStatus, Contribution
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import DeltasCallback, TrainedUpdate
from parallax_walk.waiting import wait_until
from parallax_walk.workers.trainer_client import TrainerClient, VisitCallback

# A step is charged while its passes run, so reserving its cost need not delay the handoff.
# Most steps are charged at once, so the interval grows until it is that of the routine exchanges.
CHARGE_POLL_INTERVAL_S, CHARGE_POLL_GROWTH = 0.1, 1.5
# The node's start waits this long for the budget files, so that its first status has the budget.
FIRST_EXCHANGE_TIMEOUT_S = 3.0
# The node's start and its stop wait this long for the file of an early result.
VISIT_FILE_TIMEOUT_S = 3.0


class PrivateVisit:
    """Passes on no part of a visit's update before a witnessed reservation covers its cost.

    Every step is charged before the first deltas exist, so one announcement covers the visit.
    """

    def __init__(
        self, backup: BudgetBackup, callback: VisitCallback, report_deltas: DeltasCallback | None
    ) -> None:
        self._backup = backup
        self._restore_count = backup.restore_count
        self._callback = callback
        self._report_deltas = report_deltas
        self._error: ParallaxError | None = None
        self._is_announced = False
        # The newest output that waits for the announcement. It includes every earlier one.
        self._pending_output: Callable[[], None] | None = None
        # A visit that is no longer running passes on nothing.
        self.is_running = backup.is_visit_running = True

    def stop_visit(self) -> None:
        if self.is_running:
            self.is_running = self._backup.is_visit_running = False

    def report_deltas(self, update: Update, ready_count: int) -> None:
        if not self._is_announced:
            self._defer_output(partial(self.report_deltas, update, ready_count))
        elif self._error is None and self._report_deltas is not None:
            self._report_deltas(update, ready_count)

    def finish_visit(self, result: TrainedUpdate | ParallaxError) -> None:
        if self._is_announced:
            self.stop_visit()
            self._callback(self._error or result)
            return
        if isinstance(result, ParallaxError):
            self._backup.request_write_test()
        self._defer_output(partial(self.finish_visit, result))

    def _defer_output(self, send_output: Callable[[], None]) -> None:
        is_first, self._pending_output = self._pending_output is None, send_output
        if is_first:
            self._backup.announce_spending(
                self._restore_count, self._finish_announcement, ["training"]
            )

    def _finish_announcement(self, error: ParallaxError | None) -> None:
        self._is_announced, self._error = True, error
        send_output, self._pending_output = self._pending_output, None
        if self.is_running and send_output is not None:
            send_output()


class WorkerTrainer:
    """Nothing reaches the worker without the site's consent."""

    def __init__(
        self,
        client: TrainerClient,
        scheduler: Scheduler,
        consent: Consent,
        manifest: Manifest,
        backup: BudgetBackup,
        removal_monitor: RemovalMonitor,
        visit_file: VisitFile,
    ) -> None:
        self._visit_file = visit_file
        self._stored_content: FileContent | None = None
        self._removal_monitor = removal_monitor
        self.consent = consent
        self._manifest = manifest
        self._client = client
        self._scheduler = scheduler
        self._backup = backup
        self._private_visit: PrivateVisit | None = None
        self._visit_count = 0
        self._preloaded_model: ModelSpec | None = None
        # Whether the last visit failed because a budget file was unusable.
        self._has_storage_failure = False

    async def start(self) -> None:
        if self.consent.has_notes:
            self._client.update_settings(self._manifest.training)
            await self._load_stored_visit()
            await self._client.start()
            is_exchanged = asyncio.Event()
            self._backup.request_exchange(is_exchanged.set)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_exchanged.wait(), FIRST_EXCHANGE_TIMEOUT_S)

    async def close(self) -> None:
        self._client.cancel_visit()
        await self._client.close()
        with contextlib.suppress(TimeoutError):
            await wait_until(lambda: not self._visit_file.is_writing, VISIT_FILE_TIMEOUT_S)

    def apply_manifest(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._client.update_model(manifest.model)
        self._client.update_settings(manifest.training)
        self._scheduler.call_later(0, self._backup.request_exchange)

    def is_ready(self) -> bool:
        """An unusable budget file, like a spent budget, ends the readiness at the next visit.

        A share that is remounted between two visits then costs the site no turn. After its training
        hours, a site stays ready for the turn of an early visit, during which it starts no other.
        """
        if not self._client.is_ready or self.consent.get_privacy_objection(self._manifest):
            return False
        if self.consent.get_idle_reason() and not self._removal_monitor.has_early_visit():
            return False
        is_tolerated = self._backup.storage_error is not None and not self._has_storage_failure
        return is_tolerated or self._get_budget_refusal() is None

    def get_error(self) -> str | None:
        objection = self.consent.get_privacy_objection(self._manifest)
        return objection or self._get_budget_refusal() or self._client.error

    def has_removed_notes(self) -> bool:
        return self._removal_monitor.has_removal

    def get_contribution(self) -> Contribution | None:
        contribution, budget = self._client.contribution, self.get_budget_status()
        if contribution is None or contribution.epsilon is None or budget is None:
            return contribution
        return replace(contribution, epsilon=budget.epsilon, spent_share=budget.spent_share)

    def get_budget_status(self) -> BudgetStatus | None:
        return self._backup.get_status() if self.consent.has_notes else None

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        return create_initial_weights(manifest.model, manifest.training)

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None:
        # A preparation can charge a survey.
        refusal = self.consent.get_refusal(manifest) or self._get_budget_refusal()
        is_verified = self._backup.is_verified or not manifest.training.privacy.enabled
        if is_verified and refusal is None:
            self._client.prepare(manifest.training, data_position, manifest.walk.visit_deadline_s)

    def preload_weights(self, weights: Weights) -> None:
        # The worker has the newest run's model, while the token may still be in another run.
        is_fitting = weights.parameter_count == self._client.model.parameter_count
        self._preloaded_model = self._client.model if is_fitting else None
        if is_fitting:
            self._client.preload_weights(weights)

    def preload_pages(self, changed: ChangedPages) -> None:
        if self._preloaded_model is self._client.model:
            self._client.preload_pages(changed)

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
        origin: Origin | None = None,
    ) -> None:
        self._client.cancel_visit()
        if self._private_visit is not None:
            self._private_visit.stop_visit()
        self._visit_count = visit_count = self._visit_count + 1
        settings, deadline_s = manifest.training, manifest.walk.visit_deadline_s
        self._stored_content = None
        if settings.lookahead_depth:
            self.delete_stored_visit()
            try:
                self._removal_monitor.start_monitoring(math.inf, settings.privacy.enabled)
            except WorkerError as error:
                self._scheduler.call_later(0, partial(callback, error))
                return

        def finish_visit(result: TrainedUpdate | ParallaxError) -> None:
            if visit_count == self._visit_count:
                self._removal_monitor.record_result(not isinstance(result, ParallaxError))
            callback(result)

        def send_visit(finish: VisitCallback, report: DeltasCallback | None) -> None:
            if (
                refusal := self.consent.get_privacy_objection(manifest)
                or self._get_budget_refusal()
            ):
                self._scheduler.call_later(0, partial(finish, WorkerError(refusal)))
                return
            finish = partial(self._scheduler.invoke_callback, finish)
            if report is not None:
                report = partial(self._scheduler.invoke_callback, report)
            self._client.start_visit(
                weights, settings, step, data_position, deadline_s, finish, report, age, origin
            )

        def finish_private_visit(result: TrainedUpdate | ParallaxError) -> None:
            # Its callbacks would keep the parent's and the child's weights until the next visit.
            self._private_visit = None
            self._has_storage_failure = self._backup.storage_error is not None
            finish_visit(result)

        def start_private_visit() -> None:
            if visit_count == self._visit_count:
                visit = PrivateVisit(self._backup, finish_private_visit, report_deltas)
                self._private_visit = visit
                send_visit(visit.finish_visit, visit.report_deltas if report_deltas else None)
                self._schedule_charge_poll(visit, CHARGE_POLL_INTERVAL_S)

        if settings.privacy.enabled:
            self._backup.call_when_chargeable(data_position, start_private_visit)
        else:
            send_visit(finish_visit, report_deltas)

    def store_visit(self, stored: StoredVisit, result: TrainedUpdate) -> None:
        get_notes_state = partial(self._removal_monitor.notes_state.result, VISIT_FILE_TIMEOUT_S)
        self._visit_file.store_visit(stored, result, get_notes_state)

    def delete_stored_visit(self) -> None:
        self._stored_content = None
        self._visit_file.delete_visit()

    def get_stored_visit(self) -> StoredVisit | None:
        return self._stored_content.stored if self._stored_content else None

    def resume_visit(self, callback: Callable[[TrainedUpdate | None], None]) -> None:
        """The result passes the checks of a new visit, and no data command may have run since."""
        content, self._stored_content = self._stored_content, None
        assert content is not None
        monitor, visit_count = self._removal_monitor, self._visit_count
        try:
            monitor.start_monitoring(math.inf)
        except WorkerError:
            self._scheduler.call_later(0, partial(callback, None))
            return
        notes_state = monitor.notes_state

        def decode_result() -> TrainedUpdate | None:
            is_unchanged = notes_state.result() == content.notes_state
            return content.decode_result() if is_unchanged else None

        def finish_decoding(result: TrainedUpdate | ParallaxError | None) -> None:
            if visit_count == self._visit_count:
                is_refused = self.get_error() or self._is_budget_exhausted()
                update = None if isinstance(result, ParallaxError) or is_refused else result
                monitor.record_result(update is not None)
                callback(update)

        self._backup.call_when_chargeable(
            content.stored.data_position,
            partial(self._scheduler.start_daemon_job, decode_result, finish_decoding),
        )

    def _is_budget_exhausted(self) -> bool:
        """A declaration or a restore can have added costs that a result's charge did not count."""
        status = self._backup.get_status()
        return status is not None and (status.spent_share or 0.0) >= 1

    async def _load_stored_visit(self) -> None:
        is_loaded = asyncio.Event()

        def finish_read(content: FileContent | ParallaxError | None) -> None:
            if isinstance(content, FileContent) and not self._visit_count:
                self._stored_content = content
            is_loaded.set()

        self._scheduler.start_daemon_job(self._visit_file.read_content, finish_read)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(is_loaded.wait(), VISIT_FILE_TIMEOUT_S)

    def _get_budget_refusal(self) -> str | None:
        return self._backup.get_refusal() if self.consent.has_notes else None

    def _schedule_charge_poll(self, visit: PrivateVisit, delay_s: float) -> None:
        def poll_charge() -> None:
            if visit.is_running:
                self._backup.request_exchange()
                self._schedule_charge_poll(visit, CHARGE_POLL_GROWTH * delay_s)

        if delay_s < POLL_INTERVAL_S:
            self._scheduler.call_later(delay_s, poll_charge)

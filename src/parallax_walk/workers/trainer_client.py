"""The node's interface to its training worker. This module does not import torch."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

import msgspec

from parallax_walk.adapter.update import ChangedPages
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import MachineFaultError, ParallaxError, WorkerError
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.padding import DEADLINE_GRACE_S
from parallax_walk.training.update import DeltasCallback, TrainedUpdate
from parallax_walk.workers.connection import WorkerConnection
from parallax_walk.workers.load_watchdog import wait_for_running_time
from parallax_walk.workers.messages import (
    Failed,
    Finished,
    Message,
    Prepare,
    Readiness,
    Rounded,
    Trained,
)
from parallax_walk.workers.visit_runner import PendingVisit, VisitRunner

logger = logging.getLogger(__name__)

MIN_RESTART_DELAY_S = 0.25
MAX_RESTART_DELAY_S = 60.0
# A site with too few notes stays off the route this long, and then counts them again.
NOTE_RETRY_S = 60.0
# A forked worker is released this long after the last prepare or train call.
PREPARED_TIMEOUT_S = 15.0
IDLE_TIMEOUT_S = 1.0
# `prepare` is called once per handoff, so its timeout is extended by this many padded visits.
PREPARED_TIMEOUT_VISIT_COUNT = 5
# After this many failed visits in a row, the site reports an error until one succeeds.
REPORTED_FAILURE_COUNT = 2

VisitCallback = Callable[[TrainedUpdate | ParallaxError], None]


class TrainerClient:
    """Runs visits one at a time. `on_change` is called when `is_ready` or `error` changes."""

    def __init__(self, config: NodeConfig, model: ModelSpec, on_change: Callable[[], None]) -> None:
        self.is_ready = False
        self.error: str | None = None
        self.contribution: Contribution | None = None
        self._config = config
        self.model = model
        self._on_change = on_change
        self._runner: VisitRunner | None = None
        self._prepared: Prepare | None = None
        self._callback: VisitCallback | None = None
        self._watchdog: asyncio.Task[None] | None = None
        self._stall_watchdog: asyncio.Task[None] | None = None
        # The watchdog of the oldest cancelled visit, until the worker shows that it has not hung.
        self._cancelled_watchdog: asyncio.Task[None] | None = None
        self._held_out_loss: float | None = None
        self._restart_delay_s = MIN_RESTART_DELAY_S
        self._restart_timer: asyncio.TimerHandle | None = None
        self._release_timer: asyncio.TimerHandle | None = None
        self._prepared_timeout_s = (
            PREPARED_TIMEOUT_S + PREPARED_TIMEOUT_VISIT_COUNT * config.worker.min_visit_s
        )
        self._is_closed = False
        self._worker_state: tuple[bool, str | None] = (False, None)
        self._privacy: PrivacySettings | None = None
        self._visit_privacy: PrivacySettings | None = None
        self._refusal: str | None = None
        # Whether the cause of a refusal may have ended since the newest visit started.
        self._is_visit_outdated = False
        # A refusal that stays the error while the site takes a visit to test its notes again.
        self._retried_refusal: str | None = None
        self._settings: TrainingSettings | None = None
        # The deadlines of the newest visit and of the newest failed one, which identify them.
        self._visit_deadline, self._failed_deadline = math.inf, -math.inf
        # The visits since the last result that failed or overran, and the cause of the newest.
        self._failure_count, self._failure_cause = 0, ""

    async def start(self) -> None:
        """Start loading the worker, and return at once."""
        self._start_worker()

    def update_model(self, model: ModelSpec) -> None:
        """Call with each new manifest. A worker that has not passed its probes is replaced."""
        if model != self.model:
            self.model = model
            if self._runner is not None:
                self._runner.connection.fail("the trainer worker restarts with the new manifest")

    def update_settings(self, settings: TrainingSettings) -> None:
        """Call with each new manifest. Other privacy settings can make a spent budget usable."""
        self._settings, self._privacy = settings, settings.privacy
        if self._privacy != self._visit_privacy:
            self.clear_refusal()

    def clear_refusal(self) -> None:
        """Take visits again. If the cause of a refusal remains, the next visit finds it."""
        self._is_visit_outdated = True
        self._set_refusal(None)

    def prepare(
        self, settings: TrainingSettings, data_position: int, deadline_s: float = math.inf
    ) -> None:
        """Get a worker, its memory and its batches ready for a visit. Idempotent."""
        if not self.is_ready or (runner := self._start_worker()) is None:
            return
        self._schedule_release(self._prepared_timeout_s)
        message = Prepare(settings, data_position, deadline_s)
        if message != self._prepared:
            self._prepared = message
            runner.connection.send(message)
            loop = asyncio.get_running_loop()
            loop.run_in_executor(None, runner.connection.buffer.prefault_pages, settings)

    def preload_weights(self, weights: Weights) -> None:
        """Load the parent of a prepared visit's weights, so that only their diff remains."""
        if self._runner is not None and self._prepared is not None:
            self._runner.preload_weights(weights)

    def preload_pages(self, changed: ChangedPages) -> None:
        """Load a part of that diff. A visit on other weights replaces the pages again."""
        if self._runner is not None and self._prepared is not None:
            self._runner.preload_pages(changed)

    def start_visit(
        self,
        weights: Weights,
        settings: TrainingSettings,
        step: int,
        data_position: int,
        deadline_s: float,
        callback: VisitCallback,
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
        origin: Origin | None = None,
    ) -> None:
        """Run the visit that follows `step`, for at most `deadline_s`, in place of any other."""
        self.cancel_visit()
        loop, count = asyncio.get_running_loop(), self.model.parameter_count
        if weights.parameter_count != count:
            error = WorkerError(f"expected {count} weights, got {weights.parameter_count}")
            loop.call_soon(callback, error)
        elif (runner := self._start_worker()) is None:
            loop.call_soon(callback, WorkerError(self.error or "the trainer is closed"))
        else:
            self._visit_deadline = deadline = time.monotonic() + deadline_s
            runner.start_visit(
                PendingVisit(
                    weights, settings, step, data_position, deadline, report_deltas, age, origin
                )
            )
            self._callback, self._visit_privacy, self._prepared = callback, settings.privacy, None
            self._is_visit_outdated = False
            self._watchdog = loop.create_task(_enforce_deadline(runner.connection, deadline_s))
            sleep_s = self._config.worker.min_visit_s
            self._stall_watchdog = loop.create_task(runner.connection.watch_visit(sleep_s))

    def cancel_visit(self) -> None:
        if self._runner is not None and self._callback is not None:
            if time.monotonic() >= self._visit_deadline:
                self._count_failure("the visit did not end within walk.visit_deadline_s")
            self._runner.cancel_visit()
            if self._runner.is_worker_busy and self._cancelled_watchdog is None:
                self._cancelled_watchdog, self._watchdog = self._watchdog, None
            self._callback = None
            self._finish_visit(WorkerError("the visit was cancelled"))

    async def train(
        self,
        weights: Weights,
        settings: TrainingSettings,
        step: int,
        data_position: int,
        deadline_s: float,
    ) -> TrainedUpdate:
        """Await `start_visit`. Raises WorkerError if no valid update results."""
        results: asyncio.Queue[TrainedUpdate | ParallaxError] = asyncio.Queue()
        callback = results.put_nowait
        self.start_visit(weights, settings, step, data_position, deadline_s, callback)
        try:
            result = await results.get()
        finally:
            if self._callback is callback:
                self.cancel_visit()
        if isinstance(result, ParallaxError):
            raise result
        return result

    async def close(self) -> None:
        self._is_closed = True
        self.is_ready = False
        self._refusal = None
        for timer in (self._restart_timer, self._release_timer):
            if timer is not None:
                timer.cancel()
        self._drop_worker("the trainer is closed")

    def _start_worker(self) -> VisitRunner | None:
        if self._runner is None and not self._is_closed:
            try:
                connection = WorkerConnection(
                    self._config,
                    self.model,
                    "trainer",
                    self._handle_message,
                    self._handle_failure,
                    settings=self._settings,
                )
                self._runner = VisitRunner(connection)
            except WorkerError as error:
                self._handle_failure(str(error))
        return self._runner

    def _handle_message(self, message: Message) -> None:
        runner = self._runner
        assert runner is not None
        if isinstance(message, Trained | Failed | Finished):
            self._stop_cancelled_watchdog()
        if isinstance(message, Readiness):
            if not self.is_ready:
                self._release_worker()
            self._set_state(True, None)
        elif isinstance(message, Finished):
            self._held_out_loss = message.held_out_loss
            runner.release_memory()
        elif isinstance(message, Rounded):
            runner.report_deltas(message)
        elif runner.visit is not None and runner.visit.is_sent:
            runner.visit, runner.has_succeeded = None, isinstance(message, Trained)
            if isinstance(message, Trained):
                self._handle_result(runner, message)
            elif isinstance(message, Failed):
                self._handle_error(message)

    def _handle_result(self, runner: VisitRunner, trained: Trained) -> None:
        self._restart_delay_s, self._failure_count = MIN_RESTART_DELAY_S, 0
        self.contribution, self._retried_refusal = trained.contribution, None
        self._set_state(*self._worker_state)
        # The loss is from the previous visit, which may have been made without privacy.
        held_out_loss = self._held_out_loss if trained.contribution.epsilon is None else None
        visit = msgspec.structs.replace(trained.visit, held_out_loss=held_out_loss)
        self._finish_visit(
            TrainedUpdate(runner.connection.buffer.get_update(trained.update), visit)
        )
        if trained.contribution.epsilon is not None:
            fields = msgspec.structs.asdict(trained.contribution)
            logger.info("privacy_charged", extra={"fields": fields})

    def _handle_error(self, message: Failed) -> None:
        # A refusal is obsolete after new patients, or a manifest that has replaced its settings.
        is_current = not self._is_visit_outdated and self._privacy in (None, self._visit_privacy)
        if message.is_budget_spent and is_current:
            self._set_refusal(message.error)
        elif message.contribution is not None or message.has_untrainable_notes:
            self.contribution = message.contribution
            self._set_refusal(message.error)
            asyncio.get_running_loop().call_later(NOTE_RETRY_S, self._retry_visit)
        elif message.retry_s is not None:
            self._set_refusal(message.error)
            delay_s = min(message.retry_s, NOTE_RETRY_S)
            asyncio.get_running_loop().call_later(delay_s, self._retry_visit)
        elif message.is_machine_fault and self._runner is not None:
            # A new worker loads the model again, which repairs a bit that flipped in its memory.
            asyncio.get_running_loop().call_soon(self._runner.connection.fail, message.error)
        elif not message.is_budget_spent:
            self._count_failure(message.error)
        error_type = MachineFaultError if message.is_machine_fault else WorkerError
        self._finish_visit(error_type(message.error))

    def _finish_visit(self, result: TrainedUpdate | ParallaxError) -> None:
        callback, self._callback = self._callback, None
        self._stop_stall_watchdog()
        if self._watchdog is not None:
            self._watchdog.cancel()
        if callback is not None:
            callback(result)
        self._schedule_release(self._prepared_timeout_s if self._prepared else IDLE_TIMEOUT_S)

    def _stop_stall_watchdog(self) -> None:
        if self._stall_watchdog is not None:
            self._stall_watchdog.cancel()
            self._stall_watchdog = None

    def _stop_cancelled_watchdog(self) -> None:
        if self._cancelled_watchdog is not None:
            self._cancelled_watchdog.cancel()
            self._cancelled_watchdog = None

    def _retry_visit(self) -> None:
        self._retried_refusal = self._refusal
        self._set_refusal(None)

    def _set_refusal(self, refusal: str | None) -> None:
        """Set why the site takes no visits although its worker runs."""
        if refusal != self._refusal and not self._is_closed:
            self._refusal = refusal
            self._set_state(*self._worker_state)

    def _count_failure(self, cause: str) -> None:
        """A worker that restarts, or merely skips, is ready again and would hide the failure."""
        self._failure_count += self._visit_deadline != self._failed_deadline
        self._failed_deadline, self._failure_cause = self._visit_deadline, cause
        asyncio.get_running_loop().call_soon(self._update_state)

    def _update_state(self) -> None:
        if not self._is_closed:
            self._set_state(*self._worker_state)

    def _handle_failure(self, error: str) -> None:
        if self._callback is not None or self._cancelled_watchdog is not None:
            self._count_failure(error)
        self._drop_worker(error)
        if self._restart_timer is not None:
            self._restart_timer.cancel()
        loop = asyncio.get_running_loop()
        self._restart_timer = loop.call_later(self._restart_delay_s, self._start_worker)
        self._restart_delay_s = min(MAX_RESTART_DELAY_S, 2 * self._restart_delay_s)
        if error != self.error:
            logger.warning("trainer_failed", extra={"fields": {"error": error}})
        self._set_state(False, error)

    def _set_state(self, is_ready: bool, error: str | None) -> None:
        self._worker_state = (is_ready, error)
        if self._refusal is not None:
            is_ready, error = False, self._refusal
        error = error or self._retried_refusal
        if error is None and self._failure_count >= REPORTED_FAILURE_COUNT:
            error = f"the last {self._failure_count} visits gave no update: {self._failure_cause}"
        if (is_ready, error) != (self.is_ready, self.error):
            self.is_ready, self.error = is_ready, error
            self._on_change()

    def _schedule_release(self, delay_s: float) -> None:
        if self._release_timer is not None:
            self._release_timer.cancel()
        if self.is_ready or self._refusal is not None:
            loop = asyncio.get_running_loop()
            self._release_timer = loop.call_later(delay_s, self._release_worker)

    def _release_worker(self) -> None:
        """Free the memory of an idle node. A spawned worker is kept, as it is slow to replace."""
        runner = self._runner
        if runner is None or self._config.worker.fork_server_socket is None:
            return
        if runner.visit is not None or runner.is_memory_busy:
            self._schedule_release(IDLE_TIMEOUT_S)
            return
        if runner.has_succeeded and self._prepared is None:
            runner.connection.release_worker()
        self._drop_worker("the trainer was released")

    def _drop_worker(self, reason: str) -> None:
        if self._runner is not None:
            self._runner.connection.close()
        self._runner = self._prepared = None
        self._stop_stall_watchdog()
        self._stop_cancelled_watchdog()
        if self._watchdog is not None:
            self._watchdog.cancel()
        if self._callback is not None:
            asyncio.get_running_loop().call_soon(self._callback, WorkerError(reason))
            self._callback = None


async def _enforce_deadline(connection: WorkerConnection, deadline_s: float) -> None:
    await wait_for_running_time(deadline_s + DEADLINE_GRACE_S)
    connection.fail(
        f"the trainer worker was killed {DEADLINE_GRACE_S} s after the visit deadline; if this "
        "repeats, raise walk.visit_deadline_s, or lower training.batch_size or "
        "training.sequence_length"
    )

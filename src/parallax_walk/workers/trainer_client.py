"""The node's interface to its training worker. This module does not import torch."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

import msgspec
import numpy as np

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.weights import IntegerArray, Weights
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import WorkerError
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.workers.connection import (
    WorkerConnection,
    call_by_size,
    ignore_exception,
)
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    HeldOutLoss,
    Message,
    Prepare,
    Readiness,
    Train,
    Trained,
)

logger = logging.getLogger(__name__)

MIN_RESTART_DELAY_S = 0.25
MAX_RESTART_DELAY_S = 60.0
# A site with too few notes stays off the route this long, and then counts them again.
NOTE_RETRY_S = 60.0
# A worker that is still in a step this long after the deadline is killed.
DEADLINE_GRACE_S = 2.0
# A forked worker is released this long after the last prepare or train call.
PREPARED_TIMEOUT_S = 15.0
IDLE_TIMEOUT_S = 3.0
# `prepare` is called once per handoff, so its timeout is extended by this many padded visits.
PREPARED_TIMEOUT_VISIT_COUNT = 5
# Up to these sizes a copy, or hashing and coding, blocks the event loop for under a millisecond.
_MAX_INLINE_COPY_BYTES = 8 << 20
_MAX_INLINE_ENCODE_BYTES = 1 << 20


class TrainerClient:
    """Runs visits one at a time. `on_change` is called when `is_ready` or `error` changes."""

    def __init__(self, config: NodeConfig, model: ModelSpec, on_change: Callable[[], None]) -> None:
        self.is_ready = False
        self.error: str | None = None
        self.contribution: Contribution | None = None
        self._config = config
        self._model = model
        self._on_change = on_change
        self._connection: WorkerConnection | None = None
        self._prepared: Prepare | None = None
        self._output: asyncio.Future[IntegerArray] | None = None
        self._reply: asyncio.Future[Trained] | None = None
        self._visit_lock = asyncio.Lock()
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

    async def start(self) -> None:
        """Start loading the worker, and return at once."""
        self._start_worker()

    def update_settings(self, settings: TrainingSettings) -> None:
        """Call with each new manifest. Other privacy settings can make a spent budget usable."""
        self._privacy = settings.privacy
        if self._privacy != self._visit_privacy:
            self._set_refusal(None)

    def prepare(
        self, settings: TrainingSettings, data_position: int, deadline_s: float = math.inf
    ) -> None:
        """Get a worker, its memory and its batches ready for a visit. Idempotent."""
        if not self.is_ready or (connection := self._start_worker()) is None:
            return
        self._schedule_release(self._prepared_timeout_s)
        message = Prepare(settings, data_position, deadline_s)
        if message != self._prepared:
            self._prepared = message
            connection.send(message)
        if self._output is None:
            loop = asyncio.get_running_loop()
            self._output = loop.run_in_executor(None, self._allocate_output, connection)

    async def train(
        self,
        weights: Weights,
        settings: TrainingSettings,
        step: int,
        data_position: int,
        deadline_s: float,
    ) -> TrainedUpdate:
        """Run the visit that follows `step`, for at most `deadline_s` seconds.

        Raises WorkerError if no valid update results. The call may be cancelled.
        """
        if weights.values.size != self._model.parameter_count:
            raise WorkerError(
                f"expected {self._model.parameter_count} weights, got {weights.values.size}"
            )
        deadline = time.monotonic() + deadline_s
        await self._visit_lock.acquire()
        reply = self._reply = asyncio.get_running_loop().create_future()
        reply.add_done_callback(ignore_exception)
        is_cancelled = asyncio.Event()
        # The task outlives a cancellation, and holds the lock until the shared memory is free.
        task = asyncio.create_task(
            self._run_visit(weights, settings, step, data_position, deadline, reply, is_cancelled)
        )
        task.add_done_callback(ignore_exception)
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            is_cancelled.set()
            if self._connection is not None and not reply.done():
                self._connection.send(Cancel())
            raise

    async def close(self) -> None:
        self._is_closed = True
        self.is_ready = False
        self._refusal = None
        for timer in (self._restart_timer, self._release_timer):
            if timer is not None:
                timer.cancel()
        self._drop_worker("the trainer is closed")

    async def _run_visit(
        self,
        weights: Weights,
        settings: TrainingSettings,
        step: int,
        data_position: int,
        deadline: float,
        reply: asyncio.Future[Trained],
        is_cancelled: asyncio.Event,
    ) -> TrainedUpdate:
        try:
            connection = self._start_worker()
            if connection is None:
                raise WorkerError(self.error or "the trainer is closed")
            shared = await call_by_size(
                weights.nbytes,
                _MAX_INLINE_COPY_BYTES,
                connection.buffer.write_values,
                weights.values,
                weights.grid_step,
            )
            if is_cancelled.is_set():
                raise WorkerError("the visit was cancelled")
            self._visit_privacy = settings.privacy
            connection.send(Train(shared, settings, step, data_position, deadline))
            self._prepared = None
            watchdog = asyncio.get_running_loop().call_later(
                deadline + DEADLINE_GRACE_S - time.monotonic(),
                connection.fail,
                f"the trainer worker was killed {DEADLINE_GRACE_S} s after the visit deadline; "
                "if this repeats, raise walk.visit_deadline_s, or lower training.batch_size or "
                "training.sequence_length",
            )
            try:
                trained = await reply
            finally:
                watchdog.cancel()
            self._restart_delay_s = MIN_RESTART_DELAY_S
            return await self._collect_result(connection, trained, weights)
        finally:
            self._reply = None
            self._visit_lock.release()
            self._schedule_release(self._prepared_timeout_s if self._prepared else IDLE_TIMEOUT_S)

    async def _collect_result(
        self, connection: WorkerConnection, trained: Trained, parent: Weights
    ) -> TrainedUpdate:
        source = connection.buffer.get_values(trained.weights.item_size)
        allocation, self._output = self._output, None
        if allocation is not None and allocation.done() and source.dtype == np.int16:
            output = allocation.result()
        else:
            output = np.empty_like(source)
        visit = trained.visit
        self.contribution = trained.contribution
        if trained.contribution.epsilon is not None:
            fields = msgspec.structs.asdict(trained.contribution)
            logger.info("privacy_charged", extra={"fields": fields})
        if visit.held_out_loss is None:
            visit = msgspec.structs.replace(visit, held_out_loss=self._held_out_loss)
        self._held_out_loss = None

        def encode_result() -> TrainedUpdate:
            np.copyto(output, source)
            weights = Weights(output, trained.weights.grid_step)
            return TrainedUpdate(weights, encode_weights(weights, parent), visit)

        return await call_by_size(source.nbytes, _MAX_INLINE_ENCODE_BYTES, encode_result)

    def _allocate_output(self, connection: WorkerConnection) -> IntegerArray:
        """Take the page faults of the shared memory and the result before the visit."""
        connection.buffer.prefault_pages()
        return np.ones(self._model.parameter_count, np.int16)

    def _start_worker(self) -> WorkerConnection | None:
        if self._connection is None and not self._is_closed:
            try:
                self._connection = WorkerConnection(
                    self._config, self._model, "trainer", self._handle_message, self._handle_failure
                )
            except WorkerError as error:
                self._handle_failure(str(error))
        return self._connection

    def _handle_message(self, message: Message) -> None:
        if isinstance(message, Readiness):
            if not self.is_ready:
                self._release_worker()
            self._set_state(True, None)
        elif isinstance(message, HeldOutLoss):
            self._held_out_loss = message.loss
        elif self._reply is not None and not self._reply.done():
            if isinstance(message, Trained):
                self._reply.set_result(message)
            elif isinstance(message, Failed):
                self._reply.set_exception(WorkerError(message.error))
                # A refusal under settings that a new manifest has replaced is obsolete.
                if message.is_budget_spent and self._privacy in (None, self._visit_privacy):
                    self._set_refusal(message.error)
                elif message.contribution is not None:
                    self.contribution = message.contribution
                    self._set_refusal(message.error)
                    asyncio.get_running_loop().call_later(NOTE_RETRY_S, self._set_refusal, None)

    def _set_refusal(self, refusal: str | None) -> None:
        """Set why the site takes no visits although its worker runs."""
        if refusal != self._refusal and not self._is_closed:
            self._refusal = refusal
            self._set_state(*self._worker_state)

    def _handle_failure(self, error: str) -> None:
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
        if self._visit_lock.locked():
            return
        self._output = None
        if self._config.worker.fork_server_socket is not None:
            self._drop_worker("the trainer was released")

    def _drop_worker(self, reason: str) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = self._prepared = self._output = None
        if self._reply is not None and not self._reply.done():
            self._reply.set_exception(WorkerError(reason))

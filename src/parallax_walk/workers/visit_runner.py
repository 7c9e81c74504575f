"""Passes visits and their weights to one training worker. This module does not import torch."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from parallax_walk.adapter.update import ChangedPages
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.update import DeltasCallback
from parallax_walk.workers.connection import WorkerConnection
from parallax_walk.workers.messages import Cancel, Load, Rounded, Train
from parallax_walk.workers.weight_buffer import SharedWeights

logger = logging.getLogger(__name__)

# A copy of this many pages blocks the event loop for a few milliseconds at most.
_MAX_INLINE_PAGE_COUNT = 1024
_PAGE_BATCH_SIZE = 48


@dataclass(slots=True)
class PendingVisit:
    # None once they are being written, so that a long visit does not keep a second copy.
    weights: Weights | None
    settings: TrainingSettings
    step: int
    data_position: int
    deadline: float
    report_deltas: DeltasCallback | None
    age: int
    origin: Origin | None
    is_sent: bool = False


class VisitRunner:
    """Writes to the shared memory only while the worker is not in a visit."""

    def __init__(self, connection: WorkerConnection) -> None:
        self.visit: PendingVisit | None = None
        self.is_memory_busy = False
        # From `Train` until `Finished`, even if the visit is cancelled.
        self.is_worker_busy = False
        # Whether the last visit that was sent had a result.
        self.has_succeeded = False
        self.connection = connection
        self._preloaded: Weights | None = None

    def preload_weights(self, weights: Weights) -> None:
        self._preloaded = weights
        self._send_next()

    def preload_pages(self, changed: ChangedPages) -> None:
        buffer = self.connection.buffer
        if changed.pages and not self.is_memory_busy and buffer.can_write_pages(changed):
            self.connection.send(Load(buffer.write_pages(changed)))

    def start_visit(self, visit: PendingVisit) -> None:
        self.visit, self._preloaded = visit, None
        self._send_next()

    def cancel_visit(self) -> None:
        if self.visit is not None and self.visit.is_sent:
            self.connection.send(Cancel())
        self.visit = None

    def report_deltas(self, message: Rounded) -> None:
        visit = self.visit
        if visit is not None and visit.is_sent and visit.report_deltas is not None:
            update = self.connection.buffer.get_update(message.update)
            visit.report_deltas(update, message.ready_count)

    def release_memory(self) -> None:
        self.is_memory_busy = self.is_worker_busy = False
        self._send_next()

    def _send_next(self) -> None:
        if self.is_memory_busy:
            return
        if (visit := self.visit) is not None and (weights := visit.weights) is not None:
            visit.weights = None
            self._write_weights(weights, lambda shared: self._send_visit(visit, shared))
        elif (weights := self._preloaded) is not None:
            self._preloaded = None
            self._write_weights(weights, self._send_load)

    def _write_weights(self, weights: Weights, send: Callable[[SharedWeights], None]) -> None:
        self.is_memory_busy, buffer = True, self.connection.buffer
        indices = buffer.find_changed_pages(weights)
        if indices is not None and indices.size <= _MAX_INLINE_PAGE_COUNT:
            # The worker loads each batch while the next one is written.
            while indices.size > _PAGE_BATCH_SIZE:
                batch, indices = indices[:_PAGE_BATCH_SIZE], indices[_PAGE_BATCH_SIZE:]
                self.connection.send(Load(buffer.copy_pages(weights, batch)))
            send(buffer.copy_pages(weights, indices))
        elif len(weights.pages) <= _MAX_INLINE_PAGE_COUNT:
            send(buffer.write_weights(weights))
        else:
            job = asyncio.get_running_loop().run_in_executor(None, buffer.write_weights, weights)
            job.add_done_callback(lambda _: None if job.cancelled() else send(job.result()))

    def _send_load(self, shared: SharedWeights) -> None:
        """The worker may read during the next write, because a message will list that write."""
        self.connection.send(Load(shared))
        self.release_memory()

    def _send_visit(self, visit: PendingVisit, shared: SharedWeights) -> None:
        if visit is not self.visit:
            self._send_load(shared)
            return
        visit.is_sent = self.is_worker_busy = True
        self.has_succeeded = False
        logger.info("training_started", extra={"fields": {"data_position": visit.data_position}})
        self.connection.send(
            Train(
                shared,
                visit.settings,
                visit.step,
                visit.data_position,
                visit.deadline,
                visit.age,
                visit.origin,
            )
        )

"""The training worker's request loop: preparation, deadlines, padding and cancellation."""

import contextlib
import importlib
import math
import time
from pathlib import Path
from typing import TYPE_CHECKING

from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError, ParallaxError, PrivacyBudgetError, WorkerError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.records import Visit
from parallax_walk.training.batches import Batch, create_held_out_batches, create_step_batches
from parallax_walk.training.visit import VisitState, compute_mean_loss, warm_up_training
from parallax_walk.workers.channel import WorkerChannel
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    HeldOutLoss,
    Hello,
    Message,
    Prepare,
    PrivacyCharge,
    Train,
    Trained,
    WeightBuffer,
)

if TYPE_CHECKING:
    from parallax_walk.training.privacy.visit import PrivateVisit

# Steps beyond this many are tokenized during the visit.
_MAX_PREPARED_STEPS = 64
_MAX_HELD_OUT_BATCHES = 8
_HANDOFF_DELAY_S = 0.01
# The held-out loss is measured in the padding if the steps fill at most this share of it.
_MAX_PADDING_UTILIZATION = 0.6
# A DP-SGD step has a random batch size, so it is planned with this factor on its estimated time.
_PRIVATE_STEP_MARGIN = 2.0


class TrainerWorker:
    def __init__(
        self, channel: WorkerChannel, buffer: WeightBuffer, model: AdapterModel, hello: Hello
    ) -> None:
        self._channel = channel
        self._buffer = buffer
        self._model = model
        self._min_visit_s = hello.worker.min_visit_s
        self._notes = open_notes(hello.notes)
        if self._notes.training_note_count == 0:
            raise ConfigurationError("the site has no training notes; run `parallax data prepare`")
        self._requested: Prepare | None = None
        self._prepared: Prepare | None = None
        self._pending_train: Train | None = None
        self._step_batches: list[list[Batch]] = []
        self._warm_settings: TrainingSettings | None = None
        self._step_s = math.inf
        self._warm_up_note_s = math.inf
        self._budget_path = Path(hello.notes.privacy_budget_file)

    def serve_requests(self) -> None:
        while True:
            # A preparation runs only while no other message is waiting.
            deadline = None if self._requested is None else 0.0
            message = self._pending_train or self._channel.receive(deadline)
            if isinstance(message, Train):
                self._requested = self._pending_train = None
                with self._notes.hold_snapshot():
                    self._handle_train(message)
            elif isinstance(message, Prepare):
                self._requested = message
            elif message is None and self._requested is not None:
                # The visit meets the same error again, and reports it.
                with contextlib.suppress(Exception), self._notes.hold_snapshot():
                    self._prepare_visit(self._requested)
                self._requested = None

    def _prepare_visit(self, request: Prepare) -> None:
        settings = request.settings
        self._prepared = None
        self._notes.refresh_counts()
        step_count = settings.get_planned_step_count(self._notes.training_note_count)
        if settings.privacy.enabled:
            # DP-SGD samples its notes during the visit. Opacus is imported ahead of it.
            importlib.import_module("parallax_walk.training.privacy.visit")
            step_count = 0
            # The warm-up's duration limits the batch size. It is measured for each visit, so that
            # a cold start or a busy period does not reduce all later batches.
            self._warm_settings = None
        self._step_batches = [
            create_step_batches(self._model, self._notes, settings, request.data_position + index)
            for index in range(min(step_count, _MAX_PREPARED_STEPS))
        ]
        self._prepared = request
        self._warm_up(settings)

    def _warm_up(self, settings: TrainingSettings) -> None:
        if settings != self._warm_settings:
            self._buffer.prefault_pages()
            self._step_s = warm_up_training(self._model, settings)
            self._warm_settings = settings
            note_count = settings.batch_size * settings.gradient_accumulation_steps
            self._warm_up_note_s = self._step_s / note_count

    def _start_private_visit(self, request: Train) -> "PrivateVisit":
        from parallax_walk.training.privacy.visit import PrivateVisit

        # The warm-up reads no note, so a batch size derived from its speed reveals nothing.
        self._warm_up(request.settings)
        self._notes.refresh_counts()
        step_s = (request.deadline - time.monotonic()) / _PRIVATE_STEP_MARGIN
        return PrivateVisit(
            self._model,
            self._notes,
            request.settings,
            self._budget_path,
            request.data_position,
            max_batch_size=step_s / self._warm_up_note_s,
        )

    def _handle_train(self, request: Train) -> None:
        start = time.monotonic()
        try:
            private = (
                self._start_private_visit(request) if request.settings.privacy.enabled else None
            )
            # The result overwrites the shared memory, and the held-out loss may be measured later.
            parent = self._buffer.get_values(request.weights.item_size).copy()
            state = VisitState(
                self._model, parent, request.weights.grid_step, request.settings, request.step
            )
            reply = self._run_visit(request, state, start, private)
        except ParallaxError as error:
            # Any other exception ends the worker, which frees its memory and resets CUDA.
            self._model.clear_gradients()
            is_budget_spent = isinstance(error, PrivacyBudgetError)
            self._channel.send(Failed(str(error), is_budget_spent=is_budget_spent))
            return
        finally:
            self._prepared, self._step_batches = None, []
        self._channel.send(reply)
        if reply.visit.held_out_loss is None:
            # The kernel tends to wake the node on this CPU, so the node's handoff goes first.
            time.sleep(_HANDOFF_DELAY_S)
            self._model.load_values(parent, request.weights.grid_step)
            if private is None:
                loss = self._measure_held_out_loss(request.settings)
            else:
                loss = private.release_held_out_loss(self._poll_train_request)
            self._channel.send(HeldOutLoss(loss))

    def _run_visit(
        self, request: Train, state: VisitState, start: float, private: "PrivateVisit | None"
    ) -> Trained:
        settings = request.settings
        if private is None and self._prepared != Prepare(settings, request.data_position):
            self._step_batches = []
            self._notes.refresh_counts()
        planned_count = settings.get_planned_step_count(self._notes.training_note_count)
        padded_step_s = self._min_visit_s / planned_count
        if start + padded_step_s > request.deadline:
            self._wait_until(request.deadline)
            raise WorkerError("the visit deadline passed before the first step was complete")
        held_out_loss = None
        if private is None and self._step_s <= padded_step_s * _MAX_PADDING_UTILIZATION:
            held_out_loss = self._measure_held_out_loss(settings)
        max_step_count = planned_count if private is None else private.max_step_count
        while True:
            step_start = time.monotonic()
            if private is None:
                state.run_step(self._get_step_batches(request, state.step_count))
            else:
                private.run_step(state)
            self._step_s = time.monotonic() - step_start
            step_end = max(time.monotonic(), start + state.step_count * padded_step_s)
            next_step_s = self._step_s * (1.0 if private is None else _PRIVATE_STEP_MARGIN)
            next_step_end = step_end + max(next_step_s, padded_step_s)
            if state.step_count == max_step_count or next_step_end > request.deadline:
                break
            self._wait_until(step_end)
        self._warm_settings = settings
        charge = None
        if private is not None:
            epsilon = private.charge_steps(state.step_count)
            charge = PrivacyCharge(epsilon, private.expected_batch_size)
        values = state.round_weights()
        self._wait_until(step_end)
        visit = Visit(
            data_position=request.data_position,
            step_count=state.step_count,
            planned_step_count=planned_count,
            train_s=time.monotonic() - start,
            loss=state.mean_loss,
            held_out_loss=held_out_loss,
        )
        return Trained(self._buffer.write_values(values, state.grid_step), visit, charge)

    def _get_step_batches(self, request: Train, index: int) -> list[Batch]:
        if index < len(self._step_batches):
            return self._step_batches[index]
        position = request.data_position + index
        return create_step_batches(self._model, self._notes, request.settings, position)

    def _measure_held_out_loss(self, settings: TrainingSettings) -> float | None:
        batch_count = min(settings.steps_per_visit, _MAX_HELD_OUT_BATCHES)
        batches = create_held_out_batches(self._model, self._notes, settings, batch_count)
        return compute_mean_loss(self._model, batches)

    def _poll_train_request(self) -> bool:
        """Return whether a visit is waiting. A `Prepare` is deferred.

        In a small consortium a site is always on the route, so `Prepare` follows every visit.
        """
        while self._pending_train is None and (message := self._channel.receive(0.0)) is not None:
            if isinstance(message, Train):
                self._pending_train = message
            elif isinstance(message, Prepare):
                self._requested = message
        return self._pending_train is not None

    def _wait_until(self, deadline: float) -> None:
        message: Message | None
        while (message := self._channel.receive(deadline)) is not None:
            if isinstance(message, Cancel):
                raise WorkerError("the visit was cancelled")
            if isinstance(message, Prepare):
                self._requested = message

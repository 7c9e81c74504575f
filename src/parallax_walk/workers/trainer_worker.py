"""The training worker's request loop: preparation, shared memory, padding and cancellation."""

import contextlib
import time

from parallax_walk.adapter.update import Update
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import (
    ConfigurationError,
    MachineFaultError,
    ParallaxError,
    PrivacyBudgetError,
    UnknownSpendingError,
    UntrainableNotesError,
    WorkerError,
)
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.device_memory import release_cached_memory
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.contribution_file import store_slow_contribution
from parallax_walk.training.loading import load_pages
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.plain_trainer import PlainTrainer
from parallax_walk.training.privacy.attempts import UncommittedVisitsError, record_attempt
from parallax_walk.training.privacy.budget import open_budget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.trainer import (
    SiteTrainer,
    TooFewNotesError,
    VisitRequest,
    count_planned_steps,
)
from parallax_walk.workers.channel import WorkerChannel
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    Finished,
    Hello,
    Load,
    Message,
    Prepare,
    Release,
    Rounded,
    Train,
    Trained,
)
from parallax_walk.workers.priority import EARLY_VISIT_NICENESS, lower_priority
from parallax_walk.workers.weight_buffer import SharedWeights, WeightBuffer, decode_indices

_HANDOFF_DELAY_S = 0.01


class TrainerWorker:
    def __init__(
        self, channel: WorkerChannel, buffer: WeightBuffer, model: AdapterModel, hello: Hello
    ) -> None:
        self._channel = channel
        self._buffer = buffer
        self._model = model
        self._min_visit_s = hello.worker.min_visit_s
        is_spawned = hello.worker.fork_server_socket is None
        self._starves_inference = is_spawned and model.device.type == "cpu"
        self._notes = open_notes(hello.notes)
        if self._notes.training_note_count == 0:
            raise ConfigurationError("the site has no training notes; run `parallax data prepare`")
        self._requested: Prepare | None = None
        # Describes the shared weights if the model's adapter equals them.
        self._loaded: SharedWeights | None = None
        self._written_count = 0
        self._budget = open_budget(hello.notes)
        self._plain_trainer = PlainTrainer(model, self._notes)
        self._private_trainer: PrivateTrainer | None = None
        if is_spawned and hello.settings is not None:
            # This can take longer than a visit's deadline. A fork server has done it already.
            self._get_trainer(hello.settings)

    def serve_requests(self) -> None:
        """Return after `Release`."""
        while True:
            # A preparation runs only while no other message is waiting.
            message = self._channel.receive(None if self._requested is None else 0.0)
            if isinstance(message, Train):
                self._requested = None
                with self._notes.hold_snapshot():
                    self._handle_train(message)
                release_cached_memory(self._model.device)
            elif isinstance(message, Release):
                return
            elif isinstance(message, Load):
                self._load_weights(message.weights)
            elif isinstance(message, Prepare):
                self._requested = message
            elif message is None and (request := self._requested) is not None:
                self._requested = None
                # The visit meets the same error again, and reports it.
                with contextlib.suppress(Exception), self._notes.hold_snapshot():
                    self._buffer.prefault_pages(request.settings)
                    trainer = self._get_trainer(request.settings)
                    trainer.prepare_visit(request.settings, request.data_position, request.limit_s)
                release_cached_memory(self._model.device)
                # A warm-up overwrites the adapter.
                loaded, self._loaded = self._loaded, None
                if loaded is not None:
                    self._load_weights(loaded)

    def _get_trainer(self, settings: TrainingSettings) -> SiteTrainer:
        if not settings.privacy.enabled:
            return self._plain_trainer
        if self._private_trainer is None:
            self._private_trainer = PrivateTrainer(self._model, self._notes, self._budget)
        return self._private_trainer

    def _load_weights(self, shared: SharedWeights) -> None:
        values = self._buffer.get_values(shared.item_size)
        indices = decode_indices(shared.changed_pages)
        if self._loaded is None or indices is None:
            self._model.load_values(values, shared.grid_step)
        else:
            load_pages(self._model, values, shared.grid_step, indices)
        self._loaded = shared

    def _handle_train(self, message: Train) -> None:
        if message.age and self._starves_inference:
            # Under lookahead, the trainers of a small consortium never idle.
            lower_priority(EARLY_VISIT_NICENESS)
            self._starves_inference = False
        self._load_weights(message.weights)
        self._loaded, self._written_count = None, 0
        request = VisitRequest(
            self._buffer.get_values(message.weights.item_size),
            message.weights.grid_step,
            message.settings,
            message.step,
            message.data_position,
            message.deadline,
            is_loaded=True,
            report_deltas=self._report_deltas,
            age=message.age,
            origin=message.origin,
        )
        try:
            if request.settings.privacy.enabled:
                with record_attempt(self._budget.path, request.data_position) as attempt:
                    reply = self._run_visit(request._replace(**attempt._asdict()))
            else:
                reply = self._run_visit(request)
        except ParallaxError as error:
            # Any other exception ends the worker, which frees its memory and resets CUDA.
            self._model.clear_gradients()
            failure = Failed(
                str(error),
                # The node refuses visits for as long as the spending is unknown.
                is_budget_spent=isinstance(error, PrivacyBudgetError)
                and not isinstance(error, UnknownSpendingError),
                contribution=error.contribution if isinstance(error, TooFewNotesError) else None,
                has_untrainable_notes=isinstance(error, UntrainableNotesError),
                retry_s=error.remaining_s if isinstance(error, UncommittedVisitsError) else None,
                is_machine_fault=isinstance(error, MachineFaultError),
            )
            self._channel.send(failure)
            self._channel.send(Finished(None))
            return
        self._channel.send(reply)
        # The kernel tends to wake the node on this CPU, so the node's handoff goes first.
        time.sleep(_HANDOFF_DELAY_S)
        if request.settings.privacy.enabled:
            store_slow_contribution(self._budget.path, reply.contribution)
            self._channel.send(Finished(None))
        else:
            self._channel.send(Finished(self._plain_trainer.measure_held_out_loss(request)))

    def _run_visit(self, request: VisitRequest) -> Trained:
        planned_count = count_planned_steps(request.settings, self._notes)
        timer = PassTimer(self._min_visit_s / planned_count, self._wait_until)
        if time.monotonic() + timer.min_step_s > request.deadline:
            self._wait_until(request.deadline)
            raise WorkerError("the visit deadline passed before the first step was complete")
        update, visit, contribution = self._get_trainer(request.settings).run_visit(request, timer)
        shared = self._buffer.write_update(update, self._written_count, update.deltas.size)
        return Trained(shared, visit, contribution)

    def _report_deltas(self, update: Update, ready_count: int) -> None:
        shared = self._buffer.write_update(update, self._written_count, ready_count)
        self._written_count = ready_count
        self._channel.send(Rounded(shared, ready_count))

    def _wait_until(self, deadline: float) -> None:
        message: Message | None
        while (message := self._channel.receive(deadline)) is not None:
            if isinstance(message, Cancel):
                raise WorkerError("the visit was cancelled")
            if isinstance(message, Prepare):
                self._requested = message

"""A site's visits without privacy: batches in data order, and steps until the deadline."""

import time

from msgspec.structs import replace

from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import NonFiniteGradientError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.protocol.records import Visit
from parallax_walk.training.batches import (
    IGNORED_LABEL,
    Batch,
    create_held_out_batches,
    create_step_batches,
)
from parallax_walk.training.contribution import describe_plain_visit
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.probes import check_plain_gradient
from parallax_walk.training.trainer import TooFewNotesError, VisitRequest, VisitResult
from parallax_walk.training.visit import VisitState, compute_mean_loss, warm_up_training

# Steps beyond this many are tokenized during the visit.
_MAX_PREPARED_STEPS = 64
_MAX_HELD_OUT_BATCHES = 8


class PlainTrainer:
    def __init__(self, model: AdapterModel, notes: NoteDataset) -> None:
        self._model = model
        self._notes = notes
        self._prepared_key: tuple[object, ...] | None = None
        self._step_batches: list[list[Batch]] = []
        self._warm_settings: TrainingSettings | None = None

    def prepare_visit(self, settings: TrainingSettings, data_position: int, limit_s: float) -> None:
        step_count = settings.get_planned_step_count(self._notes.training_note_count)
        self._step_batches = [
            create_step_batches(self._model, self._notes, settings, data_position + index)
            for index in range(min(step_count, _MAX_PREPARED_STEPS))
        ]
        self._prepared_key = (settings, data_position, self._notes.revision)
        if settings != self._warm_settings:
            warm_up_training(self._model, settings)
            self._warm_settings = settings

    def run_visit(self, request: VisitRequest, timer: PassTimer) -> VisitResult:
        settings, note_count = request.settings, self._notes.training_note_count
        is_prepared = self._prepared_key == (settings, request.data_position, self._notes.revision)
        prepared_batches = self._step_batches if is_prepared else []
        self._prepared_key, self._step_batches = None, []
        contribution = describe_plain_visit(settings, note_count)
        scale = contribution.step_scale
        if scale == 0:
            raise TooFewNotesError(contribution)
        state = VisitState(
            self._model,
            request.values,
            request.grid_step,
            settings,
            request.step,
            scale,
            request.is_loaded,
            request.age,
        )
        planned_count = settings.get_planned_step_count(note_count)
        is_left_out: list[bool] = []
        for index in range(planned_count):
            start = time.monotonic()
            if index < len(prepared_batches):
                batches = prepared_batches[index]
            else:
                position = request.data_position + index
                batches = create_step_batches(self._model, self._notes, settings, position)
            try:
                with timer.measure_pass():
                    state.run_step(batches)
            except NonFiniteGradientError:
                check_plain_gradient(self._model)
                raise
            for batch in batches:
                is_left_out += (batch.labels == IGNORED_LABEL).all(1).tolist()
            timer.finish_step()
            if not request.has_time_for_step(start):
                break
        self._warm_settings = settings
        contribution = replace(
            contribution,
            is_limited_by_speed=state.step_count < planned_count,
            left_out_share=sum(is_left_out) / len(is_left_out),
        )
        visit = Visit(
            request.data_position,
            state.step_count,
            planned_count,
            timer.train_s,
            state.mean_loss,
            None,
        )
        return VisitResult(state.create_update(request.report_deltas), visit, contribution)

    def measure_held_out_loss(self, request: VisitRequest) -> float | None:
        """Return the loss of the request's own weights."""
        self._model.load_values(request.values, request.grid_step)
        batch_count = min(request.settings.steps_per_visit, _MAX_HELD_OUT_BATCHES)
        batches = create_held_out_batches(self._model, self._notes, request.settings, batch_count)
        return compute_mean_loss(self._model, batches)

"""Runs visits and evaluation in the calling process, on the CPU. This module imports torch."""

from collections.abc import Mapping

from parallax_walk.adapter.update import Update, apply_update, refine_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import WorkerError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.records import Ancestor, Record
from parallax_walk.training.batches import create_held_out_batches, create_step_batches
from parallax_walk.training.contribution import describe_plain_visit
from parallax_walk.training.visit import VisitState, compute_mean_loss

_loaded_model: AdapterModel | None = None


def load_model(spec: ModelSpec) -> AdapterModel:
    """Return the model for `spec`. The most recent one is cached."""
    global _loaded_model
    if _loaded_model is None or _loaded_model.spec != spec:
        _loaded_model = AdapterModel(spec, WorkerConfig(device="cpu"))
    return _loaded_model


def replay_visit(
    weights: Weights,
    model: ModelSpec,
    settings: TrainingSettings,
    notes_config: NotesConfig,
    step: int,
    data_position: int,
    step_count: int,
) -> Weights:
    """Return the weights after the visit that follows `step`, the step of the parent record.

    The result equals the author's bit for bit, given the same notes, CPU type, thread count and
    library versions.
    """
    inputs = (step, data_position, step_count)
    return apply_update(weights, _replay_update(weights, model, settings, notes_config, *inputs))


def replay_record(
    record: Record,
    parent: Weights,
    earlier_weights: Mapping[bytes, Weights],
    model: ModelSpec,
    settings: TrainingSettings,
    notes_config: NotesConfig,
) -> Weights:
    """Return the weights of an update record. `earlier_weights` has its ancestor's, by hash."""
    visit = record.visit
    assert visit is not None
    ancestor = visit.ancestor or Ancestor(record.step - 1, parent.weights_hash, 0)
    base, age = earlier_weights[ancestor.weights_hash], ancestor.max_age
    update_count = record.update_count - (record.step - ancestor.step)
    inputs = (update_count + age, visit.data_position, visit.step_count)
    update = _replay_update(base, model, settings, notes_config, *inputs, age)
    weights = apply_update(parent, refine_update(update, parent.grid_step))
    return weights.match_hash(record.weights_hash) or weights


def _replay_update(
    weights: Weights,
    model: ModelSpec,
    settings: TrainingSettings,
    notes_config: NotesConfig,
    step: int,
    data_position: int,
    step_count: int,
    age: int = 0,
) -> Update:
    if settings.privacy.enabled:
        raise WorkerError("a visit with training.privacy.enabled has secret noise and no replay")
    loaded, notes = load_model(model), open_notes(notes_config)
    scale = describe_plain_visit(settings, notes.training_note_count).step_scale
    state = VisitState(loaded, weights.values, weights.grid_step, settings, step, scale, age=age)
    for position in range(data_position, data_position + step_count):
        state.run_step(create_step_batches(loaded, notes, settings, position))
    return state.create_update()


def evaluate_loss(
    weights: Weights,
    model: ModelSpec,
    settings: TrainingSettings,
    notes_config: NotesConfig,
    note_count: int = 8,
) -> float:
    """Return the loss per token on at least `note_count` of a site's held-out notes."""
    loaded = load_model(model)
    loaded.load_values(weights.values, weights.grid_step)
    batch_count = -(-note_count // settings.batch_size)
    batches = create_held_out_batches(loaded, open_notes(notes_config), settings, batch_count)
    loss = compute_mean_loss(loaded, batches)
    if loss is None:
        raise WorkerError("the site has no held-out notes, or their loss is not finite")
    return loss

"""One visit without privacy: optimizer steps from the parent's weights, then rounding."""

import functools
import math
from collections.abc import Sequence

import numpy as np
import torch

from parallax_walk.adapter.grid import select_update_grid
from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import IntegerArray, change_grid
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import NonFiniteGradientError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import IGNORED_LABEL, Batch, create_batch
from parallax_walk.training.memory import MemoryFit
from parallax_walk.training.optimizer import GramOptimizer
from parallax_walk.training.rounding import round_update
from parallax_walk.training.update import DeltasCallback

# A batch with more tokens is split by rows. Another value would change the bits of a replay.
_MAX_TOKEN_COUNT = 4096


def compute_loss_sum(model: AdapterModel, batch: Batch) -> torch.Tensor:
    return compute_cross_entropy(model, batch, "sum")


def compute_cross_entropy(model: AdapterModel, batch: Batch, reduction: str) -> torch.Tensor:
    logits = model.module(**batch.model_inputs).logits
    return torch.nn.functional.cross_entropy(
        logits.flatten(0, 1).float(),
        batch.labels.flatten(),
        ignore_index=IGNORED_LABEL,
        reduction=reduction,
    )


def compute_gradients(model: AdapterModel, batches: Sequence[Batch]) -> float:
    """Set each factor's `grad` from the micro-batches of one step. Return the loss per token."""
    model.clear_gradients()
    token_count = max(1, sum(batch.token_count for batch in batches))
    total = torch.zeros((), device=model.device)
    # Only a visit on a CPU replays.
    is_replayed = model.device.type == "cpu"
    with _create_memory_fit(model).split_batches(batches, _MAX_TOKEN_COUNT, is_replayed) as parts:
        for part in parts:
            loss = compute_loss_sum(model, part) / token_count
            loss.backward()
            total += loss.detach()
    return total.item()


def get_logit_size(model: AdapterModel) -> int:
    """Return the peak bytes per token of `compute_loss_sum`: four float32 copies of the logits."""
    return 16 * len(model.module.get_input_embeddings().weight)


@functools.lru_cache(maxsize=1)
def _create_memory_fit(model: AdapterModel) -> MemoryFit:
    def run_forward(batch: Batch) -> None:
        model.module(**batch.model_inputs)

    return MemoryFit(model, run_forward, get_logit_size(model))


@torch.no_grad()
def compute_mean_loss(model: AdapterModel, batches: Sequence[Batch]) -> float | None:
    """Return the loss per token, or None if there are no tokens or the loss is not finite."""
    token_count = sum(batch.token_count for batch in batches)
    loss_sum = sum(compute_loss_sum(model, batch).item() for batch in batches)
    return loss_sum / token_count if token_count and math.isfinite(loss_sum) else None


class VisitState:
    """A visit in progress. It owns the model's weights, and reads `values` until it finishes."""

    def __init__(
        self,
        model: AdapterModel,
        values: IntegerArray,
        grid_step: float,
        settings: TrainingSettings,
        step: int,
        step_scale: float = 1.0,
        is_loaded: bool = False,
        age: int = 0,
    ) -> None:
        factor = settings.get_schedule_factor(step)
        delta_step = settings.peak_grid_step * factor * settings.depth_factor
        self._grid = select_update_grid(model.spec, values, grid_step, delta_step)
        self.grid_step = self._grid.grid_step
        self.step_count = 0
        self._model = model
        self._learning_rate = settings.learning_rate * factor * step_scale
        self._learning_rate *= settings.get_age_factor(age)
        self._optimizer = GramOptimizer(model, self._learning_rate)
        self._losses: list[float] = []
        self._parent = change_grid(values, grid_step, self.grid_step)
        if not is_loaded or grid_step != self.grid_step:
            model.load_values(self._parent, self.grid_step)

    @property
    def mean_loss(self) -> float | None:
        return sum(self._losses) / len(self._losses) if self._losses else None

    def run_step(self, batches: Sequence[Batch]) -> None:
        loss = compute_gradients(self._model, batches)
        if not math.isfinite(loss):
            raise NonFiniteGradientError(f"the loss of step {self.step_count + 1} is {loss}")
        # A step has no token if none of its examples can be trained.
        if any(batch.token_count for batch in batches):
            self._losses.append(loss)
        self.step_count += 1
        self._optimizer.apply_gradients()

    def create_update(self, report_deltas: DeltasCallback | None = None) -> Update:
        """Raise WorkerError for a non-finite or oversized update."""
        self._model.clear_gradients()
        # Step t of the optimizer has a root mean square of at most sqrt(t) * learning_rate.
        max_size = 2 * self._learning_rate * self.step_count**1.5 / self._grid.delta_step
        scale = self._grid.delta_scale
        deltas = round_update(
            self._model.flat_weights, self.grid_step, self._parent, max_size, report_deltas, scale
        )
        return Update(deltas, self.grid_step, delta_scale=scale)


def warm_up_training(model: AdapterModel, settings: TrainingSettings) -> None:
    """Run a one-step visit without notes, to initialize kernels and memory."""
    text = "warm up " * settings.sequence_length
    batch = create_batch(model, [text] * settings.batch_size, settings.sequence_length, 0)
    values = np.zeros(model.spec.parameter_count, np.int16)
    state = VisitState(model, values, settings.peak_grid_step, settings, settings.warmup_steps)
    state.run_step([batch])
    state.create_update()

"""Loads the model for a first manifest, and proves that it trains and generates. Imports torch."""

from collections.abc import Sequence

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import BaseDtype, TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.inference.generation import warm_up_generation
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pinning import pin_model
from parallax_walk.model.spec import TINY_MODEL_NAME, create_tiny_model_spec
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.visit import VisitState

_TINY_ADAPTER_MB = 0.5
_PROBE_TEXTS = ("The patient has no pain at rest.", "Follow up in two weeks.")


def load_checked_model(
    name: str,
    settings: TrainingSettings,
    rank: int | None = None,
    alpha: float | None = None,
    target_modules: Sequence[str] | None = None,
    dtype: BaseDtype | None = None,
    revision: str | None = None,
) -> AdapterModel:
    """Return the model after a plain step, a private step and a completion have succeeded."""
    options = (rank, alpha, target_modules, dtype, revision)
    if name == TINY_MODEL_NAME and any(option is not None for option in options):
        raise ConfigurationError(
            f"{name} takes none of --rank, --alpha, --target-module, --dtype and --revision"
        )
    stage = "loading"
    try:
        if name == TINY_MODEL_NAME:
            model = AdapterModel(create_tiny_model_spec(_TINY_ADAPTER_MB), WorkerConfig())
        else:
            model = pin_model(name, rank or 8, alpha, target_modules, dtype or "float32", revision)
        stage = "a completion"
        warm_up_generation(model)
        stage = "a training step"
        _run_steps(model, settings)
    except ParallaxError:
        raise
    except Exception as error:
        # No note has been read, so the library's message is safe to report.
        raise ConfigurationError(
            f"model {name} fails in {stage} with {type(error).__name__}: {error}"
        ) from error
    return model


def _run_steps(model: AdapterModel, settings: TrainingSettings) -> None:
    """Run both kinds of step, because a later manifest can change `training.privacy.enabled`."""
    weights = create_initial_weights(model.spec, settings)
    state = VisitState(model, weights.values, weights.grid_step, settings, 0)
    batches = [create_batch(model, _PROBE_TEXTS, settings.sequence_length, 0)]
    state.run_step(batches)
    if not RowClipper(model).compute_clipped_sum(batches).any():
        raise ConfigurationError(f"a private step of {model.spec.name} has no finite gradient")
    state.create_update()
    model.load_values(weights.values, weights.grid_step)

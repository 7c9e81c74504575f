"""Loads the model for a command, and proves that it trains and generates. Imports torch."""

import contextlib
from collections.abc import Iterator, Sequence
from datetime import date

from msgspec.structs import replace

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import BaseDtype, ModelSpec, TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.inference.generation import warm_up_generation
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pinning import add_file_hashes, pin_model
from parallax_walk.model.probes import ModelMismatchError
from parallax_walk.model.spec import TINY_MODEL_NAME, create_tiny_model_spec
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.probes import compute_probes, verify_inference, verify_training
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
    template_date: date | None = None,
) -> AdapterModel:
    """Return the model with its probes, after both kinds of step and a completion succeeded."""
    options = (rank, alpha, target_modules, dtype, revision)
    if name == TINY_MODEL_NAME and any(option is not None for option in options):
        raise ConfigurationError(
            f"{name} takes none of --rank, --alpha, --target-module, --dtype and --revision"
        )
    with _report_errors(name, "loading"):
        if name == TINY_MODEL_NAME:
            model = AdapterModel(create_tiny_model_spec(_TINY_ADAPTER_MB), WorkerConfig())
        else:
            model = pin_model(
                name,
                rank or 8,
                alpha,
                target_modules,
                dtype or "float32",
                revision,
                template_date=template_date,
            )
    with _report_errors(name, "a completion"):
        warm_up_generation(model)
    with _report_errors(name, "a training step"):
        _run_steps(model, settings)
    _pin_probes(model)
    return model


def update_model_pins(
    spec: ModelSpec, model_directory: str | None, replaces_probes: bool
) -> ModelSpec:
    """Return `spec` with all file hashes and with probes. Existing ones must match this machine."""
    if spec.tiny is None:
        spec = add_file_hashes(spec, model_directory)
    if replaces_probes:
        spec = replace(spec, probes=None)
    with _report_errors(spec.name, "loading"):
        model = AdapterModel(spec, WorkerConfig(model_directory=model_directory))
    try:
        _pin_probes(model)
    except ModelMismatchError as error:
        if spec.probes is None:
            raise
        raise ConfigurationError(
            f"{error}. To require this machine's results of all sites, pass --replace-probes"
        ) from None
    return model.spec


def verify_site_model(spec: ModelSpec, config: WorkerConfig, is_trainer: bool) -> None:
    """Run the probes that the site's workers run at their start."""
    with _report_errors(spec.name, "loading"):
        model = AdapterModel(spec, config)
    with _report_errors(spec.name, "its probes"):
        verify_inference(model)
        if is_trainer:
            verify_training(model)


def _pin_probes(model: AdapterModel) -> None:
    with _report_errors(model.spec.name, "its probes"):
        verify_inference(model)
        verify_training(model)
    model.spec = replace(model.spec, probes=model.spec.probes or compute_probes(model))


@contextlib.contextmanager
def _report_errors(model_name: str, stage: str) -> Iterator[None]:
    try:
        yield
    except ParallaxError:
        raise
    except Exception as error:
        # No note has been read, so the library's message is safe to report.
        raise ConfigurationError(
            f"model {model_name} fails in {stage} with {type(error).__name__}: {error}"
        ) from error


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

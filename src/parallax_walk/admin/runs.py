"""Manifest edits that order the next run, or join the runs of two copies of the authority."""

import secrets

from msgspec.structs import replace

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.manifest import Manifest, Run, RunModel
from parallax_walk.config.model import ModelSpec, PrivacySettings, TrainingSettings
from parallax_walk.training.defaults import change_privacy_mode


def order_run(manifest: Manifest, model: ModelSpec, run_id: int | None = None) -> Manifest:
    """Return `manifest` with a new run on `model`, for the next serial. It cancels any rollback."""
    run_id = run_id or 1 + secrets.randbelow(2**32)
    training = replace(manifest.training, privacy=replace(manifest.training.privacy, run_id=run_id))
    # Weights are named by their hash, so no two runs may start from the same ones.
    weights = create_initial_weights(replace(model, seed=run_id), training)
    return replace(
        manifest,
        model=model,
        training=training,
        rollback=None,
        run=Run(run_id, manifest.serial + 1, weights.weights_hash, training),
        earlier_runs=tuple(manifest.runs.values()),
    )


def merge_runs(kept: Manifest, incoming: Manifest) -> Manifest:
    """Return `kept` with the runs and pinned files of both.

    The newest run is that of `kept`, unless only `incoming` has started one. It brings its training
    settings, because those of another model can damage the adapter. The privacy guarantee stays at
    least as strong as that of `kept`.
    """
    own, other = kept.runs, incoming.runs
    newest = incoming if own.keys() < other.keys() else kept
    runs = other | own
    for key in own.keys() & other.keys():
        model = own[key].model
        runs[key] = RunModel(own[key].run, model.merge_pins(other[key].model).merge_pins(model))
    run, model = runs.pop(newest.run.run_id)
    earlier_runs = tuple(runs.values())
    training = _keep_guarantee(newest.training, kept.training.privacy)
    return replace(kept, model=model, training=training, run=run, earlier_runs=earlier_runs)


def _keep_guarantee(training: TrainingSettings, guarantee: PrivacySettings) -> TrainingSettings:
    if guarantee.enabled and not training.privacy.enabled:
        training = change_privacy_mode(training, is_private=True)
    privacy = replace(
        training.privacy,
        enabled=training.privacy.enabled or guarantee.enabled,
        epsilon=min(training.privacy.epsilon, guarantee.epsilon),
        delta=min(training.privacy.delta, guarantee.delta),
    )
    return replace(training, privacy=privacy)

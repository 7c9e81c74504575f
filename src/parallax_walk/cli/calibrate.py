"""`parallax consortium calibrate`: adopt the default training settings for the model."""

from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    ModelDirectoryOption,
    open_authority,
)
from parallax_walk.cli.api_options import JsonOption
from parallax_walk.cli.consortium_changes import sign_change


def calibrate_training(
    model_directory: ModelDirectoryOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Measure the model as init does, and reset the rate, schedule, steps, batch and noise.

    The privacy limits and the planned visits stay as they are.
    """
    from msgspec.structs import replace

    from parallax_walk.config.worker_config import WorkerConfig
    from parallax_walk.model.adapter_model import AdapterModel
    from parallax_walk.training.calibration import measure_noise_tolerance
    from parallax_walk.training.defaults import reset_tuning

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    worker = WorkerConfig(model_directory=str(model_directory) if model_directory else None)
    tolerance = measure_noise_tolerance(AdapterModel(manifest.model, worker))
    training = reset_tuning(manifest.training, tolerance)
    sign_change(authority, replace(manifest, training=training), as_json)

"""Deriving the weights of step 0, which follow from the settings of the first manifest."""

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.errors import CorruptDataError
from parallax_walk.storage.layout import FIRST_MANIFEST_KEY_0_2_0, get_manifest_key


class InitialWeights:
    def __init__(self, context: Context) -> None:
        self._context = context
        # A manifest from before release 0.5.0 lacks `initial_training`.
        keys = [get_manifest_key(*item) for item in context.manifest.ancestors[:1]]
        stored = map(context.host.disk.store.read_value, [*keys, FIRST_MANIFEST_KEY_0_2_0])
        manifests = map(context.host.signer.verify_manifest, filter(None, stored))
        self._earlier_settings = [item.training for item in (*manifests, context.manifest)]
        self._failed_serial: int | None = None

    @property
    def is_derivable(self) -> bool:
        """False once `derive_weights` has failed under the current manifest."""
        return self._failed_serial != self._context.manifest.serial

    def derive_weights(self) -> Weights:
        """Return the genesis weights, or raise CorruptDataError. It runs as a compute job."""
        manifest, trainer = self._context.manifest, self._context.host.trainer
        candidates = (manifest.initial_training, *self._earlier_settings, manifest.training)
        for training in dict.fromkeys(filter(None, candidates)):
            initial = trainer.create_initial_weights(
                replace(manifest, model=manifest.runs[0].model, training=training)
            )
            if weights := initial.match_hash(manifest.genesis.weights_hash):
                return weights
        self._failed_serial = manifest.serial
        raise CorruptDataError(
            f"the settings of manifest {manifest.serial} do not reproduce the weights of step 0; "
            "sign and push any change, which adds the first manifest's settings"
        )

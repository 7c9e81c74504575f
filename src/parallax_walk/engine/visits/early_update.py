"""The result of an early visit, encoded and hashed before its turn."""

from dataclasses import dataclass

from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.linear_hash import add_hashes, hash_deltas
from parallax_walk.adapter.update import Update, refine_update
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import CachedWeights, UnappliedDiff
from parallax_walk.protocol.records import Visit, compute_hash


@dataclass(frozen=True, slots=True)
class EarlyUpdate:
    update: Update
    visit: Visit
    diff: bytes
    deltas_hash: bytes

    def attach_to_hash(self, parent_hash: bytes) -> UnappliedDiff | None:
        """Name the result from the parent's name alone, or return None if that is impossible."""
        weights_hash = add_hashes(parent_hash, self.deltas_hash)
        return UnappliedDiff(weights_hash, parent_hash, self.diff) if weights_hash else None

    def refine_grid(self, parent: Weights) -> "EarlyUpdate":
        """A late update must not move the weights back to the coarser grid of its ancestor."""
        update = refine_update(self.update, parent.grid_step)
        if update is self.update:
            return self
        return encode_early_update(update, self.visit, parent.parameter_count)

    def apply_to_weights(self, parent: Weights, is_version: bool) -> CachedWeights:
        """A version is named by its cryptographic hash."""
        weights = decode_weights(self.diff, parent)
        named = weights if is_version else weights.name_linearly(parent)
        return CachedWeights(named, parent.weights_hash, self.diff)


def encode_early_update(update: Update, visit: Visit, parameter_count: int) -> EarlyUpdate:
    diff = encode_detached_update(update, parameter_count)
    deltas_hash = hash_deltas(
        update.deltas, update.block_indices, update.grid_step, parameter_count
    )
    return EarlyUpdate(update, replace(visit, diff_hash=compute_hash(diff)), diff, deltas_hash)

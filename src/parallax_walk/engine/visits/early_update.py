"""The result of an early visit, encoded and hashed before its turn."""

from dataclasses import dataclass

from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.linear_hash import add_hashes, has_grid, hash_deltas, refine_hash
from parallax_walk.adapter.update import Update, refine_update, scale_deltas
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import CachedWeights, UnappliedDiff
from parallax_walk.protocol.records import Record, Visit, compute_hash

# The grid of private training is halved a few times in a run.
GRID_RATIOS = tuple(2**exponent for exponent in range(1, 7))


@dataclass(frozen=True, slots=True)
class EarlyUpdate:
    update: Update
    visit: Visit
    parameter_count: int
    diff: bytes
    deltas_hash: bytes

    def attach_to_record(self, parent: Record) -> UnappliedDiff | None:
        """Name the result without the weights of `parent`, or return None if that is impossible."""
        name = refine_hash(get_linear_hash(parent), self.update.grid_step, self.parameter_count)
        weights_hash = name and add_hashes(name, self.deltas_hash)
        return UnappliedDiff(weights_hash, parent.weights_hash, self.diff) if weights_hash else None

    def refine_grid(self, parent: Record) -> "EarlyUpdate":
        """Follow halvings of the grid, which the name of the weights of `parent` shows."""
        for grid_step in (self.update.grid_step / ratio for ratio in GRID_RATIOS):
            if has_grid(get_linear_hash(parent), grid_step, self.parameter_count):
                return self.refine_to_grid(grid_step)
        return self

    def refine_to_grid(self, grid_step: float) -> "EarlyUpdate":
        """A late update must not move the weights back to the coarser grid of its ancestor."""
        update = refine_update(self.update, grid_step)
        if update is self.update:
            return self
        return encode_early_update(update, self.visit, self.parameter_count)

    def apply_to_weights(self, parent: Weights) -> CachedWeights:
        """Return the result under its linear hash."""
        weights = decode_weights(self.diff, parent).name_linearly(parent)
        return CachedWeights(weights, parent.weights_hash, self.diff)


def encode_early_update(update: Update, visit: Visit, parameter_count: int) -> EarlyUpdate:
    diff = encode_detached_update(update, parameter_count)
    deltas = scale_deltas(update.deltas, update.delta_scale)
    deltas_hash = hash_deltas(deltas, update.block_indices, update.grid_step, parameter_count)
    visit = replace(visit, diff_hash=compute_hash(diff))
    return EarlyUpdate(update, visit, parameter_count, diff, deltas_hash)


def get_linear_hash(record: Record) -> bytes:
    """Return the linear hash of the record's weights if it names one, or else their other hash."""
    weights_hash, linear_hash = record.version_hashes or (None, b"")
    return linear_hash if weights_hash == record.weights_hash else record.weights_hash

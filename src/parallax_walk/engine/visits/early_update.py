"""The result of an early visit, encoded and hashed before its turn."""

from dataclasses import dataclass

from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.linear_hash import add_hashes, has_grid, hash_deltas
from parallax_walk.adapter.update import Update, refine_update, scale_deltas
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import CachedWeights, UnappliedDiff
from parallax_walk.protocol.records import Record, Visit, compute_hash

# The grid of private training is halved a few times in a run, and never twice within one age.
GRID_RATIO = 2


@dataclass(frozen=True, slots=True)
class EarlyUpdate:
    update: Update
    visit: Visit
    parameter_count: int
    diff: bytes
    deltas_hash: bytes

    def attach_to_record(self, parent: Record) -> UnappliedDiff | None:
        """Name the result without the weights of `parent`, or return None if that is impossible."""
        weights_hash = add_hashes(_get_linear_hash(parent), self.deltas_hash)
        return UnappliedDiff(weights_hash, parent.weights_hash, self.diff) if weights_hash else None

    def refine_grid(self, parent: Record) -> "EarlyUpdate":
        """Follow a halving of the grid, which the name of the weights of `parent` shows."""
        grid_step = self.update.grid_step / GRID_RATIO
        if not has_grid(_get_linear_hash(parent), grid_step, self.parameter_count):
            return self
        return self.refine_to_grid(grid_step)

    def refine_to_grid(self, grid_step: float) -> "EarlyUpdate":
        """A late update must not move the weights back to the coarser grid of its ancestor."""
        update = refine_update(self.update, grid_step)
        if update is self.update:
            return self
        return encode_early_update(update, self.visit, self.parameter_count)

    def apply_to_weights(self, parent: Weights) -> tuple[CachedWeights, CachedWeights]:
        """Return the result under its linear hash, and under its cryptographic hash."""
        weights = decode_weights(self.diff, parent)
        return (
            CachedWeights(weights.name_linearly(parent), parent.weights_hash, self.diff),
            CachedWeights(weights, parent.weights_hash, self.diff),
        )


def encode_early_update(update: Update, visit: Visit, parameter_count: int) -> EarlyUpdate:
    diff = encode_detached_update(update, parameter_count)
    deltas = scale_deltas(update.deltas, update.delta_scale)
    deltas_hash = hash_deltas(deltas, update.block_indices, update.grid_step, parameter_count)
    visit = replace(visit, diff_hash=compute_hash(diff))
    return EarlyUpdate(update, visit, parameter_count, diff, deltas_hash)


def _get_linear_hash(record: Record) -> bytes:
    """Return the linear hash of the record's weights if it names one, or else their other hash."""
    weights_hash, linear_hash = record.version_hashes or (None, b"")
    return linear_hash if weights_hash == record.weights_hash else record.weights_hash

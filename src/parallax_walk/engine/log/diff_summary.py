"""What an acceptor needs to know about a diff in order to vote for it without the weights."""

from typing import NamedTuple

from parallax_walk.adapter.linear_hash import add_hashes, hash_deltas, refine_hash
from parallax_walk.adapter.update import get_delta_bound, scale_deltas
from parallax_walk.adapter.update_codec import decode_deltas, read_parameter_count
from parallax_walk.engine.visits.early_update import get_linear_hash
from parallax_walk.errors import ConfigurationError, CorruptDataError
from parallax_walk.protocol.records import Record
from parallax_walk.training.update_limit import measure_norm


class DiffSummary(NamedTuple):
    # The linear hash of the change.
    deltas_hash: bytes
    grid_step: float
    parameter_count: int
    norm: float
    # At least the largest change of one weight, in grid steps.
    delta_bound: int

    def name_result(self, parent: Record) -> bytes | None:
        """Return the linear hash of the result, or None if that takes the weights of `parent`."""
        refined = refine_hash(get_linear_hash(parent), self.grid_step, self.parameter_count)
        return refined and add_hashes(refined, self.deltas_hash)


def summarize_diff(diff: bytes, max_parameter_count: int) -> DiffSummary:
    """Decode `diff`, which may be of an earlier run, or raise CorruptDataError. It is CPU-bound."""
    if (parameter_count := read_parameter_count(diff)) > max_parameter_count:
        # No verdict on the diff: this site may lack the manifest of its run.
        raise ConfigurationError(f"no known run has the {parameter_count} weights of a staged diff")
    update = decode_deltas(diff, parameter_count)
    if update is None:
        raise CorruptDataError("a staged diff is no encoded update")
    deltas = scale_deltas(update.deltas, update.delta_scale)
    deltas_hash = hash_deltas(deltas, update.block_indices, update.grid_step, parameter_count)
    norm, bound = measure_norm(update), get_delta_bound(update)
    return DiffSummary(deltas_hash, update.grid_step, parameter_count, norm, bound)

"""Rounds a visit's update to the grid without shrinking it. See journal/update-rounding.md."""

import functools
import math
import warnings
from collections.abc import Iterator

import numpy as np
import torch
from numpy.typing import NDArray

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.grid import check_magnitude
from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import IntegerArray, get_magnitude
from parallax_walk.errors import MachineFaultError
from parallax_walk.training.update import DeltasCallback

# Slices of this length stay in the CPU cache, and bound the temporary memory on a GPU.
_CPU_SLICE_LENGTH = CHUNK_LENGTH // 4
_GPU_SLICE_LENGTH = 1 << 24
_SAMPLE_SIZE = 4096
# Below this fraction of a grid step, an update cannot be told from float32 rounding error.
_MIN_THRESHOLD = 0.05
# On a grid so coarse that no weight changes by this many grid steps, the nearest points would
# erase the step. It is then rounded at random, without bias.
_MIN_ROUNDED_MAGNITUDE = 0.8


def round_update(
    weights: torch.Tensor,
    grid_step: float,
    parent: IntegerArray,
    max_size: float,
    report_deltas: DeltasCallback | None = None,
    delta_scale: int = 1,
) -> IntegerArray:
    """Return the rounded difference of `weights` from `parent`, and overwrite `weights`.

    Raises MachineFaultError unless the update's root mean square is at most `max_size`.
    `parent` is in grid steps, and `max_size` and the result in units of `delta_scale` grid steps.
    A CPU is slow enough at this that `report_deltas` lets the first segments leave while the
    others are rounded.
    """
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        # torch warns about read-only arrays, but this one is only read.
        origins = torch.from_numpy(parent).to(weights.device)
    indices = _get_sample_indices(len(weights), weights.device)
    sample = weights[indices].div_(grid_step).sub_(origins[indices]).div_(delta_scale)
    magnitudes = sample.abs_().nan_to_num_(0, 0).cpu().numpy()
    threshold = _select_threshold(magnitudes)
    # Changes too rare to be in the sample are clamped: listing them slows the codec by a half.
    limit = max(1.0, float(np.floor(magnitudes.max() + np.float32(1 - threshold))))
    deltas = torch.empty_like(weights, dtype=_select_type(limit))
    squared_norm = torch.zeros((), device=weights.device)
    slices = _stream_slices(deltas, grid_step, delta_scale, None, report_deltas, weights, origins)
    for update, origin, output in slices:
        update.div_(grid_step).sub_(origin)
        if delta_scale != 1:
            update.div_(delta_scale)
        squared_norm += update.dot(update)
        # The conversion to integers truncates, several times faster than `trunc_`.
        output.copy_(update.add_(update.sign(), alpha=1 - threshold).clamp_(-limit, limit))
    size = math.sqrt(squared_norm.item() / len(weights))
    if not size <= max_size:
        raise MachineFaultError(
            f"the update is refused: its root mean square is {size:.3g} grid steps, "
            f"and the limit is {max_size:.3g}"
        )
    magnitude = 2**15 if parent.itemsize == 2 else get_magnitude(parent)
    check_magnitude(limit + magnitude / delta_scale)
    return deltas.cpu().numpy()


def round_change(
    change: torch.Tensor,
    grid_step: float,
    block_indices: IntegerArray | None,
    report_deltas: DeltasCallback | None = None,
    delta_scale: int = 1,
) -> Update:
    """Round a private step to multiples of `delta_scale` grid steps, and overwrite `change`."""
    delta_step = grid_step * delta_scale
    magnitude = max(bound.abs().item() for bound in change.aminmax()) / delta_step
    if not magnitude < 2**31:
        raise MachineFaultError(
            f"the update is refused: a weight changes by {magnitude} grid steps"
        )
    deltas = torch.empty_like(change, dtype=_select_type(magnitude + 1))
    slices = _stream_slices(deltas, grid_step, delta_scale, block_indices, report_deltas, change)
    for part, output in slices:
        part.div_(delta_step)
        if magnitude < _MIN_ROUNDED_MAGNITUDE:
            part.add_(torch.rand_like(part).sub_(0.5))
        output.copy_(part.round_())
    return Update(deltas.cpu().numpy(), grid_step, block_indices, delta_scale)


def split_slices(*tensors: torch.Tensor) -> Iterator[tuple[torch.Tensor, ...]]:
    """Yield corresponding slices of flat tensors, for several passes over each slice."""
    length = _CPU_SLICE_LENGTH if tensors[0].is_cpu else _GPU_SLICE_LENGTH
    return zip(*(tensor.split(length) for tensor in tensors), strict=True)


def _stream_slices(
    deltas: torch.Tensor,
    grid_step: float,
    delta_scale: int,
    block_indices: IntegerArray | None,
    report_deltas: DeltasCallback | None,
    *inputs: torch.Tensor,
) -> Iterator[tuple[torch.Tensor, ...]]:
    """Yield slices of `inputs` and `deltas`, and report the deltas that the caller has written."""
    is_streamed = deltas.is_cpu and deltas.dtype == torch.int8
    for index, slices in enumerate(split_slices(*inputs, deltas)):
        ready_count = index * _CPU_SLICE_LENGTH
        if report_deltas and is_streamed and index and ready_count % CHUNK_LENGTH == 0:
            report_deltas(
                Update(deltas.numpy(), grid_step, block_indices, delta_scale), ready_count
            )
        yield slices


def _select_type(magnitude: float) -> torch.dtype:
    return torch.int8 if magnitude < 2**7 else torch.int16 if magnitude < 2**15 else torch.int32


@functools.lru_cache(maxsize=1)
def _get_sample_indices(weight_count: int, device: torch.device) -> torch.Tensor:
    # Multiples of the golden ratio spread evenly over any tensor layout.
    positions = np.arange(_SAMPLE_SIZE) * ((math.sqrt(5) - 1) / 2) % 1 * weight_count
    return torch.from_numpy(positions.astype(np.int64)).to(device)


def _select_threshold(magnitudes: NDArray[np.float32]) -> float:
    """Return the fraction above which to round away from zero.

    At that threshold, the projection of the rounded update on the exact one has its full length.
    A fixed threshold of 0.5 would erase the update of a visit that was cut short.
    """
    fractions = magnitudes - np.floor(magnitudes)
    # A stable descending sort. Unique integer keys sort ten times faster than with `stable`.
    keys = -fractions.view(np.int32).astype(np.int64) * _SAMPLE_SIZE + np.arange(_SAMPLE_SIZE)
    order = np.sort(keys) % _SAMPLE_SIZE
    fractions, magnitudes = fractions[order], magnitudes[order]
    gains = magnitudes.cumsum(dtype=np.float64).astype(np.float32)
    exact_gain = torch.from_numpy(fractions).dot(torch.from_numpy(magnitudes)).item()
    index = min(int(gains.searchsorted(np.float32(exact_gain))), _SAMPLE_SIZE - 1)
    return max(_MIN_THRESHOLD, float(fractions[index]))

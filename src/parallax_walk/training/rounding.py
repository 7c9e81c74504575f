"""Rounds a visit's update to the grid without shrinking it. See journal/update-rounding.md."""

import math

import numpy as np
import torch

from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.errors import WorkerError

# Slices of this length stay in the CPU cache, and bound the temporary memory on a GPU.
_CPU_SLICE_LENGTH = 1 << 17
_GPU_SLICE_LENGTH = 1 << 24
_SAMPLE_SIZE = 4096
# Below this fraction of a grid step, an update cannot be told from float32 rounding error.
_MIN_THRESHOLD = 0.05
# float32 represents every grid point below this value.
_VALUE_LIMIT = 2**24


def round_update(points: torch.Tensor, parent: torch.Tensor, max_size: float) -> IntegerArray:
    """Return the rounded difference from `parent`, and overwrite `points`. All are in grid steps.

    Raises WorkerError if the update is not finite, or its root mean square exceeds `max_size`.
    """
    # Multiples of the golden ratio spread evenly over any tensor layout.
    positions = np.arange(_SAMPLE_SIZE) * ((math.sqrt(5) - 1) / 2) % 1 * len(points)
    indices = torch.from_numpy(positions.astype(np.int64)).to(points.device)
    magnitudes = (points[indices] - parent[indices]).abs_().nan_to_num_(0, 0).cpu()
    threshold = _select_threshold(magnitudes)
    # Changes too rare to be in the sample are clamped: listing them slows the codec by a half.
    limit = max(1.0, (magnitudes.max() + (1 - threshold)).floor().item())
    length = _CPU_SLICE_LENGTH if points.device.type == "cpu" else _GPU_SLICE_LENGTH
    squared_norm = torch.zeros((), device=points.device)
    for update, origin in zip(points.split(length), parent.split(length), strict=True):
        update.sub_(origin)
        squared_norm += update.dot(update)
        update.add_(update.sign(), alpha=1 - threshold).trunc_()
        update.clamp_(-limit, limit)
    size = math.sqrt(squared_norm.item() / len(points))
    if not size <= max_size:
        raise WorkerError(
            f"the update is refused: its root mean square is {size:.3g} grid steps, "
            f"and the limit is {max_size:.3g}"
        )
    magnitude = max(abs(bound.item()) for bound in parent.aminmax()) + limit
    if magnitude >= _VALUE_LIMIT:
        raise WorkerError(
            f"a weight is {magnitude:.3g} grid steps from zero, and the limit is "
            f"{_VALUE_LIMIT}; raise training.learning_rate"
        )
    return convert_to_integers(points, limit)


def convert_to_integers(deltas: torch.Tensor, magnitude: float) -> IntegerArray:
    """Return whole-numbered `deltas` in the narrowest type that holds `magnitude`."""
    dtype = torch.int8 if magnitude < 2**7 else torch.int16 if magnitude < 2**15 else torch.int32
    return deltas.to(dtype).cpu().numpy()


def _select_threshold(magnitudes: torch.Tensor) -> float:
    """Return the fraction above which to round away from zero.

    At that threshold, the projection of the rounded update on the exact one has its full length.
    A fixed threshold of 0.5 would erase the update of a visit that was cut short.
    """
    fractions, order = magnitudes.frac().sort(descending=True, stable=True)
    gains = magnitudes[order].cumsum(0)
    index = torch.searchsorted(gains, fractions.dot(magnitudes[order])).clamp(max=len(gains) - 1)
    return max(_MIN_THRESHOLD, fractions[index].item())

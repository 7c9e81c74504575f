"""The control loop that lowers the depth and the momentum of `auto` while updates overshoot.

Each visit reports an overshoot, which `momentum.VisitRule` measures. The records carry
its running mean, and the level that follows from it. No torch. See journal/lookahead-momentum.md.
"""

from typing import NamedTuple

import msgspec

# Reports are clamped to this magnitude, so that a single site cannot move the mean far.
MAX_OVERSHOOT = 8.0
# The level falls above the first mean, and rises below the second. A stable walk has about 0.3.
_UNSTABLE_OVERSHOOT, _STABLE_OVERSHOOT = 1.5, 0.75
# The largest changes of the level in one turnaround. They are in proportion to the mean's distance
# from its threshold, up to twice _UNSTABLE_OVERSHOOT and down to 0.
_LEVEL_DECREASE, _LEVEL_INCREASE = 1.0, 0.5
MIN_LEVEL = -8.0
# A turnaround counts as at least this many updates, over which the mean is taken.
_MIN_WINDOW_LENGTH = 8


class DepthControl(NamedTuple):
    mean_overshoot: float = 0.0
    # The binary logarithm of the factor on the depth and the momentum. At most 0.
    depth_level: float = 0.0


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """The fields of the record on whose weights an early visit trains."""

    generation: int
    rollback_serial: int
    depth_level: float
    # The hash of the consortium's genesis record, and the record's run.
    genesis_hash: bytes = b""
    run_id: int = 0


def add_overshoot(control: DepthControl, overshoot: float, age: int) -> DepthControl:
    """Return the state after an update that reported `overshoot`, and was `age` updates old."""
    window_length = max(_MIN_WINDOW_LENGTH, age + 1)
    overshoot = _clamp(overshoot, -MAX_OVERSHOOT, MAX_OVERSHOOT)
    mean = control.mean_overshoot + (overshoot - control.mean_overshoot) / window_length
    increase = _LEVEL_INCREASE * _clamp(1 - mean / _STABLE_OVERSHOOT, 0, 1)
    # A deep walk regains about three sites in a turnaround, so that it nears its limit slowly.
    increase *= _MIN_WINDOW_LENGTH / window_length
    decrease = _LEVEL_DECREASE * _clamp(mean / _UNSTABLE_OVERSHOOT - 1, 0, 1)
    level = control.depth_level + (increase - decrease) / window_length
    return DepthControl(mean, _clamp(level, MIN_LEVEL, 0.0))


def _clamp(value: float, minimum: float, maximum: float) -> float:
    """NaN gives `maximum`."""
    return max(minimum, min(maximum, value))

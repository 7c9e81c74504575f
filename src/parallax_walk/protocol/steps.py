"""Step numbers, which neither decrease nor repeat, whatever a recovery has lost.

No surviving disk need know the highest step that a reader has seen, or even the last recovery. A
recovery that can lose updates therefore adds an offset to the steps, which follows the clock.
"""

from parallax_walk.errors import ConfigurationError

# 2025-01-01T00:00:00Z.
EPOCH_UNIX_TIME = 1_735_689_600
# Far above any rate of updates. Steps stay exact in the doubles of JSON clients for 285 years.
STEPS_PER_SECOND = 10**6
# A thousand updates per second take 31 years to reach it.
MAX_UPDATE_COUNT = 10**12
MAX_STEP_OFFSET = 2**53 - MAX_UPDATE_COUNT


def get_update_count(step: int, step_offset: int) -> int:
    """Return the number of updates behind `step`, which schedules and checkpoints follow."""
    # Builds before release 0.5.0 added multiples of MAX_UPDATE_COUNT, and stored no offset.
    return (step - step_offset) % MAX_UPDATE_COUNT


def compute_step_offset(unix_time: float, known_step: int) -> int:
    """Return an offset above every step that can have followed `known_step` until `unix_time`."""
    offset = int(unix_time - EPOCH_UNIX_TIME) * STEPS_PER_SECOND
    if offset <= known_step + STEPS_PER_SECOND:
        # Some clock is or was wrong, so it does not bound the updates since `known_step`.
        offset += ((known_step - offset) // MAX_UPDATE_COUNT + 2) * MAX_UPDATE_COUNT
    if offset > MAX_STEP_OFFSET:
        raise ConfigurationError(
            f"at the node's Unix time {unix_time:.0f}, steps would exceed 2^53; correct its clock"
        )
    return offset

"""Step numbers, which neither decrease nor repeat, whatever a recovery has lost.

No surviving disk need know the highest step that a reader has seen. A recovery that can lose
updates therefore continues in a range of steps that only its generation can open.
"""

# A thousand updates per second take 31 years to fill a range, and the first 9,000 ranges are
# exact in the doubles of JSON clients.
STEPS_PER_GENERATION = 10**12


def get_update_count(step: int) -> int:
    """Return the number of updates behind `step`, which schedules and checkpoints follow."""
    return step % STEPS_PER_GENERATION


def renumber_step(step: int, generation: int) -> int:
    """Return the step in the range of `generation` that has the update count of `step`."""
    return generation * STEPS_PER_GENERATION + get_update_count(step)

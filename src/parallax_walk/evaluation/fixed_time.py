"""Extends the scoring of a mixture-of-experts model, whose time depends on its tokens."""

import statistics
import time
from collections.abc import Sequence

from parallax_walk.evaluation.scoring import Scorer, Scores, Steps
from parallax_walk.training.batches import Batch

_PADDING_PASS_COUNT = 3
# Scoring is extended to this multiple of the time that padding takes.
_TIME_MARGIN = 1.25


def score_in_fixed_time(
    scorer: Scorer, weights_hash: bytes | None, batches: Sequence[Batch], padding: Batch
) -> Steps[Scores]:
    """Occupy the worker for a time that follows from `padding`, which has every batch's shape.

    The time between steps, in which the worker answers analysts, does not count.
    """
    _, durations_s = yield from _time_steps(
        scorer.score_batches(weights_hash, [padding] * _PADDING_PASS_COUNT)
    )
    pass_s = _TIME_MARGIN * statistics.median(durations_s)
    scores, durations_s = yield from _time_steps(scorer.score_batches(weights_hash, batches))
    remaining_s = len(batches) * pass_s - sum(durations_s)
    while remaining_s > 0:
        start = time.monotonic()
        time.sleep(min(pass_s, remaining_s))
        remaining_s -= time.monotonic() - start
        yield
    return scores


def _time_steps(steps: Steps[Scores]) -> Steps[tuple[Scores, list[float]]]:
    durations_s: list[float] = []
    while True:
        start = time.monotonic()
        try:
            next(steps)
        except StopIteration as end:
            return end.value, durations_s
        durations_s.append(time.monotonic() - start)
        yield

"""Times a visit's forward, backward and optimizer passes, and pads them as a stand-in for a GPU.

Only time inside `measure_pass` counts as training. Loading, tokenizing, noise, rounding and the
privacy budget's write stay outside it, so they lengthen the visit however long the padding is.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

# A worker that is still in a step this long after the deadline is killed.
DEADLINE_GRACE_S = 2.0
# A planned wait wakes its thread this often, because the node kills a worker that stays asleep.
WAKEUP_INTERVAL_S = 0.5


def sleep_until(deadline: float) -> None:
    while (remaining_s := deadline - time.monotonic()) > WAKEUP_INTERVAL_S:
        time.sleep(WAKEUP_INTERVAL_S)
    time.sleep(max(0.0, remaining_s))


class PassTimer:
    """`wait_until` blocks until a `time.monotonic()` value, and may raise to cancel the visit."""

    def __init__(
        self, min_step_s: float = 0.0, wait_until: Callable[[float], None] = sleep_until
    ) -> None:
        self.min_step_s = min_step_s
        # The duration of all passes so far, padding included.
        self.train_s = 0.0
        self._wait_until = wait_until
        self._step_count = 0

    @contextmanager
    def measure_pass(self) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self.train_s += time.monotonic() - start

    def finish_step(self) -> None:
        """Wait until the passes have taken `min_step_s` per step."""
        self._step_count += 1
        with self.measure_pass():
            self._wait_until(time.monotonic() + self._step_count * self.min_step_s - self.train_s)

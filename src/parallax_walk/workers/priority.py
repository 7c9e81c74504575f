"""The CPU priority of worker processes."""

import contextlib
import os

# Inference yields to a visit that holds the token. A spawned worker adds this to its niceness.
INFERENCE_NICENESS = 10
# Under lookahead, a CPU trainer adds this. Linux then gives it 75% of a core that inference also
# needs, so a step that is planned for 60% of the deadline takes 80%.
EARLY_VISIT_NICENESS = 5


def lower_priority(increment: int) -> None:
    """Add `increment` to the niceness of every thread. `os.nice` changes only the calling one."""
    niceness = os.nice(0) + increment
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, int(thread_id), niceness)

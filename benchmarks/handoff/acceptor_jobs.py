"""Times an acceptor's jobs, alone and beside a thread that needs the interpreter lock.

Usage: python -m benchmarks.handoff.acceptor_jobs [--adapter-mb 16] [--changed-share 0.14]

Beside that thread, a job waits for about one switch interval each time NumPy releases the lock.
It needs two free cores. Times are milliseconds, as the median of several runs.
"""

import argparse
import sys
import threading
import time
from statistics import median

import numpy as np

from parallax_walk.adapter.codec import encode_weights, round_weights
from parallax_walk.adapter.update import BLOCK_LENGTH, Update
from parallax_walk.adapter.update_batch import apply_encoded_updates
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.log.diff_summary import summarize_diff
from parallax_walk.node.main import THREAD_SWITCH_INTERVAL_S

DIFF_COUNT, GRID_MULTIPLE, RUN_COUNT = 16, 15, 7


def create_jobs(parameter_count, changed_share):
    generator, diffs = np.random.default_rng(0), []
    for _ in range(DIFF_COUNT):
        blocks = np.flatnonzero(generator.random(parameter_count // BLOCK_LENGTH) < changed_share)
        deltas = generator.normal(0, 1, blocks.size * BLOCK_LENGTH).round().astype(np.int8)
        diffs.append(encode_detached_update(Update(deltas, 1.0, blocks), parameter_count))
    base = Weights(generator.normal(0, 30, parameter_count).astype(np.int16)).name_linearly()
    summed = apply_encoded_updates(base, diffs)
    rounded = round_weights(summed, GRID_MULTIPLE)
    return {
        "check one diff": lambda: summarize_diff(diffs[0], parameter_count),
        f"sum {DIFF_COUNT} diffs": lambda: apply_encoded_updates(base, diffs).name_linearly(base),
        "round": lambda: round_weights(summed, GRID_MULTIPLE),
        "encode": lambda: encode_weights(rounded, summed, GRID_MULTIPLE),
    }


def measure_job_ms(job):
    durations_ms = []
    for _ in range(RUN_COUNT):
        started_at = time.perf_counter()
        job()
        durations_ms.append(1000 * (time.perf_counter() - started_at))
    return median(durations_ms)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--adapter-mb", type=float, default=16)
    parser.add_argument("--changed-share", type=float, default=0.14)
    arguments = parser.parse_args()
    jobs = create_jobs(int(arguments.adapter_mb * 1e6 / 4), arguments.changed_share)
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    alone_ms = {name: measure_job_ms(job) for name, job in jobs.items()}

    def hold_lock():
        while True:
            pass

    threading.Thread(target=hold_lock, daemon=True).start()
    print(
        "; ".join(f"{k}: {alone_ms[k]:.1f}, {measure_job_ms(job):.0f}" for k, job in jobs.items())
    )


if __name__ == "__main__":
    main()

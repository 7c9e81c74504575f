"""The time of an acceptor's compute jobs, alone and beside a busy event loop.

    python -m benchmarks.handoff.acceptor_jobs --adapter-mb 16

The stand-in for the event loop runs Python code in bursts, and makes a system call after each. It
needs a second core. Run the same file with another release's interpreter to compare the two.
"""

import argparse
import os
import statistics
import sys
import threading
import time

import numpy as np

from parallax_walk.adapter.codec import encode_weights, round_weights
from parallax_walk.adapter.update import BLOCK_LENGTH, BLOCKS_PER_PAGE, Update
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.log.diff_summary import summarize_diff
from parallax_walk.engine.weights import cache
from parallax_walk.node.main import MAX_FREE_BYTES, THREAD_SWITCH_INTERVAL_S
from parallax_walk.workers.allocator import configure_allocator

CHANGED_COUNTS = {0: 0, 16: 573_000, 84: 1_310_000}
GRID_MULTIPLE, BURST_S, BURST_COUNT = 13, 0.0003, 8
# On the grid of private training, the pages of factor A need int32 and those of B int16.
TENSOR_LENGTH = 1 << 16


def create_diff(generator, parameter_count, changed_count):
    page_count = round(changed_count / BLOCK_LENGTH / BLOCKS_PER_PAGE)
    pages = generator.choice(parameter_count // BLOCK_LENGTH // BLOCKS_PER_PAGE, page_count, False)
    indices = (np.sort(pages)[:, None] * BLOCKS_PER_PAGE + np.arange(BLOCKS_PER_PAGE)).reshape(-1)
    deltas = np.rint(generator.normal(0, 1.3, indices.size * BLOCK_LENGTH)).astype(np.int8)
    return encode_detached_update(Update(deltas, 1.0, indices), parameter_count)


def create_jobs(adapter_mb):
    generator, count = np.random.default_rng(0), round(adapter_mb * 1000) * BLOCK_LENGTH
    changed_count = np.interp(adapter_mb, *zip(*CHANGED_COUNTS.items(), strict=True))
    diffs = [create_diff(generator, count, changed_count) for _ in range(16)]
    is_factor_a = np.arange(count) // TENSOR_LENGTH % 2 == 0
    values = generator.normal(0, 100, count) + is_factor_a * generator.uniform(-5e5, 5e5, count)
    weights = Weights(values.astype(np.int32)).name_linearly()
    old = Weights((values + generator.normal(0, 4, count)).astype(np.int32))
    base, rounded = round_weights(old, GRID_MULTIPLE), round_weights(weights, GRID_MULTIPLE)
    delta = encode_weights(rounded, base, GRID_MULTIPLE)

    def create_sum(size):
        name = cache.apply_encoded_updates(weights, diffs[:size]).name_linearly().weights_hash
        return lambda: cache.apply_and_verify(diffs[:size], weights, name)

    return {
        "check a diff": lambda: summarize_diff(diffs[0], count),
        **{f"sum of {size} diffs": create_sum(size) for size in (2, 16)},
        "round": lambda: round_weights(weights, GRID_MULTIPLE),
        "encode": lambda: encode_weights(rounded, base, GRID_MULTIPLE),
        "snapshot": lambda: encode_weights(weights, None),
        "decode": lambda: cache.decode_and_verify(delta, base, rounded.weights_hash),
    }


def run_event_loop(busy_share, is_stopped):
    descriptor = os.open(os.devnull, os.O_WRONLY)
    while not is_stopped.is_set():
        for _ in range(BURST_COUNT):
            end_s = time.perf_counter() + BURST_S
            while time.perf_counter() < end_s:
                pass
            os.write(descriptor, b"frame")
        time.sleep(BURST_COUNT * BURST_S * (1 / busy_share - 1))
    os.close(descriptor)


def measure_job(job, repeat_count):
    """Return the median elapsed and CPU milliseconds."""
    samples = []
    for _ in range(repeat_count):
        start = time.perf_counter(), time.thread_time()
        job()
        samples.append((time.perf_counter() - start[0], time.thread_time() - start[1]))
    return [1000 * statistics.median(column) for column in zip(*samples, strict=True)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--adapter-mb", type=float, default=16)
    parser.add_argument("--busy-share", type=float, default=0.6)
    parser.add_argument("--repeats", type=int, default=15)
    arguments = parser.parse_args()
    configure_allocator(MAX_FREE_BYTES, max_arena_count=1)
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    print(f"{'median ms':18}{'alone':>9}{'elapsed':>9}{'CPU':>9}")
    for name, job in create_jobs(arguments.adapter_mb).items():
        alone_ms, is_stopped = measure_job(job, arguments.repeats)[1], threading.Event()
        thread = threading.Thread(target=run_event_loop, args=(arguments.busy_share, is_stopped))
        thread.start()
        elapsed_ms, cpu_ms = measure_job(job, arguments.repeats)
        is_stopped.set()
        thread.join()
        print(f"{name:18}{alone_ms:9.2f}{elapsed_ms:9.2f}{cpu_ms:9.2f}")


if __name__ == "__main__":
    main()

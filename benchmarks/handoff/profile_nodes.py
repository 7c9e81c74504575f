"""Run a scenario with a sampling profiler in every node, and print where the CPU time goes.

    python -m benchmarks.handoff.profile_nodes SCENARIO.json OUTPUT_DIRECTORY --lookahead-depth 24

Each sample charges the CPU time that a thread has used since the last one to its current stack.
Only the measured time of the scenario counts. The profiler adds about 5% to the nodes' time.
"""

import argparse
import gc
import json
import os
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import uvloop

from parallax_walk.cli.bench import print_figure
from parallax_walk.node.main import run_node

SAMPLE_INTERVAL_S = 0.004
DIRECTORY_VARIABLE = "PROFILE_DIRECTORY"


def get_thread_frames():
    """CPython 3.11 can deadlock if a garbage collection runs within `sys._current_frames`."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames()
    finally:
        if was_enabled:
            gc.enable()


def run_profiled_node(config):
    """Append each stack to a file of this process, with its Unix time and CPU seconds."""
    file = (Path(os.environ[DIRECTORY_VARIABLE]) / f"{os.getpid()}.stacks").open("ab", 0)
    cpu_times = Counter()

    def record_sample(_, main_frame):
        frames = get_thread_frames() | {threading.get_ident(): main_frame}
        for thread in threading.enumerate():
            # After a fork, the main thread still has the `native_id` of its parent.
            thread_id = os.getpid() if thread is threading.main_thread() else thread.native_id
            # This is the CPU clock of a Linux thread, which fails safely if the thread has ended.
            with suppress(OSError, TypeError):
                cpu_s = time.clock_gettime(~thread_id << 3 | 6)
                if (added_s := cpu_s - cpu_times[thread_id]) > 0:
                    names, frame = [], frames.get(thread.ident)
                    while frame is not None:
                        names.append(f"{frame.f_globals['__name__']}:{frame.f_code.co_qualname}")
                        frame = frame.f_back
                    names.append(f"thread:{thread.name.split('_')[0].split('-')[0]}")
                    file.write(f"{time.time():.0f} {added_s:.6f} {' '.join(names)}\n".encode())
                cpu_times[thread_id] = cpu_s

    signal.signal(signal.SIGPROF, record_sample)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S)
    run_node(config)


def print_profile(directory, row_count):
    with (directory / "events.jsonl").open() as events:
        start_time = next(e["time"] for e in map(json.loads, events) if e["t"] >= 0)
    inclusive_s, own_s = Counter(), Counter()
    for path in directory.glob("*.stacks"):
        for line in path.read_text().replace("parallax_walk.", "").splitlines()[:-1]:
            unix_time, cpu_s, *names = line.split()
            if float(unix_time) > start_time:
                own_s[names[0]] += float(cpu_s)
                inclusive_s.update(dict.fromkeys(names, float(cpu_s)))
    print(f"{own_s.total():.1f} core-seconds\n   all    own")
    for name, cpu_s in inclusive_s.most_common(row_count):
        print(f"{cpu_s / own_s.total():6.1%} {own_s[name] / own_s.total():6.1%} {name}")


def main():
    from parallax_walk.testbed.bench import run_bench
    from parallax_walk.testbed.cluster.local import ClusterOptions
    from parallax_walk.testbed.scenario import load_scenario

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--lookahead-depth", type=int, default=0)
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--row-count", type=int, default=120)
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    os.environ[DIRECTORY_VARIABLE] = str(directory)
    options = ClusterOptions(
        lookahead_depth=arguments.lookahead_depth,
        node_entry_point="benchmarks.handoff.profile_nodes:run_profiled_node",
    )
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    report = uvloop.run(run_bench(scenario, directory, options))
    print_figure("report", report | {"reads_by_kind": None})
    print_profile(directory, arguments.row_count)


if __name__ == "__main__":
    main()

"""Run a scenario, and split the nodes' CPU time among functions by reading each thread's clock.

    python -m benchmarks.handoff.trace_cpu SCENARIO.json OUTPUT_DIRECTORY --lookahead-depth 40

A sampling profiler charges a short job to the wait that follows it, and an idle site has only short
jobs. Here a function's time excludes that of its timed callees. Each call costs about 1 us more.
`--report-only` reads an earlier run. Times are microseconds for each update and site.
"""

import argparse
import json
import os
import pkgutil
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from benchmarks.handoff.trace_phases import get_function_name
from benchmarks.handoff.trace_stalls import wrap_method
from benchmarks.handoff.trace_token import DIRECTORY_VARIABLE, wrap_function
from parallax_walk.node.main import run_node
from parallax_walk.testbed.scenario import load_scenario

SAMPLE_INTERVAL_S = 5.0
TIMED_FUNCTIONS = (
    "overlay.connection:Connection.data_received",
    "overlay.connection:Connection.write_fragment",
    "overlay.links:LinkLayer._run_tick",
    "overlay.pacing:Scheduler.send_backlog",
    "overlay.topology:Topology._compute_view",
    "engine.routing.network:Network.receive_frame",
    "engine.routing.network:Network._deliver_payload",
    "engine.site:SiteEngine._poll",
    "engine.site:SiteEngine._advertise",
    "engine.weights.store:WeightStore.follow_chain",
    "engine.weights.store:WeightStore.collect_garbage",
    "node.asyncio_host:AsyncioHost.log_event",
    "node.asyncio_host:Ed25519Signer.verify_signature",
)
TIMED_MODULE_FUNCTIONS = (
    "engine.weights.bulk_tree:plan_bulk_paths",
    "walk.tour:draw_tour",
    *os.environ.get("EXTRA_FUNCTIONS", "").split(),
)


class CpuTracer:
    def __init__(self, path):
        self._file, self._local = path.open("ab", 0), threading.local()
        self._times_s, self._counts = Counter(), Counter()
        for name in TIMED_FUNCTIONS:
            wrap_method(name)(partial(self._time_call, name.split(":")[1]))
        for name in TIMED_MODULE_FUNCTIONS:
            owner, _, attribute = name.rpartition("." if "." in name.split(":")[1] else ":")
            owner = pkgutil.resolve_name("parallax_walk." + owner)
            wrap_function(owner, attribute)(partial(self._time_call, name.split(":")[1]))
        wrap_method("engine.site:SiteEngine.start")(self._start_engine)
        wrap_method("engine.routing.network:Network._dispatch")(self._dispatch_message)
        wrap_method("node.scheduler:Scheduler.invoke_callback")(self._invoke_callback)
        wrap_method("node.scheduler:Scheduler._run_job")(self._run_job)

    def _time_call(self, name, function, *arguments, **keywords):
        callee_times_s = self._local.__dict__.setdefault("callee_times_s", [0.0])
        callee_times_s.append(0.0)
        start_s = time.thread_time()
        try:
            return function(*arguments, **keywords)
        finally:
            cpu_s = time.thread_time() - start_s
            self._times_s[name] += cpu_s - callee_times_s.pop()
            self._counts[name] += 1
            callee_times_s[-1] += cpu_s

    def _dispatch_message(self, function, network, origin, message):
        self._time_call(f"message {type(message).__name__}", function, network, origin, message)

    def _invoke_callback(self, function, scheduler, callback, *arguments):
        name = f"callback {get_function_name(callback)}"
        self._time_call(name, function, scheduler, callback, *arguments)

    def _run_job(self, function, scheduler, job, callback):
        self._time_call(f"job {get_function_name(job)}", function, scheduler, job, callback)

    def _start_engine(self, function, engine):
        for component in vars(engine).values():
            if hasattr(component, "poll"):
                name = f"{type(component).__name__}.poll"
                component.poll = partial(self._time_call, name, component.poll)
        self._engine, self._roles = engine, {False}
        self._totals = self._read_totals()
        engine.context.host.clock.call_later(SAMPLE_INTERVAL_S, self._write_sample)
        function(engine)

    def _read_totals(self):
        return time.process_time(), time.thread_time(), self._engine.replica.anchor.step

    def _write_sample(self):
        totals, is_log_site = self._read_totals(), self._engine.diff_log.is_following
        process_s, loop_s, step_count = (a - b for a, b in zip(totals, self._totals, strict=True))
        times_s, counts = dict(self._times_s), dict(self._counts)
        self._times_s, self._counts = Counter(), Counter()
        times_s["(untimed)"] = process_s - sum(times_s.values())
        times_s |= {"(process)": process_s, "(event loop)": loop_s}
        if self._roles == {is_log_site}:
            line = time.time(), is_log_site, step_count, times_s, counts
            self._file.write(msgspec.json.encode(line) + b"\n")
        self._totals, self._roles = totals, {is_log_site}
        self._engine.context.host.clock.call_later(SAMPLE_INTERVAL_S, self._write_sample)


def run_traced_node(config):
    CpuTracer(Path(os.environ[DIRECTORY_VARIABLE]) / f"{config.site_id}.cpu")
    run_node(config)


def print_times(directory, duration_s, from_s, row_count):
    with (directory / "events.jsonl").open() as events:
        start_time = next(e["time"] - e["t"] for e in map(json.loads, events) if e["t"] >= 0)
    lines = [
        json.loads(x) for path in directory.glob("*.cpu") for x in path.read_text().splitlines()
    ]
    lines = [x for x in lines if from_s + SAMPLE_INTERVAL_S < x[0] - start_time < duration_s]
    for role, is_log_site in (("log sites", True), ("other sites", False)):
        samples, times_s, counts = [x for x in lines if x[1] == is_log_site], Counter(), Counter()
        for *_, sample_times_s, sample_counts in samples:
            times_s.update(sample_times_s)
            counts.update(sample_counts)
        step_count, elapsed_s = sum(x[2] for x in samples), SAMPLE_INTERVAL_S * len(samples)
        print(f"{role}: {step_count / elapsed_s:.1f} updates/s; us an update, calls a second")
        for name, cpu_s in times_s.most_common(row_count):
            print(f"{1e6 * cpu_s / step_count:5.0f} {counts[name] / elapsed_s:5.1f} {name[-44:]}")


def main():
    from parallax_walk.testbed.bench import run_bench
    from parallax_walk.testbed.cluster.local import ClusterOptions

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--lookahead-depth", default="auto")
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--from-s", type=float, default=30.0)
    parser.add_argument("--row-count", type=int, default=40)
    parser.add_argument("--report-only", action="store_true")
    arguments = parser.parse_args()
    directory, depth = arguments.output_directory.resolve(), arguments.lookahead_depth
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    if not arguments.report_only:
        directory.mkdir(parents=True)
        os.environ[DIRECTORY_VARIABLE] = str(directory)
        options = ClusterOptions(
            lookahead_depth=depth if depth == "auto" else int(depth),
            node_entry_point="benchmarks.handoff.trace_cpu:run_traced_node",
        )
        uvloop.run(run_bench(scenario, directory, options))
    print_times(directory, scenario.duration_s, arguments.from_s, arguments.row_count)


if __name__ == "__main__":
    main()

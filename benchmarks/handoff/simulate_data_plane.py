"""The rate and the cost of updates on a scenario's sites and links, in the simulator.

    python -m benchmarks.handoff.simulate_data_plane scenarios/consortium-private.json 0 8 256:5

A run is DEPTH[:VISIT_S[:WARMUP_S[:DURATION_S]]], and has a process of its own. The warm-up starts
with the first visit. Visits are private, versions are published, and readers read.

Weights and link rates are divided by --scale, and all other bytes of a frame take that much less
time, so transfers last as long as at full size. Sizes are reported at full size. The checker is
off. The column of CPU times is measured here: it leaves out the link layer, and the arithmetic on
weights is that of the scaled adapter. Work takes no simulated time unless --cpu gives it the fixed
costs of testbed/simulator/cpu.py. This starves the acceptors in the second and third windows:

    python -m benchmarks.handoff.simulate_data_plane scenarios/consortium-private.json 100 --cpu \
        --fault starve:acceptors --cores 0.25 --fault-windows 2 --windows 5
"""

import argparse
import gc
import math
import statistics
import sys
import time
from collections import Counter
from functools import partial
from itertools import product
from multiprocessing import Process
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.handoff.checkpoint_meter import CheckpointMeter
from parallax_walk.adapter.update import BLOCK_LENGTH, Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import Advertisements, decode_message
from parallax_walk.engine.routing import network
from parallax_walk.overlay import background_share
from parallax_walk.overlay.router import Envelope
from parallax_walk.testbed.scenario import load_scenario
from parallax_walk.testbed.simulator import host, links, simulation, trainer
from parallax_walk.testbed.simulator.cpu import CpuCosts
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.training.defaults import create_default_training

# The fields of a message that hold encoded weights or diffs.
SCALED_FIELDS = {"data", "diff"}
# The engine's constants in bytes that are compared with link rates or with sizes of weights.
SCALED_CONSTANTS = {
    *("CONTROL_SIZE", "MIN_CHUNK_SIZE", "RELAYED_CHUNK_SIZE", "MAX_CHUNK_SIZE", "MIN_BULK_SIZE"),
    *("MIN_PART_SIZE", "ENCODED_BYTES_PER_S", "MEMORY_BUDGET_BYTES", "SCRUB_BYTES_PER_S"),
    *(
        "ACCEPTOR_MEMORY_BUDGET_BYTES",
        "BASE_BUDGET_BYTES",
        "MAX_SMALL_BASE_SIZE",
        "DELTA_CHUNK_SIZE",
    ),
}
# A private visit changes about this many weights of a 16 MB and of an 84 MB adapter.
CHANGED_COUNTS = {0: 0, 16: 573_000, 84: 1_310_000}
# In grid steps.
DELTA_DEVIATION, INITIAL_DEVIATION = 0.9, 30
NOISE_TOLERANCE = 0.02
GRAY_DISK_SLOWDOWN, GRAY_LINK_SLOWDOWN = 300, 50
START_TIMEOUT_S, COPY_INTERVAL_S = 60.0, 0.5
_ENVELOPE_DECODER = msgspec.msgpack.Decoder(Envelope)
_TYPES_BY_TAG = {}


def get_message_type(payload):
    """A message is a MessagePack array that starts with its tag."""
    tag = payload[1] if payload[0] < 0xA0 else payload[3]
    if tag not in _TYPES_BY_TAG:
        _TYPES_BY_TAG[tag] = type(decode_message(payload))
    return _TYPES_BY_TAG[tag]


class IgnoredCalls:
    def __getattr__(self, name):
        return self

    def __call__(self, *arguments, **keywords):
        return None


class ScaledFrame(bytes):
    """Takes the time of `scaled_size` bytes on a link."""

    def __len__(self):
        return self.scaled_size


class Meter:
    """Counts from its creation, or from the last `reset_counts`."""

    def __init__(self, world, scale):
        self._world, self._scale = world, scale
        # By epoch and slot, when each update without a `saved` event was proposed.
        self._proposed_at = {}
        self._send_frame, world.links.send_frame = world.links.send_frame, self._count_frame
        world.listeners.append(self._count_event)
        for site_host in world.hosts.values():
            engine = site_host.engine
            engine.receive_frame = partial(self._time_frame, engine.receive_frame)
            engine._poll = partial(self._time_call, "(polls)", engine._poll)
            site_host.run_compute = partial(self._time_compute, site_host.run_compute)
            engine.replica.add_commit_listener(self._count_records)
        self.reset_counts()

    def reset_counts(self):
        self.frame_counts, self.sizes, self.cpu_s = Counter(), Counter(), Counter()
        self.sent_sizes, self.event_counts = Counter(), Counter()
        self.records, self.saves, self.save_delays_s = {}, [], []
        self.link_sizes = Counter()
        for site_host in self._world.hosts.values():
            if site_host.cpu:
                site_host.cpu.used_s.clear()
        self.first_slot = max(
            item.engine.replica.anchor.slot for item in self._world.hosts.values()
        )
        self._own_s, self.max_gap_s, self._saved_at = 0.0, 0.0, self._world.loop.now

    def _count_frame(self, site, neighbor, frame, priority):
        started_at = time.perf_counter()
        payload = _ENVELOPE_DECODER.decode(frame).payload
        kind = get_message_type(payload)
        name, fields = kind.__name__, SCALED_FIELDS.intersection(kind.__struct_fields__)
        message = decode_message(payload) if fields else None
        scaled_size = sum(len(getattr(message, field) or b"") for field in fields)
        size = len(frame) + (self._scale - 1) * scaled_size
        self.frame_counts[name] += 1
        self.sizes[name] += size
        self.sent_sizes[site] += size
        self.link_sizes[site, neighbor, name] += size
        frame = ScaledFrame(frame)
        frame.name, frame.scaled_size = name, max(1, size // self._scale)
        self._send_frame(site, neighbor, frame, priority)
        self._own_s += time.perf_counter() - started_at

    def _time_frame(self, receive_frame, neighbor, frame):
        self._time_call(getattr(frame, "name", ""), receive_frame, neighbor, frame)

    def _time_compute(self, run_compute, function, callback):
        run_compute(partial(self._time_call, "(compute jobs)", function), callback)

    def _time_call(self, name, function, *arguments):
        started_at = time.perf_counter() - self._own_s
        result = function(*arguments)
        self.cpu_s[name] += time.perf_counter() - self._own_s - started_at
        return result

    def _count_records(self, records):
        self.records.update((item.slot, item) for item in records if item.slot > self.first_slot)

    def _count_event(self, now, site, event, fields):
        self.event_counts[f"{event} {str(fields.get('cause', ''))[:48]}".strip()] += 1
        if event == "proposed" and fields["kind"] == "update":
            self._proposed_at[fields["epoch"], fields["slot"]] = now
        if event == "saved":
            self.save_delays_s.append(
                now - self._proposed_at.pop((fields["epoch"], fields["slot"]), now)
            )
            self.saves.append(fields["train_s"])
            self.max_gap_s, self._saved_at = max(self.max_gap_s, now - self._saved_at), now

    def describe_saves(self):
        delays = " ".join(
            f"{x:.2f}" for x in np.percentile(self.save_delays_s or [0], (50, 90, 99))
        )
        count = sum(self._world.loop.now - t > 10 for t in self._proposed_at.values())
        return f"  record to saved, s (p50 p90 p99): {delays}; {count} unsaved after 10 s so far"

    def describe_fullest_link(self, duration_s):
        shares = {}
        for (site, neighbor, name), size in self.link_sizes.items():
            rate = self._scale * self._world.links.endpoints[site][neighbor].bytes_per_s
            shares.setdefault((site, neighbor), Counter())[name] = size / rate / duration_s
        link, by_name = max(shares.items(), key=lambda item: item[1].total())
        parts = ", ".join(f"{name} {share:.0%}" for name, share in by_name.most_common(4))
        return f"  fullest link {link}: offered {by_name.total():.0%} of its rate ({parts})"

    def describe_modeled_cpu(self, duration_s):
        hosts, acceptors = self._world.hosts, dict(find_tail(self._world).child_acceptors)
        parts = []
        for name, sites in (("acceptor", acceptors), ("other site", hosts.keys() - acceptors)):
            used_s = sum((Counter(hosts[site].cpu.used_s) for site in sites), Counter())
            shares = {kind: round(x / len(sites) / duration_s, 3) for kind, x in used_s.items()}
            parts.append(f"{name} {sum(shares.values()):.3f} {shares}")
        return f"  modeled cores, mean: {'; '.join(parts)}"

    def describe_counts(self, duration_s, row_count):
        updates = [item for item in self.records.values() if item.visit]
        count, events = max(1, len(updates)), self.event_counts
        ages = [item.step - 1 - item.visit.ancestor.step for item in updates if item.visit.ancestor]
        ages = ages or [0]
        dropped_count = sum(n for name, n in events.items() if "visit_dropped" in name)
        diff_size = self._scale * sum(item.diff_size for item in updates) / count
        lines = [
            f"  {len(self.saves) / duration_s:.2f} saved and {len(updates) / duration_s:.2f} "
            f"committed updates/s, {sum(self.saves) / duration_s:.2f} sites computing, "
            f"age mean {statistics.mean(ages):.1f} max {max(ages)}, {dropped_count} dropped, "
            f"longest gap {self.max_gap_s:.1f} s",
            f"  per update: {self.sizes.total() / count / 1e6:.2f} MB, "
            f"{self.frame_counts.total() / count:.0f} frames, "
            f"{self.cpu_s.total() / count * 1e3:.1f} ms; diff {diff_size / 1e3:.0f} kB; "
            f"busiest sender {max(self.sent_sizes.values()) * 8e-6 / duration_s:.0f} Mb/s",
            self.describe_saves(),
            self.describe_fullest_link(duration_s),
            *([self.describe_modeled_cpu(duration_s)] if self._world.hosts[0].cpu else []),
            f"  records: {dict(Counter(item.kind.value for item in self.records.values()))}",
            f"  events: {dict(events.most_common(row_count))}",
            f"    {'per update':20}{'kB':>10}{'frames':>10}{'B each':>10}{'CPU ms':>10}",
        ]
        names = [name for name, _ in self.sizes.most_common(row_count)]
        for name in (*names, "(polls)", "(compute jobs)"):
            size, frame_count = self.sizes[name], self.frame_counts[name]
            lines.append(
                f"    {name:20}{size / count / 1e3:10.1f}{frame_count / count:10.1f}"
                f"{size / max(1, frame_count):10.0f}{self.cpu_s[name] / count * 1e3:10.2f}"
            )
        return "\n".join(lines)


def scale_engine(scale):
    for name, module in list(sys.modules.items()):
        if name.startswith("parallax_walk.engine"):
            for constant in SCALED_CONSTANTS.intersection(vars(module)):
                setattr(module, constant, getattr(module, constant) // scale)
    host.COMPUTE_S_PER_PARAMETER *= scale
    background_share.MAX_BURST_SIZE //= scale


def create_sparse_update(changed_count, weights, site, data_position):
    generator = np.random.default_rng([site, data_position])
    block_count = weights.parameter_count // BLOCK_LENGTH
    indices = np.sort(generator.choice(block_count, round(changed_count / BLOCK_LENGTH), False))
    deltas = np.rint(generator.normal(0, DELTA_DEVIATION, indices.size * BLOCK_LENGTH))
    return Update(deltas.astype(np.int8), weights.grid_step, indices)


def create_world(scenario, depth, arguments):
    scale = arguments.scale
    scale_engine(scale)
    changed_count = np.interp(scenario.adapter_mb, *zip(*CHANGED_COUNTS.items(), strict=True))
    trainer.create_update = partial(create_sparse_update, changed_count / scale)
    parameter_count = round(scenario.adapter_mb * 1000 / scale) * BLOCK_LENGTH
    values = np.random.default_rng(0).normal(0, INITIAL_DEVIATION, parameter_count)
    simulation.Weights = lambda zeros: Weights(values.astype(np.int16))
    scenario = replace(
        scenario,
        sites=tuple(replace(s, uplink_mbit_s=s.uplink_mbit_s / scale) for s in scenario.sites),
        links=tuple(replace(link, mbit_s=link.mbit_s / scale) for link in scenario.links),
    )
    settings = {"publish_interval_s": scenario.publish_interval_s, **dict(arguments.walk)}
    schedule = Schedule(arguments.seed, scenario, WalkSettings(**settings), (), parameter_count)
    # `auto` gets the depths of a new consortium.
    defaults = create_default_training(is_private=True, noise_tolerance=NOISE_TOLERANCE)
    training = replace(defaults, lookahead_depth=depth, grid_ratio=schedule.training.grid_ratio)
    if depth == "auto":
        Schedule.training = replace(training, privacy=schedule.privacy)
    world = simulation.Simulation(replace(schedule, lookahead_depth=depth))
    world.checker = IgnoredCalls()
    world.checker.check_batch = lambda *arguments: arguments[-1]
    return world


def start_sites(world):
    """Share one static view, and copy advertisements in place of their flood, to save minutes."""
    view = network.create_static_view(world.manifest)
    network.create_static_view = lambda manifest: view
    world.start()
    engines, send_frame = [item.engine for item in world.hosts.values()], world.links.send_frame

    def drop_advertisements(site, neighbor, frame, priority):
        if get_message_type(_ENVELOPE_DECODER.decode(frame).payload) is not Advertisements:
            send_frame(site, neighbor, frame, priority)

    world.links.send_frame, known = drop_advertisements, set()
    while world.loop.now < START_TIMEOUT_S:
        world.loop.run_for(COPY_INTERVAL_S if known else 2 * links.MAX_REDIAL_DELAY_S)
        own = {item.context.topology.advertisements[item.context.site] for item in engines}
        if own == known and all(item.is_trainable for item in own):
            world.links.send_frame = send_frame
            return
        for engine, advertisement in product(engines, own - known):
            engine.context.topology.merge(advertisement)
        known = own
    raise SystemExit(f"the sites did not start within {START_TIMEOUT_S} simulated seconds")


def find_tail(world):
    chains = (item.engine.replica.latest.chain for item in world.hosts.values())
    return max((chain.tail for chain in chains), key=lambda record: record.slot)


def set_cpu(world, sites, costs, core_count):
    for site in sites:
        world.machines[site].cpu_costs, world.machines[site].core_count = costs, core_count
        world.hosts[site].update_cpu_time()


def inject_fault(world, fault, core_count):
    """`fault` is KIND:TARGET. Only `starve` ends before the run does."""
    (kind, target), tail = fault.split(":"), find_tail(world)
    if kind == "starve":
        sites = {"all": world.hosts, "acceptors": dict(tail.child_acceptors)}[target]
        set_cpu(world, sites, world.machines[0].cpu_costs, core_count)
        return
    acceptors, endpoints = [site for site, _ in tail.child_acceptors], world.links.endpoints
    others = (site for site in world.hosts if site not in acceptors)
    site = {
        "holder": tail.next_holder.site,
        "acceptor": acceptors[len(acceptors) // 2],
        "hub": max(others, key=lambda item: len(endpoints[item])),
    }[target]
    if kind == "kill":
        world.stop_site(site, is_silent=False)
    elif kind == "disk":
        world.machines[site].disk_slowdown = GRAY_DISK_SLOWDOWN
    else:
        ends = sorted(endpoints[site].values(), key=lambda end: -end.bytes_per_s)
        for end in {"link": ends[:1], "links": ends}[kind]:
            end.bytes_per_s = end.peer.bytes_per_s = end.bytes_per_s / GRAY_LINK_SLOWDOWN


def measure_run(arguments, run):
    depth, *numbers = run.split(":")
    scenario, started_at = load_scenario(arguments.scenario_file), time.monotonic()
    defaults = scenario.train_ms / 1000, arguments.warmup, arguments.duration
    visit_s, warmup_s, duration_s = *map(float, numbers), *defaults[len(numbers) :]
    scenario = replace(scenario, train_ms=1000 * visit_s)
    gc.set_threshold(200_000, 100, 1000)
    world = create_world(scenario, depth if depth == "auto" else int(depth), arguments)
    if arguments.trace:
        world.listeners.append(partial(print_event, arguments.trace.split(",")))
    start_sites(world)
    meter, checkpoint_meter = Meter(world, arguments.scale), CheckpointMeter(world, arguments.scale)
    costs = CpuCosts(**dict(arguments.cost)).scale_sizes(arguments.scale) if arguments.cpu else None
    set_cpu(world, world.hosts, costs, math.inf)
    world.loop.run_until(lambda: world.event_counts["visit_started"], START_TIMEOUT_S)
    world.loop.run_for(warmup_s)
    for index in range(arguments.windows):
        meter.reset_counts()
        checkpoint_meter.reset_counts()
        if index == 1 and arguments.fault:
            inject_fault(world, arguments.fault, arguments.cores)
        elif index == 1 + arguments.fault_windows:
            set_cpu(world, world.hosts, costs, math.inf)
        world.loop.run_for(duration_s)
        print(
            f"depth {depth}, visits of {visit_s:g} s, {duration_s:g} s after "
            f"{warmup_s + index * duration_s:g} s (wall time {time.monotonic() - started_at:.0f} s)"
            "\n" + meter.describe_counts(duration_s, arguments.rows),
            checkpoint_meter.describe_counts(),
            sep="\n",
            flush=True,
        )


def print_event(names, now, site, event, fields):
    if event in names:
        print(f"{now:9.3f} {site:4} {event} {dict(fields)}")


def parse_setting(text):
    name, _, value = text.partition("=")
    return name, msgspec.json.decode(value) if value[:1].isdigit() else value


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--windows", type=int, default=1, help="consecutive measurements")
    parser.add_argument(
        "--fault",
        help="kill|disk|link|links:holder|acceptor|hub or starve:acceptors|all, from window 2 on",
    )
    parser.add_argument("--cpu", action="store_true", help="work takes simulated CPU time")
    parser.add_argument("--cost", type=parse_setting, action="append", default=[], metavar="K=V")
    parser.add_argument("--cores", type=float, default=0.25, help="of each starved site")
    parser.add_argument("--fault-windows", type=int, default=3, help="the length of `starve`")
    parser.add_argument("--scale", type=int, default=32)
    parser.add_argument("--warmup", type=float, default=20.0, help="simulated seconds")
    parser.add_argument("--duration", type=float, default=20.0, help="simulated seconds")
    parser.add_argument("--walk", type=parse_setting, action="append", default=[], metavar="K=V")
    parser.add_argument("--rows", type=int, default=12, help="kinds of message and event to list")
    parser.add_argument("--trace", help="comma-separated names of events to print")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    processes = [Process(target=measure_run, args=(arguments, run)) for run in arguments.runs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


if __name__ == "__main__":
    main()

"""Run a scenario with a tracer in every node, and split the token's slot into its parts.

    python -m benchmarks.handoff.trace_token SCENARIO.json OUTPUT_DIRECTORY --lookahead-depth 128

Across machines, only the means are free of clock offsets. The tracer adds about 0.2 ms to a turn.
`--report-only` reads an earlier run.
Times are milliseconds per slot, as a mean, a median and a 90th percentile.
"""

import argparse
import gc
import json
import os
import pkgutil
import resource
import socket
import struct
import threading
import time
import zlib
from collections import Counter, defaultdict, deque
from functools import wraps
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.handoff.token_times import print_times
from parallax_walk.engine.log.messages import TokenTail
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.routing.network import Network
from parallax_walk.engine.site import SiteEngine
from parallax_walk.node.main import run_node
from parallax_walk.overlay.connection import Connection
from parallax_walk.overlay.router import Envelope
from parallax_walk.testbed.scenario import load_scenario

DIRECTORY_VARIABLE = "TRACE_DIRECTORY"
# The functions whose times are reported for the holder, callees included.
TIMED_FUNCTIONS = (
    "engine.consensus.holder_role:HolderRole.poll",
    "engine.site:SiteEngine._advertise",
    "engine.site:SiteEngine._detect_congestion",
    "engine.routing.network:decode_message",
    "engine.routing.network:Network._dispatch",
    "engine.routing.network:Network.get_cost_s",
    "engine.consensus.replica:Replica.apply_input",
    "engine.consensus.replica:Replica._report_changes",
    "protocol.learning:verify_certificate",
    "protocol.learning:check_chain",
    "engine.consensus.holder_role:HolderRole._start_turn",
    "engine.visits.turn:Turn.choose_work",
    "engine.visits.turn:Turn._log_visit",
    "engine.visits.turn:Turn._plan_walk",
    "engine.visits.turn:Turn._record_times",
    "engine.visits.record_builder:RecordBuilder.create_entry",
    "engine.visits.record_builder:plan_committee",
    "engine.visits.record_builder:create_child",
    "engine.visits.record_builder:encode_walk_state",
    "engine.context:Context.plan_memberships",
    "overlay.topology:Topology._compute_view",
    "overlay.paths:PathTree._settle",
    "walk.tour:draw_tour",
)
# The offset of tcpi_last_data_recv in Linux's struct tcp_info. It counts whole scheduler ticks.
LAST_RECEIVED_OFFSET = 52
WAITING_TURN_S = 0.002
_ENVELOPE_DECODER = msgspec.msgpack.Decoder(Envelope)


def wrap_function(owner, name):
    """Replace a function of `owner` by the decorated one, which gets the original first."""

    def install_wrapper(wrapper):
        function = getattr(owner, name)
        setattr(owner, name, wraps(function)(lambda *a, **k: wrapper(function, *a, **k)))

    return install_wrapper


class Tracer:
    """Writes one line for each frame of a proposal, and one for each turn."""

    def __init__(self, path):
        self._file, self._lines = path.open("ab", 0), []
        self._schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._spans = deque(maxlen=1000)
        self._connection = self._frame = self._arrival = None
        self._taken_slot, self._collection_started_at = -1, 0.0
        wrap_function(Connection, "data_received")(self._receive_data)
        wrap_function(Network, "receive_frame")(self._receive_frame)
        wrap_function(Network, "_send_frame")(self._send_frame)
        wrap_function(SiteEngine, "_receive_proposal")(self._receive_proposal)
        for name in TIMED_FUNCTIONS:
            owner, _, attribute = name.rpartition("." if "." in name.split(":")[1] else ":")
            wrap_function(pkgutil.resolve_name("parallax_walk." + owner), attribute)(self._time)
        gc.callbacks.append(self._time_collection)

    def _read_counters(self):
        waited_s = int(os.pread(self._schedstat, 64, 0).split()[1]) / 1e9
        fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        return time.time(), time.thread_time(), waited_s, fault_count

    def _time(self, function, *arguments, **keywords):
        span = [function.__qualname__, time.time(), None]
        self._spans.append(span)
        try:
            return function(*arguments, **keywords)
        finally:
            span[2] = time.time()

    def _time_collection(self, phase, details):
        if phase == "start":
            self._collection_started_at = time.time()
        elif threading.current_thread() is threading.main_thread():
            self._spans.append(["garbage collection", self._collection_started_at, time.time()])

    def _add_line(self, network, **fields):
        if not self._lines:
            network._host.clock.call_later(0.5, self._write_lines)
        self._lines.append({"site": network.site, **fields})

    def _write_lines(self):
        self._file.write(msgspec.json.Encoder().encode_lines(self._lines))
        self._lines = []

    def _receive_data(self, function, connection, data):
        self._connection = connection
        function(connection, data)

    def _receive_frame(self, function, network, neighbor, frame):
        if key := get_proposal_key(frame)[1]:
            peer_socket = self._connection._transport.get_extra_info("socket")
            details = peer_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
            (unread_ms,) = struct.unpack_from("I", details, LAST_RECEIVED_OFFSET)
            self._frame = key, self._read_counters()
            fields = {"key": key, "neighbor": neighbor, "unread_s": unread_ms / 1000}
            self._add_line(network, kind="receive", time=self._frame[1][0], **fields)
        function(network, neighbor, frame)

    def _receive_proposal(self, function, engine, origin, message):
        tail = message.proposal.chain.tail
        if tail.next_holder == engine.context.holder and tail.slot > self._taken_slot:
            self._taken_slot, self._arrival = tail.slot, self._frame
        function(engine, origin, message)

    def _send_frame(self, function, network, neighbor, frame, priority):
        origin, key = get_proposal_key(frame)
        if not key:
            return function(network, neighbor, frame, priority)
        counters, has_bulk = self._read_counters(), network._host.links._scheduler.bulk_size > 0
        function(network, neighbor, frame, priority)
        fields = {"key": key, "neighbor": neighbor, "size": len(frame), "has_bulk": has_bulk}
        self._add_line(network, kind="send", time=counters[0], **fields)
        if origin == network.site:
            self._add_line(network, kind="author", time=counters[0], key=key)
        if origin == network.site and self._arrival is not None:
            self._add_turn(network, key, counters)

    def _add_turn(self, network, key, counters):
        (parent_key, start), self._arrival = self._arrival, None
        durations = Counter()
        for name, started_at, ended_at in list(self._spans):
            if start[0] <= started_at < counters[0]:
                durations[name] += (ended_at or counters[0]) - started_at
        changes = [new - old for old, new in zip(start, counters, strict=True)]
        fields = {"key": key, "parent_key": parent_key, "changes": changes, "spans": durations}
        self._add_line(network, kind="turn", time=counters[0], **fields)


def get_proposal_key(frame):
    """Return the origin of `frame`, and a checksum of its payload if that is a proposal."""
    envelope = _ENVELOPE_DECODER.decode(frame)
    is_proposal = envelope.payload[1] in (
        Propose.__struct_config__.tag,
        TokenTail.__struct_config__.tag,
    )
    return envelope.origin, is_proposal and zlib.crc32(envelope.payload)


def run_traced_node(config):
    Tracer(Path(os.environ[DIRECTORY_VARIABLE]) / f"{os.getpid()}.trace")
    run_node(config)


def split_slot(turn, receptions, transmissions, scenario, delays_s):
    """Return the seconds of each part from the parent's proposal to that of `turn`, and counts."""
    key, site, parts, counts = turn["parent_key"], turn["site"], Counter(), Counter()
    author = transmissions[key]["site"]
    while site != author:
        received = receptions[key, site]
        sent = transmissions[key, received["neighbor"], site]
        delay_s = delays_s[frozenset(scenario.sites[i].id for i in (site, sent["site"]))]
        excess_s = received["time"] - sent["time"] - delay_s - received["unread_s"]
        parts["path: declared delay"] += delay_s
        parts["path: unread in the socket"] += received["unread_s"]
        parts["path: transmission, queues and proxy"] += excess_s
        parts["(of that, from senders with queued bulk data)"] += excess_s * sent["has_bulk"]
        counts["links"] += 1
        counts["links between regions"] += (
            len({scenario.sites[i].region for i in (site, sent["site"])}) - 1
        )
        counts["bytes"], site = sent["size"], sent["site"]
        if site != author:
            parts["path: relaying"] += sent["time"] - receptions[key, site]["time"]
    wall_s, cpu_s, waited_s, fault_count = turn["changes"]
    parts["slot"] = turn["time"] - transmissions[key]["time"]
    parts["holder: on a CPU"], parts["holder: waiting for a CPU"] = cpu_s, waited_s
    parts["holder: blocked or without a result"] = wall_s - cpu_s - waited_s
    counts["page faults"] = fault_count
    if wall_s - cpu_s - waited_s < WAITING_TURN_S:
        parts.update({f"  without a wait: {name}": s for name, s in turn["spans"].items()})
        counts["turns without a wait"] = 1
    return parts, counts


def print_trace(directory, scenario, from_s):
    with (directory / "events.jsonl").open() as events:
        start_time = next(e["time"] - e["t"] for e in map(json.loads, events) if e["t"] >= 0)
    texts = (path.read_bytes().rpartition(b"\n")[0] for path in directory.glob("*.trace"))
    lines = [line for text in texts for line in msgspec.json.Decoder().decode_lines(text)]
    receptions, transmissions, turns = {}, {}, []
    authors = {line["key"]: line["site"] for line in lines if line["kind"] == "author"}
    for line in sorted(lines, key=lambda item: item["time"]):
        if line["kind"] == "receive":
            receptions.setdefault((line["key"], line["site"]), line)
        elif line["kind"] == "send":
            transmissions.setdefault((line["key"], line["site"], line["neighbor"]), line)
            if authors.get(line["key"]) == line["site"]:
                transmissions.setdefault(line["key"], line)
        elif (
            line["kind"] == "turn" and from_s < line["time"] - start_time < scenario.duration_s - 1
        ):
            turns.append(line)
    delays_s = {frozenset((link.a, link.b)): link.rtt_ms / 2000 for link in scenario.links}
    turns = [turn for turn in turns if turn["parent_key"] in transmissions]
    slots = [split_slot(turn, receptions, transmissions, scenario, delays_s) for turn in turns]
    samples = defaultdict(list)
    for name in sorted({name for parts, _ in slots for name in parts}):
        for parts, counts in slots:
            if counts["turns without a wait"] or not name.startswith(" "):
                samples[name].append(1000 * parts[name])
    for name in sorted({name for _, counts in slots for name in counts}):
        samples[f"count of {name}"] = [counts[name] for _, counts in slots]
    print(f"{len(slots)} slots")
    for name, values in samples.items():
        figures = np.mean(values), *np.percentile(values, (50, 90))
        print(*(f"{figure:8.2f}" for figure in figures), name)


def main():
    from parallax_walk.testbed.bench import run_bench
    from parallax_walk.testbed.cluster.local import ClusterOptions

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--lookahead-depth", default="auto")
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--from-s", type=float, default=30.0)
    parser.add_argument("--report-only", action="store_true")
    arguments = parser.parse_args()
    directory, depth = arguments.output_directory.resolve(), arguments.lookahead_depth
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    if not arguments.report_only:
        directory.mkdir(parents=True)
        os.environ[DIRECTORY_VARIABLE] = str(directory)
        options = ClusterOptions(
            lookahead_depth=depth if depth == "auto" else int(depth),
            node_entry_point="benchmarks.handoff.trace_token:run_traced_node",
        )
        uvloop.run(run_bench(scenario, directory, options))
    print_trace(directory, scenario, arguments.from_s)
    print_times(directory, arguments.scenario_file, arguments.from_s)


if __name__ == "__main__":
    main()

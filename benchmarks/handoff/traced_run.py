"""Loads a run that `trace_phases` has traced, and corrects the machines' clock offsets."""

import json
import math
from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from operator import itemgetter

import msgspec

from benchmarks.handoff.phase_timeline import (
    Timeline,
    estimate_clock_offsets,
)
from benchmarks.handoff.summarize_bench import read_lines
from benchmarks.handoff.trace_phases import SAMPLE_INTERVAL_S
from parallax_walk.testbed.cluster.network import assign_hosts
from parallax_walk.testbed.scenario import load_scenario

# A virtual machine is quiet while steal time is at most this share of its CPUs' time.
MAX_QUIET_STEAL_SHARE = 0.03


class TracedRun:
    """Sites are indexes into `sites`. Every `time` is in seconds from the start of the walk."""

    def __init__(self, output_directory, scenario_file, trace_directories):
        self.report = json.loads((output_directory / "report.json").read_text())
        self.scenario = scenario = load_scenario(scenario_file)
        self.sites, self.indexes = scenario.sites, {s.id: i for i, s in enumerate(scenario.sites)}
        self._links = {frozenset((x.a, x.b)): x for x in scenario.links}
        hosts = assign_hosts(scenario, self.report["host_count"] + 1)
        self.hosts = [hosts[site.id] - 1 for site in self.sites]
        self.lines, self.events = defaultdict(list), defaultdict(list)
        for path in (path for item in trace_directories for path in item.glob("*.phases")):
            text = path.read_bytes().rpartition(b"\n")[0]
            for line in msgspec.json.Decoder().decode_lines(text):
                self.lines[line["kind"]].append(line | {"site": self.indexes[path.stem]})
        self.acceptor_samples = {
            (line["site"], line["time"] // SAMPLE_INTERVAL_S)
            for line in self.lines["sample"]
            if line["is_acceptor"]
        }
        self.turn_pairs = self._pair_turns()
        self.clock_offsets_s = estimate_clock_offsets(
            map(self._get_crossing, self.turn_pairs), self.report["host_count"]
        )
        events = read_lines(output_directory / "events.jsonl")
        start_time = events[0]["time"] - events[0]["t"]
        for line in (line for lines in self.lines.values() for line in lines):
            line["time"] -= start_time + self.clock_offsets_s[self.hosts[line["site"]]]
        for event in events:
            site = self.indexes.get(event["site"])
            offset_s = 0.0 if site is None else self.clock_offsets_s[self.hosts[site]]
            self.events[event["event"]].append(
                event | {"time": event["t"] - offset_s, "site": site}
            )
        changes = defaultdict(list)
        for line in self.lines["phase"]:
            for site in line["sites"]:
                changes[site].append((line["time"], line["phase"]))
        self.timelines = [Timeline(changes[site]) for site in range(len(self.sites))]
        history = read_lines(output_directory / "history.jsonl")
        self._host_samples = defaultdict(list)
        for event in self.events["host_sampled"]:
            self._host_samples[event["host"] - 1].append(event)
        self.reads = [item for item in history if item["event"] == "read"]

    def select_lines(self, kind, start, end):
        return [line for line in self.lines[kind] if start <= line["time"] < end]

    def is_quiet(self, site, time):
        samples = self._host_samples[self.hosts[site]]
        sample = samples[min(bisect_left(samples, time, key=itemgetter("time")), len(samples) - 1)]
        core_s = sample["duration_s"] * sample["core_count"]
        return sample["steal_core_s"] <= MAX_QUIET_STEAL_SHARE * core_s

    def _pair_turns(self):
        turns = sorted(self.lines["turn"], key=lambda turn: (turn["slot"], turn["time"]))
        for turn in turns:
            turn["limit_s"], index = 0.0, turn["time"] // SAMPLE_INTERVAL_S
            turn["has_acceptor"] = any((x, index) in self.acceptor_samples for x in turn["path"])
            for a, b in pairwise(self.sites[site] for site in (turn["site"], *turn["path"])):
                link = self._links[frozenset((a.id, b.id))]
                mbit_s = min(x or math.inf for x in (link.mbit_s, a.uplink_mbit_s, b.uplink_mbit_s))
                turn["limit_s"] += link.rtt_ms / 2000 + 8e-6 * turn["size"] / mbit_s
        return [
            (parent, turn)
            for parent, turn in pairwise(turns)
            if turn["slot"] == parent["slot"] + 1 and parent["path"][-1:] == [turn["site"]]
        ]

    def _get_crossing(self, pair):
        parent, turn = pair
        excess_s = turn["time"] - turn["held_s"] - parent["time"] - parent["limit_s"]
        return self.hosts[parent["site"]], self.hosts[turn["site"]], excess_s

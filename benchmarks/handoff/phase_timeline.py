"""Splits the time of the sites and of the token, given the lines that `trace_phases` wrote."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise
from statistics import median

import numpy as np

# In the order of a visit. A phase lasts until the site enters another.
PHASES = {
    "idle": "waiting: its turn is not near",
    "requested": "waiting: its checkpoint is not due at the acceptor",
    "due": "waiting: the acceptor sums diffs",
    "summed": "waiting: the acceptor rounds and encodes",
    "sent": "links: the checkpoint travels",
    "received": "computing: decoding the checkpoint",
    "started": "waiting: the budget check",
    "training": "computing: training",
    "trained": "waiting: the reservation of its privacy cost",
    "reserved": "computing: encoding the diff",
    "encoded": "links: the diff travels, and a quorum checks it",
    "staged": "waiting: the token, with a finished result",
}
PHASE_INDEXES = {name: index for index, name in enumerate(PHASES)}
LINK_LIMIT, HOLDER_CPU = "path: declared delays and rates", "holder: on a CPU"
MIN_CROSSING_COUNT = 5


class Timeline:
    """One site's phases, from `(time, phase)` pairs.

    An earlier phase is ignored unless it begins a new attempt: it is a repeated call, or the late
    answer of an acceptor that the site has given up.
    """

    def __init__(self, changes):
        self.times, self.phases = [-math.inf], ["idle"]
        for time, phase in sorted(changes):
            is_later = PHASE_INDEXES[phase] > PHASE_INDEXES[self.phases[-1]]
            is_stale = self.phases[-1] == "idle" and phase in ("due", "summed", "sent")
            if phase in ("idle", "requested") or (is_later and not is_stale):
                self.times.append(time)
                self.phases.append(phase)

    def split_interval(self, start, end):
        """Return the seconds of each phase from `start` to `end`."""
        first, last = bisect_right(self.times, start), bisect_right(self.times, end)
        bounds, durations_s = [start, *self.times[first:last], end], Counter()
        for phase, (low, high) in zip(self.phases[first - 1 : last], pairwise(bounds), strict=True):
            durations_s[phase] += high - low
        return durations_s


def estimate_clock_offsets(crossings, host_count):
    """Return each host's clock offset, with a mean of 0, from `(sender, receiver, excess_s)`.

    `excess_s` is a message's apparent duration beyond its declared one. The real excess is assumed
    to have the same median for all pairs of hosts.
    """
    samples, identity = defaultdict(list), np.eye(host_count)
    for sender, receiver, excess_s in crossings:
        if sender != receiver:
            samples[sender, receiver].append(excess_s)
    rows, targets = [[*np.ones(host_count), 0.0]], [0.0]
    for (sender, receiver), values in samples.items():
        if len(values) >= MIN_CROSSING_COUNT:
            weight = math.sqrt(len(values))
            rows.append(weight * np.append(identity[receiver] - identity[sender], 1.0))
            targets.append(weight * median(values))
    return np.linalg.lstsq(np.array(rows), np.array(targets))[0][:host_count]


def split_slot(parent, turn, timeline):
    """Return the seconds of each part of the time from sending `parent` to sending `turn`.

    `timeline` is the holder's. `parent` has the `limit_s` of its path, and `has_acceptor` if an
    acceptor relays or receives it. Overlapping causes count once, in the order below.
    """
    arrived_at = turn["time"] - turn["held_s"]
    phases_s = timeline.split_interval(arrived_at, turn["time"])
    remaining_s = phases_s.pop("staged", 0.0)
    parts = Counter({f"no result, {PHASES[phase]}": s for phase, s in phases_s.items()})
    parts[LINK_LIMIT] = parent["limit_s"]
    relay = "with an acceptor" if parent["has_acceptor"] else "without an acceptor"
    parts[f"path: excess, {relay}"] = arrived_at - parent["time"] - parent["limit_s"]
    for name, duration_s in {
        "holder: waiting for commits or witnesses": turn["commit_wait_s"],
        HOLDER_CPU: turn["cpu_s"],
        "holder: in the run queue": turn["run_queue_s"],
        "holder: other, such as the interpreter lock": math.inf,
    }.items():
        parts[name] = min(duration_s, remaining_s)
        remaining_s -= parts[name]
    return parts


def find_completion_times(completions, start, site_count):
    """Return each site's first time after `start`, in order, or None if a site has none.

    `completions` are sorted `(time, site)` pairs.
    """
    times = {}
    for time, site in completions:
        if time > start:
            times.setdefault(site, time)
            if len(times) == site_count:
                return times
    return None

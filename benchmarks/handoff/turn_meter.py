"""Sites computing, ages and waits under lookahead, from the events of real or simulated nodes."""

from collections import Counter
from statistics import fmean

COUNTED_EVENTS = "pass", "regenerate", "early_visit_dropped", "fetch_timed_out"


class TurnMeter:
    """Times are seconds since the start of the walk."""

    def __init__(self, scenario):
        self._scenario = scenario
        self._visit_s = {site.id: scenario.get_visit_s(site) for site in scenario.sites}
        self._starts, self._step_times, self._proposed_at = {}, {0: 0.0}, 0.0
        self._samples = []

    def record_event(self, now, site, event, fields):
        sample, spec = {"t": now, "event": event}, self._scenario.sites[site]
        if event == "early_visit_started":
            self._starts[site] = now, fields["step"]
        elif event == "saved":
            share = fields["step_count"] / fields["planned_step_count"]
            sample["work_s"] = share * self._visit_s[fields["author"]]
        elif event == "version_published":
            sample["step"] = fields["step"]
        elif event == "proposed" and now >= 0:
            sample |= {"event": fields["kind"], "hops": fields["hops"], "slowdown": spec.slowdown}
            sample["slot_s"], self._proposed_at = now - self._proposed_at, now
            self._step_times.setdefault(fields["step"], now)
            if fields["kind"] == "update" and site in self._starts:
                started_at, step = self._starts[site]
                sample["age"] = fields["step"] - 1 - step
                sample["start_s"] = started_at - self._step_times.get(step, started_at)
                sample["wait_s"] = now - started_at - self._visit_s[spec.id]
        self._samples.append(sample)

    def describe_window(self, start_s, end_s):
        samples = [item for item in self._samples if start_s <= item["t"] < end_s]
        counts, duration_s = Counter(item["event"] for item in samples), end_s - start_s

        def list_values(name):
            return [item[name] for item in samples if item.get(name) is not None] or [0]

        return (
            f"{start_s:3.0f} to {end_s:3.0f} s: "
            f"{sum(list_values('work_s')) / duration_s:5.1f} computing, "
            f"{counts['saved'] / duration_s:4.1f} saved/s, "
            f"{counts['update'] / duration_s:4.1f} appended/s, "
            f"age {fmean(list_values('age')):5.1f}, "
            f"ancestor to start {fmean(list_values('start_s')):.2f} s, "
            f"end to record {fmean(list_values('wait_s')):.2f} s, "
            f"links {fmean(list_values('hops')):.1f}, "
            f"longest slot {max(list_values('slot_s')):.1f} s"
            + "".join(f", {name} {counts[name]}" for name in COUNTED_EVENTS if counts[name])
        )

    def describe_run(self):
        """Cover all but the first quarter."""
        start_s, end_s = self._scenario.duration_s / 4, self._scenario.duration_s
        site_counts = Counter(site.slowdown for site in self._scenario.sites)
        counts = Counter(
            item["slowdown"]
            for item in self._samples
            if item["event"] == "update" and start_s <= item["t"] < end_s
        )
        shares = (f"{key:g}: {counts[key] / site_counts[key]:.2f}" for key in sorted(site_counts))
        steps = {item["step"] for item in self._samples if item["event"] == "version_published"}
        return (
            f"{self.describe_window(start_s, end_s)}\nupdates per site by slowdown: "
            f"{', '.join(shares)}; published steps {sorted(steps)}"
        )

"""Where the time of a simulated update goes under lookahead, and what its checkpoint costs."""

from collections import defaultdict
from statistics import fmean

from parallax_walk.engine.checkpoints.delivery import Delivery

# The upper limits of the groups into which checkpoints fall by their number of sites.
SITE_COUNT_LIMITS = (2, 8, 1000)


class CheckpointMeter:
    def __init__(self, world, scale):
        self._world, self._scale = world, scale
        # The newest event of each name at each site, and the time at which each step was proposed.
        self._latest, self._step_times, self._proposed_at = defaultdict(dict), {}, 0.0
        world.listeners.append(self._record_event)
        send_weights = Delivery._send_weights

        def record_checkpoint(delivery, base_hash, delta):
            site_count, anchor = len(delivery._sites), delivery._record
            send_weights(delivery, base_hash, delta)
            versions = anchor.published, anchor.staged, world.manifest.genesis
            is_version = base_hash in (item.weights_hash for item in versions)
            base = "version" if is_version else "checkpoint" if base_hash else "no base"
            base = "prefetch" if delivery.is_urgent else base
            limit = next(item for item in SITE_COUNT_LIMITS if site_count <= item)
            link_count = len({site for path in delivery._paths.values() for site in path})
            self.checkpoints[base, limit].append((site_count, link_count, scale * len(delta)))

        Delivery._send_weights = record_checkpoint
        self.reset_counts()

    def reset_counts(self):
        self.checkpoints, self.times = defaultdict(list), defaultdict(lambda: defaultdict(list))

    def _record_event(self, now, site, event, fields):
        own = self._latest[site]
        own[event] = now, fields
        if event != "proposed":
            return
        self._step_times.setdefault(fields["step"], now)
        previous_at, self._proposed_at = self._proposed_at, now
        if "early_visit_started" not in own or "visit_started" not in own:
            return
        spec = self._world.schedule.scenario.sites[site]
        group = f"slowdown {spec.slowdown:g}" if spec.slowdown > 1 else f"{spec.uplink_mbit_s:.3g}"
        (started_at, start), (logged_at, turn) = own["early_visit_started"], own["visit_started"]
        ended_at = started_at + self._world.get_visit_s(site)
        received_at = max(previous_at, logged_at - turn["wait_s"])
        samples = {f"slot of {fields['kind']}": now - previous_at}
        if fields["kind"] == "update":
            samples |= {
                "age": (fields["step"] - 1 - start["step"]) / 1000,
                "ancestor to start": started_at - self._step_times.get(start["step"], started_at),
                "end to turn": now - ended_at,
                "token's path": received_at - previous_at,
                "token waits": now - received_at,
            }
        for name, value in samples.items():
            for key in (group, "all"):
                self.times[name][key].append(1000 * value)

    def describe_counts(self):
        """Times are mean milliseconds, by slowdown or else by the scaled uplink in Mb/s."""
        groups = sorted({key for values in self.times.values() for key in values})
        lines = [f"    {'':20}" + "".join(f"{group:>13}" for group in groups)]
        for name, values in sorted(self.times.items()):
            cells = (f"{fmean(values[key] or [0]):.0f} ({len(values[key])})" for key in groups)
            lines.append(f"    {name:20}" + "".join(f"{cell:>13}" for cell in cells))
        for (base, limit), items in sorted(self.checkpoints.items()):
            site_count, link_count, size = map(sum, zip(*items, strict=True))
            total_size = sum(item[1] * item[2] for item in items)
            lines.append(
                f"    {len(items)} checkpoints from {base} for up to {limit} sites: {site_count} "
                f"sites, {link_count / site_count:.2f} links each, {size / len(items) / 1e6:.2f} "
                f"MB a checkpoint, {total_size / 1e6:.0f} MB in all"
            )
        return "\n".join(lines)

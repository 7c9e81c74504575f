"""Which sites are owed the token, judged from their machines and not from their advertisements."""

import math
from collections.abc import Mapping

from parallax_walk.protocol.records import Entry
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.slowness import SlownessChecker
from parallax_walk.testbed.simulator.world import World
from parallax_walk.walk.state import decode_walk_state
from parallax_walk.walk.view import NetworkView

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
MAX_PENALTY_MS = 600_000
SLOW_DISK_EXCLUSION_S, SLOW_DISK_MEMORY_S = 120.0, 5.0
# An idle engine notices a change of its trainer within this time.
REACTION_S = 2.0


class Eligibility:
    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        self._simulation = simulation
        self._hosts = hosts
        self.slowness = SlownessChecker(simulation, hosts)
        # By site, and by whether its disk was slow or lacked a received diff.
        self._withheld_since: dict[tuple[int, bool], float] = {}
        self._penalized_sites: set[int] = set()
        self._diff_missed_at: dict[int, float] = {}

    def has_penalty(self, site: int) -> bool:
        """Return whether the newest record entitles the walk to leave `site` out."""
        return site in self._penalized_sites

    def list_waiting_sites(self, view: NetworkView, entry: Entry) -> frozenset[int]:
        """Return the sites in the `view` of the author of `entry` that could train."""
        now = self._simulation.loop.now
        self.slowness.check_entry(entry)
        self._penalized_sites = self._list_penalized_sites(entry)
        self._withheld_since = {
            key: self._withheld_since.get(key, now)
            for site in view.durable - view.trainable
            if self._is_withheld(site)
            for key in [(site, self._is_saving(site))]
        }
        withheld = (
            site
            for (site, is_saving), since in self._withheld_since.items()
            if now - since > REACTION_S + SLOW_DISK_EXCLUSION_S * is_saving
        )
        return view.trainable.union(withheld) - self._penalized_sites

    def _list_penalized_sites(self, entry: Entry) -> set[int]:
        sites = set()
        for holder, _, until_ms in decode_walk_state(entry.walk_state).penalties:
            remaining_ms = until_ms - entry.record.walk_time_ms
            if remaining_ms > MAX_PENALTY_MS + 1:
                raise ViolationError(f"P5: site {holder.site} is excluded for {remaining_ms} ms")
            if remaining_ms > 0 and self._hosts[holder.site].boot_id == holder.boot_id:
                sites.add(holder.site)
        return sites

    def _is_saving(self, site: int) -> bool:
        host, now = self._hosts[site], self._simulation.loop.now
        for save in host.engine.replica.state.pending_saves.values():
            prefix, has_diff = (
                save.entry.record.weights_hash.hex(),
                get_diff_hash(save.entry.record),
            )
            if has_diff and not any(name.startswith(prefix) for name in host.store.blobs):
                self._diff_missed_at[site] = now
        saving_at = max(host.disk_slow_until, self._diff_missed_at.get(site, -math.inf))
        return now - saving_at <= SLOW_DISK_MEMORY_S

    def _is_withheld(self, site: int) -> bool:
        host = self._hosts[site]
        return (
            host.is_running
            and host.trainer.is_ready()
            and (own := host.engine.context.topology.advertisements[site]).is_durable
            and not own.is_trainable
        )

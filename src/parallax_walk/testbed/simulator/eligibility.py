"""Which sites are owed the token, judged from their machines and not from their advertisements."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from parallax_walk.protocol.records import Entry
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.testbed.simulator.exclusions import ExclusionChecker
from parallax_walk.testbed.simulator.fault_times import FaultTimes
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.slowness import SlownessChecker
from parallax_walk.testbed.simulator.world import World
from parallax_walk.walk.view import NetworkView

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
SLOW_DISK_EXCLUSION_S, SLOW_DISK_MEMORY_S = 120.0, 5.0
# An idle engine notices a change of its trainer within this time.
REACTION_S = 2.0


class WaitingSites(NamedTuple):
    on_route: frozenset[int] = frozenset()
    # Includes the sites that are off the route for a debt or a slow disk.
    ready: frozenset[int] = frozenset()


class Eligibility:
    def __init__(
        self, simulation: World, hosts: Mapping[int, SimulatedHost], faults: FaultTimes
    ) -> None:
        self._simulation = simulation
        self._hosts = hosts
        self.slowness = SlownessChecker(simulation, hosts, faults)
        self._exclusions = ExclusionChecker(simulation, hosts, faults)
        # By site, and by whether its disk was slow or lacked a received diff.
        self._withheld_since: dict[tuple[int, bool], float] = {}
        self._penalized_sites: set[int] = set()
        self._diff_missed_at: dict[int, float] = {}

    def has_penalty(self, site: int) -> bool:
        """Return whether the newest record leaves `site` out, as its own faults allow."""
        return site in self._penalized_sites

    def list_waiting_sites(self, view: NetworkView, entry: Entry) -> WaitingSites:
        """Return the sites in the `view` of the author of `entry` that could train."""
        now = self._simulation.loop.now
        self.slowness.check_record(entry.record)
        self._penalized_sites = self._exclusions.list_excluded_sites(entry)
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
        return WaitingSites(
            view.trainable.union(withheld) - self._penalized_sites,
            view.trainable.union(site for site, _ in self._withheld_since),
        )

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

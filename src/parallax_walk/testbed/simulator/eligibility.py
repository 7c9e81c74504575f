"""Which sites are owed the token, judged from their machines and not from their advertisements."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.world import World
from parallax_walk.walk.state import decode_walk_state
from parallax_walk.walk.view import NetworkView

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
PENALTY_ROUND_COUNTS = (0, 8, 64, 512)
RESET_SUCCESS_COUNT = 16
LAST_FAILURE_FACTOR = 4
MAX_PENALTY_S = 600.0
STABLE_RUN_S = 5.0
MAX_EXCLUSION_S = 120.0
# An idle engine notices a change of its trainer or of the round within this time.
REACTION_S = 2.0


class Failures(NamedTuple):
    """A process's counted failed visits. `walk_round` and `success_count` refer to the last."""

    failure_count: int = 0
    walk_round: int = 0
    total_duration_s: float = 0.0
    # In local time.
    penalty_ends_at: float = 0.0
    success_count: int = 0
    first_success_at: float = math.inf


class Eligibility:
    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        self._simulation = simulation
        self._hosts = hosts
        # By boot id.
        self._failures: dict[int, Failures] = {}
        self._turn_started_at: dict[int, float] = {}
        # By site, and by whether it was impaired.
        self._withheld_since: dict[tuple[int, bool], float] = {}
        self._resumed_at: dict[int, float] = {}

    def record_resumption(self, site: int) -> None:
        self._resumed_at[site] = self._simulation.loop.now

    def observe_event(self, host: SimulatedHost, event: str, fields: Mapping[str, Any]) -> None:
        if event == "visit_started":
            self._turn_started_at[host.boot_id] = host.engine.context.get_time() - fields["wait_s"]
        elif event == "visit_failed":
            old, now = self._failures.get(host.boot_id, Failures()), host.engine.context.get_time()
            duration_s = now - self._turn_started_at.get(host.boot_id, -math.inf)
            total_s = old.total_duration_s + duration_s
            penalty_s = min(total_s + LAST_FAILURE_FACTOR * duration_s, MAX_PENALTY_S)
            self._failures[host.boot_id] = Failures(
                old.failure_count + 1, _get_round(host), total_s, now + penalty_s
            )
        elif event == "proposed" and fields["kind"] == "update":
            old = self._failures.pop(host.boot_id, Failures())
            # A candidate that repeats another site's update may have had no turn.
            started_at = self._turn_started_at.get(host.boot_id, 0.0)
            count, first_at = old.success_count + 1, min(old.first_success_at, started_at)
            if count < RESET_SUCCESS_COUNT and started_at - first_at < old.total_duration_s:
                self._failures[host.boot_id] = old._replace(
                    success_count=count, first_success_at=first_at
                )

    def has_penalty(self, site: int) -> bool:
        """Return whether repeated failures entitle the walk to leave `site` out."""
        host = self._hosts[site]
        count, walk_round, _, penalty_ends_at, *_ = self._failures.get(host.boot_id, Failures())
        return (
            count > 1
            and _get_round(host) <= walk_round + PENALTY_ROUND_COUNTS[:count][-1]
            and host.engine.context.get_time() <= penalty_ends_at
        )

    def list_waiting_sites(self, view: NetworkView) -> frozenset[int]:
        """Return the sites in an author's `view` that could train, whatever they advertise."""
        now = self._simulation.loop.now
        self._withheld_since = {
            key: self._withheld_since.get(key, now)
            for site in view.durable - view.trainable
            if self._is_withheld(site)
            for key in [(site, self._is_impaired(site))]
        }
        return view.trainable.union(
            site
            for (site, is_impaired), since in self._withheld_since.items()
            if now - since > REACTION_S + MAX_EXCLUSION_S * is_impaired
        )

    def _is_impaired(self, site: int) -> bool:
        """Return whether a slow disk, a suspension or its links may keep `site` off the route."""
        if all(
            any(end.bytes_per_s < end.declared_bytes_per_s for end in (endpoint, endpoint.peer))
            for endpoint in self._simulation.links.endpoints[site].values()
        ):
            return True
        slow_until = self._hosts[site].disk_slow_until
        outage_ended_at = self._simulation.links.outage_ended_at.get(site, -math.inf)
        healthy_since = max(self._resumed_at.get(site, -math.inf), slow_until, outage_ended_at)
        return self._simulation.loop.now - healthy_since <= STABLE_RUN_S

    def _is_withheld(self, site: int) -> bool:
        host = self._hosts[site]
        return (
            host.is_running
            and host.trainer.is_ready()
            and (own := host.engine.context.topology.advertisements[site]).is_durable
            and not own.is_trainable
            and not self.has_penalty(site)
        )


def _get_round(host: SimulatedHost) -> int:
    return decode_walk_state(host.engine.replica.latest.chain.entries[-1].walk_state).round

"""Which paths of lookahead a simulation has reached. A schedule that permits one need not."""

from collections.abc import Mapping
from typing import Any

from parallax_walk.config.model import LookaheadDepth
from parallax_walk.engine.weights.recipients import FollowerPolicy
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.simulator.simulation import Simulation


class Coverage:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self.lookahead_depths: set[LookaheadDepth] = set()
        self.has_update_without_diffs = False
        simulation.listeners.append(self._record_proposal)

    def _record_proposal(
        self, now: float, site: int, event: str, fields: Mapping[str, Any]
    ) -> None:
        if event != "proposed":
            return
        engine = self._simulation.hosts[site].engine
        context, chain = engine.context, engine.replica.latest.chain
        if chain.tail.kind is Kind.UPDATE:
            self.lookahead_depths.add(context.manifest.training.lookahead_depth)
            if not (self.has_update_without_diffs or engine.replica.is_acceptor_site):
                self.has_update_without_diffs = not FollowerPolicy(context, chain).can_follow(site)

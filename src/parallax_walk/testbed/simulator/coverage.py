"""Which paths of lookahead a simulation has reached. A schedule that permits one need not."""

from collections.abc import Mapping
from typing import Any

from parallax_walk.config.model import LookaheadDepth
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.simulator.simulation import Simulation


class Coverage:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self.lookahead_depths: set[LookaheadDepth] = set()
        # Whether a site whose link cannot carry every diff has proposed an update.
        self.has_slow_link_update = False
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
            depth = context.manifest.training.get_lookahead_depth(chain.tail.update_count)
            diff_ms = 1000 * chain.tail.diff_size / context.network.get_path_rate(site)
            if depth and diff_ms > chain.tail.typical_visit_ms / (depth + 1):
                self.has_slow_link_update = True

"""The orders in which the walk visits the sites."""

import random

from benchmarks.learning.consortium.network import DIFF_BYTES
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.state import WalkState


class PlannedRoute:
    def __init__(self, environment):
        self._view, self._seed = environment.network.view, environment.run.seed
        self._policy = environment.settings.walk.policy
        origin = random.Random(self._seed).randrange(len(self._view.regions))
        self.state = repair_walk(
            WalkState(), self._view, origin, self._policy, DIFF_BYTES, b"%d" % self._seed, False
        )

    @property
    def holder(self):
        return self.state.route[0]

    def advance_route(self, update):
        self.state = advance_walk(
            self.state, self._view, self.holder, self._policy, DIFF_BYTES, b"%d" % self._seed
        )


class ShuffledRoute:
    """The reference: every round is a new permutation, whatever the links."""

    def __init__(self, environment):
        self._generator = random.Random(f"route {environment.run.seed}")
        self._site_count, self._pending = len(environment.sites), []
        self.advance_route(None)

    def advance_route(self, _):
        if not self._pending:
            self._pending = self._generator.sample(range(self._site_count), self._site_count)
        self.holder = self._pending.pop()


ORDERS = {"planner": PlannedRoute, "shuffled": ShuffledRoute}

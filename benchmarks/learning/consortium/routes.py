"""The orders in which the walk visits the sites."""

import random
from dataclasses import replace
from types import SimpleNamespace

from benchmarks.learning.consortium.network import DIFF_BYTES
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.state import WalkState

try:
    from parallax_walk.adapter.agreement import compute_agreement
    from parallax_walk.engine.visits.region_mixing import plan_run_limits
    from parallax_walk.walk.region_skew import add_agreement
except ImportError:
    # The planner of release 0.3.0 does not look at updates.
    plan_run_limits = None


class PlannedRoute:
    """Calls the planner as a holder does."""

    def __init__(self, environment):
        self._view, self._seed = environment.network.view, b"%d" % environment.run.seed
        settings, spec = environment.settings, environment.model.spec
        self._manifest = SimpleNamespace(training=settings.training, walk=settings.walk, model=spec)
        self._visit_ms = environment.network.typical_visit_ms
        self.state, self._step, self._previous = WalkState(), 0, None
        self._plan_route(
            repair_walk, random.Random(self._seed).choice(sorted(self._view.members)), False
        )

    @property
    def holder(self):
        return self.state.route[0]

    def advance_route(self, update):
        holder = self.holder
        self._plan_route(advance_walk, holder)
        if plan_run_limits and self._previous:
            author, parent_update = self._previous
            if (agreement := compute_agreement(parent_update, update)) is not None:
                skew = add_agreement(self.state.skew, self._view, (author, holder), agreement)
                self.state = replace(self.state, skew=skew)
        self._step, self._previous = self._step + 1, (holder, update)

    def _plan_route(self, plan_walk, origin, *arguments):
        view, policy, options = self._view, self._manifest.walk.policy, {}
        if plan_run_limits:
            parent = SimpleNamespace(
                update_count=self._step, diff_size=DIFF_BYTES, typical_visit_ms=self._visit_ms
            )
            options["run_limits"] = plan_run_limits(self._manifest, view, self.state, parent)
        self.state = plan_walk(
            self.state, view, origin, policy, DIFF_BYTES, self._seed, *arguments, **options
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

"""The systems under comparison. Each is a generator of `Progress` from an `Environment`."""

import itertools
from functools import partial

from benchmarks.learning.consortium.federated import run_federated
from benchmarks.learning.consortium.progress import Progress
from benchmarks.learning.consortium.routes import ORDERS
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights


def run_walk(environment):
    """The strictly sequential walk."""
    settings, route = environment.settings, ORDERS[environment.run.order](environment)
    regions = environment.network.view.regions
    weights = create_initial_weights(environment.model.spec, settings.training)
    train_s = handoff_s = 0.0
    region_change_count = 0
    for step in itertools.count():
        details = {"handoff_s": round(handoff_s, 2), "region_changes": region_change_count}
        yield Progress(weights, step, train_s + handoff_s, details)
        holder = route.holder
        update, visit_s = environment.sites[holder].run_visit(settings, weights, step)
        weights = apply_update(weights, update)
        route.advance_route(update)
        train_s += visit_s
        handoff_s += environment.network.estimate_handoff_s(holder, route.holder)
        region_change_count += regions[holder] != regions[route.holder]


SYSTEMS = {
    "walk": run_walk,
    "fedadam": partial(run_federated, is_buffered=False),
    "fedbuff": partial(run_federated, is_buffered=True),
}

"""The walk with `training.lookahead_depth=auto`: the token takes visits as they become ready."""

import heapq
import itertools

from msgspec.structs import replace

from benchmarks.learning.consortium.progress import Progress
from benchmarks.learning.consortium.routes import ORDERS
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights

# The least time between two updates, and what a visit takes besides its computation.
# Both were measured on 600 nodes: see journal/token-pipeline.md.
MIN_UPDATE_S, TURNAROUND_S = 0.054, 0.21


def enable_lookahead(run, settings):
    training = settings.training
    tolerance = run.margin * training.learning_rate or training.delay_tolerance
    training = replace(training, lookahead_depth="auto", delay_tolerance=tolerance)
    return replace(settings, training=training)


def run_lookahead(environment):
    """`depth + 1` visits are in progress, so the mean age is the depth, and slow sites' is more."""
    environment.settings = settings = enable_lookahead(environment.run, environment.settings)
    route = ORDERS[environment.run.order](environment)
    weights = create_initial_weights(environment.model.spec, settings.training)
    visits, serials = [], itertools.count()
    now_s, age_sum, max_age = 0.0, 0, 0
    for step in itertools.count():
        depth = settings.training.get_lookahead_depth(step)
        details = {"depth": depth, "age_sum": age_sum, "max_age": max_age}
        yield Progress(weights, step, now_s, details)
        while len(visits) <= depth:
            site = environment.sites[route.holder]
            update, visit_s = site.run_visit(settings, weights, step + depth, age=depth)
            heapq.heappush(visits, (now_s + TURNAROUND_S + visit_s, next(serials), step, update))
            route.advance_route(update)
        ready_s, _, ancestor_step, update = heapq.heappop(visits)
        weights, now_s = apply_update(weights, update), max(now_s + MIN_UPDATE_S, ready_s)
        age_sum, max_age = age_sum + step - ancestor_step, max(max_age, step - ancestor_step)

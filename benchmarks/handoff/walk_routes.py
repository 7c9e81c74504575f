"""Compares transition policies and sweep variants on a model of the links, without processes.

Usage: python -m benchmarks.handoff.walk_routes [--visits 1500] [--topology NAME] [--json]
A handoff takes the fastest path and costs diff_bytes / bottleneck rate + one-way delay. The rate
decays as in private training, and the agreement between updates is noise, as between like regions.
`share` is the part of the time left for visits, with the slow sites of `consortium-private.json`.
"""

import argparse
import json
import statistics
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from itertools import groupby, pairwise
from random import Random
from unittest.mock import patch

from benchmarks.handoff.topologies import (
    SCENARIO_DIRECTORY,
    create_path_finder,
    generate_view,
    load_scenario_view,
)
from parallax_walk.config.model import TrainingSettings
from parallax_walk.testbed.scenario import load_scenario
from parallax_walk.training.privacy.step_size import get_schedule_factor
from parallax_walk.walk import sweep
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.region_skew import add_agreement, compute_run_limits
from parallax_walk.walk.state import WalkState, add_steps, encode_walk_state

# That of the scenarios' 16 MB adapter.
PARAMETER_COUNT = 4_000_000
# Name: policy, region mixing, whether the planner knows the diff size, constants of walk.sweep.
VARIANTS = {
    "adaptive": ("sweep", "adaptive", True, {}),
    "skewed": ("sweep", "skewed", True, {}),
    "alternate": ("sweep", "alternate", True, {}),
    "local": ("sweep", "local", True, {}),
    "local, rate-blind": ("sweep", "local", False, {}),
    "local, no transfer discount": ("sweep", "local", True, {"TRANSFER_DISCOUNT": 0.0}),
    "local, no pending penalty": ("sweep", "local", True, {"PENDING_NEIGHBOR_PENALTY": 0.0}),
    "local, relay penalty 0.6": ("sweep", "local", True, {"RELAY_PENALTY": 0.6}),
    "local, 40 expansions": ("sweep", "local", True, {"SEARCH_EXPANSION_COUNT": 40}),
    "metropolis": ("metropolis", "local", True, {}),
    "simple": ("simple", "local", True, {}),
}
# Name: a function that creates the view, the diff size, the seconds of a typical visit.
TOPOLOGIES = {
    "consortium-private": (lambda: load_scenario_view("consortium-private"), 150_000, 0.5),
    "consortium": (lambda: load_scenario_view("consortium"), 450_000, 0.5),
    "consortium-tiny": (lambda: load_scenario_view("consortium-tiny"), 14_000, 0.04),
    "uneven-600": (lambda: generate_view([380, 120, 60, 25, 10, 5], 0.0), 450_000, 0.5),
    "hubs-600": (lambda: generate_view([60] * 10, 0.9), 450_000, 0.5),
    "large-2000": (lambda: generate_view([250] * 8, 0.3), 450_000, 0.5),
}


def measure_variant(view, find_path, policy, mixing, diff_bytes, visit_s, visit_count):
    generator, settings = Random(0), TrainingSettings()
    link_share = sweep.estimate_link_cost_s(view, diff_bytes) / visit_s
    delay_share = sweep.estimate_link_cost_s(view, 0) / visit_s

    def plan_walk(function, state, origin, step, *arguments):
        factor = get_schedule_factor(settings, PARAMETER_COUNT, step + len(state.route))
        limits = compute_run_limits(state.skew, view, mixing, factor, link_share, delay_share)
        return function(
            state, view, origin, policy, diff_bytes, b"benchmark", *arguments, run_limits=limits
        )

    state = plan_walk(repair_walk, WalkState(), 0, 0, False)
    visits, advance_s, encode_s, sizes = [], [], [], []
    for step in range(visit_count):
        visits.append(state.route[0])
        start = time.perf_counter()
        state = plan_walk(advance_walk, state, visits[-1], step)
        advanced = time.perf_counter()
        if step:
            skew = add_agreement(state.skew, view, visits[-2:], generator.gauss(0, 1))
            state = replace(state, skew=skew)
        state = add_steps(state, visits[-1], 4)
        sizes.append(len(encode_walk_state(state)))
        encode_s.append(time.perf_counter() - advanced)
        advance_s.append(advanced - start)
    paths = [find_path(a, b) for a, b in pairwise(visits)]
    total_hops, max_gap_hops, last_visit = 0, 0, dict.fromkeys(view.members, 0)
    for site, (_, hops) in zip(visits[1:], paths, strict=True):
        total_hops += hops
        max_gap_hops = max(max_gap_hops, total_hops - last_visit[site])
        last_visit[site] = total_hops
    counts = Counter(visits)
    return {
        "handoff_ms": round(1e3 * statistics.mean(cost_s for cost_s, _ in paths), 1),
        "hops_per_update": round(total_hops / len(paths), 2),
        "max_path_hops": max(hops for _, hops in paths),
        "max_gap_hops": max(max_gap_hops, total_hops - min(last_visit.values())),
        "visits_min_max": [min(counts[site] for site in view.members), max(counts.values())],
        "max_region_run": max(
            len(list(run)) for _, run in groupby(visits, view.regions.__getitem__)
        ),
        "advance_us_p50": round(1e6 * statistics.median(advance_s)),
        "advance_us_p99": round(1e6 * statistics.quantiles(advance_s, n=100)[-1]),
        "encode_us_p50": round(1e6 * statistics.median(encode_s)),
        "state_bytes": round(statistics.mean(sizes)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--visits", type=int, default=6000)
    parser.add_argument("--topology", action="append", choices=TOPOLOGIES)
    parser.add_argument("--variant", action="append", choices=VARIANTS)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    scenario = load_scenario(SCENARIO_DIRECTORY / "consortium-private.json")
    slowdown = statistics.mean(site.slowdown for site in scenario.sites)
    for topology in arguments.topology or TOPOLOGIES:
        create_view, diff_bytes, visit_s = TOPOLOGIES[topology]
        view = create_view()
        find_path = create_path_finder(view, diff_bytes)
        for variant in arguments.variant or VARIANTS:
            policy, mixing, is_rate_aware, overrides = VARIANTS[variant]
            with ExitStack() as stack:
                for name, value in overrides.items():
                    stack.enter_context(patch.object(sweep, name, value))
                result = measure_variant(
                    view,
                    find_path,
                    policy,
                    mixing,
                    diff_bytes * is_rate_aware,
                    visit_s,
                    arguments.visits,
                )
            visit_ms = 1000 * visit_s * slowdown
            result["share"] = round(visit_ms / (visit_ms + result["handoff_ms"]), 3)
            if arguments.json:
                print(json.dumps({"topology": topology, "variant": variant, **result}), flush=True)
            else:
                fields = " ".join(f"{name}={value}" for name, value in result.items())
                print(f"{topology:20}{variant:30}{fields}", flush=True)


if __name__ == "__main__":
    main()

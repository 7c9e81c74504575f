"""Measures a tour's handoffs on a model of the links, and what it costs a site and a holder.

Usage: python -m benchmarks.handoff.tour_costs
The data positions differ as after many rounds with absences, and an eighth of the sites is slow.
"""

import statistics
import time
from itertools import pairwise
from random import Random

from benchmarks.handoff.topologies import create_path_finder, generate_view, load_scenario_view
from parallax_walk.walk.policies import repair_walk
from parallax_walk.walk.slowdowns import record_turnaround
from parallax_walk.walk.state import (
    Tour,
    WalkState,
    add_steps,
    decode_walk_state,
    encode_walk_state,
)
from parallax_walk.walk.tour import TourOrders, draw_tour

TOKEN_SIZE = 1500
RUN_LENGTHS = (1.1, 2.0, 6.0, 12.0, 32.0)


def measure_tour(view, run_length):
    started_at = time.perf_counter()
    order = draw_tour(view, Tour(0, 1, len(view.edges), run_length))
    draw_ms = 1000 * (time.perf_counter() - started_at)
    find_path = create_path_finder(view, TOKEN_SIZE)
    handoff_ms = 1000 * statistics.mean(find_path(a, b)[0] for a, b in pairwise(order))
    return f"runs of {run_length:4}: draw {draw_ms:4.0f} ms, handoff {handoff_ms:4.1f} ms"


def measure_turns(view, mean_deficit):
    random, orders = Random(0), TourOrders(view)
    slowdowns = random.choices([1, 2, 8], [529, 61, 10], k=len(view.edges))
    state = WalkState(tours=(Tour(0, 1, len(view.edges), 6.0),))
    for site in view.members:
        state = add_steps(state, site, 1000 - int(mean_deficit * random.expovariate(1)))
    data = encode_walk_state(repair_walk(state, view, 0, "sweep", 0, b"", False, orders=orders))
    durations_s, sizes = [], []
    for step in range(2 * len(view.edges)):
        started_at = time.perf_counter()
        state = decode_walk_state(data)
        site = state.route[0]
        state = repair_walk(state, view, site, "sweep", 0, b"", True, orders=orders)
        state = record_turnaround(add_steps(state, site, 1), site, 1000 * slowdowns[site], step)
        data = encode_walk_state(state)
        durations_s.append(time.perf_counter() - started_at)
        sizes.append(len(data))
    turn_us = 1e6 * statistics.median(durations_s)
    return f"mean deficit {mean_deficit:3}: turn {turn_us:3.0f} us, state {max(sizes)} bytes"


def main():
    for view in (load_scenario_view("consortium-private"), generate_view([250] * 8, 0.3)):
        print(f"{len(view.edges)} sites")
        for run_length in RUN_LENGTHS:
            print(f"  {measure_tour(view, run_length)}")
        for mean_deficit in (0, 5, 50):
            print(f"  {measure_turns(view, mean_deficit)}")


if __name__ == "__main__":
    main()

"""How often the publication check serves lasting damage, and what it costs a healthy walk.

    python -m benchmarks.learning.publication_rates --seeds 200

The shipped plan, noise and verdict run on modelled sites, whose true losses are known. One table
row is printed per case. It counts the seeds in which any of 20 damaged versions is published.
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from tests.evaluation.consortium_model import ACCOUNTANT, ConsortiumModel

OFFER_COUNT, HEALTHY_LOSS = 20, 3.0
# A version every 120 s for a day, at 10 s a visit.
VERSION_STEPS = range(12, 8641, 12)


class Sites(NamedTuple):
    site_count: int
    # Held-out patients per site.
    unit_count: int
    is_private: bool = True
    has_examples: bool = False


class Damage(NamedTuple):
    """`note_rise` nats, in `note_share` of the notes of `site_share` of the sites."""

    note_rise: float
    note_share: float = 1.0
    site_share: float = 1.0


CONSORTIA = [
    Sites(600, 2000),
    Sites(600, 200),
    Sites(600, 200, is_private=False),
    Sites(600, 2000, has_examples=True),
    Sites(10, 2000),
    Sites(10, 200),
    Sites(10, 200, has_examples=True),
    Sites(10, 10),
    Sites(3, 200),
    Sites(3, 50),
    Sites(3, 10),
]
DAMAGES = [
    Damage(0.25),
    Damage(5.0, note_share=0.1),
    Damage(5.0, note_share=0.06),
    Damage(3.0, site_share=0.1),
]


def is_damage_served(sites, damage, seed, offer_count=OFFER_COUNT, spent_share=0.0):
    model = ConsortiumModel(*sites, base_loss=8.0, seed=seed)
    for costs in model.spent_costs:
        costs["held_out"] = spent_share * ACCOUNTANT.limit
    model.judge(HEALTHY_LOSS, 100)
    model.changed_share = damage.note_share
    is_damaged = np.arange(sites.site_count) < max(1, round(damage.site_share * sites.site_count))
    for _ in range(offer_count):
        step = max(model.record.step + 12, model.review.next_measurement_step)
        if (
            model.judge(HEALTHY_LOSS + is_damaged * damage.note_rise * damage.note_share, step)
            is None
        ):
            return True
    return False


def measure_healthy_walk(sites, seed):
    """Return the counts of published, measured and held versions, the mean by which the served
    loss exceeds the walk's, and the spent budget shares."""
    model, held_count, excesses = ConsortiumModel(*sites, seed=seed), 0, []
    for step in VERSION_STEPS:
        loss = HEALTHY_LOSS + 3 / step**0.25
        may_be_close = (
            model.review.is_plain_text and model.record.published.step == model.record.step
        )
        if may_be_close or step >= model.review.next_measurement_step:
            deviations = model.random.normal(0, 0.3 / math.sqrt(step), sites.site_count)
            held_count += model.judge(loss + deviations, step) is not None
        excesses.append(model.losses[model.record.published.step].mean() - loss)
    measured_count = sum(item.change is not None for item in model.published)
    costs = np.mean([[item["held_out"], item["training"]] for item in model.spent_costs], axis=0)
    excess = round(float(np.mean(excesses)), 3)
    return len(model.published), measured_count, held_count, excess, *(costs / ACCOUNTANT.limit)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--spent-share", type=float, default=0.0, help="of the held-out budget, before the damage"
    )
    arguments = parser.parse_args()
    columns = ["Healthy: published", "measured", "held", "served loss above the walk's"]
    columns += ["Held-out budget", "Training budget"]
    print("Sites", *DAMAGES, *columns, sep=" | ")
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for sites in CONSORTIA:
            healthy = executor.submit(measure_healthy_walk, sites, 0)
            run_case = partial(is_damage_served, sites, spent_share=arguments.spent_share)
            seeds = range(arguments.seeds)
            counts = [sum(executor.map(partial(run_case, item), seeds)) for item in DAMAGES]
            *version_counts, held_out_share, training_share = healthy.result()
            shares = f"{held_out_share:.0%}", f"{training_share:.0%}"
            print(tuple(sites), *counts, *version_counts, *shares, sep=" | ", flush=True)


if __name__ == "__main__":
    main()

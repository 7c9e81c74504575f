"""Held-out loss of the initial weights and of the newest version, on a sample of sites."""

import random
import statistics
from contextlib import suppress

from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.errors import ParallaxError
from parallax_walk.storage.ledger_reader import read_version_weights
from parallax_walk.testbed.cluster.consortium import create_notes_config
from parallax_walk.testbed.cluster.local import LocalCluster

SAMPLE_SITE_COUNT = 24


def find_newest_version(cluster: LocalCluster) -> tuple[int, Weights] | None:
    stored = [event for event in cluster.events if event["event"] == "version_stored"]
    stored.sort(key=lambda event: event["step"], reverse=True)
    for event in stored:
        with suppress(ParallaxError, FileNotFoundError):
            return read_version_weights(cluster.get_state_directory(event["site"]))
    return None


def measure_losses(cluster: LocalCluster) -> dict[str, float | None]:
    """This imports torch. The end values are None if no site stored a version."""
    from parallax_walk.training.replay import evaluate_loss

    scenario, model, training = cluster.scenario, cluster.manifest.model, cluster.manifest.training
    site_count = len(scenario.sites)
    sample = random.Random(scenario.seed).sample(
        range(site_count), min(site_count, SAMPLE_SITE_COUNT)
    )

    def compute_mean_loss(weights: Weights) -> float:
        configs = (create_notes_config(scenario, index, cluster.options.marker) for index in sample)
        return statistics.fmean(evaluate_loss(weights, model, training, notes) for notes in configs)

    version = find_newest_version(cluster)
    return {
        "loss_start": compute_mean_loss(create_initial_weights(model, training)),
        "loss_end": compute_mean_loss(version[1]) if version else None,
        "loss_end_step": version[0] if version else None,
    }

"""Scores the adapters that clients exported, independently of the sites' evaluation."""

from collections.abc import Sequence

import numpy as np

from benchmarks.faults.promises.cluster import CheckedCluster
from parallax_walk.config.loading import load_node_config
from parallax_walk.protocol.records import Record

# `evaluation.max_loss_increase`, plus the errors of the sites' estimate and of this one.
MAX_LOSS_INCREASE = 0.6
SCORED_SITE_COUNT = 5


def check_exported_losses(cluster: CheckedCluster, records: Sequence[Record]) -> dict[str, float]:
    """No served version is much worse than the best one since the last rollback."""
    import torch

    from parallax_walk.notes.dataset import open_notes
    from parallax_walk.training.batches import create_held_out_batches
    from parallax_walk.training.replay import load_model
    from parallax_walk.training.visit import compute_mean_loss

    torch.set_num_threads(1)
    spec, model = cluster.manifest.model, load_model(cluster.manifest.model)
    batches = []
    for site_id in cluster.site_ids[:SCORED_SITE_COUNT]:
        notes = open_notes(load_node_config(cluster.get_config_path(site_id)).notes)
        batches += create_held_out_batches(model, notes, cluster.manifest.training, 3)
    rollback_steps = [item.step for item in records if item.kind in ("rollback", "recover")]
    best_losses: dict[int, float] = {}
    max_increase = 0.0
    for step, tensors in sorted(cluster.exported_tensors.items()):
        values = np.concatenate([tensors[item.name].ravel() for item in spec.tensors])
        model.flat_weights.copy_(torch.from_numpy(values))
        loss = compute_mean_loss(model, batches)
        rollback_count = sum(item <= step for item in rollback_steps)
        best_loss = best_losses[rollback_count] = min(loss, best_losses.get(rollback_count, loss))
        max_increase = max(max_increase, loss - best_loss)
        message = f"step {step} has a loss of {loss:.2f} after one of {best_loss:.2f}"
        cluster.history.check_condition(
            loss - best_loss <= MAX_LOSS_INCREASE, "damaged version", message
        )
    return {
        "scored_version_count": len(cluster.exported_tensors),
        "max_loss_increase": round(max_increase, 2),
    }

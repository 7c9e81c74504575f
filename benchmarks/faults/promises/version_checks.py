"""Checks the evidence for each publication, and scores the adapters that clients exported."""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import History
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record

# `evaluation.max_loss_increase`, plus the errors of the sites' estimate and of this one.
MAX_LOSS_INCREASE = 0.6
SCORED_SITE_COUNT = 5
# In standard errors, from docs/versions.md.
LIMIT_MARGIN, BASELINE_MARGIN = 2.0, 2.5
ROUNDING_TOLERANCE = 1e-3


def check_publications(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> dict[str, float]:
    """A version has evidence against the best one since the last rollback, or is a rollback."""
    check, publication_count = history.check_condition, 0
    for parent, record in pairwise(records):
        version, review = record.published, parent.review
        if record.kind == "recover":
            # It can only repeat a version that it keeps, with that version's evidence.
            kept = record.recovery.versions if record.recovery else ()
            sources = [parent.published, *(item for item in kept if item.step < version.step)]
            is_repeated = any(replace(item, step=version.step) == version for item in sources)
            check(is_repeated, "publication", f"slot {record.slot} publishes {version}")
            continue
        is_new = version.step > parent.published.step and record.kind != "rollback"
        # An earlier release recorded no evidence.
        if not is_new or record.review.loss_source is None:
            continue
        publication_count += 1
        limit = manifests[record.manifest_serial].evaluation.max_loss_increase
        # A new source of losses starts without the earlier measurements.
        is_same_source = review.loss_source == record.review.loss_source
        limit += ROUNDING_TOLERANCE - review.baseline_regret * is_same_source
        baseline_step = review.baseline.step if review.baseline else 0
        message = f"slot {record.slot} publishes {version} after {review}"
        if (change := version.change) is not None:
            is_within = change.value + LIMIT_MARGIN * change.error <= limit
            check(is_within and version.compared_step == baseline_step, "publication", message)
        else:
            distance = math.inf if version.distance is None else version.distance
            if is_same_source and review.verified and (used := review.verified.change):
                limit -= max(0.0, used.value + LIMIT_MARGIN * used.error)
            is_within = 2 * (distance + math.sqrt(distance)) <= max(0.0, limit)
            check(is_within, "publication", message)
        gain = -math.inf if change is None else round(-change.value - change.error, 4)
        is_baseline = (
            gain > review.baseline_regret and change.value + BASELINE_MARGIN * change.error < 0
        )
        check(is_baseline == (record.review.baseline == version), "best version", message)
        if review.best == review.baseline:
            check((gain > 0) == (record.review.best == version), "best version", message)
    return {"publication_count": publication_count}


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

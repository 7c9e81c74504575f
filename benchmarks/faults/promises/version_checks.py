"""Checks the evidence for each publication, and scores the adapters that clients exported."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import History
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record

SCORED_BATCH_COUNT = 4
# In standard errors, from docs/versions.md.
LIMIT_MARGIN, BASELINE_MARGIN = 2.0, 2.5
ROUNDING_TOLERANCE = 1e-3


def _pair_with_parents(records: Sequence[Record]) -> list[tuple[Record, Record]]:
    by_hash = {record.hash: record for record in records}
    return [(by_hash[item.parent_hash], item) for item in records if item.parent_hash in by_hash]


def check_damage_pauses(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> None:
    """No visit follows `max_held_count` severely damaged versions in a row."""
    for parent, record in _pair_with_parents(records):
        max_count = manifests[record.manifest_serial].evaluation.max_held_count
        is_allowed = record.kind != "update" or parent.review.severe_damage_count < max_count
        history.check_condition(is_allowed, "pause", f"{record} trains on damaged weights")


def check_publications(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> dict[str, float]:
    """A version has evidence against the best one since the last rollback, or is a rollback."""
    check, publication_count = history.check_condition, 0
    for parent, record in _pair_with_parents(records):
        version, review = record.published, parent.review
        if record.kind == "recover":
            # It can only repeat a version that it keeps, with that version's evidence.
            sources = {item.published for item in records if item.generation < record.generation}
            max_step = max(item.step for item in sources)
            # The row that published a later version can be lost.
            kept = record.recovery.versions if record.recovery else ()
            sources.update(item for item in kept if max_step < item.step < version.step)
            is_repeated = any(
                replace(item, step=version.step, step_offset=version.step_offset) == version
                for item in sources
            )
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
        if (
            not (review.baseline or is_same_source)
            and parent.published.loss_source == version.loss_source
        ):
            baseline_step = parent.published.step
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


def score_exports(cluster: CheckedCluster) -> dict[int, np.ndarray]:
    """Return the losses of each exported step, by site and batch of held-out notes."""
    import torch

    from parallax_walk.notes.dataset import open_notes
    from parallax_walk.training.batches import create_held_out_batches
    from parallax_walk.training.replay import load_model
    from parallax_walk.training.visit import compute_mean_loss

    torch.set_num_threads(1)
    spec, model = cluster.manifest.model, load_model(cluster.manifest.model)
    site_batches, training, losses = [], cluster.manifest.training, {}
    for site_id in cluster.members:
        notes = open_notes(load_node_config(cluster.get_config_path(site_id)).notes)
        site_batches.append(create_held_out_batches(model, notes, training, SCORED_BATCH_COUNT))
    for step, tensors in cluster.exported_tensors.items():
        values = np.concatenate([tensors[item.name].ravel() for item in spec.tensors])
        model.flat_weights.copy_(torch.from_numpy(values))
        losses[step] = np.array(
            [[compute_mean_loss(model, [batch]) for batch in batches] for batches in site_batches]
        )
    return losses


def check_exported_losses(
    history: History, losses: Mapping[int, np.ndarray], records: Sequence[Record], limit: float
) -> dict[str, float]:
    """No served version is over `limit` worse than the best since the last rollback or loss.

    The only allowance is the sampling error of `losses`, which are paired by batch.
    """
    reset_steps = [item.step for item in records if item.kind == "rollback"]
    reset_steps += [item.published.step for item in records if item.recovery and item.recovery.loss]
    best_steps: dict[int, int] = {}
    max_increase = 0.0
    for step in sorted(losses):
        reset_count = sum(item <= step for item in reset_steps)
        best_step = best_steps.setdefault(reset_count, step)
        changes = losses[step] - losses[best_step]
        increase = float(changes.mean())
        error = math.sqrt(changes.var(axis=1, ddof=1).mean() / changes.size)
        max_increase = max(max_increase, increase)
        message = (
            f"the loss of step {step} is {increase:.2f} +-{error:.2f} above step {best_step}'s"
        )
        history.check_condition(
            increase - LIMIT_MARGIN * error <= limit, "damaged version", message
        )
        if increase < 0:
            best_steps[reset_count] = step
    return {"scored_version_count": len(losses), "max_loss_increase": round(max_increase, 2)}

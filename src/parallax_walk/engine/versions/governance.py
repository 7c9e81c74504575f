"""What withdrawals and rollbacks mean for serving a version and for ranking it."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.review import infer_rollback_step
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import Review, Version


def is_withdrawn(manifest: Manifest, version: Version) -> bool:
    return any(item.weights_hash == version.weights_hash for item in manifest.withdrawn_versions)


def list_withdrawn_steps(manifest: Manifest, published: Version) -> list[int]:
    """Return those up to `published`, which may repeat withdrawn weights under a later step."""
    steps = {item.step for item in manifest.withdrawn_versions if item.step < published.step}
    return sorted(steps) + [published.step] * is_withdrawn(manifest, published)


def get_retention_reason(manifest: Manifest, version: Version) -> str | None:
    """Return None unless the authority retains `version`."""
    key, orders = (version.step, version.weights_hash), manifest.retained_versions
    return next((item.reason for item in orders if (item.step, item.weights_hash) == key), None)


def can_be_best(manifest: Manifest, record: Record, version: Version) -> bool:
    """Return False if `version` is withdrawn, or the manifest's order has rolled it back."""
    order = manifest.rollback
    is_rolled_back = (
        order is not None
        and order.serial == record.rollback_serial
        and order.version.step < version.step < infer_rollback_step(record).rollback_step
        and order.version.weights_hash != version.weights_hash
    )
    return not is_rolled_back and not is_withdrawn(manifest, version)


def replace_excluded_best(
    manifest: Manifest, record: Record, review: Review, versions: Iterable[Version]
) -> Review:
    """If `review.best` cannot be best, take the one of `versions` with the lowest loss bound."""
    former = tuple(f for f in review.former_bests if can_be_best(manifest, record, f.version))
    if former != review.former_bests:
        review = replace(review, former_bests=former)
    if review.best is None or can_be_best(manifest, record, review.best):
        return review

    def get_rank(version: Version) -> tuple[float, int]:
        if version.held_out_loss is None or version.loss_source != review.loss_source:
            return math.inf, -version.step
        return version.held_out_loss + (version.loss_error or 0.0), -version.step

    # The review does not say which of the earlier versions were rolled back.
    first_step = max(1, review.rollback_step, infer_rollback_step(record).rollback_step)
    candidates = [v for v in versions if v.step >= first_step and not is_withdrawn(manifest, v)]
    best = min(filter(None, [review.initial, *candidates]), key=get_rank, default=None)
    return replace(review, best=best)

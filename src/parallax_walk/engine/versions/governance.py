"""What withdrawals, retentions and rollbacks mean for serving a version and for ranking it.

The functions that take a manifest compare hashes, so callers pass a result of `resolve_orders`.
"""

import math
from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from parallax_walk.adapter.linear_hash import remove_grid
from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.review import infer_rollback_step
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import Review, Version


def resolve_orders(
    manifest: Manifest,
    versions: Collection[Version],
    recorded_steps: Collection[tuple[int, bytes]],
    get_identity: Callable[[bytes], bytes],
) -> Manifest:
    """Return `manifest` with its orders repeated for every known step and hash of their values.

    A withdrawal also covers the values at its step, in case its hash was mistyped. None covers a
    base model. A withdrawal ends every retention of its values.
    """
    if not (manifest.withdrawn_versions or manifest.retained_versions):
        return manifest
    listed = [(item.step, item.weights_hash) for item in versions]
    known = sorted({*listed, *recorded_steps})
    by_step = {order.step: order for order in manifest.withdrawn_versions}
    withdrawals = {get_identity(item): by_step[step] for step, item in known if step in by_step}
    withdrawals |= {get_identity(item.weights_hash): item for item in manifest.withdrawn_versions}
    for weights_hash in list_base_hashes(manifest):
        withdrawals.pop(get_identity(weights_hash), None)
    retentions = {get_identity(item.weights_hash): item for item in manifest.retained_versions}

    def repeat_orders(
        signed: Iterable[VersionOrder],
        orders: dict[bytes, VersionOrder],
        keys: Iterable[tuple[int, bytes]],
    ) -> tuple[VersionOrder, ...]:
        repeated = {
            (step, item): VersionOrder(step, item, order.reason)
            for step, item in keys
            if (order := orders.get(get_identity(item)))
        }
        repeated |= {(order.step, order.weights_hash): order for order in signed}
        return tuple(order for _, order in sorted(repeated.items()))

    # An identity of a hash's length is the hash that an import of the values has or would get.
    imports = [(x.step, key) for key, x in withdrawals.items() if len(key) == len(x.weights_hash)]
    withdrawn = repeat_orders(manifest.withdrawn_versions, withdrawals, [*known, *imports])
    retained = repeat_orders(manifest.retained_versions, retentions, listed)
    retained = tuple(x for x in retained if get_identity(x.weights_hash) not in withdrawals)
    return replace(manifest, withdrawn_versions=withdrawn, retained_versions=retained)


def list_base_hashes(manifest: Manifest) -> list[bytes]:
    """Return the hash of each run's untrained adapter."""
    runs = manifest.runs.values()
    return [item.run.weights_hash or manifest.genesis.weights_hash for item in runs]


def may_serve(manifest: Manifest, version: Version, is_identified: bool) -> bool:
    """Return whether a site may list, export and answer from a version that it keeps.

    Nothing else decides that. Until it `is_identified`, the version can be a withdrawn one's copy.
    """
    if version.run.run_id not in manifest.runs or is_withdrawn(manifest, version):
        return False
    return is_identified or not manifest.withdrawn_versions


def is_withdrawn(manifest: Manifest, version: Version) -> bool:
    return any(item.weights_hash == version.weights_hash for item in manifest.withdrawn_versions)


def check_not_withdrawn(manifest: Manifest, weights_hash: bytes) -> None:
    for item in manifest.withdrawn_versions:
        if remove_grid(item.weights_hash) == remove_grid(weights_hash):
            raise ConfigurationError(f"these weights were withdrawn as step {item.step}")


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

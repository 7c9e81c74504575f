"""Manifest edits that concern versions."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.adapter.identity import list_original_hashes
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.config.governance import (
    MAX_REASON_LENGTH,
    MAX_RETAINED_COUNT,
    MAX_WITHDRAWN_COUNT,
    VersionOrder,
)
from parallax_walk.config.manifest import Manifest, Rollback
from parallax_walk.engine.versions.governance import (
    check_not_withdrawn,
    is_withdrawn,
    list_base_hashes,
)
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.versions import RunStart, Version
from parallax_walk.serving.model_card import read_unverified_card


def order_import(manifest: Manifest, adapter_directory: Path, serial: int) -> Manifest:
    """Return `manifest` with an order to commit the adapter. `serial` is that of its signature."""
    # An import has another hash than the version that was exported.
    if manifest.withdrawn_versions and (card := read_unverified_card(adapter_directory)):
        for item in manifest.withdrawn_versions:
            if item.weights_hash.hex() == card.weights_hash:
                check_not_withdrawn(manifest, item.weights_hash)
    weights = read_peft_adapter(adapter_directory, manifest.model)
    # The sites also recognize an original with a paged hash, because they know its grid.
    for weights_hash in (weights.weights_hash, *list_original_hashes(weights, ())):
        check_not_withdrawn(manifest, weights_hash)
    version = Version(0, weights.weights_hash, 0, run=RunStart(manifest.run.run_id))
    return replace(manifest, rollback=Rollback(serial, version, is_import=True))


def retain_version(manifest: Manifest, order: VersionOrder) -> Manifest:
    """It replaces a retention of its step, whose hash may have been mistyped."""
    check_not_withdrawn(manifest, order.weights_hash)
    others = [
        item
        for item in manifest.retained_versions
        if item.step != order.step or item.weights_hash == order.weights_hash
    ]
    orders = _add_order(others, order)
    if len(orders) > MAX_RETAINED_COUNT:
        raise ConfigurationError(
            f"at most {MAX_RETAINED_COUNT} versions can be retained; first run `parallax "
            f"consortium release` for one of steps {[v.step for v in manifest.retained_versions]}"
        )
    return replace(manifest, retained_versions=orders)


def release_version(manifest: Manifest, step: int) -> Manifest:
    orders = tuple(item for item in manifest.retained_versions if item.step != step)
    if orders == manifest.retained_versions:
        raise ConfigurationError(
            f"step {step} is not retained; the retained steps are {[item.step for item in orders]}"
        )
    return replace(manifest, retained_versions=orders)


def withdraw_version(
    manifest: Manifest, order: VersionOrder, mistyped_step: int | None = None
) -> Manifest:
    """A withdrawal also ends any retention of its weights, and any rollback to them.

    It replaces one of its step, and one of its hash at `mistyped_step`. Sites withdraw both the
    step and the hash of an order, so neither replacement takes back a correct one.
    """
    if order.step == 0 or order.weights_hash in list_base_hashes(manifest):
        raise ConfigurationError(f"step {order.step} is the base model, which cannot be withdrawn")
    orders = manifest.withdrawn_versions
    replaced = [
        x for x in orders if (x.step, x.weights_hash) == (mistyped_step, order.weights_hash)
    ]
    if mistyped_step is not None and not replaced:
        raise ConfigurationError(
            f"--replace names step {mistyped_step}, which has no withdrawal with these weights"
        )
    replaced += (item for item in orders if item.step == order.step)
    order = replace(order, reason=order.reason or next((x.reason for x in replaced), ""))
    orders = _add_order([item for item in orders if item not in replaced], order)
    if len(orders) > MAX_WITHDRAWN_COUNT:
        raise ConfigurationError(f"at most {MAX_WITHDRAWN_COUNT} versions can be withdrawn")
    manifest = _set_orders(manifest, manifest.retained_versions, orders)
    is_void = manifest.rollback is not None and is_order_void(manifest, manifest.rollback)
    return replace(manifest, rollback=None) if is_void else manifest


def is_order_void(manifest: Manifest, order: Rollback) -> bool:
    """Return whether no site carries out `order`: it is for another run or withdrawn weights."""
    return order.version.run.run_id != manifest.run.run_id or is_withdrawn(manifest, order.version)


def merge_version_orders(kept: Manifest, incoming: Manifest, base: Manifest | None) -> Manifest:
    """Keep every withdrawal, and every retention that neither has released since `base`."""
    own, other = _index_orders(kept.retained_versions), _index_orders(incoming.retained_versions)
    released = _index_orders(base.retained_versions if base else ()).keys() - (own.keys() & other)
    retained = [order for key, order in (other | own).items() if key not in released]
    return _set_orders(kept, retained, [*incoming.withdrawn_versions, *kept.withdrawn_versions])


def _set_orders(
    manifest: Manifest, retained: Sequence[VersionOrder], withdrawn: Sequence[VersionOrder]
) -> Manifest:
    hashes = {item.weights_hash for item in withdrawn}
    return replace(
        manifest,
        retained_versions=_sort_orders([v for v in retained if v.weights_hash not in hashes]),
        withdrawn_versions=_sort_orders(withdrawn),
    )


def _add_order(orders: Sequence[VersionOrder], order: VersionOrder) -> tuple[VersionOrder, ...]:
    if len(order.reason) > MAX_REASON_LENGTH or not order.reason.isprintable():
        raise ConfigurationError(
            f"--reason must be one line of at most {MAX_REASON_LENGTH} printable characters"
        )
    return _sort_orders([*orders, order] if order.reason else [order, *orders])


def _sort_orders(orders: Sequence[VersionOrder]) -> tuple[VersionOrder, ...]:
    """Of several orders for one version, the last one stays."""
    return tuple(order for _, order in sorted(_index_orders(orders).items()))


def _index_orders(orders: Sequence[VersionOrder]) -> dict[tuple[int, bytes], VersionOrder]:
    return {(item.step, item.weights_hash): item for item in orders}

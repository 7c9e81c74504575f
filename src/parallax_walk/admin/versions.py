"""Manifest edits that concern versions."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.config.governance import (
    MAX_REASON_LENGTH,
    MAX_RETAINED_COUNT,
    MAX_WITHDRAWN_COUNT,
    VersionOrder,
)
from parallax_walk.config.manifest import Manifest, Rollback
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
    check_not_withdrawn(manifest, weights.weights_hash)
    version = Version(0, weights.weights_hash, 0, run=RunStart(manifest.run.run_id))
    return replace(manifest, rollback=Rollback(serial, version, is_import=True))


def retain_version(manifest: Manifest, order: VersionOrder) -> Manifest:
    check_not_withdrawn(manifest, order.weights_hash)
    orders = _add_order(manifest.retained_versions, order)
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


def withdraw_version(manifest: Manifest, order: VersionOrder) -> Manifest:
    """A withdrawal also ends any retention of its weights."""
    hashes = [item.run.weights_hash for item in manifest.runs.values()]
    if order.step == 0 or order.weights_hash in (manifest.genesis.weights_hash, *hashes):
        raise ConfigurationError(f"step {order.step} is the base model, which cannot be withdrawn")
    orders = _add_order(manifest.withdrawn_versions, order)
    if len(orders) > MAX_WITHDRAWN_COUNT:
        raise ConfigurationError(f"at most {MAX_WITHDRAWN_COUNT} versions can be withdrawn")
    return _set_orders(manifest, manifest.retained_versions, orders)


def check_not_withdrawn(manifest: Manifest, weights_hash: bytes) -> None:
    for item in manifest.withdrawn_versions:
        if item.weights_hash == weights_hash:
            raise ConfigurationError(f"these weights were withdrawn as step {item.step}")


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

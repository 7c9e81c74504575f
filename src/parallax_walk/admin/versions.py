"""Manifest edits that concern versions."""

from pathlib import Path

from msgspec.structs import replace

from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.config.manifest import Manifest, Rollback
from parallax_walk.protocol.versions import Version


def order_import(manifest: Manifest, adapter_directory: Path, serial: int) -> Manifest:
    """Return `manifest` with an order to commit the adapter. `serial` is that of its signature."""
    weights = read_peft_adapter(adapter_directory, manifest.model)
    order = Rollback(serial, Version(0, weights.weights_hash, 0), is_import=True)
    return replace(manifest, rollback=order)

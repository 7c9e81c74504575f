"""Reads the weight files of a state directory without the node's index."""

from contextlib import suppress
from pathlib import Path

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import ParallaxError


def list_intact_hashes(state_directory: Path) -> set[str]:
    """Return the hashes that a snapshot, or a chain of diffs on one, decodes to."""
    paths, hashes = list(state_directory.glob("weights/*")), set()
    pending: list[tuple[str, Weights | None]] = [("full", None)]
    while pending:
        suffix, base = pending.pop()
        for path in paths:
            weights_hash = path.name.partition(".")[0]
            if path.suffix != f".{suffix}" or weights_hash in hashes:
                continue
            # A running node deletes files.
            with suppress(ParallaxError, FileNotFoundError):
                decoded = decode_weights(path.read_bytes(), base)
                if weights := decoded.match_hash(bytes.fromhex(weights_hash)):
                    hashes.add(weights_hash)
                    pending.append((weights_hash, weights))
    return hashes

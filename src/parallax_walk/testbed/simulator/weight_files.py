"""Which weights the files on a set of disks yield."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.errors import ParallaxError
from parallax_walk.storage.layout import parse_blob_name
from parallax_walk.testbed.simulator.disk import CorruptedBlob

# The hash of a file's weights, and that of its base. A snapshot has no base.
WeightFile = tuple[bytes, bytes | None]
parse_file_name = lru_cache(1 << 14)(parse_blob_name)


def list_rebuildable_hashes(
    files: Iterable[WeightFile], base_hashes: Iterable[bytes] = ()
) -> set[bytes]:
    """Return `base_hashes`, the snapshots in `files`, and all that diffs lead to from those."""
    children: dict[bytes | None, list[bytes]] = defaultdict(list)
    for weights_hash, base_hash in files:
        children[base_hash].append(weights_hash)
    hashes = [*base_hashes, *children.pop(None, ())]
    for weights_hash in hashes:
        hashes += children.pop(weights_hash, ())
    return set(hashes)


class WeightFileVerifier:
    """Decodes each distinct file once. `weights` are those that the checker has replayed."""

    def __init__(self, weights: Mapping[bytes, Weights]) -> None:
        self._weights = weights
        # A chain of diffs can lead through the weights of a record that was never chosen.
        self._other_weights: dict[bytes, Weights] = {}
        self._results: dict[tuple[str, bytes], WeightFile | None] = {}

    def list_valid_files(self, blobs: Mapping[str, bytes]) -> set[WeightFile]:
        """No site can replace a flipped bit before it reads the file, so that counts as intact."""
        unverified = [item for item in blobs.items() if item not in self._results]
        while unverified:
            remaining = [item for item in unverified if not self._verify_file(*item)]
            unverified = remaining if len(remaining) < len(unverified) else []
        return set(filter(None, map(self._results.get, blobs.items())))

    def _verify_file(self, name: str, blob: bytes) -> bool:
        """Store the result, or return False if the weights of the file's base are unknown."""
        if (file := parse_file_name(name)) is not None:
            weights_hash, base_hash = file
            base = self._weights.get(base_hash or b"") or self._other_weights.get(base_hash or b"")
            if base_hash and base is None:
                return False
            intact_blob = blob.original if isinstance(blob, CorruptedBlob) else blob
            try:
                weights = decode_and_verify(intact_blob, base, weights_hash).weights
                if weights_hash not in self._weights:
                    self._other_weights[weights_hash] = weights
            except ParallaxError:
                file = None
        self._results[name, blob] = file
        return True

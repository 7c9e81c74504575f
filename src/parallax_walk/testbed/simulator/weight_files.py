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
    """Decodes each distinct file once, on the `weights` that the checker has replayed."""

    def __init__(self, weights: Mapping[bytes, Weights]) -> None:
        self._weights = weights
        self._results: dict[tuple[str, bytes], WeightFile | None] = {}

    def list_valid_files(self, blobs: Mapping[str, bytes]) -> set[WeightFile]:
        """No site can replace a flipped bit before it reads the file, so that counts as intact."""
        results = self._results
        files = (results.get(item) or self._verify_file(*item) for item in blobs.items())
        return set(filter(None, files))

    def _verify_file(self, name: str, blob: bytes) -> WeightFile | None:
        if (name, blob) in self._results or (file := parse_file_name(name)) is None:
            return None
        weights_hash, base_hash = file
        if not all(item in self._weights for item in file if item):
            return None
        intact_blob = blob.original if isinstance(blob, CorruptedBlob) else blob
        try:
            decode_and_verify(intact_blob, self._weights.get(base_hash or b""), weights_hash)
        except ParallaxError:
            file = None
        self._results[name, blob] = file
        return file

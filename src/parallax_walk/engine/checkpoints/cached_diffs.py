"""The diffs of the weights in memory, with the interface of the diff log that will replace it."""

from collections.abc import Callable

from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError


class DiffLog:
    is_checkpoint_due = False

    def __init__(self, replica: ReplicaView, weights: WeightStore, site: int) -> None:
        self._replica, self._weights, self._site = replica, weights, site

    @property
    def is_following(self) -> bool:
        return self._site in dict(self._replica.anchor.child_acceptors)

    def store_checkpoint(self, entry: CachedWeights) -> None:
        self._weights.store(entry.weights_hash)

    def read_diffs(
        self,
        base_hash: bytes,
        weights_hash: bytes,
        callback: Callable[[list[tuple[bytes, bytes]] | ParallaxError], None],
    ) -> bool:
        diffs: dict[bytes, bytes] = {}
        while weights_hash != base_hash:
            entry = self._weights.get(weights_hash)
            if entry is None or not (entry.diff and entry.base_hash) or weights_hash in diffs:
                return False
            diffs[weights_hash], weights_hash = entry.diff, entry.base_hash
        callback(list(diffs.items())[::-1])
        return True

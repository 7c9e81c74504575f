"""Which steps and hashes name the same values. See journal/weights-identity.md.

A rollback or a recovery gives values another step, and an import gives them another hash too. Each
site derives that from its own files, and neighbors exchange what outlives those files.
"""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from parallax_walk.adapter.identity import (
    compute_values_hash,
    list_original_hashes,
    round_grid_step,
)
from parallax_walk.adapter.linear_hash import is_linear_hash, remove_grid
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.versions import Version, WeightNames

_STORE_KEY = "weight_names"


class _StoredNames(msgspec.Struct, frozen=True, array_like=True):
    names: WeightNames = WeightNames()
    # The files that this site has read, each with the number of grid steps that it then knew.
    grid_counts: dict[bytes, int] = {}


class WeightIdentities:
    """`revision` rises whenever a result of its methods can change."""

    def __init__(self, context: Context, replica: ReplicaView, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        value = context.host.disk.store.read_value(_STORE_KEY)
        stored = msgspec.msgpack.decode(value, type=_StoredNames) if value else _StoredNames()
        self._stored = stored
        self._grid_steps = set(stored.names.grid_steps)
        self._values_hashes = dict(stored.names.values_hashes)
        self._grid_counts = dict(stored.grid_counts)
        # The steps whose values are imported, withdrawn or repeated, each with its hash. They
        # are never forgotten, and each takes an order of the authority.
        self.recorded_steps = set(stored.names.steps)
        self.revision = 0
        self._is_reading = False

    def get_identity(self, weights_hash: bytes) -> bytes:
        """Return a key that is equal for the hashes that are known to name the same values."""
        key = remove_grid(weights_hash)
        return self._values_hashes.get(key, key)

    def is_identified(self, weights_hash: bytes) -> bool:
        """An import never has a linear hash, and the check of an import finds its linear one.

        So a linear hash needs no check, unless a withdrawn hash can be of an unchecked import.
        """
        if weights_hash in self._grid_counts:
            return True
        return is_linear_hash(weights_hash) and all(
            is_linear_hash(order.weights_hash) or order.weights_hash in self._values_hashes
            for order in self._context.manifest.withdrawn_versions
        )

    def get_shared_names(self) -> WeightNames:
        """Return the names that a neighbor cannot derive from the files that it has or fetches."""
        return self._select_names(set())

    def merge_names(self, names: WeightNames) -> None:
        self._grid_steps.update(names.grid_steps)
        self._values_hashes |= names.values_hashes
        self.recorded_steps.update(names.steps)
        self.revision += 1

    def record_versions(self, versions: Iterable[Version]) -> None:
        """Remember those of `versions` whose values an order names, or another step has."""
        manifest, steps = self._context.manifest, defaultdict(set)
        for step, item in (*self.recorded_steps, *((v.step, v.weights_hash) for v in versions)):
            steps[self.get_identity(item)].add((step, item))
        withdrawn_steps = {order.step for order in manifest.withdrawn_versions}
        ordered = {self.get_identity(order.weights_hash) for order in manifest.withdrawn_versions}
        if manifest.rollback is not None and manifest.rollback.is_import:
            ordered.add(self.get_identity(manifest.rollback.version.weights_hash))
        for identity, items in steps.items():
            is_ordered = identity in ordered or any(step in withdrawn_steps for step, _ in items)
            if (is_ordered or len(items) > 1) and not items <= self.recorded_steps:
                self.recorded_steps |= items
                self.revision += 1

    def list_unread_withdrawn(self) -> list[bytes]:
        """Return the withdrawn hashes that are stored, and whose values hash is unknown."""
        hashes = (order.weights_hash for order in self._context.manifest.withdrawn_versions)
        unknown = (item for item in hashes if remove_grid(item) not in self._values_hashes)
        return list(filter(self._weights.has_snapshot, unknown))

    def identify_next_file(self, versions: Iterable[Version]) -> None:
        """Start to read a stored file whose names can be missing: of `versions`, or withdrawn."""

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            self._is_reading = False
            if not isinstance(result, ParallaxError):
                self.identify_weights(result.weights)

        hashes = [item.weights_hash for item in versions if self._needs_check(item.weights_hash)]
        hashes += self.list_unread_withdrawn()
        if self._is_reading or not (item := next(filter(self._weights.has_snapshot, hashes), None)):
            return
        if entry := self._weights.get(item):
            self.identify_weights(entry.weights)
        else:
            self._is_reading = True
            self._weights.load(item, finish_load)

    def identify_weights(self, weights: Weights) -> None:
        """Start to compute the names of `weights`. Callers repeat this until `is_identified`."""
        grid_steps, is_rounded = sorted(self._grid_steps), _is_float32(weights.grid_step)

        def compute_names() -> list[bytes]:
            originals = list_original_hashes(weights, grid_steps) if is_rounded else []
            return [compute_values_hash(weights), remove_grid(weights.weights_hash), *originals]

        def store_names(result: list[bytes] | ParallaxError) -> None:
            self._is_reading = False
            if not isinstance(result, ParallaxError):
                self._values_hashes |= dict.fromkeys(result, result[0])
                self._grid_counts[weights.weights_hash] = len(grid_steps)
                if not is_rounded:
                    self._grid_steps.add(weights.grid_step)
                self.revision += 1
                self._context.request_poll()

        if not self._is_reading:
            self._is_reading = True
            self._context.host.run_compute(compute_names, store_names)

    def store_names(self, versions: Iterable[Version]) -> None:
        """Write the names of `versions` and the shared ones, and forget all others."""
        hashes = {item.weights_hash for item in versions}
        self._grid_counts = {key: n for key, n in self._grid_counts.items() if key in hashes}
        names = self._select_names(hashes)
        self._values_hashes = dict(names.values_hashes)
        if (stored := _StoredNames(names, dict(self._grid_counts))) != self._stored:
            self._stored = stored
            self._replica.writer.set_value(_STORE_KEY, msgspec.msgpack.encode(stored))

    def _select_names(self, hashes: set[bytes]) -> WeightNames:
        """Return the names of `hashes`, of the recorded steps and of the withdrawn weights."""
        withdrawn = (order.weights_hash for order in self._context.manifest.withdrawn_versions)
        recorded = (item for _, item in self.recorded_steps)
        identities = set(map(self.get_identity, (*hashes, *withdrawn, *recorded)))
        return WeightNames(
            tuple(sorted(self._grid_steps)),
            {key: item for key, item in sorted(self._values_hashes.items()) if item in identities},
            tuple(sorted(self.recorded_steps)),
        )

    def _needs_check(self, weights_hash: bytes) -> bool:
        """Weights that can be an import are checked again whenever a further grid is known."""
        if not self.is_identified(weights_hash):
            return True
        may_be_import = self._values_hashes.get(weights_hash) == weights_hash
        return may_be_import and self._grid_counts[weights_hash] != len(self._grid_steps)


def _is_float32(grid_step: float) -> bool:
    return round_grid_step(grid_step) == grid_step

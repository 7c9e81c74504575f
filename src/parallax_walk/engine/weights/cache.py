"""The few versions of the weights that a site holds in memory."""

from dataclasses import dataclass

from parallax_walk.adapter.codec import Base, decode_weights, encode_weights
from parallax_walk.adapter.update_batch import apply_encoded_updates
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.errors import CorruptDataError

# An acceptor keeps more versions, because other sites ask it for them.
MEMORY_BUDGET_BYTES, ACCEPTOR_MEMORY_BUDGET_BYTES = 16 << 20, 64 << 20
MIN_ENTRY_COUNT, MAX_ENTRY_COUNT = 3, 24
IDLE_TIMEOUT_S = 5.0
# Neighbors ask for a version within its stagger. A later request costs two loads and an encoding.
VERSION_DIFF_TIMEOUT_S = 50.0


@dataclass(slots=True)
class CachedWeights:
    """Verified weights, with the encodings of them that are at hand."""

    weights: Weights
    base_hash: bytes | None = None
    diff: bytes | None = None
    snapshot: bytes | None = None
    used_at: float = 0.0

    @property
    def weights_hash(self) -> bytes:
        return self.weights.weights_hash

    def get_snapshot(self) -> bytes:
        """Return the complete encoding. The first call is CPU-bound."""
        if self.snapshot is None:
            self.snapshot = encode_weights(self.weights, None)
        return self.snapshot


@dataclass(frozen=True, slots=True)
class UnappliedDiff:
    """A diff whose author has named its result without having its base."""

    weights_hash: bytes
    base_hash: bytes
    diff: bytes


ChildWeights = CachedWeights | UnappliedDiff


def decode_and_verify(blob: bytes, base: Base, weights_hash: bytes) -> CachedWeights:
    weights = decode_weights(blob, base)
    if isinstance(base, bytes):
        return CachedWeights(verify_weights(weights, b"", None, weights_hash).weights)
    return verify_weights(weights, blob, base, weights_hash)


def apply_and_verify(diffs: list[bytes], base: Weights, weights_hash: bytes) -> CachedWeights:
    weights = apply_encoded_updates(base, diffs)
    return CachedWeights(verify_weights(weights, b"", base, weights_hash).weights)


def verify_weights(
    weights: Weights, blob: bytes, base: Weights | None, weights_hash: bytes
) -> CachedWeights:
    if (named := weights.match_hash(weights_hash, base)) is None:
        raise CorruptDataError(f"weights {weights_hash.hex()[:16]} do not match their hash")
    if base is None:
        return CachedWeights(named, snapshot=blob)
    return CachedWeights(named, base.weights_hash, blob)


class WeightCache:
    """Evicts the least recently used entry when full, and any entry that has been idle."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._entries: dict[bytes, CachedWeights] = {}
        # The diff that spreads a version, its base's hash and its last use, by the version's hash.
        self._version_diffs: dict[bytes, tuple[bytes, bytes, float]] = {}
        self.is_acceptor = False

    @property
    def is_empty(self) -> bool:
        return not self._entries

    def __contains__(self, weights_hash: bytes | None) -> bool:
        return weights_hash in self._entries

    def get(self, weights_hash: bytes) -> CachedWeights | None:
        entry = self._entries.pop(weights_hash, None)
        if entry is not None:
            entry.used_at = self._context.get_time()
            self._entries[weights_hash] = entry
        return entry

    def peek_weights(self, weights_hash: bytes) -> Weights | None:
        """Unlike `get`, this does not count as a use."""
        entry = self._entries.get(weights_hash)
        return entry.weights if entry else None

    def list_newest(self, count: int) -> list[Weights]:
        return [entry.weights for entry in reversed(self._entries.values())][:count]

    def add(self, entry: CachedWeights) -> None:
        self._entries.setdefault(entry.weights.weights_hash, entry)
        self.get(entry.weights.weights_hash)
        budget = ACCEPTOR_MEMORY_BUDGET_BYTES if self.is_acceptor else MEMORY_BUDGET_BYTES
        while len(self._entries) > MIN_ENTRY_COUNT and (
            len(self._entries) > MAX_ENTRY_COUNT or self._count_bytes() > budget
        ):
            del self._entries[next(iter(self._entries))]
        self._context.request_poll()

    def _count_bytes(self) -> float:
        """Estimate the memory in use. An entry shares its unchanged pages with its base."""
        return sum(
            entry.weights.nbytes * (entry.weights.changed_share if entry.base_hash in self else 1)
            for entry in self._entries.values()
        )

    def add_version_diff(self, weights_hash: bytes, base_hash: bytes, diff: bytes) -> None:
        self._version_diffs[weights_hash] = (diff, base_hash, self._context.get_time())

    def get_version_diff(self, weights_hash: bytes, base_hash: bytes) -> bytes | None:
        diff, known_base_hash, _ = self._version_diffs.get(weights_hash, (b"", None, 0))
        if known_base_hash != base_hash:
            return None
        self.add_version_diff(weights_hash, base_hash, diff)
        return diff

    def discard_if_unused(self, weights_hash: bytes) -> None:
        """Free the entry if it is the only one, as it is on a site that the token is far from."""
        if not self.is_acceptor and list(self._entries) == [weights_hash]:
            self._entries.clear()

    def poll(self) -> None:
        deadline = self._context.get_time() - IDLE_TIMEOUT_S
        if self._version_diffs:
            min_time = self._context.get_time() - VERSION_DIFF_TIMEOUT_S
            self._version_diffs = {
                key: item for key, item in self._version_diffs.items() if item[2] > min_time
            }
        while self._entries:
            weights_hash, oldest = next(iter(self._entries.items()))
            if oldest.used_at > deadline:
                break
            del self._entries[weights_hash]

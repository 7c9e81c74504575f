"""Obtaining the weights of a recent committed record, while newer ones keep coming."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.chain import Chain

# The sources may have deleted weights that none of them has begun to send within this time.
TARGET_TIMEOUT_S = 1.5


class WeightTarget:
    """Keeps to one record while its weights are on their way. A new request would restart that."""

    def __init__(self, context: Context, weights: WeightStore, purpose: str, priority: int) -> None:
        self._context = context
        self._weights = weights
        self._purpose = purpose
        self._priority = priority
        self.committed: Chain | None = None
        self._chosen_at = 0.0

    def require_weights(self, newest: Chain) -> CachedWeights | None:
        """Return the weights of `committed` until they are stored, and then turn to `newest`."""
        weights, now = self._weights, self._context.get_time()
        if self.committed is not None:
            weights_hash = self.committed.anchor.weights_hash
            if weights.is_queued(weights_hash):
                return None
            is_stored = weights.has_snapshot(weights_hash) and weights.is_stored(weights_hash)
            is_awaited = weights.is_transferring(self._purpose) or weights.get(weights_hash)
            if is_stored or not (is_awaited or now - self._chosen_at < TARGET_TIMEOUT_S):
                self.committed = None
        if self.committed is None:
            self.committed, self._chosen_at = newest, now
        return weights.require_tail(self._purpose, self.committed, self._priority)

"""Pushing a diff along a multicast tree, starting before the proposal that names it exists."""

from collections.abc import Callable
from dataclasses import dataclass

from parallax_walk.adapter.update import Update, apply_update
from parallax_walk.adapter.update_codec import encode_segments, encode_trailer
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import DiffChunk, DiffEnd, Propose
from parallax_walk.engine.weights.cache import CachedWeights, run_weights_job
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import Branch
from parallax_walk.protocol.chain import Proposal


@dataclass(slots=True)
class OutgoingDiff:
    diff_id: int
    base_hash: bytes
    tree: list[Branch]
    chunk_count: int = 0
    # The size of the prefix that has been sent.
    size: int = 0
    result: CachedWeights | None = None


class DiffSender:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._diff: OutgoingDiff | None = None

    def push_update(
        self,
        parent: Weights,
        update: Update,
        tree: list[Branch],
        callback: Callable[[CachedWeights | ParallaxError], None],
    ) -> None:
        """Send `update` on `tree`, and pass its result to `callback`, possibly before returning.

        The first segment keeps the links busy while the rest is encoded, and the rest while the
        result is hashed.
        """
        diff = self._diff = OutgoingDiff(self._context.create_id(), parent.weights_hash, tree)
        segments, parts = encode_segments(parent, update), []

        def send_part(part: bytes | ParallaxError) -> None:
            if isinstance(part, ParallaxError):
                callback(part)
                return
            parts.append(part)
            self._send_chunks(diff, self._create_chunks(diff, part))
            if len(parts) == 1:
                run_weights_job(self._context, parent, lambda: b"".join(segments), send_part)
            else:
                run_weights_job(self._context, parent, create_result, callback)

        def create_result() -> CachedWeights:
            weights = apply_update(parent, update)
            blob = b"".join([*parts, encode_trailer(weights)])
            diff.result = CachedWeights(weights, parent.weights_hash, blob)
            return diff.result

        run_weights_job(self._context, None, lambda: next(segments), send_part)

    def send_proposal(
        self, proposal: Proposal, tree: list[Branch], result: CachedWeights | None
    ) -> None:
        """Send `proposal`, and whatever `push_update` has not sent of `result` on this `tree`."""
        network, diff, self._diff = self._context.network, self._diff, None
        if result is None or result.diff is None or result.base_hash is None:
            network.send_on_tree(tree, Propose(proposal, is_repeat=False), [])
            return
        chunks = []
        if diff is None or diff.result is not result or diff.tree != tree:
            diff = OutgoingDiff(self._context.create_id(), result.base_hash, tree)
            chunks = self._create_chunks(diff, result.diff)
        end = DiffEnd(diff.diff_id, diff.chunk_count, result.diff[diff.size :])
        network.send_on_tree(tree, Propose(proposal, is_repeat=False, diff_end=end), chunks)

    def _create_chunks(self, diff: OutgoingDiff, part: bytes) -> list[DiffChunk]:
        pieces = self._context.network.split_blob(diff.tree, part)
        chunks = [
            DiffChunk(diff.diff_id, diff.base_hash, index, piece)
            for index, piece in enumerate(pieces, diff.chunk_count)
        ]
        diff.chunk_count += len(chunks)
        diff.size += len(part)
        return chunks

    def _send_chunks(self, diff: OutgoingDiff, chunks: list[DiffChunk]) -> None:
        self._context.network.send_on_tree(diff.tree, None, chunks)

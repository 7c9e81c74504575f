"""Pushing a diff along a multicast tree, starting before the proposal that names it exists."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.update_codec import UpdateEncoder
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import DiffChunk, DiffEnd, Propose
from parallax_walk.engine.weights.cache import CachedWeights, ChildWeights
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import Branch, list_destinations, prune_tree

# After the first, small segments are sent together, because each message costs CPU at every hop.
MIN_PART_SIZE = 48 << 10


@dataclass(slots=True)
class OutgoingDiff:
    diff_id: int
    base_hash: bytes
    tree: list[Branch]
    chunk_count: int = 0
    # The size of the prefix that has been sent.
    size: int = 0

    def create_chunks(self, pieces: list[memoryview]) -> list[DiffChunk]:
        first_index = self.chunk_count
        self.chunk_count += len(pieces)
        self.size += sum(map(len, pieces))
        return [
            DiffChunk(self.diff_id, self.base_hash, index, piece)
            for index, piece in enumerate(pieces, first_index)
        ]


class UpdatePush:
    """Encodes, sends, applies and hashes an update, about a segment per turn of the event loop.

    A segment takes under a millisecond, and threads gained nothing: see journal/critical-path.md.
    """

    def __init__(
        self, context: Context, parent: Weights, update: Update, tree: list[Branch]
    ) -> None:
        self.diff = OutgoingDiff(context.create_id(), parent.weights_hash, tree)
        self.result: CachedWeights | None = None
        # The state of the network for which `tree` was planned.
        self.digest = context.topology.digest
        self._context = context
        self._encoder = UpdateEncoder(parent, update)
        self._ready_count = 0
        self._is_running = False
        self._callback: Callable[[CachedWeights | ParallaxError], None] | None = None

    def send_deltas(self, ready_count: int) -> None:
        """Send the segments within the first `ready_count` deltas."""
        self._ready_count = ready_count
        if not self._is_running:
            self._run_step()

    def finish(self, callback: Callable[[CachedWeights | ParallaxError], None]) -> None:
        """Send the rest, and pass the result to `callback`, possibly before returning."""
        self._callback = callback
        self.send_deltas(self._encoder.delta_count)

    def _run_step(self) -> None:
        """The links come first: a segment is applied only when none can be encoded."""
        encoder, ready_count = self._encoder, self._ready_count
        if encoder.can_encode(ready_count):
            part = encoder.encode_segment()
            while self.diff.size and len(part) < MIN_PART_SIZE and encoder.can_encode(ready_count):
                part += encoder.encode_segment()
            self._send_part(part)
        if not encoder.can_encode(ready_count) and encoder.can_apply():
            encoder.apply_segment()
        self._is_running = encoder.can_encode(ready_count) or encoder.can_apply()
        if self._is_running:
            self._context.host.clock.call_later(0, self._run_step)
        elif self._callback is not None:
            try:
                weights, blob = encoder.get_result()
            except ParallaxError as error:
                self._report_result(error)
                return
            self.result = CachedWeights(weights, self.diff.base_hash, blob)
            self._report_result(self.result)

    def _report_result(self, result: CachedWeights | ParallaxError) -> None:
        """The callback is in a reference cycle, which would keep two copies of the weights."""
        callback, self._callback = self._callback, None
        if callback is not None:
            callback(result)

    def _send_part(self, part: bytes) -> None:
        network, tree = self._context.network, self.diff.tree
        pieces = network.split_blob(tree, part, is_urgent=True)
        network.send_on_tree(tree, None, self.diff.create_chunks(pieces))


def send_proposal(
    context: Context,
    header: Propose,
    tree: list[Branch],
    result: ChildWeights | None,
    push: UpdatePush | None,
) -> None:
    """Send `header` on `tree`, with whatever of `result` a destination has not been sent."""
    network = context.network
    if result is None or result.diff is None or result.base_hash is None:
        network.send_on_tree(tree, header, [])
        return
    if push is not None and push.result is result and push.digest == context.topology.digest:
        diff = push.diff
        end = DiffEnd(diff.diff_id, diff.chunk_count, result.diff[diff.size :])
        network.send_on_tree(diff.tree, replace(header, diff_end=end), [])
        tree = prune_tree(tree, list_destinations(diff.tree))
    if tree:
        diff = OutgoingDiff(context.create_id(), result.base_hash, tree)
        chunks = diff.create_chunks(network.split_blob(tree, result.diff, is_urgent=False))
        end = DiffEnd(diff.diff_id, diff.chunk_count, b"")
        network.send_on_tree(tree, replace(header, diff_end=end), chunks)

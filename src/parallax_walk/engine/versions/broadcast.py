"""Keeping the neighbors informed of one piece of state."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.protocol.messages import Message

# A link that is congested may drop a message.
REPEAT_INTERVAL_S = 20.0


class NeighborBroadcast:
    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        self._message: Message | None = None
        self._sent_at = float("-inf")

    def set_message(self, message: Message | None) -> None:
        """Send `message` in the next `poll` if it differs from the last one. None sends nothing."""
        if message != self._message:
            self._message, self._sent_at = message, float("-inf")

    def send_to_new_neighbor(self, neighbor: int) -> None:
        if self._message is not None:
            self._context.network.send_to_neighbors([neighbor], self._message)

    def poll(self) -> None:
        now = self._context.get_time()
        if self._message is not None and now - self._sent_at >= REPEAT_INTERVAL_S:
            self._sent_at = now
            self._context.network.send_to_neighbors(self._neighbors.list_live(), self._message)

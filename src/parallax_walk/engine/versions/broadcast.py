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
        self._sent_at = self._due_at = float("-inf")

    def set_message(self, message: Message | None, min_interval_s: float = 0.0) -> None:
        """Send a changed `message` in a `poll`, `min_interval_s` after the last at the earliest.

        It replaces an unsent one, and keeps that one's time if it is earlier. None sends nothing.
        """
        if message != self._message:
            context, due_at = self._context, min(self._due_at, self._sent_at + min_interval_s)
            if context.get_time() < due_at != self._due_at:
                context.host.clock.call_later(due_at - context.get_time(), context.request_poll)
            self._message, self._due_at = message, due_at

    def send_to_new_neighbor(self, neighbor: int) -> None:
        if self._message is not None:
            self._context.network.send_to_neighbors([neighbor], self._message)

    def poll(self) -> None:
        now = self._context.get_time()
        if self._message is not None and now >= self._due_at:
            self._sent_at, self._due_at = now, now + REPEAT_INTERVAL_S
            self._context.network.send_to_neighbors(self._neighbors.list_live(), self._message)

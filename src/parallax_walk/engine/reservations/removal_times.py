"""Remembering when each neighbor last ran `data remove`, which a rollback of its disk forgets."""

from collections.abc import Callable

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.reservations.messages import RemovalTimes
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.storage.layout import REMOVAL_TIMES_KEY


class RemovalTimeKeeper:
    """Times are in milliseconds on their site's clock. Without a removal, nothing is sent."""

    def __init__(self, context: Context, replica: ReplicaView, neighbors: Neighbors) -> None:
        self._context = context
        self._writer = replica.writer
        self._neighbors = neighbors
        stored = context.host.disk.store.read_value(REMOVAL_TIMES_KEY)
        # By the neighbor's site id.
        self._times = msgspec.msgpack.decode(stored, type=dict[str, int]) if stored else {}
        self._own_ms = 0
        # Gets each time that a neighbor remembers for this site.
        self.on_report: Callable[[int], None] = lambda time_ms: None
        context.network.subscribe(RemovalTimes, self._receive_times)

    def announce_removal(self, time_ms: int) -> None:
        if time_ms > self._own_ms:
            self._own_ms = time_ms
            for neighbor in self._neighbors.list_live():
                self.send_to_neighbor(neighbor)

    def send_to_neighbor(self, neighbor: int) -> None:
        """Call this on a new link, before any message that lets `neighbor` catch up."""
        known_ms = self._times.get(self._context.get_site_id(neighbor), 0)
        if self._own_ms or known_ms:
            message = RemovalTimes(self._own_ms, known_ms)
            self._context.network.send_to_neighbors([neighbor], message)

    def _receive_times(self, origin: int, message: RemovalTimes) -> None:
        if message.sender_ms > self._times.get(site_id := self._context.get_site_id(origin), 0):
            self._times[site_id] = message.sender_ms
            self._writer.set_value(REMOVAL_TIMES_KEY, msgspec.msgpack.encode(self._times))
        if message.recipient_ms:
            self.on_report(message.recipient_ms)

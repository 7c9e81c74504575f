"""Keeps the versions that this site's readers have recently pinned."""

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView

# Above the 30 versions that an hour adds by default, plus those that a site keeps anyway.
MAX_LEASE_COUNT, LEASE_DURATION_S = 64, 3600.0
_STORE_KEY = "leased_steps"


class ReadLeases:
    """A restart renews all leases.

    Beyond MAX_LEASE_COUNT the least recently used one ends, but a step that was requested only once
    goes before one that a job has requested repeatedly.
    """

    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        self._replica = replica
        stored = context.host.disk.store.read_value(_STORE_KEY)
        steps = msgspec.msgpack.decode(stored, type=list[int]) if stored else []
        self._expiry_times = dict.fromkeys(steps, context.get_time() + LEASE_DURATION_S)
        self._renewed_steps = set(steps)

    def list_steps(self) -> list[int]:
        return list(self._expiry_times)

    def renew_lease(self, step: int) -> None:
        others = {key: value for key, value in self._expiry_times.items() if key != step}
        if step in self._expiry_times:
            self._renewed_steps.add(step)
        elif len(others) >= MAX_LEASE_COUNT:
            del others[min(others, key=self._renewed_steps.__contains__)]
        self._set_leases(others | {step: self._context.get_time() + LEASE_DURATION_S})
        if not self._replica.writer.is_value_stored(_STORE_KEY):
            # Otherwise an idle site would delay the write by LAZY_WRITE_INTERVAL_S.
            self._replica.writer.call_when_stored(self._context.request_poll)

    def expire_leases(self) -> None:
        now = self._context.get_time()
        self._set_leases({step: time for step, time in self._expiry_times.items() if time > now})

    def _set_leases(self, expiry_times: dict[int, float]) -> None:
        previous, self._expiry_times = self._expiry_times, expiry_times
        if previous.keys() != expiry_times.keys():
            self._renewed_steps &= expiry_times.keys()
            self._replica.writer.set_value(_STORE_KEY, msgspec.msgpack.encode(self.list_steps()))

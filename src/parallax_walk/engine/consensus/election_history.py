"""The elections that the anchor descends from, beyond those that a record or the ledger keeps."""

import msgspec

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.protocol.records import Record
from parallax_walk.storage.layout import ELECTIONS_KEY

# The stored value then has at most 45 kB.
MAX_ELECTION_COUNT = 4096


class ElectionHistory:
    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._replica = replica
        stored = context.host.disk.store.read_value(ELECTIONS_KEY)
        # The slot and the id of consecutive elections, newest first.
        self._elections: list[tuple[int, int]] = []
        if stored:
            self._elections = msgspec.msgpack.decode(stored, type=list[tuple[int, int]])
        self._merge_anchor()
        replica.add_commit_listener(self._store_elections)

    def get_election_id(self, slot: int) -> int | None:
        """Return the `election_id` of the anchor's ancestor in `slot`, or None if it is unknown."""
        return next((item for start, item in self._elections if start <= slot), None)

    def _store_elections(self, records: list[Record]) -> None:
        if self._merge_anchor():
            self._replica.writer.set_value(ELECTIONS_KEY, msgspec.msgpack.encode(self._elections))

    def _merge_anchor(self) -> bool:
        """Return whether the anchor has a new election.

        An id depends on all earlier records, so the known elections before a listed one are those
        of the anchor. Any others may be of another history, and are dropped.
        """
        anchor, known = self._replica.anchor, self._elections
        listed = [(anchor.election_slot, anchor.election_id), *anchor.earlier_elections]
        if known[:1] == listed[:1]:
            return False
        earlier = known[known.index(listed[-1]) + 1 :] if listed[-1] in known else []
        self._elections = [*listed, *earlier][:MAX_ELECTION_COUNT]
        return True

"""Counting an update that no other site could receive as a failed visit of its author."""

from itertools import pairwise

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Resign
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Kind, Record

UNDELIVERED_MESSAGE = "the update reached no quorum"


class UndeliveredUpdateMonitor:
    """An update counts if a later holder resigned, and an election then kept only its parent.

    The resignation shows that the record arrived, so an outage of the author does not count.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        # This site's undecided updates, each with whether a resignation has named it.
        self._updates: list[tuple[Record, bool]] = []
        context.network.subscribe(Resign, self._receive_resignation)

    def record_proposal(self, record: Record) -> None:
        if record.kind is Kind.UPDATE:
            self._updates.append((record, False))

    def check_chain(self, chain: Chain, turn_started_at: float) -> None:
        """Call this before a turn starts. `turn_started_at` is the start of the previous one."""
        context, updates, self._updates = self._context, self._updates, []
        for update, is_resigned in updates:
            if is_resigned and has_election_in_slot(chain.tail, update.slot, update):
                # A candidate may have counted its own update already.
                if not context.visit_backoff.has_last_visit_failed:
                    context.log_event(events.VisitFailed(update.slot, UNDELIVERED_MESSAGE))
                    context.visit_backoff.record_failure(context.get_time() - turn_started_at)
                    context.request_poll()
            elif update.position > chain.anchor.position:
                self._updates.append((update, is_resigned))

    def _receive_resignation(self, origin: int, message: Resign) -> None:
        self._updates = [
            (update, is_resigned or update.hash in message.record_hashes)
            for update, is_resigned in self._updates
        ]


def has_election_in_slot(tail: Record, slot: int, record: Record) -> bool:
    """Return whether `tail` descends from an election in `slot` that followed that of `record`."""
    elections = ((tail.election_slot, tail.election_id), *tail.earlier_elections)
    return tail.generation == record.generation and any(
        (start, previous_id) == (slot, record.election_id)
        for (start, _), (_, previous_id) in pairwise(elections)
    )

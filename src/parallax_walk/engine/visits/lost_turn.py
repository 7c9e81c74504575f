"""Counting a turn that a regeneration replaced as a failed visit of its holder."""

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.visits.turn import Turn
from parallax_walk.engine.visits.undelivered_update import has_election_in_slot
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain

LOST_TURN_MESSAGE = (
    "the token was regenerated during this site's turn; check that its links reach their "
    "declared mbit_s and uplink_mbit_s"
)


class LostTurnMonitor:
    """Links that are slower than declared queue a holder's heartbeats behind its diff.

    A turn does not count if a suspension of the holder, or an outage of any site, explains it.
    A distant link delays heartbeats too, so a turn counts only if all own links are congested.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        # The newest turn, until the slot after its parent is decided.
        self._turn: Turn | None = None
        self._reachable: frozenset[int] = frozenset()
        self._failure_count = 0

    def record_turn(self, turn: Turn) -> None:
        self._turn, self._reachable = turn, self._context.topology.get_view().reachable
        self._failure_count = self._context.visit_backoff.total_failure_count

    def discard_turn(self) -> None:
        self._turn = None

    def check_chain(self, chain: Chain) -> None:
        """Call this in every poll, before a turn starts."""
        context, turn = self._context, self._turn
        if turn is None:
            return
        slot = turn.parent.slot + 1
        is_counted = context.visit_backoff.total_failure_count > self._failure_count
        if is_counted or self._has_outage(turn):
            self._turn = None
        elif has_election_in_slot(chain.tail, slot, turn.parent):
            self._turn = None
            if not context.congestion.are_all_links_congested:
                return
            context.log_event(events.VisitFailed(slot, LOST_TURN_MESSAGE))
            context.visit_backoff.record_failure(context.get_time() - turn.received_at)
            context.request_poll()
        elif chain.anchor.position > turn.parent.position:
            self._turn = None

    def _has_outage(self, turn: Turn) -> bool:
        context, view = self._context, self._context.topology.get_view()
        voters = filter(context.topology.is_present, turn.parent.child_acceptors)
        return context.suspensions.is_measuring or not (
            view.has_majority
            and (view.reachable is self._reachable or view.reachable >= self._reachable)
            and has_quorum(turn.parent, [item for item in voters if item.site in view.durable])
        )

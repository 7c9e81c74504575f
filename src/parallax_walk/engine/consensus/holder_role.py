"""Taking the token, keeping it alive during a `Turn`, and then proposing its child or resigning."""

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.proposer import Proposer
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.vote_delay import get_vote_delay_s
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import has_log
from parallax_walk.engine.messages import Resign
from parallax_walk.engine.pacing import Pacer
from parallax_walk.engine.reservations.client import Reservations
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits.lookahead import Lookahead
from parallax_walk.engine.visits.turn import Handoff, Turn
from parallax_walk.engine.visits.walk_clock import WalkClock
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol import holder
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import get_term_id
from parallax_walk.protocol.inputs import DropToken, ProposeChild, TakeToken
from parallax_walk.protocol.messages import Reject
from parallax_walk.protocol.records import Kind

MAX_PROMPT_ELECTION_COUNT = 8
# The token waits for a witness round only beyond both of these limits.
MAX_UNWITNESSED_SLOT_COUNT, MAX_UNWITNESSED_MS = 16, 10_000
FENCED_MESSAGE = "fenced by a higher ballot"


class HolderRole:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        proposer: Proposer,
        publisher: Publisher,
        lookahead: Lookahead,
        reservations: Reservations,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._proposer = proposer
        self._publisher = publisher
        self._lookahead = lookahead
        self._reservations = reservations
        self._clock = WalkClock(context)
        self._pacer = Pacer(context, replica)
        self._turn: Turn | None = None
        self._heartbeat_at = self._batch_named_at = 0.0
        self._writable_at = context.get_time()
        context.network.subscribe(Reject, self._receive_rejection)

    @property
    def is_busy(self) -> bool:
        return self._turn is not None

    @property
    def is_due(self) -> bool:
        """Whether the token is at this site, and so waits for its next poll."""
        return self._turn is not None or holder.can_take_token(self._replica.state)

    @property
    def can_append_at_once(self) -> bool:
        """Whether the token has just arrived, and the visit for its turn has ended."""
        return self._lookahead.has_result and holder.can_take_token(self._replica.state)

    @property
    def has_committable_private_visit(self) -> bool:
        """Whether a stop should finish the running visit, whose charge would otherwise be lost."""
        has_visit = self._turn is not None and self._turn.has_private_visit
        return has_visit and self._context.can_witness(self._replica.anchor)

    def poll(self) -> None:
        replica, now = self._replica, self._context.get_time()
        if self._turn is not None and not holder.has_token(replica.state):
            self._drop_token(self._turn, "superseded")
        if self._context.is_draining:
            self.skip_visit()
        if replica.environment.can_write:
            self._writable_at = now
        if holder.can_take_token(replica.state):
            replica.apply_input(TakeToken(expects_save=True))
        if self._turn is None and holder.has_token(replica.state):
            self._start_turn()
        turn = self._turn
        if turn is None:
            self._clock.observe_entry(replica.latest.chain.entries[-1])
        if turn is None or not replica.is_active:
            return
        if now - self._heartbeat_at >= timeouts.PROPOSAL_REPEAT_INTERVAL_S:
            self._heartbeat_at = now
            self._proposer.repeat_proposal(replica.latest)
        if self._is_blocked_by_disk(turn):
            self._resign(turn, "the disk has failed")
            return
        turn.delays.record_poll(self._reservations.awaits_witnesses)
        turn.enforce_deadline()
        if turn.is_idle:
            if self._can_commit_soon():
                if not self._awaits_witnesses():
                    turn.choose_work(replica.latest.chain)
            elif self._is_commit_overdue(turn):
                self._resign(turn, "commits are stalled")
                return
        if turn.failure is not None:
            self._resign(turn, turn.failure)
        elif handoff := turn.create_handoff(replica.latest.chain):
            self._propose_child(turn, handoff)
        elif self._reservations.is_result_waiting and self._is_commit_overdue(turn):
            self._resign(turn, "commits are stalled")
        elif self._reservations.is_record_due(turn.parent, now - turn.received_at):
            self._name_reservation_batch(turn)
        turn.log_early_visit()

    def skip_visit(self) -> None:
        """Abandon a running visit and hand the token on, unless that would waste budget."""
        if self._turn is not None and not self.has_committable_private_visit:
            self._turn.skip_visit()

    def _start_turn(self) -> None:
        entry = self._replica.latest.chain.entries[-1]
        self._turn = turn = Turn(
            self._context,
            self._weights,
            self._proposer.sender,
            self._publisher,
            self._lookahead,
            self._pacer,
            entry,
            self._clock.take_parent_time(entry.record),
            self.poll,
        )
        self._heartbeat_at = turn.received_at

    def _can_commit_soon(self) -> bool:
        settings, chain = self._context.manifest.walk, self._replica.latest.chain
        is_idle = self._publisher.is_walk_idle(chain.tail)
        is_activating = chain.tail.protocol_level != chain.anchor.protocol_level
        max_count = max(1, settings.max_slots_in_flight)
        max_count = holder.MAX_UNCOMMITTED_COUNT if has_log(self._context, chain) else max_count
        max_count = 1 if is_idle or is_activating else max_count
        voters = filter(self._context.topology.is_present, chain.anchor.child_acceptors)
        return chain.uncommitted_count < max_count and has_quorum(chain.anchor, voters)

    def _awaits_witnesses(self) -> bool:
        """Return whether so much is certified but not witnessed that more work may be in vain."""
        anchor, witnessed = self._replica.anchor, self._replica.state.witnessed
        return (
            anchor.slot - witnessed.slot > MAX_UNWITNESSED_SLOT_COUNT
            and anchor.walk_time_ms - witnessed.walk_time_ms > MAX_UNWITNESSED_MS
            and not self._context.is_draining
        )

    def _is_blocked_by_disk(self, turn: Turn) -> bool:
        """Return whether the token has outlasted a visit on a failed disk, and others can elect."""
        context, anchor = self._context, self._replica.anchor
        failed_s = context.get_time() - max(self._writable_at, turn.received_at)
        if failed_s <= context.manifest.walk.visit_deadline_s + timeouts.COMMIT_TIMEOUT_S:
            return False
        durable = context.topology.get_view().durable
        voters = filter(context.topology.is_present, anchor.child_acceptors)
        return has_quorum(anchor, [voter for voter in voters if voter.site in durable])

    def _is_commit_overdue(self, turn: Turn) -> bool:
        replica = self._replica
        timeout_s = timeouts.COMMIT_TIMEOUT_S + 4 * self._weights.get_stall_timeout_s()
        # Each election that commits nothing adds a record to the chain, so they become rarer.
        election_count = replica.latest.chain.tail.epoch - replica.anchor.epoch
        timeout_s *= 2 ** max(0, election_count - MAX_PROMPT_ELECTION_COUNT)
        timeout_s += get_vote_delay_s(self._context.topology, replica.anchor)
        progress_at = max(turn.received_at, replica.committed_at, self._batch_named_at)
        stalled_s = self._context.get_time() - progress_at
        return replica.latest.chain.uncommitted_count > 0 and stalled_s > timeout_s

    def _propose_child(self, turn: Turn, handoff: Handoff) -> None:
        self._turn = None
        turn.end()
        update = handoff.update
        if isinstance(update, CachedWeights):
            self._weights.add(update)
        event = ProposeChild(handoff.entry)
        self._proposer.propose(event, handoff.route, update, on_sent=turn.log_early_visit)

    def _name_reservation_batch(self, turn: Turn) -> None:
        """Continue `turn` on a child of its parent that differs only in the batch."""
        context, replica = self._context, self._replica
        if not self._can_commit_soon():
            return
        walk_state, batch_id = (
            replica.latest.chain.entries[-1].walk_state,
            context.announced_batch_ids[0],
        )
        entry = holder.create_child(
            turn.parent, Kind.MEMBERSHIP, context.site, walk_state, reservation_batch_id=batch_id
        )
        self._proposer.propose(ProposeChild(entry), turn.walk.route)
        replica.apply_input(TakeToken(expects_save=False))
        turn.parent, self._batch_named_at = entry.record, context.get_time()

    def _drop_token(self, turn: Turn, cause: str) -> None:
        self._turn = None
        turn.end()
        self._replica.apply_input(DropToken())
        self._context.log_event(events.TokenDropped(slot=turn.parent.slot + 1, cause=cause))

    def _resign(self, turn: Turn, cause: str) -> None:
        self._drop_token(turn, cause)
        chain = self._replica.latest.chain
        message = Resign([entry.record.hash for entry in chain.entries])
        sites = {voter.site for voter in chain.get_voters()}
        sites.update(entry.record.author for entry in chain.entries[1:])
        self._context.network.multicast(sites, message)

    def _receive_rejection(self, origin: int, rejection: Reject) -> None:
        state = self._replica.state
        if (
            self._turn is not None
            and holder.has_token(state)
            and rejection.term_id == get_term_id(state.anchor)
            and rejection.promised_ballot > state.latest.ballot
        ):
            self._resign(self._turn, FENCED_MESSAGE)

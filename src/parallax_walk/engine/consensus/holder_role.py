"""Holding the token: train one visit, or skip it, and propose the next record."""

from dataclasses import dataclass

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.config.manifest import Rollback
from parallax_walk.engine import events
from parallax_walk.engine.consensus.proposer import REPEAT_INTERVAL_S, Proposer
from parallax_walk.engine.consensus.receiver_role import ReceiverRole
from parallax_walk.engine.consensus.record_builder import RecordBuilder
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Reject, Resign
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain, Proposal, get_term_id
from parallax_walk.protocol.records import Kind, Record, Version, Visit
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.policies import advance_walk
from parallax_walk.walk.state import WalkState, add_steps, decode_walk_state, get_data_position
from parallax_walk.walk.view import NetworkView

STOPPED_AUTHOR_TIMEOUT_S = 0.6
COMMIT_TIMEOUT_S = 8.0
MAX_WAIT_TRANSFER_COUNT = 10
# Planning the handoff takes CPU time, so it waits until the trainer has its request.
PLANNING_DELAY_S = 0.002


@dataclass(slots=True)
class Outcome:
    """What the child record will say."""

    kind: Kind
    update: CachedWeights | None = None
    visit: Visit | None = None
    rollback: Rollback | None = None


@dataclass(slots=True)
class Token:
    """The right to create the one child of `parent`."""

    parent: Record
    walk: WalkState
    received_at: float
    announced_at: float
    is_working: bool = False
    outcome: Outcome | None = None
    planned_view: NetworkView | None = None
    planned_walk: WalkState | None = None


class HolderRole:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        proposer: Proposer,
        receiver: ReceiverRole,
        publisher: Publisher,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._proposer = proposer
        self._receiver = receiver
        self._publisher = publisher
        self._builder = RecordBuilder(context, publisher)
        self._token: Token | None = None
        # The positions of the records whose token this process has taken, by hash. Taking each
        # only once is what keeps the records of a ballot in a single line.
        self._taken: dict[bytes, tuple[int, int]] = {}
        context.network.subscribe(Reject, self._receive_rejection)

    @property
    def is_busy(self) -> bool:
        return self._token is not None

    def poll(self) -> None:
        proposal = self._replica.latest
        tail = proposal.chain.tail
        if self._token is not None and self._token.parent.hash != tail.hash:
            self._drop_token(self._token, "superseded")
        if tail.next_holder == self._context.holder and tail.hash not in self._taken:
            self._take_token(proposal.chain)
        token = self._token
        if token is None or not self._replica.is_active:
            return
        now = self._context.get_time()
        if now - token.announced_at >= REPEAT_INTERVAL_S:
            token.announced_at = now
            self._proposer.repeat_proposal(proposal)
        if token.outcome is None and not token.is_working:
            self._start_work(token, proposal.chain)
        if token.outcome is not None and self._token is token:
            self._hand_on(token, token.outcome, proposal)

    def _take_token(self, chain: Chain) -> None:
        anchor, parent, now = self._replica.anchor, chain.tail, self._context.get_time()
        self._taken = {key: item for key, item in self._taken.items() if item >= anchor.position}
        self._taken[parent.hash] = parent.position
        self._token = Token(parent, decode_walk_state(chain.entries[-1].walk_state), now, now)
        self._receiver.expect_save(parent, self._token.walk.round)

    def _start_work(self, token: Token, chain: Chain) -> None:
        context, parent = self._context, token.parent
        if not self._can_extend(token, chain):
            return
        rollback = context.manifest.rollback
        if context.is_draining or not context.host.trainer.is_ready():
            token.outcome = Outcome(Kind.SKIP)
        elif context.manifest.serial > parent.manifest_serial:
            token.outcome = Outcome(Kind.MEMBERSHIP)
        elif (
            rollback is not None
            and rollback.serial > parent.rollback_serial
            and (version := self._publisher.get_rollback_version())
        ):
            self._start_rollback(token, version, rollback.serial)
        elif context.manifest.walk.paused:
            if self._builder.has_pending_change(chain, token.received_at):
                token.outcome = Outcome(Kind.MEMBERSHIP)
        elif base := self._get_parent_weights(token):
            self._start_visit(token, base)

    def _can_extend(self, token: Token, chain: Chain) -> bool:
        """Return whether a new record could be committed soon. Resign if commits are stuck."""
        context, replica = self._context, self._replica
        voters = filter(context.topology.is_present, replica.anchor.child_acceptors)
        max_count = max(1, context.manifest.walk.max_slots_in_flight)
        is_paused = context.manifest.walk.paused
        has_capacity = chain.uncommitted_count < (1 if is_paused else max_count)
        if has_capacity and has_quorum(replica.anchor, voters):
            return True
        timeout_s = COMMIT_TIMEOUT_S + 4 * self._weights.get_stall_timeout_s()
        stalled_s = context.get_time() - max(token.received_at, replica.committed_at)
        if chain.uncommitted_count and stalled_s > timeout_s:
            self._resign(token, "commits are stalled")
        return False

    def _get_parent_weights(self, token: Token) -> CachedWeights | None:
        """Return the weights once the follower has obtained them. Resign if they stop coming."""
        context, parent = self._context, token.parent
        entry = self._weights.get(parent.weights_hash)
        if entry is None:
            transfer_s = self._weights.get_stall_timeout_s()
            timeout_s = 3 * transfer_s
            if parent.author not in context.topology.get_view().reachable:
                timeout_s = STOPPED_AUTHOR_TIMEOUT_S
            progress_at = max(token.received_at, self._weights.get_progress_time())
            # Bytes that keep arriving and never amount to the weights must not hold the token.
            progress_at = min(progress_at, token.received_at + MAX_WAIT_TRANSFER_COUNT * transfer_s)
            if context.get_time() - progress_at > timeout_s:
                self._resign(token, "the weights did not arrive")
        return entry

    def _start_visit(self, token: Token, base: CachedWeights) -> None:
        context, parent = self._context, token.parent

        def finish_visit(result: TrainedUpdate | ParallaxError) -> None:
            if self._token is not token or token.outcome is not None:
                return
            if isinstance(result, ParallaxError):
                context.log_event(events.VisitFailed(slot=parent.slot + 1, cause=str(result)))
                token.outcome = Outcome(Kind.SKIP)
            else:
                update = CachedWeights(result.weights, parent.weights_hash, result.diff)
                token.outcome = Outcome(Kind.UPDATE, update, result.visit)
            self.poll()

        def plan_handoff() -> None:
            if self._token is token and (walk := self._plan_walk(token)):
                self._proposer.plan_tree(parent, parent.child_acceptors, walk.route)

        token.is_working = True
        position = get_data_position(token.walk, context.site)
        context.host.trainer.start_visit(
            context.manifest, base.weights, parent.step, position, finish_visit
        )
        context.host.clock.call_later(PLANNING_DELAY_S, plan_handoff)
        trainable = context.topology.get_view().trainable
        receiver = next((site for site in token.walk.route[1:] if site in trainable), context.site)
        context.log_event(
            events.VisitStarted(
                slot=parent.slot + 1,
                epoch=parent.epoch,
                receiver=context.get_site_id(receiver),
                wait_s=round(context.get_time() - token.received_at, 4),
            )
        )

    def _start_rollback(self, token: Token, version: Version, serial: int) -> None:
        base, target = self._get_parent_weights(token), self._publisher.require_weights(version)
        if base is None or target is None:
            return

        def finish_encoding(diff: bytes | ParallaxError) -> None:
            if isinstance(diff, ParallaxError):
                token.outcome = Outcome(Kind.SKIP)
            else:
                update = CachedWeights(target.weights, token.parent.weights_hash, diff)
                token.outcome = Outcome(Kind.ROLLBACK, update, rollback=Rollback(serial, version))
            self._context.request_poll()

        token.is_working = True
        self._context.host.run_compute(
            lambda: encode_weights(target.weights, base.weights), finish_encoding
        )

    def skip_visit(self) -> None:
        """Abandon a running visit and hand the token on."""
        if self._token is not None and self._token.is_working and self._token.outcome is None:
            self._token.outcome = Outcome(Kind.SKIP)

    def _plan_walk(self, token: Token) -> WalkState | None:
        context, parent = self._context, token.parent
        view = context.topology.get_view()
        if token.planned_view is not view:
            token.planned_view = view
            policy = context.manifest.walk.policy
            token.planned_walk = advance_walk(
                token.walk, view, context.site, policy, parent.diff_size, parent.hash
            )
        return token.planned_walk

    def _hand_on(self, token: Token, outcome: Outcome, proposal: Proposal) -> None:
        context = self._context
        # The holder keeps its turn after a record that only carries out an order.
        ends_turn = outcome.kind in (Kind.UPDATE, Kind.SKIP)
        walk = self._plan_walk(token) if ends_turn else token.walk
        if walk is None or (outcome.kind is Kind.SKIP and walk.route[0] == context.site):
            if outcome.kind is Kind.SKIP:
                token.outcome, token.is_working = None, False
            return
        if outcome.visit is not None:
            walk = add_steps(walk, context.site, outcome.visit.step_count)
        entry = self._builder.create_entry(
            proposal.chain,
            outcome.kind,
            walk,
            token.received_at,
            outcome.update,
            outcome.visit,
            outcome.rollback,
        )
        self._token = None
        if outcome.update is not None:
            self._weights.add(outcome.update)
        child = Proposal(proposal.ballot, proposal.chain.append_entry(entry))
        self._proposer.send_proposal(child, walk.route, outcome.update)

    def _drop_token(self, token: Token, cause: str) -> None:
        self._token = None
        self._context.log_event(events.TokenDropped(slot=token.parent.slot + 1, cause=cause))

    def _resign(self, token: Token, cause: str) -> None:
        self._drop_token(token, cause)
        chain = self._replica.latest.chain
        message = Resign([entry.record.hash for entry in chain.entries])
        self._context.network.multicast({voter.site for voter in chain.get_voters()}, message)

    def _receive_rejection(self, origin: int, rejection: Reject) -> None:
        latest = self._replica.latest
        if (
            self._token is not None
            and self._token.parent.hash == latest.chain.tail.hash
            and rejection.term_id == get_term_id(latest.chain.anchor)
            and rejection.promised_ballot > latest.ballot
        ):
            self._resign(self._token, "fenced by a higher ballot")

"""Answering proposals, candidates and quorum reads as an acceptor."""

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import (
    Commit,
    PreVoteGrant,
    PreVoteRequest,
    PromiseRequest,
    ReadIndexReply,
    ReadIndexRequest,
    Reject,
)
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol import voting
from parallax_walk.protocol.chain import Chain, Proposal, get_term_id


class AcceptorRole:
    def __init__(
        self, context: Context, replica: Replica, weights: WeightStore, watchdog: Watchdog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._watchdog = watchdog
        context.network.subscribe(PreVoteRequest, self._receive_pre_vote_request)
        context.network.subscribe(PromiseRequest, self._receive_prepare)
        context.network.subscribe(ReadIndexRequest, self._receive_read_index_request)

    def poll(self) -> None:
        replica = self._replica
        if replica.latest.chain.uncommitted_count and self._can_store():
            replica.apply_ready(voting.accept_latest(replica.state, self._weights.is_stored))

    def answer_proposal(self, origin: int, proposal: Proposal, is_repeat: bool) -> None:
        """Reject a fenced proposal, and vote again for a repeated one. `proposal` is rebased."""
        replica = self._replica
        if not voting.may_vote(replica.state, proposal.ballot) or not replica.is_active:
            return
        if proposal.ballot < replica.state.acceptor.promised_ballot:
            self._send_rejection(origin)
            return
        self._watchdog.record_heartbeat(origin, proposal)
        if is_repeat and self._can_store():
            replica.apply_ready(voting.repeat_votes(replica.state, proposal.ballot, origin))

    def _can_store(self) -> bool:
        """Return False while replies would only pile up behind a failed write."""
        return self._replica.writer.storage_error is None and self._replica.is_active

    def _send_rejection(self, origin: int) -> None:
        state = self._replica.state
        message = Reject(get_term_id(state.anchor), state.acceptor.promised_ballot)
        self._context.network.send(origin, message)

    def _is_current(self, origin: int, committed: Chain) -> bool:
        """Return whether `committed` is this site's anchor too. If it is older, send that."""
        replica = self._replica
        if not replica.learn_chain(committed):
            return False
        if committed.anchor.position < replica.anchor.position:
            self._context.network.send(origin, Commit(replica.committed))
            return False
        return self._can_store()

    def _receive_pre_vote_request(self, origin: int, request: PreVoteRequest) -> None:
        if not self._is_current(origin, request.committed):
            return
        state, candidate_ballot = self._replica.state, self._watchdog.get_candidate_ballot()
        is_retry = candidate_ballot is not None and candidate_ballot.site == origin
        if is_retry or self._watchdog.update_suspicion():
            ballot = state.acceptor.promised_ballot
            grant = PreVoteGrant(request.attempt_id, state.identity.voter_id, ballot)
            self._context.network.send(origin, grant)

    def _receive_prepare(self, origin: int, request: PromiseRequest) -> None:
        replica = self._replica
        if request.ballot.site != origin or not self._is_current(origin, request.committed):
            return
        if request.ballot < replica.state.acceptor.promised_ballot:
            self._send_rejection(origin)
            return
        replica.apply_ready(
            voting.receive_prepare(replica.state, request.ballot, request.participants)
        )
        self._watchdog.record_heartbeat(origin)

    def _receive_read_index_request(self, origin: int, request: ReadIndexRequest) -> None:
        state = self._replica.state
        if self._replica.is_active and self._context.lease.is_valid(self._context.get_time()):
            reply = ReadIndexReply(request.round_id, state.identity.voter_id, state.acceptor.chain)
            self._context.network.send(origin, reply)

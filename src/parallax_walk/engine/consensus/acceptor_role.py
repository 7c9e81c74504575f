"""Voting and promising. Every reply waits until the state that it reports is on disk."""

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import (
    Commit,
    Prepare,
    PreVoteGrant,
    PreVoteRequest,
    Promise,
    ReadIndexReply,
    ReadIndexRequest,
    Reject,
    Votes,
)
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.acceptor import accept_proposal, promise_ballot
from parallax_walk.protocol.chain import Chain, Proposal, get_term_id
from parallax_walk.protocol.records import Ballot, Record, encode_vote


class AcceptorRole:
    def __init__(
        self, context: Context, replica: Replica, weights: WeightStore, watchdog: Watchdog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._watchdog = watchdog
        context.network.subscribe(PreVoteRequest, self._receive_pre_vote_request)
        context.network.subscribe(Prepare, self._receive_prepare)
        context.network.subscribe(ReadIndexRequest, self._receive_read_index_request)

    def poll(self) -> None:
        """Accept the newest record of the latest proposal whose weights are on disk."""
        replica = self._replica
        proposal, old_state = replica.latest, replica.state
        if not proposal.chain.uncommitted_count or not replica.is_voting:
            return
        for index in range(proposal.chain.uncommitted_count, 0, -1):
            if not self._weights.is_stored(proposal.chain.entries[index].record.weights_hash):
                continue
            state = accept_proposal(old_state, proposal, index)
            if state is old_state:
                return
            if state is not None:
                replica.state = state
                is_same_ballot = old_state.accepted_ballot == state.accepted_ballot
                self._send_votes(old_state.chain.tail.slot if is_same_ballot else 0)
                return

    def answer_proposal(self, origin: int, proposal: Proposal, is_repeat: bool) -> None:
        """Reject a fenced proposal, and vote again for a repeated one. `proposal` is rebased."""
        state = self._replica.state
        if not self._replica.is_voting:
            return
        if proposal.ballot < state.promised_ballot:
            self._send_rejection(origin)
            return
        self._watchdog.note_sign_of_life(origin, proposal)
        if is_repeat and proposal.ballot == state.accepted_ballot:
            self._send_votes(0, origin)

    def _send_votes(self, after_slot: int, destination: int | None = None) -> None:
        """Vote for the accepted records after `after_slot`, by default to their receivers."""
        state = self._replica.state
        accepted = Proposal(state.accepted_ballot, state.chain)
        records_by_site: dict[int, list[Record]] = {}
        for entry in state.chain.entries[:0:-1]:
            record = entry.record
            if record.slot > after_slot and accepted.is_votable(record):
                if destination is not None:
                    site = destination
                elif record.ballot == accepted.ballot and record.next_holder is not None:
                    site = record.next_holder.site
                else:
                    site = accepted.ballot.site
                records_by_site.setdefault(site, []).append(record)

        def send_votes() -> None:
            for site, records in records_by_site.items():
                self._context.network.send(site, self._sign_votes(accepted.ballot, records))

        if records_by_site:
            self._replica.call_when_stored(send_votes)

    def _sign_votes(self, ballot: Ballot, records: list[Record]) -> Votes:
        sign = self._context.host.signer.sign
        return Votes(
            ballot, [(item.hash, sign(encode_vote(item.hash, ballot))) for item in records]
        )

    def _send_rejection(self, origin: int) -> None:
        message = Reject(get_term_id(self._replica.anchor), self._replica.state.promised_ballot)
        self._context.network.send(origin, message)

    def _is_current(self, origin: int, committed: Chain) -> bool:
        """Return whether this site votes on the slot after `committed`, or send a newer one."""
        replica = self._replica
        if not replica.learn(committed):
            return False
        if committed.anchor.position < replica.anchor.position:
            self._context.network.send(origin, Commit(replica.committed))
            return False
        return replica.is_voting

    def _receive_pre_vote_request(self, origin: int, request: PreVoteRequest) -> None:
        if not self._is_current(origin, request.committed):
            return
        candidate_ballot = self._watchdog.get_candidate_ballot()
        is_retry = candidate_ballot is not None and candidate_ballot.site == origin
        if is_retry or self._watchdog.is_suspicious():
            store_id, ballot = self._context.voter.store_id, self._replica.state.promised_ballot
            self._context.network.send(origin, PreVoteGrant(request.attempt_id, store_id, ballot))

    def _receive_prepare(self, origin: int, request: Prepare) -> None:
        if not self._is_current(origin, request.committed):
            return
        state = promise_ballot(self._replica.state, request.ballot)
        if state is None:
            self._send_rejection(origin)
            return
        if state.promised_ballot != self._replica.state.promised_ballot:
            self._replica.state = state
        self._watchdog.note_sign_of_life(origin)
        promise = Promise(self._context.voter.store_id, state)
        self._replica.call_when_stored(lambda: self._context.network.send(origin, promise))

    def _receive_read_index_request(self, origin: int, request: ReadIndexRequest) -> None:
        if self._replica.has_rejoined and self._replica.is_active:
            store_id, chain = self._context.voter.store_id, self._replica.state.chain
            self._context.network.send(origin, ReadIndexReply(request.round_id, store_id, chain))

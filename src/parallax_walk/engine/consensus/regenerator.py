"""An acceptor's candidacy: a pre-vote or a resumption's mandate, then prepare, then propose."""

from dataclasses import dataclass, field

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus import elected_records
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.proposer import Proposer
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.resumer import Resumer
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.consensus.weight_search import WeightSearch
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import (
    PreVoteGrant,
    PreVoteRequest,
    Promise,
    PromiseRequest,
    Reject,
)
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol import candidate
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, TermId, get_term_id
from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Record, Voter
from parallax_walk.protocol.resumption import Mandate, select_resumed_chain

MAX_BACKOFF_EXPONENT = 4


@dataclass(slots=True)
class Attempt:
    attempt_id: int
    term_id: TermId
    progress_at: float
    mandate: Mandate | None = None
    sent_at: float = float("-inf")
    grants: dict[Voter, Ballot] = field(default_factory=dict)
    ballot: Ballot | None = None
    promises: dict[Voter, AcceptorState] = field(default_factory=dict)


class Regenerator:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        watchdog: Watchdog,
        proposer: Proposer,
        resumer: Resumer,
        notices: Notices,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._watchdog = watchdog
        self._proposer = proposer
        self._resumer = resumer
        self._search = WeightSearch(context, resumer.surveys, notices)
        self._attempt: Attempt | None = None
        self._rejecting_ballot = INITIAL_BALLOT
        self._suspicious_since: float | None = None
        self._retry_at = float("-inf")
        self._attempt_count = 0
        # Records whose weights no site delivered.
        self._unobtainable_hashes: set[bytes] = set()
        replica.add_commit_listener(self._reset_backoff)
        context.network.subscribe(PreVoteGrant, self._receive_grant)
        context.network.subscribe(Promise, self._receive_promise)
        context.network.subscribe(Reject, self._receive_rejection)

    def poll(self) -> None:
        replica, attempt = self._replica, self._attempt
        is_eligible = replica.is_acceptor_site and replica.is_active
        is_resumer = is_eligible and self._resumer.is_responsible()
        if not is_resumer:
            self._resumer.stop_survey()
        if not is_eligible or (attempt and attempt.term_id != get_term_id(replica.anchor)):
            self._attempt = self._suspicious_since = None
            self._search.stop_search()
            return
        if attempt is not None and attempt.ballot is not None:
            self._continue_prepare(attempt, attempt.ballot)
        elif is_resumer:
            self._start_resumption()
        elif not self._is_regeneration_needed():
            self._attempt = self._suspicious_since = None
            self._search.stop_search()
        elif attempt is not None or (attempt := self._start_attempt()) is not None:
            self._continue_pre_vote(attempt)
        self._search.poll()

    def _is_regeneration_needed(self) -> bool:
        state = self._replica.state
        if state.voter not in state.anchor.child_acceptors:
            return False
        is_own_ballot = self._watchdog.get_candidate_ballot() == state.own_ballot
        return self._watchdog.update_suspicion() or (is_own_ballot and not self._proposer.is_busy)

    def _start_resumption(self) -> None:
        context, replica, now = self._context, self._replica, self._context.get_time()
        self._attempt = None
        term_id = get_term_id(replica.anchor)
        is_proposed = replica.state.resumption == (term_id, replica.latest.ballot)
        if now < self._retry_at or (is_proposed and self._proposer.is_busy):
            return
        if mandate := self._resumer.request_mandate():
            context.log_event(events.ResumptionStarted(replica.anchor.slot, mandate.rule.value))
            self._attempt = Attempt(context.create_id(), term_id, now, mandate)
            self._open_ballot(self._attempt, mandate.list_ballots())

    def _start_attempt(self) -> Attempt | None:
        context, anchor = self._context, self._replica.anchor
        now, durable = context.get_time(), context.topology.get_view().durable
        voters = [voter for voter in anchor.child_acceptors if context.topology.is_present(voter)]
        if now < self._retry_at or not candidate.has_quorum(anchor, voters):
            self._suspicious_since = None
            return None
        if self._suspicious_since is None:
            self._suspicious_since = now
        ranking = sorted(voters, key=lambda voter: voter.site not in durable)
        if context.voter not in ranking:
            return None
        if now - self._suspicious_since < timeouts.RANK_DELAY_S * ranking.index(context.voter):
            return None
        if self._watchdog.is_receiving_update():
            return None
        # Planning is CPU-bound, so only the acceptor whose rank delay has passed does it.
        stall_s = context.get_time() - self._replica.committed_at
        if elected_records.plan_repaired_walk(context, self._replica.latest.chain, stall_s) is None:
            self._suspicious_since = None
            return None
        self._attempt = Attempt(context.create_id(), get_term_id(anchor), now)
        return self._attempt

    def _continue_pre_vote(self, attempt: Attempt) -> None:
        context, replica = self._context, self._replica
        if candidate.has_quorum(replica.anchor, attempt.grants):
            self._open_ballot(attempt, list(attempt.grants.values()))
        elif context.get_time() - attempt.progress_at > self._get_timeout_s():
            self._attempt = None
        else:
            request = PreVoteRequest(attempt.attempt_id, replica.committed)
            self._resend_request(attempt, request, timeouts.PRE_VOTE_RESEND_INTERVAL_S)

    def _open_ballot(self, attempt: Attempt, seen_ballots: list[Ballot]) -> None:
        context, replica = self._context, self._replica
        replica.apply_ready(
            candidate.open_ballot(replica.state, [self._rejecting_ballot, *seen_ballots])
        )
        attempt.ballot = ballot = replica.state.own_ballot
        attempt.progress_at, attempt.sent_at = context.get_time(), float("-inf")
        self._attempt_count += 1
        if attempt.mandate is None:
            is_first_election = replica.latest.chain.tail.next_holder is None
            event = events.ElectionStarted if is_first_election else events.RegenerationStarted
            context.log_event(event(slot=replica.anchor.slot, ballot=ballot.number))
        self._continue_prepare(attempt, ballot)

    def _continue_prepare(self, attempt: Attempt, ballot: Ballot) -> None:
        context, replica = self._context, self._replica
        if max(replica.state.acceptor.promised_ballot, replica.latest.ballot) > ballot:
            self._end_attempt()
            return
        chain = self._select_chain(attempt)
        if chain is not None and self._require_weights(attempt, chain):
            self._end_attempt()
            self._propose_chain(chain, ballot, attempt.mandate)
            return
        progress_at = max(attempt.progress_at, self._weights.get_progress_time())
        timeout_s = self._get_timeout_s()
        if chain is not None:
            timeout_s += self._weights.get_stall_timeout_s()
        if context.get_time() - progress_at <= timeout_s:
            participants = attempt.mandate.participants if attempt.mandate else ()
            request = PromiseRequest(replica.committed, ballot, participants)
            self._resend_request(attempt, request, timeouts.PREPARE_RESEND_INTERVAL_S)
            return
        if chain is not None:
            if not chain.uncommitted_count or chain.tail.hash in self._unobtainable_hashes:
                self._search.start_search(chain.tail.weights_hash)
            self._unobtainable_hashes.add(chain.tail.hash)
        self._end_attempt()

    def _select_chain(self, attempt: Attempt) -> Chain | None:
        committed, promises = self._replica.committed, attempt.promises
        unobtainable = self._unobtainable_hashes - {committed.anchor.hash}
        if attempt.mandate is not None:
            return select_resumed_chain(committed, attempt.mandate, promises, unobtainable)
        avoided_voters = {
            voter
            for voter, state in promises.items()
            if state.chain.tail.hash in unobtainable or not self._context.topology.is_present(voter)
        }
        return candidate.select_promised_chain(committed, promises, avoided_voters)

    def _require_weights(self, attempt: Attempt, chain: Chain) -> bool:
        weights_hash = chain.tail.weights_hash

        def find_sources() -> list[list[int]]:
            likely = [
                voter.site
                for voter, state in attempt.promises.items()
                if state.chain.tail.weights_hash == weights_hash
            ]
            if attempt.mandate is not None:
                reports = attempt.mandate.reports.items()
                likely = [s for s, report in reports if weights_hash in report.weights_hashes]
            likely += self._search.list_sources(weights_hash)
            return [likely, get_acceptor_sites(chain) + get_recent_holder_sites(chain)]

        purpose = "regeneration"
        return bool(self._weights.require(purpose, weights_hash, find_sources, TOKEN_PRIORITY))

    def _propose_chain(self, chain: Chain, ballot: Ballot, mandate: Mandate | None) -> None:
        context, replica = self._context, self._replica
        self._search.stop_search()
        stall_s = context.get_time() - replica.committed_at
        if extended := elected_records.extend_chain(context, chain, ballot, stall_s, mandate):
            chain, route = extended
            replica.apply_ready(candidate.propose_chain(replica.state, chain))
            self._proposer.send_proposal(Proposal(ballot, chain), route)

    def _resend_request(
        self, attempt: Attempt, message: PreVoteRequest | PromiseRequest, interval_s: float
    ) -> None:
        now = self._context.get_time()
        if now - attempt.sent_at >= interval_s:
            attempt.sent_at = now
            committee = self._replica.anchor.child_acceptors
            self._context.network.multicast([voter.site for voter in committee], message)

    def _get_timeout_s(self) -> float:
        return timeouts.ELECTION_TIMEOUT_S * 1.5 ** min(self._attempt_count, MAX_BACKOFF_EXPONENT)

    def _end_attempt(self) -> None:
        exponent = min(self._attempt_count, MAX_BACKOFF_EXPONENT)
        backoff_s = timeouts.PREPARE_RESEND_INTERVAL_S * 2**exponent
        self._retry_at = self._context.get_time() + backoff_s * self._context.random.random()
        self._attempt = self._suspicious_since = None

    def _reset_backoff(self, records: list[Record]) -> None:
        self._attempt_count = 0
        self._search.stop_search()
        self._unobtainable_hashes.clear()
        if records[-1].next_holder is None:
            self._retry_at = float("-inf")

    def _receive_grant(self, origin: int, grant: PreVoteGrant) -> None:
        if self._attempt is not None and self._attempt.attempt_id == grant.attempt_id:
            self._attempt.grants[Voter(origin, grant.voter_id)] = grant.promised_ballot
            self._context.request_poll()

    def _receive_promise(self, origin: int, promise: Promise) -> None:
        attempt, state = self._attempt, promise.state
        if (
            self._replica.learn_chain(state.chain)
            and attempt is not None
            and attempt.ballot == state.promised_ballot
            and attempt.term_id == get_term_id(state.chain.anchor)
        ):
            attempt.promises[Voter(origin, promise.voter_id)] = state
            self._context.request_poll()

    def _receive_rejection(self, origin: int, rejection: Reject) -> None:
        attempt = self._attempt
        if (
            attempt
            and attempt.ballot
            and attempt.term_id == rejection.term_id
            and rejection.promised_ballot > attempt.ballot
        ):
            self._rejecting_ballot = rejection.promised_ballot
            self._end_attempt()

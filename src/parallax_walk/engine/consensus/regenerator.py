"""Timing a candidacy: the pre-vote, the promises, the weights and the proposal."""

from dataclasses import dataclass, field

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus import elected_records
from parallax_walk.engine.consensus.proposer import Proposer
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.vote_delay import get_vote_delay_s
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.consensus.weight_search import WeightSearch
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import has_log
from parallax_walk.engine.messages import PreVoteGrant, PreVoteRequest
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol import candidate
from parallax_walk.protocol.chain import Chain, TermId, get_term_id
from parallax_walk.protocol.election import select_elected_chain
from parallax_walk.protocol.inputs import OpenBallot, ProposeElected, RequestPromises
from parallax_walk.protocol.records import Ballot, Kind, Record, Voter
from parallax_walk.protocol.state import Candidacy

MAX_BACKOFF_EXPONENT = 4


@dataclass(slots=True)
class Attempt:
    attempt_id: int
    term_id: TermId
    progress_at: float
    sent_at: float = float("-inf")
    grants: dict[Voter, Ballot] = field(default_factory=dict)
    has_ballot: bool = False


class Regenerator:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        watchdog: Watchdog,
        proposer: Proposer,
        search: WeightSearch,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._watchdog = watchdog
        self._proposer = proposer
        self._search = search
        self._attempt: Attempt | None = None
        self._suspicious_since: float | None = None
        self._retry_at = float("-inf")
        self._attempt_count = 0
        # The attempts since the last commit that failed to receive weights which another site has.
        self._failed_fetch_count = 0
        self._demoted_until = float("-inf")
        # Records whose weights no site delivered.
        self._unobtainable_hashes: set[bytes] = set()
        replica.add_commit_listener(self._reset_backoff)
        context.network.subscribe(PreVoteGrant, self._receive_grant)

    def poll(self) -> None:
        replica, attempt = self._replica, self._attempt
        is_eligible = replica.is_acceptor_site and replica.is_active
        if not is_eligible or (attempt and attempt.term_id != get_term_id(replica.anchor)):
            self._attempt = self._suspicious_since = None
            self._search.stop_search()
            return
        if attempt is not None and attempt.has_ballot:
            self._continue_prepare(attempt)
        elif not self._is_regeneration_needed():
            self._attempt = self._suspicious_since = None
            self._search.stop_search()
        elif attempt is not None or (attempt := self._start_attempt()) is not None:
            self._continue_pre_vote(attempt)
        self._search.poll()

    def _needs_resumption(self) -> bool:
        return self._replica.get_committee_status().needs_resumption

    def _is_regeneration_needed(self) -> bool:
        state = self._replica.state
        if not state.is_acceptor:
            return False
        ballot = self._watchdog.get_candidate_ballot()
        return (
            self._watchdog.update_suspicion()
            or (ballot == state.own_ballot and not self._proposer.is_busy)
            or (ballot is None and self._needs_resumption())
        )

    def _start_attempt(self) -> Attempt | None:
        context, anchor = self._context, self._replica.anchor
        now, durable = context.get_time(), context.topology.get_view().durable
        voters = [voter for voter in anchor.child_acceptors if context.topology.is_present(voter)]
        # A founding committee admits empty disks only until it votes, and no round can do so yet.
        can_elect = candidate.has_quorum(anchor, voters) and (
            not anchor.is_founding or context.can_witness(anchor) or self._has_voted()
        )
        needs_resumption = self._needs_resumption()
        if now < self._retry_at or not (can_elect or needs_resumption):
            self._suspicious_since = None
            return None
        if self._suspicious_since is None:
            self._suspicious_since = now
            self._check_own_update()
        ranking = sorted(voters, key=lambda voter: voter.site not in durable)
        if context.voter not in ranking:
            return None
        rank = ranking.index(context.voter) + len(ranking) * self._should_stand_last()
        if now - self._suspicious_since < timeouts.RANK_DELAY_S * rank:
            return None
        if self._watchdog.is_receiving_update():
            return None
        # Planning is CPU-bound, so only the acceptor whose rank delay has passed does it.
        stall_s = context.get_time() - self._replica.committed_at
        chain = self._replica.latest.chain
        if not (
            needs_resumption
            or elected_records.plan_repaired_walk(context, chain, stall_s)
            or elected_records.plan_repaired_committee(context, chain.tail)
            or (chain.closes_term and chain.tail.next_holder is None)
        ):
            self._suspicious_since = None
            return None
        self._attempt = Attempt(context.create_id(), get_term_id(anchor), now)
        return self._attempt

    def _has_voted(self) -> bool:
        return self._replica.state.acceptor.chain.uncommitted_count > 0

    def _check_own_update(self) -> None:
        """Give way if this site's update got no quorum even after the site had won an election."""
        records = [entry.record for entry in self._replica.latest.chain.entries[1:]]
        update = next((item for item in records if item.kind is Kind.UPDATE), None)
        site = self._context.site
        if update is not None and update.author == site:
            later = (item for item in records if item.slot > update.slot)
            if any(item.kind is Kind.REGENERATE and item.author == site for item in later):
                self._demoted_until = self._context.get_time() + timeouts.DEMOTION_S

    def _should_stand_last(self) -> bool:
        """An acceptor on a slow link gets no weights, and the others would wait for its fetch."""
        if self._context.get_time() < self._demoted_until:
            return True
        if self._attempt_count or self._replica.anchor.next_holder is None:
            return False
        hashes = (entry.record.weights_hash for entry in self._replica.latest.chain.entries)
        return not any(self._weights.get(item) or self._weights.has_file(item) for item in hashes)

    def _continue_pre_vote(self, attempt: Attempt) -> None:
        context, replica = self._context, self._replica
        if candidate.has_quorum(replica.anchor, attempt.grants) or self._needs_resumption():
            replica.apply_input(OpenBallot(list(attempt.grants.values())))
            self._start_prepare(attempt)
        elif context.get_time() - attempt.progress_at > self._get_timeout_s():
            self._attempt = None
        elif context.get_time() - attempt.sent_at >= timeouts.PRE_VOTE_RESEND_INTERVAL_S:
            attempt.sent_at = context.get_time()
            sites = [voter.site for voter in replica.anchor.child_acceptors]
            context.network.multicast(sites, PreVoteRequest(attempt.attempt_id, replica.committed))

    def _start_prepare(self, attempt: Attempt) -> None:
        context, state = self._context, self._replica.state
        assert state.candidacy is not None
        attempt.has_ballot = True
        attempt.progress_at, attempt.sent_at = context.get_time(), float("-inf")
        self._attempt_count += 1
        if state.candidacy.participants:
            context.log_event(events.ResumptionStarted(state.anchor.slot))
        else:
            is_first_election = state.latest.chain.tail.next_holder is None
            event = events.ElectionStarted if is_first_election else events.RegenerationStarted
            context.log_event(event(slot=state.anchor.slot, ballot=state.own_ballot.number))
        self._continue_prepare(attempt)

    def _continue_prepare(self, attempt: Attempt) -> None:
        replica, state, now = self._replica, self._replica.state, self._context.get_time()
        candidacy, newest_ballot = (
            state.candidacy,
            max(state.acceptor.promised_ballot, state.latest.ballot),
        )
        if candidacy is None or newest_ballot > candidacy.ballot:
            self._end_attempt()
            return
        tails = [acceptor.chain.tail for acceptor in candidacy.promises.values()]
        self._unobtainable_hashes.update(
            tail.hash for tail in tails if self._search.is_missing(tail.weights_hash)
        )
        is_refused = self._weights.update_check.has_refused_update
        self._unobtainable_hashes.update(
            item.chain.tail.hash for item in candidacy.promises.values() if is_refused(item.chain)
        )
        chain = select_elected_chain(state, replica.environment, self._unobtainable_hashes)
        if chain and is_refused(chain) and now - attempt.progress_at < self._get_timeout_s() / 2:
            # Further promises may give a quorum that has not accepted the update.
            chain = None
        if chain is not None and self._require_weights(candidacy, chain):
            self._end_attempt()
            self._propose_chain(candidacy, chain)
            return
        if chain is not None and candidacy.participants:
            # All participants have promised, and another candidate may supersede this ballot
            # before its timeout.
            self._search.start_search()
            self._record_required_weights(chain)
        timeout_s = self._get_timeout_s()
        if chain is None:
            timeout_s += get_vote_delay_s(self._context.topology, replica.anchor)
        else:
            timeout_s += self._weights.get_stall_timeout_s()
        # Transfers that break and restart make progress without end.
        progress_at = min(
            self._weights.get_progress_time(),
            attempt.progress_at + self._get_max_fetch_s() * 2**self._failed_fetch_count,
        )
        if now - max(attempt.progress_at, progress_at) <= timeout_s:
            if now - attempt.sent_at >= timeouts.PREPARE_RESEND_INTERVAL_S:
                attempt.sent_at = now
                replica.apply_input(RequestPromises())
            return
        self._end_attempt()
        if chain is not None:
            is_repeated = chain.tail.hash in self._unobtainable_hashes
            if is_repeated and self._search.list_sources(chain.tail.weights_hash):
                self._demote_site()
            self._search.start_search()
            self._record_required_weights(chain)
            self._unobtainable_hashes.add(chain.tail.hash)

    def _record_required_weights(self, chain: Chain) -> None:
        """Set the search's `required_hash` if the promises leave no alternative to `chain`."""
        if not chain.uncommitted_count or chain.tail.hash in self._unobtainable_hashes:
            self._search.required_hash = chain.tail.weights_hash

    def _demote_site(self) -> None:
        """Stay silent until the other acceptors suspect this candidate, and then stand last."""
        now = self._context.get_time()
        self._failed_fetch_count = min(self._failed_fetch_count + 1, MAX_BACKOFF_EXPONENT)
        self._retry_at = now + timeouts.MIN_SILENCE_TIMEOUT_S * (2**self._failed_fetch_count - 1)
        self._demoted_until = now + timeouts.DEMOTION_S

    def _get_max_fetch_s(self) -> float:
        return timeouts.MAX_WAIT_TRANSFER_COUNT * self._weights.get_stall_timeout_s()

    def _require_weights(self, candidacy: Candidacy, chain: Chain) -> bool:
        weights_hash = chain.tail.weights_hash
        if has_log(self._context, chain) and self._weights.is_stored(weights_hash):
            return True

        def find_sources() -> list[list[int]]:
            likely = [
                voter.site
                for voter, state in candidacy.promises.items()
                if state.chain.tail.weights_hash == weights_hash
            ]
            likely += self._search.list_sources(weights_hash)
            return [likely, get_acceptor_sites(chain) + get_recent_holder_sites(chain)]

        purpose = "regeneration"
        return bool(self._weights.require(purpose, weights_hash, find_sources, TOKEN_PRIORITY))

    def _propose_chain(self, candidacy: Candidacy, chain: Chain) -> None:
        context = self._context
        self._search.stop_search()
        stall_s = context.get_time() - self._replica.committed_at
        if chain.closes_term:
            self._proposer.propose(ProposeElected(None, self._unobtainable_hashes), ())
        elif elected := elected_records.create_elected_entry(
            context, chain, candidacy, self._replica.state.uncommitted.values(), stall_s
        ):
            entry, route = elected
            self._proposer.propose(ProposeElected(entry, self._unobtainable_hashes), route)

    def _get_timeout_s(self) -> float:
        return timeouts.ELECTION_TIMEOUT_S * 1.5 ** min(self._attempt_count, MAX_BACKOFF_EXPONENT)

    def _end_attempt(self) -> None:
        exponent = min(self._attempt_count, MAX_BACKOFF_EXPONENT)
        backoff_s = timeouts.PREPARE_RESEND_INTERVAL_S * 2**exponent
        self._retry_at = self._context.get_time() + backoff_s * self._context.random.random()
        self._attempt = self._suspicious_since = None

    def _reset_backoff(self, records: list[Record]) -> None:
        self._attempt_count = self._failed_fetch_count = 0
        self._search.stop_search()
        self._unobtainable_hashes.clear()
        if records[-1].next_holder is None:
            self._retry_at = float("-inf")

    def _receive_grant(self, origin: int, grant: PreVoteGrant) -> None:
        if self._attempt is not None and self._attempt.attempt_id == grant.attempt_id:
            self._attempt.grants[Voter(origin, grant.voter_id)] = grant.promised_ballot
            self._context.request_poll()

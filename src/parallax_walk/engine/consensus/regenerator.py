"""An acceptor's candidacy to regenerate the token: pre-vote, prepare, then propose."""

from dataclasses import dataclass, field

from parallax_walk.engine import events
from parallax_walk.engine.consensus.proposer import Proposer
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Prepare, PreVoteGrant, PreVoteRequest, Promise, Reject
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.candidate import create_ballot, has_quorum, select_chain
from parallax_walk.protocol.chain import Chain, Proposal, get_term_id
from parallax_walk.protocol.handoff import create_child
from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Kind, Record, Voter
from parallax_walk.walk.policies import repair_walk
from parallax_walk.walk.state import WalkState, decode_walk_state, encode_walk_state

RANK_DELAY_S = 0.8
RESEND_INTERVAL_S = 0.2
# An acceptor ignores a pre-vote request that arrives just before the news of the failure.
PRE_VOTE_RESEND_INTERVAL_S = 0.08
ATTEMPT_TIMEOUT_S = 3.0
MAX_BACKOFF_EXPONENT = 4


@dataclass(slots=True)
class Attempt:
    attempt_id: int
    term_id: tuple[int, int]
    progress_at: float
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
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._watchdog = watchdog
        self._proposer = proposer
        self._attempt: Attempt | None = None
        self._last_ballot = INITIAL_BALLOT
        self._suspicious_since: float | None = None
        self._retry_at = float("-inf")
        self._attempt_count = 0
        # Accepted records whose weights no site delivered.
        self._unobtainable_hashes: set[bytes] = set()
        replica.commit_listeners.append(self._reset_backoff)
        context.network.subscribe(PreVoteGrant, self._receive_grant)
        context.network.subscribe(Promise, self._receive_promise)
        context.network.subscribe(Reject, self._receive_rejection)

    def poll(self) -> None:
        replica, attempt = self._replica, self._attempt
        if not replica.is_voting or (attempt and attempt.term_id != get_term_id(replica.anchor)):
            self._attempt = self._suspicious_since = None
        elif attempt is not None and attempt.ballot is not None:
            self._continue_prepare(attempt, attempt.ballot)
        elif not self._is_regeneration_needed():
            self._attempt = self._suspicious_since = None
        elif attempt is not None or (attempt := self._start_attempt()) is not None:
            self._continue_pre_vote(attempt)

    def _is_regeneration_needed(self) -> bool:
        ballot = self._watchdog.get_candidate_ballot()
        has_abandoned_ballot = ballot == self._last_ballot and not self._proposer.is_busy
        return self._watchdog.is_suspicious() or has_abandoned_ballot

    def _start_attempt(self) -> Attempt | None:
        context, anchor = self._context, self._replica.anchor
        now, durable = context.get_time(), context.topology.get_view().durable
        voters = [voter for voter in anchor.child_acceptors if context.topology.is_present(voter)]
        if now < self._retry_at or not has_quorum(anchor, voters):
            self._suspicious_since = None
            return None
        if self._suspicious_since is None:
            self._suspicious_since = now
        # The newest members come first: the oldest is the next to be replaced.
        ranking = sorted(voters, key=lambda voter: voter.site not in durable)
        if context.voter not in ranking:
            return None
        if now - self._suspicious_since < RANK_DELAY_S * ranking.index(context.voter):
            return None
        if self._watchdog.is_receiving_update():
            return None
        # Planning is CPU-bound, so only the acceptor whose rank delay has passed does it.
        if self._plan_walk(self._replica.latest.chain) is None:
            self._suspicious_since = None
            return None
        self._attempt = Attempt(context.create_id(), get_term_id(anchor), now)
        return self._attempt

    def _continue_pre_vote(self, attempt: Attempt) -> None:
        context, replica = self._context, self._replica
        if has_quorum(replica.anchor, attempt.grants):
            seen_ballots = [self._last_ballot, replica.latest.ballot, *attempt.grants.values()]
            attempt.ballot = self._last_ballot = create_ballot(context.holder, seen_ballots)
            attempt.progress_at, attempt.sent_at = context.get_time(), float("-inf")
            self._attempt_count += 1
            is_first_election = replica.latest.chain.tail.next_holder is None
            event = events.ElectionStarted if is_first_election else events.RegenerationStarted
            context.log_event(event(slot=replica.anchor.slot, ballot=attempt.ballot.number))
            self._continue_prepare(attempt, attempt.ballot)
        elif context.get_time() - attempt.progress_at > self._get_timeout_s():
            self._attempt = None
        else:
            self._resend(attempt, PreVoteRequest(attempt.attempt_id, replica.committed))

    def _continue_prepare(self, attempt: Attempt, ballot: Ballot) -> None:
        context, replica = self._context, self._replica
        if max(replica.state.promised_ballot, replica.latest.ballot) > ballot:
            self._end_attempt()
            return
        chain = self._select_chain(attempt)
        if chain is not None and self._require_weights(attempt, chain):
            self._end_attempt()
            self._propose(chain, ballot)
            return
        progress_at = max(attempt.progress_at, self._weights.get_progress_time())
        timeout_s = self._get_timeout_s()
        if chain is not None:
            timeout_s += self._weights.get_stall_timeout_s()
        if context.get_time() - progress_at <= timeout_s:
            self._resend(attempt, Prepare(replica.committed, ballot))
            return
        if chain is not None and chain.uncommitted_count:
            self._unobtainable_hashes.add(chain.tail.hash)
        self._end_attempt()

    def _select_chain(self, attempt: Attempt) -> Chain | None:
        """Return the chain to continue. Any quorum of promises is a safe basis for it."""
        topology = self._context.topology
        preferred = {
            voter: state
            for voter, state in attempt.promises.items()
            if state.chain.tail.hash not in self._unobtainable_hashes and topology.is_present(voter)
        }
        for promises in (preferred, attempt.promises):
            if has_quorum(self._replica.anchor, promises):
                return select_chain(self._replica.committed, promises)
        return None

    def _require_weights(self, attempt: Attempt, chain: Chain) -> bool:
        weights_hash = chain.tail.weights_hash

        def find_sources() -> list[list[int]]:
            promisers = [
                voter.site
                for voter, state in attempt.promises.items()
                if state.chain.tail.weights_hash == weights_hash
            ]
            return [promisers, get_acceptor_sites(chain) + get_recent_holder_sites(chain)]

        return bool(
            self._weights.require("regeneration", weights_hash, find_sources, TOKEN_PRIORITY)
        )

    def _propose(self, chain: Chain, ballot: Ballot) -> None:
        context, parent = self._context, chain.tail
        if chain.uncommitted_count and parent.closes_term:
            self._proposer.send_proposal(Proposal(ballot, chain), ())
            return
        walk = self._plan_walk(chain)
        if walk is None:
            return
        receiver = walk.route[0]
        stall_ms = round(1000 * (context.get_time() - self._replica.committed_at))
        entry = create_child(
            parent,
            Kind.REGENERATE if parent.next_holder else Kind.MEMBERSHIP,
            context.site,
            encode_walk_state(walk),
            ballot=ballot,
            next_holder=context.topology.get_holder(receiver),
            manifest_serial=max(parent.manifest_serial, context.manifest.serial),
            walk_time_ms=parent.walk_time_ms + (stall_ms if parent.next_holder else 0),
            hop_count=len(context.network.get_path(receiver, parent.diff_size) or ()),
        )
        self._proposer.send_proposal(Proposal(ballot, chain.append_entry(entry)), walk.route)

    def _plan_walk(self, chain: Chain) -> WalkState | None:
        """Return the walk after a regeneration at the tail of `chain`, or None to wait."""
        context, parent = self._context, chain.tail
        view, settings = context.topology.get_view(), context.manifest.walk
        if parent.kind is Kind.GENESIS:
            start_site_count = min(
                settings.start_site_count or view.majority_size, len(view.members)
            )
            if len(view.trainable) < start_site_count:
                return None
        # A named holder that is still running keeps its turn, but only once.
        has_failed = parent.next_holder is not None and (
            parent.kind is Kind.REGENERATE or not context.topology.is_running(parent.next_holder)
        )
        state = decode_walk_state(chain.entries[-1].walk_state)
        return repair_walk(
            state, view, context.site, settings.policy, parent.diff_size, parent.hash, has_failed
        )

    def _resend(self, attempt: Attempt, message: PreVoteRequest | Prepare) -> None:
        now = self._context.get_time()
        interval_s = PRE_VOTE_RESEND_INTERVAL_S if attempt.ballot is None else RESEND_INTERVAL_S
        if now - attempt.sent_at >= interval_s:
            attempt.sent_at = now
            committee = self._replica.anchor.child_acceptors
            self._context.network.multicast([voter.site for voter in committee], message)

    def _get_timeout_s(self) -> float:
        return ATTEMPT_TIMEOUT_S * 1.5 ** min(self._attempt_count, MAX_BACKOFF_EXPONENT)

    def _end_attempt(self) -> None:
        backoff_s = RESEND_INTERVAL_S * 2 ** min(self._attempt_count, MAX_BACKOFF_EXPONENT)
        self._retry_at = self._context.get_time() + backoff_s * self._context.random.random()
        self._attempt = self._suspicious_since = None

    def _reset_backoff(self, records: list[Record]) -> None:
        self._attempt_count = 0
        self._unobtainable_hashes.clear()

    def _receive_grant(self, origin: int, grant: PreVoteGrant) -> None:
        if self._attempt is not None and self._attempt.attempt_id == grant.attempt_id:
            self._attempt.grants[Voter(origin, grant.store_id)] = grant.promised_ballot
            self._context.request_poll()

    def _receive_promise(self, origin: int, promise: Promise) -> None:
        attempt, state = self._attempt, promise.state
        if (
            self._replica.learn(state.chain)
            and attempt is not None
            and attempt.ballot == state.promised_ballot
            and attempt.term_id == get_term_id(state.chain.anchor)
        ):
            attempt.promises[Voter(origin, promise.store_id)] = state
            self._context.request_poll()

    def _receive_rejection(self, origin: int, rejection: Reject) -> None:
        attempt = self._attempt
        if (
            attempt
            and attempt.ballot
            and attempt.term_id == rejection.term_id
            and rejection.promised_ballot > attempt.ballot
        ):
            self._last_ballot = attempt.ballot._replace(number=rejection.promised_ballot.number)
            self._end_attempt()

"""An acceptor's suspicion that the token is lost. Suspicion only ever starts an election."""

import math

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.messages import PreVoteGrant, PreVoteRequest, Propose, Resign
from parallax_walk.engine.routing.congestion import MAX_CLOCK_RATE_RATIO
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.inputs import Receive
from parallax_walk.protocol.messages import Commit
from parallax_walk.protocol.outputs import RecordHeartbeat
from parallax_walk.protocol.records import Ballot, Holder
from parallax_walk.protocol.voting import can_answer, is_record_refused


class SilenceTimeouts:
    """False alarms lengthen their site's timeout, and those of two sites that of every site."""

    def __init__(self) -> None:
        self._timeouts_s: dict[int, float] = {}

    def get_timeout_s(self, site: int) -> float:
        second_longest_s = sorted(self._timeouts_s.values())[-2:-1]
        return max(timeouts.MIN_SILENCE_TIMEOUT_S, self._timeouts_s.get(site, 0), *second_longest_s)

    def record_false_alarm(self, site: int) -> None:
        self._timeouts_s[site] = min(2 * self.get_timeout_s(site), timeouts.MAX_SILENCE_TIMEOUT_S)

    def decay_timeouts(self) -> None:
        self._timeouts_s = {
            site: 0.99 * timeout_s
            for site, timeout_s in self._timeouts_s.items()
            if timeout_s > timeouts.MIN_SILENCE_TIMEOUT_S
        }


class Watchdog:
    """Watches the one process that owes the next step: the holder, or a candidate."""

    def __init__(
        self, context: Context, replica: Replica, weights: WeightStore, log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._log = log
        self._watched_state: object = None
        self._progress_at = context.get_time()
        self._resigned_hashes: list[bytes] = []
        self._silence_timeouts = SilenceTimeouts()
        self._has_timed_out = False
        self._orphaned_since = math.inf
        # On their sender's clock: the proposal being handled, and the last that was a heartbeat.
        self._proposal_sent_at: float | None = None
        self._heartbeat_sent_at: float | None = None
        context.network.subscribe(Propose, self._observe_proposal)
        context.network.subscribe(Resign, self._receive_resignation)
        context.network.subscribe(PreVoteRequest, self._receive_pre_vote_request)
        replica.subscribe(RecordHeartbeat, self._record_heartbeat)

    def get_candidate_ballot(self) -> Ballot | None:
        """Return the ballot of a candidate that has not yet passed the token to a holder."""
        latest, promised_ballot = self._replica.latest, self._replica.state.acceptor.promised_ballot
        if promised_ballot > latest.ballot:
            return promised_ballot
        for entry in latest.chain.entries[1:]:
            record = entry.record
            if record.closes_term and (record.ballot != latest.ballot or not record.next_holder):
                return latest.ballot
        return None

    def get_watched(self) -> Holder | None:
        if ballot := self.get_candidate_ballot():
            return Holder(ballot.site, ballot.boot_id)
        return self._replica.latest.chain.tail.next_holder

    def restart_timeout(self) -> None:
        self._progress_at, self._has_timed_out = self._context.get_time(), False
        self._heartbeat_sent_at = None

    def update_suspicion(self) -> bool:
        """Advance the silence timer, and return whether the watched process is suspected."""
        tail, watched = self._replica.latest.chain.tail, self.get_watched()
        state = (watched, tail.hash, self._replica.state.acceptor.promised_ballot)
        if state != self._watched_state:
            self._watched_state = state
            self._silence_timeouts.decay_timeouts()
            self.restart_timeout()
        if watched is None or (self._has_refused_record() and not self.get_candidate_ballot()):
            return True
        now = self._context.get_time()
        # Arriving weights do not count here. Otherwise a pre-vote would need a moment at which a
        # quorum of acceptors receives none, and each transfer would restart the rank delays.
        is_running = self._context.topology.is_running(watched)
        if not is_running and now - self._progress_at > timeouts.STOPPED_GRACE_S:
            return True
        if self._is_orphaned() or self._is_blocked_by_diff():
            return True
        if self._weights.is_expecting(tail.weights_hash):
            return False
        if tail.hash in self._resigned_hashes and self.get_candidate_ballot() is None:
            return True
        silence_s = now - max(self._progress_at, self._weights.get_progress_time())
        if silence_s > self._silence_timeouts.get_timeout_s(watched.site):
            self._has_timed_out = True
            return True
        return False

    def is_receiving_update(self) -> bool:
        """Return whether weights are arriving while the newest record is not yet accepted here.

        A candidate waits for them, so that its own promise preserves that record.
        """
        replica = self._replica
        idle_s = self._context.get_time() - self._weights.get_progress_time()
        return (
            idle_s <= timeouts.STOPPED_GRACE_S
            and replica.state.acceptor.chain.tail != replica.latest.chain.tail
        )

    def _has_refused_record(self) -> bool:
        """The token moves on past a record that gets no vote, so its holders are never silent."""
        latest, environment = self._replica.latest, self._replica.environment
        return bool(self._weights.update_check.blocked_hashes) or any(
            is_record_refused(entry.record, latest.ballot, environment)
            for entry in latest.chain.entries[1:]
            if entry.record.closes_term
        )

    def _is_orphaned(self) -> bool:
        """Return whether the commits wait for a record or a diff whose author has stopped."""
        author, now = self._log.find_missing_author(), self._context.get_time()
        is_stopped = (
            author is not None and author not in self._context.topology.get_view().reachable
        )
        self._orphaned_since = min(self._orphaned_since, now) if is_stopped else math.inf
        idle_s = now - max(self._orphaned_since, self._replica.committed_at)
        return idle_s > timeouts.ORPHAN_TIMEOUT_S and self.get_candidate_ballot() is None

    def _is_blocked_by_diff(self) -> bool:
        """A running author may have appended a diff in transit that it cannot deliver."""
        stalled_s = self._context.get_time() - self._replica.committed_at
        if stalled_s <= timeouts.UNDELIVERED_TIMEOUT_S or self.get_candidate_ballot() is not None:
            return False
        return self._log.has_undelivered_diff() or (
            stalled_s > timeouts.COMMIT_TIMEOUT_S
            and self._log.has_unobtainable_diff()
            and stalled_s > timeouts.COMMIT_TIMEOUT_S + 4 * self._weights.get_stall_timeout_s()
        )

    def _record_heartbeat(self, heartbeat: RecordHeartbeat) -> None:
        watched, proposal = self.get_watched(), heartbeat.proposal
        is_current = proposal is None or proposal.rank == self._replica.latest.rank
        if not is_current or watched is None or watched.site != heartbeat.origin:
            return
        now, sent_at = self._context.get_time(), self._proposal_sent_at if proposal else None
        progress_at = now
        if sent_at is not None and self._heartbeat_sent_at is not None:
            # Heartbeats that drain from a growing queue show only that their sender once ran.
            elapsed_s = max(0.0, sent_at - self._heartbeat_sent_at)
            progress_at = min(now, self._progress_at + MAX_CLOCK_RATE_RATIO * elapsed_s)
        if self._has_timed_out and progress_at == now:
            self._silence_timeouts.record_false_alarm(watched.site)
            self._has_timed_out = False
        self._progress_at, self._heartbeat_sent_at = progress_at, sent_at

    def _observe_proposal(self, origin: int, message: Propose) -> None:
        """This runs before the replica gets `message`."""
        self._proposal_sent_at = message.sent_at

    def _receive_pre_vote_request(self, origin: int, request: PreVoteRequest) -> None:
        replica, network = self._replica, self._context.network
        if replica.apply_input(Receive(origin, Commit(request.committed))).is_chain_refused:
            return
        state, candidate_ballot = replica.state, self.get_candidate_ballot()
        is_retry = candidate_ballot is not None and candidate_ballot.site == origin
        if request.committed.anchor.rank < replica.anchor.rank:
            network.send(origin, Commit(replica.committed))
        elif can_answer(state, replica.environment) and (is_retry or self.update_suspicion()):
            ballot = state.acceptor.promised_ballot
            network.send(origin, PreVoteGrant(request.attempt_id, state.identity.voter_id, ballot))

    def _receive_resignation(self, origin: int, message: Resign) -> None:
        self._resigned_hashes = message.record_hashes
        self._context.request_poll()

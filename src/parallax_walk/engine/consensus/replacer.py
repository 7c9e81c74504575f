"""Timing the replacement of a committee: the pre-vote, the weights, the promises and the record."""

import math

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.elected_records import choose_replacing_committee
from parallax_walk.engine.consensus.member_calls import MemberCalls
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.weight_search import WeightSearch
from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol import replacement
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.committees import get_committee_size
from parallax_walk.protocol.inputs import ProposeReplacement, RequestReplacement
from parallax_walk.protocol.inventory import create_label
from parallax_walk.protocol.messages import MemberRequest, ReplacementPhase, ReplacementRequest
from parallax_walk.protocol.quorums import has_replacement_quorum, list_memberships
from parallax_walk.protocol.records import Committee, Record, encode_vote, get_quorum_size
from parallax_walk.protocol.state import Replacement
from parallax_walk.protocol.witnessing import can_answer_call
from parallax_walk.status import PauseCause

MAX_BACKOFF_EXPONENT = 6


class Replacer:
    """Any member can be the candidate. Its repeated calls keep the others from standing."""

    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        calls: MemberCalls,
        notices: Notices,
        search: WeightSearch,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._calls = calls
        self._notices = notices
        self._search = search
        self.is_candidate = False
        self._needed_since = math.inf
        self._called_at = self._progress_at = self._quiet_until = self._fetch_started_at = -math.inf
        self._answer_count = 0
        # The sites that were durable early in this acceptor's delay. Any other has only begun its
        # own delay, so waiting for it would postpone the first candidacy with each start.
        self._early_sites: frozenset[int] | None = None
        # The candidate to which this site has given way.
        self._rival: int | None = None
        # The ballots that this site has seen since the last success, and its calls that timed out.
        self._attempt_count = 0
        self._configuration = replica.anchor.rank[:2]
        # The chain that the candidate would extend, and the sites that have its weights.
        self._parent: Chain | None = None
        self._sources: list[int] = []
        # The next acceptors, and the manifest under which they were chosen.
        self._committee: Committee = ()
        self._manifest_serial = 0
        self._unobtainable_hashes: set[bytes] = set()
        replica.add_commit_listener(self._reset_backoff)
        calls.add_request_listener(self._observe_request)

    def list_pinned_hashes(self) -> list[bytes]:
        return [self._parent.tail.weights_hash] if self._parent else []

    def poll(self) -> None:
        now, state = self._context.get_time(), self._replica.state
        if (delay_s := self._get_delay_s()) is None:
            self._needed_since = math.inf
            if self.is_candidate:
                self._withdraw(quiet_s=0)
        elif self.is_candidate and state.replacement is not None:
            self._continue_candidacy(state.replacement)
            self._search.poll()
        else:
            self._needed_since = min(self._needed_since, now)
            if (
                self._rival is not None
                and self._rival not in self._context.topology.get_view().durable
            ):
                self._withdraw(quiet_s=0)
            if now <= self._needed_since + delay_s / 2 and self._replica.is_acceptor_site:
                self._early_sites = self._context.topology.get_view().durable
            overdue_s = now - max(self._needed_since + delay_s, self._quiet_until)
            if overdue_s >= 0 and overdue_s >= self._get_rank_delay_s():
                self.is_candidate = True
                self._call_members(ReplacementPhase.PRE_VOTE)

    def _get_delay_s(self) -> float | None:
        """Return how long a replacement must have been needed and possible, or None if it isn't."""
        replica, topology = self._replica, self._context.topology
        state, status = replica.state, replica.get_committee_status()
        delay_s = timeouts.REPLACEMENT_DELAY_S
        if not state.awaits_replacement:
            if status.has_writable_quorum or status.needs_resumption:
                return None
            if status.has_running_quorum:
                delay_s = timeouts.UNWRITABLE_REPLACEMENT_DELAY_S
        anchor, view = replica.anchor, topology.get_view()
        memberships = list_memberships(anchor, self._context.member_list)
        has_answers = has_replacement_quorum(memberships, topology.get_witnesses())
        if not has_answers or replacement.needs_every_member(anchor, memberships):
            has_answers = all(members <= view.reachable for members in memberships)
        is_possible = (
            has_answers
            and has_replacement_quorum([view.members], view.reachable)
            and self._context.site in view.durable
            and len(view.durable) >= get_quorum_size(get_committee_size(len(view.members)))
            and can_answer_call(state, replica.environment)
        )
        return delay_s if is_possible else None

    def _get_rank_delay_s(self) -> float:
        """Acceptors stand first, because they are well connected and likely have the weights."""
        acceptors, site = dict(self._replica.anchor.child_acceptors), self._context.site
        durable = self._context.topology.get_view().durable
        rank = sum(
            (other not in acceptors, other) < (site not in acceptors, site)
            for other in durable & (self._early_sites or durable)
        )
        return 2 * timeouts.RANK_DELAY_S * min(rank, 3 * math.log2(1 + rank))

    def _get_timeout_s(self) -> float:
        exponent = min(max(0, self._attempt_count - 1), MAX_BACKOFF_EXPONENT)
        return timeouts.REPLACEMENT_RETRY_INTERVAL_S * 1.5**exponent

    def _call_members(self, phase: ReplacementPhase) -> None:
        context, replica = self._context, self._replica
        self._called_at = self._progress_at = context.get_time()
        if phase is ReplacementPhase.CONFIRM:
            # A voter id from after this call may belong to a disk that lost a higher promise.
            self._committee = choose_replacing_committee(context, replica.anchor)
            self._manifest_serial = context.manifest.serial
        replica.apply_input(RequestReplacement(context.create_id(), phase))
        if phase is ReplacementPhase.PROMISE:
            number = replica.state.own_ballot.number
            context.log_event(events.ReplacementStarted(replica.anchor.slot, number))

    def _continue_candidacy(self, call: Replacement) -> None:
        replica, phase = self._replica, call.request.phase
        now = self._context.get_time()
        if (
            answer_count := len(call.reply.sites) + len(call.reply.lost_sites)
        ) != self._answer_count:
            self._answer_count, self._progress_at = answer_count, now
        has_answers = replacement.has_enough_answers(replica.state, replica.environment)
        is_complete = self._calls.is_complete(call.request.call_id)
        # Each further answer is one more disk that would have to be rolled back to lose a save.
        is_decided = has_answers and (
            is_complete or now - self._called_at >= timeouts.REPLACEMENT_GRACE_S
        )
        if is_decided:
            self._select_parent(call)
        elif is_complete and not has_answers:
            self._announce_restores(call)
        has_weights = self._parent is not None and self._store_weights(self._parent)
        if not self.is_candidate:
            return
        if is_decided and phase is ReplacementPhase.PROMISE:
            self._call_members(ReplacementPhase.CONFIRM)
        elif is_decided and has_weights and phase is ReplacementPhase.PRE_VOTE:
            self._call_members(ReplacementPhase.PROMISE)
        elif is_decided and has_weights:
            self._propose_record(call)
        elif now - self._progress_at >= self._get_timeout_s():
            self._attempt_count += not (is_complete or is_decided)
            self._call_members(ReplacementPhase.PRE_VOTE)

    def _announce_restores(self, call: Replacement) -> None:
        anchor = self._replica.anchor
        memberships = list_memberships(anchor, self._context.member_list)
        restored_sites = replacement.list_blocking_restores(call, memberships)
        members, reply = self._context.topology.get_view().members, call.reply
        possible_sites = members - reply.lost_sites
        possibly_rejoined = possible_sites - (reply.sites - reply.rejoined_sites)
        is_final = not has_replacement_quorum(memberships, possible_sites) and not (
            all(item <= members for item in memberships)
            and reply.sites | reply.lost_sites <= reply.round_ending_sites
            and replacement.is_rejoined_quorum(anchor, memberships, possibly_rejoined)
        )
        is_quorum = len(restored_sites) >= get_quorum_size(len(anchor.child_acceptors))
        if (restored_sites and is_final) or (is_quorum and anchor.precedes_witnessing):
            self._notices.announce(PauseCause.NEEDS_RECOVERY, restored_sites)

    def _select_parent(self, call: Replacement) -> None:
        replica, holders = self._replica, call.reply.holders
        # Every site can derive the initial weights.
        known_hashes = {*holders, self._context.manifest.genesis.weights_hash}
        chains = replacement.list_parents(replica.state, replica.environment)
        available = [item for item in chains if item.tail.weights_hash in known_hashes]
        untried = [x for x in available if x.tail.weights_hash not in self._unobtainable_hashes]
        previous, self._parent = self._parent, next(iter(untried), None)
        if self._parent is not None:
            self._search.stop_search()
            weights_hash = self._parent.tail.weights_hash
            self._sources = list(holders.get(weights_hash, ()))
            if previous is None or previous.tail.weights_hash != weights_hash:
                self._fetch_started_at = self._context.get_time()
        elif available:
            # Another candidate may have a better link to them.
            self._withdraw(quiet_s=6 * self._get_timeout_s())
        elif chains and all(
            item.tail.weights_hash in call.request.weights_hashes for item in chains
        ):
            # The last chain is the newest that may be saved, so its diffs have backups.
            replica.add_label(create_label(chains[-1].anchor, chains[-1].anchor))
            self._search.start_search()
            self._search.required_hash = chains[-1].tail.weights_hash

    def _store_weights(self, parent: Chain) -> bool:
        """Return whether the weights are on this disk, from which the new committee gets them."""
        weights, weights_hash = self._weights, parent.tail.weights_hash
        if weights.require("replacement", weights_hash, lambda: [self._sources], TOKEN_PRIORITY):
            weights.store(weights_hash)
            return weights.is_stored(weights_hash)
        stall_s = weights.get_stall_timeout_s()
        # Transfers that break and restart make progress without end.
        limit_at = self._fetch_started_at + timeouts.MAX_WAIT_TRANSFER_COUNT * stall_s
        progress_at = max(self._fetch_started_at, min(weights.get_progress_time(), limit_at))
        if self._context.get_time() - progress_at > stall_s + timeouts.ELECTION_TIMEOUT_S:
            self._unobtainable_hashes.add(weights_hash)
        return False

    def _propose_record(self, call: Replacement) -> None:
        context, replica, parent = self._context, self._replica, self._parent
        assert parent is not None
        committee, is_superseded = (
            self._committee,
            replica.state.promised_configuration > call.request.ballot,
        )
        if is_superseded or self._manifest_serial != context.manifest.serial:
            self._withdraw(quiet_s=0)
            return
        stall_ms = round(1000 * (context.get_time() - replica.committed_at))
        entry = replacement.create_replacement_entry(
            replica.state, replica.environment, parent, committee, stall_ms
        )
        record = entry.record
        signature = context.host.signer.sign(encode_vote(record.hash, record.configuration))
        replica.apply_input(ProposeReplacement(entry, signature))
        site_ids = [context.get_site_id(voter.site) for voter in committee]
        context.log_event(
            events.CommitteeReplaced(record.slot, record.step, self._answer_count, site_ids)
        )

    def _reset_backoff(self, records: list[Record]) -> None:
        if (configuration := records[-1].rank[:2]) != self._configuration:
            self._configuration, self._attempt_count, self._needed_since = (
                configuration,
                0,
                math.inf,
            )
            self._withdraw(quiet_s=0)

    def _withdraw(self, quiet_s: float) -> None:
        self.is_candidate, self._parent, self._rival = False, None, None
        self._early_sites = None
        self._unobtainable_hashes.clear()
        self._search.stop_search()
        self._quiet_until = self._context.get_time() + quiet_s

    def _observe_request(self, caller: int, request: MemberRequest) -> None:
        """Give way to a higher ballot and, in a pre-vote, to a lower site index."""
        if not isinstance(request, ReplacementRequest):
            return
        self._attempt_count += request.phase is ReplacementPhase.PROMISE
        own, site = self._replica.state.replacement, self._context.site
        if not (self.is_candidate and own) or (request.ballot, site) > (own.request.ballot, caller):
            self._withdraw(quiet_s=4 * self._get_timeout_s())
            self._rival = caller

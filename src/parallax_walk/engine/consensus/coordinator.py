"""Timing the witness rounds, and asking their coordinator for this process's confirmation."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.backup_tracker import BackupTracker
from parallax_walk.engine.consensus.keeper_tracker import KeeperTracker
from parallax_walk.engine.consensus.member_calls import MemberCalls
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.lag import may_lack_log
from parallax_walk.engine.log.recipients import has_log
from parallax_walk.engine.messages import KeepWeights, WeightsKept
from parallax_walk.engine.retries import RetryTimer
from parallax_walk.protocol.backups import may_witness
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.inputs import StartWitnessRound
from parallax_walk.protocol.messages import ConfirmationRequest, MemberRequest, WitnessRequest
from parallax_walk.protocol.records import Kind, LedgerRow
from parallax_walk.protocol.saves import WEIGHT_COPY_COUNT, get_kept_step
from parallax_walk.protocol.state import get_remaining_lease_s

# The first round after an election, a term, or a wait with a pass or a reservation's record covers
# few updates or none, so the next one follows sooner.
TRANSITION_INTERVAL_SHARE = 0.25
# While a round waits for backups, this many later certificates are kept, one from each interval.
MAX_ALTERNATIVE_COUNT = 32
# The coordinator keeps a request for a lease until a round ends, so a repeat is seldom needed.
MAX_CONFIRMATION_INTERVAL_S = 8.0
# If such requests have waited this long for the open rounds, as for slow disks, a round for the
# witnessed certificate answers them. It is repeated at intervals that double up to the limit.
RENEWAL_DELAY_S, MAX_RENEWAL_DELAY_S = 3.0, 12.0


@dataclass(slots=True)
class _Preparation:
    """The certificate of the next round, and the sites that have stored its weights."""

    committed: Chain
    deadline: float
    asked_sites: frozenset[int]
    keepers: set[int] = field(default_factory=set)


def get_round_interval_s(context: Context) -> float:
    interval_s = timeouts.ROUND_INTERVAL_PER_MEMBER_S * len(context.topology.static_view.members)
    return min(interval_s, timeouts.MAX_ROUND_INTERVAL_S)


class Coordinator:
    """One acceptor coordinates. Two that do so while their views differ only cost messages."""

    def __init__(
        self, context: Context, replica: Replica, calls: MemberCalls, backups: BackupTracker
    ) -> None:
        self._context = context
        self._replica = replica
        self._backups, backups.on_receipt = backups, self._start_round
        self._keepers = KeeperTracker(context, replica)
        self._preparation: _Preparation | None = None
        self._alternatives: deque[Chain] = deque(maxlen=MAX_ALTERNATIVE_COUNT)
        self._sampled_at = -math.inf
        # The start and the weights of the last round that reached this site, from any coordinator.
        self._round_started_at, self._round_weights_hash = -math.inf, b""
        self._round_keeper_count = self._round_kept_step = 0
        self._round_election_id = replica.anchor.election_id
        self._round_published_step = replica.anchor.published.step
        self._was_round_transitional = False
        self._wakeup_at = self._requested_at = -math.inf
        self._last_request: object = None
        self._request_timer = RetryTimer(
            context.network, timeouts.CONFIRMATION_RESEND_INTERVAL_S, MAX_CONFIRMATION_INTERVAL_S
        )
        self._renewal_timer = RetryTimer(context.network, RENEWAL_DELAY_S, MAX_RENEWAL_DELAY_S)
        # The site that has waited longest for a lease, and the call of the last round for that.
        self._waiting_site: int | None = None
        self._renewal_call_id = 0
        # The last result of `find_coordinator`, and its inputs. A manifest also changes the view.
        self._chosen_site: int | None = None
        self._chosen_view: object = None
        self._chosen_chain: object = None
        context.network.subscribe(WeightsKept, self._receive_keeper)
        calls.add_request_listener(self._observe_request)

    def find_coordinator(self) -> int | None:
        """Return the first acceptor with the fastest links, preferring those without a fault."""
        view, chain = self._context.topology.get_view(), self._replica.latest.chain
        if view is not self._chosen_view or chain is not self._chosen_chain:
            self._chosen_view, self._chosen_chain = view, chain
            self._chosen_site = self._choose_coordinator(chain)
        return self._chosen_site

    def _choose_coordinator(self, chain: Chain) -> int | None:
        topology, get_rate = self._context.topology, self._context.network.get_path_rate
        durable, known = topology.get_view().durable, topology.advertisements
        is_logged = has_log(self._context, chain)
        return min(
            (site for site, _ in self._replica.anchor.child_acceptors if site in durable),
            key=lambda site: (
                known[site].is_unstable,
                bool(known[site].congested_neighbors),
                known[site].is_lagging or (is_logged and may_lack_log(chain.anchor, site)),
                -get_rate(site),
                site,
            ),
            default=None,
        )

    def poll(self, is_read_waiting: bool) -> None:
        replica, state = self._replica, self._replica.state
        if self._backups.has_unforwarded_receipts and (site := self.find_coordinator()) is not None:
            self._backups.forward_receipts(site)
        needs_lease = replica.is_acceptor_site or is_read_waiting or state.lease is None
        if not (needs_lease or state.confirmations or self._preparation):
            return
        coordinator = self.find_coordinator()
        is_coordinator = coordinator == self._context.site
        # A lost backup is made again also while the walk waits for a quorum.
        if state.is_caught_up and not state.is_fenced:
            self._backups.request_backups(is_coordinator)
        if not replica.is_active or coordinator is None:
            self._preparation = None
            return
        if needs_lease:
            self._request_confirmation(coordinator)
        if self._preparation is None and self._is_round_due(is_coordinator):
            self._prepare_round(replica.committed)
        if self._preparation is not None:
            self._continue_preparation(self._preparation, is_coordinator)
        self._renew_overdue_leases()

    def _renew_overdue_leases(self) -> None:
        replica, state, now = self._replica, self._replica.state, self._context.get_time()
        site = next(iter(state.confirmations), None) if state.rounds else None
        if site != self._waiting_site:
            self._waiting_site = site
            self._renewal_timer.reset_attempts()
            self._renewal_timer.record_attempt(now)
        is_current = state.witnessed.rank[:2] == state.anchor.rank[:2]
        if site is not None and is_current and self._renewal_timer.is_attempt_due(now):
            self._renewal_timer.record_attempt(now)
            self._renewal_call_id = self._context.create_id()
            replica.apply_input(StartWitnessRound(self._renewal_call_id, replica.witnessed))

    def _continue_preparation(self, preparation: _Preparation, is_coordinator: bool) -> None:
        record, snapshots = preparation.committed.anchor, self._backups.snapshots
        # A replacement or a recovery has ended its configuration.
        if record.rank[:2] != self._replica.anchor.rank[:2]:
            self._preparation = None
            return
        if is_coordinator:
            snapshots.request_snapshot(preparation.committed)
        self._start_round()
        is_overdue = self._preparation and self._context.get_time() >= preparation.deadline
        if is_overdue and not snapshots.is_awaited(record):
            self._bypass_preparation(is_coordinator)

    def _request_confirmation(self, coordinator: int) -> None:
        context, replica, now = self._context, self._replica, self._context.get_time()
        remaining_s = get_remaining_lease_s(replica.state, replica.environment)
        if remaining_s > timeouts.LEASE_RENEWAL_MARGIN_S:
            return
        is_unstarted = replica.anchor.is_founding and not context.can_witness(replica.anchor)
        if is_unstarted or not replica.get_committee_status().has_running_quorum:
            return
        target = coordinator, replica.anchor.rank[:2], replica.state.lease, not remaining_s
        is_new = target != self._last_request and (
            now - self._requested_at >= get_round_interval_s(context)
        )
        if is_new:
            self._request_timer.reset_attempts()
        if self._request_timer.is_attempt_due(now):
            self._request_timer.record_attempt(now)
            self._requested_at, self._last_request = now, target
            request = ConfirmationRequest(context.holder.boot_id, now, is_urgent=not remaining_s)
            context.network.send(coordinator, request)

    def _is_round_due(self, is_coordinator: bool) -> bool:
        context, state = self._context, self._replica.state
        # Reads without `min_step` wait from the certificate of a publication until its round ends.
        step = max(self._round_published_step, state.witnessed.published.step)
        if is_coordinator and state.anchor.published.step > step:
            return True
        has_news = is_coordinator and (
            state.anchor.rank > state.witnessed.rank or self._has_late_keepers()
        )
        if has_news or any(item.request.is_urgent for item in state.confirmations.values()):
            interval_s = get_round_interval_s(context)
            if self._was_round_transitional and has_log(context, self._replica.latest.chain):
                interval_s *= TRANSITION_INTERVAL_SHARE
        elif state.confirmations:
            interval_s = timeouts.IDLE_ROUND_INTERVAL_S
        else:
            return False
        if state.rounds:
            retry_s = timeouts.ROUND_RETRY_INTERVAL_S * 2 ** (len(state.rounds) - 1)
            interval_s = max(interval_s, min(retry_s, timeouts.MAX_ROUND_RETRY_INTERVAL_S))
        if has_news:
            interval_s -= self._backups.snapshots.get_lead_s()
        due_at, now = self._round_started_at + interval_s, context.get_time()
        if now < due_at != self._wakeup_at:
            self._wakeup_at = due_at
            context.host.clock.call_later(due_at - now, context.request_poll)
        return now >= due_at

    def _has_late_keepers(self) -> bool:
        """Return whether reports that came after the last round would release further saves."""
        witnessed, step = self._replica.state.witnessed, self._round_kept_step
        return step < witnessed.step and step < self._keepers.find_kept_step(witnessed)

    def _call_members(
        self, committed: Chain, keeper_count: int = 0, rows: Sequence[LedgerRow] = ()
    ) -> None:
        step = self._keepers.find_kept_step(committed.anchor)
        call_id = self._context.create_id()
        self._replica.apply_input(StartWitnessRound(call_id, committed, keeper_count, rows, step))
        # A round without backups announces no keepers, and a repeat would not either.
        self._round_kept_step = max(self._round_kept_step, step)

    def _prepare_round(self, committed: Chain) -> None:
        context, record, sites = self._context, committed.anchor, set[int]()
        if record.weights_hash != self._round_weights_hash and record != context.witnessed:
            sites.update(site for site, _ in (*record.acceptors, *record.child_acceptors))
            if has_log(context, self._replica.latest.chain):
                sites.update(() if record.learner is None else [record.learner])
            elif record.next_holder:
                sites.add(record.next_holder.site)
            context.network.multicast(sites, KeepWeights(record.weights_hash, record.rank))
        deadline = context.get_time() + get_round_interval_s(context)
        self._preparation = _Preparation(committed, deadline, frozenset(sites))

    def _start_round(self) -> None:
        """Keepers and a snapshot are awaited briefly, and backups for as long as it takes."""
        context, replica, preparation = self._context, self._replica, self._preparation
        if preparation is None:
            return
        committed, keeper_count = preparation.committed, len(preparation.keepers)
        possible_count = len(preparation.asked_sites & context.topology.get_view().durable)
        has_copies = keeper_count >= min(WEIGHT_COPY_COUNT, possible_count)
        is_due = has_copies or context.get_time() >= preparation.deadline
        is_due = is_due and not self._backups.snapshots.is_awaited(committed.anchor)
        if is_due and may_witness(replica.state, replica.environment, committed.anchor):
            self._preparation = None
            self._alternatives.clear()
            if committed.anchor.weights_hash == self._round_weights_hash:
                keeper_count = max(keeper_count, self._round_keeper_count)
            self._call_members(committed, keeper_count, self._backups.list_rows(committed.anchor))

    def _bypass_preparation(self, is_coordinator: bool) -> None:
        """Turn to a later certificate that has backups, and renew the leases meanwhile.

        Complete weights close a gap only for their own record and the later ones.
        """
        context, replica, alternatives = self._context, self._replica, self._alternatives
        state, now = replica.state, context.get_time()
        is_new = not alternatives or alternatives[-1] is not replica.committed
        if is_new and now - self._sampled_at >= get_round_interval_s(context):
            self._sampled_at = now
            alternatives.append(replica.committed)
        for committed in (replica.committed, *reversed(alternatives)):
            record = committed.anchor
            if (
                record.rank[:2] == state.anchor.rank[:2]
                and record.rank > state.witnessed.rank
                and (record is state.anchor or record.step in self._backups.backed_up_steps)
                and may_witness(state, replica.environment, record)
            ):
                self._prepare_round(committed)
                self._start_round()
                return
        if state.witnessed.rank[:2] == state.anchor.rank[:2] and self._is_round_due(False):
            self._call_members(replica.witnessed)
        if not is_coordinator:
            self._preparation = None

    def _receive_keeper(self, origin: int, message: WeightsKept) -> None:
        preparation = self._preparation
        if preparation and preparation.committed.anchor.weights_hash == message.weights_hash:
            preparation.keepers.add(origin)
            self._start_round()

    def _observe_request(self, caller: int, request: MemberRequest) -> None:
        if isinstance(request, WitnessRequest) and request.call_id != self._renewal_call_id:
            record = request.committed.anchor
            is_empty = record.kind in (Kind.PASS, Kind.MEMBERSHIP) and (
                record.weights_hash == self._round_weights_hash
            )
            self._round_started_at = self._context.get_time()
            self._round_weights_hash = record.weights_hash
            self._round_published_step = record.published.step
            self._round_keeper_count = request.keeper_count
            self._round_kept_step = get_kept_step(request)
            self._was_round_transitional = record.election_id != self._round_election_id or (
                (record.closes_term or is_empty)
                and record.rank > self._replica.state.witnessed.rank
            )
            self._round_election_id = record.election_id

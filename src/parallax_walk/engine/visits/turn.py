"""What the holder does with one token: train a visit, carry out an order, skip or pass."""

import dataclasses
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Rollback
from parallax_walk.engine import events, pacing, timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits.delays import DelayMeter
from parallax_walk.engine.visits.early_turn import EarlyTurn
from parallax_walk.engine.visits.early_update import get_linear_hash
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.visits.lookahead import Lookahead
from parallax_walk.engine.visits.outcome import (
    OVERDUE_MESSAGE,
    Outcome,
    is_overdue,
    report_failure,
    report_update,
)
from parallax_walk.engine.visits.record_builder import RecordBuilder
from parallax_walk.engine.visits.region_mixing import AgreementMeter
from parallax_walk.engine.visits.update_job import UpdateJob, check_result
from parallax_walk.engine.visits.walk_clock import ParentTime
from parallax_walk.engine.weights.cache import CachedWeights, ChildWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Entry, Kind
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.penalties import remove_paid_penalties
from parallax_walk.walk.slowdowns import record_missed_turn, record_turnaround
from parallax_walk.walk.state import WalkState, add_steps, get_data_position
from parallax_walk.walk.view import NetworkView

# Planning the handoff takes CPU time, so it waits until the trainer has its request.
PLANNING_DELAY_S = 0.002
# A visit that holds the token ends this long after its deadline, plus its wait for witnesses.
# That is just after the trainer would have killed its worker.
HELD_VISIT_MARGIN_S = 2.2
MISSING_WEIGHTS_MESSAGE = "the weights did not arrive"


@dataclass(slots=True)
class Handoff:
    entry: Entry
    route: tuple[int, ...]
    update: ChildWeights | None


class Turn:
    """Works towards a child of `entry`. Nothing here can break the safety of the protocol.

    `on_outcome` is called when a visit ends, so that the handoff need not wait for a poll.
    """

    def __init__(
        self,
        context: Context,
        weights: WeightStore,
        sender: HandoffSender,
        publisher: Publisher,
        lookahead: Lookahead,
        pacer: pacing.Pacer,
        entry: Entry,
        parent_time: ParentTime,
        on_outcome: Callable[[], None],
    ) -> None:
        self._context = context
        self._weights = weights
        self._sender = sender
        self._publisher = publisher
        self._lookahead = lookahead
        self._pacer = pacer
        self._builder = RecordBuilder(
            context, publisher, parent_time, lookahead.stager.current_sites
        )
        self._on_outcome = on_outcome
        self.parent = entry.record
        self._schedule = lookahead.get_schedule(entry)
        self.walk = self._schedule.walk
        self._parent_time, self.received_at = parent_time.local_time, context.get_time()
        self.delays = DelayMeter(context, self._schedule, self.received_at - self._parent_time)
        # A record that ends the turn names this manifest, and its receivers may have no newer one.
        self._members = context.topology.static_view.members
        # Set when the turn cannot produce a child, so that the holder must resign.
        self.failure: str | None = None
        self._is_ended = self._is_working = self._is_visit_logged = False
        self._outcome: Outcome | None = None
        self._meter = AgreementMeter(context, self.parent, weights)
        self._job: UpdateJob | None = None
        self._job_started_at = self._version_available_at = self.received_at
        self._has_version_timed_out = False
        self._visit_settings = context.manifest.training
        self._early_turn = EarlyTurn(
            context, lookahead, self._schedule, self._parent_time, self._get_parent_weights
        )
        self._requested_at = math.inf
        self._planned_view: NetworkView | None = None
        self._planned_walk: WalkState | None = None

    @property
    def is_idle(self) -> bool:
        return self._outcome is None and not self._is_working

    @property
    def has_private_visit(self) -> bool:
        """Whether a visit that spends privacy budget is running on the token's weights."""
        return self._job is not None and self._visit_settings.privacy.enabled

    def choose_work(self, chain: Chain) -> None:
        """Start what is due, while the turn is idle. `chain` ends in the parent."""
        context, parent, self._chain = self._context, self.parent, chain
        held_s = context.get_time() - self.received_at
        if context.manifest.serial > parent.manifest_serial:
            self._outcome = Outcome(Kind.MEMBERSHIP)
        elif context.is_draining or context.upgrades.should_retire:
            self._outcome = Outcome(Kind.SKIP)
        elif rollback := self._publisher.get_pending_rollback(parent):
            self._start_rollback(rollback)
            if self.is_idle and self._builder.needs_other_acceptors(chain):
                self._outcome = Outcome(Kind.MEMBERSHIP)
        elif self._publisher.is_walk_idle(parent):
            self._choose_idle_work(chain)
        elif (
            context.disk.is_hung
            or context.visit_backoff.is_excluded_for_fault
            or not (context.host.trainer.is_ready() or self._lookahead.has_result)
        ):
            self._outcome = Outcome(Kind.SKIP)
        elif self._pacer.compute_wait_s(chain, held_s) > 0:
            self._choose_idle_work(chain, pacing.is_keepalive_due(parent, held_s))
        elif self._schedule.has_lookahead:
            self._poll_early_visit(chain)
        else:
            self.delays.record_wait(chain.anchor.weights_hash == parent.weights_hash)
            if base := self._get_parent_weights():
                self._start_visit(base)

    def enforce_deadline(self) -> None:
        """Fail a visit whose trainer neither finishes it nor reports its deadline.

        A hung disk ends the visit at once, because a private result waits for the budget files.
        """
        margin_s = HELD_VISIT_MARGIN_S + min(self.delays.excused_s, timeouts.VISIT_MARGIN_S)
        if self._job is not None and self._context.disk.is_hung:
            self.skip_visit()
        elif self._job is not None and is_overdue(self._context, self._job_started_at, margin_s):
            self._cancel_job()
            self._finish_job(None, WorkerError(OVERDUE_MESSAGE))

    def skip_visit(self) -> None:
        """Abandon a running visit."""
        if self._is_working and self._outcome is None:
            self._cancel_job()
            self._outcome = Outcome(Kind.SKIP)

    def log_early_visit(self) -> None:
        """Call this in each poll, but after sending a token that is ready."""
        if self._early_turn.has_visit and not self._is_visit_logged:
            self._log_visit()

    def end(self) -> None:
        self._is_ended = True
        self._cancel_job()

    def create_handoff(self, chain: Chain) -> Handoff | None:
        """Return the child once the work is done and some site can take the token."""
        context, outcome = self._context, self._outcome
        if outcome is None:
            return None
        # The holder keeps its turn after an order.
        ends_turn = outcome.kind in (Kind.SKIP, Kind.PASS, Kind.UPDATE)
        walk = self._plan_walk() if ends_turn else self.walk
        if walk is None or (outcome.kind is Kind.SKIP and walk.route[0] == context.site):
            if outcome.kind is Kind.SKIP or (outcome.kind is Kind.PASS and walk is None):
                self._outcome, self._is_working = None, False
            return None
        if outcome.visit is not None:
            walk = pacing.count_visit(
                context, walk, chain.tail.update_count, outcome.visit.step_count
            )
            walk = add_steps(walk, context.site, outcome.visit.step_count)
            walk = self._meter.record_agreement(walk)
        if ends_turn:
            walk = self._record_times(walk, outcome)
        # The token moves in bursts under lookahead, whose gaps a moving average takes for stalls.
        interval_s = self._schedule.interval_s if self._schedule.has_lookahead else 0.0
        entry = self._builder.create_entry(
            chain, outcome.kind, walk, outcome.update, outcome.visit, outcome.rollback, interval_s
        )
        if outcome.kind is Kind.PASS:
            self._lookahead.record_pass(entry.record)
        elif outcome.visit is not None and outcome.visit.ancestor is not None:
            self._lookahead.release_visit(entry.record)
        return Handoff(entry, walk.route, outcome.update)

    def _choose_idle_work(self, chain: Chain, is_record_due: bool = False) -> None:
        if is_record_due or self._builder.has_pending_change(chain):
            self._outcome = Outcome(Kind.MEMBERSHIP)

    def _record_times(self, walk: WalkState, outcome: Outcome) -> WalkState:
        site, parent = self._context.site, self.parent
        now_ms = parent.walk_time_ms + round(1000 * (self._context.get_time() - self._parent_time))
        walk = remove_paid_penalties(walk, now_ms)
        # Without a sweep, neighboring hung sites would pass the token among themselves.
        is_sweep = self._context.manifest.walk.policy == "sweep"
        has_failed = is_sweep and outcome.kind is Kind.SKIP
        walk = self.delays.charge_delays(walk, now_ms, has_failed)
        if outcome.turnaround_s is None:
            return walk
        turnaround_ms = math.ceil(1000 * outcome.turnaround_s)
        if outcome.kind is Kind.UPDATE:
            return record_turnaround(walk, site, turnaround_ms, parent.update_count)
        if outcome.kind is Kind.PASS:
            walk = self._early_turn.record_pass(walk)
        return record_missed_turn(walk, site, turnaround_ms)

    def _get_parent_weights(self) -> CachedWeights | None:
        """Return the weights once they have arrived. Fail if they stop coming."""
        context, parent = self._context, self.parent
        entry = self._weights.require_tail("token", self._chain, TOKEN_PRIORITY)
        self._requested_at = requested_at = min(self._requested_at, context.get_time())
        if entry is None:
            transfer_s = self._weights.get_stall_timeout_s()
            timeout_s = 3 * transfer_s
            if parent.author not in context.topology.get_view().reachable:
                timeout_s = timeouts.STOPPED_AUTHOR_TIMEOUT_S
            progress_at = max(requested_at, self._weights.get_progress_time())
            # Bytes that keep arriving and never amount to the weights must not hold the token.
            max_wait_s = timeouts.MAX_WAIT_TRANSFER_COUNT * transfer_s
            if context.get_time() - min(progress_at, requested_at + max_wait_s) > timeout_s:
                self.failure = MISSING_WEIGHTS_MESSAGE
        return entry

    def _start_visit(self, base: CachedWeights) -> None:
        context, job = self._context, self._create_job(base)
        self._visit_settings = context.manifest.training
        position = get_data_position(self.walk, context.site)
        check = partial(check_result, context.manifest, self.parent.update_count, 0)
        context.host.trainer.start_visit(
            context.manifest,
            base.weights,
            self.parent.update_count,
            position,
            lambda result: job.finish(check(result)),
            job.send_deltas,
        )
        context.host.clock.call_later(PLANNING_DELAY_S, self._plan_handoff)
        self._log_visit()

    def _poll_early_visit(self, chain: Chain) -> None:
        if not is_linear_hash(get_linear_hash(self.parent)):
            self._weights.require_tail("token", chain, TOKEN_PRIORITY)
        self._outcome = self._early_turn.choose_outcome(chain)
        self.walk = self._early_turn.walk

    def _create_job(self, base: CachedWeights) -> UpdateJob:
        self._is_working, self._job_started_at = True, self._context.get_time()
        self._job = UpdateJob(self._sender, base.weights, self._plan_route, self._report_job)
        return self._job

    def _cancel_job(self) -> None:
        if self._job is not None:
            self._job.cancel()
        self._job = None

    def _finish_job(
        self, trained: TrainedUpdate | None, result: CachedWeights | ParallaxError
    ) -> None:
        self._job, duration_s = None, self._context.get_time() - self._job_started_at
        if isinstance(result, ParallaxError):
            self.delays.record_visit(duration_s, 0)
            self._outcome = report_failure(self._context, self.parent, result)
        else:
            assert trained is not None
            self.delays.record_visit(duration_s, trained.visit.train_s)
            self._meter.measure_update(trained.update)
            self._outcome = report_update(self._context, trained.visit, result, duration_s)

    def _report_job(
        self, trained: TrainedUpdate | None, result: CachedWeights | ParallaxError
    ) -> None:
        self._finish_job(trained, result)
        self._on_outcome()

    def _log_visit(self) -> None:
        context, self._is_visit_logged = self._context, True
        trainable = context.topology.get_view().trainable
        upcoming = (site for site in self.walk.route[1:] if site in trainable)
        context.log_event(
            events.VisitStarted(
                slot=self.parent.slot + 1,
                epoch=self.parent.epoch,
                receiver=context.get_site_id(next(upcoming, context.site)),
                wait_s=round(context.get_time() - self.received_at, 4),
            )
        )

    def _start_rollback(self, rollback: Rollback) -> None:
        target = self._publisher.archive.require_target(rollback.version)
        if target is None:
            self._wait_for_version(rollback)
            return
        if (base := self._get_parent_weights()) is None:
            return
        self._replace_weights(target.weights, base, Outcome(Kind.ROLLBACK, rollback=rollback))

    def _wait_for_version(self, rollback: Rollback) -> None:
        """Leave the order to the next holder if a neighbor's copy does not arrive."""
        now = self._context.get_time()
        if not self._publisher.archive.is_available(rollback.version):
            self._version_available_at = now
        timeout_s = timeouts.MAX_WAIT_TRANSFER_COUNT * self._weights.get_stall_timeout_s()
        if now - self._version_available_at > timeout_s:
            self._outcome = Outcome(Kind.SKIP)
            self._has_version_timed_out, self._planned_view = True, None

    def _replace_weights(self, weights: Weights, base: CachedWeights, outcome: Outcome) -> None:
        """End with `outcome` once `weights` are encoded as its diff."""

        def finish_encoding(diff: bytes | ParallaxError) -> None:
            if isinstance(diff, ParallaxError):
                self._outcome = Outcome(Kind.SKIP)
            else:
                outcome.update = CachedWeights(weights, self.parent.weights_hash, diff)
                self._outcome = outcome
            self._context.request_poll()

        self._is_working = True
        self._context.host.run_compute(
            partial(encode_weights, weights, base.weights), finish_encoding
        )

    def _plan_handoff(self) -> None:
        if not self._is_ended and (route := self._plan_route()):
            self._sender.plan_handoff(route)
            self._meter.start_decoding()

    def _plan_route(self) -> tuple[int, ...]:
        return walk.route if (walk := self._plan_walk()) else ()

    def _choose_idle_holder(self, view: NetworkView) -> frozenset[int]:
        """Return at most one site, which keeps the token while no site can train."""
        site, candidates = self._context.site, view.durable & self._members
        if self._has_version_timed_out:
            # In cyclic order, the token reaches every site that could carry out the rollback.
            return frozenset([min(candidates | {site}, key=lambda item: (item <= site, item))])
        if not self._context.is_draining:
            return frozenset([site])
        # An acceptor has the weights already.
        acceptors = candidates & {voter.site for voter in self.parent.child_acceptors}
        return frozenset(sorted(acceptors or candidates)[:1])

    def _plan_walk(self) -> WalkState | None:
        """Return the walk after this turn. It is planned once for each view of the network."""
        context = self._context
        view = context.topology.get_view()
        if self._planned_view is not view:
            self._planned_view = view
            if view.members is not self._members:
                view = dataclasses.replace(view, trainable=view.trainable & self._members)
            is_only_trainer = view.trainable == {context.site}
            if not view.trainable or (is_only_trainer and self._has_version_timed_out):
                view = dataclasses.replace(view, trainable=self._choose_idle_holder(view))
            self._planned_walk = self._schedule.plan_walk(self.walk, view, ends_turn=True)
        return self._planned_walk

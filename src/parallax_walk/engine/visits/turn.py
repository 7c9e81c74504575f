"""What the holder does with one token: train a visit, carry out an order, or skip."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.update import Update
from parallax_walk.config.manifest import Rollback
from parallax_walk.engine import events, timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.visits.lookahead import Lookahead
from parallax_walk.engine.visits.record_builder import RecordBuilder
from parallax_walk.engine.visits.region_mixing import AgreementMeter, plan_run_limits
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Entry, Kind, Visit
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.policies import advance_walk
from parallax_walk.walk.state import WalkState, add_steps, decode_walk_state, get_data_position
from parallax_walk.walk.view import NetworkView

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
class Handoff:
    entry: Entry
    route: tuple[int, ...]
    update: CachedWeights | None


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
        entry: Entry,
        on_outcome: Callable[[], None],
    ) -> None:
        self._context = context
        self._weights = weights
        self._sender = sender
        self._publisher = publisher
        self._lookahead = lookahead
        self._builder = RecordBuilder(context, publisher)
        self._on_outcome = on_outcome
        self.parent = entry.record
        self.walk = decode_walk_state(entry.walk_state)
        self.received_at = context.get_time()
        # Set when the turn cannot produce a child, so that the holder must resign.
        self.failure: str | None = None
        self.is_ended = False
        self._is_working = self._has_early_result = False
        self._outcome: Outcome | None = None
        self._push: UpdatePush | None = None
        self._meter: AgreementMeter | None = None
        self._planned_view: NetworkView | None = None
        self._planned_walk: WalkState | None = None

    @property
    def is_idle(self) -> bool:
        return self._outcome is None and not self._is_working

    @property
    def is_sending_early_update(self) -> bool:
        return self._has_early_result and self._is_working and self._outcome is None

    def choose_work(self, chain: Chain) -> None:
        """Start what is due, while the turn is idle. `chain` ends in the parent."""
        context, parent = self._context, self.parent
        if context.is_draining:
            self._outcome = Outcome(Kind.SKIP)
        elif context.manifest.serial > parent.manifest_serial:
            self._outcome = Outcome(Kind.MEMBERSHIP)
        elif rollback := self._publisher.get_pending_rollback(parent):
            self._start_rollback(rollback)
        elif self._publisher.is_walk_idle(parent):
            if self._builder.has_pending_change(chain, self.received_at):
                self._outcome = Outcome(Kind.MEMBERSHIP)
        elif not context.host.trainer.is_ready():
            self._outcome = Outcome(Kind.SKIP)
        elif base := self._get_parent_weights():
            self._start_visit(base)

    def skip_visit(self) -> None:
        """Abandon a running visit."""
        if self._is_working and self._outcome is None:
            self._outcome = Outcome(Kind.SKIP)

    def create_handoff(self, chain: Chain) -> Handoff | None:
        """Return the child once the work is done and some site can take the token."""
        context, outcome = self._context, self._outcome
        if outcome is None:
            return None
        # The holder keeps its turn after an order, and after an update that no site can follow.
        ends_turn = outcome.kind is Kind.SKIP or (
            outcome.kind is Kind.UPDATE and bool(context.topology.get_view().trainable)
        )
        walk = self._plan_walk() if ends_turn else self.walk
        if walk is None or (outcome.kind is Kind.SKIP and walk.route[0] == context.site):
            if outcome.kind is Kind.SKIP:
                self._outcome, self._is_working = None, False
            return None
        if outcome.visit is not None:
            assert self._meter is not None
            walk = add_steps(walk, context.site, outcome.visit.step_count)
            walk = self._meter.record_agreement(walk)
        entry = self._builder.create_entry(
            chain,
            outcome.kind,
            walk,
            self.received_at,
            outcome.update,
            outcome.visit,
            outcome.rollback,
        )
        return Handoff(entry, walk.route, outcome.update)

    def _get_parent_weights(self) -> CachedWeights | None:
        """Return the weights once the follower has obtained them. Fail if they stop coming."""
        context, parent = self._context, self.parent
        entry = self._weights.get(parent.weights_hash)
        if entry is None:
            transfer_s = self._weights.get_stall_timeout_s()
            timeout_s = 3 * transfer_s
            if parent.author not in context.topology.get_view().reachable:
                timeout_s = timeouts.STOPPED_AUTHOR_TIMEOUT_S
            progress_at = max(self.received_at, self._weights.get_progress_time())
            # Bytes that keep arriving and never amount to the weights must not hold the token.
            max_wait_s = timeouts.MAX_WAIT_TRANSFER_COUNT * transfer_s
            if context.get_time() - min(progress_at, self.received_at + max_wait_s) > timeout_s:
                self.failure = "the weights did not arrive"
        return entry

    def _start_visit(self, base: CachedWeights) -> None:
        context, parent = self._context, self.parent
        self._meter = meter = AgreementMeter(context, parent, base.diff)

        def get_push(update: Update) -> UpdatePush:
            if self._push is None:
                route = walk.route if (walk := self._plan_walk()) else ()
                self._push = self._sender.start_push(base.weights, update, route)
            return self._push

        def send_deltas(update: Update, ready_count: int) -> None:
            if not self.is_ended and self._outcome is None:
                get_push(update).send_deltas(ready_count)

        def finish_visit(result: TrainedUpdate | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                finish_update(None, result)
            elif not self.is_ended and self._outcome is None:
                meter.measure_update(result.update)
                get_push(result.update).finish(partial(finish_update, result.visit))

        def finish_update(visit: Visit | None, result: CachedWeights | ParallaxError) -> None:
            if self.is_ended or self._outcome is not None:
                return
            if isinstance(result, ParallaxError):
                context.log_event(events.VisitFailed(slot=parent.slot + 1, cause=str(result)))
                context.visit_backoff.record_failure(context.get_time() - self.received_at)
                self._outcome = Outcome(Kind.SKIP)
            else:
                context.visit_backoff.record_success()
                self._outcome = Outcome(Kind.UPDATE, result, visit)
            self._on_outcome()

        def plan_handoff() -> None:
            if not self.is_ended and (walk := self._plan_walk()):
                self._sender.plan_handoff(walk.route)
                meter.start_decoding()

        self._is_working, self._push, self._has_early_result = True, None, False
        has_result = self._lookahead.has_result
        if self._lookahead.take_visit(parent, base.weights, self.walk, finish_visit):
            self._has_early_result = has_result
        else:
            position = get_data_position(self.walk, context.site)
            context.host.trainer.start_visit(
                context.manifest, base.weights, parent.step, position, finish_visit, send_deltas
            )
        if not self._has_early_result:
            context.host.clock.call_later(PLANNING_DELAY_S, plan_handoff)
        trainable = context.topology.get_view().trainable
        receiver = next((site for site in self.walk.route[1:] if site in trainable), context.site)
        context.log_event(
            events.VisitStarted(
                slot=parent.slot + 1,
                epoch=parent.epoch,
                receiver=context.get_site_id(receiver),
                wait_s=round(context.get_time() - self.received_at, 4),
            )
        )

    def _start_rollback(self, rollback: Rollback) -> None:
        target = self._publisher.archive.require_weights(rollback.version)
        if target is None or (base := self._get_parent_weights()) is None:
            return

        def finish_encoding(diff: bytes | ParallaxError) -> None:
            if isinstance(diff, ParallaxError):
                self._outcome = Outcome(Kind.SKIP)
            else:
                update = CachedWeights(target.weights, self.parent.weights_hash, diff)
                self._outcome = Outcome(Kind.ROLLBACK, update, rollback=rollback)
            self._context.request_poll()

        self._is_working = True
        self._context.host.run_compute(
            lambda: encode_weights(target.weights, base.weights), finish_encoding
        )

    def _plan_walk(self) -> WalkState | None:
        context, parent = self._context, self.parent
        view = context.topology.get_view()
        if self._planned_view is not view:
            self._planned_view = view
            policy = context.manifest.walk.policy
            depth = context.manifest.training.get_lookahead_depth(parent.step)
            limits = plan_run_limits(context.manifest, view.regions, self.walk, parent.step)
            self._planned_walk = advance_walk(
                self.walk, view, context.site, policy, parent.diff_size, parent.hash, depth, limits
            )
        return self._planned_walk

"""Training on an ancestor of the token while this site waits for it. See docs/lookahead.md."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import msgspec

from parallax_walk.adapter.delay_correction import correct_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Ancestor, Record
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.state import WalkState, decode_walk_state, get_data_position

# A result is dropped this many visit deadlines after its start, so that a stalled walk does not
# later release an update from notes that have been removed since.
LIFETIME_DEADLINE_COUNT = 3
# The newest records among which a site that lags behind the diffs selects its ancestor.
RECENT_RECORD_COUNT = 8

VisitCallback = Callable[[TrainedUpdate | ParallaxError], None]


@dataclass(slots=True)
class EarlyVisit:
    ancestor: Record
    weights: Weights
    max_age: int
    manifest_serial: int
    data_position: int
    expires_at: float
    is_ancestor_committed: bool = False
    result: TrainedUpdate | ParallaxError | None = None
    # Set by the turn that takes this visit while it is running.
    callback: VisitCallback | None = None


def is_in_same_line(ancestor: Record, record: Record) -> bool:
    """Return True if `record` descends from `ancestor` with no election between them.

    Each token has one child, so the records that follow one election form a single line.
    """
    return (
        ancestor.slot <= record.slot
        and ancestor.generation == record.generation
        and ancestor.election_slot == record.election_slot
        and ancestor.election_id == record.election_id
    )


def is_discarded(visit: EarlyVisit, tail: Record) -> bool:
    """Return False only if the weights of `tail` result from updates to the visit's ancestor."""
    ancestor = visit.ancestor
    if (ancestor.generation, ancestor.rollback_serial) != (tail.generation, tail.rollback_serial):
        return True
    return not (visit.is_ancestor_committed or is_in_same_line(ancestor, tail))


def is_too_old(visit: EarlyVisit, tail: Record) -> bool:
    return tail.step - visit.ancestor.step > visit.max_age


class Lookahead:
    """Has at most one early visit, and gives it to at most one turn."""

    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, publisher: Publisher
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._publisher = publisher
        self._visit: EarlyVisit | None = None
        self._recent_records: deque[Record] = deque(maxlen=RECENT_RECORD_COUNT)
        # A private visit spends budget, so a walk that makes no progress gets only one.
        self._started_at_step: int | None = None
        self._train_s = 0.0

    @property
    def has_result(self) -> bool:
        return self._visit is not None and self._visit.result is not None

    def poll(self) -> None:
        context, entry = self._context, self._replica.latest.chain.entries[-1]
        if self._visit is None and not context.manifest.training.lookahead_depth:
            return
        tail, walk = entry.record, decode_walk_state(entry.walk_state)
        self._drop_unusable_visit(tail, walk)
        if self._visit is not None or context.site not in walk.route:
            return
        if tail not in self._recent_records:
            self._recent_records.appendleft(tail)
        distance = walk.route.index(context.site)
        age_limit = self._get_start_distance(tail)
        if 0 < distance <= age_limit and self._may_start_visit(tail):
            if 2 * distance <= age_limit:
                # The newest weights are late, and older ones are better than no early visit.
                age_limit = context.manifest.training.get_max_age(tail.step)
            self._start_visit(tail, walk, distance, age_limit)

    def take_visit(
        self, parent: Record, weights: Weights, walk: WalkState, callback: VisitCallback
    ) -> bool:
        """Pass the result of an early visit to `callback`, or return False if none is usable."""
        self._drop_unusable_visit(parent, walk)
        visit = self._visit
        if visit is None:
            return False
        self._set_visit(None)
        is_private = self._context.manifest.training.privacy.enabled

        def deliver_result(result: TrainedUpdate | ParallaxError) -> None:
            if is_private and isinstance(result, TrainedUpdate):
                update = correct_update(result.update, visit.weights, weights)
                result = result._replace(update=update)
            callback(result)

        if visit.result is None:
            visit.callback = deliver_result
        else:
            self._context.host.clock.call_later(0, partial(deliver_result, visit.result))
        return True

    def _get_start_distance(self, tail: Record) -> int:
        """A site that is slower than most starts earlier in proportion."""
        training = self._context.manifest.training
        slowdown = 1000 * self._train_s / (tail.typical_visit_ms or math.inf)
        depth = training.get_lookahead_depth(tail.step)
        return min(depth * max(1, round(slowdown)), training.get_max_age(tail.step))

    def _may_start_visit(self, tail: Record) -> bool:
        context = self._context
        return (
            tail.step != self._started_at_step
            and context.host.trainer.is_ready()
            and not context.is_draining
            and not self._publisher.is_walk_idle(tail)
            and self._publisher.get_pending_rollback(tail) is None
        )

    def _start_visit(self, tail: Record, walk: WalkState, distance: int, age_limit: int) -> None:
        manifest = self._context.manifest
        for record in self._recent_records:
            # Each site before this one adds at most one update.
            max_age = tail.step - record.step + distance
            if (
                max_age <= age_limit
                and is_in_same_line(record, tail)
                and record.rollback_serial == tail.rollback_serial
                and (entry := self._weights.get(record.weights_hash))
            ):
                lifetime_s = LIFETIME_DEADLINE_COUNT * manifest.walk.visit_deadline_s
                position = get_data_position(walk, self._context.site)
                expires_at = self._context.get_time() + lifetime_s
                self._started_at_step = tail.step
                self._run_visit(
                    EarlyVisit(
                        record, entry.weights, max_age, manifest.serial, position, expires_at
                    )
                )
                return

    def _run_visit(self, visit: EarlyVisit) -> None:
        context, record = self._context, visit.ancestor

        def finish_visit(result: TrainedUpdate | ParallaxError) -> None:
            if isinstance(result, TrainedUpdate):
                self._train_s = result.visit.train_s
                ancestor = Ancestor(record.step, record.weights_hash, visit.max_age)
                result = TrainedUpdate(
                    replace(result.update, deltas=result.update.deltas.copy()),
                    msgspec.structs.replace(result.visit, ancestor=ancestor),
                )
            visit.result = result
            if visit.callback is not None:
                visit.callback(result)

        self._set_visit(visit)
        context.host.trainer.start_visit(
            context.manifest,
            visit.weights,
            record.step + visit.max_age,
            visit.data_position,
            finish_visit,
            age=visit.max_age,
        )
        context.log_event(events.EarlyVisitStarted(step=record.step, max_age=visit.max_age))

    def _drop_unusable_visit(self, tail: Record, walk: WalkState) -> None:
        context, visit = self._context, self._visit
        if visit is None:
            return
        visit.is_ancestor_committed |= is_in_same_line(visit.ancestor, self._replica.anchor)
        if is_discarded(visit, tail):
            cause = "the ancestor was discarded"
        elif is_too_old(visit, tail):
            cause = "the ancestor is too old"
        elif visit.data_position != get_data_position(walk, context.site):
            cause = "the data position changed"
        elif visit.manifest_serial != context.manifest.serial:
            cause = "the manifest changed"
        elif context.get_time() > visit.expires_at:
            cause, self._started_at_step = "the token did not arrive", tail.step
        else:
            return
        self._set_visit(None)
        context.log_event(events.EarlyVisitDropped(step=visit.ancestor.step, cause=cause))

    def _set_visit(self, visit: EarlyVisit | None) -> None:
        self._visit, self._context.has_early_visit = visit, visit is not None

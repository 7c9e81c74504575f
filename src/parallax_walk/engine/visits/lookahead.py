"""Training on an ancestor of the token while this site waits for it. See docs/lookahead.md."""

from dataclasses import replace
from functools import partial

import msgspec

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.pacing import get_pace
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits.early_update import EarlyUpdate, encode_early_update
from parallax_walk.engine.visits.early_visit import EarlyVisit, is_in_same_line
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.visits.ready_sites import ReadySites
from parallax_walk.engine.visits.update_job import check_result
from parallax_walk.engine.weights.recipients import FollowerPolicy
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import MachineFaultError, ParallaxError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Ancestor, Record
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.readiness import get_overtaken_count
from parallax_walk.walk.state import WalkState, decode_walk_state, get_data_position

# A result is dropped this many visit deadlines after its start, so that a stalled walk does not
# later release an update from notes that have been amended since.
LIFETIME_DEADLINE_COUNT = 3
# The duration of a visit with its loading and rounding, divided by that of its passes.
TYPICAL_VISIT_FACTOR = 1.1


class Lookahead:
    """Has at most one early visit, and gives it to at most one turn."""

    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        weights: WeightStore,
        publisher: Publisher,
        sender: HandoffSender,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._publisher = publisher
        self._sender = sender
        self.ready_sites = ReadySites(context)
        self._visit: EarlyVisit | None = None
        # The visit whose record is not known to be committed, and the parent of that record.
        self._proposed: tuple[EarlyVisit, Record] | None = None
        # The candidates for an ancestor, by the hash of their weights.
        self._recent_records: dict[bytes, Record] = {}
        # A private visit spends budget, so a walk that makes no progress gets only one.
        self._started_at_step: int | None = None
        self._last_visit_s = 0.0

    @property
    def has_result(self) -> bool:
        return self._visit is not None and self._visit.result is not None

    def poll(self) -> None:
        context, chain = self._context, self._replica.latest.chain
        if self._visit is None and not context.manifest.training.lookahead_depth:
            return
        walk = decode_walk_state(chain.entries[-1].walk_state)
        self._drop_unusable_visit(chain, walk)
        if self.has_result:
            self.ready_sites.announce_result(walk)
        elif context.site not in walk.route:
            self._recent_records.clear()
        elif self._visit is None:
            self._remember_records(chain)
            distance = walk.route.index(context.site)
            max_distance = get_pace(context, chain.entries[-1]).limit_depth(distance)
            if 0 < distance <= max_distance and self._may_start_visit(chain.tail):
                self._start_visit(chain.tail, walk, distance)

    def require_visit(self, chain: Chain, walk: WalkState) -> EarlyVisit | None:
        """Return the holder's visit, which starts now if need be, or None if it cannot."""
        self._drop_unusable_visit(chain, walk)
        if self._visit is None and self._context.host.trainer.is_ready():
            self._remember_records(chain)
            self._start_visit(chain.tail, walk, 0)
        return self._visit

    def release_visit(self) -> None:
        """Call this when a turn has taken the result."""
        visit = self._visit
        # A result that is discarded twice may be the cause of it.
        if visit is not None and isinstance(visit.result, EarlyUpdate) and not visit.was_proposed:
            visit.was_proposed = True
            self._proposed = visit, self._replica.latest.chain.tail
        self._set_visit(None)

    def estimate_remaining_s(self, visit: EarlyVisit) -> float:
        """Assume that `visit` takes as long as this site's previous one, or as a typical one."""
        typical_s = TYPICAL_VISIT_FACTOR * self._replica.latest.chain.tail.typical_visit_ms / 1000
        return visit.started_at + (self._last_visit_s or typical_s) - self._context.get_time()

    def _remember_records(self, chain: Chain) -> None:
        records = self._recent_records
        records.update((entry.record.weights_hash, entry.record) for entry in chain.entries)
        max_age = self._context.manifest.training.get_max_age(chain.tail.update_count)
        while len(records) > max_age + len(chain.entries):
            del records[next(iter(records))]

    def _may_start_visit(self, tail: Record) -> bool:
        context = self._context
        return (
            tail.step != self._started_at_step
            # A restored site would spend budget at an old data position, and so use up the
            # declaration that should account for its lost steps.
            and self._replica.has_rejoined
            and context.host.trainer.is_ready()
            and not context.is_draining
            and not context.visit_backoff.is_excluded_for_fault
            and context.manifest.serial == tail.manifest_serial
            and not self._publisher.is_walk_idle(tail)
            and self._publisher.get_pending_rollback(tail) is None
        )

    def _start_visit(self, tail: Record, walk: WalkState, distance: int) -> None:
        """Start on the newest weights at hand, unless waiting gives an age within the depth."""
        context, manifest = self._context, self._context.manifest
        depth = manifest.training.get_lookahead_depth(tail.update_count)
        policy = FollowerPolicy(context, self._replica.latest.chain)
        start_age = policy.get_start_index(context.site)
        if distance > start_age or (record := self._find_ancestor(tail)) is None:
            return
        # Each site before this one adds at most one update.
        max_age = tail.step - record.step + distance
        # The weights of a late site, or of one on a slow link, may never catch up with the token.
        can_wait = not get_overtaken_count(walk, context.site) and policy.can_follow(context.site)
        if can_wait and max_age > start_age:
            return
        if distance == 0 and not get_overtaken_count(walk, context.site):
            # A holder that yields lets the late sites go first.
            max_age += min(depth, len(walk.late_sites))
        if max_age > manifest.training.get_max_start_age(tail.update_count):
            return
        entry = self._weights.get(record.weights_hash)
        assert entry is not None
        position, now = get_data_position(walk, context.site), context.get_time()
        visit = EarlyVisit(record, max_age, manifest.serial, position, now)
        self._started_at_step = tail.step
        self._set_visit(visit)
        # `start_visit` resets `has_removed_notes`, which then no longer covers an earlier result.
        self._proposed = None
        step = record.update_count + max_age
        context.host.trainer.start_visit(
            manifest,
            entry.weights,
            step,
            position,
            lambda result: self._finish_visit(visit, check_result(manifest, step, max_age, result)),
            age=max_age,
        )
        context.log_event(events.EarlyVisitStarted(step=record.step, max_age=max_age))
        # The paths that this finds are cached, so the turn need not search for them.
        self._sender.plan_handoff(walk.route[distance + 1 :])

    def _find_ancestor(self, tail: Record) -> Record | None:
        """Return the newest ancestor of `tail`, itself included, whose weights are in memory."""
        records = (
            record
            for record in self._recent_records.values()
            if is_in_same_line(record, tail)
            and record.rollback_serial == tail.rollback_serial
            and self._weights.get(record.weights_hash)
        )
        return max(records, key=lambda record: record.slot, default=None)

    def _finish_visit(self, visit: EarlyVisit, result: TrainedUpdate | ParallaxError) -> None:
        if isinstance(result, MachineFaultError):
            self._context.log_event(events.VisitFailed(visit.ancestor.slot + 1, str(result)))
            self._context.visit_backoff.record_fault(str(result))
        if isinstance(result, ParallaxError):
            self._store_result(visit, result)
            return
        self._last_visit_s = self._context.get_time() - visit.started_at
        ancestor = Ancestor(visit.ancestor.step, visit.ancestor.weights_hash, visit.max_age)
        # The deltas are in memory that the trainer reuses.
        update = replace(result.update, deltas=result.update.deltas.copy())
        details = msgspec.structs.replace(result.visit, ancestor=ancestor)
        count = self._context.manifest.model.parameter_count
        self._context.host.run_compute(
            partial(encode_early_update, update, details, count), partial(self._store_result, visit)
        )

    def _store_result(self, visit: EarlyVisit, result: EarlyUpdate | ParallaxError) -> None:
        visit.result = result
        self._context.request_poll()

    def _restore_proposed_visit(self, chain: Chain, walk: WalkState) -> None:
        """Use a result again if an election has discarded its record, since it is paid for."""
        if self._proposed is None:
            return
        (visit, parent), site = self._proposed, self._context.site
        visit.observe_chain(chain)
        committed_walk = decode_walk_state(chain.entries[0].walk_state)
        if get_data_position(committed_walk, site) != visit.data_position:
            self._proposed = None
        elif get_data_position(walk, site) == visit.data_position and not is_in_same_line(
            parent, chain.tail
        ):
            self._proposed = None
            self._set_visit(visit)

    def _drop_unusable_visit(self, chain: Chain, walk: WalkState) -> None:
        self._restore_proposed_visit(chain, walk)
        context, visit, tail = self._context, self._visit, chain.tail
        if visit is None:
            return
        visit.observe_chain(chain)
        lifetime_s = LIFETIME_DEADLINE_COUNT * context.manifest.walk.visit_deadline_s
        if visit.is_discarded(tail):
            cause = "the ancestor was discarded"
        elif visit.is_too_old(tail, get_overtaken_count(walk, context.site)):
            cause = "the ancestor is too old"
        elif visit.data_position != get_data_position(walk, context.site):
            cause = "the data position changed"
        elif visit.manifest_serial != context.manifest.serial:
            cause = "the manifest changed"
        elif context.visit_backoff.is_excluded_for_fault:
            cause = "the machine is faulty"
        elif context.host.trainer.has_removed_notes():
            cause = "notes were removed"
        elif context.get_time() > visit.started_at + lifetime_s:
            cause, self._started_at_step = "the token did not arrive", tail.step
        else:
            return
        self._set_visit(None)
        context.log_event(events.EarlyVisitDropped(step=visit.ancestor.step, cause=cause))

    def _set_visit(self, visit: EarlyVisit | None) -> None:
        self._visit, self._context.has_early_visit = visit, visit is not None

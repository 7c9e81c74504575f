"""Training on an ancestor of the token while this site waits for it. See docs/lookahead.md."""

import math
from dataclasses import replace
from functools import partial

import msgspec

from parallax_walk.engine import events
from parallax_walk.engine.checkpoints.cohorts import is_start_near
from parallax_walk.engine.checkpoints.start_weights import StartWeights
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.staging import DiffStager
from parallax_walk.engine.pacing import KEEPALIVE_INTERVAL_S
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits.early_update import EarlyUpdate, encode_early_update
from parallax_walk.engine.visits.early_visit import EarlyVisit, restore_early_visit
from parallax_walk.engine.visits.ready_notices import ReadyNotices
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.visits.update_job import check_result
from parallax_walk.errors import MachineFaultError, ParallaxError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Ancestor, Entry, Record
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.update import TrainedUpdate
from parallax_walk.walk.bounds import get_max_delay_updates
from parallax_walk.walk.state import ROUTE_LENGTH, get_data_position

# The walk counts as stalled once the token has stood still for this many visit deadlines. A visit
# that no budget has paid for is then dropped, and any data command drops the others.
LIFETIME_DEADLINE_COUNT = 3
# A finished visit that has missed this many turns is reported once.
REPORTED_PASS_COUNT = 4
UNSTAGED_MESSAGE = (
    f"the update has reached no quorum of acceptors in {REPORTED_PASS_COUNT} turns, and is still "
    "being sent; check that this site's links reach their declared mbit_s and uplink_mbit_s"
)


class Lookahead:
    """Has at most one early visit, and gives it to at most one turn."""

    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        weights: StartWeights,
        stager: DiffStager,
        publisher: Publisher,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self.stager = stager
        self._publisher = publisher
        self.notices = ReadyNotices(context, replica)
        self._visit: EarlyVisit | None = None
        # The visit whose record is not known to be committed, and that record.
        self._proposed: tuple[EarlyVisit, Record] | None = None
        self._schedule: Schedule | None = None
        self._prepared_key: object = None
        # A private visit spends budget, so a walk that makes no progress gets only one.
        self._started_at_step: int | None = None
        # Since when the site has been able to start its next visit, and so to wait for weights.
        self.idle_since = math.inf
        # Since when the site has been trainable without a break.
        self._available_since = math.inf
        # The passes since this site's last turn that ended otherwise.
        self.pass_count = 0
        self.updates_since_pass = math.inf
        # Whether a removal of notes has ended a visit since a turn last took a result.
        self.has_discarded_visit = False

    @property
    def has_result(self) -> bool:
        return self._visit is not None and self._visit.result is not None

    def has_short_notice(self, schedule: Schedule, needed_at: float) -> bool:
        """Return whether this site has joined a running walk too late for a result at that time."""
        is_recent = needed_at - self._available_since < schedule.turnaround_s
        return is_recent and not self.pass_count and schedule.record.update_count > schedule.depth

    def get_schedule(self, entry: Entry) -> Schedule:
        if self._schedule is None or not self._schedule.is_current(entry.record):
            self._schedule = Schedule(self._context, entry)
        return self._schedule

    def poll(self) -> None:
        context, chain = self._context, self._replica.latest.chain
        if (
            not self._replica.has_rejoined
            or context.site not in context.topology.get_view().trainable
        ):
            self._available_since = math.inf
        elif self._available_since == math.inf:
            self._available_since = context.get_time()
        if self.notices.has_undelivered:
            self.notices.forward_notices(self.get_schedule(chain.entries[-1]))
        if self._visit is None and not self._has_lookahead(chain.tail):
            self._proposed, self.idle_since = None, math.inf
            return
        if chain.tail.next_holder == context.holder:
            # No turn takes the visit then, and the only ready site would keep it forever.
            if not self._has_lookahead(chain.tail):
                schedule = self.get_schedule(chain.entries[-1])
                self._drop_unusable_visit(chain, schedule, is_holder=True)
            return
        if not (self._replica.has_rejoined or self._visit or self._proposed):
            # The view changes with each site that starts, and a schedule reads all sites.
            self.idle_since = math.inf
            return
        schedule = self.get_schedule(chain.entries[-1])
        self._drop_unusable_visit(chain, schedule, is_holder=False)
        if self._visit is None and self._may_start_visit(chain.tail):
            self._start_visit(chain, schedule)
        elif self._visit is None:
            self.idle_since = math.inf
        if self._visit is not None:
            self._prepare_turn(schedule)
        # During a series of removals the site passes at once, so its turn need not be deferred.
        is_due = self._is_result_due() or (self.has_discarded_visit and self.pass_count)
        # A result that has missed a turn is no reason for a punctual holder to pass.
        if is_due and (schedule.prefers_ready_sites or not self.pass_count):
            self.notices.announce_result(schedule)

    def require_visit(self, chain: Chain) -> EarlyVisit | None:
        """Return the holder's visit, which starts now if need be, or None if it cannot."""
        schedule = self.get_schedule(chain.entries[-1])
        self._drop_unusable_visit(chain, schedule, is_holder=True)
        if self._visit is None and self._context.host.trainer.is_ready():
            self._start_visit(chain, schedule)
            self._drop_unusable_visit(chain, schedule, is_holder=True)
        return self._visit

    def record_pass(self, record: Record) -> None:
        self.pass_count += 1
        self.updates_since_pass = 0
        if (visit := self._visit) is None:
            return
        visit.pass_count += 1
        visit.due_step = self._get_due_step(record)
        visit.unstaged_pass_count += visit.result is not None
        if visit.result is not None and visit.unstaged_pass_count == REPORTED_PASS_COUNT:
            self._context.log_event(events.VisitFailed(record.slot, UNSTAGED_MESSAGE))

    def release_visit(self, record: Record | None = None) -> None:
        """Call this when a turn has taken the result, with the record of its update."""
        visit, self.pass_count, self.has_discarded_visit = self._visit, 0, False
        self.updates_since_pass += record is not None
        # A result that is discarded twice may be the cause of it.
        if visit is not None and record is not None and not visit.was_proposed:
            visit.was_proposed = True
            self._proposed = visit, record
        self._set_visit(None)

    def _is_result_due(self) -> bool:
        """Return whether a turn could take the result by the time that a notice of it arrives."""
        if self._visit is None or self._visit.result is None:
            return False
        return self._visit.ready_at < math.inf or self.stager.is_leaving_site

    def _has_lookahead(self, tail: Record) -> bool:
        return self._context.manifest.training.get_lookahead_depth(tail.update_count) > 0

    def _prepare_turn(self, schedule: Schedule) -> None:
        """Draw the tours and find the path for the handoff, so that the token waits for neither.

        A change of the links does not repeat this, because an overload causes many of those.
        """
        context = self._context
        key = schedule.walk.tours, self._started_at_step
        if key != self._prepared_key and (distance := schedule.get_distance(context.site)):
            self._prepared_key = key
            for successor in schedule.list_upcoming(distance + ROUTE_LENGTH + 1)[distance + 1 :][
                :1
            ]:
                context.network.get_path(successor, 0)

    def _get_due_step(self, tail: Record) -> int:
        return tail.step + get_max_delay_updates(len(self._context.manifest.sites))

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

    def _start_visit(self, chain: Chain, schedule: Schedule) -> None:
        """Start as soon as the weights for this site's next turn have arrived."""
        context, manifest, tail = self._context, self._context.manifest, chain.tail
        distance = schedule.get_distance(context.site)
        if distance is None or (distance and not schedule.depth):
            self.idle_since = math.inf
            return
        now, position = context.get_time(), get_data_position(schedule.walk, context.site)
        self.idle_since = min(self.idle_since, now)
        if is_start_near(context, schedule, distance):
            context.host.trainer.prepare_visit(manifest, position)
        if (start := self._weights.require(schedule)) is None:
            return
        self._weights.release()
        record, weights, grid_multiple = start
        # Each turn before this site's adds at most one update.
        max_age = max(0, tail.step - record.step + distance)
        origin_at, due_step = min(self.idle_since, now), self._get_due_step(record) + max_age
        visit = EarlyVisit(
            record, max_age, manifest.training, position, now, origin_at, due_step, (tail.slot, now)
        )
        is_holder = tail.next_holder == context.holder
        if max_age > schedule.max_start_age or visit.is_discarded(tail, is_holder):
            return
        # The weights can be newer than `tail`, and of a run that this site's manifest lacks.
        if record.run != tail.run:
            return
        self._started_at_step, visit.grid_multiple = tail.step, grid_multiple
        self._set_visit(visit)
        # `start_visit` resets `has_removed_notes`, which then no longer covers an earlier result.
        self._proposed = None
        step = record.update_count + max_age
        context.host.trainer.start_visit(
            manifest,
            weights,
            step,
            position,
            lambda result: self._finish_visit(visit, check_result(manifest, step, max_age, result)),
            age=max_age,
            origin=Origin(
                record.generation,
                record.rollback_serial,
                record.depth_level,
                manifest.genesis.hash,
                record.run.run_id,
            ),
        )
        context.log_event(events.EarlyVisitStarted(step=record.step, max_age=max_age))

    def _finish_visit(self, visit: EarlyVisit, result: TrainedUpdate | ParallaxError) -> None:
        if isinstance(result, MachineFaultError):
            self._context.log_event(events.VisitFailed(visit.ancestor.slot + 1, str(result)))
            self._context.visit_backoff.record_fault(str(result))
        if isinstance(result, ParallaxError):
            self._store_result(visit, result)
            return
        # The deltas are in memory that the trainer reuses.
        result = result._replace(update=replace(result.update, deltas=result.update.deltas.copy()))
        if visit is self._visit and visit.is_charged:
            stored = visit.create_stored_visit(self._context.get_time())
            self._context.host.trainer.store_visit(stored, result)
        self._encode_result(visit, result)

    def _resume_stored_visit(self, tail: Record, schedule: Schedule) -> None:
        """Take over the charged result of an earlier process, unless the token has it already."""
        context, trainer = self._context, self._context.host.trainer
        if (stored := trainer.get_stored_visit()) is None or not (
            self._replica.has_rejoined
            and context.manifest.serial >= tail.manifest_serial
            and trainer.is_ready()
        ):
            return
        if stored.data_position != get_data_position(schedule.walk, context.site):
            trainer.delete_stored_visit()
            return
        visit = restore_early_visit(stored, tail, context.get_time())

        def finish_resumption(result: TrainedUpdate | None) -> None:
            if result is None:
                visit.is_refused = True
                context.request_poll()
            elif visit is self._visit:
                context.log_event(events.EarlyVisitResumed(step=visit.ancestor.step))
                self._encode_result(visit, result)

        self._set_visit(visit)
        trainer.resume_visit(finish_resumption)

    def _encode_result(self, visit: EarlyVisit, result: TrainedUpdate) -> None:
        record, multiple = visit.ancestor, visit.grid_multiple
        ancestor = Ancestor(record.step, record.weights_hash, visit.max_age, grid_multiple=multiple)
        details = msgspec.structs.replace(result.visit, ancestor=ancestor)
        count = self._context.manifest.model.parameter_count
        self._context.host.run_compute(
            partial(encode_early_update, result.update, details, count),
            partial(self._store_result, visit),
        )

    def _store_result(self, visit: EarlyVisit, result: EarlyUpdate | ParallaxError) -> None:
        visit.result = result
        if isinstance(result, ParallaxError):
            visit.ready_at = self._context.get_time()
        self._context.request_poll()

    def _stage_result(self, visit: EarlyVisit) -> None:
        result = visit.result
        if not isinstance(result, EarlyUpdate):
            return
        if self.stager.require_staged(result.visit.diff_hash or b"", result.diff):
            visit.ready_at = min(visit.ready_at, self._context.get_time())

    def _restore_proposed_visit(self, chain: Chain, schedule: Schedule) -> None:
        """Use a result again if an election has discarded its record, since it is paid for."""
        if self._proposed is None:
            return
        (visit, record), site, tail = self._proposed, self._context.site, chain.tail
        if is_ancestor(record, chain.anchor):
            self._proposed = None
        elif tail.epoch > record.epoch and not is_ancestor(record, tail):
            self._proposed = None
            if get_data_position(schedule.walk, site) == visit.data_position:
                if self.stager.is_unconfirmed:
                    # It was appended in transit, which may be why it was discarded.
                    visit.ready_at = math.inf
                self._set_visit(visit)

    def _drop_unusable_visit(self, chain: Chain, schedule: Schedule, is_holder: bool) -> None:
        self._restore_proposed_visit(chain, schedule)
        self._resume_stored_visit(chain.tail, schedule)
        context, visit, tail = self._context, self._visit, chain.tail
        if visit is None:
            return
        now = context.get_time()
        lifetime_s = LIFETIME_DEADLINE_COUNT * context.manifest.walk.visit_deadline_s
        is_paced = schedule.pace.interval_s > 0
        is_expired = now > visit.progress[1] + max(lifetime_s, 2 * KEEPALIVE_INTERVAL_S * is_paced)
        if is_expired and visit.is_charged:
            visit.exclude_stall(now - visit.progress[1])
        if is_expired or visit.progress[0] != tail.slot:
            visit.progress = tail.slot, now
        if visit.is_discarded(tail, is_holder):
            cause = "the ancestor was discarded"
        elif visit.data_position != get_data_position(schedule.walk, context.site):
            cause = "the data position changed"
        elif not visit.adopt_settings(context.manifest):
            cause = "the training settings changed"
        elif context.visit_backoff.is_excluded_for_fault:
            cause = "the machine is faulty"
        elif context.host.trainer.has_removed_notes():
            cause, self.has_discarded_visit = "notes were removed", True
        elif visit.is_refused:
            cause = "a data command has run since the visit, or the site may release nothing"
        elif (is_expired and not visit.is_charged) or tail.step > visit.due_step:
            cause, self._started_at_step = "the token did not arrive", tail.step
        else:
            # A holder sends the token first, and then any copy that a new acceptor lacks.
            if not is_holder or visit.ready_at == math.inf:
                self._stage_result(visit)
            return
        self._set_visit(None)
        context.host.trainer.delete_stored_visit()
        # A failure can take the site off the route, so that no turn reports it.
        error = visit.result if visit.settings == context.manifest.training else None
        if isinstance(error, ParallaxError) and not isinstance(error, MachineFaultError):
            context.log_event(events.VisitFailed(visit.ancestor.slot + 1, str(error)))
        context.log_event(events.EarlyVisitDropped(step=visit.ancestor.step, cause=cause))

    def _set_visit(self, visit: EarlyVisit | None) -> None:
        self._visit, self._context.has_early_visit = visit, visit is not None
        self.idle_since = math.inf

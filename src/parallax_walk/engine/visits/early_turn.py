"""A turn under lookahead: append the early visit's result, wait briefly for it, or pass."""

import dataclasses
import math
from collections.abc import Callable

from msgspec.structs import replace

from parallax_walk.engine import timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.visits.early_update import EarlyUpdate
from parallax_walk.engine.visits.early_visit import EarlyVisit
from parallax_walk.engine.visits.lookahead import Lookahead
from parallax_walk.engine.visits.outcome import (
    OVERDUE_MESSAGE,
    Outcome,
    is_overdue,
    report_failure,
    report_update,
)
from parallax_walk.engine.visits.pass_time import (
    can_start_in_time,
    count_waiting_results,
    get_earliest_pass_time,
    get_pass_time,
    get_protection_end,
    get_unblocking_time,
    has_backlog,
)
from parallax_walk.engine.visits.schedule import MIN_HOLDING_DEPTH, Schedule
from parallax_walk.engine.weights.cache import CachedWeights, ChildWeights
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.walk.slowdowns import record_unexpected_pass
from parallax_walk.walk.state import WalkState

# A timer may fire this much before its time.
TIMER_MARGIN_S = 0.001


class EarlyTurn:
    """`parent_time` is the local time at which the walk's time was that of the parent."""

    def __init__(
        self,
        context: Context,
        lookahead: Lookahead,
        schedule: Schedule,
        parent_time: float,
        require_parent_weights: Callable[[], CachedWeights | None],
    ) -> None:
        self._context = context
        self._lookahead = lookahead
        self._schedule = schedule
        self._parent_time = parent_time
        self._require_parent_weights = require_parent_weights
        # When the turn began to need its visit, and when it will pass without a result.
        self._needed_at = self._poll_at = math.inf
        # Since when the results of other sites have waited, and whether the pass is for them.
        self._blocking_since, self._is_unblocking = math.inf, False
        self.has_visit = False
        # The parent's, with the ready sites that this holder has heard of.
        self.walk = schedule.walk

    def choose_outcome(self, chain: Chain) -> Outcome | None:
        """Return None to keep the token. Callers repeat the call. `chain` ends in the parent."""
        context, lookahead, now = self._context, self._lookahead, self._context.get_time()
        visit, self._needed_at = lookahead.require_visit(chain), min(self._needed_at, now)
        self.walk = lookahead.notices.add_ready_sites(self.walk)
        if visit is None:
            return self._wait_or_pass(min(lookahead.idle_since, self._needed_at), is_started=False)
        self.has_visit = True
        visit.record_turn(chain.tail, self._parent_time)
        if visit.result is None and is_overdue(context, visit.started_at, timeouts.VISIT_MARGIN_S):
            visit.result, visit.ready_at = WorkerError(OVERDUE_MESSAGE), now
        if isinstance(visit.result, ParallaxError):
            lookahead.release_visit()
            elapsed_s = visit.ready_at - visit.origin_at
            return report_failure(context, chain.tail, visit.result, elapsed_s)
        if visit.result is not None and visit.ready_at <= now:
            if self._awaits_successor(visit):
                return None
            return self._append_update(chain.tail, visit, visit.result)
        if visit.result is not None and lookahead.stager.is_leaving_site:
            # This site has announced the result, and its receipts are due.
            return None
        return self._wait_or_pass(visit.origin_at, is_started=True)

    def record_pass(self, walk: WalkState) -> WalkState:
        """Return the child's `walk` after the outcome of this turn, which is a pass."""
        schedule, site = self._schedule, self._context.site
        if can_start_in_time(schedule, site) and not self._is_unblocking:
            walk = record_unexpected_pass(walk)
        is_counted = schedule.prefers_ready_sites or self._is_unblocking
        passed_sites = walk.passed_sites | is_counted << site
        return dataclasses.replace(walk, passed_sites=passed_sites)

    def _awaits_successor(self, visit: EarlyVisit) -> bool:
        """The record names the next holder, who should be the first to have a result."""
        schedule = self._schedule
        expires_at = max(self._needed_at, visit.ready_at) + schedule.turnaround_s
        if (
            schedule.depth < MIN_HOLDING_DEPTH
            or self._context.get_time() >= expires_at
            or has_backlog(schedule, self.walk)
            or not schedule.is_successor_undecided(self.walk)
        ):
            return False
        self._schedule_poll(expires_at)
        return True

    def _schedule_poll(self, poll_at: float) -> None:
        context = self._context
        if (now := context.get_time()) < poll_at != self._poll_at:
            self._poll_at = poll_at
            context.host.clock.call_later(poll_at - now + TIMER_MARGIN_S, context.request_poll)

    def _wait_or_pass(self, origin_at: float, is_started: bool) -> Outcome | None:
        context, schedule, now = self._context, self._schedule, self._context.get_time()
        unblocking_at = math.inf
        if count_waiting_results(schedule, self.walk):
            self._blocking_since = since = min(self._blocking_since, now)
            unblocking_at = get_unblocking_time(schedule, self.walk, self._needed_at, since)
        if schedule.depth and self._lookahead.has_discarded_visit:
            # The next removal may end this visit too, so the token does not wait for it.
            pass_at = get_earliest_pass_time(schedule, self._needed_at)
        elif schedule.turnaround_s and schedule.depth:
            count = self._lookahead.pass_count
            is_late = self._lookahead.has_short_notice(schedule, self._needed_at)
            if is_started and not (count or is_late):
                update_count = self._lookahead.updates_since_pass
                end = get_protection_end(schedule, context.site, origin_at, update_count)
                unblocking_at = max(unblocking_at, end)
            pass_at = get_pass_time(
                schedule,
                context.site,
                self._needed_at,
                origin_at,
                is_started,
                count,
                is_late,
                unblocking_at,
            )
        else:
            # The first update of a walk shows what is typical, and a paced walk has time to spare.
            pass_at = min(self._needed_at + context.manifest.walk.visit_deadline_s, unblocking_at)
        if now >= pass_at and context.topology.get_view().trainable - {context.site}:
            self._is_unblocking = now >= unblocking_at
            return Outcome(Kind.PASS, turnaround_s=is_started * (now - origin_at))
        self._schedule_poll(pass_at)
        return None

    def _append_update(
        self, parent: Record, visit: EarlyVisit, early: EarlyUpdate
    ) -> Outcome | None:
        """The parent's weights are needed only if they have no linear hash on a matching grid."""
        if self._context.manifest.training.privacy.enabled:
            early = early.refine_grid(parent)
        child: ChildWeights | None
        if (child := early.attach_to_record(parent)) is None:
            if (base := self._require_parent_weights()) is None:
                return None
            early = early.refine_to_grid(base.weights.grid_step)
            try:
                child = early.apply_to_weights(base.weights)
            except ParallaxError as error:
                self._lookahead.release_visit()
                return report_failure(self._context, parent, error)
        assert early.visit.ancestor is not None
        count = max(0, parent.step - visit.ancestor.step - visit.max_age)
        ancestor = replace(early.visit.ancestor, overtaken_count=count, pass_count=visit.pass_count)
        details = replace(early.visit, ancestor=ancestor)
        return report_update(self._context, details, child, visit.ready_at - visit.origin_at)

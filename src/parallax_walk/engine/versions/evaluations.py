"""Choosing the sites that evaluate a staged version, and spreading their reports.

Every site ranks the members in the same pseudorandom order, and the first available ones evaluate.
Reports pass from neighbor to neighbor, so whichever site holds the token has them, and no holder
ever waits for one.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.evaluation import MIN_SITE_COUNT
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import EvaluationReports
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.versions.broadcast import NeighborBroadcast
from parallax_walk.engine.versions.explanations import explain_abstention
from parallax_walk.engine.versions.planning import (
    draw_evaluator_order,
    get_evaluator_rank,
    needs_own_distance,
    plan_evaluation,
)
from parallax_walk.engine.versions.review import (
    get_loss_source,
    get_review,
    is_verdict_pending,
)
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import InvalidMessageError, ParallaxError
from parallax_walk.evaluation.types import EvaluationPlan, EvaluationTask
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import AbstentionCause, EvaluationReport, Measurement, Version
from parallax_walk.walk.state import decode_walk_state, get_data_position
from parallax_walk.walk.view import NetworkView

# Once this share of the evaluators has reported, the others get as much time again.
QUORUM_SHARE, STRAGGLER_FACTOR = 2 / 3, 2
MIN_TIMEOUT_S = 10.0
# Sites that abstain are replaced until this many times the planned number have answered.
MAX_ANSWER_FACTOR = 4
# After this many timeouts, and this multiple of the first report's time, any report decides.
LAST_TIMEOUT_COUNT = 4
# Each site passes all reports on whenever one is new, so a large network merges those that arrive
# within an interval. See journal/read-latency.md.
MERGE_INTERVAL_PER_SITE_S, MIN_MERGING_SITE_COUNT, MAX_MERGE_INTERVAL_S = 0.004, 50, 1.5
# The interval is this much longer for reports that allow no verdict and add no evaluator.
ROUTINE_INTERVAL_FACTOR = 8
# While many sites start, each sees few available ones and so ranks itself among the first. Unless
# all members evaluate, a process therefore waits this long after it has rejoined.
SETTLING_DELAY_PER_SITE_S, MAX_SETTLING_DELAY_S = 0.025, 15.0


@dataclass(slots=True)
class Evaluation:
    """The state for one verdict on a staged version."""

    version: Version
    loss_source: str
    retry_count: int
    plan: EvaluationPlan
    started_at: float
    reports: dict[int, EvaluationReport] = field(default_factory=dict)
    # The time until each report that contributes, in order of arrival.
    arrival_times_s: list[float] = field(default_factory=list)
    is_running: bool = False
    failed_at: float = float("-inf")
    # The view of the last ranking, the members that precede this site in the drawn order, and the
    # resulting rank.
    ranked_view: NetworkView | None = None
    earlier_sites: frozenset[int] = frozenset()
    rank: int = 0


def _get_key(item: Evaluation | EvaluationReports) -> tuple[Version, str, int]:
    return item.version, item.loss_source, item.retry_count


class Evaluations:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, neighbors: Neighbors
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self.broadcast = NeighborBroadcast(context, neighbors)
        # Why this site did not contribute to its last evaluation, or None.
        self.error: str | None = None
        self._current: Evaluation | None = None
        # With a slow disk, the last evaluation's weights, which include the next one's references.
        self._retained_weights: dict[bytes, Weights] = {}
        self._manifest = context.manifest
        self._loss_source = get_loss_source(context.manifest)
        # A neighbor may know of a version before this site does.
        self._received: dict[int, EvaluationReports] = {}
        # The time from which this process trusts its rank.
        self._settled_at = math.inf
        context.network.subscribe(EvaluationReports, self._receive_reports)

    def get_decisive_reports(
        self, record: Record, spread_s: float
    ) -> list[EvaluationReport] | None:
        """Return the reports on `record.staged`, or None if it is worth waiting for more."""
        # A record can be built between the arrival of a manifest and the next poll.
        current, key = self._current, self._create_key(record)
        if current is None or _get_key(current) != key:
            return None
        reports, times_s = list(current.reports.values()), current.arrival_times_s
        answer_count = sum(item.measurement is not None for item in reports)
        if answer_count == 0:
            return None
        durable = self._context.topology.get_view().durable
        if (
            len(times_s) >= current.plan.evaluator_count
            or answer_count >= MAX_ANSWER_FACTOR * current.plan.evaluator_count
            or durable <= current.reports.keys()
        ):
            return reports
        waited_s, timeout_s = self._context.get_time() - current.started_at, self._get_timeout_s()
        if waited_s >= LAST_TIMEOUT_COUNT * max([timeout_s, *times_s[:1]]):
            return reports
        count = min(current.plan.evaluator_count, len(times_s) + len(durable - {*current.reports}))
        count = max(MIN_SITE_COUNT, math.ceil(QUORUM_SHARE * count))
        if len(times_s) < count:
            return None
        # If all sites evaluate, the last one may be the only one with its task.
        min_wait_s = 0.0 if current.plan.is_site_sample else timeout_s
        deadline_s = max(min_wait_s, spread_s + STRAGGLER_FACTOR * times_s[count - 1])
        return reports if waited_s >= deadline_s else None

    def has_reachable_copy(self, record: Record) -> bool:
        """Return whether another site that is still in service has evaluated `record.staged`."""
        context, current = self._context, self._current
        if current is None or _get_key(current) != self._create_key(record):
            return False
        sites = {site for site, report in current.reports.items() if report.measurement}
        return not context.topology.get_view().durable.isdisjoint(sites - {context.site})

    def list_missing_sites(self) -> list[int]:
        """Return the members without a report, unless the limit on answers was reached."""
        current = self._current
        if not current or len(current.reports) >= MAX_ANSWER_FACTOR * current.plan.evaluator_count:
            return []
        sites = enumerate(self._context.manifest.sites)
        return [index for index, site in sites if not site.removed and index not in current.reports]

    def poll(self) -> None:
        context, anchor, current = self._context, self._replica.anchor, self._current
        if self._settled_at == math.inf and self._replica.has_rejoined:
            member_count = len(context.topology.static_view.members)
            delay_s = min(SETTLING_DELAY_PER_SITE_S * member_count, MAX_SETTLING_DELAY_S)
            self._settled_at = context.get_time() + delay_s
        is_pending = is_verdict_pending(anchor) and self._replica.is_caught_up
        is_pending = is_pending and anchor.run.run_id in context.manifest.runs
        key = self._create_key(anchor) if is_pending else None
        if current is not None and key != _get_key(current):
            if current.is_running:
                context.host.evaluator.cancel_evaluation()
            self._current = current = None
            self.broadcast.set_message(None)
        if key is None:
            return
        if current is None:
            plan = plan_evaluation(context.manifest, anchor)
            self._current = current = Evaluation(*key, plan, context.get_time())
            review = get_review(context.manifest, anchor)
            if review.unpooled_report and review.charged_step == anchor.staged.step:
                self._add_reports(current, [review.unpooled_report])
            for message in self._received.values():
                self._merge_reports(message)
        if self._should_evaluate(current):
            self._start_evaluation(current, anchor)
        self.broadcast.poll()

    def _create_key(self, record: Record) -> tuple[Version, str, int]:
        return record.staged, self._get_loss_source(), record.review.retry_count

    def _get_loss_source(self) -> str:
        if (manifest := self._context.manifest) is not self._manifest:
            self._manifest, self._loss_source = manifest, get_loss_source(manifest)
        return self._loss_source

    def _get_timeout_s(self) -> float:
        interval_s = self._context.manifest.walk.publish_interval_s
        # An evaluation of long rows takes about as long as a visit.
        visit_s = self._replica.anchor.typical_visit_ms / 1000
        return max(MIN_TIMEOUT_S, interval_s, 2 * visit_s) + 4 * self._weights.get_stall_timeout_s()

    def _count_timeouts(self, elapsed_s: float) -> int:
        """Every poll asks, and the exact timeout needs a search of all links."""
        if elapsed_s < self._context.manifest.walk.publish_interval_s:
            return 0
        return int(min(LAST_TIMEOUT_COUNT, elapsed_s / self._get_timeout_s()))

    def _should_evaluate(self, current: Evaluation) -> bool:
        context, own_report = self._context, current.reports.get(self._context.site)
        if own_report is not None and own_report.measurement is not None:
            return False
        if current.is_running or not self._weights.has_version(current.version.weights_hash):
            return False
        # The rank falls when evaluators stop, and also when this site's trainer becomes ready.
        if len(current.arrival_times_s) >= current.plan.evaluator_count:
            return False
        now = context.get_time()
        if own_report is not None:
            return self._count_timeouts(now - current.failed_at) > 0
        # Each failure or abstention adds an evaluator. Each timeout adds as many as at first.
        timeout_count = self._count_timeouts(now - current.started_at)
        count = current.plan.evaluator_count * (1 + timeout_count)
        failure_count = sum(item.measurement is None for item in current.reports.values())
        abstention_count = len(current.reports) - len(current.arrival_times_s) - failure_count
        count += failure_count + min(abstention_count, (MAX_ANSWER_FACTOR - 1) * count)
        view = context.topology.get_ready_view()
        is_view_settled = now >= self._settled_at and view.has_majority
        if context.site not in view.members or (count < len(view.members) and not is_view_settled):
            return False
        self._update_rank(current, view)
        return current.rank < count

    def _update_rank(self, current: Evaluation, view: NetworkView) -> None:
        site, old_view, current.ranked_view = self._context.site, current.ranked_view, view
        if old_view is None or old_view.members is not view.members:
            order = draw_evaluator_order(view, current.version.weights_hash)
            current.earlier_sites = frozenset(order[: order.index(site)])
        if old_view is not view:
            current.rank = get_evaluator_rank(view, site, current.earlier_sites)

    def _start_evaluation(self, current: Evaluation, anchor: Record) -> None:
        context, plan, started_at = self._context, current.plan, self._context.get_time()
        plan = replace(plan, measures_distance=needs_own_distance(plan, current.rank))
        review = get_review(context.manifest, anchor)
        baseline = review.baseline
        verified = (review.verified or baseline) if plan.measures_distance else None
        best = review.best if plan.measures_best_change else None
        if not all(map(self._has_weights, (baseline, verified, best))):
            if started_at - current.started_at < self._get_timeout_s():
                return
            plan, verified = replace(plan, measures_distance=False), None
            if not self._has_weights(best):
                plan, best = replace(plan, measures_best_change=False), None
            if not self._has_weights(baseline):
                baseline = anchor.published if self._has_weights(anchor.published) else None
        walk = decode_walk_state(self._replica.committed.entries[0].walk_state)
        position = get_data_position(walk, context.site)

        def start_task(weights: list[Weights | None]) -> None:
            assert weights[0] is not None
            is_slow = self._weights.is_disk_slow or context.disk.has_costly_writes
            retained = filter(None, weights) if is_slow else ()
            self._retained_weights = {item.weights_hash: item for item in retained}
            task = EvaluationTask(
                plan, weights[0], weights[1], weights[2], position, weights[3], current.version.step
            )
            context.host.evaluator.start_evaluation(context.manifest, task, finish_task)

        def finish_task(result: Measurement | ParallaxError) -> None:
            if self._current is not current:
                return
            current.is_running, step = False, current.version.step
            if isinstance(result, ParallaxError):
                self.error, current.failed_at, measurement = str(result), context.get_time(), None
                context.log_event(events.EvaluationFailed(step=step, cause=self.error))
            else:
                self.error, measurement = None, result
                if (cause := result.abstention_cause) and cause != AbstentionCause.NO_NOTES:
                    self.error = explain_abstention("this site", cause)
                duration_s = round(context.get_time() - started_at, 3)
                context.log_event(events.VersionEvaluated(step=step, duration_s=duration_s))
            self._add_reports(
                current,
                [EvaluationReport(context.site, baseline.step if baseline else 0, measurement)],
            )

        current.is_running = True
        self._load_versions(current, [current.version, baseline, verified, best], [], start_task)

    def _has_weights(self, version: Version | None) -> bool:
        """Step 0 needs none."""
        return not version or not version.step or self._weights.has_version(version.weights_hash)

    def _load_versions(
        self,
        current: Evaluation,
        versions: list[Version | None],
        loaded: list[Weights | None],
        callback: Callable[[list[Weights | None]], None],
    ) -> None:
        """If a file is unreadable, the archive fetches it again and a later poll starts over."""

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                current.is_running = False
            elif self._current is current:
                self._load_versions(current, versions[1:], [*loaded, result.weights], callback)

        if not versions:
            callback(loaded)
        elif versions[0] is None or not versions[0].step:
            self._load_versions(current, versions[1:], [*loaded, None], callback)
        elif retained := self._retained_weights.get(versions[0].weights_hash):
            self._load_versions(current, versions[1:], [*loaded, retained], callback)
        elif self._weights.has_version(versions[0].weights_hash):
            self._weights.load_version(versions[0].weights_hash, finish_load)
        else:
            current.is_running = False

    def _receive_reports(self, origin: int, message: EvaluationReports) -> None:
        known = self._current.reports if self._current else {}
        if not all(item == known.get(item.site) or item.is_valid for item in message.reports):
            raise InvalidMessageError("an evaluation report has a number outside its range")
        self._received[origin] = message
        self._merge_reports(message)

    def _merge_reports(self, message: EvaluationReports) -> None:
        current = self._current
        if current and _get_key(message) == _get_key(current):
            self._add_reports(current, message.reports)

    def _add_reports(self, current: Evaluation, reports: list[EvaluationReport]) -> None:
        """Keep each site's first measurement, which replaces a report of failure."""
        new_reports = {
            report.site: report
            for report in reports
            if (known := current.reports.get(report.site)) is None
            or (report.measurement and not known.measurement)
        }
        if new_reports:
            current.reports |= new_reports
            waited_s = self._context.get_time() - current.started_at
            old_count = len(current.arrival_times_s)
            current.arrival_times_s += [
                waited_s
                for item in new_reports.values()
                if item.measurement and not item.measurement.abstention_cause
            ]
            self._spread_reports(current, list(new_reports.values()), old_count)
            self._context.request_poll()

    def _spread_reports(
        self, current: Evaluation, new_reports: list[EvaluationReport], old_count: int
    ) -> None:
        """`old_count` reports contributed before `new_reports`."""
        context, count = self._context, len(current.arrival_times_s)
        site_count, key = len(context.topology.static_view.members), _get_key(current)
        interval_s = MERGE_INTERVAL_PER_SITE_S * max(0, site_count - MIN_MERGING_SITE_COUNT)
        interval_s = min(interval_s, MAX_MERGE_INTERVAL_S)
        if interval_s and [item.site for item in new_reports] == [context.site]:
            # The acceptors are then the first to have enough reports.
            sites = {site for site, _ in self._replica.anchor.child_acceptors} - {context.site}
            context.network.multicast(sites, EvaluationReports(*key[:2], new_reports, key[2]))
        planned_count = current.plan.evaluator_count
        thresholds = math.ceil(QUORUM_SHARE * planned_count), planned_count
        # A failure or an abstention adds an evaluator.
        needs_evaluator = count - old_count < len(new_reports)
        if not (needs_evaluator or any(old_count < item <= count for item in thresholds)):
            interval_s *= ROUTINE_INTERVAL_FACTOR
        message = EvaluationReports(*key[:2], [*current.reports.values()], key[2])
        self.broadcast.set_message(message, interval_s)

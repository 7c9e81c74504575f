"""Choosing the sites that evaluate a staged version, and spreading their reports.

Every site ranks the members in the same pseudorandom order, and the first available ones evaluate.
Reports pass from neighbor to neighbor, so whichever site holds the token has them, and no holder
ever waits for one.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import EvaluationReports
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.versions.broadcast import NeighborBroadcast
from parallax_walk.engine.versions.pooling import MIN_ROBUST_REPORT_COUNT
from parallax_walk.engine.versions.verdict import (
    get_expected_base_change,
    get_loss_source,
    is_verdict_pending,
)
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import InvalidMessageError, ParallaxError
from parallax_walk.evaluation.types import EvaluationTask
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import EvaluationReport, Measurement, Version
from parallax_walk.walk.state import decode_walk_state, get_data_position
from parallax_walk.walk.view import NetworkView

EVALUATOR_COUNT = 7
# The others are waited for up to this multiple of the time that the first few reports took.
STRAGGLER_FACTOR = 2
MIN_TIMEOUT_S = 10.0
# After this many timeouts, and this multiple of the first report's time, any report decides.
LAST_TIMEOUT_COUNT = 4


@dataclass(slots=True)
class Evaluation:
    """The state for one staged version and loss source."""

    version: Version
    loss_source: str
    started_at: float
    reports: dict[int, EvaluationReport] = field(default_factory=dict)
    # The times until the first measurement, and until the first few.
    first_report_s: float = float("inf")
    quorum_s: float = float("inf")
    is_running: bool = False
    failed_at: float = float("-inf")
    # The inputs of the last ranking, and whether it selected this site.
    ranked_inputs: tuple[NetworkView, int] | None = None
    is_selected: bool = False


class Evaluations:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, neighbors: Neighbors
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self.broadcast = NeighborBroadcast(context, neighbors)
        # Why this site's last evaluation failed, or None if it succeeded.
        self.error: str | None = None
        self._current: Evaluation | None = None
        self._manifest = context.manifest
        self._loss_source = get_loss_source(context.manifest)
        # A neighbor may know of a version before this site does.
        self._received: dict[int, EvaluationReports] = {}
        context.network.subscribe(EvaluationReports, self._receive_reports)

    def get_decisive_reports(
        self, record: Record, spread_s: float
    ) -> list[EvaluationReport] | None:
        """Return the reports on `record.staged`, or None if it is worth waiting for more."""
        current = self._current
        if current is None or current.version != record.staged:
            return None
        reports = [item for item in current.reports.values() if item.measurement]
        able_count = len(self._context.topology.get_view().durable)
        able_count -= len(current.reports) - len(reports)
        waited_s = self._context.get_time() - current.started_at
        required_count = EVALUATOR_COUNT
        if waited_s >= LAST_TIMEOUT_COUNT * max(self._get_timeout_s(), current.first_report_s):
            required_count = 1
        elif waited_s >= spread_s + STRAGGLER_FACTOR * current.quorum_s:
            required_count = MIN_ROBUST_REPORT_COUNT
        return reports if len(reports) >= max(1, min(required_count, able_count)) else None

    def poll(self) -> None:
        context, anchor, current = self._context, self._replica.anchor, self._current
        if context.manifest is not self._manifest:
            self._manifest, self._loss_source = context.manifest, get_loss_source(context.manifest)
        is_pending = is_verdict_pending(anchor) and self._replica.is_caught_up
        key = (anchor.staged, self._loss_source) if is_pending else None
        if current is not None and key != (current.version, current.loss_source):
            if current.is_running:
                context.host.evaluator.cancel_evaluation()
            self._current = current = None
            self.broadcast.set_message(None)
        if key is None:
            return
        if current is None:
            self._current = current = Evaluation(*key, context.get_time())
            for message in self._received.values():
                self._merge_reports(message)
        if self._should_evaluate(current):
            self._start_evaluation(current, anchor)
        self.broadcast.poll()

    def _get_timeout_s(self) -> float:
        interval_s = self._context.manifest.walk.publish_interval_s
        return max(MIN_TIMEOUT_S, interval_s) + 4 * self._weights.get_stall_timeout_s()

    def _should_evaluate(self, current: Evaluation) -> bool:
        context, now, timeout_s = self._context, self._context.get_time(), self._get_timeout_s()
        own_report = current.reports.get(context.site)
        if current.is_running or not self._weights.has_snapshot(current.version.weights_hash):
            return False
        if own_report is not None:
            return own_report.measurement is None and now - current.failed_at >= timeout_s
        # Each failure adds one evaluator. Each timeout adds as many as there were at first.
        timeout_count = min(LAST_TIMEOUT_COUNT, int((now - current.started_at) / timeout_s))
        count = EVALUATOR_COUNT * (1 + timeout_count)
        count += sum(item.measurement is None for item in current.reports.values())
        view, inputs = context.topology.get_view(), current.ranked_inputs
        if inputs is None or inputs[0] is not view or inputs[1] != count:
            members = sorted(view.members)
            Random(current.version.weights_hash).shuffle(members)
            # A site that can train has notes to evaluate on.
            members.sort(key=lambda site: (site not in view.durable, site not in view.trainable))
            current.ranked_inputs = (view, count)
            current.is_selected = context.site in members[:count]
        return current.is_selected

    def _start_evaluation(self, current: Evaluation, anchor: Record) -> None:
        context, review, started_at = self._context, anchor.review, self._context.get_time()
        baseline = review.baseline if review.baseline and review.baseline.step else None
        if baseline is not None and not self._weights.has_snapshot(baseline.weights_hash):
            if started_at - current.started_at < self._get_timeout_s():
                return
            baseline, review = None, replace(review, baseline=None)
        expected_change = get_expected_base_change(review, current.loss_source)
        walk = decode_walk_state(self._replica.committed.entries[0].walk_state)
        position = get_data_position(walk, context.site)

        def start_task(weights: list[Weights]) -> None:
            task = EvaluationTask(
                weights[0], weights[1] if baseline else None, expected_change, position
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
                duration_s = round(context.get_time() - started_at, 3)
                context.log_event(events.VersionEvaluated(step=step, duration_s=duration_s))
            self._add_reports(
                current,
                [EvaluationReport(context.site, baseline.step if baseline else 0, measurement)],
            )

        current.is_running = True
        self._load_versions(current, [current.version, *filter(None, [baseline])], [], start_task)

    def _load_versions(
        self,
        current: Evaluation,
        versions: list[Version],
        loaded: list[Weights],
        callback: Callable[[list[Weights]], None],
    ) -> None:
        """If a file is unreadable, the archive fetches it again and a later poll starts over."""

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                current.is_running = False
            elif self._current is current:
                self._load_versions(current, versions[1:], [*loaded, result.weights], callback)

        if not versions:
            callback(loaded)
        elif self._weights.has_snapshot(versions[0].weights_hash):
            self._weights.load(versions[0].weights_hash, finish_load)
        else:
            current.is_running = False

    def _receive_reports(self, origin: int, message: EvaluationReports) -> None:
        if not all(report.is_valid for report in message.reports):
            raise InvalidMessageError("an evaluation report has a number outside its range")
        self._received[origin] = message
        self._merge_reports(message)

    def _merge_reports(self, message: EvaluationReports) -> None:
        current = self._current
        if current and (message.version, message.loss_source) == (
            current.version,
            current.loss_source,
        ):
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
            count = sum(item.measurement is not None for item in current.reports.values())
            waited_s = self._context.get_time() - current.started_at
            if count >= 1:
                current.first_report_s = min(current.first_report_s, waited_s)
            if count >= MIN_ROBUST_REPORT_COUNT:
                current.quorum_s = min(current.quorum_s, waited_s)
            self.broadcast.set_message(
                EvaluationReports(current.version, current.loss_source, [*current.reports.values()])
            )
            self._context.request_poll()

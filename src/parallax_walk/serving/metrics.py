"""Prometheus metrics. Node state is read at scrape time, so an idle node does no work."""

from collections.abc import Iterator

from aiohttp import web
from prometheus_client import (
    CollectorRegistry,
    Counter,
    Histogram,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from parallax_walk.protocol.versions import HoldCause
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.status import NodeStatus, VersionStatus


def list_learning_gauges(
    status: NodeStatus, versions: list[VersionStatus], base_step: int | None = 0
) -> dict[str, tuple[float, str]]:
    """A value that is not known yet has no sample."""
    best = next((item for item in versions if item.is_best), None)
    losses: dict[int | None, float | None] = {item.step: item.held_out_loss for item in versions}
    visit = status.contribution
    gauges = {
        "served_loss": (
            versions[-1].held_out_loss if versions else None,
            "Loss of the newest version.",
        ),
        "base_loss": (losses.get(base_step), "Loss of the base model."),
        "best_loss": (best.held_out_loss if best else None, "Loss of the best version."),
        "best_step": (best.step if best else None, "Step of the best version."),
        "consecutive_held_versions": (
            status.consecutive_held_count,
            "Versions that were found to be damaged since the last publication.",
        ),
        "evidence_missing": (
            any(
                item.cause == HoldCause.UNVERIFIED and item.step > status.published_step
                for item in status.held_versions
            ),
            "1 while the newest evaluated version is held for lack of evidence.",
        ),
        "batch_size": (
            visit.expected_batch_size if visit else None,
            "Mean number of privacy units, or notes, in a step of this site.",
        ),
    }
    if budget := status.privacy_budget:
        gauges |= {
            "privacy_epsilon": (budget.epsilon, "Epsilon that training has spent."),
            "privacy_spent_share": (budget.spent_share, "Spent share of the training budget."),
            "privacy_held_out_spent_share": (
                budget.held_out_spent_share,
                "Spent share of the held-out budget.",
            ),
            "privacy_spending_unknown": (
                budget.error is not None,
                "1 while the budget file is unreadable or out of date.",
            ),
        }
        if cohort := budget.cohort:
            gauges |= {
                "privacy_cohort": (cohort.number, "Number of the cohort that is being trained on."),
                "privacy_eligible_units": (cohort.eligible_count, "Its training units."),
                "privacy_waiting_units": (cohort.waiting_count, "Those of the next cohort."),
            }
    return {name: (value, text) for name, (value, text) in gauges.items() if value is not None}


class NodeCollector(Collector):
    def __init__(self, backend: NodeBackend) -> None:
        self._backend = backend

    def collect(self) -> Iterator[Metric]:
        status = self._backend.get_status()
        gauges: dict[str, tuple[float, str]] = {
            "step": (status.step, "Updates in the committed ledger."),
            "published_step": (status.published_step, "Step of the newest published version."),
            "slot": (status.slot, "Slot of the newest committed record."),
            "epoch": (status.epoch, "Regenerations of the token."),
            "generation": (status.generation, "Recovery generation."),
            "manifest_serial": (status.manifest_serial, "Serial of the installed manifest."),
            "commit_age_seconds": (status.commit_age_s, "Time since a new record was learned."),
            "walk_paused": (status.pause_reason is not None, "1 while the walk is paused."),
            "fork_detected": (status.has_fork, "1 while this site knows two ledger histories."),
            "manifest_conflict": (status.has_manifest_conflict, "1 while two manifests conflict."),
            "caught_up": (status.is_caught_up, "1 once the node has caught up."),
            "trainer_ready": (status.is_trainer_ready, "1 while the trainer can take a visit."),
            "trainer_failed": (status.trainer_error is not None, "1 after a trainer error."),
            "training_declined": (
                status.training_idle_reason is not None,
                "1 while node.toml rules training out.",
            ),
            "storage_failed": (status.storage_error is not None, "1 while disk writes fail."),
            "member_sites": (status.member_count, "Sites in the manifest."),
            "reachable_sites": (status.reachable_count, "Members reachable from this site."),
            "live_neighbors": (len(status.live_neighbors), "Neighbors with a live link."),
            "down_neighbors": (len(status.down_neighbors), "Neighbors without a live link."),
            "faulty_sites": (len(status.faulty_sites), "Members whose machine computes wrongly."),
        }
        if version := self._backend.get_version():
            gauges["served_step"] = (version.step, "Step of the newest version on this site.")
        versions = self._backend.list_versions()
        gauges |= list_learning_gauges(status, versions, self._find_base_step(versions, status.run))
        if status.certificate_expiry is not None:
            gauges["certificate_expiry_timestamp_seconds"] = (
                status.certificate_expiry.timestamp(),
                "Unix time at which the site or CA certificate expires.",
            )
        for name, (value, description) in gauges.items():
            yield GaugeMetricFamily(f"parallax_{name}", description, value)
        events = CounterMetricFamily("parallax_events", "Protocol counters.", labels=["event"])
        for name, count in sorted(status.counters.items()):
            events.add_metric([name], count)
        yield events

    def _find_base_step(self, versions: list[VersionStatus], run: int | None) -> int | None:
        """Return the step of the untrained adapter with which `run` started, if it is stored."""
        step = next((item.step for item in versions if item.run == run), None)
        version = None if step is None else self._backend.get_version(step, renews_lease=False)
        return step if version is not None and version.update_count == 0 else None


class Metrics:
    def __init__(self, backend: NodeBackend) -> None:
        self._backend = backend
        self._registry = CollectorRegistry()
        self._registry.register(NodeCollector(backend))
        ProcessCollector(registry=self._registry)
        self._requests = Counter(
            "parallax_api_requests", "API requests.", ["route", "status"], registry=self._registry
        )
        self._durations = Histogram(
            "parallax_api_request_duration_seconds",
            "Time from an API request to the end of its response.",
            ["route"],
            registry=self._registry,
        )

    def record_request(self, route: str, status: int, duration_s: float) -> None:
        self._requests.labels(route, str(status)).inc()
        self._durations.labels(route).observe(duration_s)

    async def export_metrics(self, request: web.Request) -> web.Response:
        await self._backend.reload_certificates()
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=generate_latest(self._registry), headers=headers)

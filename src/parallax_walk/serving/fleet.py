"""Every member's state, from any one node. Only fixed codes describe another site's problems."""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from importlib import metadata

from aiohttp import web
from prometheus_client import CollectorRegistry, Gauge, generate_latest

from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.ledger_summary import LedgerSummarizer
from parallax_walk.serving.record_ages import RecordAges
from parallax_walk.serving.responses import build_json_response
from parallax_walk.status import FleetSite, MemberReport, NodeStatus, SiteStatus

# Read at the start, because a later release may be installed before the node restarts.
RELEASE = next((item.version for item in metadata.distributions(name="parallax-walk")), "unknown")
EXPIRY_WARNING_PERIOD = timedelta(days=30)
LOW_BUDGET_SHARE = 0.9
_ADVICE = "; see `parallax status` there"
# The most severe first.
PROBLEMS = {
    "two_histories": "it knows a fork of the ledger or of the manifests",
    "left_behind": "its release lacks the active protocol level",
    "unreachable": "this node has no path to it",
    "no_answer": "it is connected, but did not answer",
    "storage_failed": "its disk takes no writes",
    "machine_fault": "its machine computes wrong results",
    "certificate_invalid": "its certificate is expired or revoked",
    "budget_unknown": f"its privacy spending is unknown{_ADVICE}",
    "budget_spent": "it has stopped training, and its privacy budget is nearly or wholly spent",
    "trainer_failed": f"it cannot train{_ADVICE}",
    "inference_failed": f"it cannot answer queries{_ADVICE}",
    "evaluation_failed": f"it did not evaluate the last version{_ADVICE}",
    "outdated_release": "its release lacks the ordered protocol level",
    "catching_up": "it has not caught up with the walk",
    "storage_slow": "its disk is slow",
    "certificate_expiring": f"its certificate expires within {EXPIRY_WARNING_PERIOD.days} days",
    "budget_low": f"it has spent over {LOW_BUDGET_SHARE:.0%} of its privacy budget",
    "links_down": "fewer than half of its neighbors are connected",
}
_UNKNOWN_PROBLEM = f"its release reports a problem that this one does not know{_ADVICE}"
_RANKS = {code: index for index, code in enumerate(PROBLEMS)}


def create_member_report(status: NodeStatus) -> MemberReport:
    """The messages in `status` stay at the site, because they can have paths and patient counts."""
    budget, expiry = status.privacy_budget, status.certificate_expiry
    spent_share = budget.spent_share if budget else None
    is_budget_low = (spent_share or 0) > LOW_BUDGET_SHARE
    conditions = {
        "two_histories": status.has_fork or status.has_manifest_conflict,
        "storage_slow" if status.is_storage_slow else "storage_failed": status.storage_error,
        "machine_fault": status.site_id in status.faulty_sites,
        "certificate_invalid": status.certificate_error,
        "budget_unknown": budget and budget.error,
        "budget_spent" if status.trainer_error else "budget_low": is_budget_low,
        "trainer_failed": status.trainer_error,
        "inference_failed": status.inference_error,
        "evaluation_failed": status.evaluation_error,
        "outdated_release": status.release_error,
        "catching_up": not status.is_caught_up,
        "certificate_expiring": expiry and expiry - datetime.now(UTC) < EXPIRY_WARNING_PERIOD,
        "links_down": len(status.down_neighbors) > len(status.live_neighbors),
    }
    return MemberReport(
        release=RELEASE,
        max_protocol_level=status.max_protocol_level,
        manifest_serial=status.manifest_serial,
        certificate_expiry=expiry,
        spent_share=spent_share,
        problems=tuple(code for code, condition in conditions.items() if condition),
    )


def describe_site(
    site: SiteStatus, report: MemberReport | None, update_age_s: float | None, protocol_level: int
) -> FleetSite:
    if report is None:
        max_level = site.protocol_levels[1] if site.protocol_levels else None
        code = "no_answer" if site.is_reachable else "unreachable"
        code = "left_behind" if (max_level or protocol_level) < protocol_level else code
        problems = {code: PROBLEMS[code]}
        return FleetSite(site.site_id, site.region, problems, update_age_s, None, max_level)
    codes = sorted(report.problems, key=lambda code: _RANKS.get(code, 0))
    return FleetSite(
        site.site_id,
        site.region,
        {code: PROBLEMS.get(code, _UNKNOWN_PROBLEM) for code in codes},
        update_age_s,
        report.release,
        report.max_protocol_level,
        report.manifest_serial,
        report.certificate_expiry,
        report.spent_share,
    )


def rank_site(site: FleetSite) -> tuple[int, str]:
    ranks = (_RANKS.get(code, 0) for code in site.problems)
    return min(ranks, default=len(_RANKS)), site.site_id


def _list_samples(site: FleetSite) -> Iterator[tuple[str, str, dict[str, str], float | None]]:
    expiry = site.certificate_expiry.timestamp() if site.certificate_expiry else None
    labels = {"region": site.region, "release": site.release or ""}
    yield "info", "1 for each member.", labels, 1
    yield "update_age_seconds", "Time since its newest recent update.", {}, site.update_age_s
    yield "privacy_spent_share", "Spent share of its training budget.", {}, site.spent_share
    yield "certificate_expiry_timestamp_seconds", "Unix time of its expiry.", {}, expiry
    for code in site.problems:
        yield "problem", "1 while it has this problem.", {"problem": code}, 1


class FleetRoutes:
    def __init__(
        self, backend: NodeBackend, summarizer: LedgerSummarizer, ages: RecordAges
    ) -> None:
        self._backend = backend
        self._summarizer = summarizer
        self._ages = ages

    async def list_sites(self, request: web.Request) -> web.Response:
        return build_json_response(await self._describe_sites())

    async def export_metrics(self, request: web.Request) -> web.Response:
        registry, gauges = CollectorRegistry(), dict[str, Gauge]()
        for site in await self._describe_sites():
            for name, description, labels, value in _list_samples(site):
                if name not in gauges:
                    names = ["site", *labels]
                    gauges[name] = Gauge(
                        f"parallax_site_{name}", description, names, registry=registry
                    )
                if value is not None:
                    gauges[name].labels(site=site.site_id, **labels).set(value)
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=generate_latest(registry), headers=headers)

    async def _describe_sites(self) -> list[FleetSite]:
        reports = await self._backend.collect_member_reports()
        visits = (await self._summarizer.get_summary()).last_visits
        self._ages.sample_newest_record()
        ages_s = {
            site.site_id: self._ages.get_age(visit.slot, visit.walk_time_ms)[0]
            for index, site in enumerate(self._backend.get_manifest().sites)
            if (visit := visits.get(index))
        }
        level = self._backend.get_newest_record()[0].protocol_level
        sites = (
            describe_site(site, reports.get(site.site_id), ages_s.get(site.site_id), level)
            for site in self._backend.list_sites()
        )
        return sorted(sites, key=rank_site)

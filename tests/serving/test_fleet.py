"""The state of every member, through the API, the metrics, the command and the dashboard."""

from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.serving.fleet import create_member_report
from parallax_walk.training.contribution import BudgetStatus
from tests.serving.fakes import FakeBackend

SECRET = "312 patients in /srv/oncology"


class FleetBackend(FakeBackend):
    async def collect_member_reports(self):
        status, site_ids = self.get_status(), [site.site_id for site in self.manifest.sites]
        changes = [
            {},
            {"certificate_expiry": datetime.now(UTC) + timedelta(days=5)},
            {"trainer_error": SECRET, "privacy_budget": BudgetStatus(0.99, 0.1, 7.9, 8.0)},
            {"storage_error": SECRET, "evaluation_error": SECRET, "inference_error": SECRET},
        ]
        reports = [create_member_report(msgspec.structs.replace(status, **x)) for x in changes]
        reports.append(msgspec.structs.replace(reports[0], problems=("of_a_later_release",)))
        assert SECRET.encode() not in msgspec.msgpack.encode(reports)
        return dict(zip(site_ids, reports, strict=False))


@pytest.fixture
def server(start_server):
    backend = FleetBackend(site_count=7)
    backend.unreachable = {backend.manifest.sites[6].site_id}
    return start_server(backend)


def test_most_severe_problems_come_first(server):
    sites = server.send_request("GET", "/admin/fleet").json()
    assert [list(site["problems"]) for site in sites] == [
        ["of_a_later_release"],
        ["unreachable"],
        ["no_answer"],
        ["storage_failed", "inference_failed", "evaluation_failed"],
        ["budget_spent", "trainer_failed"],
        ["certificate_expiring"],
        [],
    ]
    assert all(site["update_age_s"] is not None for site in sites)


def test_metrics_and_command_show_each_site(server):
    site_id = server.backend.manifest.sites[2].site_id
    metrics = server.send_request("GET", "/metrics/fleet").data.decode()
    assert metrics.count("\nparallax_site_info{") == 7
    assert f'parallax_site_privacy_spent_share{{site="{site_id}"}} 0.99' in metrics
    assert f'parallax_site_problem{{problem="budget_spent",site="{site_id}"}} 1.0' in metrics
    lines = CliRunner().invoke(app, ["fleet", "--url", server.url]).stdout.splitlines()
    assert lines[5].startswith(site_id) and "99.0%" in lines[5]
    assert "Sites with problems: 6 of 7." in lines


def test_dashboard_asks_at_the_press_of_a_button(server, page):
    page.goto(server.url)
    page.click("#ask-fleet")
    page.wait_for_selector("#fleet tr:nth-child(7)")
    assert "6 of 7" in page.inner_text("#fleet-state")
    assert "takes no writes" in page.inner_text("#fleet tr:nth-child(4)")

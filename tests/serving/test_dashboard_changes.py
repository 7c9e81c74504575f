"""The dashboard in Chromium across a second run, a withdrawal, a reload and a change of user."""

import asyncio
import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from parallax_walk.admin.runs import order_run
from parallax_walk.config.api_config import OidcConfig
from parallax_walk.errors import ReadRefusedError
from parallax_walk.evaluation.local_types import LocalMetric, LocalScores
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.versions import RunStart
from tests.serving.fakes import API_KEYS, MODEL, FakeBackend, withdraw_version
from tests.serving.test_dashboard import create_summarizer
from tests.serving.test_oidc import Issuer


class SecondRunBackend(FakeBackend):
    """The second run starts at `start_slot`. Its losses are above 10, and the first run's below."""

    def __init__(self, start_slot, newest_slot):
        super().__init__(steps=(10, 20, 30), site_count=60, newest_slot=newest_slot)
        self.manifest = order_run(self.manifest, MODEL, run_id=7)
        self.start_slot = start_slot

    def create_record(self, slot):
        record = super().create_record(slot)
        if slot < self.start_slot:
            return record
        step = super().create_record(self.start_slot).step
        published = replace(record.published, step=step, run=RunStart(7, step))
        if slot in (self.start_slot, self.start_slot + 3):
            return record.replace_fields(published=published, kind=Kind.ROLLBACK, visit=None)
        visit = record.visit and replace(record.visit, loss=12.0, held_out_loss=12.0)
        return record.replace_fields(published=published, visit=visit)

    def list_versions(self):
        first, *others = super().list_versions()
        second_run = [replace(item, run=2, held_out_loss=12.5) for item in others]
        return [replace(first, is_best=False), *second_run]


def sign_in(page, api_key):
    page.fill("#api-key", api_key)
    page.click("#login button")
    expect(page.locator("#walk-state")).to_have_text("Running")


def send_prompt(page):
    page.fill("#prompt", "a")
    page.click("#complete")


def test_young_run_has_a_whole_curve_after_a_long_one():
    backend = SecondRunBackend(start_slot=100_010, newest_slot=100_050)
    summary = asyncio.run(create_summarizer(backend).get_summary())
    assert [point.loss for point in summary.curve if point.loss] == [12.0] * 39
    assert {visit.held_out_loss for visit in summary.last_visits.values()} == {None, 12.0}
    assert backend.read_record_count < 1200


def test_runs_are_shown_apart(start_server, page):
    page.goto(start_server(SecondRunBackend(start_slot=20, newest_slot=40)).url)
    expect(page.locator("#curve-title")).to_have_text("Learning curve of run 2")
    ticks = page.locator("#curve text[text-anchor=end]").all_text_contents()
    assert ticks and all(float(tick) > 10 for tick in ticks)
    expect(page.locator("#versions td:nth-child(2):visible")).to_have_text(["2", "2", "1"])
    expect(page.locator("#worst-sites td:last-child")).to_have_text(["12.000"] * 19)
    events = ["rollback by s023", "new run started by s020"]
    expect(page.locator("#events td:nth-child(2)")).to_have_text(events)


def test_no_older_version_answers_after_a_withdrawal_and_a_reload(start_server, page):
    server = start_server(backend := FakeBackend([10, 20]))
    page.goto(server.url)
    send_prompt(page)
    expect(page.locator("#answer")).to_have_text("20:a")
    withdraw_version(backend, 20)
    page.reload()
    send_prompt(page)
    page.click("#complete-locally")
    expect(page.locator("#answer-error")).to_contain_text("No answer: no version for min_step 20")
    # A quorum that confirms a lower step does not take the page back either.
    backend.confirmed_step = 10
    send_prompt(page)
    expect(page.locator("#answer-error")).to_contain_text("step 10, and you have seen step 20")
    expect(page.locator("#answer")).to_be_empty()

    server.close()
    address = server.url.removeprefix("http://")
    start_server(FakeBackend([10], nonce=b"other"), listen_address=address)
    page.reload()
    send_prompt(page)
    expect(page.locator("#answer")).to_have_text("10:a")


def test_withdrawal_is_named_and_the_version_is_not_recommended(start_server, page):
    async def score_notes(*arguments):
        return LocalScores(9, 9, 0, LocalMetric(2, 0.1, 1, 0.1, -1, 0.1, "better"), None)

    async def refuse_read(min_step):
        raise ReadRefusedError("the newest version, step 20, is withdrawn")

    server = start_server(backend := FakeBackend([10, 20]))
    server.inference.score_local_notes = score_notes
    page.goto(server.url)
    page.click("#evaluate")
    expect(page.locator("#evaluation-conclusion")).to_contain_text("better off with step 20")
    withdraw_version(backend, 20)
    backend.resolve_version, backend.status_changes = refuse_read, {"published_step": 20}
    expect(page.locator("#evaluation-conclusion")).to_contain_text("step 20, has been withdrawn")
    expect(page.locator("#evaluation-scores tr")).to_have_count(0)
    expect(page.locator("[data-name='Published step']")).to_contain_text("withdrawn")
    send_prompt(page)
    expect(page.locator("#answer-error")).to_contain_text("step 20, is withdrawn")
    expect(page.locator("#complete-locally")).to_be_hidden()


def test_old_fleet_rows_keep_their_time(start_server, page):
    async def collect_no_reports():
        return {}

    server = start_server()
    server.backend.collect_member_reports = collect_no_reports
    page.goto(server.url)
    page.click("#ask-fleet")
    expect(page.locator("#fleet tr")).to_have_count(8)
    time = re.search("at (.*): ", page.locator("#fleet-state").text_content())[1]
    server.close()
    page.click("#ask-fleet")
    expect(page.locator("#fleet-state")).to_contain_text(f"failed. The table is from {time}.")


@pytest.mark.parametrize("prompt", ["private text", "hang"])
def test_next_user_sees_nothing_of_the_last_one(start_server, page, prompt):
    server = start_server(keys=API_KEYS)
    page.goto(server.url)
    sign_in(page, "operator-key")
    page.fill("#prompt", prompt)
    page.click("#complete")
    expect(page.locator("#answer")).to_contain_text("10:")
    expect(page.locator("#evaluation-card")).to_be_visible()
    page.evaluate("sessionStorage.setItem('parallax-api-key', 'revoked-key')")
    expect(page.locator("#login")).to_be_visible()
    expect(page.locator("#evaluation-conclusion")).to_be_empty()
    sign_in(page, "analyst-key")
    expect(page.locator("#prompt")).to_have_value("")
    expect(page.locator("#answer")).to_be_empty()
    expect(page.locator("#cancel")).to_be_hidden()


def test_asks_again_after_a_token_without_a_role(start_server, page):
    with Issuer() as issuer:
        page.goto(start_server(keys=API_KEYS, oidc=OidcConfig(issuer.url, "parallax")).url)
        page.fill("#api-key", issuer.create_token(roles=[]))
        page.click("#login button")
        expect(page.locator("#login-error")).to_contain_text("none of this site's roles")
        issuer.shutdown()
    page.fill("#api-key", "analyst-key")
    page.click("#login button")
    expect(page.locator("#prompt")).to_be_focused()

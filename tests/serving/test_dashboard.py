"""The ledger summary, and the dashboard in Chromium."""

import asyncio
import re

import msgspec
import pytest
from playwright.sync_api import expect

from parallax_walk.protocol.records import Kind
from parallax_walk.serving import ledger_summary
from parallax_walk.serving.ledger_reader import LedgerReader
from parallax_walk.serving.ledger_summary import LedgerSummarizer
from parallax_walk.serving.throttle import Throttle
from parallax_walk.status import HeldVersionStatus
from tests.serving.fakes import API_KEYS, FakeBackend, wait_until

MARKUP = '<img src="x" id="injected">'
LIST_CLIPPED_ELEMENTS = """[...document
    .querySelectorAll("html, .scroll, .card, #alerts p, #figures div")]
    .filter((e) => e.scrollWidth > e.clientWidth
        || (e.matches("p") && e.scrollHeight > e.clientHeight))
    .map((e) => e.textContent.slice(0, 80))"""


def create_summarizer(backend, retention_slots=500_000):
    return LedgerSummarizer(backend, LedgerReader(backend, Throttle(1)), retention_slots)


class TestSummary:
    @pytest.mark.parametrize(
        ("oldest_slot", "newest_slot"), [(1, 100), (1, 5000), (1, 10**9), (499_999, 10**6)]
    )
    def test_work_is_bounded(self, monkeypatch, oldest_slot, newest_slot):
        monkeypatch.setattr(ledger_summary, "REFRESH_INTERVAL_S", 0)
        backend = FakeBackend(site_count=600, newest_slot=newest_slot)
        backend.oldest_slot = oldest_slot
        summarizer = create_summarizer(backend)
        summary = asyncio.run(summarizer.get_summary())
        assert backend.read_record_count < 11_000
        assert 64 <= len(summary.curve) <= 128
        assert summary.curve[-1].step > 0.97 * backend.get_status().step

        backend.read_record_count = 0
        backend.newest_slot += 3
        summary = asyncio.run(summarizer.get_summary())
        assert backend.read_record_count < 100
        record = backend.create_record(backend.newest_slot)
        assert summary.last_visits[record.author].held_out_loss == record.visit.held_out_loss

    @pytest.mark.parametrize(
        "missing_slots", [range(1, 1600), range(1402, 1900), range(1, 2000, 2)]
    )
    def test_rows_that_arrive_late_are_included(self, monkeypatch, missing_slots):
        monkeypatch.setattr(ledger_summary, "REFRESH_INTERVAL_S", 0)
        backend = FakeBackend(site_count=600, newest_slot=2100)
        expected = asyncio.run(create_summarizer(backend).get_summary())
        backend.missing_slots = missing_slots
        summarizer = create_summarizer(backend)
        partial = asyncio.run(summarizer.get_summary())
        assert partial.newest_missing_slot == missing_slots[-1]
        assert partial.missing_slot_count == sum(slot > 300 for slot in missing_slots)
        backend.missing_slots = range(0)
        assert asyncio.run(summarizer.get_summary()) == expected

    def test_expired_and_very_recent_slots_are_not_reported_as_missing(self):
        backend = FakeBackend(newest_slot=2100)
        backend.oldest_slot, backend.missing_slots = 2001, range(2095, 2100)
        summary = asyncio.run(create_summarizer(backend, retention_slots=100).get_summary())
        assert summary.missing_slot_count == 0

    def test_step_offsets_of_the_curve_are_listed(self):
        backend = FakeBackend(newest_slot=100)
        create_record = backend.create_record
        published = msgspec.structs.replace(backend.manifest.genesis.published, step_offset=10**6)
        backend.create_record = lambda slot: (
            create_record(slot).replace_fields(published=published)
            if slot > 50
            else create_record(slot)
        )
        assert asyncio.run(create_summarizer(backend).get_summary()).step_offsets == [0, 10**6]

    def test_membership_records_are_listed_by_what_they_changed(self):
        backend = FakeBackend()
        create_record = backend.create_record

        def create_changed_record(slot):
            record = create_record(slot).replace_fields(manifest_serial=1 + (slot >= 20))
            if slot == 29:
                return record.replace_fields(kind=Kind.RECOVER, next_holder=None)
            is_membership = slot in (1, 10, 20, 30)
            return record.replace_fields(kind=Kind.MEMBERSHIP) if is_membership else record

        backend.create_record = create_changed_record
        summary = asyncio.run(create_summarizer(backend).get_summary())
        assert [(event.slot, event.kind) for event in summary.events] == [
            (30, "start"),
            (29, "recover"),
            (20, "manifest"),
            (1, "start"),
        ]

    def test_empty_ledger(self):
        summary = asyncio.run(create_summarizer(FakeBackend(newest_slot=0)).get_summary())
        assert (summary.curve, summary.last_visits) == ([], {})


class TestPage:
    def test_shows_600_sites_and_follows_the_token(self, start_server, page):
        backend = FakeBackend(site_count=600, newest_slot=2100)
        backend.unreachable = {"s100", "s101"}
        server = start_server(backend)
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.goto(server.url)
        expect(page.locator("#sites tr")).to_have_count(600)
        expect(page.locator("#map .site")).to_have_count(600)
        expect(page.locator("#map .site-label")).to_have_count(0)
        expect(page.locator("#map .unreachable")).to_have_count(2)
        expect(page.locator("#map .acceptor")).to_have_count(7)
        expect(page.locator("#curve .epoch")).to_have_count(4)
        expect(page.locator("#events tr").first).to_contain_text("token lost at s207")
        expect(page.locator("#walk-state")).to_have_text("Running")
        page.fill("#site-filter", "s290")
        expect(page.locator("#sites td")).to_have_text(
            ["s290", "ready", re.compile(r"≥ [0-9.]+ s ago")]
        )

        old_style = page.locator("#map .token").get_attribute("style")
        backend.newest_slot += 1
        expect(page.locator("#map .token")).not_to_have_attribute("style", old_style)
        backend.status_changes = {
            "pause_reason": "no quorum",
            "required_sites": ["s100", "s101"],
            "required_site_count": 1,
        }
        expect(page.locator("#alerts p")).to_contain_text(
            ["no quorum", "any 1 of these 2: s100, s101"]
        )
        expect(page.locator("#figures")).to_contain_text("≥ 0.3 s ago")
        server.close()
        expect(page.locator("#walk-state")).to_have_text("No connection")
        expect(page.locator("#alerts")).to_contain_text(re.compile(r"last updated [0-9.]+ s ago"))
        assert all(url.startswith(f"{server.url}/") for url in urls)

    def test_labels_the_sites_of_a_small_network(self, start_server, page):
        page.goto(start_server(FakeBackend(site_count=8)).url)
        expect(page.locator("#map .site-label")).to_have_text(
            [f"s{index:03}" for index in range(8)]
        )
        expect(page.locator("#map .trunk")).to_have_count(0)

    def test_asks_for_a_key_and_keeps_text_as_text(self, start_server, page):
        backend = FakeBackend(newest_slot=0)
        first_site, *other_sites = backend.manifest.sites
        first_site = msgspec.structs.replace(first_site, site_id=MARKUP, region=MARKUP)
        backend.manifest = msgspec.structs.replace(
            backend.manifest, name=MARKUP, sites=(first_site, *other_sites)
        )
        backend.status_changes = {"pause_reason": MARKUP}
        page.goto(start_server(backend, keys=API_KEYS).url)
        page.fill("#api-key", "wrong")
        page.click("#login button")
        expect(page.locator("#login-error")).to_have_text("The key is unknown.")
        page.fill("#api-key", "analyst-key")
        page.click("#login button")

        expect(page.locator("#prompt")).to_be_focused()
        page.fill("#prompt", MARKUP)
        page.click("#complete")
        expect(page.locator("#answer")).to_have_text(f"10:{MARKUP}")
        expect(page.locator("#cancel")).to_be_hidden()
        expect(page.locator("#complete")).to_be_focused()
        expect(page.locator("#answer-version")).to_have_text("answered by step 10")
        expect(page.locator("#sites")).to_contain_text(MARKUP)
        expect(page.locator("#injected")).to_have_count(0)
        expect(page.locator("#evaluation-card")).to_be_hidden()
        page.fill("#prompt", "crash")
        page.click("#complete")
        expect(page.locator("#answer-error")).to_contain_text("worker exited")
        expect(page.locator("#answer")).to_have_text("10:")

    def test_cancels_a_prompt_and_keeps_a_partial_answer(self, start_server, page):
        server = start_server()
        page.goto(server.url)
        page.fill("#prompt", "hang")

        def abort_connections():
            for task in list(server.server._acceptor._connections):
                task.get_loop().call_soon_threadsafe(task.cancel)

        for interrupt, message in (
            (lambda: page.click("#cancel"), "Cancelled."),
            (abort_connections, "The answer is incomplete: the connection to the node failed."),
            (server.close, re.compile("The answer is incomplete: the node is stopping; retry")),
        ):
            page.click("#complete")
            expect(page.locator("#answer")).to_have_text("10:")
            interrupt()
            expect(page.locator("#answer-error")).to_have_text(message)
            expect(page.locator("#answer")).to_have_text("10:")
            wait_until(lambda: server.inference.running_count == 0)

    @pytest.mark.parametrize("width", [360, 1280])
    def test_no_table_or_alert_is_cut_off(self, start_server, page, width):
        backend = FakeBackend(steps=(4305, 30_000), site_count=600)
        backend.unreachable = {f"s{index:03}" for index in range(1, 600)}
        backend.status_changes = {
            "step": 31_415_926_535_897,
            "live_neighbors": [],
            "pause_reason": "the acceptors lack a quorum. " * 12 + "Run `parallax recover`.",
            "required_sites": ["s100", "s101"],
            "required_site_count": 2,
            "held_versions": [HeldVersionStatus(30_100, "loss", "the loss rose " * 9)],
        }
        page.set_viewport_size({"width": width, "height": 800})
        page.goto(start_server(backend).url)
        expect(page.locator("#versions tr")).to_have_count(2)
        expect(page.locator("#alerts p")).to_contain_text(["no link", "recover", "s100, s101"])
        expect(page.locator("#figures div").filter(has_text="Holder")).to_contain_text("s041")
        assert page.evaluate(LIST_CLIPPED_ELEMENTS) == []

    def test_names_the_run_and_its_model(self, start_server, page):
        backend = FakeBackend()
        backend.status_changes = {"run": 2, "base_model": "publisher/second"}
        page.goto(start_server(backend).url)
        expect(page.locator("#subtitle")).to_contain_text("run 2, on publisher/second")

    def test_names_a_rate_limit(self, start_server, page):
        page.goto(start_server(max_requests_per_s=0.0001).url)
        expect(page.locator("#walk-state")).to_have_text("Rate limited")

    def test_follows_a_ledger_copy_a_failure_and_alarms_on_a_phone(self, start_server, page):
        backend = FakeBackend(steps=(10, 20), newest_slot=600)
        backend.missing_slots = range(400, 598)
        page.set_viewport_size({"width": 360, "height": 740})
        page.goto(start_server(backend).url)
        expect(page.locator("#history-state")).to_contain_text("slots missing: 198")
        page.fill("#site-filter", "s003")
        expect(page.locator("#sites td")).to_have_text(["s003", "ready", "unknown"])
        page.locator("#map .site").nth(3).hover()
        backend.missing_slots, backend.unreachable = range(0), {"s003"}
        expect(page.locator("#selection")).to_have_text(
            re.compile("s003.*unreachable.*[0-9] s ago")
        )
        expect(page.locator("#history-state")).to_be_empty()
        expect(page.locator("#events")).to_contain_text("token lost at s003")
        expect(page.locator("#curve text.best")).to_have_text("best 1.500")
        expect(page.locator("#curve .error-bar")).to_have_count(2)
        page.locator("#curve circle.best").hover(force=True)
        expect(page.locator("#curve-value")).to_have_text("step 10: version's loss 1.500")
        assert all(text.bounding_box()["height"] >= 11 for text in page.locator("#map text").all())
        backend.status_changes = {
            "held_versions": [HeldVersionStatus(30, "repetition", "it repeats one string")],
            "consecutive_held_count": 1,
            "has_fork": True,
            "pause_reason": "two histories",
            "certificate_error": "the certificate expired",
        }
        expect(page.locator("#held td")).to_have_text(["30", "it repeats one string"])
        expect(page.locator("#walk-state")).to_have_text("Fork")
        expect(page.locator("#alerts p")).to_contain_text(["histories", "repeats", "expired"])
        assert page.evaluate("document.documentElement.scrollWidth") == 360

"""The ledger summary, and the dashboard in Chromium."""

import asyncio
import shutil

import msgspec
import pytest
from playwright.sync_api import expect, sync_playwright

from parallax_walk.serving import ledger_summary
from parallax_walk.serving.ledger_summary import LedgerSummarizer
from parallax_walk.serving.throttle import Throttle
from tests.serving.fakes import API_KEYS, FakeBackend

MARKUP = '<img src="x" id="injected">'


@pytest.fixture
def page():
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable is None:
        pytest.skip("the dashboard tests need chromium on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert errors == []


class TestSummary:
    @pytest.mark.parametrize(
        ("oldest_slot", "newest_slot"), [(1, 100), (1, 5000), (1, 10**9), (499_999, 10**6)]
    )
    def test_work_is_bounded(self, monkeypatch, oldest_slot, newest_slot):
        monkeypatch.setattr(ledger_summary, "REFRESH_INTERVAL_S", 0)
        backend = FakeBackend(site_count=600, newest_slot=newest_slot)
        backend.oldest_slot = oldest_slot
        summarizer = LedgerSummarizer(backend, Throttle(1))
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

    def test_empty_ledger(self):
        summary = asyncio.run(
            LedgerSummarizer(FakeBackend(newest_slot=0), Throttle(1)).get_summary()
        )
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
        expect(page.locator("#events tr").first).to_contain_text("regenerate")
        expect(page.locator("#walk-state")).to_have_text("Running")
        page.fill("#site-filter", "s290")
        expect(page.locator("#sites td")).to_have_text(["s290", "ready", "5.3 s ago"])

        old_style = page.locator("#map .token").get_attribute("style")
        backend.newest_slot += 1
        expect(page.locator("#map .token")).not_to_have_attribute("style", old_style)
        backend.status_changes = {"pause_reason": "no quorum", "required_sites": ["s100", "s101"]}
        expect(page.locator("#alerts p")).to_contain_text(["no quorum", "s100, s101"])
        server.close()
        expect(page.locator("#walk-state")).to_have_text("No connection")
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

        page.fill("#prompt", MARKUP)
        page.click("#complete")
        expect(page.locator("#answer")).to_have_text(f"10:{MARKUP}")
        expect(page.locator("#answer-version")).to_have_text("answered by step 10")
        expect(page.locator("#sites")).to_contain_text(MARKUP)
        expect(page.locator("#injected")).to_have_count(0)
        page.fill("#prompt", "crash")
        page.click("#complete")
        expect(page.locator("#answer.error")).to_contain_text("worker exited")
        expect(page.locator("#answer-version")).to_be_empty()

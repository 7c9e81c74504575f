"""The dashboard in Chromium, over HTTPS, against real nodes that train with privacy."""

import asyncio
import re
import zipfile
from functools import partial

from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario
from tests.serving.fakes import API_KEYS
from tests.serving.test_access import write_certificate

SITE_ID = "s000"


async def wait_for_round(cluster):
    for _ in cluster.site_ids:
        await cluster.wait_for_event("saved", start_index=len(cluster.events))


async def check_running_walk(page):
    await page.fill("#api-key", "operator-key")
    await page.click("#login button")
    await expect(page.locator("#walk-state")).to_have_text("Running")
    await expect(page.locator("#figures")).to_contain_text(re.compile(r"% spent.*epsilon .* of 8"))
    await expect(page.locator("#curve text.best")).to_be_visible()
    async with page.expect_download() as download:
        await page.click("#versions tr[data-step='0'] button")
    with zipfile.ZipFile(await (await download.value).path()) as archive:
        assert "parallax-step-000000000/adapter_model.safetensors" in archive.namelist()
    await page.click("#evaluate")
    await expect(page.locator("#evaluation-scores td")).to_contain_text(["Loss", "±", "±", "±"])
    await expect(page.locator("#evaluation-conclusion")).to_contain_text("base model")
    await expect(page.locator("#events")).not_to_contain_text("manifest")


async def check_restart(cluster, page):
    """The page lists a regeneration from the outage, which its node must copy to an empty disk."""
    await cluster.kill_node(SITE_ID, partial(cluster.wipe_state, SITE_ID))
    await expect(page.locator("#walk-state")).to_have_text("No connection")
    await wait_for_round(cluster)
    start_index = len(cluster.events)
    # The token can leave a holder just before it is killed.
    while not any(event["event"] == "regenerated" for event in cluster.events[start_index:]):
        (holder,) = cluster.resolve_targets(["@holder"])
        await cluster.kill_node(holder)
        await wait_for_round(cluster)
        await cluster.start_node(holder)
    await cluster.start_node(SITE_ID)
    regenerated = await cluster.wait_for_event("regenerated", start_index=start_index)
    rows = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids[1:])).rows
    records = {row.record.slot: row.record for row in rows}
    parent, record = records[regenerated["slot"] - 1], records[regenerated["slot"]]
    expected_row = f"{record.step:,}token lost at {cluster.site_ids[parent.next_holder.site]}"
    await expect(page.locator("#events tr").filter(has_text=expected_row).first).to_be_attached()
    await expect(page.locator("#history-state")).to_be_empty()
    await expect(page.locator("#sites td:last-child")).to_have_text([re.compile("s ago$")] * 8)


async def check_isolation(cluster, page):
    links = cluster.get_partition_links([SITE_ID])
    cluster.cut_links(links)
    await expect(page.locator("#alerts")).to_contain_text("the walk may be running elsewhere")
    await expect(page.locator("#walk-state")).to_have_text("Cut off")
    await page.fill("#prompt", "Chief complaint:")
    await page.click("#complete")
    await page.click("#complete-locally")
    await expect(page.locator("#answer-version")).to_have_text(re.compile(r"step \d+, unconfirmed"))
    await expect(page.locator("#map .unreachable")).to_have_count(0)
    await expect(page.locator("#alerts")).to_contain_text(re.compile("paused: .*Required sites"))
    await page.click("#complete")
    await expect(page.locator("#answer-error")).to_contain_text("cannot confirm")
    cluster.heal_links(links)
    await expect(page.locator("#walk-state")).to_have_text("Running")
    await expect(page.locator("#answer-error")).to_be_empty()
    await expect(page.locator("#complete-locally")).to_be_hidden()


def test_page_follows_a_restart_and_an_isolation(tmp_path, chromium_path):
    certificate_path, key_path = map(str, write_certificate(tmp_path))

    def enable_https(config):
        api = replace(
            config.api, keys=API_KEYS, tls_certificate_file=certificate_path, tls_key_file=key_path
        )
        return replace(config, api=api)

    async def run_cluster():
        scenario = create_scenario(private=True, train_ms=200, publish_interval_s=3)
        options = ClusterOptions(proxy_all_links=True, edit_config=enable_https)
        async with (
            LocalCluster(scenario, tmp_path / "cluster", options) as cluster,
            async_playwright() as playwright,
        ):
            browser = await playwright.chromium.launch(executable_path=chromium_path)
            page = await browser.new_page(ignore_https_errors=True)
            page.set_default_timeout(120_000)
            expect.set_options(timeout=120_000)
            errors = []
            page.on("pageerror", lambda error: errors.append(error))
            await cluster.wait_for_event("saved", lambda event: event["site"] == SITE_ID)
            await page.goto(cluster.get_api_url(SITE_ID).replace("http:", "https:"))
            await check_running_walk(page)
            await check_restart(cluster, page)
            await check_isolation(cluster, page)
            assert errors == []

    asyncio.run(run_cluster())

"""Record clients of a private consortium while its nodes fail, and check the history.

python -m benchmarks.faults.release_check --seed 1 --sites 24 --depth auto --output DIRECTORY
"""

import argparse
import asyncio
import json
import sqlite3
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path
from random import Random

import aiohttp
from msgspec.structs import replace

from benchmarks.faults.release_check.checker import MARKER, check_file
from benchmarks.faults.release_check.faults import FAULT_KINDS, OPERATION_KINDS, FaultInjector
from benchmarks.faults.release_check.recorder import PROMPTS, Recorder, summarize_row
from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, create_scenario


def create_topology(arguments: argparse.Namespace) -> Scenario:
    """Return a ring with random chords, in which a site has about five neighbors."""
    random = Random(arguments.seed)
    scenario = create_scenario(arguments.sites, 6, private=True, seed=arguments.seed)
    site_ids = [site.id for site in scenario.sites]
    pairs = {(link.a, link.b) for link in scenario.links}
    pairs |= {
        (min(pair), max(pair)) for pair in (random.sample(site_ids, 2) for _ in site_ids[::2])
    }
    return replace(
        scenario,
        links=tuple(ScenarioLink(*pair, 100, random.choice((2, 30))) for pair in sorted(pairs)),
        adapter_mb=arguments.adapter_mb,
        train_ms=arguments.train_ms,
        publish_interval_s=arguments.publish_interval_s,
    )


async def wait_for_sites(
    recorder: Recorder, name: str, probe: Callable[[str], Awaitable[bool]], timeout_s: float
) -> bool:
    started_at, pending = time.time(), recorder.cluster.site_ids
    while pending and time.time() < started_at + timeout_s:
        results = await asyncio.gather(*map(probe, pending))
        pending = [site for site, result in zip(pending, results, strict=True) if not result]
        await asyncio.sleep(1 if pending else 0)
    recorder.add_entry("wait", name=name, pending=pending, duration_s=time.time() - started_at)
    return not pending


async def wait_for_recovery(recorder: Recorder, random: Random, timeout_s: float) -> bool:
    """Wait until every site has rejoined, knows an update from after now, and answers a read."""
    events = recorder.cluster.events
    step = max((event["step"] for event in events if event["event"] == "proposed"), default=0)

    async def has_recovered(site: str) -> bool:
        status = await recorder.fetch_status(site)
        if not status or status["pause_cause"] or status["step"] <= step:
            return False
        return bool((await recorder.send_read("stock", site, random))["status"] == 200)

    return await wait_for_sites(recorder, "recovery", has_recovered, timeout_s)


async def wait_for_updates(recorder: Recorder, timeout_s: float) -> None:
    events, first_index = recorder.cluster.events, len(recorder.cluster.events)

    async def has_update(site: str) -> bool:
        return any(e["event"] == "saved" and e["author"] == site for e in events[first_index:])

    await wait_for_sites(recorder, "update", has_update, timeout_s)


async def run_episodes(injector: FaultInjector, arguments: argparse.Namespace) -> None:
    recorder, deadline = injector.recorder, time.time() + arguments.duration_s
    index = 0
    if arguments.pin_texts:
        path = arguments.output / "texts.jsonl"
        path.write_text("".join(json.dumps({"text": text * 4}) + "\n" for text in PROMPTS))
        await injector.change_manifest(Random(0), "pin-texts", path)
    await asyncio.sleep(5)
    while time.time() < deadline:
        random = Random(f"{arguments.seed} {(index := index + 1)}")
        for site in injector.list_log_sites() + random.sample(recorder.cluster.site_ids, 4):
            if site not in injector.imaged_sites or random.random() < 0.3:
                await injector.create_backup(site)
        await asyncio.sleep(random.uniform(1, 5))
        kinds = random.sample(arguments.faults, min(len(arguments.faults), random.randint(1, 3)))
        injector.lost_disk_count, recorder.faulted_sites = 0, []
        recorder.add_entry("episode", index=index)
        await asyncio.gather(*(injector.inject_fault(k, Random(random.random())) for k in kinds))
        if not await wait_for_recovery(recorder, random, arguments.timeout_s):
            return
    await wait_for_updates(recorder, arguments.timeout_s)


async def record_final_state(injector: FaultInjector) -> None:
    recorder, cluster = injector.recorder, injector.cluster
    recorder.add_entry("end", site_ids=cluster.site_ids)
    saved_slots = [event["slot"] for event in cluster.events if event["event"] == "saved"]
    statuses = await asyncio.gather(*map(recorder.fetch_status, cluster.site_ids))
    slots = {status["site_id"]: status["slot"] for status in statuses if status}
    slot, end_slot, deadline = 0, max(*slots.values(), *saved_slots), time.time() + 30
    # A site copies its newest rows a moment after their certificate, so a gap is requested again.
    while slot < end_slot and time.time() < deadline:
        route = f"/admin/ledger?limit=200&first_slot={slot + 1}"
        for item in await recorder.fetch_json(max(slots, key=slots.__getitem__), route, 30) or []:
            if item["slot"] == slot + 1:
                recorder.add_entry("row", **summarize_row(item))
                slot += 1
    for site in cluster.site_ids[:3]:
        async with recorder.session.get(f"{cluster.get_api_url(site)}/metrics") as response:
            recorder.add_entry("metrics", text=await response.text())
    await cluster.stop_nodes()
    await injector.run_command("audit", cluster.get_config_path(cluster.site_ids[0]))
    for site, slot in slots.items():
        with closing(sqlite3.connect(cluster.get_state_directory(site) / "state.db")) as database:
            query = "SELECT slot, lower(hex(substr(hash, 1, 6))) FROM ledger WHERE slot <= ?"
            rows = database.execute(query, (slot,)).fetchall()
        paths = [path for path in cluster.get_site_directory(site).rglob("*") if path.is_file()]
        marked = [path.name for path in paths if MARKER.encode() in path.read_bytes()]
        recorder.add_entry("disk", site=site, slot=slot, rows=rows, marked_files=marked)


async def record_history(arguments: argparse.Namespace) -> None:
    options = ClusterOptions(lookahead_depth=arguments.depth, marker=MARKER, proxy_all_links=True)
    cluster = LocalCluster(create_topology(arguments), arguments.output, options)
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(40)
    ) as http:
        recorder = Recorder(cluster, http)
        injector = FaultInjector(recorder)
        try:
            with cluster.log.append_to_file(arguments.output / "log.jsonl"):
                async with cluster:
                    async with asyncio.TaskGroup() as group:
                        random = Random(arguments.seed)
                        clients = group.create_task(recorder.run_clients(random, arguments.rate))
                        await run_episodes(injector, arguments)
                        clients.cancel()
                    await record_final_state(injector)
        finally:
            entries = recorder.entries + [event | {"type": "log"} for event in cluster.events]
            (arguments.output / "history.json").write_text(json.dumps(entries))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=24)
    parser.add_argument("--depth", type=parse_lookahead_depth, default="auto")
    parser.add_argument("--duration-s", type=float, default=300, help="no episode starts later")
    parser.add_argument("--timeout-s", type=float, default=120, help="for each recovery")
    parser.add_argument("--rate", type=float, default=10, help="reads per second")
    parser.add_argument("--train-ms", type=float, default=500)
    parser.add_argument("--adapter-mb", type=float, default=0.05)
    parser.add_argument("--publish-interval-s", type=float, default=4)
    parser.add_argument("--pin-texts", action="store_true", help="publishes more versions")
    kinds = [*FAULT_KINDS, *OPERATION_KINDS, "lose_log"]
    parser.add_argument("--faults", nargs="+", choices=kinds, default=FAULT_KINDS)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    asyncio.run(record_history(arguments))
    return check_file(arguments.output / "history.json")


if __name__ == "__main__":
    sys.exit(main())

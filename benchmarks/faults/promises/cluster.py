"""A local cluster with changing members, operator commands, and the liveness checks."""

import asyncio
import json
import math
import shutil
import sqlite3
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from itertools import cycle
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.faults.promises.history import (
    MARKER,
    QUORUM_SIZE,
    Fault,
    History,
    Recovery,
    StatusSample,
)
from benchmarks.faults.promises.weight_files import list_intact_hashes
from parallax_walk.admin.authority import Authority
from parallax_walk.config.manifest import Manifest
from parallax_walk.storage.ledger_reader import read_ledger
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import Scenario, create_scenario
from parallax_walk.testbed.simulator.thresholds import get_answer_count

LIVENESS_TIMEOUT_S = 120.0
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=20)
REQUEST_ERRORS = (aiohttp.ClientError, TimeoutError)
# Unpinned weight files must be deleted "within seconds".
COLLECTION_DELAY_S = 10.0
STATUS_TIMEOUT_S = 1.0
# With six regions, any two of them may be lost.
REGION_COUNT = 6
# A status must advise `parallax recover` for this long before the operator runs it.
RECOVERY_ADVICE_S = 10.0
# `parallax recover` waits this long for leases to expire, if a quorum of sites is absent.
LEASE_WAIT_S = 40.0
ADAPTER_MB = 0.05
LOSS_KINDS = ("wipe", "file_copy", "disk_image", "corrupt_database", "remove_site")
REBOOT_KINDS = ("reboot", "blackout")


class LivenessError(Exception):
    pass


class CommandError(Exception):
    pass


def create_checked_scenario(
    seed: int,
    site_count: int,
    is_private: bool,
    adapter_mb: float = ADAPTER_MB,
    link_mbit_s: float | None = None,
) -> Scenario:
    random = Random(seed)
    settings = {"adapter_mb": adapter_mb, "train_ms": 60.0, "seed": seed, "private": is_private}
    scenario = create_scenario(site_count, REGION_COUNT, **settings)
    links = tuple(
        replace(link, mbit_s=link_mbit_s, rtt_ms=random.choice((0, 4, 30)))
        for link in scenario.links
    )
    return replace(scenario, links=links)


def has_loss_beside_reboots(faults: list[Fault]) -> bool:
    """In this episode a site lost its state, and with the rebooted ones it can be a quorum."""
    episode = [fault for fault in faults if fault.episode_ended_at == math.inf]
    lost = {site for fault in episode if fault.kind in LOSS_KINDS for site in fault.sites}
    rebooted = {site for fault in episode if fault.kind in REBOOT_KINDS for site in fault.sites}
    return bool(lost) and len(lost | rebooted) >= QUORUM_SIZE


class CheckedCluster(LocalCluster):
    def __init__(self, scenario: Scenario, directory: Path, history: History, **options: Any):
        options |= {
            "marker": MARKER,
            "proxy_all_links": True,
            "node_entry_point": "benchmarks.faults.promises.scanning_node:run_scanning_node",
        }
        super().__init__(scenario, directory, ClusterOptions(**options))
        self.history = history
        self.members = list(self.site_ids)
        self.authority_directory = self.directory / "authority"
        self.added_api_urls: dict[str, str] = {}
        # The neighbors of each added site. Its links have no proxy.
        self.added_neighbors: dict[str, list[str]] = {}
        # Added after a recovery with a possible loss. They must declare before their first charge.
        self.undeclared_site_ids: set[str] = set()
        self.operator_lock = asyncio.Lock()
        # The store id and slot on disk just before each database was damaged.
        self.damaged_databases: dict[str, tuple[int, int]] = {}
        # The number of state directories that the current episode may still lose or roll back.
        self.loss_budget = 0
        self.acceptors: list[str] = []
        self.held_steps: list[int] = []
        self.exported_tensors: dict[int, dict[str, Any]] = {}
        self.may_need_recovery = False
        self.backed_up_sites: set[str] = set()
        # By site, its file backups, oldest first.
        self.archives: dict[str, list[Path]] = {}
        self.surviving_hashes: dict[str, set[str]] = {}
        self.saved_step = self.saved_slot = self.saved_count = 0
        self.log.listeners.append(self._track_saved_slot)

    def get_api_url(self, site_id: str) -> str:
        return self.added_api_urls.get(site_id) or super().get_api_url(site_id)

    async def start_node(self, site_id: str) -> None:
        if site_id not in self.archives:
            await self.create_archive(site_id)
        await self.record_weights(site_id)
        self.log.append_event({"time": time.time(), "event": "node_spawned", "site": site_id})
        await super().start_node(site_id)
        self.history.repair_times.append(time.time())

    async def record_weights(self, site_id: str) -> set[str]:
        """Add the intact weights on the site's disk to its `surviving_hashes`, and return those."""
        hashes = await asyncio.to_thread(list_intact_hashes, self.get_state_directory(site_id))
        self.surviving_hashes[site_id] = hashes | self.surviving_hashes.get(site_id, set())
        return self.surviving_hashes[site_id]

    async def create_archive(self, site_id: str, file_delay_s: float = 0.0) -> None:
        """Copy the site's files one by one while its node runs, as `tar` does."""

        def copy_file(source: str, destination: str) -> None:
            time.sleep(file_delay_s)
            with suppress(FileNotFoundError):
                shutil.copy2(source, destination)

        archives, source = self.archives.setdefault(site_id, []), self.get_site_directory(site_id)
        archives.append(self.directory / "archives" / site_id / str(len(archives)))
        await asyncio.to_thread(shutil.copytree, source, archives[-1], copy_function=copy_file)

    @property
    def is_private(self) -> bool:
        return self.manifest.training.privacy.enabled

    def get_budget_path(self, site_id: str) -> Path:
        return self.get_site_directory(site_id) / "privacy-budget.sqlite"

    def list_events(self, name: str, site_id: str) -> list[dict[str, Any]]:
        return [item for item in self.events if (item["event"], item["site"]) == (name, site_id)]

    def load_manifest(self) -> Manifest:
        return Authority(self.authority_directory).load_manifest()

    async def fetch_json(self, site_id: str, route: str, body: object = None) -> Any:
        method, url = "GET" if body is None else "POST", self.get_api_url(site_id) + route
        async with aiohttp.request(
            method, url, json=body, timeout=REQUEST_TIMEOUT, raise_for_status=True
        ) as response:
            return await response.json()

    async def fetch_statuses(self) -> dict[str, Any]:
        """Return the status of each member that answers, and add it to the history."""
        statuses = {}

        async def fetch_status(site_id: str) -> None:
            with suppress(*REQUEST_ERRORS):
                async with asyncio.timeout(STATUS_TIMEOUT_S):
                    statuses[site_id] = await self.fetch_json(site_id, "/admin/status")

        await asyncio.gather(*map(fetch_status, self.members))
        return dict(sorted(statuses.items()))

    async def sample_statuses(self) -> None:
        while True:
            sampled_at = time.time()
            for status in (await self.fetch_statuses()).values():
                sample = msgspec.convert(status | {"sampled_at": sampled_at}, StatusSample)
                self.history.statuses.append(sample)
            await asyncio.sleep(1)

    def read_charges(self, site_id: str, split: str) -> list[tuple[float, float, int]]:
        query = "SELECT noise_multiplier, sample_rate, release_count FROM charges WHERE split = ?"
        if not (path := self.get_budget_path(site_id)).exists():
            return []
        with closing(sqlite3.connect(path)) as database:
            return database.execute(query, (split,)).fetchall()

    def check_uncharged(self, site_id: str) -> None:
        """An evaluation report logs no `privacy_charged`, so only the budget file shows it."""
        is_charged = self.list_events("privacy_charged", site_id) or any(
            self.read_charges(site_id, split) for split in ("training", "held_out")
        )
        detail = f"{site_id} trained or reported without a declaration"
        self.history.check_condition(not is_charged, "privacy", detail)

    async def declare_budgets(self) -> None:
        """Follow docs/privacy.md at each site that asks for a declaration after a recovery."""
        poll_counts: dict[str, int] = {}
        while True:
            await asyncio.sleep(2)
            for site_id, status in (await self.fetch_statuses()).items():
                # The members' tables are too few if the site still lacks them while all run.
                is_complete = status["reachable_count"] == len(self.members)
                lacks_tables = is_complete and "too few members have answered" in str(status)
                poll_counts[site_id] = poll_counts.get(site_id, 0) + 1 if lacks_tables else 0
                if "the consortium was recovered since" in str(status):
                    await self._declare_budget(site_id, may_lack_tables=False)
                elif poll_counts[site_id] > 8:
                    await self._declare_budget(site_id, self._has_too_few_intact_members())

    def _has_too_few_intact_members(self) -> bool:
        """Return whether the last fault has left fewer members their state than can replace."""
        started_at = max((fault.started_at for fault in self.history.faults), default=math.inf)
        lost = {site for site, lost_at in self.history.state_losses if lost_at >= started_at}
        return len(set(self.members) - lost) < get_answer_count(len(self.members))

    async def _declare_budget(self, site_id: str, may_lack_tables: bool) -> None:
        is_restored = any(site == site_id for site, _ in self.history.state_losses)
        is_expected = is_restored or may_lack_tables or site_id in self.undeclared_site_ids
        self.history.check_condition(is_expected, "no operator", f"{site_id} needs a declaration")
        budgets = [
            msgspec.structs.asdict(sample.privacy_budget)
            for sample in self.history.statuses
            if sample.site_id == site_id and sample.privacy_budget
        ] + self.list_events("privacy_charged", site_id)
        training, held_out = (
            min(100, math.ceil(100 * max((item.get(name) or 0 for item in budgets), default=0)))
            for name in ("spent_share", "held_out_spent_share")
        )
        options = ("--training-percent", training, "--held-out-percent", held_out)
        config_path = self.get_config_path(site_id)
        # A fault replaces a site's files only after `kill_node`, which waits for this lock.
        async with self.site_locks[site_id]:
            if not self.is_node_running(site_id):
                return
            if site_id in self.undeclared_site_ids:
                self.check_uncharged(site_id)
                self.undeclared_site_ids.remove(site_id)
            await self.run_command("site", "declare-budget", config_path, *options)
        self.history.declaration_count += 1
        self.history.repair_times.append(time.time())

    def is_recovery_advised(self, status: dict[str, Any]) -> bool:
        return "parallax recover" in (status["pause_reason"] or "")

    async def run_recover_command(self, site_id: str) -> Any:
        options = ("--url", self.get_api_url(site_id), "--authority", self.authority_directory)
        return await self.run_command("recover", "--yes", "--observe", 2, *options)

    async def run_recovery(self, status: dict[str, Any]) -> None:
        """Run `parallax recover` if it is still advised after `RECOVERY_ADVICE_S`."""
        await asyncio.sleep(RECOVERY_ADVICE_S)
        site_id, slot = status["site_id"], status["slot"]
        status = await self.fetch_json(site_id, "/admin/status")
        if status["slot"] != slot or not self.is_recovery_advised(status):
            return
        message = f"{status['pause_reason']} after {self.history.faults[-3:]}"
        is_justified = self.may_need_recovery or has_loss_beside_reboots(self.history.faults)
        self.history.check_condition(is_justified, "no operator", message)
        await self.record_recovery(site_id, [])

    async def record_recovery(self, site_id: str, absent_sites: list[str]) -> None:
        sites = [site for site in self.members if site not in absent_sites]
        surviving_hashes = {site: await self.record_weights(site) for site in sites}
        started_at, faults = time.time(), self.history.faults[-3:]
        try:
            report = await self.run_recover_command(site_id)
        except CommandError as error:
            raise LivenessError(f"`parallax recover` failed after {faults}: {error}") from None
        self.history.repair_times.append(time.time())
        duration_s = time.time() - started_at
        self.history.check_condition(
            (duration_s >= LEASE_WAIT_S) == (len(absent_sites) >= QUORUM_SIZE),
            "lease",
            f"`parallax recover` took {duration_s:.0f} s without {absent_sites} after {faults}",
        )
        fields = {
            "started_at": started_at,
            "absent_sites": absent_sites,
            "surviving_hashes": surviving_hashes,
        }
        self.history.recoveries.append(msgspec.convert(report | fields, Recovery))

    async def restart_site(
        self, site_id: str, downtime_s: float, edit_files: Callable[[], None] | None = None
    ) -> None:
        await self.kill_node(site_id, edit_files)
        await asyncio.sleep(downtime_s)
        await self.ensure_running(site_id)

    async def run_command(self, *arguments: object) -> Any:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "parallax_walk"),
            *map(str, arguments),
            "--json",
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        output, errors = await process.communicate()
        if process.returncode:
            raise CommandError(f"{arguments}: {errors.decode()[-400:]}{output.decode()[-400:]}")
        return json.loads(output)

    async def sign_change(self, *arguments: object) -> None:
        await self.run_command("consortium", *arguments, "--authority", self.authority_directory)

    async def apply_change(self, *arguments: object) -> None:
        await self.sign_change(*arguments)
        await self.push_manifest(self.members)

    async def push_manifest(self, site_ids: list[str]) -> None:
        """Try the sites in turn while faults or safety checks refuse the newest manifest."""
        targets, manifest_file = cycle(site_ids), self.authority_directory / "manifest.json"

        async def try_push() -> bool:
            url = self.get_api_url(next(targets))
            await self.run_command("consortium", "push", manifest_file, "--url", url)
            return True

        await self.retry_until(try_push, "the push of a manifest")

    def install_files(self, site_id: str, *names: str) -> None:
        for name in names:
            source = f"certificates/{site_id}.crt" if name == "site.crt" else name
            temporary_path = self.get_site_directory(site_id) / "incoming"
            shutil.copyfile(self.authority_directory / source, temporary_path)
            temporary_path.replace(temporary_path.with_name(name))

    async def retry_until(self, probe: Callable[[], Awaitable[object]], description: str) -> None:
        deadline, cause = time.monotonic() + LIVENESS_TIMEOUT_S, "the condition is false"
        while time.monotonic() < deadline:
            self.check_services()
            try:
                if await probe():
                    return
            except (*REQUEST_ERRORS, CommandError) as error:
                cause = repr(error)
            await asyncio.sleep(0.2)
        raise LivenessError(f"{description} took over {LIVENESS_TIMEOUT_S:g} s: {cause}")

    async def wait_for_save(self) -> None:
        saved_count = self.saved_count

        async def has_saved() -> bool:
            # A node that starts on a full disk exits, and stays stopped until the episode's end.
            site_id = next(filter(self.is_node_running, self.members), self.members[0])
            status = await self.fetch_json(site_id, "/admin/status")
            if self.is_recovery_advised(status):
                await self.run_recovery(status)
            return self.saved_count > saved_count

        await self.retry_until(has_saved, "the next save")

    async def wait_for_recovery(self) -> None:
        """Require new work from every member, fresh reads everywhere and an intact committee."""
        started_at = time.monotonic()
        await self.wait_for_save()
        first_index, first_slot = len(self.events), self.saved_slot
        serial = self.load_manifest().serial
        store_ids, voter_ids = {}, {}

        async def check_site(site_id: str) -> None:
            async def is_healthy() -> bool:
                status = await self.fetch_json(site_id, "/admin/status")
                store_ids[site_id] = status["store_id"]
                voter_ids[site_id] = status["voter_id"]
                return (
                    status["pause_reason"] is status["storage_error"] is None
                    and status["manifest_serial"] == serial
                    and status["slot"] > first_slot
                )

            async def has_new_update() -> bool:
                events = self.events[first_index:]
                return any(e["event"] == "saved" and e["author"] == site_id for e in events)

            await self.retry_until(is_healthy, f"a healthy status at {site_id}")
            await self.retry_until(has_new_update, f"a saved update of {site_id}")
            body = {"prompt": "a", "max_tokens": 1}
            await self.retry_until(
                lambda: self.fetch_json(site_id, "/v1/completions", body), f"a read at {site_id}"
            )

        async def has_intact_committee() -> bool:
            manifest = self.load_manifest()
            status = await self.fetch_json(self.members[0], "/admin/status")
            route = f"/admin/ledger?first_slot={max(1, status['slot'] - 30)}&limit=60"
            items = await self.fetch_json(self.members[0], route)
            self.acceptors = status["acceptors"]
            return bool(items) and all(
                voter_ids.get(manifest.sites[site].site_id) == voter_id
                for site, voter_id in items[-1]["fields"]["acceptors"]
            )

        await asyncio.gather(*map(check_site, self.members))
        self.history.recovery_durations_s.append(time.monotonic() - started_at)
        await self.retry_until(has_intact_committee, "the replacement of wiped acceptors")
        for site_id, (store_id, slot) in self.damaged_databases.items():
            starts = self.list_events("node_started", site_id)
            self.history.check_condition(
                store_ids.get(site_id) != store_id or starts[-1]["slot"] >= slot,
                "damaged database",
                f"{site_id} kept its store id and went from slot {slot} to {starts[-1]['slot']}",
            )
        self.damaged_databases.clear()

    async def pause_and_converge(self) -> None:
        await self.apply_change("pause")

        async def has_converged() -> bool:
            statuses = [await self.fetch_json(site, "/admin/status") for site in self.members]
            slot = statuses[0]["slot"]
            if any(
                (item["slot"], item["published_step"]) != (slot, item["step"])
                or item["commit_age_s"] < COLLECTION_DELAY_S
                for item in statuses
            ):
                return False
            ledgers = {s: list(read_ledger(self.get_state_directory(s))) for s in self.members}
            row_count = slot
            if any(fault.kind == "restore_all_sites" for fault in self.history.faults):
                # The rows between a backup and a later recovery are on no disk.
                row_count = len({row.record.slot for rows in ledgers.values() for row in rows})
            for site_id, rows in ledgers.items():
                versions = (await self.fetch_json(site_id, "/v1/versions"))["data"]
                is_complete = len(rows) == row_count and rows[-1].record.slot == slot
                if not is_complete or statuses[0]["step"] not in [v["step"] for v in versions]:
                    return False
                message = f"{site_id} stores {versions}"
                if not any(item["step"] == 0 for item in versions):
                    raise CommandError(f"step 0 is missing: {message}")
                # `check_publications` checks that the ledger's best version follows the rule.
                best = rows[-1].record.review.best
                expected_steps = [best.step] if best else []
                if [item["step"] for item in versions if item["is_best"]] != expected_steps:
                    raise CommandError(f"the best version is missing or wrong: {message}")
            self.history.final_slot = slot
            return True

        await self.retry_until(has_converged, "the same ledger and version on every paused site")

    async def record_resources(self) -> None:
        for site_id in filter(self.is_node_running, self.members):
            process = psutil.Process(self.nodes[site_id].pid)
            self.history.resident_mb.append(process.memory_info().rss / 1e6)
            self.history.descriptor_counts.append(process.num_fds())
            with suppress(*REQUEST_ERRORS):
                url = f"{self.get_api_url(site_id)}/metrics"
                async with aiohttp.request("GET", url, timeout=REQUEST_TIMEOUT) as response:
                    self.history.metrics_pages.append(await response.text())

    async def audit_sites(self) -> None:
        for site_id in self.members:
            try:
                await self.run_command("audit", self.get_config_path(site_id))
            except CommandError as error:
                self.history.add_violation("audit", str(error))

    def _track_saved_slot(self, event: dict[str, Any]) -> None:
        if event["event"] == "saved":
            # A recovery can return to an earlier slot, but not to an earlier step.
            if event["step"] > self.saved_step:
                self.saved_step, self.saved_slot = event["step"], event["slot"]
            self.saved_count += 1

"""Faults on the processes, links and files of a local cluster."""

import asyncio
import shutil
import sqlite3
import sys
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from random import Random

from benchmarks.faults.release_check.recorder import Recorder
from parallax_walk.testbed.faults.snapshots import restore_image

LOSS_KINDS = ("wipe", "new_disk", "file_restore", "image_restore")
FAULT_KINDS = (
    *("kill", "terminate", "pause", "partition", "one_way_partition", "split"),
    *("power_loss", "reboot", "blackout", "crash_loop", *LOSS_KINDS),
)
OPERATION_KINDS = ("roll_back", "pause_walk", "change_depth")
# The documented number of unnoticed rollbacks that lose nothing, from four members on.
MAX_LOST_DISK_COUNT = 3
BUDGET_NAME = "privacy-budget.sqlite"


def copy_existing_file(source: str, destination: str) -> None:
    with suppress(FileNotFoundError):
        shutil.copy2(source, destination)


class FaultInjector:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.cluster = recorder, recorder.cluster
        self.lost_disk_count = 0
        # A backup serves as an image only while the state directory keeps its inodes.
        self.imaged_sites: set[str] = set()
        self.operator_lock = asyncio.Lock()

    def get_backup_directory(self, site: str) -> Path:
        return self.cluster.directory / "backups" / site

    def list_log_sites(self) -> list[str]:
        row = self.recorder.newest_row
        indexes = [index for index, _ in row.get("acceptors", [])] + [row.get("learner")]
        return [self.cluster.site_ids[index] for index in indexes if index is not None]

    def choose_sites(self, random: Random) -> list[str]:
        log, log_sites = self.cluster.log, self.list_log_sites()
        token_sites = [site for site in (log.holder, log.receiver, log.previous) if site]
        random.shuffle(log_sites)
        others = random.sample(self.cluster.site_ids, len(self.cluster.site_ids) // 4)
        choices = (
            *(token_sites[:1], token_sites, log_sites[:3] + token_sites[:1], log_sites[:4]),
            *(log_sites, token_sites + log_sites, others),
        )
        return list(dict.fromkeys(random.choice(choices)))

    async def create_backup(self, site: str) -> None:
        source, backup = self.cluster.get_site_directory(site), self.get_backup_directory(site)
        shutil.rmtree(backup, ignore_errors=True)
        self.cluster.pause_node(site)
        await asyncio.sleep(0.01)
        shutil.copytree(source / "state", backup / "state", copy_function=copy_existing_file)
        self.cluster.resume_node(site)
        if (source / BUDGET_NAME).exists():
            with (
                closing(sqlite3.connect(source / BUDGET_NAME)) as original,
                closing(sqlite3.connect(backup / BUDGET_NAME)) as copy,
            ):
                original.backup(copy)
        self.imaged_sites.add(site)

    def edit_files(self, kind: str, site: str) -> None:
        directory, backup = self.cluster.get_site_directory(site), self.get_backup_directory(site)
        # The worker of a killed node exits a moment later. On a real machine, both stop at once.
        time.sleep(0.5)
        if kind not in ("wipe", "file_restore"):
            self.cluster.reboot_machine(site)
        if kind not in LOSS_KINDS:
            return
        if kind == "image_restore" and site in self.imaged_sites:
            restore_image(directory / "state", backup / "state")
        else:
            self.imaged_sites.discard(site)
            self.cluster.wipe_state(site)
            if kind.endswith("restore") and backup.exists():
                shutil.copytree(backup / "state", directory / "state", dirs_exist_ok=True)
        if kind != "wipe":
            for path in [*directory.glob(f"{BUDGET_NAME}*"), *directory.glob("last-run.*")]:
                path.unlink()
            if kind != "new_disk" and (backup / BUDGET_NAME).exists():
                shutil.copy2(backup / BUDGET_NAME, directory)

    async def restart_site(self, kind: str, site: str, downtime_s: float) -> None:
        is_clean = kind in ("terminate", "reboot")
        stop_node = self.cluster.terminate_node if is_clean else self.cluster.kill_node
        keeps_files = kind in ("kill", "terminate")
        # SIGTERM does not reach a process that an overlapping fault has suspended.
        self.cluster.resume_node(site)
        await stop_node(site, None if keeps_files else partial(self.edit_files, kind, site))
        await asyncio.sleep(downtime_s)
        await self.cluster.ensure_running(site)

    async def run_command(self, *arguments: object) -> bool:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "parallax_walk", *map(str, arguments)),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output = (await process.communicate())[0].decode()
        fields = {"arguments": list(map(str, arguments)), "exit_code": process.returncode}
        self.recorder.add_entry("command", **fields, output=output)
        return process.returncode == 0

    async def change_manifest(self, random: Random, *arguments: object) -> None:
        authority = self.cluster.directory / "authority"
        if await self.run_command("consortium", *arguments, "--authority", authority):
            for _ in range(20):
                url = self.cluster.get_api_url(random.choice(self.cluster.site_ids))
                manifest_path = authority / "manifest.json"
                if await self.run_command("consortium", "push", manifest_path, "--url", url):
                    return
                await asyncio.sleep(3)

    async def run_operation(self, kind: str, random: Random) -> None:
        async with self.operator_lock:
            self.recorder.add_entry("operation", kind=kind)
            if kind == "roll_back":
                step = random.choice(sorted(self.recorder.answered_steps)[-3:])
                url = self.cluster.get_api_url(random.choice(self.cluster.site_ids))
                await self.change_manifest(random, "rollback", step, "--url", url)
            elif kind == "pause_walk":
                await self.change_manifest(random, "pause")
                await self.change_manifest(random, "resume")
            else:
                configured_depth = self.cluster.options.lookahead_depth
                for depth in (0 if configured_depth else "auto", configured_depth):
                    await self.change_manifest(random, "set", f"training.lookahead_depth={depth}")
                    await asyncio.sleep(3)

    async def inject_fault(self, kind: str, random: Random) -> None:
        await asyncio.sleep(random.choice((0, 0.3, 1, 2.5, 5)))
        if kind in OPERATION_KINDS:
            return await self.run_operation(kind, random)
        cluster, sites = self.cluster, self.choose_sites(random)
        duration_s = random.choice((0.2, 2, 5, 9, 14, 26))
        if kind == "blackout":
            sites = cluster.site_ids
        elif kind == "split":
            first, count = random.randrange(len(cluster.site_ids)), len(cluster.site_ids) // 3
            sites = list(dict.fromkeys(sites + (cluster.site_ids * 2)[first : first + count]))
        elif kind in LOSS_KINDS:
            sites = sorted(sites, key=lambda site: site not in self.imaged_sites)
            sites = sites[: MAX_LOST_DISK_COUNT - self.lost_disk_count]
            self.lost_disk_count += len(sites)
        elif kind == "lose_log":
            kind, sites = "new_disk", self.list_log_sites()
        entry = self.recorder.add_entry("fault", kind=kind, sites=sites, duration_s=duration_s)
        self.recorder.faulted_sites += sites
        if kind == "pause":
            for site in sites:
                cluster.pause_node(site)
            await asyncio.sleep(duration_s)
            for site in sites:
                cluster.resume_node(site)
        elif kind in ("partition", "one_way_partition", "split"):
            links = cluster.get_partition_links(sites, kind == "one_way_partition")
            if random.random() < 0.5:
                links = [(receiver, sender) for sender, receiver in links]
            cluster.cut_links(links)
            await asyncio.sleep(duration_s)
            cluster.heal_links(links)
        elif kind == "crash_loop":
            for _ in range(4):
                await asyncio.gather(*(self.restart_site("kill", site, 0) for site in sites))
                await asyncio.sleep(random.uniform(0.3, 3))
        else:
            downtimes = {site: duration_s * random.uniform(0.3, 1) for site in sites}
            await asyncio.gather(*(self.restart_site(kind, *item) for item in downtimes.items()))
        entry["ended_at"] = time.time()

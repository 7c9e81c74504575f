"""Backups of running sites, and the ways in which a site loses its state directory."""

import asyncio
import shutil
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

from benchmarks.faults.promises.cluster import CheckedCluster
from parallax_walk.storage.ledger_reader import read_ledger
from parallax_walk.testbed.faults.snapshots import restore_image
from parallax_walk.training.privacy.budget import STATE_COPY_NAME

LOSS_METHODS = ("file_copy", "disk_image", "wipe")


def get_backup_directory(cluster: CheckedCluster, site_id: str) -> Path:
    return cluster.directory / "backups" / site_id


def copy_database(source_path: Path, destination_path: Path) -> None:
    with (
        closing(sqlite3.connect(source_path)) as source,
        closing(sqlite3.connect(destination_path)) as destination,
    ):
        source.backup(destination)


async def create_backup(cluster: CheckedCluster, site_id: str) -> None:
    """Copy the state directory at one instant, as a file system snapshot does, and the budget."""
    directory = get_backup_directory(cluster, site_id)
    shutil.rmtree(directory, ignore_errors=True)
    cluster.pause_node(site_id)
    await asyncio.sleep(0.02)
    try:
        # A worker is not paused, and renames its temporary file to the copy of the budget.
        skip_names = shutil.ignore_patterns(f".{STATE_COPY_NAME}.*")
        shutil.copytree(
            cluster.get_state_directory(site_id), directory / "state", ignore=skip_names
        )
    finally:
        cluster.resume_node(site_id)
    if (budget_path := cluster.get_budget_path(site_id)).exists():
        await asyncio.to_thread(copy_database, budget_path, directory / budget_path.name)
    cluster.backed_up_sites.add(site_id)


def record_ledger(cluster: CheckedCluster, site_id: str) -> None:
    directory = cluster.get_state_directory(site_id)
    cluster.history.state_losses.append((site_id, time.time()))
    cluster.surviving_hashes.pop(site_id, None)
    if (directory / "state.db").exists():
        cluster.history.destroyed_rows.update(list(read_ledger(directory)))


def reboot_site(cluster: CheckedCluster, site_id: str) -> None:
    with suppress(FileNotFoundError):
        cluster.reboot_machine(site_id)


def restore_archive(cluster: CheckedCluster, site_id: str, archive: Path, has_budget: bool) -> None:
    """Replace a stopped site's state directory and, with `has_budget`, its budget files."""
    discard_state(cluster, site_id, "wipe")
    directory = cluster.get_state_directory(site_id)
    if (archive / directory.name).exists():
        shutil.copytree(archive / directory.name, directory, dirs_exist_ok=True)
    if has_budget:
        budget_path = cluster.get_budget_path(site_id)
        for path in budget_path.parent.glob(f"{budget_path.name}*"):
            path.unlink()
        for path in archive.glob(f"{budget_path.name}*"):
            shutil.copy2(path, budget_path.parent)
        cluster.history.budget_restores.append((site_id, time.time()))


def discard_state(cluster: CheckedCluster, site_id: str, method: str) -> None:
    """Apply one of `LOSS_METHODS` to a stopped site."""
    record_ledger(cluster, site_id)
    directory, backup = cluster.get_state_directory(site_id), get_backup_directory(cluster, site_id)
    if method == "disk_image" and backup.exists():
        budget_path = cluster.get_budget_path(site_id)
        restore_image(directory, backup / "state")
        if (backup / budget_path.name).exists():
            copy_database(backup / budget_path.name, budget_path)
            cluster.history.budget_restores.append((site_id, time.time()))
        reboot_site(cluster, site_id)
        return
    cluster.wipe_state(site_id)
    if method == "file_copy" and backup.exists():
        shutil.copytree(backup / "state", directory, dirs_exist_ok=True)
    # The inodes have changed, so the backup can no longer serve as a disk image.
    cluster.backed_up_sites.discard(site_id)

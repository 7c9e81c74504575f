"""A local cluster that runs until it is interrupted or told to stop."""

import asyncio
import fcntl
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
import psutil

from parallax_walk.status import PauseCause
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.cluster.processes import ClusterError
from parallax_walk.testbed.scenario import Scenario

INFO_FILE_NAME = "cluster.json"
LOCK_FILE_NAME = "cluster.lock"
STOP_TIMEOUT_S = 60.0
_OPERATOR_CAUSES = (
    PauseCause.ORDERED,
    PauseCause.DAMAGED_VERSIONS,
    PauseCause.AWAITS_IMPORT,
    PauseCause.NEEDS_RECOVERY,
    PauseCause.FORK,
    PauseCause.MANIFEST_CONFLICT,
)


class ClusterInfo(msgspec.Struct):
    """`create_time` tells the supervisor from a later process with the same pid."""

    pid: int
    create_time: float
    # Empty until the walk has started.
    api_urls: dict[str, str] = {}
    # Set if the walk started in a pause that only an operator can end.
    pause_reason: str | None = None


class _ServedCluster(LocalCluster):
    pause_reason: str | None = None

    async def wait_for_walk(self) -> None:
        start = asyncio.ensure_future(super().wait_for_walk())
        try:
            while not (await asyncio.wait([start], timeout=0.5))[0]:
                if reason := await self._find_operator_pause():
                    self.pause_reason = reason
                    return
            start.result()
        finally:
            start.cancel()

    async def _find_operator_pause(self) -> str | None:
        try:
            statuses = [await self.get_status(site_id) for site_id in self.site_ids]
        except aiohttp.ClientError:
            return None
        reasons = (item.pause_reason for item in statuses if item.pause_cause in _OPERATOR_CAUSES)
        return next(reasons, None)


async def serve_cluster(
    scenario: Scenario,
    directory: Path,
    options: ClusterOptions,
    announce: Callable[[ClusterInfo], None],
) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    task = asyncio.current_task()
    assert task is not None
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    cluster = _ServedCluster(scenario, directory, options)
    info = ClusterInfo(os.getpid(), psutil.Process().create_time())
    with (directory / LOCK_FILE_NAME).open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ClusterError(f"a cluster is already running in {directory}") from None
        write_info(directory, info)
        with (
            cluster.log.append_to_file(directory / "events.jsonl"),
            suppress(asyncio.CancelledError),
        ):
            async with cluster:
                info.api_urls = {site: cluster.get_api_url(site) for site in cluster.site_ids}
                info.pause_reason = cluster.pause_reason
                write_info(directory, info)
                announce(info)
                while True:
                    await asyncio.sleep(1)
                    cluster.check_services()
                    cluster.events.clear()


def write_info(directory: Path, info: ClusterInfo) -> None:
    partial_path = directory / f"{INFO_FILE_NAME}.partial"
    partial_path.write_bytes(msgspec.json.encode(info))
    partial_path.replace(directory / INFO_FILE_NAME)


def find_running_cluster(directory: Path) -> ClusterInfo | None:
    with suppress(FileNotFoundError, psutil.NoSuchProcess):
        info = msgspec.json.decode((directory / INFO_FILE_NAME).read_bytes(), type=ClusterInfo)
        process = psutil.Process(info.pid)
        if process.create_time() == info.create_time and process.status() != psutil.STATUS_ZOMBIE:
            return info
    return None


async def stop_cluster(directory: Path) -> None:
    info = find_running_cluster(directory)
    if info is None:
        raise ClusterError(f"no cluster is running in {directory}")
    os.kill(info.pid, signal.SIGTERM)
    try:
        async with asyncio.timeout(STOP_TIMEOUT_S):
            while find_running_cluster(directory):
                await asyncio.sleep(0.05)
    except TimeoutError:
        raise ClusterError(f"process {info.pid} did not exit within {STOP_TIMEOUT_S} s") from None

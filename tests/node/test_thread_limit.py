"""A node whose process cannot start a thread keeps running, and resumes its work afterwards."""

import asyncio
import threading

import pytest

from parallax_walk import threads
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.node import scheduler
from parallax_walk.node.asyncio_host import ThreadedDisk
from parallax_walk.node.removal_monitor import RemovalMonitor


@pytest.fixture
def thread_limit(monkeypatch):
    def refuse_start(thread):
        raise RuntimeError("can't start new thread")

    for module in (scheduler, threads):
        monkeypatch.setattr(module, "THREAD_RETRY_INTERVAL_S", 0.01)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_start)
        yield patch


def test_disk_operations_run_once_and_in_order_after_the_limit(thread_limit):
    async def run_operations():
        disk, calls, results = ThreadedDisk(None, scheduler.Scheduler()), [], asyncio.Queue()
        for index in range(3):
            disk.run_io(lambda index=index: calls.append(index), results.put_nowait)
        await asyncio.sleep(0.05)
        assert calls == []
        thread_limit.undo()
        for _ in range(3):
            assert await asyncio.wait_for(results.get(), 30) is None
        disk.close()
        return calls

    assert asyncio.run(run_operations()) == [0, 1, 2]


def test_daemon_job_reports_the_limit_to_its_callback(thread_limit):
    async def run_job():
        results = asyncio.Queue()
        scheduler.Scheduler().start_daemon_job(lambda: 1, results.put_nowait)
        return await asyncio.wait_for(results.get(), 30)

    result = asyncio.run(run_job())
    assert isinstance(result, ParallaxError)
    assert "cannot start a thread" in str(result)


def test_reload_keeps_the_value_until_a_thread_starts(thread_limit, tmp_path):
    path = tmp_path / "value"
    path.write_text("old")
    value = ReloadedValue([str(path)], path.read_text)
    path.write_text("newer")
    assert asyncio.run(value.reload_value()) == "old"
    thread_limit.undo()
    assert any(asyncio.run(value.reload_value()) == "newer" for _ in range(30))


def test_removal_monitor_refuses_a_visit_that_it_cannot_monitor(thread_limit, tmp_path):
    with pytest.raises(WorkerError, match="cannot start a thread"):
        RemovalMonitor(NotesConfig(directory=str(tmp_path))).start_monitoring(1)

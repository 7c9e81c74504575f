"""Workers that hang while loading, while idle, or with only cancelled requests."""

import asyncio
import contextlib
import subprocess
import sys
from types import SimpleNamespace

import pytest

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import WorkerError
from parallax_walk.waiting import wait_until
from parallax_walk.workers import connection, inference_client, load_watchdog, trainer_client
from parallax_walk.workers.messages import Finished
from tests.workers.test_inference_client import generate_text, run_with_client
from tests.workers.worker_setup import INITIAL_WEIGHTS, NOTES, SETTINGS, start_trainer


async def abandon_completion(client, prompt):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(generate_text(client, INITIAL_WEIGHTS, prompt=prompt), 0.05)


@pytest.mark.parametrize("has_requests", [False, True])
def test_hung_inference_worker_is_replaced(fork_server, monkeypatch, has_requests):
    def set_progress_timeout(timeout_s):
        monkeypatch.setattr(inference_client, "PROGRESS_TIMEOUT_S", timeout_s)
        monkeypatch.setattr(inference_client, "PROGRESS_CHECK_COUNT", 20 * timeout_s)

    async def suspend_worker(client):
        await generate_text(client, INITIAL_WEIGHTS, prompt="a")
        # The replies to pings keep an idle worker alive.
        await asyncio.sleep(0.2)
        await wait_until(lambda: client._sessions["inference"]._silent_check_count == 0)
        (worker,) = fork_server.list_workers()
        worker.suspend()
        set_progress_timeout(1)
        async with asyncio.timeout(30):
            while worker.is_running():
                with contextlib.suppress(WorkerError):
                    await (abandon_completion(client, "a") if has_requests else asyncio.sleep(0.05))
        set_progress_timeout(300)
        await generate_text(client, INITIAL_WEIGHTS, prompt="a")

    set_progress_timeout(300)
    monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 600)
    run_with_client(fork_server, suspend_worker)


def test_hung_inference_worker_is_reported_before_it_is_replaced(fork_server, monkeypatch):
    async def suspend_worker(client):
        await generate_text(client, INITIAL_WEIGHTS, prompt="a")
        (worker,) = fork_server.list_workers()
        worker.suspend()
        await wait_until(lambda: "has sent nothing" in (client.get_error() or ""), 30)
        worker.resume()
        await wait_until(lambda: client.get_error() is None, 30)
        assert worker.is_running()

    monkeypatch.setattr(inference_client, "PROGRESS_CHECK_COUNT", 3000)
    monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 600)
    run_with_client(fork_server, suspend_worker)


def test_requests_to_a_hung_worker_do_not_accumulate(fork_server, monkeypatch):
    async def suspend_worker(client):
        await generate_text(client, INITIAL_WEIGHTS, prompt="a")
        fork_server.list_workers()[0].suspend()
        with pytest.raises(WorkerError, match="not reading"):
            for _ in range(100):
                await abandon_completion(client, "a" * 200_000)

    monkeypatch.setattr(inference_client, "MAX_UNSENT_BYTES", 1 << 20)
    run_with_client(fork_server, suspend_worker)


@pytest.mark.parametrize("is_finished", [False, True])
def test_trainer_that_hangs_in_a_cancelled_visit_is_replaced(fork_server, monkeypatch, is_finished):
    """Unless `is_finished`, it hangs between the result of the first visit and its `Finished`."""
    handle_message = trainer_client.TrainerClient._handle_message

    def drop_finished(trainer, message):
        if not isinstance(message, Finished):
            handle_message(trainer, message)

    async def suspend_worker():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            with monkeypatch.context() as patch:
                # Only the watchdog may end the worker.
                patch.setattr(trainer_client, "IDLE_TIMEOUT_S", 300)
                if not is_finished:
                    patch.setattr(trainer_client.TrainerClient, "_handle_message", drop_finished)
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)
                await wait_until(lambda: trainer._runner.is_worker_busy != is_finished)
                (worker,) = fork_server.list_workers()
                worker.suspend()
                trainer.start_visit(INITIAL_WEIGHTS, SETTINGS, 0, 0, 0.1, lambda _: None)
                trainer.cancel_visit()
            await wait_until(lambda: not worker.is_running(), 20)
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)

    monkeypatch.setattr(trainer_client, "DEADLINE_GRACE_S", 0)
    asyncio.run(suspend_worker())


@pytest.mark.parametrize(
    ("code", "load_timeout_s", "expected_error"),
    [
        ("import time; time.sleep(600)", 600, "made no progress"),
        ("while True: pass", 3, "did not finish loading"),
    ],
)
def test_worker_that_hangs_while_loading_is_replaced(
    monkeypatch, code, load_timeout_s, expected_error
):
    processes = []

    def spawn_worker(worker_end, role):
        processes.append(subprocess.Popen([sys.executable, "-c", code], stdin=worker_end.fileno()))
        return processes[-1]

    async def wait_for_replacement():
        async with asyncio.timeout(30), start_trainer(NodeConfig("site", NOTES)) as trainer:
            assert expected_error in trainer.error
            await wait_until(lambda: len(processes) > 1 and processes[0].poll() is not None)

    monkeypatch.setattr(connection, "_spawn_worker", spawn_worker)
    monkeypatch.setattr(load_watchdog, "CHECK_INTERVAL_S", 0.1)
    monkeypatch.setattr(load_watchdog, "STALL_TIMEOUT_S", 2)
    monkeypatch.setattr(load_watchdog, "MIN_CPU_S", 0.005)
    monkeypatch.setattr(load_watchdog, "LOAD_TIMEOUT_S", load_timeout_s)
    asyncio.run(wait_for_replacement())


def test_worker_that_receives_data_slowly_is_not_stalled(monkeypatch):
    code = """
import os, threading
def echo_bytes():
    while os.write(1, os.read(0, 1)): pass
threading.Thread(target=echo_bytes).start()
"""

    async def send_bytes(_):
        for _ in range(30):
            process.stdin.write(b"a")
            assert process.stdout.read(1) == b"a"
            await asyncio.sleep(0.002)

    fake_asyncio = SimpleNamespace(sleep=send_bytes, to_thread=asyncio.to_thread)
    monkeypatch.setattr(load_watchdog, "asyncio", fake_asyncio)
    monkeypatch.setattr(load_watchdog, "MIN_CPU_S", 1000)
    monkeypatch.setattr(load_watchdog, "LOAD_TIMEOUT_S", 3 * load_watchdog.STALL_TIMEOUT_S)
    with subprocess.Popen(
        [sys.executable, "-c", code], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        reason = asyncio.run(load_watchdog.wait_for_load_failure(lambda: process.pid))
    assert "did not finish loading" in reason


@pytest.mark.parametrize(
    ("cpu_share", "initial_cpu_s", "sleep_s", "expected_s"),
    [(0, 1, 0, 65), (0, 1, 100, 165), (0.002, 1, 0, None), (0, 0, 0, None)],
    ids=["stopped", "padded", "slow", "unreadable"],
)
def test_visit_fails_early_only_without_cpu_time(
    monkeypatch, cpu_share, initial_cpu_s, sleep_s, expected_s
):
    elapsed_s, failed_at = 0, None

    async def advance_time(duration_s):
        nonlocal elapsed_s
        elapsed_s += duration_s
        if elapsed_s > 2000:
            raise TimeoutError

    def read_cpu_seconds(_):
        return initial_cpu_s + cpu_share * elapsed_s

    fake_asyncio = SimpleNamespace(sleep=advance_time, to_thread=asyncio.to_thread)
    monkeypatch.setattr(load_watchdog, "asyncio", fake_asyncio)
    monkeypatch.setattr(load_watchdog, "_read_cpu_seconds", read_cpu_seconds)
    with contextlib.suppress(TimeoutError):
        asyncio.run(load_watchdog.wait_for_visit_failure(lambda: None, sleep_s))
        failed_at = elapsed_s
    assert failed_at == expected_s

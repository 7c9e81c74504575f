"""A forked trainer that hangs between its last visit and its release."""

import asyncio
import contextlib

import psutil
import pytest

from parallax_walk.waiting import wait_until
from parallax_walk.workers import trainer_client
from parallax_walk.workers.fork_server import REUSE_TIMEOUT_S
from tests.workers.worker_setup import INITIAL_WEIGHTS, SETTINGS, start_trainer


def test_trainer_that_is_suspended_while_idle_is_killed(fork_server, monkeypatch):
    async def suspend_idle_worker():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)
            await wait_until(lambda: not trainer._runner.is_worker_busy)
            (worker,) = fork_server.list_workers()
            worker.suspend()
            try:
                trainer._schedule_release(0)
                await wait_until(lambda: trainer._runner is None)
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)
                timeout_s = 3 * trainer_client.DEADLINE_GRACE_S
                await asyncio.to_thread(psutil.wait_procs, [worker], timeout_s)
                assert not worker.is_running()
            finally:
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.kill()
                await wait_until(lambda: not worker.is_running())

    # The test releases the worker, so that the suspension always comes first.
    monkeypatch.setattr(trainer_client, "IDLE_TIMEOUT_S", 300)
    asyncio.run(suspend_idle_worker())


@pytest.mark.parametrize("is_reused", [False, True])
def test_trainer_that_hangs_at_its_fork_server_is_killed(fork_server, monkeypatch, is_reused):
    async def suspend_released_worker():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)
            await wait_until(lambda: not trainer._runner.is_worker_busy)
            (worker,) = fork_server.list_workers()
            node_connections = worker.net_connections("unix")
            trainer._schedule_release(0)
            await wait_until(lambda: len(worker.net_connections("unix")) < len(node_connections))
            worker.suspend()
            try:
                if is_reused:
                    trainer.prepare(SETTINGS, 0)
                runner = trainer._runner
                await wait_until(lambda: not worker.is_running(), 3 * REUSE_TIMEOUT_S)
                # A visit that starts before the client has read the reset would fail with it.
                await wait_until(lambda: runner is None or trainer._runner is not runner)
            finally:
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.kill()
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 300)

    monkeypatch.setattr(trainer_client, "IDLE_TIMEOUT_S", 300)
    asyncio.run(suspend_released_worker())

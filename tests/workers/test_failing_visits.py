"""A trainer prepares before it takes a visit, keeps its share of the CPU, and reports failures."""

import asyncio
import os
from unittest.mock import Mock

import pytest

from parallax_walk.cli import app
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import WorkerError
from parallax_walk.training.privacy import visit
from parallax_walk.waiting import wait_until
from parallax_walk.workers import connection, trainer_worker
from parallax_walk.workers.messages import Hello, pop_message
from parallax_walk.workers.priority import EARLY_VISIT_NICENESS, INFERENCE_NICENESS
from parallax_walk.workers.trainer_client import TrainerClient
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS, start_trainer


def test_spawned_trainer_prepares_private_training_before_it_is_ready(monkeypatch):
    async def read_hello():
        client = TrainerClient(NodeConfig("s000", NOTES), MODEL, lambda: None)
        client.update_settings(TrainingSettings())
        await client.start()
        [frame] = client._runner.connection._queued_frames
        await client.close()
        return pop_message(bytearray(frame))

    monkeypatch.setattr(connection, "_spawn_worker", Mock())
    monkeypatch.setattr(trainer_worker, "PrivateTrainer", Mock())
    hello = asyncio.run(read_hello())
    assert isinstance(hello, Hello) and hello.settings.privacy.enabled
    trainer_worker.TrainerWorker(Mock(), Mock(), Mock(), hello)
    trainer_worker.PrivateTrainer.assert_called_once()


def test_planned_step_fits_the_deadline_beside_a_busy_inference_worker():
    # Linux weighs a process 1.25 times less for each level of niceness.
    cpu_share = 1 / (1 + 1.25 ** (EARLY_VISIT_NICENESS - INFERENCE_NICENESS))
    assert visit._DEADLINE_UTILIZATION / cpu_share < 0.85


@pytest.mark.parametrize("failure", ["deadline", "crash"])
def test_repeated_failures_are_reported_until_a_visit_succeeds(fork_server, failure):
    async def fail_visit(trainer):
        deadline_s = 0.01 if failure == "deadline" else 600
        task = asyncio.create_task(trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, deadline_s))
        if failure == "crash":
            await asyncio.sleep(0)
            trainer._runner.connection.fail("the trainer worker exited")
        with pytest.raises(WorkerError):
            await task
        await asyncio.sleep(0)
        await wait_until(lambda: trainer.is_ready)

    async def run_test():
        worker = WorkerConfig(fork_server_socket=str(fork_server.socket_path), min_visit_s=0.2)
        async with start_trainer(NodeConfig("s000", NOTES, worker=worker)) as trainer:
            await fail_visit(trainer)
            assert trainer.error is None
            await fail_visit(trainer)
            assert "the last 2 visits gave no update" in trainer.error
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 600)
            assert trainer.error is None

    asyncio.run(run_test())


def test_commands_and_their_workers_need_no_c_compiler(monkeypatch):
    monkeypatch.setattr(os, "environ", {})
    monkeypatch.setattr(app, "run_app", Mock())
    app.main()
    assert os.environ["TORCH_DISABLE_NATIVE_JIT"] == "1"

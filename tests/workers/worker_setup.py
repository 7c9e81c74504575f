"""The model, settings and node configuration that the training tests share."""

import asyncio
import contextlib
import multiprocessing
import time

import psutil

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.waiting import wait_until
from parallax_walk.workers.fork_server import run_fork_server
from parallax_walk.workers.trainer_client import TrainerClient

MODEL = create_tiny_model_spec(0.1)
SETTINGS = TrainingSettings(
    steps_per_visit=4,
    batch_size=2,
    sequence_length=48,
    learning_rate=5e-3,
    privacy=PrivacySettings(enabled=False),
)
NOTES = NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000))
INITIAL_WEIGHTS = create_initial_weights(MODEL, SETTINGS)
TIMEOUT_S = 300


class ForkServer:
    def __init__(self, socket_path):
        self.socket_path = socket_path
        self.process = multiprocessing.get_context("spawn").Process(
            target=run_fork_server, args=(socket_path, MODEL, SETTINGS), daemon=True
        )
        self.process.start()
        while not socket_path.exists():
            assert self.process.is_alive()
            time.sleep(0.05)

    def create_config(self, **options):
        worker = WorkerConfig(fork_server_socket=str(self.socket_path), **options)
        return NodeConfig("site", NOTES, worker=worker)

    def list_workers(self):
        return psutil.Process(self.process.pid).children()

    async def wait_for_worker_count(self, count):
        await wait_until(lambda: len(self.list_workers()) == count)

    def stop(self):
        self.process.terminate()
        self.process.join()


@contextlib.asynccontextmanager
async def start_trainer(config, model=MODEL):
    changed = asyncio.Event()
    trainer = TrainerClient(config, model, changed.set)
    await trainer.start()
    assert not trainer.is_ready
    try:
        await asyncio.wait_for(changed.wait(), TIMEOUT_S)
        yield trainer
    finally:
        await trainer.close()

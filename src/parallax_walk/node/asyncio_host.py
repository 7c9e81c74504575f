"""The engine's Host on a real event loop, network, disk and trainer."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.engine.host import TrainedUpdate
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.links import LinkLayer
from parallax_walk.protocol.verification import verify_ed25519
from parallax_walk.storage.store import Store
from parallax_walk.workers.trainer_client import TrainerClient

logger = logging.getLogger(__name__)

T = TypeVar("T")

COMPUTE_THREAD_COUNT = 3
WARNING_SUFFIXES = ("_failed", "_rejected", "_unreadable", "_timed_out")


class AsyncioHost:
    """`links` and `trainer` depend on the manifest, and are set once the engine has loaded it."""

    links: LinkLayer
    trainer: TrainerClient

    def __init__(self, config: NodeConfig, store: Store) -> None:
        self.store = store
        self.boot_id = secrets.randbits(52)
        self._loop = asyncio.get_running_loop()
        self._key = load_private_key(config.key_file)
        self._ca_certificate_pem = Path(config.ca_file).read_bytes()
        self._io_executor = ThreadPoolExecutor(1, "io")
        self._compute_executor = ThreadPoolExecutor(COMPUTE_THREAD_COUNT, "compute")
        self._visit_task: asyncio.Task[None] | None = None
        self._is_closed = False

    def close(self) -> None:
        """Wait for the queued writes, and run no more callbacks."""
        self._is_closed = True
        if self._visit_task is not None:
            self._visit_task.cancel()
        self._compute_executor.shutdown(cancel_futures=True)
        self._io_executor.shutdown()

    def get_time(self) -> float:
        return time.monotonic()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        if delay_s > 0:
            self._loop.call_later(delay_s, self._invoke_callback, callback)
        else:
            self._loop.call_soon(self._invoke_callback, callback)

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None:
        self.links.send(neighbor, frame, priority)

    def run_io(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        self._submit_job(self._io_executor, function, callback)

    def run_compute(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        self._submit_job(self._compute_executor, function, callback)

    def log_event(self, event: str, **fields: object) -> None:
        level = logging.WARNING if event.endswith(WARNING_SUFFIXES) else logging.INFO
        logger.log(level, event, extra={"fields": fields})

    def sign(self, data: bytes) -> bytes:
        return self._key.sign(data)

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool:
        return verify_ed25519(public_key, signature, data)

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        return verify_manifest(signed_manifest, self._ca_certificate_pem)

    def apply_manifest(self, manifest: Manifest) -> None:
        self.trainer.update_settings(manifest.training)
        self.call_later(0, lambda: self.links.update_manifest(manifest))

    def create_initial_weights(self, manifest: Manifest) -> Weights:
        return create_initial_weights(manifest.model, manifest.training)

    def is_trainer_ready(self) -> bool:
        return self.trainer.is_ready

    def get_trainer_error(self) -> str | None:
        return self.trainer.error

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None:
        self.trainer.prepare(manifest.training, data_position)

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: Callable[[TrainedUpdate | ParallaxError], None],
    ) -> None:
        async def run_visit() -> None:
            settings, deadline_s = manifest.training, manifest.walk.visit_deadline_s
            try:
                result = await self.trainer.train(
                    weights, settings, step, data_position, deadline_s
                )
            except Exception as error:
                callback(_convert_error(error))
            else:
                callback(TrainedUpdate(*result))

        if self._visit_task is not None:
            self._visit_task.cancel()
        self._visit_task = self._loop.create_task(run_visit())

    def _submit_job(
        self,
        executor: ThreadPoolExecutor,
        function: Callable[[], T],
        callback: Callable[[T | ParallaxError], None],
    ) -> None:
        def run_job() -> None:
            result: T | ParallaxError
            try:
                result = function()
            except Exception as error:
                result = _convert_error(error)
            self._loop.call_soon_threadsafe(self._invoke_callback, lambda: callback(result))

        if not self._is_closed:
            executor.submit(run_job)

    def _invoke_callback(self, callback: Callable[[], None]) -> None:
        if not self._is_closed:
            callback()


def _convert_error(error: Exception) -> ParallaxError:
    """Return `error` as an operating error, so that the job's callback always runs."""
    if isinstance(error, ParallaxError):
        return error
    logger.error("job_failed", exc_info=error)
    return ParallaxError(f"unexpected {type(error).__name__}")

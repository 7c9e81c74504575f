"""The engine's Host on a real event loop, network, disk and trainer."""

import logging
import os
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from parallax_walk.config.keys import load_private_key
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.engine.compute_queue import ComputeQueue, Job, JobCallback
from parallax_walk.engine.events import Event
from parallax_walk.errors import ParallaxError, StorageError
from parallax_walk.node.evaluator import WorkerEvaluator
from parallax_walk.node.last_run_copies import (
    check_last_run_copies,
    list_last_run_paths,
    list_read_only_copies,
)
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.node.site_identity import check_site_identity, claim_state_directory
from parallax_walk.node.trainer import WorkerTrainer
from parallax_walk.overlay.links import LinkLayer
from parallax_walk.protocol.verification import verify_ed25519
from parallax_walk.storage.layout import PENDING_RESTORE_KEY, RestoreEvidence
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.state_directory import DATABASE_NAME, StateDirectory
from parallax_walk.storage.store import Store
from parallax_walk.threads import RetryingExecutor
from parallax_walk.training.privacy.budget import PrivacyBudget

logger = logging.getLogger(__name__)

T = TypeVar("T")

COMPUTE_THREAD_COUNT, COMPUTE_NICE_INCREMENT = 3, 8
LOG_LEVELS = {"info": logging.INFO, "warning": logging.WARNING, "error": logging.ERROR}


def open_store(config: NodeConfig, signed_manifest: bytes) -> StateDirectory:
    manifest = verify_manifest(signed_manifest, Path(config.ca_file).read_bytes())
    paths = list_last_run_paths(config, manifest.genesis.hash)
    directory = Path(config.state_directory)
    check_site_identity(config)
    # Enrolment creates the database, so a missing one was lost.
    is_database_lost = not os.path.exists(directory / DATABASE_NAME)
    if not os.path.exists(directory / MARKER_NAME):
        # The budget's first exchange reports a directory that cannot be used.
        with suppress(OSError):
            PrivacyBudget(Path(config.notes.privacy_budget_file)).record_missing_restore_marker()
    read_only_paths = list_read_only_copies(config, manifest.genesis.hash)
    store = StateDirectory(
        directory, config.select_retention_slots(manifest), paths, read_only_paths
    )
    try:
        check_last_run_copies(config, manifest.genesis.hash, store)
    except StorageError:
        store.close()
        raise
    if is_database_lost:
        store.write_batch({PENDING_RESTORE_KEY: RestoreEvidence.LOST_STATE.value}, ())
    claim_state_directory(config)
    return store


def _lower_thread_priority() -> None:
    """On a shared machine, one site's decoding must not delay the event loops of the others.

    Only a raised priority is given up, so that the thread never ranks below the site's trainer.
    """
    with suppress(OSError):
        os.nice(min(COMPUTE_NICE_INCREMENT, max(0, -os.nice(0))))


class ThreadedDisk:
    def __init__(self, store: Store, scheduler: Scheduler) -> None:
        self.store = store
        self._scheduler = scheduler
        self._executor = RetryingExecutor(1, "io")

    def run_io(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        self._scheduler.submit_job(self._executor, function, callback)

    def close(self) -> None:
        self._executor.shutdown()


class Ed25519Signer:
    def __init__(self, config: NodeConfig) -> None:
        self._key = load_private_key(config.key_file)
        self._ca_certificate_pem = Path(config.ca_file).read_bytes()

    def sign(self, data: bytes) -> bytes:
        return self._key.sign(data)

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool:
        return verify_ed25519(public_key, signature, data)

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        return verify_manifest(signed_manifest, self._ca_certificate_pem)


class AsyncioHost:
    """`links`, `trainer` and `evaluator` are set once the engine has loaded the manifest."""

    links: LinkLayer
    trainer: WorkerTrainer
    evaluator: WorkerEvaluator

    def __init__(self, config: NodeConfig, store: Store) -> None:
        self.boot_id = secrets.randbits(52)
        self.clock = Scheduler()
        self.disk = ThreadedDisk(store, self.clock)
        self.signer = Ed25519Signer(config)
        # Whether other sites wait for this one's jobs, which then keep the event loop's priority.
        self.is_log_site: Callable[[], bool] = lambda: True
        self._compute_queue = ComputeQueue(self.clock, self._start_job)
        self._compute_executor = RetryingExecutor(COMPUTE_THREAD_COUNT, "compute")
        self._background_executor = RetryingExecutor(
            COMPUTE_THREAD_COUNT, "background", initializer=_lower_thread_priority
        )

    def close(self) -> None:
        """Wait for the queued writes, and run no more callbacks."""
        self.clock.is_closed = True
        self._compute_executor.shutdown(cancel_futures=True)
        self._background_executor.shutdown(cancel_futures=True)
        self.disk.close()

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None:
        self.links.send(neighbor, frame, priority)

    def run_compute(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        self._compute_queue.submit_job(function, callback)

    def _start_job(self, function: Job, callback: JobCallback) -> None:
        executor = self._compute_executor if self.is_log_site() else self._background_executor
        self.clock.submit_job(executor, function, callback)

    def log_event(self, event: Event) -> None:
        logger.log(LOG_LEVELS[event.severity], event.name, extra={"fields": event.get_fields()})

    def apply_manifest(self, manifest: Manifest) -> None:
        self.trainer.apply_manifest(manifest)
        self.clock.call_later(0, lambda: self.links.update_manifest(manifest))

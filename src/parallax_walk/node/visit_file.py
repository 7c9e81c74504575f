"""Keeps a charged early result in the state directory. See journal/stored-visits.md.

The file has no fsync. A torn one fails its checksum, which loses the visit and nothing else.
"""

import io
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from parallax_walk.adapter.update import Update
from parallax_walk.errors import ParallaxError
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.protocol.records import Visit
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import TrainedUpdate

logger = logging.getLogger(__name__)

FILE_NAME = "early-visit"
_CHECKSUM_BYTES = 32


class FileContent(msgspec.Struct, frozen=True):
    """`notes_state` is that of `RemovalMonitor` at the visit's start. Arrays are in NPY format."""

    stored: StoredVisit
    notes_state: bytes
    visit: Visit
    grid_step: float
    delta_scale: int
    deltas: bytes
    block_indices: bytes | None

    def decode_result(self) -> TrainedUpdate:
        indices = None if self.block_indices is None else np.load(io.BytesIO(self.block_indices))
        deltas = np.load(io.BytesIO(self.deltas))
        return TrainedUpdate(Update(deltas, self.grid_step, indices, self.delta_scale), self.visit)


class VisitFile:
    """One write runs at a time, off the event loop, and only the newest other one waits."""

    def __init__(self, state_directory: Path, genesis_hash: bytes, scheduler: Scheduler) -> None:
        self._path = state_directory / FILE_NAME
        self._genesis_hash = genesis_hash
        self._scheduler = scheduler
        self._pending_job: Callable[[], None] | None = None
        self.is_writing = False

    def read_content(self) -> FileContent | None:
        """Return None unless the file is intact, and of this consortium. This call blocks."""
        try:
            data = self._path.read_bytes()
            payload = data[_CHECKSUM_BYTES:]
            if data[:_CHECKSUM_BYTES] != self._compute_checksum(payload):
                return None
            return msgspec.msgpack.decode(payload, type=FileContent)
        except (OSError, msgspec.DecodeError):
            return None

    def store_visit(
        self, stored: StoredVisit, result: TrainedUpdate, get_notes_state: Callable[[], bytes]
    ) -> None:
        """`get_notes_state` may block. The arrays of `result` must not change afterwards."""
        self._submit_job(partial(self._write_file, stored, result, get_notes_state))

    def delete_visit(self) -> None:
        self._submit_job(partial(self._path.unlink, missing_ok=True))

    def _submit_job(self, job: Callable[[], None]) -> None:
        self._pending_job = job
        if not self.is_writing:
            self._start_next_job(None)

    def _start_next_job(self, _: ParallaxError | None) -> None:
        job, self._pending_job = self._pending_job, None
        self.is_writing = job is not None
        if job is not None:
            self._scheduler.start_daemon_job(partial(_run_job, job), self._start_next_job)

    def _write_file(
        self, stored: StoredVisit, result: TrainedUpdate, get_notes_state: Callable[[], bytes]
    ) -> None:
        update, indices = result.update, result.update.block_indices
        content = FileContent(
            stored,
            get_notes_state(),
            result.visit,
            update.grid_step,
            update.delta_scale,
            _encode_array(update.deltas),
            None if indices is None else _encode_array(indices),
        )
        payload = msgspec.msgpack.encode(content)
        with self._path.open("wb") as file:
            file.writelines([self._compute_checksum(payload), payload])

    def _compute_checksum(self, payload: bytes) -> bytes:
        return blake3(self._genesis_hash).update(payload).digest()


def _run_job(job: Callable[[], None]) -> None:
    try:
        job()
    except OSError as error:
        logger.warning("early_visit_not_stored", extra={"fields": {"error": str(error)}})


def _encode_array(array: np.ndarray) -> bytes:
    np.save(buffer := io.BytesIO(), array)
    return buffer.getvalue()

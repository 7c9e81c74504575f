"""The node's end of a connection to one worker process, spawned or forked."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from typing import Any

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import WorkerError
from parallax_walk.syscalls import create_memory_file, open_process, signal_process
from parallax_walk.workers.hung_workers import kill_connected_worker
from parallax_walk.workers.load_watchdog import wait_for_load_failure, wait_for_visit_failure
from parallax_walk.workers.messages import (
    OTHER_BYTE,
    TRAINER_BYTE,
    Hello,
    Message,
    Readiness,
    Release,
    Role,
    Started,
    encode_frame,
    get_pid_namespace,
    pop_message,
)
from parallax_walk.workers.weight_buffer import WeightBuffer

_READ_SIZE = 1 << 16
# A released trainer that has not closed its connection after this time is killed.
RELEASE_TIMEOUT_S = 2.0


class WorkerConnection:
    """Starts a worker in the background. Messages sent before it is connected are queued.

    `on_failure` is called at most once, when the worker exits, cannot start, hangs while loading or
    reports that it is unusable. The connection is closed by then. Nothing is called after `close`.
    `wait_for_slice` is awaited before received data is decoded.
    """

    def __init__(
        self,
        config: NodeConfig,
        model: ModelSpec,
        role: Role,
        on_message: Callable[[Message], None],
        on_failure: Callable[[str], None],
        wait_for_slice: Callable[[], Awaitable[None]] | None = None,
        settings: TrainingSettings | None = None,
    ) -> None:
        self._role = role
        self._socket_path = config.worker.fork_server_socket
        self._on_message = on_message
        self._on_failure = on_failure
        self._wait_for_slice = wait_for_slice
        hello = Hello(role, model, config.worker, config.notes, settings)
        self._queued_frames = [encode_frame(hello)]
        self._process_id: int | None = None
        self._writer: asyncio.StreamWriter | None = None
        self._process: subprocess.Popen[bytes] | None = None
        self._process_descriptor: int | None = None
        self._resources = contextlib.ExitStack()
        self._is_closed = False
        try:
            self._memory_descriptor = create_memory_file("parallax-weights")
            self._resources.callback(os.close, self._memory_descriptor)
            self.buffer = WeightBuffer(self._memory_descriptor, model.parameter_count)
        except OSError as error:
            self._resources.close()
            raise WorkerError(f"cannot allocate memory for the {role} worker: {error}") from None
        self._task = asyncio.create_task(self._run())
        self._load_watchdog = asyncio.create_task(self._watch_loading())

    def count_unsent_bytes(self) -> int:
        return 0 if self._writer is None else self._writer.transport.get_write_buffer_size()

    def send(self, message: Message) -> None:
        if self._writer is None:
            self._queued_frames.append(encode_frame(message))
        elif not self._writer.is_closing():
            self._writer.write(encode_frame(message))

    def fail(self, error: str) -> None:
        if not self._is_closed:
            on_failure = self._on_failure
            self.close()
            on_failure(error)

    def release_worker(self) -> None:
        """Close the connection to an idle forked trainer, and leave it to its fork server."""
        self.send(Release())
        if self._writer is not None and self._process_descriptor is not None:
            with contextlib.suppress(OSError):
                asyncio.get_running_loop().call_later(
                    RELEASE_TIMEOUT_S,
                    kill_connected_worker,
                    os.dup(self._writer.get_extra_info("socket").fileno()),
                    os.dup(self._process_descriptor),
                )
        self._process_descriptor = None
        self.close()

    def close(self) -> None:
        """Kill the worker. It holds no state that outlives a request."""
        if self._is_closed:
            return
        self._is_closed = True
        self._task.cancel()
        self._load_watchdog.cancel()
        # These reference cycles would keep `buffer` and its descriptor until a garbage collection.
        del self._task, self._load_watchdog, self._on_message, self._on_failure
        if self._process is not None:
            self._process.kill()
            asyncio.get_running_loop().run_in_executor(None, self._process.wait)
        elif self._process_descriptor is not None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                signal_process(self._process_descriptor, signal.SIGKILL)
        self._resources.close()

    async def watch_visit(self, sleep_s: float) -> None:
        """Fail once the worker stops computing for longer than `sleep_s` and a stall timeout."""
        reason = await wait_for_visit_failure(lambda: self._process_id, sleep_s)
        self.fail(f"the {self._role} worker {reason}, and was killed; check its disks and its GPU")

    async def _watch_loading(self) -> None:
        reason = await wait_for_load_failure(lambda: self._process_id)
        self.fail(f"the {self._role} worker {reason}; check the disk and the model's download")

    async def _run(self) -> None:
        try:
            reader = await self._connect()
            received = bytearray()
            while data := await reader.read(_READ_SIZE):
                if self._wait_for_slice is not None:
                    await self._wait_for_slice()
                received += data
                while not self._is_closed and (message := pop_message(received)) is not None:
                    self._dispatch_message(message)
            self.fail(f"the {self._role} worker exited; it may have run out of memory")
        except OSError as error:
            source = f" at {self._socket_path}" if self._socket_path else ""
            self.fail(f"the {self._role} worker{source} is unavailable: {error}")

    async def _connect(self) -> asyncio.StreamReader:
        with contextlib.ExitStack() as on_error:
            if self._socket_path is None:
                connection, worker_end = socket.socketpair()
                on_error.enter_context(connection)
                with worker_end:
                    self._process = _spawn_worker(worker_end, self._role)
                self._process_id = self._process.pid
            else:
                connection = on_error.enter_context(socket.socket(socket.AF_UNIX))
                connection.setblocking(False)
                # A Unix socket connects at once, or fails if the server's backlog is full.
                connection.connect(self._socket_path)
            first_byte = TRAINER_BYTE if self._role == "trainer" else OTHER_BYTE
            socket.send_fds(connection, [first_byte], [self._memory_descriptor])
            on_error.pop_all()
        reader, self._writer = await asyncio.open_unix_connection(sock=connection)
        self._resources.callback(self._writer.transport.abort)
        self._writer.write(b"".join(self._queued_frames))
        self._queued_frames.clear()
        return reader

    def _dispatch_message(self, message: Message) -> None:
        if isinstance(message, Started):
            # A worker in another container cannot be signaled; it exits at end of file.
            if message.pid_namespace == get_pid_namespace():
                # Unlike a process id, the descriptor can never refer to a later process.
                self._process_descriptor = open_process(message.process_id)
                self._resources.callback(os.close, self._process_descriptor)
                self._process_id = message.process_id
        elif isinstance(message, Readiness) and message.error is not None:
            self.fail(message.error)
        else:
            if isinstance(message, Readiness):
                self._load_watchdog.cancel()
            self._on_message(message)


def _spawn_worker(connection: socket.socket, role: Role) -> subprocess.Popen[bytes]:
    # Spinning OpenMP threads speed up training, but starve the inference worker during a visit if
    # its threads spin too. See journal/workers.md.
    defaults = {"GOMP_SPINCOUNT": "1000"} if role == "inference" else {}
    # Libraries may quote notes in warnings and tracebacks, so the worker's output is discarded.
    return subprocess.Popen(
        [sys.executable, "-P", "-m", "parallax_walk.workers.main"],
        env=defaults | dict(os.environ),
        stdin=connection.fileno(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def ignore_exception(future: asyncio.Future[Any]) -> None:
    """A done callback for a shielded future whose caller may have been cancelled."""
    if not future.cancelled():
        future.exception()

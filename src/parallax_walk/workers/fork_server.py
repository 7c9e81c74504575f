"""Forks workers from one preloaded model, so that many nodes on a machine share its memory.

A new process spends a third of a small visit on page faults. A trainer that has read only synthetic
notes therefore returns to the server when its node releases it, and serves the next node.
"""

import contextlib
import gc
import itertools
import os
import selectors
import signal
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, WorkerError
from parallax_walk.syscalls import open_process
from parallax_walk.workers.allocator import release_free_memory, zero_in_forks
from parallax_walk.workers.hung_workers import kill_connected_peer
from parallax_walk.workers.messages import IDLE_BYTE, TRAINER_BYTE

IDLE_TIMEOUT_S = 5.0
# A trainer that has not taken a node's connection after this time is killed, and the node retries.
REUSE_TIMEOUT_S = 10.0


def run_fork_server(
    socket_path: str | Path,
    model: ModelSpec,
    settings: TrainingSettings,
    model_directory: str | None = None,
) -> None:
    """Serve workers on the CPU until SIGTERM, or until the parent process exits.

    `socket_path` appears once the model is loaded, and only this user may connect to it.
    """
    parent = open_process(os.getppid())
    socket_path = Path(socket_path)
    _check_socket_path(socket_path)
    # Threads do not survive a fork.
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    from parallax_walk.inference.generation import warm_up_generation
    from parallax_walk.model.adapter_model import AdapterModel
    from parallax_walk.training.privacy.step import create_clipper
    from parallax_walk.training.visit import warm_up_training
    from parallax_walk.workers.main import serve_connection, verify_model

    config = WorkerConfig(device="cpu", thread_count=1, model_directory=model_directory)
    preloaded = AdapterModel(model, config)
    for role in ("trainer", "inference"):
        # Each worker repeats a failed probe, and reports it to its node.
        with contextlib.suppress(WorkerError):
            verify_model(preloaded, role)
    warm_up_training(preloaded, settings)
    warm_up_generation(preloaded)
    if settings.privacy.enabled:
        create_clipper(preloaded)
    weights = preloaded.flat_weights
    zero_in_forks(weights.data_ptr(), weights.nbytes)
    gc.collect()
    gc.freeze()
    release_free_memory()
    signal.signal(signal.SIGCHLD, lambda *_: _reap_workers())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())

    def serve_node(connection: socket.socket, is_reused: bool) -> None:
        serve_connection(connection, preloaded, is_reused)

    with _create_listener(socket_path) as listener:
        try:
            if connection := _dispatch_connections(listener, parent):
                listener.close()
                _run_worker(connection, socket_path, serve_node)
        finally:
            socket_path.unlink(missing_ok=True)


def _dispatch_connections(listener: socket.socket, parent: int) -> socket.socket | None:
    """Return a node's connection in each new child, and None here once `parent` has exited."""
    # The connections of the released trainers with their deadlines, oldest first.
    idle_trainers: dict[socket.socket, float] = {}
    # The same for those that were sent a node's connection. They close theirs when they take it.
    reused_trainers: dict[socket.socket, float] = {}
    with selectors.PollSelector() as selector, contextlib.ExitStack() as cleanup:

        @cleanup.callback
        def close_connections() -> None:
            registered = (key.fileobj for key in selector.get_map().values())
            for item in (*idle_trainers, *reused_trainers, *registered):
                if isinstance(item, socket.socket) and item is not listener:
                    item.close()

        selector.register(parent, selectors.EVENT_READ)
        selector.register(listener, selectors.EVENT_READ)
        while True:
            has_deadlines = idle_trainers or reused_trainers
            for key, _ in selector.select(IDLE_TIMEOUT_S / 5 if has_deadlines else None):
                if not isinstance(connection := key.fileobj, socket.socket):
                    return None
                if connection is listener:
                    selector.register(listener.accept()[0], selectors.EVENT_READ)
                    continue
                selector.unregister(connection)
                if reused_trainers.pop(connection, None) is not None:
                    connection.close()
                    continue
                first_byte = connection.recv(1, socket.MSG_PEEK)
                if first_byte == IDLE_BYTE:
                    idle_trainers[connection] = time.monotonic() + IDLE_TIMEOUT_S
                    continue
                if first_byte == TRAINER_BYTE and (
                    trainer := _reuse_trainer(idle_trainers, connection)
                ):
                    reused_trainers[trainer] = time.monotonic() + REUSE_TIMEOUT_S
                    selector.register(trainer, selectors.EVENT_READ)
                elif first_byte and _fork_worker():
                    return connection
                connection.close()
            for trainer, deadline in (idle_trainers | reused_trainers).items():
                if deadline < time.monotonic():
                    idle_trainers.pop(trainer, None)
                    if reused_trainers.pop(trainer, None) is not None:
                        selector.unregister(trainer)
                    kill_connected_peer(trainer)


def _reuse_trainer(
    idle_trainers: dict[socket.socket, float], connection: socket.socket
) -> socket.socket | None:
    """Pass `connection` to the newest of `idle_trainers` that still runs, and return that one."""
    while idle_trainers:
        trainer, _ = idle_trainers.popitem()
        with contextlib.suppress(OSError):
            trainer.recv(1)
            socket.send_fds(trainer, [TRAINER_BYTE], [connection.fileno()])
            return trainer
        trainer.close()
    return None


def _run_worker(
    connection: socket.socket, socket_path: Path, serve_node: Callable[[socket.socket, bool], None]
) -> NoReturn:
    """Serve nodes until one ends this process, or the server passes on no further connection."""
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        _discard_output()
        for index in itertools.count():
            with socket.socket(socket.AF_UNIX) as server:
                # The node watches this process until its connection closes, and then the server.
                with connection:
                    serve_node(connection, index > 0)
                    # This unmaps the node's shared memory, and ends the trainer's threads.
                    gc.collect()
                    server.connect(str(socket_path))
                    server.sendall(IDLE_BYTE)
                if not (descriptors := socket.recv_fds(server, 1, 1)[1]):
                    break
            connection = socket.socket(fileno=descriptors[0])
    finally:
        os._exit(0)


def _check_socket_path(path: Path) -> None:
    if path.exists() and not path.is_socket():
        raise ConfigurationError(f"{path} exists and is not a socket")
    with socket.socket(socket.AF_UNIX) as probe:
        if probe.connect_ex(str(path)) == 0:
            raise ConfigurationError(f"another server is listening on {path}")
    path.unlink(missing_ok=True)


def _create_listener(path: Path) -> socket.socket:
    temporary_path = Path(f"{path}~")
    temporary_path.unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(temporary_path))
    temporary_path.chmod(0o600)
    listener.listen(socket.SOMAXCONN)
    temporary_path.rename(path)
    return listener


def _fork_worker() -> bool:
    """Return True in the child. If the fork fails, the node sees end of file and retries."""
    try:
        return os.fork() == 0
    except OSError as error:
        print(f"cannot fork a worker: {error}", file=sys.stderr)
        return False


def _reap_workers() -> None:
    """Unlike ignoring SIGCHLD, this adds their CPU time to the children's time of this process."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _discard_output() -> None:
    """Libraries may quote notes in warnings and tracebacks."""
    null = os.open(os.devnull, os.O_WRONLY)
    os.dup2(null, 1)
    os.dup2(null, 2)
    os.close(null)

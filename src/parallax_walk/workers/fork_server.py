"""Forks workers from one preloaded model, so that many nodes on a machine share its memory."""

import contextlib
import gc
import os
import select
import signal
import socket
import sys
from pathlib import Path

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, WorkerError
from parallax_walk.workers.allocator import release_free_memory, zero_in_forks


def run_fork_server(
    socket_path: str | Path,
    model: ModelSpec,
    settings: TrainingSettings,
    model_directory: str | None = None,
) -> None:
    """Serve workers on the CPU until SIGTERM, or until the parent process exits.

    `socket_path` appears once the model is loaded, and only this user may connect to it.
    """
    parent = os.pidfd_open(os.getppid())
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

    with _create_listener(socket_path) as listener:
        try:
            while parent not in select.select([parent, listener.fileno()], [], [])[0]:
                connection, _ = listener.accept()
                with connection:
                    if _fork_worker():
                        try:
                            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                            listener.close()
                            _discard_output()
                            serve_connection(connection, preloaded)
                        finally:
                            os._exit(0)
        finally:
            socket_path.unlink(missing_ok=True)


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

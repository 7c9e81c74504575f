"""The entry point of a worker process. A spawned worker's standard input is its connection."""

import ctypes
import functools
import os
import signal
import socket

from parallax_walk.errors import ConfigurationError, ParallaxError, WorkerError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.core_dumps import disable_core_dumps
from parallax_walk.training.probes import verify_inference, verify_training
from parallax_walk.workers.allocator import configure_allocator
from parallax_walk.workers.channel import WorkerChannel, describe_exception
from parallax_walk.workers.inference_worker import InferenceWorker
from parallax_walk.workers.messages import (
    Hello,
    Readiness,
    Role,
    Started,
    get_pid_namespace,
)
from parallax_walk.workers.priority import INFERENCE_NICENESS
from parallax_walk.workers.trainer_worker import TrainerWorker
from parallax_walk.workers.weight_buffer import WeightBuffer

# Forked workers share a machine, where the batch work of many sites must not starve a site's reads.
# That work also gives up any priority above the default. See journal/read-latency.md.
_FORKED_INFERENCE_NICENESS, _FORKED_BATCH_NICENESS = 1, 6
_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15
_MAX_FREE_BYTES = 1 << 30


def serve_connection(
    connection: socket.socket, preloaded: AdapterModel | None, is_reused: bool = False
) -> None:
    """Serve one node. Raise SystemExit at its end, or return if this process may serve another."""
    _configure_process()
    _, descriptors, _, _ = socket.recv_fds(connection, 1, 1)
    channel = WorkerChannel(connection)
    hello = channel.receive()
    assert isinstance(hello, Hello)
    # The testbed measures the memory of its workers, which it cannot do if they are not dumpable.
    if hello.notes.synthetic is None:
        disable_core_dumps()
    channel.send(Started(os.getpid(), get_pid_namespace()))
    try:
        ctypes.CDLL(None).prctl(_PR_SET_NAME, hello.role.encode())
        if hello.role == "inference":
            os.nice(INFERENCE_NICENESS if preloaded is None else _FORKED_INFERENCE_NICENESS)
        elif preloaded is not None and not is_reused:
            os.nice(max(_FORKED_BATCH_NICENESS, -os.nice(0)))
        model = _get_model(hello, preloaded)
        verify_model(model, "trainer" if hello.role == "trainer" else "inference")
        buffer = WeightBuffer(descriptors[0], hello.model.parameter_count)
        os.close(descriptors[0])
        worker_type = TrainerWorker if hello.role == "trainer" else InferenceWorker
        worker = worker_type(channel, buffer, model, hello)
        channel.send(Readiness(None))
        worker.serve_requests()
        # The memory of this process may still hold the site's notes.
        if hello.notes.synthetic is None:
            raise SystemExit
    except Exception as error:
        channel.send(Readiness(describe_exception(error)))
        # The node needs this process to exist until it has read the error.
        while True:
            channel.receive()


@functools.cache
def verify_model(model: AdapterModel, role: Role) -> None:
    """Raise WorkerError if a probe fails. Forked workers inherit a cached success."""
    # Only test clusters have the built-in model without probes, at sizes that would take long.
    if model.spec.probes is None and model.spec.tiny is not None:
        return
    try:
        (verify_training if role == "trainer" else verify_inference)(model)
    except ParallaxError:
        raise
    except Exception as error:
        # No note has been read yet, so the library's message is safe to report.
        raise WorkerError(
            f"model {model.spec.name} fails in its probes with {type(error).__name__}: {error}; "
            "check worker.device, and install the library releases that the other sites use"
        ) from None


def _get_model(hello: Hello, preloaded: AdapterModel | None) -> AdapterModel:
    if preloaded is None:
        config = hello.worker if hello.role == "trainer" else hello.worker.select_inference_device()
        try:
            return AdapterModel(hello.model, config)
        except ParallaxError:
            raise
        except Exception as error:
            # No note has been read yet, so the library's message is safe to report.
            raise ConfigurationError(f"cannot load model {hello.model.name}: {error}") from None
    if preloaded.spec != hello.model:
        raise ConfigurationError(
            f"the fork server at {hello.worker.fork_server_socket} has loaded another model; "
            "restart `parallax worker` with this site's manifest"
        )
    return preloaded


def _configure_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    configure_allocator(_MAX_FREE_BYTES)


if __name__ == "__main__":
    serve_connection(socket.socket(fileno=0), None)

"""The parent of all node processes, and the leader of the cluster's process group.

Run as a module with an entry point, and a socket as standard input. Each request is the
path of a `node.toml`, with the descriptor for the node's output. When the socket closes, the
harness has ended, and the launcher kills the whole process group.
"""

import gc
import os
import pkgutil
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from parallax_walk.config.loading import load_running_config
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ParallaxError

REAP_INTERVAL_S = 0.02
MAX_MESSAGE_SIZE = 8192
# In each site's directory. It stands for the memory that a reboot clears.
RUNTIME_DIRECTORY_NAME = "run"


class Notification(msgspec.Struct, frozen=True):
    """Reports a started process if `exit_code` is None. A negative code is a signal number."""

    pid: int
    exit_code: int | None = None


def run_child(run_node: Callable[[NodeConfig], None], config_path: Path, output: int) -> NoReturn:
    exit_code = 1
    try:
        os.dup2(output, sys.stdout.fileno())
        os.dup2(output, sys.stderr.fileno())
        os.close(output)
        os.environ["RUNTIME_DIRECTORY"] = str(config_path.parent / RUNTIME_DIRECTORY_NAME)
        run_node(load_running_config(config_path))
        exit_code = 0
    except ParallaxError as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def serve_requests(control: socket.socket, run_node: Callable[[NodeConfig], None]) -> None:
    while True:
        if select.select([control], [], [], REAP_INTERVAL_S)[0]:
            message, descriptors, _, _ = socket.recv_fds(control, MAX_MESSAGE_SIZE, 1)
            if not message:
                return
            pid = os.fork()
            if pid == 0:
                control.close()
                run_child(run_node, Path(os.fsdecode(message)), descriptors[0])
            os.close(descriptors[0])
            control.send(msgspec.json.encode(Notification(pid)))
        with suppress(ChildProcessError):
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                exit_code = os.waitstatus_to_exitcode(result[1])
                control.send(msgspec.json.encode(Notification(result[0], exit_code)))


def run_launcher(entry_point: str) -> None:
    try:
        control = socket.socket(fileno=os.dup(sys.stdin.fileno()))
        os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
        run_node = pkgutil.resolve_name(entry_point)
        gc.collect()
        gc.freeze()
        serve_requests(control, run_node)
    except ConnectionError:
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    run_launcher(sys.argv[1])

"""A node entry point that runs under strace, optionally with a planted bug.

Links are encrypted, so the node also writes each message to /dev/null when it encodes it. The
trace thus has the plaintext, at an earlier time than the write to the socket.
"""

import os
import shutil
import stat
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.routing import network
from parallax_walk.node.main import run_node
from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.reservations import ReleasePermit
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.training.privacy.budget import STATE_COPY_NAME

DIRECTORY_VARIABLE, BUG_VARIABLE = "FSYNC_CHECK_TRACES", "FSYNC_CHECK_BUG"
MESSAGE_PREFIX = b"traced message:"
SYSTEM_CALLS = "/^(openat|write|pwrite64|ftruncate|fsync|fdatasync|rename.*|unlink.*)$"
# A slower fsync gives a message that does not wait for it the time to overtake it.
FSYNC_DELAY = "inject=fsync,fdatasync:delay_enter=5ms"


def remove_database_fsync() -> None:
    open_database = StateDirectory._open_database

    def open_without_fsync(store: StateDirectory) -> bool:
        is_new = open_database(store)
        store._database.execute("PRAGMA synchronous = NORMAL")
        return is_new

    StateDirectory._open_database = open_without_fsync


def remove_python_fsync(file_type: int) -> None:
    fsync = os.fsync
    os.fsync = lambda fd: None if stat.S_IFMT(os.fstat(fd).st_mode) == file_type else fsync(fd)


def remove_wait_for_write() -> None:
    call_when_stored = DurableWriter.call_when_stored

    def call_at_once(writer: DurableWriter, callback) -> None:
        call_when_stored(writer, lambda: None)
        callback()

    DurableWriter.call_when_stored = call_at_once


def remove_wait_for_reservation() -> None:
    ReleasePermit.allows_release = lambda *_: True


BUGS = {
    "no_database_fsync": remove_database_fsync,
    "no_file_fsync": lambda: remove_python_fsync(stat.S_IFREG),
    "no_directory_fsync": lambda: remove_python_fsync(stat.S_IFDIR),
    "no_wait_for_write": remove_wait_for_write,
    "no_wait_for_reservation": remove_wait_for_reservation,
}


def plant_bugs(bugs: Mapping[str, Callable[[], None]]) -> None:
    """BUG_VARIABLE has names that are separated by spaces, also those for other processes."""
    for name in bugs.keys() & os.environ[BUG_VARIABLE].split():
        bugs[name]()


def _copy_messages_to_trace() -> None:
    encode_message, descriptor = network.encode_message, os.open(os.devnull, os.O_WRONLY)

    def encode_and_trace(message: object) -> bytes:
        payload = encode_message(message)
        if isinstance(message, Message):
            os.write(descriptor, MESSAGE_PREFIX + payload)
        return payload

    network.encode_message = encode_and_trace


def attach_strace(trace_file: Path) -> None:
    """Workers come from a fork server, so a node's trace has only its own threads."""
    options = ["-f", "-qq", "-ttt", "-T", "-y", "-xx", "-s", str(1 << 26), "-o", str(trace_file)]
    options += ["-e", f"trace={SYSTEM_CALLS}", "-e", "signal=none", "-e", FSYNC_DELAY]
    process = subprocess.Popen(["strace", *options, "-p", str(os.getpid())])
    while "TracerPid:\t0\n" in Path("/proc/self/status").read_text():
        if process.poll() is not None:
            raise RuntimeError(f"strace exited with code {process.returncode}")
        time.sleep(0.01)


def run_traced_node(config: NodeConfig) -> None:
    directory = Path(os.environ[DIRECTORY_VARIABLE]) / config.site_id / str(time.time_ns())
    # The worker of a killed node may still be replacing its copy of the budget.
    ignore = shutil.ignore_patterns(f"*{STATE_COPY_NAME}*")
    shutil.copytree(config.state_directory, directory / "state", ignore=ignore)
    plant_bugs(BUGS)
    _copy_messages_to_trace()
    attach_strace(directory / "trace")
    run_node(config)

"""Processes that read notes are not dumpable, whatever their RLIMIT_CORE."""

import os
import socket
import subprocess
import sys

import pytest

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.workers.messages import Hello, encode_frame
from tests.workers.worker_setup import MODEL

PR_GET_DUMPABLE = 3


def is_dumpable_at_exit(code, *arguments, **options):
    report = f"atexit.register(lambda: print(ctypes.CDLL(None).prctl({PR_GET_DUMPABLE})))"
    command = [sys.executable, "-c", f"import atexit, ctypes; {report}; {code}", *arguments]
    return bool(int(subprocess.run(command, capture_output=True, **options).stdout.split()[-1]))


def test_worker_with_a_notes_directory_is_not_dumpable(tmp_path):
    node_end, worker_end = socket.socketpair()
    hello = Hello("trainer", MODEL, WorkerConfig(), NotesConfig(str(tmp_path)))
    with node_end, worker_end, open(os.memfd_create("weights")) as memory:
        socket.send_fds(node_end, [b"\0"], [memory.fileno()])
        node_end.sendall(encode_frame(hello))
        node_end.shutdown(socket.SHUT_WR)
        code = "import runpy; runpy.run_module('parallax_walk.workers.main', run_name='__main__')"
        assert not is_dumpable_at_exit(code, stdin=worker_end.fileno())


@pytest.mark.parametrize("arguments", [["data", "prepare", "notes.csv"], ["doctor", "node.toml"]])
def test_command_that_reads_notes_is_not_dumpable(tmp_path, arguments):
    code = "from parallax_walk.cli.app import main; main()"
    assert not is_dumpable_at_exit(code, *arguments, cwd=tmp_path)

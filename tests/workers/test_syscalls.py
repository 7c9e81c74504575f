"""Nodes and workers run under a Python that was built without the newer system calls."""

import asyncio
import os
import select
import signal
import socket
import subprocess

import pytest

from parallax_walk import syscalls
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.overlay import tcp
from parallax_walk.overlay.tls import Credentials
from parallax_walk.workers.connection import WorkerConnection
from tests.admin.consortia import create_consortium, run_command


@pytest.fixture(autouse=True)
def remove_wrappers(monkeypatch):
    for name in ("os.memfd_create", "os.pidfd_open", "signal.pidfd_send_signal"):
        monkeypatch.delattr(name, raising=False)
    monkeypatch.delattr("socket.TCP_NOTSENT_LOWAT", raising=False)


def test_link_limits_its_unsent_bytes():
    with socket.socket() as link:
        tcp.configure_socket(link)
        assert link.getsockopt(socket.IPPROTO_TCP, tcp._TCP_NOTSENT_LOWAT) == 32 * 1024


def test_credentials_and_worker_memory_need_no_wrapper(tmp_path):
    manifest = create_consortium(tmp_path, 4).load_manifest()
    run_command("site", "init", "s0", "--directory", tmp_path / "sites/s0")
    credentials = Credentials(load_node_config(tmp_path / "sites/s0/node.toml"), manifest)
    assert credentials.create_session(server_side=False).advance_handshake() is None

    async def open_connection():
        connection = WorkerConnection(NodeConfig("s0"), manifest.model, "trainer", print, print)
        connection.close()
        return connection.buffer

    assert asyncio.run(open_connection()) is not None


def test_process_is_signaled_through_its_descriptor():
    process = subprocess.Popen(["sleep", "600"])
    descriptor = syscalls.open_process(process.pid)
    assert not select.select([descriptor], [], [], 0)[0] and not os.get_inheritable(descriptor)
    syscalls.signal_process(descriptor, signal.SIGKILL)
    assert process.wait() == -signal.SIGKILL
    with pytest.raises(ProcessLookupError):
        syscalls.signal_process(descriptor, signal.SIGKILL)
    os.close(descriptor)

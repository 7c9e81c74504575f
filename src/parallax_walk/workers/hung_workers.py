"""Kills a forked trainer that does not leave its node or its fork server in time."""

import contextlib
import os
import select
import signal
import socket
import struct

from parallax_walk.syscalls import open_process, signal_process

# The process, user and group ids of SO_PEERCRED.
_CREDENTIALS = struct.Struct("3i")


def kill_connected_worker(socket_descriptor: int, process_descriptor: int) -> None:
    """Close both descriptors. A worker that has closed its end may serve another node by now."""
    poller = select.poll()
    poller.register(socket_descriptor, select.POLLRDHUP)
    if not poller.poll(0):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            signal_process(process_descriptor, signal.SIGKILL)
    os.close(socket_descriptor)
    os.close(process_descriptor)


def kill_connected_peer(connection: socket.socket) -> None:
    """Like `kill_connected_worker`, for the process that opened `connection`."""
    with connection, contextlib.suppress(OSError):
        data = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        process_descriptor = open_process(_CREDENTIALS.unpack(data)[0])
        kill_connected_worker(connection.detach(), process_descriptor)

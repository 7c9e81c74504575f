"""Checks that the node can listen on an address. It only binds, and sends nothing."""

import contextlib
import errno
import fcntl
import os
import socket
from pathlib import Path

import psutil

from parallax_walk.config.addresses import parse_address
from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.state_directory import BLOB_DIRECTORY_NAME

_WILDCARD_HOSTS = ("0.0.0.0", "::")


def has_common_socket(first: str, second: str) -> bool:
    """Return whether two listen addresses need the same port of one interface."""
    (first_host, port), (second_host, second_port) = map(parse_address, (first, second))
    if port != second_port or port == 0:
        return False
    first_items, second_items = (
        socket.getaddrinfo(host, port) for host in (first_host, second_host)
    )
    return any(
        a[0] == b[0] and (a[4][0] == b[4][0] or not {a[4][0], b[4][0]}.isdisjoint(_WILDCARD_HOSTS))
        for a in first_items
        for b in second_items
    )


def check_listen_address(setting: str, address: str, state_directory: str) -> None:
    """The address may be in use by the node that has `state_directory` open."""
    host, port = parse_address(address)
    try:
        for family, *_, socket_address in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM):
            with socket.socket(family) as listener:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                listener.bind(socket_address)
    except OSError as error:
        # The service may have the right to a privileged port that this shell lacks.
        if error.errno not in (errno.EADDRINUSE, errno.EACCES):
            raise ConfigurationError(f"cannot listen on {setting} {address}: {error}") from None
        if error.errno == errno.EADDRINUSE and (name := _find_other_owner(port, state_directory)):
            raise ConfigurationError(f"{setting} {address} is in use by {name}") from None


def _find_other_owner(port: int, state_directory: str) -> str | None:
    """Return a listener on `port`, or None if one of them may be the site's node."""
    directory, name = Path(state_directory).resolve(), None
    with contextlib.suppress(psutil.Error):
        for connection in psutil.net_connections("tcp"):
            if connection.status == psutil.CONN_LISTEN and connection.laddr.port == port:
                if connection.pid is None:
                    return None if _may_be_locked(directory) else "another user's process"
                process = psutil.Process(connection.pid)
                if any(directory in Path(file.path).parents for file in process.open_files()):
                    return None
                name = f"{process.name()} (process {process.pid})"
        return name
    return None


def _may_be_locked(state_directory: Path) -> bool:
    """Call this only if the node could not start anyway, because it takes the node's lock."""
    try:
        descriptor = os.open(state_directory / BLOB_DIRECTORY_NAME, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        finally:
            os.close(descriptor)
    except OSError as error:
        return error.errno != errno.ENOENT
    return False

"""Accepts and reads the API's connections within the time slices of a `Throttle`."""

import asyncio
import fcntl
import resource
import socket
import ssl
import termios
from array import array
from collections import Counter
from collections.abc import Callable, Hashable
from contextlib import suppress
from typing import Any, cast

from aiohttp import web

from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.serving.listener import reload_tls_context
from parallax_walk.serving.throttle import Throttle

LISTEN_BACKLOG = 1024
MAX_CONNECTION_COUNT = 4096
READ_SIZE = 16 * 1024
# A handshake ends after the slice that accepted its connection, so its cost is an estimate.
TLS_HANDSHAKE_CPU_S = 0.0005
TLS_HANDSHAKE_TIMEOUT_S = 10.0
ACCEPT_RETRY_INTERVAL_S = 0.5
# A connection is aborted if its client acknowledges none of the pending bytes for this long.
WRITE_TIMEOUT_S = 60.0
WRITE_CHECK_COUNT = 30


class Connection(asyncio.BufferedProtocol):
    """Passes one read per slice to aiohttp, to which it is the transport.

    `client` is the peer's address until a request authenticates, and then that key's principal.
    """

    def __init__(self, handler: asyncio.Protocol, throttle: Throttle, client: Hashable) -> None:
        self.client = client
        self.is_authenticated = False
        self.closed = asyncio.Event()
        self._handler = handler
        self._throttle = throttle
        self._buffer = memoryview(bytearray(READ_SIZE))
        self._unread = bytearray()
        self._is_paused_by_handler = False
        self._write_timer: asyncio.TimerHandle | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__dict__.get("_transport"), name)

    async def wait_for_slice(self) -> None:
        await self._throttle.wait_for_slice(self.client)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._handler.connection_made(cast(asyncio.Transport, self))

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        self._cancel_write_timer()
        self._handler.connection_lost(error)

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, size: int) -> None:
        if not self._unread:
            self._throttle.request_slice(self.client).add_done_callback(self._deliver_data)
        self._unread += self._buffer[:size]
        self._transport.pause_reading()

    def pause_writing(self) -> None:
        self._start_write_timer()
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        if not self._transport.is_closing():
            self._cancel_write_timer()
        self._handler.resume_writing()

    def close(self) -> None:
        """The transport stays open until its write buffer has drained."""
        self._start_write_timer()
        self._transport.close()

    def pause_reading(self) -> None:
        self._is_paused_by_handler = True
        if not self._transport.is_closing():
            self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._is_paused_by_handler = False
        if not self._unread and not self._transport.is_closing():
            self._transport.resume_reading()

    def _start_write_timer(self) -> None:
        if self._write_timer is None and not self.closed.is_set():
            self._schedule_write_check(None, 0)

    def _schedule_write_check(self, sizes: tuple[int, int] | None, stalled_count: int) -> None:
        self._write_timer = asyncio.get_running_loop().call_later(
            WRITE_TIMEOUT_S / WRITE_CHECK_COUNT, self._check_write_progress, sizes, stalled_count
        )

    def _check_write_progress(
        self, previous_sizes: tuple[int, int] | None, stalled_count: int
    ) -> None:
        """A socket becomes writable only after megabytes have drained, so compare queue sizes."""
        sizes = self._transport.get_write_buffer_size(), self._read_send_queue_size()
        stalled_count = stalled_count + 1 if sizes == previous_sizes else 0
        if stalled_count >= WRITE_CHECK_COUNT:
            self._transport.abort()
        else:
            self._schedule_write_check(sizes, stalled_count)

    def _read_send_queue_size(self) -> int:
        """Return 0 if the socket is closed."""
        size = array("i", [0])
        if (peer_socket := self._transport.get_extra_info("socket")) is not None:
            with suppress(OSError, ValueError):
                fcntl.ioctl(peer_socket.fileno(), termios.TIOCOUTQ, size)
        return size[0]

    def _cancel_write_timer(self) -> None:
        if self._write_timer is not None:
            self._write_timer.cancel()
            self._write_timer = None

    def _deliver_data(self, _: object) -> None:
        data, self._unread = bytes(self._unread), bytearray()
        if not self.closed.is_set():
            self._handler.data_received(data)
            if not self._is_paused_by_handler:
                self.resume_reading()


def get_connection(request: web.Request) -> Connection:
    if request.transport is None:
        raise ConnectionResetError
    return cast(Connection, request.transport)


async def accept_connection(listener: socket.socket) -> tuple[socket.socket, Any]:
    """uvloop's `sock_accept` always suspends, which would limit a slice to one connection."""
    with suppress(BlockingIOError):
        return listener.accept()
    return await asyncio.get_running_loop().sock_accept(listener)


class ConnectionAcceptor:
    """Leaves half of the process's file descriptors to the links and the disk."""

    def __init__(
        self,
        create_handler: Callable[[], asyncio.Protocol],
        throttle: Throttle,
        tls_context: ReloadedValue[ssl.SSLContext] | None,
    ) -> None:
        self._create_handler = create_handler
        self._throttle = throttle
        self._tls_context = tls_context
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = min(MAX_CONNECTION_COUNT, descriptor_limit // 2)
        self._connections: dict[asyncio.Task[None], Connection] = {}
        self._accept_tasks: list[asyncio.Task[None]] = []

    async def listen(self, host: str, port: int) -> int:
        """Listen on every address of `host`, and return the bound port."""
        loop = asyncio.get_running_loop()
        # A server would accept at any rate, so it only binds the sockets.
        async with await loop.create_server(
            asyncio.Protocol, host, port, start_serving=False
        ) as server:
            listeners = [item.dup() for item in server.sockets]
        for listener in listeners:
            listener.setblocking(False)
            listener.listen(LISTEN_BACKLOG)
            self._accept_tasks.append(asyncio.create_task(self._accept_connections(listener)))
        return listeners[0].getsockname()[1]

    async def stop_listening(self) -> None:
        for task in self._accept_tasks:
            task.cancel()
        await asyncio.gather(*self._accept_tasks, return_exceptions=True)

    async def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            while True:
                await self._throttle.wait_for_slice(listener)
                try:
                    accepted, address = await accept_connection(listener)
                except OSError:
                    await asyncio.sleep(ACCEPT_RETRY_INTERVAL_S)
                    continue
                if len(self._connections) >= self._max_count and not self._evict_connection():
                    accepted.close()
                    continue
                connection = Connection(self._create_handler(), self._throttle, address[0])
                task = asyncio.create_task(self._serve_connection(accepted, connection))
                self._connections[task] = connection
                task.add_done_callback(lambda task: self._connections.pop(task, None))

    def _evict_connection(self) -> bool:
        """Close the oldest unauthenticated connection, or the newest of a key with over half."""
        connections = self._connections
        task = next((task for task, item in connections.items() if not item.is_authenticated), None)
        if task is None:
            [(client, count)] = Counter(item.client for item in connections.values()).most_common(1)
            if count <= self._max_count // 2:
                return False
            task = next(
                task for task in reversed(connections) if connections[task].client is client
            )
        del connections[task]
        return task.cancel()

    async def _serve_connection(self, accepted: socket.socket, connection: Connection) -> None:
        tls_context = None
        if self._tls_context is not None:
            self._throttle.charge_time(TLS_HANDSHAKE_CPU_S)
            try:
                tls_context = await reload_tls_context(self._tls_context)
            except BaseException:
                accepted.close()
                raise
        with suppress(OSError):
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                lambda: connection,
                accepted,
                ssl=tls_context,
                ssl_handshake_timeout=TLS_HANDSHAKE_TIMEOUT_S if tls_context else None,
            )
            try:
                await connection.closed.wait()
            except asyncio.CancelledError:
                transport.abort()
                raise

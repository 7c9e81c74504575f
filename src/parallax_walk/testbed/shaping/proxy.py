"""The proxy processes. Run as a module with the paths of a plan and a channel table."""

import asyncio
import os
import socket
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from parallax_walk.testbed.shaping.bottlenecks import Bottlenecks
from parallax_walk.testbed.shaping.flow import (
    CUT_POLL_INTERVAL_S,
    END_OF_STREAM,
    Flow,
    WorkerContext,
    get_slice_size,
)
from parallax_walk.testbed.shaping.plan import ChannelTable, Direction, Plan, Route
from parallax_walk.testbed.shaping.timers import PreciseTimers

MAX_SEGMENT_SIZE = 32_000
CONNECT_TIMEOUT_S = 30.0
# A worker carries the traffic of dozens of nodes. With the CPU share of one, it would delay every
# link on a busy machine, as no network does. Only root may raise a priority.
NICE_INCREMENT = -15


class Endpoint(asyncio.Protocol):
    """A socket that feeds the flow `outgoing` and drains the flow `incoming`."""

    def __init__(self, outgoing: Flow, incoming: Flow) -> None:
        self.outgoing = outgoing
        self.incoming = incoming

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.outgoing.source = self.incoming.destination = cast(asyncio.Transport, transport)
        self.incoming.set_writable(True)

    def data_received(self, data: bytes) -> None:
        self.outgoing.push_data(memoryview(data))

    def connection_lost(self, exc: Exception | None) -> None:
        self.outgoing.push_data(END_OF_STREAM)
        self.incoming.set_writable(True)

    def pause_writing(self) -> None:
        self.incoming.set_writable(False)

    def resume_writing(self) -> None:
        self.incoming.set_writable(True)


class AcceptedEndpoint(Endpoint):
    """The dialer's side. It connects to the target after the round trip of a TCP handshake."""

    def __init__(self, context: WorkerContext, route: Route) -> None:
        super().__init__(Flow(context, route.forward), Flow(context, route.backward))
        self._context = context
        self._route = route

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._task = asyncio.create_task(self._connect_target(transport))

    async def _connect_target(self, dialer: asyncio.BaseTransport) -> None:
        await asyncio.sleep(self._route.forward.delay_s + self._route.backward.delay_s)
        while self.outgoing.is_cut or self.incoming.is_cut:
            if dialer.is_closing():
                return
            await asyncio.sleep(CUT_POLL_INTERVAL_S)
        loop = asyncio.get_running_loop()
        target = create_socket(self._context.bottlenecks, self._route.backward)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await loop.sock_connect(target, self._route.target_address)
            await loop.create_connection(
                partial(Endpoint, self.incoming, self.outgoing), sock=target
            )
        except OSError:
            target.close()
            dialer.close()


def create_socket(bottlenecks: Bottlenecks, direction: Direction) -> socket.socket:
    """Return a socket whose receive buffer holds only a few slices of `direction`.

    The segment size shrinks with it: a window below one loopback segment stalls the sender.
    """
    slice_size = get_slice_size(bottlenecks, direction)
    result = socket.socket()
    result.setblocking(False)
    result.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if direction.is_counted:
        result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 3 * slice_size)
        segment_size = min(slice_size // 2, MAX_SEGMENT_SIZE)
        result.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_size)
    return result


async def serve_routes(
    routes: list[Route], bottlenecks: Bottlenecks, channels: ChannelTable
) -> None:
    context = WorkerContext(bottlenecks, channels, PreciseTimers())
    loop = asyncio.get_running_loop()
    servers = []
    for route in routes:
        listener = create_socket(bottlenecks, route.forward)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(route.listen_address)
        factory = partial(AcceptedEndpoint, context, route)
        servers.append(await loop.create_server(factory, sock=listener))
    os.write(sys.stdout.fileno(), b"ready\n")
    await loop.create_future()


def run_proxies(plan_path: Path, channels_path: Path) -> None:
    """Fork the workers. Each prints one line when it listens. Exit when any of them exits."""
    plan = msgspec.json.decode(plan_path.read_bytes(), type=Plan)
    bottlenecks = Bottlenecks(plan.rates_mbit_s)
    channels = ChannelTable(channels_path)
    with suppress(PermissionError):
        os.nice(NICE_INCREMENT)
    for routes in plan.routes_by_worker:
        if os.fork() == 0:
            uvloop.run(serve_routes(routes, bottlenecks, channels))
    os.wait()
    sys.exit(1)


if __name__ == "__main__":
    run_proxies(Path(sys.argv[1]), Path(sys.argv[2]))

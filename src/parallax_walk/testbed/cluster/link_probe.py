"""Shaped links without nodes, for testing and measuring the proxies by themselves."""

import asyncio
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from parallax_walk.config.addresses import parse_address
from parallax_walk.testbed.cluster.network import HostGroup, Network
from parallax_walk.testbed.cluster.processes import ProcessGroup
from parallax_walk.testbed.scenario import ScenarioLink, ScenarioSite, create_scenario

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Connect = Callable[[str, str], Awaitable[tuple[Stream, Stream]]]


@asynccontextmanager
async def open_network(
    uplinks: dict[str, float | None], links: list[ScenarioLink]
) -> AsyncIterator[tuple[Network, Connect]]:
    """Yield proxies without nodes, and a function that returns both ends of a new connection."""
    sites = tuple(ScenarioSite(site_id, "r0", 1, rate) for site_id, rate in uplinks.items())
    network = Network(create_scenario(sites=sites, links=tuple(links)), HostGroup(), True)
    group = ProcessGroup("builtins:print")
    accepted: asyncio.Queue[Stream] = asyncio.Queue()
    servers = [
        await asyncio.start_server(
            lambda *stream: accepted.put_nowait(stream), *network.get_peer_address(site_id)
        )
        for site_id in uplinks
    ]

    async def connect(dialer: str, target: str) -> tuple[Stream, Stream]:
        address = parse_address(network.neighbor_addresses[dialer][target])
        return await asyncio.open_connection(*address), await accepted.get()

    try:
        with tempfile.TemporaryDirectory() as directory:
            await network.start_proxies(group, Path(directory), print)
            yield network, connect
    finally:
        for server in servers:
            server.close()
        await group.kill_all()
        network.release_addresses()


async def time_transfer(sender: Stream, receiver: Stream, size: int) -> float:
    data = bytes(size)
    start = time.monotonic()
    sender[1].write(data)
    while size:
        size -= len(await receiver[0].read(1 << 20))
    return time.monotonic() - start

"""Only lower bounds on time are asserted. The shaper_accuracy benchmark measures the rest."""

import asyncio
import random

import pytest

from parallax_walk.testbed.cluster.link_probe import open_network, time_transfer
from parallax_walk.testbed.scenario import ScenarioLink
from parallax_walk.testbed.shaping.bottlenecks import MAX_CLOCK_LAG_S, Bottlenecks

UNCAPPED_PAIR = {"a": None, "b": None}, [ScenarioLink("a", "b")]


async def assert_blocks(awaitable):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(awaitable, 0.3)


def test_bottlenecks_in_series_transmit_concurrently():
    bottlenecks = Bottlenecks([8, 8, 80])
    departure_time = 100.0
    for _ in range(1000):
        departure_time = bottlenecks.reserve_bytes((0, 1, 2), 1000, departure_time)
    assert departure_time == pytest.approx(101.0)


def test_flows_share_a_bottleneck_equally():
    bottlenecks = Bottlenecks([8])
    departure_times = [100.0, 100.0]
    for _ in range(1000):
        flow = departure_times.index(min(departure_times))
        departure_times[flow] = bottlenecks.reserve_bytes((0,), 1000, departure_times[flow])
    assert departure_times == pytest.approx([101.0, 101.0], abs=0.002)


def test_stream_is_intact_counted_and_not_early():
    async def run_test():
        data = random.Random(1).randbytes(500_000)
        link = ScenarioLink("a", "b", 20, 100)
        async with open_network({"a": None, "b": None}, [link]) as (network, connect):
            dialer, target = await connect("b", "a")
            assert await time_transfer(target, dialer, 500_000) >= 0.25
            dialer[1].write(data)
            dialer[1].close()
            assert await target[0].read() == data
            assert network.get_byte_count() == 1_000_000

    asyncio.run(run_test())


@pytest.mark.parametrize("is_upload", [True, False])
def test_site_cap_is_shared_by_links_in_different_workers(is_upload, monkeypatch):
    monkeypatch.setattr("parallax_walk.testbed.cluster.network.MAX_LINKS_PER_PROXY_WORKER", 2)

    async def run_test():
        uplinks = {"a": 20, "b": None, "c": None}
        links = [ScenarioLink("a", "b"), ScenarioLink("a", "c")]
        async with open_network(uplinks, links) as (_, connect):
            pairs = [await connect("a", link.b) for link in links]
            transfers = (time_transfer(*(p if is_upload else p[::-1]), 500_000) for p in pairs)
            start = asyncio.get_running_loop().time()
            await asyncio.gather(*transfers)
            assert asyncio.get_running_loop().time() - start >= 0.4 - MAX_CLOCK_LAG_S

    asyncio.run(run_test())


def test_one_way_cut_holds_data_and_close_until_healed():
    async def run_test():
        async with open_network(*UNCAPPED_PAIR) as (network, connect):
            dialer, target = await connect("a", "b")
            network.change_cut_counts([("a", "b")], 1)
            dialer[1].write(b"held")
            target[1].write(b"passes")
            assert await dialer[0].readexactly(6) == b"passes"
            dialer[1].close()
            await assert_blocks(target[0].read(1))
            network.change_cut_counts([("a", "b")], -1)
            assert await target[0].read() == b"held"

    asyncio.run(run_test())


def test_new_connection_does_not_cross_a_cut():
    async def run_test():
        async with open_network(*UNCAPPED_PAIR) as (network, connect):
            network.change_cut_counts([("b", "a")], 1)
            connecting = asyncio.ensure_future(connect("a", "b"))
            await assert_blocks(asyncio.shield(connecting))
            network.change_cut_counts([("b", "a")], -1)
            dialer, target = await connecting
            dialer[1].write(b"x")
            assert await target[0].readexactly(1) == b"x"

    asyncio.run(run_test())


def test_receiver_that_does_not_read_blocks_the_sender():
    async def run_test():
        async with open_network(*UNCAPPED_PAIR) as (network, connect):
            dialer, _target = await connect("a", "b")
            dialer[1].write(bytes(100_000_000))
            await assert_blocks(dialer[1].drain())
            assert network.get_byte_count() < 50_000_000

    asyncio.run(run_test())

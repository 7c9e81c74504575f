"""Measures the testbed's link shaper against the rates and delays that it is given.

Usage: python -m benchmarks.handoff.shaper_accuracy
"""

import asyncio
import statistics

import uvloop

from parallax_walk.testbed.cluster.link_probe import open_network, time_transfer
from parallax_walk.testbed.scenario import ScenarioLink


async def measure_series() -> None:
    print("uplink, link and downlink in series, 20 ms round trip: ideal and median measured ms")
    for rate in (20, 100, 1000):
        link = ScenarioLink("a", "b", rate, 20)
        async with open_network({"a": rate, "b": rate}, [link]) as (_, connect):
            ends = await connect("a", "b")
            for size in (100, 30_000, 1_000_000, 8_000_000):
                times = [await time_transfer(*ends, size) for _ in range(9 if size < 2e6 else 3)]
                ideal_ms = 10 + size * 8 / rate / 1000
                median_ms = statistics.median(times) * 1000
                print(f"{rate:5} Mb/s {size:9} B {ideal_ms:9.2f} {median_ms:9.2f}")


async def measure_sharing() -> None:
    print("5 MB over links of 1000, 1000 and 20 Mb/s through one 100 Mb/s uplink")
    links = [ScenarioLink("a", b, rate, 20) for b, rate in (("b", 1000), ("c", 1000), ("d", 20))]
    async with open_network({"a": 100, "b": None, "c": None, "d": None}, links) as (_, connect):
        pairs = [await connect("a", link.b) for link in links]
        times = await asyncio.gather(*(time_transfer(*ends, 5_000_000) for ends in pairs))
        print("max-min fair: 1.01 1.01 2.01 s, measured:", *(f"{t:.2f}" for t in times))
        control = await connect("a", "b")
        bulk = asyncio.create_task(time_transfer(*pairs[0], 25_000_000))
        delays = []
        while not bulk.done():
            delays.append(await time_transfer(*control, 100))
        print(
            f"25 MB beside short messages: ideal 2.01 s, measured {bulk.result():.3f} s; "
            f"median message delay {statistics.median(delays) * 1000:.2f} ms on a 10 ms link"
        )


if __name__ == "__main__":
    uvloop.run(measure_series())
    uvloop.run(measure_sharing())

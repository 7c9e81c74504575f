"""Measures the link layer between real processes on loopback. Run from the repository root:

python -m benchmarks.handoff.link_layer
"""

import asyncio
import json
import multiprocessing
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from parallax_walk.testbed.link_network import Endpoint, Network
from parallax_walk.waiting import wait_until

CHUNK = bytes(64_000)
IDLE_NEIGHBOR_COUNT = 12
IDLE_DURATION_S = 20


async def serve_echo(network: Network, site: int) -> None:
    """Answer every frame that is not a bulk chunk."""
    endpoint = await network.start_site(site)

    def echo_frame(neighbor: int, frame: bytes) -> None:
        if len(frame) < len(CHUNK):
            endpoint.layer.send(neighbor, frame, 0)

    endpoint.receive_frame = echo_frame
    await asyncio.Event().wait()


async def measure_round_trip(endpoint: Endpoint, priority: int) -> float:
    reply = asyncio.Event()
    endpoint.receive_frame = lambda *_: reply.set()
    started_at = time.perf_counter()
    endpoint.layer.send(1, bytes(200), priority)
    await reply.wait()
    return time.perf_counter() - started_at


async def measure_transfer(endpoint: Endpoint, chunk_count: int) -> dict[str, float]:
    started_at, cpu_before_s = time.perf_counter(), time.process_time()
    for _ in range(chunk_count):
        endpoint.layer.send(1, CHUNK, 5)
    round_trip_s = await measure_round_trip(endpoint, 0)
    await measure_round_trip(endpoint, 5)
    elapsed_s = time.perf_counter() - started_at
    return {
        "payload_mbit_s": chunk_count * len(CHUNK) / 125_000 / elapsed_s,
        "sender_cpu_percent": 100 * (time.process_time() - cpu_before_s) / elapsed_s,
        "control_round_trip_ms": 1000 * round_trip_s,
    }


async def run_measurements(network: Network) -> dict[str, object]:
    endpoint = await network.start_site(0)
    await wait_until(lambda: len(endpoint.changes) >= IDLE_NEIGHBOR_COUNT)
    cpu_before_s = time.process_time()
    await asyncio.sleep(IDLE_DURATION_S)
    results: dict[str, object] = {
        "idle_cpu_percent": 100 * (time.process_time() - cpu_before_s) / IDLE_DURATION_S,
        "idle_round_trip_ms": 1000
        * statistics.median([await measure_round_trip(endpoint, 0) for _ in range(1000)]),
    }
    for mbit_s, chunk_count in [(20, 80), (100, 400), (1000, 900), (None, 900)]:
        network.edit_site(0, uplink_mbit_s=mbit_s)
        endpoint.layer.update_manifest(network.manifest)
        results[f"uplink_{mbit_s}"] = [
            await measure_transfer(endpoint, chunk_count) for _ in range(3)
        ]
    await endpoint.layer.close()
    return results


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory), IDLE_NEIGHBOR_COUNT + 1)
        for site in range(1, IDLE_NEIGHBOR_COUNT + 1):
            multiprocessing.get_context("fork").Process(
                target=lambda site=site: uvloop.run(serve_echo(network, site)), daemon=True
            ).start()
        print(json.dumps(uvloop.run(run_measurements(network)), indent=1))


if __name__ == "__main__":
    main()

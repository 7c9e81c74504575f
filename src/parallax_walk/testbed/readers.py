"""The analysts of a scenario: HTTP clients that request short completions."""

import asyncio
import itertools
import random
import re
import time
from collections.abc import Callable, Mapping

import aiohttp

from parallax_walk.testbed.checks.history import Read
from parallax_walk.testbed.scenario import Readers

PROMPT = "Assessment and plan:"
MAX_TOKENS = 8
REQUEST_TIMEOUT_S = 10.0


async def run_readers(
    readers: Readers,
    seed: int,
    api_urls: Mapping[str, str],
    start_time: float,
    record_read: Callable[[Read], None],
) -> None:
    """Run until cancelled. Each reader has one request outstanding; odd ones send `min_step`."""
    if not readers.count or not readers.requests_per_s:
        return
    site_ids = random.Random(seed).sample(list(api_urls), len(api_urls))
    weights = list(itertools.accumulate((i + 1) ** -readers.zipf_s for i in range(len(site_ids))))

    async def run_reader(reader: int) -> None:
        generator = random.Random(f"{seed} {reader}")
        site_id = generator.choices(site_ids, cum_weights=weights)[0]
        min_step = 0 if reader % 2 else None
        request_time = time.time()
        while True:
            request_time += generator.expovariate(readers.requests_per_s / readers.count)
            await asyncio.sleep(request_time - time.time())
            start = time.time() - start_time
            api_url = api_urls[site_id]
            status, step, digest, server_ms, error = await send_read(session, api_url, min_step)
            end = time.time() - start_time
            record_read(
                Read(start, end, reader, site_id, step, digest, min_step, status, server_ms, error)
            )
            if min_step is not None and step is not None:
                min_step = max(min_step, step)
            if generator.random() < readers.switch_probability:
                site_id = generator.choices(site_ids, cum_weights=weights)[0]

    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
        ) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for reader in range(readers.count):
            tasks.create_task(run_reader(reader))


async def send_read(
    session: aiohttp.ClientSession, api_url: str, min_step: int | None
) -> tuple[int | None, int | None, str | None, dict[str, int], str | None]:
    """Return the HTTP status, the answer's step, weights hash and `Server-Timing`, and an error."""
    request: dict[str, object] = {"prompt": PROMPT, "max_tokens": MAX_TOKENS}
    if min_step is not None:
        request["min_step"] = min_step
    try:
        async with session.post(f"{api_url}/v1/completions", json=request) as response:
            if not response.ok:
                return response.status, None, None, {}, await response.text()
            body = await response.json()
            phases = re.findall(r"(\w+);dur=(\d+)", response.headers.get("Server-Timing", ""))
            server_ms = {name: int(duration_ms) for name, duration_ms in phases}
            return response.status, body["step"], body["weights_hash"], server_ms, None
    except (aiohttp.ClientError, TimeoutError):
        return None, None, None, {}, None

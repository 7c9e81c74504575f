"""Analysts that change site at random, and record every request and response."""

import asyncio
import hashlib
import io
import shutil
import tempfile
import time
import zipfile
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from random import Random

import aiohttp
import numpy as np
import openai
import safetensors.numpy

from benchmarks.faults.promises.cluster import REQUEST_ERRORS, CheckedCluster
from benchmarks.faults.promises.history import History, Read
from parallax_walk.errors import ParallaxError
from parallax_walk.serving.client import Client

PROMPTS = ("Chief complaint:", "Assessment and plan:")
GREEDY_PARAMETERS = {"max_tokens": 4, "temperature": 0}
TIMEOUT_S = 8.0
MEAN_THINK_TIME_S = 0.25
WEIGHTS_FILE_NAME = "adapter_model.safetensors"


def digest_tensors(tensors: Mapping[str, np.ndarray]) -> str:
    parts = [name.encode() + tensors[name].tobytes() for name in sorted(tensors)]
    return hashlib.sha256(b"".join(parts)).hexdigest()


class Analysts:
    def __init__(
        self, cluster: CheckedCluster, history: History, session: aiohttp.ClientSession
    ) -> None:
        self._cluster = cluster
        self._history = history
        self._session = session
        self._random = Random(cluster.scenario.seed)
        self._openai = openai.AsyncOpenAI(
            base_url=cluster.get_api_url(cluster.members[0]),
            api_key="none",
            max_retries=0,
            timeout=TIMEOUT_S,
        )
        # The step of each site's newest answer, with its change count at that request's start.
        self._served: dict[str, tuple[int, int]] = {}

    async def repeat_reads(self, send_read: Callable[[Read], Awaitable[None]]) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(1 / MEAN_THINK_TIME_S))
            # Removed sites stay among the targets.
            site = self._random.choice(self._cluster.site_ids + list(self._cluster.added_api_urls))
            name = send_read.__name__.removeprefix("send_")
            read = Read(name, time.time(), site, self._random.choice(PROMPTS))
            change_count = self._cluster.change_counts[site]
            try:
                await send_read(read)
            except (*REQUEST_ERRORS, openai.APIError, ParallaxError) as error:
                read.error = repr(error)
            read.finished_at = time.time()
            read.must_succeed &= change_count == self._cluster.change_counts[site]
            if read.step is not None and read.site is not None:
                self._served[site] = (read.step, change_count)
            self._history.reads.append(read)

    async def send_http_read(self, read: Read) -> None:
        model = "parallax" if read.pinned_step is None else f"parallax@{read.pinned_step}"
        body = {"model": model, "prompt": read.request, "min_step": read.min_step}
        url = f"{self._cluster.get_api_url(read.site)}/v1/completions"
        async with self._session.post(url, json=body | GREEDY_PARAMETERS) as response:
            read.status, answer = response.status, await response.json()
        if read.status != 200:
            read.error = str(answer)
            return
        read.step, read.weights_hash = answer["step"], answer["weights_hash"]
        read.content = answer["choices"][0]["text"]
        labels = (answer["model"], response.headers["X-Parallax-Step"])
        is_consistent = labels == (f"parallax@{read.step}", str(read.step))
        self._history.check_condition(is_consistent, "one version", f"{labels} in {read}")

    async def send_local_read(self, read: Read) -> None:
        read.min_step, change_count = self._served.get(read.site, (0, -1))
        read.must_succeed = change_count == self._cluster.change_counts[read.site]
        await self.send_http_read(read)

    async def send_pinned_read(self, read: Read) -> None:
        steps = [item.step for item in self._history.reads[-40:] if item.step is not None]
        read.pinned_step = self._random.choice((steps or [0]) + self._cluster.held_steps[-3:] * 4)
        await self.send_http_read(read)

    async def send_openai_stream(self, read: Read) -> None:
        client = self._openai.with_options(base_url=f"{self._cluster.get_api_url(read.site)}/v1")
        messages = [{"role": "user", "content": read.request}]
        read.request = f"chat: {read.request}"
        stream = await client.chat.completions.create(
            model="parallax", messages=messages, stream=True, **GREEDY_PARAMETERS
        )
        parts = []
        try:
            async for chunk in stream:
                version = (chunk.step, chunk.weights_hash)
                is_consistent = read.step is None or version == (read.step, read.weights_hash)
                self._history.check_condition(is_consistent, "one version", f"{version} in {read}")
                read.step, read.weights_hash = version
                parts.append(chunk.choices[0].delta.content or "")
                if chunk.choices[0].finish_reason:
                    read.content = "".join(parts)
        except Exception as error:
            # The client does not wrap the transport errors of an interrupted stream.
            if not type(error).__module__.startswith(("httpx", "openai")):
                raise
            read.error = repr(error)

    async def send_http_export(self, read: Read) -> None:
        read.request = "export"
        url = f"{self._cluster.get_api_url(read.site)}/v1/versions/latest/adapter.zip"
        async with self._session.get(url) as response:
            read.status, data = response.status, await response.read()
        if read.status != 200:
            read.error = data.decode()
            return
        read.step = int(response.headers["X-Parallax-Step"])
        name = f"parallax-step-{read.step:09}/{WEIGHTS_FILE_NAME}"
        tensors = safetensors.numpy.load(zipfile.ZipFile(io.BytesIO(data)).read(name))
        read.content = digest_tensors(tensors)
        self._cluster.exported_tensors[read.step] = tensors

    async def send_client_read(self, read: Read) -> None:
        """Use a new `Client` each time, so that only its state directory carries `min_step`."""
        sites = [read.site, self._random.choice(self._cluster.members)]
        urls, read.site = [self._cluster.get_api_url(site) for site in sites], None
        is_export, directory = self._random.random() < 0.25, self._cluster.directory / "client"

        def call_client() -> None:
            with Client(urls, None, None, directory, TIMEOUT_S, retry_timeout_s=1) as client:
                if is_export:
                    read.request, output_directory = "export", tempfile.mkdtemp()
                    try:
                        path = client.export_version(output_directory)
                        tensors = safetensors.numpy.load_file(path / WEIGHTS_FILE_NAME)
                    finally:
                        shutil.rmtree(output_directory)
                    read.step, read.content = (
                        int(path.name.rpartition("-")[2]),
                        digest_tensors(tensors),
                    )
                else:
                    answer = client.complete(read.request, **GREEDY_PARAMETERS)
                    read.step, read.weights_hash = answer.step, answer.weights_hash
                    read.content = answer.text

        await asyncio.to_thread(call_client)


@asynccontextmanager
async def run_clients(cluster: CheckedCluster, history: History) -> AsyncIterator[None]:
    async with (
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=TIMEOUT_S)) as session,
        asyncio.TaskGroup() as group,
    ):
        analysts = Analysts(cluster, history, session)
        senders = [
            *[analysts.send_http_read] * 4,
            *[analysts.send_local_read, analysts.send_openai_stream, analysts.send_client_read] * 2,
            analysts.send_pinned_read,
            analysts.send_http_export,
        ]
        tasks = [group.create_task(analysts.repeat_reads(sender)) for sender in senders]
        tasks.append(group.create_task(cluster.sample_statuses()))
        tasks.append(group.create_task(cluster.declare_budgets()))
        yield
        for task in tasks:
            task.cancel()

"""Clients that use the HTTP API, and the history of everything that they send and receive."""

import asyncio
import hashlib
import io
import json
import time
import zipfile
from itertools import cycle
from random import Random
from typing import Any

import aiohttp

from parallax_walk.testbed.cluster.local import LocalCluster

PROMPTS = ("A 64-year-old woman", "Assessment:", "No fever")
REQUEST_ERRORS = (aiohttp.ClientError, TimeoutError)
READ_KINDS = ("stock", "stock", "stock", "stream", "min_step", "min_step", "pinned", "export")
LEDGER_FIELDS = ("generation", "next_holder", "acceptors", "learner", "published", "visit")


def summarize_row(item: dict[str, Any]) -> dict[str, Any]:
    row = {name: value for name, value in item.items() if name not in ("record", "fields")}
    return row | {name: item["fields"][name] for name in LEDGER_FIELDS}


def parse_answer(kind: str, content: bytes) -> dict[str, Any]:
    if kind == "export":
        archive = zipfile.ZipFile(io.BytesIO(content))
        (name,) = (name for name in archive.namelist() if name.endswith(".safetensors"))
        data = archive.read(name)
        tensors = data[8 + int.from_bytes(data[:8], "little") :]
        return {"digest": hashlib.sha256(tensors).hexdigest()}
    if kind == "stream":
        lines = [line[6:] for line in content.splitlines() if line.startswith(b"data: {")]
        chunks = [item for item in map(json.loads, lines) if "error" not in item]
        return {"labels": [[item["model"], item["step"], item["weights_hash"]] for item in chunks]}
    answer = json.loads(content)
    return {
        "labels": [[answer["model"], answer["step"], answer["weights_hash"]]],
        "logprobs": answer["choices"][0]["logprobs"]["token_logprobs"][1:],
    }


class Recorder:
    def __init__(self, cluster: LocalCluster, session: aiohttp.ClientSession) -> None:
        self.cluster, self.session = cluster, session
        self.entries: list[dict[str, Any]] = []
        self.answered_steps = {0}
        # Half of the requests go to these sites, where a stale answer is likeliest.
        self.faulted_sites: list[str] = []
        self.newest_row: dict[str, Any] = {"slot": 0}

    def add_entry(self, entry_type: str, **fields: Any) -> dict[str, Any]:
        self.entries.append({"type": entry_type, "time": time.time()} | fields)
        return self.entries[-1]

    def choose_site(self, random: Random) -> str:
        is_faulted = self.faulted_sites and random.random() < 0.5
        return random.choice(self.faulted_sites if is_faulted else self.cluster.site_ids)

    async def fetch_json(self, site: str, route: str, timeout_s: float = 5.0) -> Any:
        """Return None if the site gives no answer."""
        url, timeout = self.cluster.get_api_url(site) + route, aiohttp.ClientTimeout(timeout_s)
        try:
            async with self.session.get(url, timeout=timeout, raise_for_status=True) as response:
                return await response.json()
        except REQUEST_ERRORS:
            return None

    async def fetch_status(self, site: str) -> dict[str, Any] | None:
        status: dict[str, Any] | None = await self.fetch_json(site, "/admin/status")
        if status:
            del status["counters"], status["route"]
            self.add_entry("status", **status)
        return status

    async def send_read(self, kind: str, site: str, random: Random) -> dict[str, Any]:
        url, prompt = self.cluster.get_api_url(site), random.choice(PROMPTS)
        body: dict[str, Any] = {"prompt": prompt, "max_tokens": 0, "echo": True, "logprobs": 0}
        step = None
        if kind == "stream":
            body = {"prompt": prompt, "max_tokens": 6, "stream": True}
        elif kind == "min_step":
            step = body["min_step"] = max(self.answered_steps)
        elif kind == "pinned":
            step = random.choice(sorted(self.answered_steps)[-4:])
            body["model"] = f"parallax@{step}"
        read: dict[str, Any] = {
            "kind": kind,
            "site": site,
            "prompt": prompt,
            "requested_step": step,
        }
        read["sent_at"] = time.time()
        try:
            async with (
                self.session.get(f"{url}/v1/versions/latest/adapter.zip?lease=false")
                if kind == "export"
                else self.session.post(f"{url}/v1/completions", json=body)
            ) as response:
                content = await response.read()
        except REQUEST_ERRORS as error:
            return self.add_entry("read", **read, status=None, error=type(error).__name__)
        if response.status != 200:
            return self.add_entry("read", **read, status=response.status, error=content.decode())
        step = int(response.headers["X-Parallax-Step"])
        self.answered_steps.add(step)
        return self.add_entry("read", **read, status=200, step=step, **parse_answer(kind, content))

    async def observe_ledger(self, site: str) -> None:
        if status := await self.fetch_status(site):
            route = f"/admin/ledger?first_slot={max(1, status['slot'] - 3)}&limit=20"
            for item in await self.fetch_json(site, route) or []:
                self.add_entry("observed_row", site=site, slot=item["slot"], hash=item["hash"])
                if item["slot"] > self.newest_row["slot"]:
                    self.newest_row = summarize_row(item)

    async def run_clients(self, random: Random, requests_per_s: float) -> None:
        """Send requests in an open loop, so that a suspended site does not lower the load."""
        async with asyncio.TaskGroup() as group:
            for polled_site in cycle(self.cluster.site_ids):
                group.create_task(self.fetch_status(polled_site))
                await asyncio.sleep(random.expovariate(requests_per_s))
                kind = random.choice(READ_KINDS)
                group.create_task(self.send_read(kind, self.choose_site(random), random))
                if random.random() < 0.3:
                    group.create_task(self.observe_ledger(self.choose_site(random)))

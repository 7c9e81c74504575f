"""Liveness and readiness probes. Their replies need no key, so they name no path or site."""

import asyncio
import math
import time

from aiohttp import web

from parallax_walk.errors import ReadRefusedError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access_log import AccessLog
from parallax_walk.serving.admin_routes import get_site_id
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.reads import Reader, RunningAnswer
from parallax_walk.serving.responses import ApiError, build_json_response
from parallax_walk.status import NodeStatus

READ_TIMEOUT_S = 2.0
# Probes share one read for this long, so that their rate does not reach the acceptors.
RESULT_LIFETIME_S = 1.0
# A probe generates a token if no query has for this long.
TOKEN_LIFETIME_S = 5.0
# The node is not ready while running completions have had no token for this long.
MAX_STALL_S = 10.0
# The worker's scheduler treats probes as one more client.
PROBE_REQUEST = GenerationRequest(prompt="The", max_tokens=1, client_id=-2)


class ProbeRoutes:
    def __init__(self, backend: NodeBackend, reader: Reader, access_log: AccessLog) -> None:
        self._access_log = access_log
        self._backend = backend
        self._reader = reader
        self._generation: asyncio.Task[None] | None = None
        self._generation_time = -math.inf
        self._check: asyncio.Task[str | None] | None = None
        self._expires_at = 0.0

    async def check_health(self, request: web.Request) -> web.Response:
        return build_json_response({"status": "ok"})

    async def check_readiness(self, request: web.Request) -> web.Response:
        """Report whether a read without `min_step` is answered, by making one."""
        if self._check is None or (self._check.done() and time.monotonic() >= self._expires_at):
            self._expires_at = time.monotonic() + RESULT_LIFETIME_S
            self._check = asyncio.create_task(self._find_obstacle())
        if obstacle := await asyncio.shield(self._check):
            raise ApiError(503, "not_ready", obstacle)
        return build_json_response({"status": "ready"})

    async def _find_obstacle(self) -> str | None:
        await self._backend.reload_certificates()
        status = self._backend.get_status()
        if status.storage_error is not None and not status.is_storage_slow:
            return "the node cannot write to its disk"
        if self._access_log.is_failing:
            return "the node cannot write its access log"
        if status.certificate_error is not None:
            return "a certificate of the node is expired or revoked, or its key was replaced"
        if not status.is_caught_up:
            return "the node is catching up"
        if self._has_outdated_voter_id(status):
            # A rolling restart must not go on to the next acceptor yet.
            return "the node has rebooted or was restored, and votes again after the next commit"
        try:
            version = await asyncio.wait_for(self._backend.resolve_version(None), READ_TIMEOUT_S)
        except (ReadRefusedError, TimeoutError):
            return "the node cannot serve the published version; `parallax status` shows why"
        return await self._find_inference_obstacle(version)

    def _has_outdated_voter_id(self, status: NodeStatus) -> bool:
        record, sites = self._backend.get_newest_record()[0], self._backend.get_manifest().sites
        return any(
            get_site_id(sites, voter.site) == status.site_id and voter.voter_id != status.voter_id
            for voter in record.child_acceptors
        )

    async def _find_inference_obstacle(self, version: Version) -> str | None:
        reader = self._reader
        is_due = time.monotonic() >= TOKEN_LIFETIME_S + max(
            reader.last_token_time, self._generation_time
        )
        if is_due and (self._generation is None or self._generation.done()):
            self._generation_time = time.monotonic()
            self._generation = asyncio.create_task(self._generate_token(version))
            await asyncio.wait([self._generation], timeout=READ_TIMEOUT_S)
        if reader.admission.get_stall_s() > MAX_STALL_S:
            return f"the inference worker has generated no token for {MAX_STALL_S:g} s"
        if reader.last_token_time == -math.inf:
            return "the inference worker is loading the model or has failed; a query shows why"
        return None

    async def _generate_token(self, version: Version) -> None:
        answer = RunningAnswer(self._reader, version, [PROBE_REQUEST])
        try:
            await anext(answer.iterate_chunks())
        except Exception:
            self._reader.last_token_time = -math.inf
        finally:
            answer.cancel_tasks()

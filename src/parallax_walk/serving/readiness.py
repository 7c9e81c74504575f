"""Liveness and readiness probes. Their replies need no key, so they name no path or site."""

import asyncio
import time

from aiohttp import web

from parallax_walk.errors import ReadRefusedError
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.responses import ApiError, build_json_response

READ_TIMEOUT_S = 2.0
# Probes share one read for this long, so that their rate does not reach the acceptors.
RESULT_LIFETIME_S = 1.0


class ProbeRoutes:
    def __init__(self, backend: NodeBackend) -> None:
        self._backend = backend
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
        status = self._backend.get_status()
        if status.storage_error is not None:
            return "the node cannot write to its disk"
        if status.certificate_error is not None:
            return "a certificate of the node has expired"
        if not status.is_caught_up:
            return "the node is catching up"
        try:
            await asyncio.wait_for(self._backend.resolve_version(None), READ_TIMEOUT_S)
        except (ReadRefusedError, TimeoutError):
            return "the node cannot serve the published version; `parallax status` shows why"
        return None

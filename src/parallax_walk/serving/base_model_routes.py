"""Serves the weights by which `export --gguf` recognizes the base model of a run."""

import asyncio
from functools import partial

from aiohttp import web

from parallax_walk.config.model import ModelSpec
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.responses import ApiError, build_json_response, parse_natural_number
from parallax_walk.serving.shared_loads import SharedLoads
from parallax_walk.threads import start_call

# Each read hashes a file of several gigabytes.
NORM_CACHE_S = 600.0


class BaseModelRoutes:
    def __init__(self, backend: NodeBackend, model_directory: str | None) -> None:
        self._backend = backend
        self._model_directory = model_directory
        self._norms = SharedLoads(self._load_norm, NORM_CACHE_S)

    async def get_final_norm(self, request: web.Request) -> web.Response:
        number = parse_natural_number(request.match_info["run"], "run")
        run_id = dict(enumerate(self._backend.get_manifest().runs, 1)).get(number)
        values = None if run_id is None else await self._norms.get_value(run_id)
        if values is None:
            message = (
                f"this site has no final normalization layer of the base model of run {number}"
            )
            raise ApiError(404, "not_found", message)
        return build_json_response(values)

    async def _load_norm(self, run_id: int) -> list[float] | None:
        spec = self._backend.get_manifest().runs[run_id].model
        # The disk may hang, so the read takes no thread of the loop's executor.
        return await asyncio.wrap_future(start_call(partial(self._read_norm, spec)))

    def _read_norm(self, spec: ModelSpec) -> list[float] | None:
        # Most nodes never need the hub's library.
        from parallax_walk.model.final_norm import read_final_norm

        return read_final_norm(spec, self._model_directory)

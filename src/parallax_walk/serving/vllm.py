"""Loads and unloads exported adapters in a running vLLM server."""

import re
from concurrent.futures import Future, wait
from functools import partial
from pathlib import PurePath

import msgspec

from parallax_walk.errors import ParallaxError
from parallax_walk.serving.transport import SiteError, Transport
from parallax_walk.serving.wire import (
    DEFAULT_TIMEOUT_S,
    MODEL_NAME,
    format_adapter_name,
    format_model_name,
)
from parallax_walk.threads import THREAD_LIMIT_MESSAGE, start_call

# The longest wait for a request. It then continues in the background, until DEFAULT_TIMEOUT_S.
RESPONSE_TIMEOUT_S = 5.0
LIST_ROUTE, LOAD_ROUTE, UNLOAD_ROUTE = "models", "load_lora_adapter", "unload_lora_adapter"


class _Model(msgspec.Struct):
    id: str


class _ModelList(msgspec.Struct):
    data: list[_Model]


class VllmServer:
    """Each step has its own name, because vLLM's prefix cache identifies an adapter by name.

    `directory` is the output directory as the server sees it.
    """

    def __init__(self, url: str, api_key: str | None, directory: PurePath) -> None:
        self._transport = Transport([url], api_key, None, DEFAULT_TIMEOUT_S, retry_timeout_s=0)
        self._directory = directory
        # The step and the response of each route's request that no call has returned yet.
        self._pending_requests: dict[str, tuple[int | None, Future[bytes]]] = {}
        # The step that was still loading when the last list was requested.
        self._loading_step: int | None = None
        # The steps whose directories the server may read: loaded, or being loaded.
        self.used_steps: set[int] = set()

    def list_steps(self) -> set[int]:
        if LIST_ROUTE not in self._pending_requests:
            step, future = self._pending_requests.get(LOAD_ROUTE, (None, None))
            self._loading_step = step if future is not None and not future.done() else None
        try:
            models = msgspec.json.decode(self._send_request(LIST_ROUTE), type=_ModelList).data
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise SiteError("vLLM: /v1/models returns no list of models") from None
        matches = (re.fullmatch(f"{MODEL_NAME}@([0-9]+)", model.id) for model in models)
        steps = {int(match[1]) for match in matches if match}
        self.used_steps = {step for step in (*steps, self._loading_step) if step is not None}
        return steps

    def load_step(self, step: int) -> None:
        path = str(self._directory / format_adapter_name(step))
        self._send_request(LOAD_ROUTE, step, lora_name=format_model_name(step), lora_path=path)

    def unload_step(self, step: int) -> None:
        self._send_request(UNLOAD_ROUTE, step, lora_name=format_model_name(step))
        self.used_steps.discard(step)

    def _send_request(self, route: str, step: int | None = None, **fields: str) -> bytes:
        """Raise SiteError while `route` has a slow request. A repeated call gets its response."""
        pending_step, future = self._pending_requests.get(route, (None, None))
        if future is None or (future.done() and pending_step != step):
            body = msgspec.json.encode(fields) if fields else None
            try:
                future = start_call(partial(self._fetch_response, route, body))
            except RuntimeError:
                raise SiteError(f"the follower's process {THREAD_LIMIT_MESSAGE}") from None
            self._pending_requests[route] = step, future
            pending_step = step
            if step is not None:
                self.used_steps.add(step)
            wait([future], RESPONSE_TIMEOUT_S)
        if pending_step != step or not future.done():
            raise SiteError(f"vLLM has not answered /v1/{route} within {RESPONSE_TIMEOUT_S:g} s")
        del self._pending_requests[route]
        return future.result()

    def _fetch_response(self, route: str, body: bytes | None) -> bytes:
        headers = {"Content-Type": "application/json"}
        try:
            return self._transport.call_with_failover(
                lambda url: self._transport.send_request(f"{url}/v1/{route}", body, headers).data
            )
        except ParallaxError as error:
            raise SiteError(
                f"vLLM failed /v1/{route}: {error}. It needs --enable-lora, "
                f"VLLM_ALLOW_RUNTIME_LORA_UPDATING=True and access to {self._directory}"
            ) from None

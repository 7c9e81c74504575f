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
        # The body and the response of each route's request that no call has returned yet.
        self._pending_requests: dict[str, tuple[bytes | None, Future[bytes]]] = {}

    def list_steps(self) -> set[int]:
        try:
            models = msgspec.json.decode(self._send_request("models"), type=_ModelList).data
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise SiteError("vLLM: /v1/models returns no list of models") from None
        matches = (re.fullmatch(f"{MODEL_NAME}@([0-9]+)", model.id) for model in models)
        return {int(match[1]) for match in matches if match}

    def load_step(self, step: int) -> None:
        path = str(self._directory / format_adapter_name(step))
        self._send_request("load_lora_adapter", lora_name=format_model_name(step), lora_path=path)

    def unload_step(self, step: int) -> None:
        self._send_request("unload_lora_adapter", lora_name=format_model_name(step))

    def _send_request(self, route: str, **fields: str) -> bytes:
        """Raise SiteError while `route` has a slow request. A repeated call gets its response."""
        body = msgspec.json.encode(fields) if fields else None
        pending_body, future = self._pending_requests.get(route, (None, None))
        if future is None or (future.done() and pending_body != body):
            try:
                future = start_call(partial(self._fetch_response, route, body))
            except RuntimeError:
                raise SiteError(f"the follower's process {THREAD_LIMIT_MESSAGE}") from None
            self._pending_requests[route] = body, future
            pending_body = body
            wait([future], RESPONSE_TIMEOUT_S)
        if pending_body != body or not future.done():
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

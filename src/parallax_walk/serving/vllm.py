"""Loads and unloads exported adapters in a running vLLM server."""

import re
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
        body = msgspec.json.encode(fields) if fields else None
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

"""The OpenAI-compatible endpoints."""

import asyncio
import time
import uuid
from typing import Any

import msgspec
from aiohttp import web

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access import PRINCIPAL_KEY
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.completion_logprobs import format_chat_logprobs, format_text_logprobs
from parallax_walk.serving.completion_request import (
    CompletionRequest,
    parse_completion_request,
    parse_model_name,
)
from parallax_walk.serving.connections import get_connection
from parallax_walk.serving.reads import Reader, RunningAnswer
from parallax_walk.serving.responses import (
    build_json_response,
    convert_exception,
    parse_natural_number,
    read_body,
)
from parallax_walk.serving.wire import MIN_STEP_HEADER, MODEL_NAME, STEP_HEADER, format_model_name

JsonObject = dict[str, Any]


class AnswerFormatter:
    """Builds the response body, or the stream events, of one answer."""

    def __init__(self, request: CompletionRequest, version: Version, is_chat: bool) -> None:
        self._request = request
        self._is_chat = is_chat
        self._last_chunks: dict[int, GenerationChunk] = {}
        chat_object = "chat.completion.chunk" if request.is_stream else "chat.completion"
        self._common_fields = {
            "id": f"{'chatcmpl' if is_chat else 'cmpl'}-{uuid.uuid4().hex}",
            "object": chat_object if is_chat else "text_completion",
            "created": int(time.time()),
            "model": format_model_name(version.step),
            "step": version.step,
            "weights_hash": version.weights_hash.hex(),
        }

    def format_choice(self, index: int, chunks: list[GenerationChunk]) -> JsonObject:
        text, last_chunk = "".join(chunk.text for chunk in chunks), chunks[-1]
        choice: JsonObject = {
            "index": index,
            "logprobs": None,
            "finish_reason": last_chunk.finish_reason,
        }
        if last_chunk.logprobs is not None:
            entries = [entry for chunk in chunks for entry in chunk.logprobs or ()]
            format_logprobs = format_chat_logprobs if self._is_chat else format_text_logprobs
            choice["logprobs"] = format_logprobs(entries)
        # Clients concatenate the string fields of deltas, so only the first has a role.
        role = {} if index in self._last_chunks else {"role": "assistant"}
        self._last_chunks[index] = last_chunk
        if not self._is_chat:
            return {**choice, "text": text}
        field = "delta" if self._request.is_stream else "message"
        return {**choice, field: {**role, "content": text}}

    def format_opening(self, index: int, chunk: GenerationChunk) -> JsonObject | None:
        """Return an empty delta if `chunk` starts a chat choice that has log-probabilities.

        OpenAI's stream helper counts those of a choice's first delta twice.
        """
        if not self._is_chat or chunk.logprobs is None or index in self._last_chunks:
            return None
        return self.format_choice(index, [GenerationChunk("", None, chunk.prompt_token_count, 0)])

    def format_body(self, choices: list[JsonObject], includes_usage: bool) -> JsonObject:
        usage = self._count_usage() if includes_usage else None
        return {**self._common_fields, "choices": choices, "usage": usage}

    def _count_usage(self) -> JsonObject:
        prompt_tokens = sum(
            chunk.prompt_token_count
            for index, chunk in self._last_chunks.items()
            if index % self._request.choices_per_prompt == 0
        )
        completion_tokens = sum(c.completion_token_count for c in self._last_chunks.values())
        return {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }


def read_min_step_header(request: web.Request) -> int | None:
    text = request.headers.get(MIN_STEP_HEADER)
    return None if text is None else parse_natural_number(text, MIN_STEP_HEADER)


class CompletionRoutes:
    def __init__(self, config: ApiConfig, backend: NodeBackend, reader: Reader) -> None:
        self._config = config
        self._backend = backend
        self._reader = reader

    async def list_models(self, request: web.Request) -> web.Response:
        """List only the unpinned name, because clients send back whatever is listed here."""
        return build_json_response({"object": "list", "data": [self._describe_model(MODEL_NAME)]})

    async def get_model(self, request: web.Request) -> web.Response:
        name = request.match_info["model"]
        if (pinned_step := parse_model_name(name)) is not None:
            await self._reader.resolve_version(None, pinned_step)
        return build_json_response(self._describe_model(name))

    async def create_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._answer_request(request, is_chat=False)

    async def create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._answer_request(request, is_chat=True)

    def _describe_model(self, name: str) -> JsonObject:
        manifest = self._backend.get_manifest()
        return {
            "id": name,
            "object": "model",
            "created": 0,
            "owned_by": manifest.name,
            "base_model": manifest.model.name,
            "base_model_revision": manifest.model.revision,
            "base_model_dtype": manifest.model.dtype,
            "genesis_hash": manifest.genesis.hash.hex(),
        }

    async def _answer_request(self, request: web.Request, is_chat: bool) -> web.StreamResponse:
        body = await read_body(request, self._config.max_request_bytes)
        principal, token_limit = request[PRINCIPAL_KEY], self._config.max_completion_tokens
        parsed = parse_completion_request(
            body, is_chat, read_min_step_header(request), token_limit, client_id=id(principal)
        )
        with principal.reserve_completions(len(parsed.generations)):
            async with self._reader.start_answer(parsed) as answer:
                formatter = AnswerFormatter(parsed, answer.version, is_chat)
                if parsed.is_stream:
                    return await stream_answer(request, answer, formatter, parsed.includes_usage)
                return await collect_answer(answer, formatter)


async def collect_answer(answer: RunningAnswer, formatter: AnswerFormatter) -> web.Response:
    chunks_by_choice: dict[int, list[GenerationChunk]] = {}
    async for index, chunk in answer.iterate_chunks():
        chunks_by_choice.setdefault(index, []).append(chunk)

    def build_response() -> web.Response:
        choices = [formatter.format_choice(*item) for item in sorted(chunks_by_choice.items())]
        return build_json_response(formatter.format_body(choices, includes_usage=True))

    # The logprobs of long prompts take up to seconds to format, which would delay the walk.
    has_logprobs = chunks_by_choice[0][0].logprobs is not None
    response = await asyncio.to_thread(build_response) if has_logprobs else build_response()
    response.headers[STEP_HEADER] = str(answer.version.step)
    return response


async def stream_answer(
    request: web.Request, answer: RunningAnswer, formatter: AnswerFormatter, includes_usage: bool
) -> web.StreamResponse:
    """Send server-sent events. Headers wait for the first chunk, so early errors keep a status."""
    response = web.StreamResponse(
        headers={"Content-Type": "text/event-stream", STEP_HEADER: str(answer.version.step)}
    )

    events: list[bytes] = []

    async def send_events() -> None:
        await response.prepare(request)
        await response.write(b"".join(b"data: %b\n\n" % event for event in events))
        events.clear()

    try:
        async for index, chunk in answer.iterate_chunks():
            await get_connection(request).wait_for_slice()
            if opening := formatter.format_opening(index, chunk):
                events.append(msgspec.json.encode(formatter.format_body([opening], False)))
            if len(chunk.logprobs or ()) > 1:
                choice = await asyncio.to_thread(formatter.format_choice, index, [chunk])
            else:
                choice = formatter.format_choice(index, [chunk])
            events.append(msgspec.json.encode(formatter.format_body([choice], False)))
            # The chunks that arrived during the wait for a slice share one write.
            if not answer.has_queued_chunks:
                await send_events()
        if includes_usage:
            events.append(msgspec.json.encode(formatter.format_body([], includes_usage=True)))
        events.append(b"[DONE]")
    except Exception as error:
        if not (response.prepared or events) or isinstance(error, ConnectionError):
            raise
        events.append(msgspec.json.encode(convert_exception(error).build_body()))
    await send_events()
    return response

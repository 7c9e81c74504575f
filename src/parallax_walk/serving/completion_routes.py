"""The OpenAI-compatible endpoints."""

import math
import re
import time
import uuid
from contextlib import ExitStack
from typing import Any

import msgspec
from aiohttp import web

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access import PRINCIPAL_KEY
from parallax_walk.serving.access_files import AccessRecord
from parallax_walk.serving.access_log import LOGGED_KEY
from parallax_walk.serving.answer_memory import AnswerMemory
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.body_writer import WRITE_SIZE, send_body, write_data
from parallax_walk.serving.completion_logprobs import encode_logprobs
from parallax_walk.serving.completion_request import (
    CompletionRequest,
    parse_completion_request,
    parse_model_name,
)
from parallax_walk.serving.connections import Connection, get_connection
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

    def __init__(
        self,
        request: CompletionRequest,
        answer: RunningAnswer,
        is_chat: bool,
        connection: Connection,
        arrival_time: float,
    ) -> None:
        self._arrival_time = arrival_time
        self._answer, version = answer, answer.version
        self._connection = connection
        self._request = request
        self._is_chat = is_chat
        self._started_choices: set[int] = set()
        chat_object = "chat.completion.chunk" if request.is_stream else "chat.completion"
        self._common_fields = {
            "id": f"{'chatcmpl' if is_chat else 'cmpl'}-{uuid.uuid4().hex}",
            "object": chat_object if is_chat else "text_completion",
            "created": int(time.time()),
            "model": format_model_name(version.step),
            "step": version.step,
            "run": answer.run_number,
            "weights_hash": version.weights_hash.hex(),
        }

    async def format_choice(self, index: int, chunks: list[GenerationChunk]) -> JsonObject:
        text, last_chunk = "".join(chunk.text for chunk in chunks), chunks[-1]
        choice: JsonObject = {
            "index": index,
            "logprobs": None,
            "finish_reason": last_chunk.finish_reason,
        }
        if last_chunk.logprobs is not None:
            entries = [entry for chunk in chunks for entry in chunk.logprobs or ()]
            wait_for_slice = self._connection.wait_for_slice
            choice["logprobs"] = await encode_logprobs(entries, self._is_chat, wait_for_slice)
        # Clients concatenate the string fields of deltas, so only the first has a role.
        role = {} if index in self._started_choices else {"role": "assistant"}
        self._started_choices.add(index)
        if not self._is_chat:
            return {**choice, "text": text}
        field = "delta" if self._request.is_stream else "message"
        return {**choice, field: {**role, "content": text}}

    async def format_opening(self, index: int, chunk: GenerationChunk) -> JsonObject | None:
        """Return an empty delta if `chunk` starts a chat choice that has log-probabilities.

        OpenAI's stream helper counts those of a choice's first delta twice.
        """
        if not self._is_chat or chunk.logprobs is None or index in self._started_choices:
            return None
        empty_chunk = GenerationChunk("", None, chunk.prompt_token_count, 0)
        return await self.format_choice(index, [empty_chunk])

    def format_body(self, choices: list[JsonObject], includes_usage: bool) -> JsonObject:
        usage = self._count_usage() if includes_usage else None
        return {**self._common_fields, "choices": choices, "usage": usage}

    def format_headers(self, content_type: str) -> dict[str, str]:
        """Each duration in `Server-Timing` starts at the request's arrival, as phases overlap."""
        times = self._answer.phase_times | {"total": time.monotonic()}
        return {
            "Content-Type": content_type,
            STEP_HEADER: str(self._answer.version.step),
            "Server-Timing": ", ".join(
                f"{name};dur={1000 * (end_time - self._arrival_time):.0f}"
                for name, end_time in times.items()
            ),
        }

    def record_usage(self, record: AccessRecord) -> None:
        counts = self._answer.count_tokens(self._request.choices_per_prompt)
        record.prompt_tokens, record.completion_tokens = counts

    def _count_usage(self) -> JsonObject:
        prompt_tokens, completion_tokens = self._answer.count_tokens(
            self._request.choices_per_prompt
        )
        return {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }


def read_min_step_header(request: web.Request) -> int | None:
    text = request.headers.get(MIN_STEP_HEADER)
    return None if text is None else parse_natural_number(text, MIN_STEP_HEADER)


def read_preferred_wait_s(request: web.Request) -> float:
    """Read `Prefer: wait=SECONDS` of RFC 7240, which tells a server to ignore an invalid value."""
    match = re.search(r"(?:^|,)\s*wait=([0-9]{1,9})\b", request.headers.get("Prefer", ""))
    return int(match[1]) if match else math.inf


class CompletionRoutes:
    def __init__(self, config: ApiConfig, backend: NodeBackend, reader: Reader) -> None:
        self._config = config
        self._backend = backend
        self._reader = reader
        self._memory = AnswerMemory()

    async def list_models(self, request: web.Request) -> web.Response:
        """List only the unpinned name, because clients send back whatever is listed here."""
        return build_json_response({"object": "list", "data": [self._describe_model(MODEL_NAME)]})

    async def get_model(self, request: web.Request) -> web.Response:
        name = request.match_info["model"]
        step = parse_model_name(name)
        version = None if step is None else await self._reader.resolve_version(None, step)
        return build_json_response(self._describe_model(name, version))

    async def create_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._answer_request(request, is_chat=False)

    async def create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        return await self._answer_request(request, is_chat=True)

    def _describe_model(self, name: str, version: Version | None = None) -> JsonObject:
        manifest = self._backend.get_manifest()
        version = version or self._backend.get_version() or manifest.genesis.published
        model = manifest.get_run(version.run).model
        return {
            "id": name,
            "object": "model",
            "created": 0,
            "owned_by": manifest.name,
            "run": manifest.get_run_number(version.run),
            "base_model": model.name,
            "base_model_revision": model.revision,
            "base_model_dtype": model.dtype,
            "genesis_hash": manifest.genesis.hash.hex(),
        }

    async def _answer_request(self, request: web.Request, is_chat: bool) -> web.StreamResponse:
        arrival_time = time.monotonic()
        body = await read_body(request, self._config.max_request_bytes)
        logged = request[LOGGED_KEY]
        logged.check_log()
        principal, token_limit = request[PRINCIPAL_KEY], self._config.max_completion_tokens
        parsed = parse_completion_request(
            body, is_chat, read_min_step_header(request), token_limit, client_id=id(principal)
        )
        max_wait_s = min(read_preferred_wait_s(request), self._config.inference_timeout_s)
        with principal.reserve_completions(len(parsed.generations)), ExitStack() as stack:
            await self._memory.wait_for_memory(
                parsed.generations,
                self._reader.admission.has_completions,
                self._config.inference_timeout_s,
            )
            stack.enter_context(self._memory.reserve_memory(parsed.generations))
            async with self._reader.start_answer(parsed, max_wait_s) as answer:
                connection = get_connection(request)
                formatter = AnswerFormatter(parsed, answer, is_chat, connection, arrival_time)
                logged.set_version(answer.version)
                try:
                    if parsed.is_stream:
                        return await stream_answer(
                            request, answer, formatter, parsed.includes_usage
                        )
                    return await collect_answer(request, answer, formatter)
                finally:
                    formatter.record_usage(logged.record)


async def collect_answer(
    request: web.Request, answer: RunningAnswer, formatter: AnswerFormatter
) -> web.StreamResponse:
    chunks_by_choice: dict[int, list[GenerationChunk]] = {}
    async for index, chunk in answer.iterate_chunks():
        chunks_by_choice.setdefault(index, []).append(chunk)
    parts: list[bytes] = []
    for index in sorted(chunks_by_choice):
        await get_connection(request).wait_for_slice()
        choice = await formatter.format_choice(index, chunks_by_choice.pop(index))
        parts.append((b"," if parts else b"") + msgspec.json.encode(choice))
    # Joining the choices into one body of up to 100 MB would block the event loop.
    envelope = msgspec.json.encode(formatter.format_body([], includes_usage=True))
    prefix, opening, suffix = envelope.partition(b'"choices":[')
    formatter.record_usage(request[LOGGED_KEY].record)
    await request[LOGGED_KEY].write_ahead(status=200)
    headers = formatter.format_headers("application/json")
    return await send_body(request, [prefix + opening, *parts, suffix], headers)


async def stream_answer(
    request: web.Request, answer: RunningAnswer, formatter: AnswerFormatter, includes_usage: bool
) -> web.StreamResponse:
    """Send server-sent events. Headers wait for the first chunk, so early errors keep a status."""
    response = web.StreamResponse()
    events, logged = bytearray(), request[LOGGED_KEY]

    def append_event(body: JsonObject) -> None:
        events.extend(b"data: %b\n\n" % msgspec.json.encode(body))

    async def send_events() -> None:
        if not response.prepared:
            formatter.record_usage(logged.record)
            await logged.write_ahead()
            response.headers.update(formatter.format_headers("text/event-stream"))
            await response.prepare(request)
        await write_data(request, response, bytes(events))
        events.clear()

    try:
        async for index, chunk in answer.iterate_chunks():
            await get_connection(request).wait_for_slice()
            if opening := await formatter.format_opening(index, chunk):
                append_event(formatter.format_body([opening], False))
            choice = await formatter.format_choice(index, [chunk])
            append_event(formatter.format_body([choice], False))
            # The chunks that arrived during the wait for a slice share one write.
            if not answer.has_queued_chunks or len(events) >= WRITE_SIZE:
                await send_events()
        if includes_usage:
            append_event(formatter.format_body([], includes_usage=True))
        events.extend(b"data: [DONE]\n\n")
    except Exception as error:
        if not (response.prepared or events) or isinstance(error, ConnectionError):
            raise
        api_error = convert_exception(error)
        logged.record.error = api_error.code
        append_event(api_error.build_body())
    await send_events()
    return response

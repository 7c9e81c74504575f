"""Validates the bodies of `/v1/completions` and `/v1/chat/completions`."""

from dataclasses import dataclass
from typing import Annotated, Any, Literal, NoReturn

import msgspec
from msgspec import Meta

from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage, create_message
from parallax_walk.serving.responses import ApiError, parse_natural_number
from parallax_walk.serving.wire import MODEL_NAME

MAX_CHOICE_COUNT = 32
DEFAULT_COMPLETION_TOKENS = 16
DEFAULT_CHAT_TOKENS = 256
# A JSON text that is cut off is useless.
DEFAULT_JSON_TOKENS = 1024
MAX_SCHEMA_BYTES = 64 * 1024
MAX_TOP_LOGPROB_COUNT = 20
SEED_MODULUS = 2**63
# SEED_MODULUS over the golden ratio: the choices of seeds under 10**17 apart share no seed.
CHOICE_SEED_STRIDE = 0x4F1BBCDCBFA53E0B

# Unimplemented parameters, each with the values besides null that leave the answer unchanged.
NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none",),
    "functions": ([],),
    "logit_bias": ({},),
    "modalities": (["text"],),
    "presence_penalty": (0,),
    "store": (False,),
    "suffix": ("",),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
}
IGNORED_PARAMETERS = frozenset(
    [
        "metadata",
        "parallel_tool_calls",
        "prompt_cache_key",
        "safety_identifier",
        "service_tier",
        "user",
    ]
)

StopText = Annotated[str, Meta(min_length=1, max_length=256)]
TokenCount = Annotated[int, Meta(ge=1)]
TopLogprobCount = Annotated[int, Meta(ge=0, le=MAX_TOP_LOGPROB_COUNT)]
TokenArray = Annotated[list[Annotated[int, Meta(ge=0, lt=2**31)]], Meta(min_length=1)]


class StreamOptions(msgspec.Struct):
    include_usage: bool = False


class SchemaFormat(msgspec.Struct):
    schema: dict[str, Any]


class ResponseFormat(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: SchemaFormat | None = None


class TemplateOptions(msgspec.Struct, forbid_unknown_fields=True):
    enable_thinking: bool | None = None
    thinking: bool | None = None


class CommonBody(msgspec.Struct, kw_only=True):
    model: str = MODEL_NAME
    min_step: Annotated[int, Meta(ge=0, lt=10**18)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    top_p: Annotated[float, Meta(ge=0, le=1)] = 1.0
    stop: StopText | Annotated[list[StopText], Meta(max_length=16)] = []
    seed: int | None = None
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICE_COUNT)] = 1
    stream: bool = False
    stream_options: StreamOptions | None = None
    response_format: ResponseFormat = msgspec.field(default_factory=lambda: ResponseFormat("text"))


class CompletionBody(CommonBody):
    # A list is one array of token ids, or several prompts: see `_list_prompts`.
    prompt: str | Annotated[list[str | int | TokenArray], Meta(min_length=1)]
    max_tokens: Annotated[int, Meta(ge=0)] | None = None
    # Some clients send false for no logprobs.
    logprobs: TopLogprobCount | bool | None = None
    echo: bool = False


class TextPart(msgspec.Struct):
    type: Literal["text"]
    text: str


class MessageBody(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[TextPart]


class ChatBody(CommonBody):
    messages: Annotated[list[MessageBody], Meta(min_length=1, max_length=1024)]
    max_tokens: TokenCount | None = None
    max_completion_tokens: TokenCount | None = None
    logprobs: bool = False
    top_logprobs: TopLogprobCount = 0
    reasoning_effort: Literal["none"] | None = None
    chat_template_kwargs: TemplateOptions = msgspec.field(default_factory=TemplateOptions)


@dataclass(frozen=True)
class CompletionRequest:
    """`generations` has one item per choice: `choices_per_prompt` for each prompt in turn."""

    generations: list[GenerationRequest]
    choices_per_prompt: int
    min_step: int | None
    pinned_step: int | None
    is_stream: bool
    includes_usage: bool


def parse_model_name(model: str) -> int | None:
    """Return the step that `model` pins, or None for the newest version."""
    name, separator, step = model.partition("@")
    if name != MODEL_NAME:
        message = (
            f"unknown model {model[:80]!r}; use {MODEL_NAME!r} for the newest version, "
            f"or '{MODEL_NAME}@STEP' to pin one"
        )
        raise ApiError(404, "model_not_found", message, "model")
    return parse_natural_number(step, "the step in model") if separator else None


def check_pinned_step(pinned_step: int | None, min_step: int | None) -> None:
    if pinned_step is not None and pinned_step < (min_step or 0):
        message = f"the request pins step {pinned_step}, which is below min_step {min_step}"
        raise ApiError(400, "invalid_request", message, "min_step")


def parse_completion_request(
    body: bytes, is_chat: bool, header_min_step: int | None, token_limit: int, client_id: int
) -> CompletionRequest:
    parsed = _decode_body(body, ChatBody if is_chat else CompletionBody)
    min_step = max((s for s in (parsed.min_step, header_min_step) if s is not None), default=None)
    pinned_step = parse_model_name(parsed.model)
    check_pinned_step(pinned_step, min_step)
    return CompletionRequest(
        generations=_build_generations(parsed, token_limit, client_id),
        choices_per_prompt=parsed.n,
        min_step=min_step,
        pinned_step=pinned_step,
        is_stream=parsed.stream,
        includes_usage=parsed.stream_options is not None and parsed.stream_options.include_usage,
    )


def _decode_body(
    body: bytes, body_type: type[CompletionBody | ChatBody]
) -> CompletionBody | ChatBody:
    try:
        fields = msgspec.json.decode(body, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ApiError(400, "invalid_json", f"the body is not a JSON object: {error}") from None
    except RecursionError:
        raise ApiError(400, "invalid_json", "the body is nested too deeply") from None
    fields = {name: value for name, value in fields.items() if value is not None}
    for name, value in fields.items():
        is_neutral = value in NEUTRAL_VALUES.get(name, ())
        if not (is_neutral or name in body_type.__struct_fields__ or name in IGNORED_PARAMETERS):
            _refuse_parameter(name)
    if isinstance(messages := fields.get("messages"), list):
        _check_message_fields(messages)
    try:
        return msgspec.convert(fields, body_type)
    except msgspec.ValidationError as error:
        raise ApiError(400, "invalid_request", str(error)[:300]) from None


def _refuse_parameter(name: str) -> NoReturn:
    message = f"parameter {name[:80]!r} is not supported; remove it"
    raise ApiError(400, "unsupported_parameter", message, name[:80])


def _check_message_fields(messages: list[Any]) -> None:
    """OpenAI clients send back an answer with empty fields, and with `content` as `parsed`."""
    for index, message in enumerate(messages):
        for name, value in message.items() if isinstance(message, dict) else ():
            is_known = name in MessageBody.__struct_fields__ or name == "parsed"
            if not is_known and value not in (None, "", [], {}):
                _refuse_parameter(f"messages[{index}].{name}")


def _convert_message(message: MessageBody) -> ChatMessage:
    content = message.content
    parts = [content] if isinstance(content, str) else [part.text for part in content]
    return create_message(message.role, parts)


def _list_prompts(prompt: str | list[Any]) -> list[str | list[int]]:
    token_id_count = (
        sum(isinstance(item, int) for item in prompt) if isinstance(prompt, list) else 0
    )
    if isinstance(prompt, str) or token_id_count == len(prompt):
        return [prompt]
    if token_id_count:
        raise ApiError(400, "invalid_request", "prompt mixes token ids and prompts", "prompt")
    return prompt


def _get_top_logprob_count(body: CompletionBody | ChatBody) -> int | None:
    if isinstance(body, CompletionBody):
        return None if body.logprobs is None or body.logprobs is False else int(body.logprobs)
    if body.top_logprobs and not body.logprobs:
        raise ApiError(400, "invalid_request", "top_logprobs needs logprobs: true", "top_logprobs")
    return body.top_logprobs if body.logprobs else None


def _encode_schema(body: CompletionBody | ChatBody) -> str | None:
    kind, described = body.response_format.type, body.response_format.json_schema
    if (kind == "json_schema") != (described is not None):
        message = "response_format needs json_schema if, and only if, its type is json_schema"
        raise ApiError(400, "invalid_request", message, "response_format")
    if kind == "text":
        return None
    if body.stop:
        message = "stop could cut off the JSON of response_format; remove one of them"
        raise ApiError(400, "invalid_request", message, "stop")
    schema = msgspec.json.encode(described.schema if described else {"type": "object"})
    if len(schema) > MAX_SCHEMA_BYTES:
        message = f"the schema has {len(schema)} bytes, above the limit of {MAX_SCHEMA_BYTES}"
        raise ApiError(400, "invalid_request", message, "response_format")
    return schema.decode()


def _get_reasoning_switch(body: ChatBody, has_schema: bool) -> bool | None:
    """A schema applies from the first token, so it turns reasoning off."""
    options = body.chat_template_kwargs
    values = {options.enable_thinking, options.thinking} - {None}
    if has_schema or body.reasoning_effort == "none":
        values.add(False)
    if len(values) > 1:
        message = "chat_template_kwargs turns reasoning on, but another parameter turns it off"
        raise ApiError(400, "invalid_request", message, "chat_template_kwargs")
    return next(iter(values), None)


def _derive_choice_seed(seed: int | None, choice_index: int) -> int | None:
    return None if seed is None else (seed + choice_index * CHOICE_SEED_STRIDE) % SEED_MODULUS


def _build_generations(
    body: CompletionBody | ChatBody, token_limit: int, client_id: int
) -> list[GenerationRequest]:
    inputs: list[dict[str, Any]]
    schema = _encode_schema(body)
    if isinstance(body, ChatBody):
        messages = [_convert_message(message) for message in body.messages]
        uses_reasoning = _get_reasoning_switch(body, schema is not None)
        inputs = [{"messages": messages, "uses_reasoning": uses_reasoning}]
        max_tokens, default = body.max_completion_tokens or body.max_tokens, DEFAULT_CHAT_TOKENS
    else:
        prompts = _list_prompts(body.prompt)
        inputs = [{"prompt": prompt, "echoes_prompt": body.echo} for prompt in prompts]
        max_tokens, default = body.max_tokens, DEFAULT_COMPLETION_TOKENS
    if max_tokens is None:
        max_tokens = min(DEFAULT_JSON_TOKENS if schema else default, token_limit)
    if max_tokens > token_limit:
        message = f"max_tokens is {max_tokens}, above api.max_completion_tokens = {token_limit}"
        raise ApiError(400, "invalid_request", message, "max_tokens")
    if len(inputs) * body.n > MAX_CHOICE_COUNT:
        message = f"{len(inputs)} prompts with n = {body.n} exceed {MAX_CHOICE_COUNT} choices"
        raise ApiError(400, "invalid_request", message, "n")
    return [
        GenerationRequest(
            **model_input,
            max_tokens=max_tokens,
            temperature=body.temperature,
            top_p=body.top_p,
            stop=(body.stop,) if isinstance(body.stop, str) else tuple(body.stop),
            seed=_derive_choice_seed(body.seed, index),
            top_logprob_count=_get_top_logprob_count(body),
            client_id=client_id,
            json_schema=schema,
        )
        for model_input in inputs
        for index in range(body.n)
    ]

"""The two formats in which the OpenAI API reports log-probabilities."""

from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from parallax_walk.inference.types import TokenLogprob

# With 20 alternatives each, this many entries take about one time slice to encode.
ENTRIES_PER_PART = 16


async def encode_logprobs(
    entries: list[TokenLogprob], is_chat: bool, wait_for_slice: Callable[[], Awaitable[None]]
) -> dict[str, Any]:
    """Return a choice's `logprobs`. Each list holds runs of items that are encoded as JSON."""
    format_logprobs = format_chat_logprobs if is_chat else format_text_logprobs
    fields = format_logprobs([])
    for start in range(0, len(entries), ENTRIES_PER_PART):
        await wait_for_slice()
        for name, items in format_logprobs(entries[start : start + ENTRIES_PER_PART]).items():
            if items:
                fields[name].append(msgspec.Raw(msgspec.json.encode(items)[1:-1]))
    return fields


def format_text_logprobs(entries: list[TokenLogprob]) -> dict[str, Any]:
    """Return the `logprobs` of a choice of `/v1/completions`."""
    return {
        "tokens": [_format_token(entry.token_bytes) for entry in entries],
        "token_logprobs": [entry.logprob for entry in entries],
        "top_logprobs": [_format_top_logprobs(entry) for entry in entries],
        "text_offset": [entry.text_offset for entry in entries],
    }


def format_chat_logprobs(entries: list[TokenLogprob]) -> dict[str, Any]:
    """Return the `logprobs` of a choice of `/v1/chat/completions`."""
    content = [
        {
            **_format_chat_token(entry.token_bytes, entry.logprob),
            "top_logprobs": [_format_chat_token(*pair) for pair in entry.top_logprobs],
        }
        for entry in entries
        if not entry.is_stop_token
    ]
    return {"content": content, "refusal": None}


def _format_top_logprobs(entry: TokenLogprob) -> dict[str, float] | None:
    """Return the most likely tokens and the actual one. Of equal texts, the likelier is kept."""
    if entry.logprob is None:
        return None
    logprobs: dict[str, float] = {}
    for token_bytes, logprob in [*entry.top_logprobs, (entry.token_bytes, entry.logprob)]:
        logprobs.setdefault(_format_token(token_bytes), logprob)
    return logprobs


def _format_chat_token(token_bytes: bytes, logprob: float | None) -> dict[str, Any]:
    return {"token": _format_token(token_bytes), "logprob": logprob, "bytes": list(token_bytes)}


def _format_token(token_bytes: bytes) -> str:
    try:
        return token_bytes.decode()
    except UnicodeDecodeError:
        return "bytes:" + "".join(f"\\x{byte:02x}" for byte in token_bytes)

"""The request and response types of text generation."""

from typing import Literal

import msgspec

from parallax_walk.model.chat import ChatMessage

FinishReason = Literal["stop", "length"]


class GenerationRequest(msgspec.Struct, frozen=True):
    """Either `prompt` or `messages`. A `temperature` of 0 selects greedy decoding."""

    prompt: str | None = None
    messages: list[ChatMessage] | None = None
    max_tokens: int = 16
    temperature: float = 1.0
    top_p: float = 1.0
    stop: tuple[str, ...] = ()
    seed: int | None = None


class GenerationChunk(msgspec.Struct, frozen=True):
    """New text of a completion. Counts are cumulative; only the last chunk has a finish reason."""

    text: str
    finish_reason: FinishReason | None
    prompt_token_count: int
    completion_token_count: int

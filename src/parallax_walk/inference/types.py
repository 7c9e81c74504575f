"""The request and response types of text generation."""

from typing import Literal

import msgspec

from parallax_walk.model.chat import ChatMessage

FinishReason = Literal["stop", "length"]
# The worker's scheduler treats the samples of an evaluation as the requests of one more client.
EVALUATION_CLIENT_ID = -1


class GenerationRequest(msgspec.Struct, frozen=True):
    """Either `prompt` or `messages`. A `temperature` of 0 selects greedy decoding.

    A `prompt` of token ids is read as it is, without a start token.
    """

    prompt: str | list[int] | None = None
    messages: list[ChatMessage] | None = None
    max_tokens: int = 16
    temperature: float = 1.0
    top_p: float = 1.0
    stop: tuple[str, ...] = ()
    seed: int | None = None
    # The number of most likely tokens to list at each position. None reports no logprobs.
    top_logprob_count: int | None = None
    echoes_prompt: bool = False
    # The worker divides its time equally between clients.
    client_id: int = 0
    # True if a seeded sample need not repeat exactly.
    allows_shared_batch: bool = False
    # A JSON schema that the text must satisfy.
    json_schema: str | None = None
    # None leaves it to the chat template.
    uses_reasoning: bool | None = None


class TokenLogprob(msgspec.Struct, frozen=True, array_like=True):
    """A token's log-probability under the model, before any temperature or penalty."""

    token_bytes: bytes
    # None for the first token of a prompt.
    logprob: float | None
    top_logprobs: list[tuple[bytes, float]]
    # The token's character offset in the prompt followed by the completion.
    text_offset: int
    is_stop_token: bool = False


class GenerationChunk(msgspec.Struct, frozen=True):
    """New text of a completion. Counts are cumulative; only the last chunk has a finish reason."""

    text: str
    finish_reason: FinishReason | None
    prompt_token_count: int
    completion_token_count: int
    logprobs: list[TokenLogprob] | None = None

"""Bounds the memory that answers occupy in the node until their clients have read them."""

from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from parallax_walk.inference.types import GenerationRequest
from parallax_walk.serving.responses import ApiError

# A request is refused if the earlier ones have reserved this much.
MAX_KEY_BYTES = 128 << 20
MAX_TOTAL_BYTES = 256 << 20
MAX_ANSWER_BYTES = 512 << 20
# The sizes of the Python objects of one token, and of each of its log-probabilities.
TOKEN_BYTES = 256
LOGPROB_BYTES = 160
PROMPT_BYTES_PER_TOKEN = 4


def estimate_answer_bytes(generation: GenerationRequest) -> int:
    token_count, prompt = generation.max_tokens, generation.prompt
    if generation.echoes_prompt and isinstance(prompt, str):
        token_count += len(prompt.encode()) // PROMPT_BYTES_PER_TOKEN
    elif generation.echoes_prompt:
        token_count += len(prompt or ())
    top_count = generation.top_logprob_count
    logprob_count = 0 if top_count is None else top_count + 1
    return token_count * (TOKEN_BYTES + logprob_count * LOGPROB_BYTES)


class AnswerMemory:
    def __init__(self) -> None:
        self._bytes_by_client: Counter[int] = Counter()

    @contextmanager
    def reserve_memory(self, generations: Sequence[GenerationRequest]) -> Iterator[None]:
        """Reserve the estimated size of one request's answer, or raise ApiError."""
        client_id, size = generations[0].client_id, sum(map(estimate_answer_bytes, generations))
        self._check_capacity(client_id, size)
        self._bytes_by_client[client_id] += size
        try:
            yield
        finally:
            self._bytes_by_client[client_id] -= size
            if not self._bytes_by_client[client_id]:
                del self._bytes_by_client[client_id]

    def _check_capacity(self, client_id: int, size: int) -> None:
        reserved = self._bytes_by_client
        if size > MAX_ANSWER_BYTES:
            message = (
                f"the answer would need about {size >> 20} MiB, above the limit of "
                f"{MAX_ANSWER_BYTES >> 20} MiB; lower n, logprobs or max_tokens"
            )
            raise ApiError(400, "invalid_request", message, "n")
        if reserved[client_id] >= MAX_KEY_BYTES:
            message = (
                f"this key's running and unread answers exceed {MAX_KEY_BYTES >> 20} MiB; "
                "read or close them first"
            )
            raise ApiError(429, "rate_limit_exceeded", message)
        share = MAX_TOTAL_BYTES / (len(reserved) + (client_id not in reserved))
        if reserved[client_id] + size > share and reserved.total() >= MAX_TOTAL_BYTES:
            message = (
                f"this site is overloaded: running and unread answers exceed "
                f"{MAX_TOTAL_BYTES >> 20} MiB; retry, or use another site"
            )
            raise ApiError(503, "overloaded", message)

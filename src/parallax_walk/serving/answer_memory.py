"""Bounds the memory that answers occupy in the node until their clients have read them."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

from parallax_walk.inference.types import GenerationRequest
from parallax_walk.serving.responses import ApiError

# A request waits, or is refused, if the earlier ones have reserved this much.
MAX_KEY_BYTES = 128 << 20
MAX_TOTAL_BYTES = 256 << 20
MAX_ANSWER_BYTES = 512 << 20
# Such answers never wait for their key's large ones. api.max_concurrent_completions bounds them.
MAX_SMALL_ANSWER_BYTES = 512 << 10
# The sizes of the Python objects of one token, and of each of its log-probabilities.
TOKEN_BYTES = 256
LOGPROB_BYTES = 160
PROMPT_BYTES_PER_TOKEN = 4
# A key's answers count as unread once none has been generating or was sent for this long.
UNREAD_AFTER_S = 2.0
_POLL_INTERVAL_S = 0.05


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
        self._progress_times: dict[int, float] = defaultdict(lambda: -math.inf)
        self._wait_locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def wait_for_memory(
        self,
        generations: Sequence[GenerationRequest],
        is_generating: Callable[[int], bool],
        timeout_s: float,
    ) -> None:
        """Wait, in order of arrival, while the key's own running answers hold the memory.

        Most answers end far below `max_tokens`, so their reservations are no reason to refuse.
        """
        client_id, size = generations[0].client_id, sum(map(estimate_answer_bytes, generations))
        if not MAX_SMALL_ANSWER_BYTES < size <= MAX_ANSWER_BYTES:
            return
        deadline = time.monotonic() + timeout_s
        async with self._wait_locks[client_id]:
            while (now := time.monotonic()) < deadline:
                with suppress(ApiError):
                    return self._check_capacity(client_id, size)
                if is_generating(client_id):
                    self._progress_times[client_id] = now
                elif now > self._progress_times[client_id] + UNREAD_AFTER_S:
                    return
                await asyncio.sleep(_POLL_INTERVAL_S)

    @contextmanager
    def reserve_memory(self, generations: Sequence[GenerationRequest]) -> Iterator[None]:
        """Reserve the estimated size of one request's answer, or raise ApiError."""
        client_id, size = generations[0].client_id, sum(map(estimate_answer_bytes, generations))
        self._check_capacity(client_id, size)
        self._bytes_by_client[client_id] += size
        self._progress_times[client_id] = time.monotonic()
        try:
            yield
        finally:
            self._progress_times[client_id] = time.monotonic()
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
        if reserved[client_id] >= MAX_KEY_BYTES and size > MAX_SMALL_ANSWER_BYTES:
            message = (
                f"this key's running and unread answers exceed {MAX_KEY_BYTES >> 20} MiB; "
                "read or close them first, or lower max_tokens"
            )
            raise ApiError(429, "rate_limit_exceeded", message)
        share = MAX_TOTAL_BYTES / (len(reserved) + (client_id not in reserved))
        if reserved[client_id] + size > share and reserved.total() >= MAX_TOTAL_BYTES:
            message = (
                f"this site is overloaded: running and unread answers exceed "
                f"{MAX_TOTAL_BYTES >> 20} MiB; retry, or use another site"
            )
            raise ApiError(503, "overloaded", message)

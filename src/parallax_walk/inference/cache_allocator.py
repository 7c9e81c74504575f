"""Divides the key-value cache among batches. When it is full, clients hold it in turn."""

from collections.abc import Collection

from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch

# The padded tokens that any batch may use.
GENERAL_TOKENS = 30720
# Further tokens that only a short query of a client with no running batch may use.
RESERVED_TOKENS = 2048
_MAX_SHORT_ROW_TOKENS = 512
# A longer completion counts as this many tokens, so that it can start and leaves room for others.
_MAX_ROW_TOKENS = GENERAL_TOKENS // 3
# A batch is suspended only after it has decoded for this long, and for as long as its cache took
# to compute. Recomputing caches then takes at most half of the time. For a client without a
# batch, each batch is also suspended once while it reads its prompts.
_MIN_DECODING_S = 0.25


class CacheAllocator:
    """`batches` is always the scheduler's list of running batches."""

    def __init__(self) -> None:
        # Suspended batches, and the ids of clients whose first batch did not fit, oldest first.
        self._queue: list[GenerationBatch | int] = []

    def list_suspended_batches(self) -> list[GenerationBatch]:
        return [item for item in self._queue if isinstance(item, GenerationBatch)]

    def serve_queue(
        self, batches: list[GenerationBatch], waiting: dict[int, list[Completion]]
    ) -> None:
        """Resume the batches that fit, and suspend others for the first entry that does not."""
        running_ids = {item.request.client_id for batch in batches for item in batch.completions}
        blocked_ids = waiting.keys() - running_ids
        self._queue = [
            item
            for item in self._queue
            if (item in blocked_ids if isinstance(item, int) else not item.is_finished)
        ]
        while self._queue:
            first = self._queue[0]
            if isinstance(first, int):
                needed_tokens = _count_row_tokens(waiting[first][0])
            else:
                needed_tokens = _count_batch_tokens(first)
            missing_tokens = needed_tokens - _count_free_tokens(batches, False)
            if missing_tokens > 0:
                if not self._suspend_batch(batches, missing_tokens, isinstance(first, int)):
                    return
            elif isinstance(first, int):
                return
            else:
                self._queue.remove(first)
                batches.append(first)

    def allocate_tokens(
        self,
        first: Completion,
        own_batches: Collection[GenerationBatch],
        batches: list[GenerationBatch],
    ) -> tuple[int, bool] | None:
        """Return the token limit of a batch that starts with `first`, and if it uses the reserve.

        Return None if it must wait. Its first row may exceed the limit.
        """
        client_id, row_tokens = first.request.client_id, _count_row_tokens(first)
        is_next = not self._queue or self._queue[0] == client_id
        free_tokens = _count_free_tokens(batches, False) if is_next else 0
        if own_batches and client_id not in self._queue:
            # A client never holds more than remains free, which leaves room for a new client.
            token_limit = (free_tokens - sum(map(_count_batch_tokens, own_batches))) // 2
            return (token_limit, False) if row_tokens <= token_limit else None
        reserved_tokens = _count_free_tokens(batches, True)
        uses_reserve = row_tokens <= _MAX_SHORT_ROW_TOKENS and reserved_tokens > free_tokens
        if uses_reserve:
            free_tokens = reserved_tokens
        if row_tokens > free_tokens:
            if client_id not in self._queue:
                self._queue.append(client_id)
            return None
        if client_id in self._queue:
            self._queue.remove(client_id)
        return free_tokens // 2, uses_reserve

    def _suspend_batch(
        self, batches: list[GenerationBatch], missing_tokens: int, is_for_new_client: bool
    ) -> bool:
        """Prefer the smallest batch that frees `missing_tokens`, as it is cheapest to resume."""
        candidates = [
            batch
            for batch in batches
            if not batch.uses_reserve and batch.decoding_s >= max(_MIN_DECODING_S, batch.prefill_s)
        ]
        if not candidates and is_for_new_client:
            candidates = [
                batch
                for batch in batches
                if not (batch.uses_reserve or batch.was_suspended)
                and batch.prefill_s >= _MIN_DECODING_S
            ]
        if not candidates:
            return False
        candidates.sort(key=_count_batch_tokens)
        sufficient = [batch for batch in candidates if _count_batch_tokens(batch) >= missing_tokens]
        selected = (sufficient or candidates)[0]
        selected.release_cache()
        batches.remove(selected)
        self._queue.append(selected)
        return True


def _count_row_tokens(completion: Completion) -> int:
    return min(len(completion.prompt_tokens) + completion.max_tokens, _MAX_ROW_TOKENS)


def _count_batch_tokens(batch: GenerationBatch) -> int:
    return len(batch.completions) * min(batch.max_width, _MAX_ROW_TOKENS)


def _count_free_tokens(batches: list[GenerationBatch], is_reserve: bool) -> int:
    used_tokens = sum(
        _count_batch_tokens(item) for item in batches if item.uses_reserve == is_reserve
    )
    return (RESERVED_TOKENS if is_reserve else GENERAL_TOKENS) - used_tokens

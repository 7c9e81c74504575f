"""Divides the key-value cache among batches. When it is full, clients hold it in turn."""

from collections.abc import Collection

from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.device_memory import get_free_size

# The padded tokens that any batch may use.
GENERAL_TOKENS = 30720
# Further tokens that only a short query of a client with no running batch may use.
RESERVED_TOKENS = 2048
_MAX_SHORT_ROW_TOKENS = 512
# A cache of large tokens is smaller, to fit this share of the free memory, down to this many.
_FREE_MEMORY_SHARE, _MIN_GENERAL_TOKENS = 1 / 3, 2 * RESERVED_TOKENS
# A batch is suspended only after it has decoded for this long, and for as long as its cache took
# to compute. Recomputing caches then takes at most half of the time. For a client without a
# batch, each batch is also suspended once while it reads its prompts.
_MIN_DECODING_S = 0.25


class CacheAllocator:
    """`batches` is always the scheduler's list of running batches."""

    def __init__(self, model: AdapterModel) -> None:
        token_count = int(_FREE_MEMORY_SHARE * get_free_size(model.device) / _get_token_size(model))
        self._max_general_tokens = max(_MIN_GENERAL_TOKENS, token_count - RESERVED_TOKENS)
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
                needed_tokens = self._count_row_tokens(waiting[first][0])
            else:
                needed_tokens = self._count_batch_tokens(first)
            missing_tokens = needed_tokens - self._count_free_tokens(batches, False)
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
        client_id, row_tokens = first.request.client_id, self._count_row_tokens(first)
        is_next = not self._queue or self._queue[0] == client_id
        free_tokens = self._count_free_tokens(batches, False) if is_next else 0
        if own_batches and client_id not in self._queue:
            # A client never holds more than remains free, which leaves room for a new client.
            token_limit = (free_tokens - sum(map(self._count_batch_tokens, own_batches))) // 2
            return (token_limit, False) if row_tokens <= token_limit else None
        reserved_tokens = self._count_free_tokens(batches, True)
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
        candidates.sort(key=self._count_batch_tokens)
        sufficient = [
            batch for batch in candidates if self._count_batch_tokens(batch) >= missing_tokens
        ]
        selected = (sufficient or candidates)[0]
        selected.release_cache()
        batches.remove(selected)
        self._queue.append(selected)
        return True

    @property
    def _general_tokens(self) -> int:
        return min(GENERAL_TOKENS, self._max_general_tokens)

    def _limit_row_tokens(self, token_count: int) -> int:
        """A long completion counts as a third of the cache, so it can start and leaves room."""
        return min(token_count, self._general_tokens // 3)

    def _count_row_tokens(self, completion: Completion) -> int:
        return self._limit_row_tokens(len(completion.prompt_tokens) + completion.max_tokens)

    def _count_batch_tokens(self, batch: GenerationBatch) -> int:
        return len(batch.completions) * self._limit_row_tokens(batch.max_width)

    def _count_free_tokens(self, batches: list[GenerationBatch], is_reserve: bool) -> int:
        used_tokens = sum(
            self._count_batch_tokens(item) for item in batches if item.uses_reserve == is_reserve
        )
        return (RESERVED_TOKENS if is_reserve else self._general_tokens) - used_tokens


def _get_token_size(model: AdapterModel) -> int:
    """Return the bytes of one token's keys and values, if every layer has attention."""
    config, embeddings = model.module.config.get_text_config(), model.module.get_input_embeddings()
    # Gemma 4's global layers have other heads than its sliding ones.
    is_heterogeneous = getattr(config, "is_heterogeneous", False)
    layer_count = getattr(config, "num_hidden_layers", 1)
    width = 0
    for layer in config.per_layer_config if is_heterogeneous else [config] * layer_count:
        head_count = getattr(layer, "num_attention_heads", None) or 1
        head_size = getattr(layer, "head_dim", None) or embeddings.weight.shape[1] // head_count
        width += head_size * (getattr(layer, "num_key_value_heads", None) or head_count)
    return 2 * width * embeddings.weight.element_size()

"""Forms batches and orders their steps, so that each client gets an equal share of time.

This is start-time fair queueing: a client's virtual time grows by the duration of its steps, and
the client with the lowest one runs next. See journal/inference-fairness.md.
"""

import math
import time
from collections import defaultdict

from parallax_walk.inference.cache_allocator import GENERAL_TOKENS, RESERVED_TOKENS, CacheAllocator
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.sequences import probe_batching_limits

# A client that was idle starts this far behind the others, so a short query runs uninterrupted.
_IDLE_CREDIT_S = 0.5
# While batches are filling, a request waits this long for others to join it.
_MAX_BATCHING_DELAY_S = 0.2
# Beside several batches that it could have joined, it waits for up to this many steps of each.
# Otherwise an overloaded worker runs every request in a batch of its own.
_MAX_BATCHING_DELAY_STEPS = 8
_MAX_BATCHES_PER_CLIENT = 4
# Clients that each wait for at most this many completions, with short prompts, share a batch.
_MAX_SHARED_ROWS_PER_CLIENT = 4
# Bounds the padded tokens of all batches, and with them the size of the key-value caches.
MAX_CACHE_TOKENS = GENERAL_TOKENS + RESERVED_TOKENS
# A client's requests are tokenized while that has taken at most this much beyond its share.
_MAX_TOKENIZATION_EXCESS_S = 0.02


class Scheduler:
    def __init__(self, model: AdapterModel, max_batch_size: int) -> None:
        self._model = model
        self._limits = probe_batching_limits(model)
        self._max_batch_size = max_batch_size
        self._waiting: dict[int, list[Completion]] = {}
        # The batch that ran least recently is first.
        self._batches: list[GenerationBatch] = []
        self._virtual_times: dict[int, float] = defaultdict(float)
        self._current_virtual_time = 0.0
        self._cache = CacheAllocator(model)
        self._tokenization_excess_s: dict[int, float] = {}

    @property
    def has_completions(self) -> bool:
        return bool(self._waiting or self._list_all_batches())

    def can_tokenize(self, client_id: int) -> bool:
        return self._tokenization_excess_s.get(client_id, 0.0) <= _MAX_TOKENIZATION_EXCESS_S

    def charge_tokenization(self, client_id: int, duration_s: float) -> None:
        """Charge the time of one request, whether or not it was valid."""
        excess_s = self._tokenization_excess_s
        excess_s[client_id] = excess_s.get(client_id, 0.0) + duration_s
        if any(client_id in _list_clients(batch) for batch in self._batches):
            self._virtual_times[client_id] += duration_s

    def credit_tokenization(self, duration_s: float) -> None:
        """Let every client tokenize for `duration_s`, the time that another client has had."""
        self._tokenization_excess_s = {
            client_id: excess_s - duration_s
            for client_id, excess_s in self._tokenization_excess_s.items()
            if excess_s > duration_s
        }

    def add_completion(self, completion: Completion) -> None:
        client_id = completion.request.client_id
        self._waiting.setdefault(client_id, []).append(completion)

    def cancel_completion(self, request_id: int) -> None:
        batches = self._list_all_batches()
        for completions in (*self._waiting.values(), *(item.completions for item in batches)):
            for completion in completions:
                completion.is_finished |= completion.request_id == request_id

    def select_batch(self) -> GenerationBatch | None:
        """Return the batch that takes the next step, or None if nothing is left."""
        self._remove_waiting(
            {item for items in self._waiting.values() for item in items if item.is_finished}
        )
        self._batches = [batch for batch in self._batches if not batch.is_finished]
        self._cache.serve_queue(self._batches, self._waiting)
        running: dict[int, list[GenerationBatch]] = defaultdict(list)
        for batch in self._batches:
            for client_id in _list_clients(batch):
                running[client_id].append(batch)
        client_ids = list(dict.fromkeys([*self._waiting, *running]))
        for client_id in client_ids:
            self._virtual_times[client_id] = max(
                self._virtual_times[client_id], self._current_virtual_time - _IDLE_CREDIT_S
            )
        client_ids.sort(key=self._virtual_times.__getitem__)
        for client_id in client_ids:
            selected = self._start_batch(client_id, running[client_id], client_ids)
            if selected is None and running[client_id]:
                selected = running[client_id][0]
                self._batches.remove(selected)
            if selected is not None:
                self._batches.append(selected)
                self._current_virtual_time = max(
                    self._current_virtual_time, self._virtual_times[client_id]
                )
                return selected
        return None

    def charge_step(self, batch: GenerationBatch, duration_s: float) -> None:
        batch.record_step(duration_s)
        client_ids = _list_clients(batch)
        # With an even split, a client that once ran alone waits for very many shared steps.
        # With no split, it takes as much time as all clients of a shared batch together.
        charge_s = duration_s / math.sqrt(len(client_ids))
        if min(map(self._virtual_times.__getitem__, client_ids)) < self._current_virtual_time:
            # Otherwise new clients that each finish within their idle credit starve older ones.
            self._current_virtual_time += charge_s / len(self._batches)
        for client_id in client_ids:
            self._virtual_times[client_id] += charge_s
        self.credit_tokenization(charge_s / len(self._batches))

    def _list_all_batches(self) -> list[GenerationBatch]:
        return self._batches + self._cache.list_suspended_batches()

    def _start_batch(
        self, client_id: int, own_batches: list[GenerationBatch], client_ids: list[int]
    ) -> GenerationBatch | None:
        candidates = _list_startable(self._waiting.get(client_id, []), own_batches)
        if not candidates:
            return None
        waited_s = time.monotonic() - candidates[0].arrival_time
        if waited_s < self._get_batching_delay_s(client_id, own_batches):
            return None
        suspended = self._cache.list_suspended_batches()
        own_batches = own_batches + [item for item in suspended if client_id in _list_clients(item)]
        allocation = self._cache.allocate_tokens(candidates[0], own_batches, self._batches)
        if allocation is None:
            return None
        token_limit, uses_reserve = allocation
        if is_light := self._is_light_client(client_id):
            others = [other for other in client_ids if other != client_id]
            candidates = candidates + [
                item
                for other in filter(self._is_light_client, others)
                for item in self._waiting[other]
            ]
        selected = self._select_completions(candidates, token_limit)
        self._remove_waiting(set(selected))
        batch = GenerationBatch(self._model, selected)
        batch.is_light, batch.uses_reserve = is_light, uses_reserve
        return batch

    def _get_batching_delay_s(self, client_id: int, own_batches: list[GenerationBatch]) -> float:
        peers = own_batches
        if self._is_light_client(client_id):
            peers = [batch for batch in self._batches if batch.is_light or batch in own_batches]
        step_count = min(_MAX_BATCHING_DELAY_STEPS, self._waiting[client_id][0].max_tokens / 2)
        round_s = sum(batch.step_duration_s for batch in peers) if len(peers) > 1 else 0.0
        is_filling = bool(own_batches) or self._expects_shared_batch()
        return max(step_count * round_s, _MAX_BATCHING_DELAY_S if is_filling else 0.0)

    def _expects_shared_batch(self) -> bool:
        """Return whether batches are running while several clients send short queries."""
        is_shared = any(len(_list_clients(batch)) > 1 for batch in self._batches)
        return is_shared or (
            bool(self._batches) and sum(map(self._is_light_client, self._waiting)) > 1
        )

    def _is_light_client(self, client_id: int) -> bool:
        waiting = self._waiting.get(client_id, [])
        return (
            0 < len(waiting) <= _MAX_SHARED_ROWS_PER_CLIENT
            and sum(len(item.prompt_tokens) for item in waiting) <= self._limits.step_token_count
        )

    def _select_completions(
        self, candidates: list[Completion], token_limit: int
    ) -> list[Completion]:
        """Return the first candidate, and the others that can share its batch."""
        limits, first = self._limits, candidates[0]
        selected, width, max_tokens = [first], len(first.prompt_tokens), first.max_tokens
        if first.is_seeded_sample:
            return selected
        for item in candidates[1:]:
            row_count = len(selected) + 1
            new_width = max(width, len(item.prompt_tokens))
            new_max_tokens = max(max_tokens, item.max_tokens)
            # Batching saves time only in decoding, so the prompts get no more steps than that.
            prompt_step_count = max(1, new_max_tokens) if limits.allows_chunks else 1
            if (
                item.weights_hash == first.weights_hash
                and not item.is_seeded_sample
                and row_count <= self._max_batch_size
                and (limits.allows_padding or len(item.prompt_tokens) == width)
                and new_width + new_max_tokens <= limits.max_shared_length
                and row_count * (new_width + new_max_tokens) <= token_limit
                and row_count * new_width <= prompt_step_count * limits.step_token_count
            ):
                selected.append(item)
                width, max_tokens = new_width, new_max_tokens
        return selected

    def _remove_waiting(self, removed: set[Completion]) -> None:
        self._waiting = {
            client_id: remaining
            for client_id, completions in self._waiting.items()
            if (remaining := [item for item in completions if item not in removed])
        }


def _list_startable(waiting: list[Completion], batches: list[GenerationBatch]) -> list[Completion]:
    """Seeded samples each take a batch, so they hold up only those that are at least as long."""
    seeded = [batch.completions[0] for batch in batches if batch.completions[0].is_seeded_sample]

    def count_competitors(item: Completion) -> int:
        if item.is_seeded_sample:
            return sum(other.max_tokens <= item.max_tokens for other in seeded)
        return len(batches) - len(seeded)

    return [item for item in waiting if count_competitors(item) < _MAX_BATCHES_PER_CLIENT]


def _list_clients(batch: GenerationBatch) -> set[int]:
    """Return the clients of the rows that took part in the last step."""
    return {completion.request.client_id for completion in batch.completions}

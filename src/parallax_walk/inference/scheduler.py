"""Forms batches and orders their steps, so that each client gets an equal share of time.

This is start-time fair queueing: a client's virtual time grows by the duration of its steps, and
the client with the lowest one runs next. See journal/inference-fairness.md.
"""

import math
import time
from collections import defaultdict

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
MAX_CACHE_TOKENS = 32768
# A longer completion counts as this many tokens, so that it can start and leaves room for others.
_MAX_ROW_TOKENS = MAX_CACHE_TOKENS // 3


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

    @property
    def has_completions(self) -> bool:
        return bool(self._waiting or self._batches)

    def add_completion(self, completion: Completion) -> None:
        client_id = completion.request.client_id
        self._waiting.setdefault(client_id, []).append(completion)

    def cancel_completion(self, request_id: int) -> None:
        for completions in (*self._waiting.values(), *(item.completions for item in self._batches)):
            for completion in completions:
                completion.is_finished |= completion.request_id == request_id

    def select_batch(self) -> GenerationBatch | None:
        """Return the batch that takes the next step, or None if nothing is left."""
        self._remove_waiting(
            {item for items in self._waiting.values() for item in items if item.is_finished}
        )
        self._batches = [batch for batch in self._batches if not batch.is_finished]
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
        batch.step_duration_s = duration_s
        client_ids = _list_clients(batch)
        # With an even split, a client that once ran alone waits for very many shared steps.
        # With no split, it takes as much time as all clients of a shared batch together.
        charge_s = duration_s / math.sqrt(len(client_ids))
        if min(map(self._virtual_times.__getitem__, client_ids)) < self._current_virtual_time:
            # Otherwise new clients that each finish within their idle credit starve older ones.
            self._current_virtual_time += charge_s / len(self._batches)
        for client_id in client_ids:
            self._virtual_times[client_id] += charge_s

    def _start_batch(
        self, client_id: int, own_batches: list[GenerationBatch], client_ids: list[int]
    ) -> GenerationBatch | None:
        candidates = self._waiting.get(client_id)
        if not candidates or len(own_batches) >= _MAX_BATCHES_PER_CLIENT:
            return None
        waited_s = time.monotonic() - candidates[0].arrival_time
        if waited_s < self._get_batching_delay_s(client_id, own_batches):
            return None
        free_tokens = MAX_CACHE_TOKENS - sum(map(_count_cache_tokens, self._batches))
        # A client never holds more than remains free, which leaves room for a new client.
        token_limit = (free_tokens - sum(map(_count_cache_tokens, own_batches))) // 2
        first_length = len(candidates[0].prompt_tokens) + candidates[0].max_tokens
        if min(first_length, _MAX_ROW_TOKENS) > (token_limit if own_batches else free_tokens):
            return None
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
        batch.is_light = is_light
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


def _list_clients(batch: GenerationBatch) -> set[int]:
    """Return the clients of the rows that took part in the last step."""
    return {completion.request.client_id for completion in batch.completions}


def _count_cache_tokens(batch: GenerationBatch) -> int:
    return len(batch.completions) * min(batch.max_width, _MAX_ROW_TOKENS)

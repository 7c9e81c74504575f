"""Limits the running completions to what the inference worker can finish in time.

By Little's law, that is the measured throughput times the target latency. Work is counted in
queries of `QUERY_TOKEN_COUNT` tokens, and a shorter completion counts as one query. See
journal/overload.md.
"""

import math
import time
from collections import Counter

from parallax_walk.inference.types import GenerationChunk
from parallax_walk.serving.responses import ApiError

QUERY_TOKEN_COUNT = 16
# The limit before any throughput has been measured.
INITIAL_LIMIT = 64
# Leaves room for batching, without which the throughput of a slow worker could never rise.
MIN_LIMIT = 4
# The limit favors latency. A bulk job on a CPU needs larger batches: see journal/bulk-jobs.md.
BULK_LIMIT = 32
# Up to this many competing clients can each run one request, whatever the limit. More take turns.
MAX_GUARANTEED_CLIENTS = 32
# A refused client counts as competing for this long.
REFUSAL_WINDOW_S = 30.0
# A refused client with no running completion keeps its queue position if it retries this often.
QUEUE_TIMEOUT_S = 10.0
# The share of the limit that is closed to a client which has overtaken a queued one. With the
# default target latency, that many completions finish between two retries.
RESERVED_SHARE = 0.25


class AdmissionControl:
    def __init__(self, target_latency_s: float) -> None:
        self._target_latency_s = target_latency_s
        self._running_counts: Counter[int] = Counter()
        self._running_count = 0
        # The last refusal of each client that has not been admitted since, oldest first.
        self._refusal_times: dict[int, float] = {}
        self._admission_count = 0
        # The value of `_admission_count` after each client's last admission.
        self._last_admissions: dict[int, int] = {}
        # Its value at the first refusal of each queued client, oldest first.
        self._queued_clients: dict[int, int] = {}
        # Sums over the time in which completions ran, with a time constant of the target latency.
        self._query_count = self._busy_s = 0.0
        self._limit: float = INITIAL_LIMIT
        self._has_generated = False
        # The time of the last token, or of the end of the last idle period.
        self._progress_time = 0.0

    def get_stall_s(self) -> float:
        """Return how long the running completions have all been waiting for a token."""
        return time.monotonic() - self._progress_time if self._running_count else 0.0

    def has_completions(self, client_id: int) -> bool:
        return client_id in self._running_counts

    def can_fill_batch(self, client_id: int) -> bool:
        """Return whether a client that would wait anyway may exceed the limit, as it is alone."""
        client_ids = self._running_counts.keys() | self._refusal_times.keys()
        return client_ids == {client_id} and self._running_count < BULK_LIMIT

    def check_capacity(self, client_id: int) -> None:
        """Raise ApiError if the limit is reached and `client_id` has had its equal share of it."""
        now, refusal_times = time.monotonic(), self._refusal_times
        self._expire_queued_clients(now)
        refusal_times.pop(client_id, None)
        while refusal_times and next(iter(refusal_times.values())) < now - REFUSAL_WINDOW_S:
            del refusal_times[next(iter(refusal_times))]
        if not self._has_capacity(client_id):
            refusal_times[client_id] = now
            if not self.has_completions(client_id):
                self._queued_clients.setdefault(client_id, self._admission_count)
            raise self.create_refusal()

    def create_refusal(self) -> ApiError:
        message = (
            f"this site is overloaded: {self._running_count} running completions fill "
            f"api.target_latency_s = {self._target_latency_s:g}; retry, or use another site"
        )
        return ApiError(503, "overloaded", message)

    def _expire_queued_clients(self, now: float) -> None:
        while self._queued_clients:
            client_id = next(iter(self._queued_clients))
            if self._refusal_times.get(client_id, -math.inf) >= now - QUEUE_TIMEOUT_S:
                return
            del self._queued_clients[client_id]

    def _has_capacity(self, client_id: int) -> bool:
        queued_since = next(iter(self._queued_clients.values()), math.inf)
        has_overtaken = self._last_admissions.get(client_id, 0) > queued_since
        running_clients = self._running_counts.keys() | {client_id}
        # Beside fewer clients, a queued one is below its equal share and needs no reserve.
        needs_reserve = has_overtaken and len(running_clients) + 1 > self._limit
        limit = self._limit * (1 - RESERVED_SHARE) if needs_reserve else self._limit
        if self._running_count < limit:
            return True
        own_count = self._running_counts[client_id]
        competitor_count = len(running_clients | self._refusal_times.keys())
        if not own_count and not has_overtaken and competitor_count <= MAX_GUARANTEED_CLIENTS:
            return True
        return own_count + 1 <= limit / len(running_clients)

    def add_completion(self, client_id: int) -> None:
        if not self._running_count:
            self._progress_time = time.monotonic()
        self._admission_count += 1
        self._last_admissions[client_id] = self._admission_count
        self._queued_clients.pop(client_id, None)
        self._running_count += 1
        self._running_counts[client_id] += 1

    def remove_completion(self, client_id: int) -> None:
        self._running_count -= 1
        self._running_counts[client_id] -= 1
        if not self._running_counts[client_id]:
            del self._running_counts[client_id]

    def record_chunk(self, chunk: GenerationChunk) -> None:
        # The wait for the first token of this process includes loading the model.
        elapsed_s = self.get_stall_s() if self._has_generated else 0.0
        self._progress_time, self._has_generated = time.monotonic(), True
        token_count = 1
        if chunk.finish_reason is not None:
            token_count += max(0, QUERY_TOKEN_COUNT - max(1, chunk.completion_token_count))
        decay = math.exp(-elapsed_s / self._target_latency_s)
        self._query_count = decay * self._query_count + token_count / QUERY_TOKEN_COUNT
        self._busy_s = decay * self._busy_s + (1 - decay) * self._target_latency_s
        if self._busy_s > 0:
            self._limit = max(MIN_LIMIT, self._target_latency_s * self._query_count / self._busy_s)

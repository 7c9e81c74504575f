"""The inference worker's request loop: it batches waiting requests by version."""

import time
from collections import deque

from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.workers.channel import WorkerChannel, describe_exception
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    Generate,
    Generated,
    Hello,
    LoadVersion,
    Message,
    VersionLoaded,
    WeightBuffer,
)

# Requests wait this long for the running batches to end. Then they start as another batch that
# takes turns with those, so that a long completion does not block short ones.
_MAX_BATCHING_DELAY_S = 0.2
_MAX_RUNNING_BATCHES = 4
# Bounds the padded tokens of a batch, and with them the size of its key-value cache.
_MAX_BATCH_TOKENS = 16384


class InferenceWorker:
    def __init__(
        self, channel: WorkerChannel, buffer: WeightBuffer, model: AdapterModel, hello: Hello
    ) -> None:
        self._channel = channel
        self._buffer = buffer
        self._model = model
        self._max_batch_size = hello.worker.max_batch_size
        self._versions: dict[bytes, Weights] = {}
        self._active_hash = b""
        self._waiting: list[Completion] = []
        self._batches: deque[GenerationBatch] = deque()

    def serve_requests(self) -> None:
        while True:
            message = self._channel.receive(0.0 if self._waiting or self._batches else None)
            if message is not None:
                self._handle_message(message)
                continue
            if self._should_start_batch():
                self._batches.appendleft(GenerationBatch(self._model, self._take_completions()))
            batch = self._batches.popleft()
            if not batch.is_finished:
                self._advance_batch(batch)

    def _handle_message(self, message: Message) -> None:
        if isinstance(message, LoadVersion):
            values = self._buffer.get_values(message.weights.item_size).copy()
            weights = Weights(values, message.weights.grid_step)
            self._versions = {key: self._versions[key] for key in message.retained_hashes}
            self._versions[weights.weights_hash] = weights
            self._channel.send(VersionLoaded())
        elif isinstance(message, Generate):
            try:
                self._waiting.append(
                    Completion(
                        message.request_id,
                        message.weights_hash,
                        message.request,
                        self._model.tokenizer,
                        self._model.context_length,
                    )
                )
            except Exception as error:
                is_invalid = isinstance(error, ConfigurationError)
                self._channel.send(
                    Failed(describe_exception(error), message.request_id, is_invalid)
                )
        elif isinstance(message, Cancel):
            self._waiting = [
                item for item in self._waiting if item.request_id != message.request_id
            ]
            for batch in self._batches:
                for completion in batch.completions:
                    completion.is_finished |= completion.request_id == message.request_id

    def _should_start_batch(self) -> bool:
        if not self._waiting or len(self._batches) >= _MAX_RUNNING_BATCHES:
            return False
        waited_s = time.monotonic() - self._waiting[0].arrival_time
        return not self._batches or waited_s > _MAX_BATCHING_DELAY_S

    def _take_completions(self) -> list[Completion]:
        """Remove and return the oldest waiting request, and others of its version that fit."""
        selected: list[Completion] = []
        prompt_length = max_tokens = 0
        for item in self._waiting:
            new_prompt_length = max(prompt_length, len(item.prompt_tokens))
            new_max_tokens = max(max_tokens, item.max_tokens)
            if not selected or (
                item.weights_hash == selected[0].weights_hash
                and len(selected) < self._max_batch_size
                and (len(selected) + 1) * (new_prompt_length + new_max_tokens) <= _MAX_BATCH_TOKENS
                and new_prompt_length + new_max_tokens <= self._model.context_length
            ):
                selected.append(item)
                prompt_length, max_tokens = new_prompt_length, new_max_tokens
        self._waiting = [item for item in self._waiting if item not in selected]
        return selected

    def _advance_batch(self, batch: GenerationBatch) -> None:
        try:
            if batch.weights_hash != self._active_hash:
                weights, self._active_hash = self._versions[batch.weights_hash], b""
                self._model.load_values(weights.values, weights.grid_step)
                self._active_hash = batch.weights_hash
            self._channel.send(Generated(batch.decode_step()))
        except Exception as error:
            if "CUDA error" in str(error):
                # The CUDA context stays unusable, so the process must be replaced.
                raise
            for completion in batch.completions:
                self._channel.send(Failed(describe_exception(error), completion.request_id))
            return
        if not batch.is_finished:
            self._batches.append(batch)

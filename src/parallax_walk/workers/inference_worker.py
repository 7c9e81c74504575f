"""The inference worker's request loop: it alternates between messages and steps of the model."""

import math
import time
from collections import deque

from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.errors import ConfigurationError, ContextLengthError
from parallax_walk.evaluation.local_scoring import score_local_notes
from parallax_walk.evaluation.local_types import LocalScores
from parallax_walk.evaluation.measurement import VersionMeasurer
from parallax_walk.evaluation.scoring import Scorer, Steps
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch
from parallax_walk.inference.scheduler import Scheduler
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.device_memory import release_cached_memory
from parallax_walk.protocol.versions import Measurement
from parallax_walk.workers.channel import WorkerChannel, describe_exception
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    Generate,
    Generated,
    Hello,
    LoadVersion,
    Measure,
    Measured,
    Message,
    Ping,
    ScoredLocally,
    ScoreLocally,
    VersionLoaded,
)
from parallax_walk.workers.weight_buffer import WeightBuffer

_MEMORY_RELEASE_DELAY_S = 10.0


class InferenceWorker:
    def __init__(
        self, channel: WorkerChannel, buffer: WeightBuffer, model: AdapterModel, hello: Hello
    ) -> None:
        self._channel = channel
        self._buffer = buffer
        self._model = model
        self._versions: dict[bytes, tuple[IntegerArray, float]] = {}
        # None stands for the base model.
        self._active_hash: bytes | None = b""
        self._untokenized: dict[int, deque[Generate]] = {}
        self._scheduler = Scheduler(model, hello.worker.max_batch_size)
        self._measurer = VersionMeasurer(Scorer(model, self._activate_version), hello.notes)
        # Negative while completions have had less time than the last step of a measurement.
        self._generation_s = 0.0
        # A local evaluation runs only while no measurement for other sites does.
        self._measurements: dict[int, Steps[Measurement] | Steps[LocalScores]] = {}
        self._local_request_ids: set[int] = set()
        self._notes_config = hello.notes

    def serve_requests(self) -> None:
        while True:
            is_busy = any(self._untokenized.values()) or self._scheduler.has_completions
            message = (
                self._channel.receive(0.0)
                if is_busy or self._measurements
                else self._wait_for_message()
            )
            if message is not None:
                self._handle_message(message)
                continue
            self._tokenize_requests()
            if (batch := self._scheduler.select_batch()) is not None:
                start = time.monotonic()
                self._advance_batch(batch)
                self._scheduler.charge_step(batch, time.monotonic() - start)
                self._generation_s += time.monotonic() - start
            if self._measurements and (batch is None or self._generation_s >= 0):
                start = time.monotonic()
                self._advance_measurement(
                    min(self._measurements, key=self._local_request_ids.__contains__)
                )
                self._generation_s = start - time.monotonic()
                if batch is None:
                    self._scheduler.credit_tokenization(time.monotonic() - start)
            elif batch is None:
                self._scheduler.credit_tokenization(math.inf)

    def _wait_for_message(self) -> Message | None:
        if (message := self._channel.receive(time.monotonic() + _MEMORY_RELEASE_DELAY_S)) is None:
            release_cached_memory(self._model.device)
        return message or self._channel.receive()

    def _handle_message(self, message: Message) -> None:
        if isinstance(message, LoadVersion):
            values = self._buffer.get_values(message.weights.item_size).copy()
            self._versions = {key: self._versions[key] for key in message.retained_hashes}
            self._versions[message.weights_hash] = (values, message.weights.grid_step)
            self._channel.send(VersionLoaded())
        elif isinstance(message, Ping):
            self._channel.send(message)
        elif isinstance(message, Generate):
            self._untokenized.setdefault(message.request.client_id, deque()).append(message)
        elif isinstance(message, Measure):
            self._measurements[message.request_id] = self._measurer.measure_version(message.request)
        elif isinstance(message, ScoreLocally):
            self._local_request_ids &= self._measurements.keys()
            self._local_request_ids.add(message.request_id)
            self._measurements[message.request_id] = score_local_notes(
                Scorer(self._model, self._activate_version),
                self._notes_config,
                message.weights_hash,
                message.sequence_length,
                message.note_count,
            )
        elif isinstance(message, Cancel):
            self._measurements.pop(message.request_id, None)
            self._untokenized = {
                client_id: deque(item for item in queue if item.request_id != message.request_id)
                for client_id, queue in self._untokenized.items()
                if queue
            }
            self._scheduler.cancel_completion(message.request_id)

    def _tokenize_requests(self) -> None:
        for client_id, queue in self._untokenized.items():
            while queue and self._scheduler.can_tokenize(client_id):
                item, start = queue.popleft(), time.monotonic()
                try:
                    self._scheduler.add_completion(
                        Completion(item.request_id, item.weights_hash, item.request, self._model)
                    )
                except Exception as error:
                    self._report_failure(item.request_id, error)
                self._scheduler.charge_tokenization(client_id, time.monotonic() - start)

    def _activate_version(self, weights_hash: bytes | None) -> None:
        if weights_hash == self._active_hash:
            return
        if weights_hash is None:
            self._model.flat_weights.zero_()
        else:
            self._active_hash = b""
            self._model.load_values(*self._versions[weights_hash])
        self._active_hash = weights_hash

    def _advance_measurement(self, request_id: int) -> None:
        try:
            next(self._measurements[request_id])
            self._channel.send(Measured(request_id, None))
            return
        except StopIteration as end:
            reply_type = ScoredLocally if request_id in self._local_request_ids else Measured
            self._channel.send(reply_type(request_id, end.value))
        except Exception as error:
            self._report_failure(request_id, error)
        del self._measurements[request_id]

    def _advance_batch(self, batch: GenerationBatch) -> None:
        try:
            self._activate_version(batch.weights_hash)
            self._channel.send(Generated(batch.decode_step()))
            for completion in batch.completions:
                if completion.error is not None:
                    self._report_failure(completion.request_id, completion.error)
        except Exception as error:
            for completion in batch.completions:
                completion.is_finished = True
                self._report_failure(completion.request_id, error)

    def _report_failure(self, request_id: int, error: Exception) -> None:
        if "CUDA error" in str(error):
            # The CUDA context stays unusable, so the process must be replaced.
            raise error
        self._channel.send(
            Failed(
                describe_exception(error),
                request_id,
                is_invalid_request=isinstance(error, ConfigurationError),
                is_context_overflow=isinstance(error, ContextLengthError),
            )
        )

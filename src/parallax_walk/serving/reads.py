"""Selects the version for a read, and generates the whole answer from that version."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, aclosing, asynccontextmanager

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.api_config import ApiConfig
from parallax_walk.engine.versions.governance import list_withdrawn_steps
from parallax_walk.errors import ReadRefusedError, WorkerError
from parallax_walk.inference.types import GenerationChunk, GenerationRequest
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.admission import AdmissionControl
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.completion_request import CompletionRequest
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.shared_loads import SharedLoads
from parallax_walk.serving.waiting_requests import WaitingRequests
from parallax_walk.workers.inference_client import InferenceClient, StoredWeights

WEIGHTS_CACHE_S = 10.0


class RunningAnswer:
    """The choices of one request. Chunks accumulate until `iterate_chunks` consumes them."""

    def __init__(
        self, reader: "Reader", version: Version, generations: Sequence[GenerationRequest]
    ) -> None:
        self.version = version
        # The monotonic time at which each phase ended, for the `Server-Timing` header.
        self.phase_times: dict[str, float] = {}
        self.run_number = reader.get_run_number(version)
        self._reader = reader
        self._last_chunks: dict[int, GenerationChunk] = {}
        self._queue: asyncio.Queue[tuple[int, GenerationChunk] | Exception] = asyncio.Queue()
        self._tasks = [
            self._start_choice(index, generation) for index, generation in enumerate(generations)
        ]

    @property
    def has_queued_chunks(self) -> bool:
        return not self._queue.empty()

    def count_tokens(self, choices_per_prompt: int) -> tuple[int, int]:
        """Return the tokens of the prompts, and those that have been generated so far."""
        chunks = self._last_chunks
        prompts = {
            key // choices_per_prompt: item.prompt_token_count for key, item in chunks.items()
        }
        return sum(prompts.values()), sum(item.completion_token_count for item in chunks.values())

    async def iterate_chunks(self) -> AsyncIterator[tuple[int, GenerationChunk]]:
        """Yield each chunk with the index of its choice, until all choices have finished."""
        running_count = len(self._tasks)
        timeout_s = self._reader.inference_timeout_s
        while running_count:
            try:
                async with asyncio.timeout(timeout_s):
                    item = await self._queue.get()
            except TimeoutError:
                message = f"no token was generated within api.inference_timeout_s = {timeout_s:g}"
                raise WorkerError(message) from None
            if isinstance(item, Exception):
                raise item
            running_count -= item[1].finish_reason is not None
            yield item

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        # A cancelled task refers to this object until the next garbage collection.
        while self.has_queued_chunks:
            self._queue.get_nowait()

    def abort_generation(self, error: Exception) -> None:
        """Make `iterate_chunks` raise `error` in place of its remaining chunks."""
        self.cancel_tasks()
        self._queue.put_nowait(error)

    def _start_choice(self, index: int, generation: GenerationRequest) -> asyncio.Task[None]:
        self._reader.admission.add_completion(generation.client_id)
        task = asyncio.create_task(self._generate_choice(index, generation))
        task.add_done_callback(lambda _: self._reader.end_completion(generation.client_id))
        return task

    async def _load_weights(self) -> Weights:
        weights = await self._reader.load_weights(self.version)
        self.phase_times.setdefault("weights", time.monotonic())
        return weights

    async def _generate_choice(self, index: int, generation: GenerationRequest) -> None:
        weights = StoredWeights(self.version.weights_hash, self._load_weights)
        try:
            inference = self._reader.get_inference(self.version)
            async with aclosing(inference.generate(weights, generation)) as chunks:
                async for chunk in chunks:
                    self._reader.admission.record_chunk(chunk)
                    now = self._reader.last_token_time = time.monotonic()
                    self.phase_times.setdefault("first_token", now)
                    self._last_chunks[index] = chunk
                    self._queue.put_nowait((index, chunk))
        except Exception as error:
            if isinstance(error, WorkerError):
                self._reader.last_token_time = -math.inf
            self._queue.put_nowait(error)


class Reader:
    def __init__(self, backend: NodeBackend, inference: InferenceClient, config: ApiConfig) -> None:
        self.inference = inference
        self.inference_timeout_s = config.inference_timeout_s
        self.admission = AdmissionControl(config.target_latency_s)
        # Minus infinity if the worker has generated no token since it started or failed.
        self.last_token_time = -math.inf
        self._backend = backend
        self._answers: set[RunningAnswer] = set()
        self._waiting = WaitingRequests(self.admission)
        self._load_lock = asyncio.Lock()
        self._weights = SharedLoads(self._read_weights, WEIGHTS_CACHE_S)

    async def resolve_version(
        self, min_step: int | None, pinned_step: int | None, renews_lease: bool = True
    ) -> Version:
        if pinned_step is None:
            return await self._backend.resolve_version(min_step)
        self._check_not_withdrawn(pinned_step)
        try:
            # Waits for the node to catch up, and for a version that is still on its way.
            await self._backend.resolve_version(pinned_step)
        finally:
            self._check_not_withdrawn(pinned_step)
        version = self._backend.get_version(pinned_step, renews_lease)
        if version is None and pinned_step in self._backend.list_pending_steps():
            raise ReadRefusedError(f"this site is still fetching or checking step {pinned_step}")
        if version is None:
            steps = [stored.step for stored in self._backend.list_versions()]
            message = f"this site stores no version at step {pinned_step}; it stores {steps}"
            raise ApiError(404, "version_not_found", message, "model")
        return version

    def _check_not_withdrawn(self, step: int) -> None:
        manifest = self._backend.get_manifest()
        published = self._backend.get_newest_record()[0].published
        is_listed = step in list_withdrawn_steps(manifest, published)
        if is_listed and self._backend.get_version(step, renews_lease=False) is None:
            reasons = (item.reason for item in manifest.withdrawn_versions if item.step == step)
            message = f"the authority has withdrawn the version at step {step}"
            message = ": ".join([message, *dict.fromkeys(filter(None, reasons))])
            raise ApiError(410, "version_withdrawn", message, "model")

    @asynccontextmanager
    async def start_answer(
        self, request: CompletionRequest, max_wait_s: float
    ) -> AsyncIterator[RunningAnswer]:
        """Return an answer whose version is safe to show to the reader.

        A read without `min_step` needs a quorum's confirmation. Inference starts on the newest
        local version meanwhile, and starts again if another version is confirmed.
        """
        answer = None
        client_id = request.generations[0].client_id
        was_full = await self._waiting.wait_for_capacity(client_id, max_wait_s)
        try:
            needs_quorum = request.min_step is None and request.pinned_step is None
            with ExitStack() as stack:
                if needs_quorum and (local_version := self._backend.get_version()):
                    answer = RunningAnswer(self, local_version, request.generations)
                else:
                    # Holds the capacity until the version is known.
                    self.admission.add_completion(client_id)
                    stack.callback(self.end_completion, client_id)
                version = await self.resolve_version(request.min_step, request.pinned_step)
                self.get_inference(version, request.pinned_step is not None)
                if answer is None or answer.version != version:
                    if answer is not None:
                        answer.cancel_tasks()
                    answer = RunningAnswer(self, version, request.generations)
            answer.phase_times["version"] = time.monotonic()
            if self._waiting.abort_error is not None:
                raise self._waiting.abort_error
            self._answers.add(answer)
            yield answer
        except asyncio.CancelledError:
            if was_full:
                self._waiting.record_abandonment(client_id)
            raise
        finally:
            if answer is not None:
                self._answers.discard(answer)
                answer.cancel_tasks()

    def get_run_number(self, version: Version) -> int | None:
        return self._backend.get_manifest().get_run_number(version.run)

    def get_inference(self, version: Version, is_pinned: bool = False) -> InferenceClient:
        """Return the client if it has the base model of `version`. Use it before any `await`."""
        model = self._backend.get_manifest().get_run(version.run).model
        if model.has_same_network(self.inference.model):
            return self.inference
        message = (
            f"step {version.step} belongs to run {self.get_run_number(version)}, whose base model "
            "or adapter size this site no longer loads; `parallax export` still has it"
        )
        raise (
            ApiError(409, "earlier_run", message, "model")
            if is_pinned
            else ReadRefusedError(message)
        )

    def end_completion(self, client_id: int) -> None:
        self.admission.remove_completion(client_id)
        self._waiting.notify_waiters()

    def abort_answers(self, error: Exception) -> None:
        """Fail the running answers and all later ones with `error`."""
        self._waiting.abort_error = error
        for answer in self._answers:
            answer.abort_generation(error)

    async def load_weights(self, version: Version) -> Weights:
        """Share one load among concurrent reads. An idle node keeps no copy."""
        return await self._weights.get_value(version)

    async def _read_weights(self, version: Version) -> Weights:
        # Decoding occupies one of the threads that the walk needs for its diffs.
        async with self._load_lock:
            return await self._backend.load_weights(version)

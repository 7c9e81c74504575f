"""The node's interface to its inference worker. This module does not import torch."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError, ContextLengthError, ParallaxError, WorkerError
from parallax_walk.evaluation.local_types import LocalScores
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.inference.types import EVALUATION_CLIENT_ID, GenerationChunk, GenerationRequest
from parallax_walk.protocol.versions import Measurement
from parallax_walk.workers.connection import WorkerConnection, ignore_exception
from parallax_walk.workers.messages import (
    Cancel,
    Failed,
    Generate,
    Generated,
    LoadVersion,
    Measure,
    Measured,
    Message,
    Ping,
    Readiness,
    Role,
    ScoredLocally,
    ScoreLocally,
    VersionLoaded,
)

# A forked worker is released this long after its last request.
IDLE_TIMEOUT_S = 20.0
# A loaded worker that sends nothing for this long is killed. Without requests, it gets pings.
PROGRESS_TIMEOUT_S = 300.0
PROGRESS_CHECK_COUNT = 30
# Completions are refused while the worker leaves this many bytes of requests unread.
MAX_UNSENT_BYTES = 128 << 20


class StoredWeights(NamedTuple):
    """Weights that are loaded only if the worker lacks them, and while it starts."""

    weights_hash: bytes
    load: Callable[[], Awaitable[Weights]]


@dataclass(slots=True)
class _Stream:
    weights_hashes: set[bytes]
    queue: asyncio.Queue[GenerationChunk | Measurement | LocalScores | ParallaxError] = field(
        default_factory=asyncio.Queue
    )
    is_finished: bool = False

    async def receive_item(self) -> Any:
        item = await self.queue.get()
        if isinstance(item, ParallaxError):
            raise item
        return item


class _Session:
    """One worker process with the versions that it holds and the requests that it serves."""

    def __init__(
        self,
        config: NodeConfig,
        model: ModelSpec,
        role: Role,
        wait_for_slice: Callable[[], Awaitable[None]] | None,
    ) -> None:
        self.error: str | None = None
        self.has_loaded = False
        self.streams: dict[int, _Stream] = {}
        self.connection = WorkerConnection(
            config, model, role, self._handle_message, self._handle_failure, wait_for_slice
        )
        self._loaded_hashes: set[bytes] = set()
        self._load_lock = asyncio.Lock()
        self._load_finished = asyncio.Event()
        self._silent_check_count = 0
        self._watchdog: asyncio.TimerHandle | None = None

    async def load_version(self, weights: Weights | StoredWeights) -> None:
        if weights.weights_hash not in self._loaded_hashes:
            if isinstance(weights, StoredWeights):
                weights = await weights.load()
            # The transfer outlives a cancellation, because it occupies the shared memory.
            task = asyncio.create_task(self._transfer_version(weights))
            task.add_done_callback(ignore_exception)
            await asyncio.shield(task)

    async def _transfer_version(self, weights: Weights) -> None:
        async with self._load_lock:
            if weights.weights_hash in self._loaded_hashes:
                return
            shared = await asyncio.to_thread(self.connection.buffer.write_weights, weights)
            if self.error is None:
                self._loaded_hashes &= {
                    key for stream in self.streams.values() for key in stream.weights_hashes
                }
                self._load_finished.clear()
                self.connection.send(
                    LoadVersion(weights.weights_hash, shared, list(self._loaded_hashes))
                )
                await self._load_finished.wait()
                self._loaded_hashes.add(weights.weights_hash)

    def _handle_message(self, message: Message) -> None:
        self._silent_check_count = 0
        if isinstance(message, Readiness):
            self.has_loaded = True
            self._check_progress()
        elif isinstance(message, VersionLoaded):
            self._load_finished.set()
        elif isinstance(message, Generated):
            for request_id, chunk in message.chunks:
                if request_id in self.streams:
                    self.streams[request_id].queue.put_nowait(chunk)
        elif isinstance(message, Measured):
            if message.measurement is not None and message.request_id in self.streams:
                self.streams[message.request_id].queue.put_nowait(message.measurement)
        elif isinstance(message, ScoredLocally) and message.request_id in self.streams:
            self.streams[message.request_id].queue.put_nowait(message.scores)
        elif isinstance(message, Failed) and message.request_id in self.streams:
            error_type = ConfigurationError if message.is_invalid_request else WorkerError
            if message.is_context_overflow:
                error_type = ContextLengthError
            self.streams[message.request_id].queue.put_nowait(error_type(message.error))

    def get_silence_s(self) -> float:
        """Return a lower bound on the time for which a request or a ping has had no reply."""
        return max(0, self._silent_check_count - 1) * PROGRESS_TIMEOUT_S / PROGRESS_CHECK_COUNT

    def _check_progress(self) -> None:
        loop = asyncio.get_running_loop()
        interval_s = PROGRESS_TIMEOUT_S / PROGRESS_CHECK_COUNT
        self._watchdog = loop.call_later(interval_s, self._check_progress)
        self._silent_check_count += 1
        if self._silent_check_count > PROGRESS_CHECK_COUNT:
            self.connection.fail(f"the inference worker sent nothing for {PROGRESS_TIMEOUT_S} s")
        elif not self.streams:
            self.connection.send(Ping())

    def _handle_failure(self, error: str) -> None:
        self.error = error
        self._load_finished.set()
        if self._watchdog is not None:
            self._watchdog.cancel()
        for stream in self.streams.values():
            stream.queue.put_nowait(WorkerError(error))


class InferenceClient:
    """Starts a worker with the node or at the first request, and after a failure or release.

    With a fork server, evaluations get a second worker, which has the priority of a trainer.
    Otherwise that would need a second copy of the base model.
    """

    def __init__(self, config: NodeConfig, model: ModelSpec) -> None:
        # Limits the CPU time that the node spends on the worker's replies.
        self.wait_for_slice: Callable[[], Awaitable[None]] | None = None
        self._config = config
        self.model = model
        self._sessions: dict[Role, _Session] = {}
        self._is_forked = config.worker.fork_server_socket is not None
        self._evaluation_role: Role = "evaluator" if self._is_forked else "inference"
        # Why the previous worker did not load. It holds until another one does.
        self._load_error: str | None = None
        self._request_ids = itertools.count(1)
        self._release_timers: dict[Role, asyncio.TimerHandle] = {}
        self._is_closed = False

    async def start(self) -> None:
        """Start loading the model, unless a fork server holds it already."""
        self._preload_worker()

    def _preload_worker(self) -> None:
        if not self._is_forked:
            # The first request starts the worker again, and reports the error.
            with contextlib.suppress(WorkerError):
                self._start_session("inference")

    def _start_session(self, role: Role) -> None:
        self._sessions[role] = _Session(self._config, self.model, role, self.wait_for_slice)

    def update_model(self, model: ModelSpec) -> None:
        """Call with each new manifest. A worker that has not passed its probes is replaced."""
        if model != self.model:
            self.model = model
            if (sessions := list(self._sessions.values())) and not self._is_closed:
                self._preload_worker()
            for session in sessions:
                session.connection.fail("the inference worker restarts with the new manifest")

    def get_error(self) -> str | None:
        session = self._sessions.get("inference")
        if session is not None and not session.has_loaded:
            return session.error or self._load_error
        if session is None or session.error is not None or not session.get_silence_s():
            return None
        return (
            f"the inference worker has sent nothing for {session.get_silence_s():g} s, and is "
            f"replaced after {PROGRESS_TIMEOUT_S:g} s"
        )

    async def generate(
        self, weights: Weights | StoredWeights, request: GenerationRequest
    ) -> AsyncGenerator[GenerationChunk, None]:
        """Yield a completion computed wholly from `weights`. Closing the iterator cancels it.

        Raises ConfigurationError for an invalid request, and WorkerError if the worker fails.
        """
        is_evaluation = request.client_id == EVALUATION_CLIENT_ID
        with self._open_stream([weights], is_evaluation) as (session, request_id, stream):
            await session.load_version(weights)
            if session.error is None and session.connection.count_unsent_bytes() > MAX_UNSENT_BYTES:
                raise WorkerError("the inference worker is not reading its requests")
            try:
                session.connection.send(Generate(request_id, weights.weights_hash, request))
            except (OverflowError, UnicodeEncodeError):
                raise ConfigurationError(
                    "the request has an integer beyond 64 bits, or text that is not valid Unicode"
                ) from None
            while not stream.is_finished:
                chunk: GenerationChunk = await stream.receive_item()
                stream.is_finished = chunk.finish_reason is not None
                yield chunk

    async def measure_version(
        self, versions: list[Weights], request: MeasurementRequest
    ) -> Measurement:
        """`versions` are the weights that `request` names. Raises WorkerError on a failure."""
        with self._open_stream(versions, is_evaluation=True) as (session, request_id, stream):
            for weights in versions:
                await session.load_version(weights)
            session.connection.send(Measure(request_id, request))
            measurement: Measurement = await stream.receive_item()
            stream.is_finished = True
            return measurement

    async def score_local_notes(
        self, weights: Weights, sequence_length: int, note_count: int
    ) -> LocalScores:
        """The result is not private, so nothing that leaves the site may depend on it."""
        with self._open_stream([weights], is_evaluation=True) as (session, request_id, stream):
            await session.load_version(weights)
            session.connection.send(
                ScoreLocally(request_id, weights.weights_hash, sequence_length, note_count)
            )
            scores: LocalScores = await stream.receive_item()
            stream.is_finished = True
            return scores

    @contextlib.contextmanager
    def _open_stream(
        self, versions: Sequence[Weights | StoredWeights], is_evaluation: bool
    ) -> Iterator[tuple[_Session, int, _Stream]]:
        """Keep `versions` in the worker during the block, then cancel an unfinished request."""
        if self._is_closed:
            raise WorkerError("the inference client is closed")
        role = self._evaluation_role if is_evaluation else "inference"
        if role not in self._sessions or self._sessions[role].error is not None:
            self._load_error = self.get_error()
            self._start_session(role)
        session, request_id = self._sessions[role], next(self._request_ids)
        stream = session.streams[request_id] = _Stream({item.weights_hash for item in versions})
        try:
            yield session, request_id, stream
        finally:
            del session.streams[request_id]
            if not stream.is_finished:
                session.connection.send(Cancel(request_id))
            self._schedule_release(role)

    async def close(self) -> None:
        self._is_closed = True
        for timer in self._release_timers.values():
            timer.cancel()
        for session in self._sessions.values():
            session.connection.fail("the inference client is closed")

    def _schedule_release(self, role: Role) -> None:
        if role in self._release_timers:
            self._release_timers[role].cancel()
        if self._is_forked and not self._is_closed:
            loop = asyncio.get_running_loop()
            self._release_timers[role] = loop.call_later(IDLE_TIMEOUT_S, self._release_worker, role)

    def _release_worker(self, role: Role) -> None:
        session = self._sessions.get(role)
        if session is not None and not (session.streams or session.error):
            self._sessions.pop(role).connection.fail("the inference worker was released")

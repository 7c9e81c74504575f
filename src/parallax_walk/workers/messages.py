"""The messages between a node and its workers, and the memory through which weights pass.

A connection starts with one byte that carries the file descriptor of the shared memory. Frames
follow: a 32-bit length and a MessagePack message. Times are `time.monotonic()` values.
"""

import mmap
import os
import struct
from typing import Literal

import msgspec
import numpy as np

from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.inference.types import GenerationChunk, GenerationRequest
from parallax_walk.protocol.records import Visit
from parallax_walk.protocol.versions import Measurement
from parallax_walk.training.contribution import Contribution

Role = Literal["trainer", "inference"]

_FRAME_HEADER = struct.Struct("<I")


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Hello(Message, frozen=True):
    role: Role
    model: ModelSpec
    worker: WorkerConfig
    notes: NotesConfig


class Started(Message, frozen=True):
    process_id: int
    pid_namespace: str


class Readiness(Message, frozen=True):
    """The worker is loaded, or unusable because of `error`. It may send this at any time."""

    error: str | None


class SharedWeights(msgspec.Struct, frozen=True, array_like=True):
    """Describes the weights that are in the shared memory."""

    item_size: int
    grid_step: float


class Prepare(Message, frozen=True):
    settings: TrainingSettings
    data_position: int
    limit_s: float


class Train(Message, frozen=True):
    weights: SharedWeights
    settings: TrainingSettings
    step: int
    data_position: int
    deadline: float


class Trained(Message, frozen=True):
    weights: SharedWeights
    visit: Visit
    contribution: Contribution


class HeldOutLoss(Message, frozen=True):
    loss: float | None


class LoadVersion(Message, frozen=True):
    """Copy the shared weights, and drop every other version that is not in `retained_hashes`."""

    weights: SharedWeights
    retained_hashes: list[bytes]


class VersionLoaded(Message, frozen=True):
    pass


class Generate(Message, frozen=True):
    request_id: int
    weights_hash: bytes
    request: GenerationRequest


class Generated(Message, frozen=True):
    chunks: list[tuple[int, GenerationChunk]]


class Measure(Message, frozen=True):
    request_id: int
    request: MeasurementRequest


class Measured(Message, frozen=True):
    """`measurement` is None in the messages that only show progress."""

    request_id: int
    measurement: Measurement | None


class Cancel(Message, frozen=True):
    request_id: int = 0


class Failed(Message, frozen=True):
    error: str
    request_id: int = 0
    is_invalid_request: bool = False
    is_context_overflow: bool = False
    is_budget_spent: bool = False
    # Set if the site has too few notes for a visit.
    contribution: Contribution | None = None


_decoder = msgspec.msgpack.Decoder(
    Hello
    | Started
    | Readiness
    | Prepare
    | Train
    | Trained
    | HeldOutLoss
    | LoadVersion
    | VersionLoaded
    | Generate
    | Generated
    | Measure
    | Measured
    | Cancel
    | Failed
)


def get_pid_namespace() -> str:
    return os.readlink("/proc/self/ns/pid")


def encode_frame(message: Message) -> bytes:
    body = msgspec.msgpack.encode(message)
    return _FRAME_HEADER.pack(len(body)) + body


def pop_message(buffer: bytearray) -> Message | None:
    """Remove and return the first message in `buffer`, or None if it is incomplete."""
    if len(buffer) < _FRAME_HEADER.size:
        return None
    end = _FRAME_HEADER.size + _FRAME_HEADER.unpack_from(buffer)[0]
    if len(buffer) < end:
        return None
    message = _decoder.decode(buffer[_FRAME_HEADER.size : end])
    del buffer[:end]
    return message


class WeightBuffer:
    """Shared memory for one adapter. Its upper half is allocated only if int32 weights use it."""

    def __init__(self, descriptor: int, parameter_count: int) -> None:
        os.ftruncate(descriptor, 4 * parameter_count)
        self._memory = mmap.mmap(descriptor, 4 * parameter_count)
        self._parameter_count = parameter_count

    def get_values(self, item_size: int) -> IntegerArray:
        return np.frombuffer(self._memory, f"<i{item_size}", self._parameter_count)

    def write_values(self, values: IntegerArray, grid_step: float) -> SharedWeights:
        np.copyto(self.get_values(values.itemsize), values)
        return SharedWeights(values.itemsize, grid_step)

    def prefault_pages(self) -> None:
        """Map the pages of int16 weights into this process, without changing their contents."""
        self.get_values(2)[:: mmap.PAGESIZE // 2].max()

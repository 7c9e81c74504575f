"""The messages between a node and its workers.

A connection starts with one byte that carries the file descriptor of the shared memory. Frames
follow: a 32-bit length and a MessagePack message. Times are `time.monotonic()` values.
"""

import os
import struct
from typing import Literal

import msgspec

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.evaluation.local_types import LocalScores
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.inference.types import GenerationChunk, GenerationRequest
from parallax_walk.protocol.records import Visit
from parallax_walk.protocol.versions import Measurement
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.depth_control import Origin
from parallax_walk.workers.weight_buffer import SharedUpdate, SharedWeights

Role = Literal["trainer", "inference", "evaluator"]
# The first byte on a connection to a fork server: from a node that needs a trainer, from one that
# needs another worker, and from a released trainer.
TRAINER_BYTE, OTHER_BYTE, IDLE_BYTE = b"t", b"o", b"i"

_FRAME_HEADER = struct.Struct("<I")


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Hello(Message, frozen=True):
    role: Role
    model: ModelSpec
    worker: WorkerConfig
    notes: NotesConfig
    # The settings for which a trainer prepares before it reports its readiness.
    settings: TrainingSettings | None = None


class Started(Message, frozen=True):
    process_id: int
    pid_namespace: str


class Readiness(Message, frozen=True):
    """The worker is loaded, or unusable because of `error`. It may send this at any time."""

    error: str | None


class Prepare(Message, frozen=True):
    settings: TrainingSettings
    data_position: int
    limit_s: float


class Load(Message, frozen=True):
    """Load weights from which those of the next visit will differ little."""

    weights: SharedWeights


class Train(Message, frozen=True):
    weights: SharedWeights
    settings: TrainingSettings
    step: int
    data_position: int
    deadline: float
    age: int = 0
    origin: Origin | None = None


class Rounded(Message, frozen=True):
    """The first `ready_count` deltas of the running visit's update are in the shared memory."""

    update: SharedUpdate
    ready_count: int


class Trained(Message, frozen=True):
    update: SharedUpdate
    visit: Visit
    contribution: Contribution


class Finished(Message, frozen=True):
    """Follows the reply to `Train`. The worker no longer reads the shared weights."""

    held_out_loss: float | None


class LoadVersion(Message, frozen=True):
    """Copy the shared weights, and drop every other version that is not in `retained_hashes`."""

    weights_hash: bytes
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


class ScoreLocally(Message, frozen=True):
    request_id: int
    weights_hash: bytes
    sequence_length: int
    note_count: int


class ScoredLocally(Message, frozen=True):
    request_id: int
    scores: LocalScores


class Ping(Message, frozen=True):
    """The inference worker sends this back."""


class Cancel(Message, frozen=True):
    request_id: int = 0


class Release(Message, frozen=True):
    """The last message to a forked trainer, which may then serve another node."""


class Failed(Message, frozen=True):
    error: str
    request_id: int = 0
    is_invalid_request: bool = False
    is_context_overflow: bool = False
    is_budget_spent: bool = False
    # Set if the site has too few notes for a visit.
    contribution: Contribution | None = None
    # Set if the site should take no visit for this long.
    retry_s: float | None = None
    is_machine_fault: bool = False
    has_untrainable_notes: bool = False


_decoder = msgspec.msgpack.Decoder(
    Hello
    | Started
    | Readiness
    | Prepare
    | Load
    | Train
    | Rounded
    | Trained
    | Finished
    | LoadVersion
    | VersionLoaded
    | Generate
    | Generated
    | Measure
    | Measured
    | ScoreLocally
    | ScoredLocally
    | Ping
    | Cancel
    | Release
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

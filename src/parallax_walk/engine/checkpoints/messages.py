"""The messages between a site that awaits its starting weights and the acceptor that sends them."""

import zlib
from typing import Annotated

import msgspec

from parallax_walk.adapter.codec import MAX_GRID_MULTIPLE
from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.records import Record


class Timing(msgspec.Struct, frozen=True, array_like=True):
    """When a site needs weights, as its distance from the token in turns."""

    # Sites that name the same cohort share a checkpoint, which is off by up to half of its size.
    cohort: int
    cohort_size: Annotated[int, msgspec.Meta(ge=1)]
    checkpoint_distance: int
    # The site gets the diffs after its checkpoint up to this distance, or none if it is None.
    tail_distance: int | None
    # A slow site joins the cohort that is this many before its own.
    lead_cohort_count: int = 0


class CheckpointRequest(Message, frozen=True, tag=85):
    """Asks for the weights of the sender's first turn after `known_slot`. Repeats keep the id."""

    request_id: int
    known_slot: int
    timing: Timing
    # The weights from which the sender can decode a delta, the smallest delta first.
    base_hashes: list[bytes]
    # An earlier request for this turn has failed.
    is_retry: bool = False
    # The sender can take two checkpoints in a row. See `DeltaChunk`.
    accepts_prefetch: bool = False


class DeltaChunk(Message, frozen=True, tag=86):
    """Part of a checkpoint, or else of a diff of the tail that follows it.

    A checkpoint without a `StartNotice` is a *prefetch*: the base of the one that follows it.
    """

    is_checkpoint: bool
    weights_hash: bytes
    base_hash: bytes | None
    index: int
    count: int
    data: memoryview


class StartNotice(Message, frozen=True, tag=87):
    """The deltas that were sent to the recipient lead to the weights of `record`.

    With a `grid_multiple` above 1 they are rounded, and `weights_hash` is not the record's.
    """

    record: Record
    weights_hash: bytes
    grid_multiple: Annotated[int, msgspec.Meta(ge=1, le=MAX_GRID_MULTIPLE)]
    # Nothing else ties rounded weights to `record`. Release 0.6.0 sends none.
    checksum: int | None = None


def create_start_notice(record: Record, weights_hash: bytes, grid_multiple: int) -> StartNotice:
    grid_multiple = 1 if weights_hash == record.weights_hash else grid_multiple
    checksum = zlib.crc32(record.hash + weights_hash + grid_multiple.to_bytes(8))
    return StartNotice(record, weights_hash, grid_multiple, checksum)


def verify_start_notice(notice: StartNotice) -> StartNotice:
    """Return the verified content of `notice`, or raise InvalidMessageError."""
    verified = create_start_notice(notice.record, notice.weights_hash, notice.grid_multiple)
    if notice.checksum not in (None, verified.checksum):
        raise InvalidMessageError("a StartNotice does not match its checksum")
    return verified


class PathLost(Message, frozen=True, tag=88):
    """A link on the path of the answer to `request_id` has failed, so parts may be missing."""

    request_id: int


class CheckpointRefused(Message, frozen=True, tag=89):
    """The sender's log lacks the weights for `request_id`. Release 0.6.0 ignores this."""

    request_id: int


CheckpointMessage = CheckpointRequest | DeltaChunk | StartNotice | PathLost | CheckpointRefused

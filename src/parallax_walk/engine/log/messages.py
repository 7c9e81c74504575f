"""The messages that move staged diffs, and fill the gaps of an acceptor's chain."""

from parallax_walk.protocol.messages import Message


class StagedChunk(Message, frozen=True, tag=70):
    """Part of a diff. With `needs_receipt`, its recipient checks it and tells the sender."""

    diff_hash: bytes
    index: int
    count: int
    needs_receipt: bool
    data: memoryview


class DiffReceipt(Message, frozen=True, tag=71):
    """`is_current` says that the sender's log has the newest committed weights, or nearly."""

    diff_hash: bytes
    is_current: bool


class DiffRequest(Message, frozen=True, tag=72):
    """`weights_hash` is that of the diff's record, and names its file."""

    diff_hash: bytes
    weights_hash: bytes


class DiffMissing(Message, frozen=True, tag=73):
    diff_hash: bytes


class GapRequest(Message, frozen=True, tag=74):
    """Asks for a proposal with the uncommitted entries from `first_slot` to `last_slot`."""

    first_slot: int
    last_slot: int


LogMessage = StagedChunk | DiffReceipt | DiffRequest | DiffMissing | GapRequest

"""The messages that move staged diffs, and fill the gaps of an acceptor's chain."""

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.records import Entry, Rank, Record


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


class RelayProbe(Message, frozen=True, tag=124):
    """Follows the chunks of a staged diff to a neighbor. Release 0.6.0 does not answer it."""

    diff_hash: bytes
    # The neighbor is a recipient itself, and answers only if it has the intact diff.
    is_recipient: bool = False


class RelayReceipt(Message, frozen=True, tag=125):
    """The chunks before the `RelayProbe` have crossed the link from their author."""

    diff_hash: bytes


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


class TokenTail(Message, frozen=True, tag=126):
    """Precedes the proposal of `entry`, whose anchor has `anchor_rank`. See `token_tails`."""

    anchor_rank: Rank
    entry: Entry


class DiffBackupRequest(Message, frozen=True, tag=75):
    """Asks a site outside the log to store the row and the diff of the committed `record`."""

    # None if only the row is needed.
    parent: Record | None
    record: Record
    # The record becomes a ledger row, and no child's parent hash would show that it is damaged.
    record_hash: bytes


class WeightsBackupRequest(Message, frozen=True, tag=76):
    """Asks a site outside the log to store the weights of `committed`, or newer ones."""

    committed: Chain


class BackupStored(Message, frozen=True, tag=77):
    """The sender's disk has the diff from `base_hash` to these weights, or else all of them."""

    step: int
    weights_hash: bytes
    base_hash: bytes | None
    # Set by a site that forwards the receipt of `site` to the coordinator.
    site: int | None = None
    # The process that has the file. The receipt counts only while it runs.
    boot_id: int | None = None


class StoredDiffRequest(Message, frozen=True, tag=78):
    """Asks for the file of the diff that leads to `weights_hash`."""

    weights_hash: bytes


class StoredDiffChunk(Message, frozen=True, tag=79):
    """Without `data`, the sender cannot read the file."""

    weights_hash: bytes
    index: int
    count: int
    data: memoryview


LogMessage = (
    StagedChunk
    | DiffReceipt
    | RelayProbe
    | RelayReceipt
    | DiffRequest
    | DiffMissing
    | GapRequest
    | TokenTail
    | DiffBackupRequest
    | WeightsBackupRequest
    | BackupStored
    | StoredDiffRequest
    | StoredDiffChunk
)

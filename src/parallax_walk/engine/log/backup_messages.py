"""The messages that put a round's exact weights outside the log, and have backups reread."""

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.messages import Message


class SnapshotRequest(Message, frozen=True, tag=112):
    """Asks a log site to send the weights of `committed` to a site outside the log."""

    committed: Chain
    # A recipient whose log lags forwards the request to the first of these.
    fallback_sites: tuple[int, ...]


class SnapshotNotice(Message, frozen=True, tag=113):
    """The weights of `committed` are on their way in chunks, and their recipient stores them."""

    committed: Chain


class SnapshotChunk(Message, frozen=True, tag=114):
    weights_hash: bytes
    index: int
    count: int
    data: memoryview


class BackupCheckRequest(Message, frozen=True, tag=115):
    """Asks a site to reread the files for which it has sent receipts, from `min_step` on."""

    min_step: int


BackupMessage = SnapshotRequest | SnapshotNotice | SnapshotChunk | BackupCheckRequest

"""The messages between sites, beside `protocol.messages`. Tags and field order are fixed."""

from typing import Annotated, get_args

import msgspec

from parallax_walk.config.manifest import ManifestIdentifier
from parallax_walk.engine.checkpoints.messages import CheckpointMessage
from parallax_walk.engine.log.backup_messages import BackupMessage
from parallax_walk.engine.log.messages import LogMessage
from parallax_walk.engine.reservations.messages import ReservationMessage
from parallax_walk.engine.visits.messages import VisitMessage
from parallax_walk.errors import InvalidMessageError, UnknownTagError
from parallax_walk.overlay.router import Branch
from parallax_walk.overlay.topology import Advertisement
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.messages import MemberReply, MemberRequest, Message, ProtocolMessage
from parallax_walk.protocol.records import Ballot, LedgerRow, Rank, Record
from parallax_walk.protocol.versions import EvaluationReport, Version, WeightNames
from parallax_walk.status import MemberReport, PauseCause


class Advertisements(Message, frozen=True, tag=1):
    advertisements: list[Advertisement]


class NeighborStatus(Message, frozen=True, tag=2):
    committed: Chain
    is_caught_up: bool
    # The current manifest, followed by any that conflict with it.
    manifests: tuple[ManifestIdentifier, ...]
    ledger_end: int
    topology_digest: int
    # For the link's round trip: times on the sender's clock, and on the receiver's.
    sent_at: float = 0.0
    echo_time: float | None = None
    # The newest witnessed record, unless it is `committed`.
    witnessed: Chain | None = None
    has_sent_bulk: bool = False
    # That of the sender's process. Release 0.6.0 sends none.
    boot_id: int = 0


class ManifestUpdate(Message, frozen=True, tag=3):
    signed_manifest: bytes


class DiffEnd(msgspec.Struct, frozen=True, array_like=True):
    """The sender's diff `diff_id` consists of `chunk_count` chunks, followed by `trailer`."""

    diff_id: int
    chunk_count: int
    trailer: bytes


class Propose(Message, frozen=True, tag=4):
    """The first transmission ends the tail's diff. A repeat is also a sign of life."""

    proposal: Proposal
    is_repeat: bool
    diff_end: DiffEnd | None = None
    # The time of a repeat on its sender's clock. Release 0.6.0 sends none.
    sent_at: float | None = None


class Resign(Message, frozen=True, tag=8):
    """The sender will not extend the chain that contains these records."""

    record_hashes: list[bytes]


class UpdateRefusal(Message, frozen=True, tag=35):
    """The receiver's update has `norm_ratio` times the largest norm that a visit can have."""

    record_hash: bytes
    norm_ratio: float


class PreVoteRequest(Message, frozen=True, tag=9):
    attempt_id: int
    committed: Chain


class PreVoteGrant(Message, frozen=True, tag=10):
    attempt_id: int
    voter_id: int
    promised_ballot: Ballot


class WeightsRequest(Message, frozen=True, tag=13):
    """Asks for the first available of `weights_hashes`, as a diff from a base if possible."""

    request_id: int
    weights_hashes: list[bytes]
    base_hashes: list[bytes]
    priority: int
    # An earlier reply was damaged, so a source must verify a file before it sends it.
    is_after_damage: bool = False


class WeightsMissing(Message, frozen=True, tag=14):
    """`redirect_site` is receiving these weights from the sender, and has a faster uplink."""

    request_id: int
    redirect_site: int | None = None


class WeightsChunk(Message, frozen=True, tag=15):
    """Part of the reply to a request for weights."""

    request_id: int
    weights_hash: bytes
    base_hash: bytes | None
    index: int
    count: int
    data: memoryview


class DiffChunk(Message, frozen=True, tag=29):
    """Part of an update's diff, which its author sends before it knows the resulting hash."""

    diff_id: int
    base_hash: bytes
    index: int
    data: memoryview


class LedgerRequest(Message, frozen=True, tag=18):
    # Ascending ranges of slots, each as start and exclusive stop.
    gaps: list[tuple[int, int]]
    anchor: Record
    # Earlier replies have not arrived, as on a link that weights keep full.
    is_urgent: bool


class LedgerRows(Message, frozen=True, tag=19):
    rows: list[LedgerRow]
    # If present, it takes the place of `rows`. See `ledger.replies`.
    compressed_rows: bytes = b""


class AncestryRequest(Message, frozen=True, tag=44):
    slot: int


class PauseNotice(Message, frozen=True, tag=40):
    rank: Rank
    cause: PauseCause
    restored_sites: list[int]


class TreeRequest(Message, frozen=True, tag=42):
    """The recipient answers `request`, and passes it on to `branches`."""

    caller: int
    branches: list[Branch]
    request: MemberRequest


class TreeReply(Message, frozen=True, tag=43):
    """Replies from the sender's subtree. `is_last` if no member of it has yet to answer."""

    caller: int
    is_last: bool
    reply: MemberReply


class KeepWeights(Message, frozen=True, tag=46):
    """Asks a site to hold a record's weights on disk until one of at least `rank` is witnessed."""

    weights_hash: bytes
    rank: Rank


class WeightsKept(Message, frozen=True, tag=47):
    weights_hash: bytes


class VersionList(Message, frozen=True, tag=50):
    """The versions that the sender retains, and the weights that it has as snapshots."""

    # A committed record of the history that published them.
    anchor: Record
    published: list[Version]
    stored_hashes: list[bytes]
    names: WeightNames = WeightNames()


class EvaluationReports(Message, frozen=True, tag=51):
    version: Version
    loss_source: str
    reports: list[EvaluationReport]
    # Late reports of one verdict must not decide the next.
    retry_count: int = 0


class FleetRequest(Message, frozen=True, tag=100):
    survey_id: int


class FleetReply(Message, frozen=True, tag=101):
    survey_id: int
    report: MemberReport


class RateProbeRequest(Message, frozen=True, tag=132):
    """Asks a neighbor for a few `RateProbe` messages. Without them, its measured rate expires."""

    frame_size: Annotated[int, msgspec.Meta(ge=0)]


class RateProbe(Message, frozen=True, tag=133):
    padding: bytes


_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    ProtocolMessage
    | Advertisements
    | NeighborStatus
    | ManifestUpdate
    | Propose
    | Resign
    | UpdateRefusal
    | PreVoteRequest
    | PreVoteGrant
    | WeightsRequest
    | WeightsMissing
    | WeightsChunk
    | DiffChunk
    | LedgerRequest
    | LedgerRows
    | VersionList
    | EvaluationReports
    | ReservationMessage
    | LogMessage
    | BackupMessage
    | PauseNotice
    | TreeRequest
    | TreeReply
    | KeepWeights
    | WeightsKept
    | AncestryRequest
    | CheckpointMessage
    | VisitMessage
    | FleetRequest
    | FleetReply
    | RateProbeRequest
    | RateProbe
)
encode_message = msgspec.msgpack.Encoder().encode


def decode_message(payload: bytes | memoryview) -> Message:
    try:
        return _DECODER.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        error_type = UnknownTagError if _has_unknown_tag(payload) else InvalidMessageError
        raise error_type(f"a message does not decode: {error}") from error


def _has_unknown_tag(payload: bytes | memoryview) -> bool:
    try:
        tag, *_ = msgspec.msgpack.decode(payload, type=list[msgspec.Raw])
        known_tags = (item.__struct_config__.tag for item in get_args(_DECODER.type))
        return msgspec.msgpack.decode(tag, type=int) not in known_tags
    except (msgspec.DecodeError, ValueError, RecursionError):
        return False

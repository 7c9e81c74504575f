"""The messages of consensus. Tags and field order are part of the wire protocol."""

import zlib
from enum import IntEnum

import msgspec

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, TermId
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Committee,
    Entry,
    Holder,
    LedgerRow,
    Rank,
    Record,
)
from parallax_walk.protocol.reports import SiteReport


class Message(msgspec.Struct, frozen=True, array_like=True):
    pass


class Votes(Message, frozen=True, tag=5):
    ballot: Ballot
    # Pairs of record hash and signature, newest record first.
    signatures: list[tuple[bytes, bytes]]
    voter_id: int


class Commit(Message, frozen=True, tag=6):
    committed: Chain


class Reject(Message, frozen=True, tag=7):
    term_id: TermId
    promised_ballot: Ballot


class PromiseRequest(Message, frozen=True, tag=11):
    """`participants` is empty except in a resumption."""

    committed: Chain
    ballot: Ballot
    participants: Committee


class Promise(Message, frozen=True, tag=12):
    voter_id: int
    state: AcceptorState


class ReadIndexRequest(Message, frozen=True, tag=16):
    round_id: int


class ReadIndexReply(Message, frozen=True, tag=17):
    round_id: int
    voter_id: int
    accepted: Chain
    has_lease: bool


class SurveyRequest(Message, frozen=True, tag=20):
    survey_id: int


class SurveyReply(Message, frozen=True, tag=21):
    survey_id: int
    manifest_serial: int
    manifest_generation: int
    report: SiteReport
    # Empty unless the site awaits a recovery.
    inventory: Inventory = Inventory()


class ForkProof(Message, frozen=True, tag=41):
    fork: Fork


class AncestryReply(Message, frozen=True, tag=45):
    """The sender's first stored rows from `slot` on, and the certificate that they lead to."""

    slot: int
    rows: list[LedgerRow]
    committed: Chain
    # That of the ancestor of `committed` in `slot`, if the sender knows it.
    election_id: int | None = None


class WitnessRequest(Message, frozen=True, tag=60):
    call_id: int
    committed: Chain
    # The number of sites that have reported the weights of `committed` on their disks.
    # It is 0 unless the sites outside the log could rebuild them too.
    keeper_count: int = 0
    # The rows of ancestors that only the log's sites may have, each with the hash of its record.
    rows: tuple[tuple[bytes, LedgerRow], ...] = ()
    # Enough sites have reported the weights of `committed` or an ancestor, of at least this step.
    # It is 0 under the same condition as `keeper_count`.
    kept_step: int = 0


class WitnessReply(Message, frozen=True, tag=61):
    """The members that have stored the certificate. Those that lost state are left out."""

    call_id: int
    sites: frozenset[int] = frozenset()


class Witnessed(Message, frozen=True, tag=62):
    """The records of one election form a single line, which is witnessed up to `rank`."""

    election_id: int
    rank: Rank
    # The votes of a quorum are too large to send. Release 0.6.0 sends no checksum.
    checksum: int | None = None


def create_witness_result(election_id: int, rank: Rank) -> Witnessed:
    return Witnessed(election_id, rank, zlib.crc32(msgspec.msgpack.encode((election_id, rank))))


class RowsSeen(Message, frozen=True, tag=67):
    """The recipient's process `boot_id` reported that its disk had the witnessed ledger to here."""

    generation: int
    slot: int
    boot_id: int


class ConfirmationRequest(Message, frozen=True, tag=63):
    """Asks for a round that begins after `requested_at`, a time on the sender's clock."""

    boot_id: int
    requested_at: float
    is_urgent: bool


class Confirmation(Message, frozen=True, tag=64):
    """A round that began after `request` has shown that this configuration was not replaced."""

    request: ConfirmationRequest
    generation: int
    configuration: Ballot


class BackupSummary(Message, frozen=True, tag=110):
    """The receipts of `holders` show that their disks together rebuild these weights."""

    step: int
    weights_hash: bytes
    holders: frozenset[Holder]


class BackupsRevoked(Message, frozen=True, tag=111):
    """The sender's process `boot_id` has failed to read a file, which a receipt may have named."""

    boot_id: int


class MissedToken(Message, frozen=True, tag=116):
    """`entry` names the recipient as its receiver, and `committed` follows a later election."""

    committed: Chain
    entry: Entry
    # No child's parent hash would show that the record is damaged.
    record_hash: bytes
    # Lets the recipient store the diff instead of complete weights.
    parent: Record | None


class ReplacementPhase(IntEnum):
    PRE_VOTE = 0
    PROMISE = 1
    # Only the members that still have the promise answer.
    CONFIRM = 2


class ReplacementRequest(Message, frozen=True, tag=65):
    call_id: int
    phase: ReplacementPhase
    ballot: Ballot
    committed: Chain
    # The weights whose holders the candidate needs to know.
    weights_hashes: tuple[bytes, ...]


class ReplacementReply(Message, frozen=True, tag=66):
    """The merged answers of `sites`, and of `lost_sites`, which have lost state."""

    call_id: int
    # The highest promise, also of a member that refused.
    promised: Ballot = INITIAL_BALLOT
    sites: frozenset[int] = frozenset()
    lost_sites: frozenset[int] = frozenset()
    # The acceptors after the request's certificate that show no restore since it named them.
    intact_acceptors: frozenset[int] = frozenset()
    # The newest of each, by rank.
    committed: Chain | None = None
    acknowledged: Chain | None = None
    # What the acceptors have accepted beyond `committed`.
    accepted: tuple[Proposal, ...] = ()
    # Some sites that have the weights, by their hash.
    holders: dict[bytes, tuple[int, ...]] = {}
    # Those of `lost_sites` that show a wipe or a restore.
    restored_sites: frozenset[int] = frozenset()
    # Those of `sites` whose processes have rejoined. Release 0.6.0 neither reports nor relays them.
    rejoined_sites: frozenset[int] = frozenset()
    # Those of all whose promises end their open rounds, unlike those of release 0.6.0.
    round_ending_sites: frozenset[int] = frozenset()


# These travel on a tree of all members, in which the replies merge.
MemberRequest = WitnessRequest | ReplacementRequest
MemberReply = WitnessReply | ReplacementReply
ProtocolMessage = (
    Votes
    | Commit
    | Reject
    | PromiseRequest
    | Promise
    | ReadIndexRequest
    | ReadIndexReply
    | SurveyRequest
    | SurveyReply
    | ForkProof
    | AncestryReply
    | Witnessed
    | ConfirmationRequest
    | Confirmation
    | BackupSummary
    | BackupsRevoked
    | RowsSeen
    | MissedToken
)

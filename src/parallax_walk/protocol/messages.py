"""The messages of consensus. Tags and field order are part of the wire protocol."""

import msgspec

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, TermId
from parallax_walk.protocol.environment import Process
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.records import Ballot, Committee, LedgerRow
from parallax_walk.protocol.resumption import SiteReport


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


class SurveyRequest(Message, frozen=True, tag=20):
    survey_id: int


class SurveyReply(Message, frozen=True, tag=21):
    survey_id: int
    manifest_serial: int
    manifest_generation: int
    report: SiteReport
    reporter: Process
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
)

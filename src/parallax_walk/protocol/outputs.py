"""What an input asks the engine to do, and in which order with the write to disk."""

from collections.abc import Collection
from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.messages import MemberReply, MemberRequest, ProtocolMessage
from parallax_walk.protocol.records import Ballot, Entry, LedgerRow, Record
from parallax_walk.protocol.state import ReplicaState


class Output(msgspec.Struct, frozen=True):
    pass


class Send(Output, frozen=True):
    destinations: Collection[int]
    message: ProtocolMessage


class SendVotes(Output, frozen=True):
    """Sign the votes for `record_hashes`, newest record first, and send them."""

    destination: int
    ballot: Ballot
    record_hashes: tuple[bytes, ...]
    voter_id: int


class AnnounceCommit(Output, frozen=True):
    """This site has assembled the certificate of `committed`."""

    committed: Chain


class AcknowledgeSave(Output, frozen=True):
    entry: Entry


class AdvertiseVoter(Output, frozen=True):
    """Offer `voter_id` for future committees. 0 withdraws the offer."""

    voter_id: int


class RequestAncestry(Output, frozen=True):
    """Ask `neighbors` for their first rows from `slot` on."""

    neighbors: Collection[int]
    slot: int


class RecordHeartbeat(Output, frozen=True):
    """`origin` sent a `proposal`, or else a request for a promise, that is not fenced."""

    origin: int
    proposal: Proposal | None


class CallMembers(Output, frozen=True):
    """Send `request` to every reachable member, this site included."""

    request: MemberRequest


class AnswerCall(Output, frozen=True):
    """Every request gets one reply. That of a member which refuses names no site."""

    caller: int
    reply: MemberReply


class Ready(msgspec.Struct):
    """The result of one input. The rules fill it in, and the engine carries it out."""

    state: ReplicaState
    # To be stored with `state`.
    rows: list[LedgerRow] = []
    # The stored rows from this slot on are abandoned, and must be deleted before that write.
    first_abandoned_slot: int | None = None
    # These promise nothing about this site's disk, and leave at once.
    immediate_outputs: list[Output] = []
    # These may leave only once `state` and `rows` are on disk.
    durable_outputs: list[Output] = []
    # Sent before it is stored as `state.authored`, which saves an fsync in every handoff. That is
    # safe because a token and a ballot belong to a boot id: no later process can use them again.
    proposal: Proposal | None = None
    # The records that this input committed, oldest first.
    committed_records: list[Record] = []
    # The input had a chain that needs a newer manifest, or belongs to another history.
    is_chain_refused: bool = False

    def update_state(self, **changes: Any) -> None:
        self.state = replace(self.state, **changes)

    def send_now(self, destinations: Collection[int], message: ProtocolMessage) -> None:
        self.immediate_outputs.append(Send(destinations, message))

"""The messages about privacy reservations and removals. Tags and field order are fixed."""

from typing import Annotated

import msgspec

from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.reservation_table import Batch, SiteEntry, TableState
from parallax_walk.protocol.reservations import Guarantee


class ReservationRequest(Message, frozen=True, tag=52):
    entry: SiteEntry
    # Whether a result waits for it.
    is_urgent: bool


class ProvisionalGuarantee(Message, frozen=True, tag=59):
    """Goes to and comes from sites of release 0.6.0. Later ones advertise the guarantee."""

    guarantee: Guarantee


class BatchProposal(Message, frozen=True, tag=80):
    """Asks an acceptor to store `batch`, which no record may name yet."""

    batch: Batch


class BatchStored(Message, frozen=True, tag=81):
    batch_id: int


class BatchAnnouncement(Message, frozen=True, tag=82):
    """A majority of the acceptors has stored `batch`, so a record may name it."""

    batch: Batch
    # The ancestors of `batch`, newest first, up to one that a record names.
    ancestor_ids: tuple[int, ...]
    is_urgent: bool


class TableRequest(Message, frozen=True, tag=57):
    boot_id: int
    step_offset: int
    # The sender's table becomes complete if it merges one that is complete for any of these.
    batch_ids: list[int]
    # None if the sender has the entries from before the root.
    merged_sites: frozenset[int] | None
    entry_hashes: frozenset[bytes]


class TableReply(Message, frozen=True, tag=58):
    """The sender's table, without the entries that the request with `boot_id` listed."""

    boot_id: int
    state: TableState
    entries: dict[str, SiteEntry]


class RemovalTimes(Message, frozen=True, tag=83):
    """When two neighbors last ran `data remove`, as far as the sender knows, or 0."""

    sender_ms: Annotated[int, msgspec.Meta(ge=0, le=2**53)]
    recipient_ms: Annotated[int, msgspec.Meta(ge=0, le=2**53)]


ReservationMessage = (
    ReservationRequest
    | ProvisionalGuarantee
    | BatchProposal
    | BatchStored
    | BatchAnnouncement
    | TableRequest
    | TableReply
    | RemovalTimes
)

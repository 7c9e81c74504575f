"""The records that make up the ledger, and the certificates that commit them.

Sites are identified by their index in the manifest. A record is its encoded bytes, and its hash
covers them, so decoding them with more fields changes no hash. Every `Extensible` can grow.
"""

from collections.abc import Hashable, Mapping
from enum import StrEnum
from functools import lru_cache
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import asdict, replace

from parallax_walk.protocol import record_format_1
from parallax_walk.protocol.extensible import Extensible, append_unknown_fields, find_unknown_fields
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.versions import Review, RunStart, Version

RECORD_FORMAT_VERSION = 2
# A proposal repeats every uncommitted record, so most received records were decoded before.
DECODED_RECORD_CACHE_SIZE = 128


class Kind(StrEnum):
    GENESIS = "genesis"
    UPDATE = "update"
    SKIP = "skip"
    # The holder's early visit had no result yet. Its update follows in a later turn.
    PASS = "pass"
    # Only in the ledgers of release 0.5.0. The holder kept its turn.
    YIELD = "yield"
    REGENERATE = "regenerate"
    MEMBERSHIP = "membership"
    ROLLBACK = "rollback"
    RECOVER = "recover"


class Ballot(NamedTuple):
    """A Paxos ballot. `boot_id` keeps it unique across restored disks."""

    number: Annotated[int, msgspec.Meta(ge=0, le=2**53)]
    site: int
    boot_id: int


INITIAL_BALLOT = Ballot(0, 0, 0)


class Holder(NamedTuple):
    """One run of a site's process. `boot_id` is drawn at every process start."""

    site: int
    boot_id: int


class Voter(NamedTuple):
    """A site for as long as its disk has provably lost no write. See `rejoin`."""

    site: int
    voter_id: int


class MemberList(NamedTuple):
    """The members of one manifest: the indexes below `site_count`, without `removed_sites`."""

    site_count: Annotated[int, msgspec.Meta(ge=0, le=2**16)]
    removed_sites: tuple[int, ...] = ()


Committee = tuple[Voter, ...]
# The sort key of witnessed records: the recovery generation, then the slot.
Position = tuple[int, int]
# The sort key of certified records: the generation, the configuration, then the slot.
Rank = tuple[int, Ballot, int]
# The step offset in seconds and the generation, which two copies of the authority can both start.
RecoveryId = tuple[int, int]


class Ancestor(Extensible, frozen=True):
    """The weights on which a visit trained while its site waited for the token."""

    step: int
    weights_hash: bytes
    # The age for which the rate was chosen, and the number of turns that came before the update
    # beyond those planned, as after a pass. The parent's step is at most `step` plus both.
    max_age: int
    overtaken_count: int = 0
    # The turns that the site passed while the visit ran.
    pass_count: int = 0
    # The visit trained on the weights' nearest multiples of this many grid steps.
    grid_multiple: int = 1


class Visit(Extensible, frozen=True):
    """The inputs needed to replay one update, and the measurements of its author."""

    data_position: int
    step_count: int
    planned_step_count: int
    train_s: float
    loss: float | None
    held_out_loss: float | None
    # None if the visit trained on the parent's weights.
    ancestor: Ancestor | None = None
    # The cryptographic hash of an early visit's diff, whose result may have a linear hash.
    diff_hash: bytes | None = None
    # The evidence for `training.depth_control`.
    overshoot: float = 0.0


class KeptElection(Extensible, frozen=True):
    """The kept records of `generation` have `election_id` from `slot` to the next election."""

    generation: int
    slot: int
    election_id: int


class RecoveryDetails(Extensible, frozen=True):
    """What a recovery record has kept of the generations before it."""

    # The step at which its weights were committed.
    source_step: int
    # The published versions that stay, oldest first. All others are abandoned.
    versions: tuple[Version, ...]
    # Why a saved update can be lost, or None if that is ruled out.
    loss: str | None
    # Ignored. Builds before release 0.5.0 listed abandoned elections in this position.
    reserved: tuple[tuple[int, ...], ...] = ()
    # The histories that this recovery, or an earlier one, chose after a fork. Oldest first.
    kept_elections: tuple[KeptElection, ...] = ()
    source_step_offset: int = 0
    # The generations from which the record descends, oldest first.
    earlier_recovery_ids: tuple[RecoveryId, ...] = ()
    # The newest generation that chose among conflicting recoveries. Below it, those that are not
    # in `earlier_recovery_ids` are abandoned.
    reconciled_generation: int = 0
    # The serial of the rollback or import order that this recovery dropped, or 0.
    dropped_order_serial: int = 0
    # The generation of the newest earlier recovery by a release before 0.5.0, or 0.
    legacy_generation: int = 0
    # Ended generations that absent acceptors could revive, each with a step beyond which it had
    # saved nothing when it ended. Oldest first.
    last_saved_steps: tuple[tuple[int, int], ...] = ()
    # The step offsets of the recoveries whose weights were newer than their walk state, each with
    # the number of updates that its data positions lack. Oldest first.
    uncounted_updates: tuple[tuple[int, int], ...] = ()


class Header(Extensible, frozen=True):
    """The fields that consensus depends on.

    A term is a run of slots that share `acceptors`. A record that sets `next_acceptors` closes
    its term. `ballot` is the ballot in which the record was created.
    """

    generation: int
    slot: int
    epoch: int
    step: int
    kind: Kind
    parent_hash: bytes
    author: int
    term: int
    ballot: Ballot
    acceptors: Committee
    next_acceptors: Committee | None
    next_holder: Holder | None
    weights_hash: bytes
    walk_state_hash: bytes
    manifest_serial: int
    # The slot of the newest record that a candidate created, and a digest of its ancestry.
    election_slot: int = 0
    election_id: int = 0
    # The same for the elections before that one, newest first.
    earlier_elections: tuple[tuple[int, int], ...] = ()
    # Ignored. Release 0.5.0 counted the removed sites in this position.
    removed_site_count: int | None = None
    # The ballot in which the members last replaced a committee.
    configuration: Ballot = INITIAL_BALLOT
    # The lists in which `quorums` counts, oldest first. Empty in genesis, and before release 0.6.0.
    memberships: tuple[MemberList, ...] = ()
    # The published step that a replaced committee may still have confirmed under its read lease.
    leased_step: int | None = None
    # The newest of the lists that the last replacement took over from its parent.
    inherited_list: MemberList | None = None
    # Whether the record is founding although it is not genesis. A child does not inherit this.
    is_refounding: bool = False
    # The level of the children. A record that raises it closes its term. See `levels`.
    protocol_level: int = 1

    def get_identity(self) -> Hashable:
        return Header


class Payload(Extensible, frozen=True):
    """What a record says about training and publication. A child inherits these fields."""

    diff_size: int
    walk_time_ms: int
    staged: Version
    published: Version
    visit: Visit | None
    # Serial of the newest rollback order that has been applied.
    rollback_serial: int = 0
    # Running estimates over recent visits.
    typical_visit_ms: int = 0
    recent_loss: float | None = None
    # Slot of the record that closed the previous term.
    term_start_slot: int = 0
    # Links between the author and the next holder.
    hop_count: int = 0
    review: Review = Review()
    # A running estimate of the time from one update to the next.
    typical_interval_ms: int = 0
    # The cryptographic and the linear hash of a version that release 0.5.0 staged under lookahead,
    # until the next update.
    version_hashes: tuple[bytes, bytes] | None = None
    # Ignored. Release 0.5.0 summed the ages beyond the lookahead depth in this position.
    excess_age: int = 0
    # Set in a recovery record since release 0.5.0. Like `visit`, it is not inherited.
    recovery: RecoveryDetails | None = None
    # The generation of the recovery that set the step offset, or of one before release 0.5.0.
    lossy_generation: int = 0
    # The newest batch of privacy reservations. See `reservation_table`.
    reservation_batch_id: int = 0
    # The site outside the committee that keeps the log too, and is the next acceptor.
    learner: int | None = None
    # The `walk_time_ms` of the record that closed the previous term.
    term_start_ms: int = 0
    # The state of `training.depth_control`.
    mean_overshoot: float = 0.0
    depth_level: float = 0.0

    def get_identity(self) -> Hashable:
        return Payload


class _DerivedFields(msgspec.Struct, frozen=True):
    """What follows from a record's fields. Every poll reads these, so decoding computes them."""

    format_version: int
    hash: bytes
    step_offset: int
    run: RunStart
    total_update_count: int
    # The updates since the start of the run, which its schedules follow.
    update_count: int
    position: Position
    rank: Rank
    closes_term: bool
    child_term: int
    child_ballot: Ballot
    child_acceptors: Committee
    child_acceptor_sites: frozenset[int]


if TYPE_CHECKING:

    class _RecordAttributes(_DerivedFields, Payload, Header, frozen=True):  # type: ignore[misc]
        pass

else:
    _RecordAttributes = msgspec.Struct


class Record(_RecordAttributes, frozen=True, array_like=True, dict=True):  # type: ignore[misc]
    """The value of one slot. Create one with `create_record` or `replace_fields`.

    `data` encodes the format version, the header and the payload. Their fields, and those of
    `_DerivedFields`, are attributes of the record.
    """

    data: bytes  # type: ignore[misc]

    if TYPE_CHECKING:

        def __init__(self, data: bytes) -> None: ...

    def __post_init__(self) -> None:
        self.__dict__.update(_decode_attributes(self.data))

    def __repr__(self) -> str:
        return f"<Record {self.kind.value} {self.generation}/{self.slot} {self.hash[:4].hex()}>"

    def get_fields(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in _FIELD_NAMES}

    def replace_fields(self, **changes: Any) -> "Record":
        """Return a record of the current format that has `changes` and keeps unknown fields."""
        unknown_fields = {}
        if self.format_version > 1:
            parts = _PARTS_DECODER.decode(self.data)
            if msgspec.msgpack.encode(parts) != self.data:
                unknown_fields = dict(find_unknown_fields(parts, msgspec.msgpack.decode(self.data)))
            else:
                # The token waits for this, and most records have no unknown field.
                header = replace(parts[1], **_pop_header_fields(changes))
                return _encode_record(header, replace(parts[2], **changes), {})
        fields = self.get_fields() | changes
        return _encode_record(
            Header(**_pop_header_fields(fields)), Payload(**fields), unknown_fields
        )

    def create_version(self, walk_time_ms: int) -> Version:
        return Version(
            self.step, self.weights_hash, walk_time_ms, step_offset=self.step_offset, run=self.run
        )

    @property
    def is_replacement(self) -> bool:
        """Whether the members replaced a committee with this record. Only its author signs it."""
        return self.ballot == self.configuration != INITIAL_BALLOT

    @property
    def is_founding(self) -> bool:
        """Whether too few members may have state for a round, so the committee admits them."""
        return self.is_refounding or self.kind is Kind.GENESIS

    @property
    def precedes_witnessing(self) -> bool:
        """Whether children of this record may have been saved by the acceptors' votes alone."""
        return not (self.memberships or self.is_founding)

    @property
    def required_vote_count(self) -> int:
        """The size of a certificate. Format 1 had quorums of which any two share three votes."""
        count = len(self.acceptors)
        return min(count, (count + 4) // 2) if self.format_version == 1 else get_quorum_size(count)

    @property
    def has_walk_started(self) -> bool:
        """Whether this record or an ancestor names a holder."""
        return self.walk_state_hash != _EMPTY_HASH


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """A record with the encoded walk state that its `walk_state_hash` names."""

    record: Record
    walk_state: bytes


class Signature(NamedTuple):
    """In a resumption, `voter_id` is not the committee's. It is 0 in votes from before 0.4.0."""

    site: int
    value: bytes
    voter_id: int = 0


class Certificate(msgspec.Struct, frozen=True, array_like=True):
    """A quorum of votes for one record in one ballot. It commits the record and its ancestors.

    The certificate of a genesis or recovery record has no votes: the manifest signs the record.
    """

    ballot: Ballot
    votes: tuple[Signature, ...]


class LedgerRow(msgspec.Struct, frozen=True, array_like=True):
    """A committed record. `certificate` is None if a descendant's certificate committed it."""

    record: Record
    certificate: Certificate | None

    @property
    def signed_certificate(self) -> Certificate | None:
        """`certificate`, unless it is that of a recovery record, which has no votes."""
        return None if self.record.kind is Kind.RECOVER else self.certificate


def compute_hash(data: bytes) -> bytes:
    return blake3(data).digest()


_EMPTY_HASH = compute_hash(b"")
_HEADER_FIELD_NAMES = frozenset(Header.__struct_fields__)
_FIELD_NAMES = Header.__struct_fields__ + Payload.__struct_fields__
_PARTS_DECODER = msgspec.msgpack.Decoder(tuple[int, Header, Payload])


class _HeaderStart(msgspec.Struct, array_like=True):
    generation: int
    slot: int
    epoch: int
    step: int
    kind: Kind
    parent_hash: bytes


class _RecordStart(msgspec.Struct, array_like=True):
    format_version: int
    header: _HeaderStart


_START_DECODER = msgspec.msgpack.Decoder(_RecordStart)


def read_parent_hash(data: bytes) -> bytes:
    """Decode only this field of a record's `data`. Format 1 raises msgspec.ValidationError."""
    return _START_DECODER.decode(data).header.parent_hash


def create_record(**fields: Any) -> Record:
    """Return the record with `fields`, which are those of `Header` and `Payload`."""
    return _encode_record(Header(**_pop_header_fields(fields)), Payload(**fields), {})


def _pop_header_fields(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: fields.pop(name) for name in _HEADER_FIELD_NAMES.intersection(fields)}


def _encode_record(
    header: Header, payload: Payload, unknown_fields: Mapping[Hashable, list[Any]]
) -> Record:
    parts = RECORD_FORMAT_VERSION, header, payload
    extended = append_unknown_fields(parts, unknown_fields) if unknown_fields else parts
    return Record(msgspec.msgpack.encode(extended))


@lru_cache(DECODED_RECORD_CACHE_SIZE)
def _decode_attributes(data: bytes) -> dict[str, Any]:
    if data.startswith(record_format_1.PREFIX):
        parts = msgspec.convert(record_format_1.split_record(data), tuple[int, Header, Payload])
    else:
        parts = _PARTS_DECODER.decode(data)
    format_version, header, payload = parts
    if format_version > RECORD_FORMAT_VERSION:
        raise msgspec.ValidationError(
            f"record format {format_version} is above {RECORD_FORMAT_VERSION}; "
            "upgrade parallax-walk"
        )
    derived = _derive_fields(format_version, compute_hash(data), header, payload)
    return {**asdict(header), **asdict(payload), **asdict(derived)}


def _derive_fields(
    format_version: int, record_hash: bytes, header: Header, payload: Payload
) -> _DerivedFields:
    published, closes_term = payload.published, header.next_acceptors is not None
    total_update_count = get_update_count(header.step, published.step_offset)
    acceptors = header.acceptors if header.next_acceptors is None else header.next_acceptors
    return _DerivedFields(
        format_version=format_version,
        hash=record_hash,
        step_offset=published.step_offset,
        run=published.run,
        total_update_count=total_update_count,
        update_count=total_update_count - published.run.update_offset,
        position=(header.generation, header.slot),
        rank=(header.generation, header.configuration, header.slot),
        closes_term=closes_term,
        child_term=header.term + closes_term,
        child_ballot=INITIAL_BALLOT if closes_term else header.ballot,
        child_acceptors=acceptors,
        child_acceptor_sites=frozenset([voter.site for voter in acceptors]),
    )


def get_quorum_size(acceptor_count: int) -> int:
    """Return a majority, and enough that one voter remembers after any three restores."""
    return max(acceptor_count // 2 + 1, min(acceptor_count, 4))


def encode_vote(record_hash: bytes, ballot: Ballot) -> bytes:
    """Return the bytes that an acceptor signs."""
    return msgspec.msgpack.encode(("parallax-walk vote", record_hash, ballot))


def create_genesis_record(nonce: bytes, weights_hash: bytes, acceptors: Committee) -> Record:
    """Return slot 0. Its walk state is empty, and its acceptors elect the first holder."""
    version = Version(0, weights_hash, 0)
    return create_record(
        generation=0,
        slot=0,
        epoch=0,
        step=0,
        kind=Kind.GENESIS,
        parent_hash=nonce,
        author=acceptors[0].site,
        term=0,
        ballot=INITIAL_BALLOT,
        acceptors=(),
        next_acceptors=acceptors,
        next_holder=None,
        weights_hash=weights_hash,
        diff_size=0,
        walk_state_hash=_EMPTY_HASH,
        manifest_serial=0,
        walk_time_ms=0,
        staged=version,
        published=version,
        visit=None,
    )

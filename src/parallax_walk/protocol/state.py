"""A site's protocol state. It is immutable, and only `machine.apply_input` derives a new one."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, TermId
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork, is_on_line
from parallax_walk.protocol.leases import Lease
from parallax_walk.protocol.messages import (
    ConfirmationRequest,
    ReadIndexReply,
    ReplacementReply,
    ReplacementRequest,
    SurveyReply,
)
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Committee,
    Entry,
    Holder,
    Position,
    Rank,
    Record,
    Signature,
    Voter,
)
from parallax_walk.protocol.rejoin import Identity


class PendingSave(NamedTuple):
    """An update that this process received with the token, and has not acknowledged."""

    entry: Entry
    is_committed: bool
    # The slot of the first round that showed enough keepers of weights with this update.
    kept_slot: int | None = None
    # The process learned of the update only after an election had replaced its token.
    is_missed: bool = False


class Backup(NamedTuple):
    """The disks of `holders` have a diff from `base_hash`, or else together all of its weights."""

    base_hash: bytes | None
    holders: frozenset[Holder]


class Candidacy(msgspec.Struct, frozen=True):
    """A ballot of the open term in which this process has not proposed yet."""

    ballot: Ballot
    # Empty except in a resumption.
    participants: Committee
    promises: Mapping[Voter, AcceptorState] = {}


class WitnessState(msgspec.Struct, frozen=True, array_like=True):
    """A member's durable state. Each chain has one entry."""

    # The newest record that a witness quorum is known to have stored. The anchor extends it.
    witnessed: Chain
    # The newest certificate that may be witnessed because of this member. At least `witnessed`.
    acknowledged: Chain
    # The member acknowledges no certificate of a lower configuration of this generation.
    promised: Ballot = INITIAL_BALLOT


class WitnessRound(NamedTuple):
    committed: Chain
    sites: frozenset[int] = frozenset()


class PendingConfirmation(NamedTuple):
    """Only a round with a higher id than `last_call_id` began after `request`."""

    request: ConfirmationRequest
    last_call_id: int


class Replacement(NamedTuple):
    """A candidate's newest call, and its replies so far."""

    request: ReplacementRequest
    reply: ReplacementReply
    # In the last phase, the members whose promises had arrived before it. No others count.
    promisers: frozenset[int] | None = None
    # In the last phase, the members whose promises had ended their rounds before it.
    round_ending_sites: frozenset[int] = frozenset()


class Survey(NamedTuple):
    """The replies by site. Their certificates have been learned, unless there is a fork."""

    min_generation: int
    replies: Mapping[int, SurveyReply]
    # By site, the anchor of a reply that was refused because its ancestry is hidden.
    unverified_anchors: Mapping[int, Record] = {}


class ReplicaState(msgspec.Struct, frozen=True):
    holder: Holder

    # These five are stored.
    acceptor: AcceptorState
    witness: WitnessState
    identity: Identity
    # The newest proposal of this site. A recovery may resume from it.
    authored: Proposal | None
    fork: Fork | None

    # The anchor of `acceptor`, with its certificate.
    committed: Chain
    # The highest-ranking proposal seen, rebased to `committed`. Known records fill its gaps.
    latest: Proposal
    # Every known record that descends from the anchor, by hash.
    uncommitted: Mapping[bytes, Entry]
    # The generation of the manifest. It fences all earlier ones.
    min_generation: int

    # Starting
    # That of the anchor on the disk when this process started.
    start_position: Position = (0, 0)
    is_caught_up: bool = False
    # The hash of an anchor that the ledger of a site ahead neither extended nor contradicted.
    unconfirmed_hash: bytes | None = None
    # No record of the anchor's configuration beyond this rank was certified before this start.
    rejoin_rank: Rank | None = None
    # From the newest round that began after a request of this process. None before the first.
    lease: Lease | None = None
    # Whether there was such a round, and `witness.witnessed` has all that preceded this start.
    has_rejoined: bool = False

    # As a member: the certificates that it acknowledged, and does not know to be witnessed.
    unwitnessed: tuple[Chain, ...] = ()
    # The certificates before `committed`. A member that missed a round learns its result for these.
    recent_certificates: tuple[Chain, ...] = ()

    # As a coordinator: its open rounds by call id, and the requests that await one by site.
    last_call_id: int = 0
    rounds: Mapping[int, WitnessRound] = {}
    confirmations: Mapping[int, PendingConfirmation] = {}
    # The reported backups by step and hash of the weights, oldest first. Not all of them count.
    backups: Mapping[tuple[int, bytes], tuple[Backup, ...]] = {}

    # As an acceptor: the ballot in which it votes although the committee lacks its voter id.
    resumption: tuple[TermId, Ballot] | None = None

    # As a holder: the records whose token it has taken, and the one whose token it still has.
    taken_tokens: Mapping[bytes, Rank] = {}
    held_token: bytes | None = None

    # As a receiver: the verified votes by record hash and ballot, and the saves by record hash.
    tallies: Mapping[tuple[bytes, Ballot], tuple[Signature, ...]] = {}
    pending_saves: Mapping[bytes, PendingSave] = {}
    # The last step for which a round showed enough keepers, while this process had a pending save.
    kept_step: int = 0
    # The highest ranks among the updates that this process has acknowledged, in ascending order.
    saved_ranks: tuple[Rank, ...] = ()

    # As a candidate: the newest ballot that it created, and the newest that displaced one.
    own_ballot: Ballot = INITIAL_BALLOT
    rejecting_ballot: Ballot = INITIAL_BALLOT
    candidacy: Candidacy | None = None
    replacement: Replacement | None = None
    surveys: Mapping[int, Survey] = {}

    # As a reader: the newest round, or 0 if no read is open, and each acceptor's newest reply.
    read_round_id: int = 0
    read_replies: Mapping[Voter, ReadIndexReply] = {}

    @property
    def anchor(self) -> Record:
        return self.committed.anchor

    @property
    def witnessed(self) -> Record:
        return self.witness.witnessed.anchor

    @property
    def promised_configuration(self) -> Ballot:
        return max(self.witness.promised, self.anchor.configuration)

    @property
    def awaits_replacement(self) -> bool:
        """Whether this member has promised a configuration whose record it does not have."""
        return self.witness.promised > self.committed.anchor.configuration

    @property
    def needs_rejoin(self) -> bool:
        return self.identity.has_lost_state or not self.has_rejoined

    @property
    def voter(self) -> Voter:
        return Voter(self.holder.site, self.identity.voter_id)

    @property
    def is_acceptor(self) -> bool:
        """Whether the committee names `voter`."""
        return (self.holder.site, self.identity.voter_id) in self.committed.anchor.child_acceptors

    @property
    def is_acceptor_site(self) -> bool:
        """Whether the committee names this site, under its current voter id or an earlier one."""
        return self.holder.site in self.committed.anchor.child_acceptor_sites

    @property
    def is_stale(self) -> bool:
        """Whether the site cannot catch up, because no ledger row has confirmed its anchor."""
        return not self.is_caught_up and self.unconfirmed_hash == self.anchor.hash

    @property
    def is_fenced(self) -> bool:
        """Whether the site must neither vote, nor propose, nor confirm a read."""
        return self.fork is not None or self.committed.anchor.generation < self.min_generation


def create_state(
    holder: Holder,
    acceptor: AcceptorState,
    witness: WitnessState,
    identity: Identity,
    authored: Proposal | None = None,
    fork: Fork | None = None,
    min_generation: int = 0,
) -> ReplicaState:
    """Return the state of a process that starts with these stored values."""
    accepted, committed = acceptor.accepted, acceptor.chain.get_prefix(1)
    state = ReplicaState(
        holder, acceptor, witness, identity, authored, fork, committed, accepted, {}, min_generation
    )
    state = observe_proposal(replace(state, start_position=committed.anchor.position), accepted)
    return state if authored is None else observe_proposal(state, authored)


def observe_proposal(state: ReplicaState, proposal: Proposal) -> ReplicaState:
    """Remember the records of `proposal`, whose anchor must not be newer than that of `state`."""
    rebased = proposal.rebase(state.committed)
    if rebased is None or rebased.chain.anchor.hash != state.anchor.hash:
        return state
    entries = {entry.record.hash: entry for entry in rebased.chain.entries[1:]}
    uncommitted = {**state.uncommitted, **entries}
    latest = rebased if rebased.rank > state.latest.rank else state.latest
    if (chain := latest.chain).has_gap:
        tail = chain.tail
        by_slot = {e.record.slot: e for e in uncommitted.values() if is_on_line(e.record, tail)}
        by_slot |= {entry.record.slot: entry for entry in chain.entries}
        if len(by_slot) > len(chain.entries):
            filled = tuple(by_slot[slot] for slot in sorted(by_slot))
            latest = Proposal(latest.ballot, Chain(chain.certificate, filled))
    return replace(state, latest=latest, uncommitted=uncommitted)


def is_active(state: ReplicaState, environment: Environment) -> bool:
    """Return whether this site takes part in the walk. A minority waits for the others."""
    return (
        state.is_caught_up
        and not state.is_fenced
        and not state.awaits_replacement
        and environment.is_connected
    )


def get_remaining_lease_s(state: ReplicaState, environment: Environment) -> float:
    return state.lease.get_remaining_s(state.anchor, environment.time) if state.lease else 0.0

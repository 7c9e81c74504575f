"""A site's protocol state. It is immutable, and only `machine.apply_input` derives a new one."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal, TermId
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.messages import ReadIndexReply, SurveyReply
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Entry,
    Holder,
    Position,
    Record,
    Signature,
    Voter,
)
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.resumption import ResumptionPlan


class PendingSave(NamedTuple):
    """An update that this process received with the token, and has not acknowledged."""

    entry: Entry
    is_committed: bool


class Candidacy(msgspec.Struct, frozen=True):
    """A ballot of the open term in which this process has not proposed yet."""

    ballot: Ballot
    # None except in a resumption.
    plan: ResumptionPlan | None
    promises: Mapping[Voter, AcceptorState] = {}


class Survey(NamedTuple):
    """The replies by site. Their certificates have been learned, unless there is a fork."""

    min_generation: int
    replies: Mapping[int, SurveyReply]
    # By site, the anchor of a reply that was refused because its ancestry is hidden.
    unverified_anchors: Mapping[int, Record] = {}


class ReplicaState(msgspec.Struct, frozen=True):
    holder: Holder

    # These four are stored.
    acceptor: AcceptorState
    identity: Identity
    # The newest proposal of this site. After a blackout it shows where the token went.
    authored: Proposal | None
    fork: Fork | None

    # The anchor of `acceptor`, with its certificate.
    committed: Chain
    # The highest-ranking proposal seen, rebased to `committed`.
    latest: Proposal
    # Every known record that descends from the anchor, by hash, parents first.
    uncommitted: Mapping[bytes, Entry]
    # The generation of the manifest. It fences all earlier ones.
    min_generation: int

    # Starting
    is_caught_up: bool = False
    # The hash of an anchor that the ledger of a site ahead neither extended nor contradicted.
    unconfirmed_hash: bytes | None = None
    # Whether a quorum of continuous acceptors has confirmed a read of this process.
    has_rejoined: bool = False

    # As an acceptor: the ballot in which it votes although the committee lacks its voter id.
    resumption: tuple[TermId, Ballot] | None = None

    # As a holder: the records whose token it has taken, and the one whose token it still has.
    taken_tokens: Mapping[bytes, Position] = {}
    held_token: bytes | None = None

    # As a receiver: the verified votes by record hash and ballot, and the saves by record hash.
    tallies: Mapping[tuple[bytes, Ballot], tuple[Signature, ...]] = {}
    pending_saves: Mapping[bytes, PendingSave] = {}

    # As a candidate: the newest ballot that it created, and the newest that displaced one.
    own_ballot: Ballot = INITIAL_BALLOT
    rejecting_ballot: Ballot = INITIAL_BALLOT
    candidacy: Candidacy | None = None
    surveys: Mapping[int, Survey] = {}

    # As a reader: the newest round, or 0 if no read is open, and each acceptor's newest reply.
    read_round_id: int = 0
    read_replies: Mapping[Voter, ReadIndexReply] = {}

    @property
    def anchor(self) -> Record:
        return self.committed.entries[0].record

    @property
    def voter(self) -> Voter:
        return Voter(self.holder.site, self.identity.voter_id)

    @property
    def is_acceptor_site(self) -> bool:
        """Whether the committee names this site, under its current voter id or an earlier one."""
        return any(voter.site == self.holder.site for voter in self.anchor.child_acceptors)

    @property
    def is_stale(self) -> bool:
        """Whether the site cannot catch up, because no ledger row has confirmed its anchor."""
        return not self.is_caught_up and self.unconfirmed_hash == self.anchor.hash

    @property
    def is_fenced(self) -> bool:
        """Whether the site must neither vote, nor propose, nor confirm a read."""
        return self.fork is not None or self.anchor.generation < self.min_generation


def create_state(
    holder: Holder,
    acceptor: AcceptorState,
    identity: Identity,
    authored: Proposal | None = None,
    fork: Fork | None = None,
    min_generation: int = 0,
) -> ReplicaState:
    """Return the state of a process that starts with these stored values."""
    accepted, committed = acceptor.accepted, acceptor.chain.get_prefix(1)
    state = ReplicaState(
        holder, acceptor, identity, authored, fork, committed, accepted, {}, min_generation
    )
    state = observe_proposal(state, accepted)
    return state if authored is None else observe_proposal(state, authored)


def observe_proposal(state: ReplicaState, proposal: Proposal) -> ReplicaState:
    """Remember the records of `proposal`, whose anchor must not be newer than that of `state`."""
    rebased = proposal.rebase(state.committed)
    if rebased is None or rebased.chain.anchor.hash != state.anchor.hash:
        return state
    entries = {entry.record.hash: entry for entry in rebased.chain.entries[1:]}
    latest = rebased if rebased.rank > state.latest.rank else state.latest
    return replace(state, latest=latest, uncommitted={**state.uncommitted, **entries})


def is_active(state: ReplicaState, environment: Environment) -> bool:
    """Return whether this site takes part in the walk. A minority waits for the others."""
    return (
        state.is_caught_up
        and not state.is_fenced
        and environment.is_connected
        and not (environment.has_lapsed_lease and state.is_acceptor_site)
    )

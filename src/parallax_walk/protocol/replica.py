"""A site's protocol state, and the inputs that tell it what was committed or proposed.

The state is immutable. Every input returns a `Ready`, which holds the next state, so no caller
can act on an input without also storing what it changed.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState, learn_commit
from parallax_walk.protocol.chain import Chain, Proposal, TermId, get_term_id
from parallax_walk.protocol.forks import Fork, is_conflict
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Entry,
    Holder,
    Kind,
    LedgerRow,
    Position,
    Record,
    Voter,
)
from parallax_walk.protocol.rejoin import Identity, has_forgotten_vote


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
    min_generation: int = 0
    # The ballot in which this process votes although the committee does not name its voter id.
    resumption: tuple[TermId, Ballot] | None = None
    # The records whose token this process has taken, and the one whose token it still has.
    taken_tokens: Mapping[bytes, Position] = {}
    held_token: bytes | None = None
    # The newest ballot that this process has created, and whether it may still propose in it.
    own_ballot: Ballot = INITIAL_BALLOT
    is_ballot_unused: bool = False

    @property
    def anchor(self) -> Record:
        return self.committed.entries[0].record

    @property
    def voter(self) -> Voter:
        return Voter(self.holder.site, self.identity.voter_id)

    @property
    def is_fenced(self) -> bool:
        """Whether the site must neither vote, nor propose, nor confirm a read."""
        return self.fork is not None or self.anchor.generation < self.min_generation


class SendVotes(NamedTuple):
    destination: int
    ballot: Ballot
    # Newest record first.
    record_hashes: tuple[bytes, ...]


class SendPromise(NamedTuple):
    destination: int
    voter_id: int
    acceptor: AcceptorState


class AcknowledgeSave(NamedTuple):
    record: Record
    walk_round: int


Output = SendVotes | SendPromise | AcknowledgeSave


class Ready(NamedTuple):
    """The result of an input. `outputs` may leave only once `state` and `rows` are on disk."""

    state: ReplicaState
    rows: tuple[LedgerRow, ...] = ()
    outputs: tuple[Output, ...] = ()
    # The records that this input committed, oldest first.
    committed_records: tuple[Record, ...] = ()


def create_state(
    holder: Holder,
    acceptor: AcceptorState,
    identity: Identity,
    authored: Proposal | None = None,
    fork: Fork | None = None,
) -> ReplicaState:
    """Return the state of a process that starts with these stored values."""
    accepted = acceptor.accepted
    committed = acceptor.chain.get_prefix(1)
    state = ReplicaState(holder, acceptor, identity, authored, fork, committed, accepted, {})
    state = observe_proposal(state, accepted).state
    return state if authored is None else observe_proposal(state, authored).state


def observe_proposal(state: ReplicaState, proposal: Proposal) -> Ready:
    """Remember the records of `proposal`, whose anchor must not be newer than that of `state`."""
    rebased = proposal.rebase(state.committed)
    if rebased is None or rebased.chain.anchor.hash != state.anchor.hash:
        return Ready(state)
    entries = {entry.record.hash: entry for entry in rebased.chain.entries[1:]}
    latest = rebased if rebased.rank > state.latest.rank else state.latest
    return Ready(replace(state, latest=latest, uncommitted={**state.uncommitted, **entries}))


def commit_chain(state: ReplicaState, committed: Chain) -> Ready:
    """Adopt `committed`, a single entry whose certificate has been verified."""
    anchor = committed.anchor
    anchor_row = LedgerRow(anchor, committed.certificate)
    if is_conflict(state.anchor, anchor):
        own_row = LedgerRow(state.anchor, state.committed.certificate)
        return record_fork(state, Fork(own_row, anchor_row))
    if anchor.position <= state.anchor.position:
        return Ready(state)
    records = _find_ancestors(state, anchor)
    # An audit needs the certificate of a record that closes a term. The ledger sync brings it.
    # A record that a recovery adopts may have no certificate on any site.
    is_recovery = anchor.kind is Kind.RECOVER
    rows = [LedgerRow(item, None) for item in records if is_recovery or not item.closes_term]
    state = _check_own_vote(state, committed)
    acceptor = learn_commit(state.acceptor, committed)
    accepted = acceptor.accepted
    latest = state.latest.rebase(committed)
    descendants: dict[bytes, Entry] = {}
    for record_hash, entry in state.uncommitted.items():
        if entry.record.parent_hash == anchor.hash or entry.record.parent_hash in descendants:
            descendants[record_hash] = entry
    state = replace(
        state,
        acceptor=acceptor,
        fork=state.fork if anchor.generation == state.anchor.generation else None,
        committed=committed,
        latest=latest if latest is not None and latest.rank >= accepted.rank else accepted,
        uncommitted=descendants,
    )
    return Ready(state, (*rows, anchor_row), committed_records=(*records, anchor))


def record_fork(state: ReplicaState, fork: Fork) -> Ready:
    """Stop for the rest of the generation, if `fork` shows two histories of it."""
    own, other = fork.own_row.record, fork.other_row.record
    if state.fork or own.generation != state.anchor.generation or not is_conflict(own, other):
        return Ready(state)
    return Ready(replace(state, fork=fork))


def fence_generations(state: ReplicaState, min_generation: int) -> Ready:
    return Ready(replace(state, min_generation=max(state.min_generation, min_generation)))


def finish_rejoin(state: ReplicaState) -> Ready:
    """Record that a quorum of continuous acceptors confirmed the anchor after this start."""
    if not state.identity.has_lost_state:
        return Ready(state)
    return Ready(replace(state, identity=replace(state.identity, has_lost_state=False)))


def _check_own_vote(state: ReplicaState, committed: Chain) -> ReplicaState:
    """Give up the voter ids of a disk that lacks a vote which `committed` shows."""
    site, identity = state.holder.site, state.identity
    if not has_forgotten_vote(site, state.acceptor.accepted_position, committed):
        return state
    named_ids = {voter.voter_id for voter in committed.anchor.acceptors if voter.site == site}
    if named_ids.isdisjoint((identity.voter_id, *identity.former_ids)):
        return state
    voter_id = state.holder.boot_id if identity.voter_id in named_ids else identity.voter_id
    return replace(state, identity=Identity(voter_id, (), has_lost_state=True))


def _find_ancestors(state: ReplicaState, anchor: Record) -> list[Record]:
    """Return the known uncommitted ancestors of `anchor`, oldest first."""
    ancestor_hashes = {anchor.parent_hash}
    records = []
    candidates = sorted(state.uncommitted.values(), key=lambda entry: -entry.record.slot)
    # Competing records that close a term each have children in the next initial ballot. All
    # candidates descend from the old anchor, so they share a line only if that opened the term.
    is_term_known = get_term_id(state.anchor) == (anchor.generation, anchor.term)
    is_single_line = is_term_known or anchor.ballot != INITIAL_BALLOT
    line = (anchor.generation, anchor.term, anchor.ballot) if is_single_line else None
    for entry in candidates:
        record = entry.record
        # The records of one ballot form a single line, so gaps within it do not matter.
        is_on_line = (record.generation, record.term, record.ballot) == line
        if record.hash in ancestor_hashes or (is_on_line and record.slot < anchor.slot):
            ancestor_hashes.add(record.parent_hash)
            records.append(record)
    return records[::-1]

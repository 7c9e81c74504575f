"""The token: the right of one process to create one child of one record.

A record names its next holder by boot id, and that process takes the token once. The records of
a ballot therefore form a single line.
"""

from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Entry, Kind, Record, compute_hash
from parallax_walk.protocol.state import PendingSave, ReplicaState, observe_proposal

# A site that has missed more elections compares ledgers before it adopts a certificate.
MAX_EARLIER_ELECTION_COUNT = 8
# With lookahead the token runs this far ahead of its certificate: a second at the highest rate.
MAX_UNCOMMITTED_COUNT = 128


def has_token(state: ReplicaState) -> bool:
    """Return whether this process may create the child of the latest proposal's tail."""
    return state.held_token == state.latest.chain.tail.hash


def can_take_token(state: ReplicaState) -> bool:
    """Return whether the latest proposal names this process, which has never taken its token."""
    tail = state.latest.chain.tail
    return tail.next_holder == state.holder and tail.hash not in state.taken_tokens


def take_token(ready: Ready, expects_save: bool) -> None:
    state = ready.state
    if not can_take_token(state):
        return
    entry, tail = state.latest.chain.entries[-1], state.latest.chain.tail
    # A record before the anchor can never be the tail again.
    taken = {key: item for key, item in state.taken_tokens.items() if item >= state.anchor.rank}
    ready.update_state(taken_tokens={**taken, tail.hash: tail.rank}, held_token=tail.hash)
    if expects_save and tail.kind is Kind.UPDATE:
        save = PendingSave(entry, is_committed=tail.hash == state.anchor.hash)
        ready.update_state(pending_saves={**state.pending_saves, tail.hash: save})


def propose_child(ready: Ready, child: Entry) -> None:
    """Spend the token on `child`."""
    state = ready.state
    if state.is_fenced or not has_token(state) or child.record.parent_hash != state.held_token:
        raise ValueError(f"this process has no token for slot {child.record.slot}")
    ready.update_state(held_token=None)
    send_proposal(ready, Proposal(state.latest.ballot, state.latest.chain.append_entry(child)))


def send_proposal(ready: Ready, proposal: Proposal) -> None:
    ready.state = observe_proposal(replace(ready.state, authored=proposal), proposal)
    ready.proposal = proposal


def create_child(
    parent: Record, kind: Kind, author: int, walk_state: bytes, **changes: Any
) -> Entry:
    """Return the entry after `parent`. Fields not in `changes` follow from the parent."""
    fields: dict[str, Any] = {
        "slot": parent.slot + 1,
        "epoch": parent.epoch + (kind in (Kind.REGENERATE, Kind.RECOVER)),
        "step": parent.step + (kind in (Kind.UPDATE, Kind.ROLLBACK)),
        "kind": kind,
        "parent_hash": parent.hash,
        "author": author,
        "term": parent.child_term,
        "ballot": parent.child_ballot,
        "acceptors": parent.child_acceptors,
        "next_acceptors": None,
        "term_start_slot": parent.slot if parent.closes_term else parent.term_start_slot,
        "term_start_ms": parent.walk_time_ms if parent.closes_term else parent.term_start_ms,
        "hop_count": 0,
        "walk_state_hash": compute_hash(walk_state),
        "visit": None,
        "recovery": None,
        "is_refounding": False,
    } | changes
    if fields.get("learner", parent.learner) in dict(fields["next_acceptors"] or ()):
        fields["learner"] = None
    if fields["ballot"] != parent.child_ballot:
        digest = compute_hash(parent.hash + msgspec.msgpack.encode(fields["ballot"]))
        fields |= {"election_slot": parent.slot + 1, "election_id": int.from_bytes(digest[:4])}
        elections = ((parent.election_slot, parent.election_id), *parent.earlier_elections)
        fields["earlier_elections"] = elections[:MAX_EARLIER_ELECTION_COUNT]
    return Entry(parent.replace_fields(**fields), walk_state)

"""The token: the right of one process to create one child of one record.

A record names its next holder by boot id, and that process takes the token once. The records of
a ballot therefore form a single line.
"""

from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.records import Entry, Kind, Record, compute_hash
from parallax_walk.protocol.replica import Ready, ReplicaState, observe_proposal


def has_token(state: ReplicaState) -> bool:
    """Return whether this process may create the child of the latest proposal's tail."""
    return state.held_token == state.latest.chain.tail.hash


def take_token(state: ReplicaState) -> Ready:
    """Take the token of the latest proposal, if it names this process and was never taken."""
    tail = state.latest.chain.tail
    if tail.next_holder != state.holder or tail.hash in state.taken_tokens:
        return Ready(state)
    # A record before the anchor can never be the tail again.
    taken = {key: item for key, item in state.taken_tokens.items() if item >= state.anchor.position}
    taken[tail.hash] = tail.position
    return Ready(replace(state, taken_tokens=taken, held_token=tail.hash))


def drop_token(state: ReplicaState) -> Ready:
    return Ready(replace(state, held_token=None))


def propose_child(state: ReplicaState, child: Entry) -> Ready:
    """Spend the token on `child`. The proposal to send is `authored` of the new state."""
    if state.is_fenced or not has_token(state) or child.record.parent_hash != state.held_token:
        raise ValueError(f"this process has no token for slot {child.record.slot}")
    proposal = Proposal(state.latest.ballot, state.latest.chain.append_entry(child))
    return observe_proposal(replace(state, held_token=None, authored=proposal), proposal)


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
        "hop_count": 0,
        "walk_state_hash": compute_hash(walk_state),
        "visit": None,
    } | changes
    if fields["ballot"] != parent.child_ballot:
        digest = compute_hash(parent.hash + msgspec.msgpack.encode(fields["ballot"]))
        fields |= {"election_slot": parent.slot + 1, "election_id": int.from_bytes(digest[:4])}
    return Entry(parent.replace_fields(**fields), walk_state)

"""Builders for small chains with seven acceptors, sites 0 to 6."""

from parallax_walk.protocol.chain import Chain, create_root_chain
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.records import (
    Ballot,
    Certificate,
    Entry,
    Holder,
    Kind,
    Voter,
    compute_hash,
    create_genesis_record,
)

VOTERS = tuple(Voter(site, 100 + site) for site in range(7))
NEXT_VOTERS = (*VOTERS[1:], Voter(7, 107))
FIRST_BALLOT = Ballot(1, 0, 1)
SECOND_BALLOT = Ballot(2, 1, 1)


def append_record(chain, kind=Kind.UPDATE, **changes):
    parent = chain.tail
    author = parent.next_holder.site if parent.next_holder else 0
    if kind is Kind.UPDATE:
        changes.setdefault("weights_hash", compute_hash(parent.hash))
    changes.setdefault("next_holder", Holder((author + 1) % 7, 1))
    return chain.append_entry(create_child(parent, kind, author, b"", **changes))


def commit_entry(chain, index=-1):
    entry = chain.entries[index]
    return Chain(Certificate(entry.record.ballot, ()), (entry,))


def create_started_chain(update_count=0):
    """Return a chain whose anchor is slot 1, followed by `update_count` uncommitted updates."""
    root = create_root_chain(Entry(create_genesis_record(b"nonce", b"weights", VOTERS), b""))
    chain = commit_entry(append_record(root, Kind.MEMBERSHIP, ballot=FIRST_BALLOT))
    for _ in range(update_count):
        chain = append_record(chain)
    return chain

"""Creating the next record, and counting the votes for it."""

from typing import Any

from parallax_walk.protocol.records import (
    Ballot,
    Certificate,
    Entry,
    Kind,
    Record,
    Signature,
    compute_hash,
    get_quorum_size,
)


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
    }
    return Entry(parent.replace_fields(**(fields | changes)), walk_state)


class Tally:
    """The verified votes for one record."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self._votes: dict[Ballot, dict[int, Signature]] = {}

    def has_vote(self, ballot: Ballot, site: int) -> bool:
        return site in self._votes.get(ballot, ())

    def add_vote(self, ballot: Ballot, vote: Signature) -> Certificate | None:
        """Return the certificate once `ballot` has a quorum."""
        votes = self._votes.setdefault(ballot, {})
        votes[vote.site] = vote
        if len(votes) < get_quorum_size(len(self.record.acceptors)):
            return None
        return Certificate(ballot, tuple(votes.values()))

"""A committed record followed by uncommitted ones, and the proposals that carry them.

Within a term the protocol is Multi-Paxos over a hash chain. The right to extend the chain in a
ballot is the token: each record names the one process that may create its child, and that
process creates at most one child per record. The records of one ballot therefore form a single
line, and a vote for a record is also a vote for its ancestors.

A record that closes its term must be committed before any later record gets a vote. Records
created beyond it are speculative and belong to the initial ballot of the next term.
"""

from bisect import bisect_right
from collections.abc import Iterable
from typing import TYPE_CHECKING, ClassVar

import msgspec

from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Certificate, Entry, Record, Voter

# The generation, the configuration and the term.
TermId = tuple[int, Ballot, int]


class Chain(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """`certificate` commits `entries[0]`, the anchor. Each later entry is a descendant.

    A proposal may leave out entries. What an acceptor has accepted has no gap.
    """

    certificate: Certificate
    entries: tuple[Entry, ...]

    if TYPE_CHECKING:
        anchor: ClassVar[Record]
        tail: ClassVar[Record]
        uncommitted_count: ClassVar[int]
        has_gap: ClassVar[bool]

    def __post_init__(self) -> None:
        """Set the attributes above, which every poll reads. `check_chain` rejects an empty one."""
        if entries := self.entries:
            attributes = self.__dict__
            attributes["anchor"] = anchor = entries[0].record
            attributes["tail"] = tail = entries[-1].record
            attributes["uncommitted_count"] = uncommitted_count = tail.slot - anchor.slot
            attributes["has_gap"] = uncommitted_count >= len(entries)

    @property
    def closes_term(self) -> bool:
        """Whether the tail is uncommitted and closes its term."""
        return self.uncommitted_count > 0 and self.tail.closes_term

    def get_prefix(self, entry_count: int) -> "Chain":
        return Chain(self.certificate, self.entries[:entry_count])

    def get_linked_prefix(self) -> "Chain":
        """Return the entries before the first gap."""
        if not self.has_gap:
            return self
        entries, slot = self.entries, self.anchor.slot
        offsets = range(len(entries))
        return self.get_prefix(
            bisect_right(offsets, slot, key=lambda i: entries[i].record.slot - i)
        )

    def keep_slots(self, first_slot: int, last_slot: int) -> "Chain":
        """Keep the anchor, the tail and these slots, unless only all entries show the descent."""
        if len(self.entries) <= 2 or not is_on_line(self.anchor, self.tail):
            return self
        kept = (e for e in self.entries[1:-1] if first_slot <= e.record.slot <= last_slot)
        return Chain(self.certificate, (self.entries[0], *kept, self.entries[-1]))

    def append_entry(self, entry: Entry) -> "Chain":
        return Chain(self.certificate, (*self.entries, entry))

    def rebase(self, committed: "Chain") -> "Chain | None":
        """Re-anchor at `committed.anchor` if it is newer. Return None if it is not on the chain."""
        anchor = committed.anchor
        if anchor.rank <= self.anchor.rank:
            return self
        index = bisect_right(self.entries, anchor.slot, key=lambda entry: entry.record.slot)
        previous, later = self.entries[max(0, index - 1)].record, self.entries[index:]
        is_in_gap = previous.slot < anchor.slot and later and is_on_line(anchor, later[0].record)
        if previous.hash == anchor.hash or is_in_gap:
            return Chain(committed.certificate, (committed.entries[0], *later))
        return None

    def get_voters(self) -> set[Voter]:
        """Return the acceptors of every uncommitted entry and of the tail's child."""
        return {*self.anchor.child_acceptors, *self.tail.child_acceptors}

    def has_voter_site(self, site: int) -> bool:
        return site in self.anchor.child_acceptor_sites or site in self.tail.child_acceptor_sites


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    """A chain offered in `ballot` of the term that follows its anchor."""

    ballot: Ballot
    chain: Chain

    @property
    def rank(self) -> tuple[Ballot, int]:
        """The order of proposals that share an anchor."""
        return self.ballot, self.chain.tail.slot

    def rebase(self, committed: Chain) -> "Proposal | None":
        chain = self.chain.rebase(committed)
        if chain is None:
            return None
        if chain is self.chain:
            return self
        is_same_term = chain.anchor.child_term == self.chain.anchor.child_term
        return Proposal(self.ballot if is_same_term else INITIAL_BALLOT, chain)

    def is_votable(self, record: Record) -> bool:
        """Return whether an acceptor may accept the chain up to `record`, one of its entries.

        A candidate appends a regenerate record to the chain that it adopts. Accepting less than
        that in the new ballot could replace a longer chain that is already committed. The
        exception is an adopted chain that closes the term, to which nothing can be appended.
        """
        return record.term == self.chain.anchor.child_term and (
            record.ballot == self.ballot or record.closes_term
        )


def create_root_chain(entry: Entry) -> Chain:
    """Return the chain of a genesis or recovery entry, which the manifest commits."""
    return Chain(Certificate(INITIAL_BALLOT, ()), (entry,))


def get_term_id(anchor: Record) -> TermId:
    """Return the term that is open once `anchor` is committed."""
    return anchor.generation, anchor.configuration, anchor.child_term


def select_newest(chains: Iterable[Chain]) -> Chain:
    """Return the first of `chains` whose anchor has the highest rank."""
    return max(chains, key=lambda chain: chain.anchor.rank)

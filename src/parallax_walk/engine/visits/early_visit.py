"""A visit that trains on an ancestor of the token, and the tests of that ancestry."""

from dataclasses import dataclass, field

from parallax_walk.engine.visits.early_update import EarlyUpdate
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record


@dataclass(slots=True)
class EarlyVisit:
    ancestor: Record
    max_age: int
    manifest_serial: int
    data_position: int
    started_at: float
    is_ancestor_committed: bool = False
    was_proposed: bool = False
    result: EarlyUpdate | ParallaxError | None = None
    # The first known descendant of the ancestor after each election.
    descendants: list[Record] = field(default_factory=list)

    def observe_chain(self, chain: Chain) -> None:
        """Follow the ancestor's descendants through the elections in `chain`."""
        if self.is_ancestor_committed:
            return
        self.is_ancestor_committed = self._is_descendant(chain.anchor)
        is_after_descendant = False
        for entry in chain.entries:
            if self._is_descendant(entry.record):
                is_after_descendant = True
            elif is_after_descendant:
                self.descendants.append(entry.record)

    def is_discarded(self, tail: Record) -> bool:
        """Return False only if the weights of `tail` result from updates to the ancestor's."""
        ancestor = self.ancestor
        return (
            ancestor.generation != tail.generation
            or ancestor.rollback_serial != tail.rollback_serial
            # A replacement of the committee can abandon a certified record.
            or (ancestor.configuration != tail.configuration and not is_ancestor(ancestor, tail))
            or not (self.is_ancestor_committed or self._is_descendant(tail))
        )

    def is_too_old(self, tail: Record, overtaken_count: int) -> bool:
        return tail.step - self.ancestor.step > self.max_age + overtaken_count

    def _is_descendant(self, record: Record) -> bool:
        return any(is_in_same_line(item, record) for item in (self.ancestor, *self.descendants))


def is_in_same_line(ancestor: Record, record: Record) -> bool:
    """Return True if `record` descends from `ancestor` with no election between them.

    Each token has one child, so the records that follow one election form a single line.
    """
    return (
        ancestor.slot <= record.slot
        and ancestor.generation == record.generation
        and ancestor.election_slot == record.election_slot
        and ancestor.election_id == record.election_id
    )

"""Labels, which give weights a position in the walk, and a site's inventory of them."""

from collections.abc import Collection, Iterable
from enum import IntEnum
from typing import NamedTuple

import msgspec

from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Record
from parallax_walk.protocol.steps import STEPS_PER_SECOND, get_update_count
from parallax_walk.protocol.versions import FIRST_RUN, RunStart, Version


class Provenance(IntEnum):
    # A file from before release 0.5.0 that no known record names. It has its database's step.
    UNKNOWN = 0
    # Its record is not known to be committed. With step 0, the weights are not of this walk.
    PROPOSED = 1
    COMMITTED = 2


class Origin(NamedTuple):
    """The record from which a label was made."""

    # The record's step offset in seconds, which orders two recoveries of one generation number.
    recovered_at: int
    generation: int
    # The newest term and ballot in which the record's branch is known to have been proposed.
    term: int
    ballot_number: int
    ballot_site: int
    slot: int
    # The records of one generation with one `election_id` form a branch, which is a single line.
    election_slot: int
    election_id: int
    # False if the weights are those of an ancestor of the record, as a version's usually are.
    has_same_step: bool

    @property
    def recovery_id(self) -> tuple[int, int]:
        return self.recovered_at, self.generation

    @property
    def branch(self) -> tuple[int, ...]:
        return *self.recovery_id, self.election_id

    @property
    def rank(self) -> tuple[int, ...]:
        return *self.recovery_id, self.term, self.ballot_number, self.ballot_site


class WeightLabel(NamedTuple):
    weights_hash: bytes
    step: int
    provenance: Provenance = Provenance.COMMITTED
    origin: Origin | None = None
    # The file was in a directory into which a backup of an earlier generation was restored.
    is_leftover: bool = False
    step_offset: int = 0
    run: RunStart = FIRST_RUN

    @property
    def total_update_count(self) -> int:
        return get_update_count(self.step, self.step_offset)


class Inventory(msgspec.Struct, frozen=True, array_like=True):
    """A site's weight files. Those of unknown provenance are listed oldest first."""

    labels: tuple[WeightLabel, ...] = ()
    # The published versions among them, also those that the site no longer lists.
    versions: tuple[Version, ...] = ()
    # The diffs of unknown provenance, by their base.
    successors: dict[bytes, bytes] = {}


def create_label(item: Record | Version, committed: Record | None = None) -> WeightLabel:
    """Return the label of the committed `item`. The record `committed` names it."""
    origin = None
    if committed is not None:
        origin = _create_origin(committed, committed.child_term, committed.child_ballot, item.step)
    return WeightLabel(
        item.weights_hash, item.step, origin=origin, step_offset=item.step_offset, run=item.run
    )


def create_excluded_label(weights_hash: bytes) -> WeightLabel:
    """Return the label of weights from which no recovery may resume."""
    return WeightLabel(weights_hash, 0, Provenance.PROPOSED)


def list_record_labels(record: Record) -> list[WeightLabel]:
    """Return a label for all weights that the committed `record` names."""
    items: list[Record | Version] = [record, record.staged, record.published]
    items += record.review.list_versions()
    if record.recovery is not None:
        items += record.recovery.versions
        step, offset = record.recovery.source_step, record.recovery.source_step_offset
        items.append(Version(step, record.weights_hash, 0, step_offset=offset, run=record.run))
    return [create_label(item, record) for item in items]


def list_proposal_labels(anchor: Record, records: Collection[Record]) -> list[WeightLabel]:
    """Return the labels of `records`, which are uncommitted descendants of `anchor`."""
    term = anchor.child_term
    # A record of the next term is discarded with the uncommitted one that closes `term`.
    ballots = {item.election_id: item.ballot for item in records if item.term == term}
    return [
        WeightLabel(
            item.weights_hash,
            item.step,
            Provenance.PROPOSED,
            _create_origin(item, term, ballots.get(item.election_id, INITIAL_BALLOT), item.step),
            step_offset=item.step_offset,
            run=item.run,
        )
        for item in records
    ]


def get_recovery_id(record: Record) -> tuple[int, int]:
    return record.step_offset // STEPS_PER_SECOND, record.generation


def _create_origin(record: Record, term: int, ballot: Ballot, step: int) -> Origin:
    return Origin(
        *get_recovery_id(record),
        term,
        ballot.number,
        ballot.site,
        record.slot,
        record.election_slot,
        record.election_id,
        step == record.step,
    )


def merge_labels(known: dict[bytes, WeightLabel], labels: Iterable[WeightLabel]) -> None:
    """Add `labels` to `known`. A rollback makes weights newer, and a renumbering does not."""
    for label in labels:
        old = known.setdefault(label.weights_hash, label)
        if old != label:
            known[label.weights_hash] = _combine_labels(old, label)


def _combine_labels(old: WeightLabel, new: WeightLabel) -> WeightLabel:
    if Provenance.UNKNOWN in (old.provenance, new.provenance):
        return max(old, new, key=lambda label: (label.provenance, label.step))
    if old.step != new.step:
        is_renumbered = new.total_update_count == old.total_update_count
        return new if (new.step < old.step) == is_renumbered else old
    origin = old.origin or new.origin
    if old.origin and new.origin and new.origin.has_same_step:
        first, last = sorted((old.origin, new.origin))
        # The weights stay on the branch that created them.
        origin = last if first.branch == last.branch else first
        origin = origin if old.origin.has_same_step else new.origin
    provenance = max(old.provenance, new.provenance)
    is_leftover = old.is_leftover and new.is_leftover
    return old._replace(provenance=provenance, origin=origin, is_leftover=is_leftover)


def list_unknown_hashes(inventories: Collection[Inventory]) -> set[bytes]:
    """Return the weights to which none of `inventories` gives a record's step."""
    known: dict[bytes, WeightLabel] = {}
    merge_labels(known, (label for item in inventories for label in item.labels))
    return {key for key, label in known.items() if label.provenance is Provenance.UNKNOWN}

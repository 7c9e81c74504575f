"""Which weights a recovery resumes from, and which published versions it keeps."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.inventory import (
    Inventory,
    Provenance,
    WeightLabel,
    create_label,
    estimate_unknown_labels,
    list_record_labels,
    merge_labels,
)
from parallax_walk.protocol.records import Entry, Record
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.versions import Version

# Within this many slots of an election, the proposals that it superseded can have higher steps.
RECENT_SLOT_COUNT = 64


class RecoveryPoint(NamedTuple):
    """The parent of a recovery record, and the weights from which it resumes."""

    parent: Entry
    weights: WeightLabel


def select_recovery_point(
    chain: Chain,
    inventories: Collection[Inventory],
    labels: Iterable[WeightLabel],
    sources: Mapping[bytes, int],
    searched_steps: range = range(0),
    recovery_step: int = 0,
    unbranched_steps: range = range(0),
) -> RecoveryPoint:
    """Return the newest weights in `sources`. `labels` are those that the planning site knows.

    `searched_steps` are the recent steps, if it has searched the whole ledger without a gap.
    `recovery_step` is the step of the previous recovery record.
    `unbranched_steps` are the searched steps since the last election, recovery or rollback.
    """
    anchor = chain.anchor
    known: dict[bytes, WeightLabel] = {}
    merge_labels(known, (label for item in inventories for label in item.labels))
    merge_labels(known, (create_label(entry.record) for entry in chain.entries))
    merge_labels(known, [*list_record_labels(anchor), *labels])
    points = [RecoveryPoint(e, known[e.record.weights_hash]) for e in reversed(chain.entries)]
    # A proposal that `chain` leaves out was lost by a restore, unless an election superseded it.
    tail = chain.tail
    has_recent_election = tail.epoch > 0 and tail.slot - tail.election_slot < RECENT_SLOT_COUNT
    # Of equal steps the first is chosen.
    others = [
        *(
            _limit_estimate(item, recovery_step)
            for item in estimate_unknown_labels(inventories, known, sources)
        ),
        *(item for item in known.values() if item.provenance is Provenance.COMMITTED),
        *(
            item
            for item in known.values()
            if item.provenance is Provenance.PROPOSED
            and (0 < item.step < anchor.step or (item.step > tail.step and not has_recent_election))
        ),
    ]
    points += [RecoveryPoint(chain.entries[0], label) for label in others]
    available = (item for item in points if item.weights.weights_hash in sources)
    parent, weights = max(available, key=lambda item: _get_rank(item.weights))
    successors = {
        base: item
        for inventory in inventories
        for base, item in inventory.successors.items()
        if item in sources
        and (known[item].provenance is Provenance.UNKNOWN or known[item].step > weights.step)
    }
    bases = {item: base for base, item in successors.items() if base in known}

    def find_root(label: WeightLabel) -> WeightLabel:
        return known[_follow_links(label.weights_hash, bases)[-1]]

    weights = _add_successors(weights, successors)
    if find_root(weights).provenance is not Provenance.UNKNOWN:
        # A backup that copied the database first can hold diffs on a snapshot of a later step.
        for label in estimate_unknown_labels(inventories, known, sources):
            root = find_root(label)
            is_separate = label.weights_hash in bases and root.provenance is Provenance.UNKNOWN
            if is_separate and label.step in searched_steps:
                root = root._replace(step=max(weights.step, chain.tail.step) + 1)
                return RecoveryPoint(parent, _add_successors(root, successors))
    if weights.step <= tail.step and tail.election_id == anchor.election_id:
        # A diff can span several steps. One that no election can have discarded is after `tail`.
        for label in estimate_unknown_labels(inventories, known, sources):
            root = find_root(label)
            if root.provenance is Provenance.COMMITTED and root.step in unbranched_steps:
                root = root._replace(step=tail.step)
                return RecoveryPoint(parent, _add_successors(root, successors))
    return RecoveryPoint(parent, weights)


def _limit_estimate(label: WeightLabel, recovery_step: int) -> WeightLabel:
    """A file beside an older database may be left from the walk that began at `recovery_step`."""
    if label.step >= recovery_step:
        return label
    excess_count = max(0, get_update_count(label.step) - get_update_count(recovery_step))
    return label._replace(step=label.step - excess_count)


def _add_successors(label: WeightLabel, successors: Mapping[bytes, bytes]) -> WeightLabel:
    """Return the end of the chain of diffs that starts at `label`."""
    _, *hashes = _follow_links(label.weights_hash, successors)
    return (
        WeightLabel(hashes[-1], label.step + len(hashes), Provenance.UNKNOWN) if hashes else label
    )


def _follow_links(weights_hash: bytes, links: Mapping[bytes, bytes]) -> list[bytes]:
    hashes, remaining = [weights_hash], dict(links)
    while linked := remaining.pop(hashes[-1], None):
        hashes.append(linked)
    return hashes


def _get_rank(label: WeightLabel) -> int:
    """Weights that no record names are not the initial ones."""
    return max(label.step, label.provenance is Provenance.UNKNOWN)


def list_kept_versions(
    listed: Sequence[Version],
    inventories: Iterable[Inventory],
    weights: WeightLabel,
    previous: Record | None,
) -> list[Version]:
    """Return the `listed` versions and the reported ones that precede `weights`, oldest first.

    What the `previous` recovery record abandoned stays out, unless `weights` are among that.
    """
    abandoned = range(0)
    if previous is not None:
        kept = previous.recovery.versions if previous.recovery else ()
        published = previous.published
        steps = [item.step for item in kept if item.step != published.step]
        is_renumbered = previous.recovery is not None and previous.recovery.loss is not None
        last_step = max(steps, default=0) if is_renumbered else published.step
        abandoned = range(last_step + 1, published.step if is_renumbered else previous.step)
    reported = [
        version
        for inventory in inventories
        for version in inventory.versions
        if version.step <= weights.step
        and (version.step not in abandoned or weights.step in abandoned)
    ]
    details = previous.recovery if previous and weights.step not in abandoned else None
    if previous and details and weights.step >= details.source_step:
        # An older version that it does not list may be of another history.
        reported = [
            v for v in reported if v in details.versions or v.step > previous.published.step
        ]
    by_step = {item.step: item for item in (*reported, *listed)}
    return [by_step[step] for step in sorted(by_step)]

"""Which weights a recovery resumes from, and which published versions it keeps."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_abandoned
from parallax_walk.protocol.inventory import (
    Inventory,
    Origin,
    Provenance,
    WeightLabel,
    list_proposal_labels,
    list_record_labels,
    merge_labels,
)
from parallax_walk.protocol.records import Entry, Record, RecoveryDetails
from parallax_walk.protocol.versions import Version


class RecoveryPoint(NamedTuple):
    """The parent of a recovery record, and the weights from which it resumes."""

    parent: Entry
    weights: WeightLabel
    # Available weights that were not chosen, and of which nothing shows that they are older.
    unordered_hashes: frozenset[bytes] = frozenset()


def drop_abandoned_weights(
    inventories: Collection[Inventory], choices: RecoveryDetails, previous: Record | None
) -> list[Inventory]:
    """Leave out the histories that `choices` do not keep.

    A `previous` recovery of release 0.4.0 can have lowered the step. The higher steps that it
    abandoned are left out if an update of its own generation survives.
    """
    labels = [(item, item.origin) for each in inventories for item in each.labels if item.origin]
    dropped = {label for label, origin in labels if is_abandoned(origin, choices)}
    if previous is not None and not previous.step_offset:
        later = [(label, origin) for label, origin in labels if label.step > previous.step]
        if any(origin.generation == previous.generation for _, origin in later):
            dropped.update(
                label for label, origin in later if origin.generation < previous.generation
            )
    result = []
    for inventory in inventories:
        kept = tuple(label for label in inventory.labels if label not in dropped)
        hashes = {label.weights_hash for label in kept}
        versions = tuple(item for item in inventory.versions if item.weights_hash in hashes)
        result.append(Inventory(kept, versions, inventory.successors))
    return result


def select_recovery_point(
    chain: Chain,
    inventories: Collection[Inventory],
    labels: Iterable[WeightLabel],
    sources: Mapping[bytes, int],
) -> RecoveryPoint:
    """Return the newest weights in `sources`. `labels` are those that the planning site knows."""
    anchor, tail = chain.anchor, chain.tail
    all_labels = [
        *list_proposal_labels(anchor, [entry.record for entry in chain.entries[1:]]),
        *list_record_labels(anchor),
        *labels,
        *(label for item in inventories for label in item.labels),
    ]
    known: dict[bytes, WeightLabel] = {}
    merge_labels(known, all_labels)
    available = [label for key, label in known.items() if key in sources]
    unknown = {item.weights_hash for item in available if item.provenance is Provenance.UNKNOWN}
    candidates = [
        item
        for item in available
        if item.provenance is Provenance.COMMITTED
        or (item.provenance is Provenance.PROPOSED and item.step > 0)
    ]
    branches = _Branches(all_labels)
    weights = branches.select_newest(candidates)
    unordered: set[bytes] = set()
    if weights.is_leftover:
        # The backup has updates that the recovery which preceded these files had lost.
        restored = branches.select_newest([item for item in candidates if not item.is_leftover])
        if restored.total_update_count > weights.total_update_count:
            weights, unordered = restored, {weights.weights_hash}
    # A superseded update on these weights loses nothing, and its author may have repeated it.
    committed = {
        item.weights_hash for item in all_labels if item.provenance is Provenance.COMMITTED
    }
    weights = max(
        (x for x in candidates if x.weights_hash not in committed and _is_descendant(x, weights)),
        key=lambda item: item.step,
        default=weights,
    )
    successors = {
        base: key for item in inventories for base, key in item.successors.items() if key in unknown
    }
    if unknown and weights.step == 0:
        weights = _select_last_unknown_file(inventories, unknown)
    else:
        _, *hashes = _follow_links(weights.weights_hash, successors)
        if hashes:
            weights = WeightLabel(
                hashes[-1],
                weights.step + len(hashes),
                Provenance.UNKNOWN,
                step_offset=weights.step_offset,
            )
    bases = {key: base for base, key in successors.items()}
    unordered |= unknown.difference(_follow_links(weights.weights_hash, bases))
    is_same_branch = weights.origin is None or weights.origin.election_id == tail.election_id
    parent = next(
        (e for e in reversed(chain.entries) if e.record.weights_hash == weights.weights_hash),
        chain.entries[-1 if is_same_branch and weights.step > tail.step else 0],
    )
    return RecoveryPoint(parent, weights, frozenset(unordered))


class _Branches:
    """Orders weights. A branch contains every update that was saved on one of a lower rank."""

    def __init__(self, labels: Iterable[WeightLabel]) -> None:
        # By branch, the origin with the highest rank.
        self._origins = {
            origin.branch: origin
            for origin in sorted({label.origin for label in labels if label.origin})
        }

    def select_newest(self, labels: Sequence[WeightLabel]) -> WeightLabel:
        origins = (item.origin for item in labels if item.origin and item.origin.has_same_step)
        max_rank = max(map(self._get_rank, origins), default=())
        return max(
            (
                item
                for item in labels
                if item.provenance is Provenance.COMMITTED
                or item.origin is None
                or self._get_rank(item.origin) >= max_rank
            ),
            key=self._get_sort_key,
        )

    def _get_rank(self, origin: Origin) -> tuple[int, ...]:
        return self._origins[origin.branch].rank

    def _get_sort_key(self, label: WeightLabel) -> tuple[int, ...]:
        """A proposal counts without the slots that a later election has replaced."""
        origin, replaced_count = label.origin, 0
        if origin is not None and label.provenance is Provenance.PROPOSED:
            for other in self._origins.values():
                if other.recovery_id == origin.recovery_id and other.rank > self._get_rank(origin):
                    first_slot = max(origin.election_slot, other.election_slot)
                    replaced_count = max(replaced_count, origin.slot + 1 - first_slot)
        slot = origin.slot if origin and origin.has_same_step else 0
        return label.step - replaced_count, -replaced_count, label.provenance, slot


def _is_descendant(label: WeightLabel, ancestor: WeightLabel) -> bool:
    if label.origin is None or ancestor.origin is None or not ancestor.origin.has_same_step:
        return False
    return label.origin.branch == ancestor.origin.branch and label.step > ancestor.step


def _select_last_unknown_file(
    inventories: Iterable[Inventory], unknown: Collection[bytes]
) -> WeightLabel:
    """Return a site's last file, if possible one that no other site wrote before another."""
    series = [
        [item for item in inventory.labels if item.weights_hash in unknown]
        for inventory in inventories
    ]
    earlier = {item.weights_hash for labels in series for item in labels[:-1]}
    *_, label = max(
        filter(None, series),
        key=lambda labels: (labels[-1].weights_hash not in earlier, labels[-1].step, len(labels)),
    )
    return label._replace(step=max(1, label.step))


def _follow_links(weights_hash: bytes, links: Mapping[bytes, bytes]) -> list[bytes]:
    hashes, remaining = [weights_hash], dict(links)
    while linked := remaining.pop(hashes[-1], None):
        hashes.append(linked)
    return hashes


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

"""What a site knows about its weight files, and which files of several sites are the newest."""

from collections.abc import Collection, Iterable, Mapping
from enum import IntEnum
from typing import NamedTuple

import msgspec

from parallax_walk.protocol.records import Record
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.versions import Version


class Provenance(IntEnum):
    # No known record names the file. Its step is that of the database beside which it was found.
    UNKNOWN = 0
    # Its record is not known to be committed. The step of a discarded proposal is 0.
    PROPOSED = 1
    COMMITTED = 2


class WeightLabel(NamedTuple):
    weights_hash: bytes
    step: int
    provenance: Provenance = Provenance.COMMITTED


class Inventory(msgspec.Struct, frozen=True, array_like=True):
    """A site's weight files. Those of unknown provenance are listed oldest first."""

    labels: tuple[WeightLabel, ...] = ()
    # The published versions among them, also those that the site no longer lists.
    versions: tuple[Version, ...] = ()
    # By their base, the diffs that are not known to be committed, whose records may be lost.
    successors: dict[bytes, bytes] = {}


def create_label(item: Record | Version) -> WeightLabel:
    return WeightLabel(item.weights_hash, item.step)


def list_record_labels(record: Record) -> list[WeightLabel]:
    """Return a label for all weights that the committed `record` names."""
    labels = [create_label(record), create_label(record.staged), create_label(record.published)]
    if record.recovery is not None:
        labels += map(create_label, record.recovery.versions)
        labels.append(WeightLabel(record.weights_hash, record.recovery.source_step))
    return labels


def merge_labels(known: dict[bytes, WeightLabel], labels: Iterable[WeightLabel]) -> None:
    """Add `labels` to `known`. A rollback makes weights newer, and a renumbering does not."""
    for label in labels:
        old = known.setdefault(label.weights_hash, label)
        is_renumbered = get_update_count(label.step) == get_update_count(old.step)
        is_preferred = label.step < old.step if is_renumbered else label.step > old.step
        if (label.provenance, is_preferred) > (old.provenance, False):
            known[label.weights_hash] = label


def estimate_unknown_labels(
    inventories: Iterable[Inventory],
    known: Mapping[bytes, WeightLabel],
    available: Collection[bytes],
) -> list[WeightLabel]:
    """Return each site's last unknown file, which is no older than those found with it.

    A file that some site wrote before another comes last, and otherwise the longest series first.
    """
    series = [
        [
            known[item.weights_hash]
            for item in inventory.labels
            if item.provenance is Provenance.UNKNOWN and item.weights_hash in available
        ]
        for inventory in inventories
    ]
    earlier = {item for labels in series for item in labels[:-1]}
    series = [labels for labels in series if labels and labels[-1].provenance is Provenance.UNKNOWN]
    series.sort(key=lambda labels: (labels[-1] in earlier, -len(labels)))
    return [labels[-1]._replace(step=max(item.step for item in labels)) for labels in series]


def list_unknown_hashes(inventories: Collection[Inventory]) -> set[bytes]:
    """Return the weights to which none of `inventories` gives a record's step."""
    known: dict[bytes, WeightLabel] = {}
    merge_labels(known, (label for item in inventories for label in item.labels))
    return {key for key, label in known.items() if label.provenance is Provenance.UNKNOWN}

"""The steps of a site's weight files, and the files that a recovery may need from it.

A certificate can name weights that no disk has any more. So a site keeps its own newest weights
and its newest version until it has verified newer ones on its disk.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.forks import is_conflict, is_history_abandoned, may_have_other_history
from parallax_walk.protocol.inventory import (
    Inventory,
    Provenance,
    WeightLabel,
    create_label,
    list_record_labels,
    merge_labels,
)
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.state import ReplicaState
from parallax_walk.protocol.versions import Version
from parallax_walk.storage.layout import (
    INVENTORY_KEY,
    VERSIONS_KEY,
    decode_versions,
    parse_blob_name,
)

# The files that are kept although they are unverified, or not known to be committed.
MAX_UNCONFIRMED_COUNT = 8
# The labels that are kept without a file, because its write may still be queued.
MAX_UNWRITTEN_COUNT = 32


class WeightCatalog:
    def __init__(
        self, context: Context, writer: DurableWriter, weights: WeightStore, state: ReplicaState
    ) -> None:
        self._context = context
        self._writer = writer
        self._weights = weights
        store = context.host.disk.store
        stored = store.read_value(INVENTORY_KEY)
        self._inventory = msgspec.msgpack.decode(stored, type=Inventory) if stored else Inventory()
        self._labels = {item.weights_hash: item for item in self._inventory.labels}
        self._versions = {item.weights_hash: item for item in self._inventory.versions}
        # The versions that the site lists, whose files may arrive later.
        self.listed_versions: Sequence[Version] = decode_versions(store.read_value(VERSIONS_KEY))
        # The disk may be a backup, so all of its files stay until the walk has gone beyond them.
        self._initial_hashes = _sort_by_age(weights.get_file_bases())
        # A diff shows the order of two weights even after a snapshot has replaced it.
        self._initial_bases = {key: base for base, key in self._inventory.successors.items()} | {
            key: base
            for key, base in filter(None, map(parse_blob_name, store.list_blobs()))
            if base
        }
        merge_labels(
            self._labels,
            (
                WeightLabel(item, state.anchor.step, Provenance.UNKNOWN)
                for item in self._initial_hashes
                if item not in self._labels
            ),
        )
        self._add_labels(state)
        self._clear_steps_of_unknown_bases()
        self.update_inventory(state)

    def _clear_steps_of_unknown_bases(self) -> None:
        """A file on which committed weights are based is not as new as the database."""
        bases = dict(self._weights.get_file_bases())
        for label in list(self._labels.values()):
            key = label.weights_hash if label.provenance is Provenance.COMMITTED else None
            while key and (key := bases.pop(key, None)):
                if (base := self._labels.get(key)) and base.provenance is Provenance.UNKNOWN:
                    self._labels[key] = base._replace(step=0)

    def update_inventory(self, state: ReplicaState) -> Inventory:
        """Label the files that `state` names, and queue the result for the database."""
        self._add_labels(state)
        bases = self._weights.get_file_bases()
        unwritten = [item for item in self._labels if item not in bases]
        for weights_hash in unwritten[:-MAX_UNWRITTEN_COUNT]:
            del self._labels[weights_hash]
        self._versions = {key: item for key, item in self._versions.items() if key in self._labels}
        inventory = Inventory(
            tuple(item for key, item in self._labels.items() if key in bases),
            tuple(item for key, item in self._versions.items() if key in bases),
            {
                base: key
                for key, item in self._labels.items()
                if item.provenance is not Provenance.COMMITTED
                and key in bases
                and (base := self._initial_bases.get(key))
            },
        )
        if inventory != self._inventory:
            self._inventory = inventory
            self._writer.set_value(INVENTORY_KEY, msgspec.msgpack.encode(inventory))
        return inventory

    def record_commits(self, old: ReplicaState, state: ReplicaState, records: list[Record]) -> None:
        """Queue the labels of `old` for the write that replaces it by `state`."""
        self._add_labels(old)
        anchor = state.anchor
        if anchor.generation != old.anchor.generation:
            # Another recovery may replace this one before it has saved anything.
            self._initial_hashes = list(self._weights.get_file_bases())
            if is_history_abandoned(old.anchor, anchor):
                # Without a label, the next start would take these files for a backup's newest.
                self._labels = {
                    key: WeightLabel(key, 0, Provenance.PROPOSED) for key in self._labels
                }
                self._versions, self.listed_versions = {}, ()
            elif old.fork is not None and may_have_other_history(old.anchor, anchor, old.fork):
                # The operator has chosen a history, and the recovery record names its weights.
                self._labels, self._versions = {}, {}
        for record_hash, entry in old.uncommitted.items():
            record, label = entry.record, self._labels.get(entry.record.weights_hash)
            is_discarded = record_hash not in state.uncommitted and (
                record.step >= anchor.step or is_conflict(record, anchor)
            )
            if is_discarded and label is not None and label.provenance is Provenance.PROPOSED:
                self._labels[label.weights_hash] = label._replace(step=0)
        merge_labels(self._labels, map(create_label, records))
        self.update_inventory(state)

    def list_pinned_hashes(self, state: ReplicaState) -> list[bytes]:
        inventory = self.update_inventory(state)
        newest = list(self._select_newest(inventory.labels, state.anchor))
        has_progress = any(
            item not in self._initial_hashes and self._is_confirmed(self._labels[item])
            for item in newest
        )
        if state.has_rejoined and has_progress and not state.is_fenced:
            self._initial_hashes = []
        versions = self._select_newest(map(create_label, inventory.versions), state.anchor)
        return [*self._initial_hashes, *newest, *versions]

    def _select_newest(self, labels: Iterable[WeightLabel], anchor: Record) -> Iterator[bytes]:
        """Yield the newest weights up to `anchor`, down to the first that are confirmed."""
        passed = [item for item in labels if 0 < item.step <= anchor.step]
        passed.sort(key=lambda item: (item.step, item.provenance), reverse=True)
        for index, label in enumerate(passed):
            if self._is_confirmed(label):
                yield label.weights_hash
                return
            if index < MAX_UNCONFIRMED_COUNT:
                yield label.weights_hash

    def _is_confirmed(self, label: WeightLabel) -> bool:
        is_committed = label.provenance is Provenance.COMMITTED
        return is_committed and self._weights.is_stored(label.weights_hash)

    def _add_labels(self, state: ReplicaState) -> None:
        labels = [*map(create_label, self.listed_versions), *list_record_labels(state.anchor)]
        if recovery := self._context.manifest.recovery:
            labels += list_record_labels(recovery.record)
        labels += (
            WeightLabel(entry.record.weights_hash, entry.record.step, Provenance.PROPOSED)
            for entry in state.uncommitted.values()
        )
        merge_labels(self._labels, labels)
        for version in (state.anchor.published, *self.listed_versions):
            self._versions[version.weights_hash] = version


def _sort_by_age(bases: Mapping[bytes, bytes | None]) -> list[bytes]:
    """Return the files of `bases`, which are in order of writing, with the likely newest last.

    That is the end of a chain of diffs if there is one, since only recent weights are stored as
    diffs, while an old version can be fetched or copied at any time.
    """
    base_hashes = set(bases.values())
    return sorted(bases, key=lambda item: (bases[item] is not None, item not in base_hashes))

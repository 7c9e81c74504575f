"""The steps of a site's weight files, and the files that a recovery may need from it.

A certificate can name weights that no disk has any more. So a site keeps its own newest weights
and its newest version until it has verified newer ones on its disk. It keeps a diff until it has
verified witnessed weights that contain it.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from parallax_walk.config.recovery_histories import is_history_ambiguous, select_history
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import MAX_LAG_COUNT
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.forks import (
    get_election_id,
    is_history_abandoned,
    may_have_other_history,
)
from parallax_walk.protocol.inventory import (
    Inventory,
    Provenance,
    WeightLabel,
    create_excluded_label,
    create_label,
    get_recovery_id,
    list_proposal_labels,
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
    parse_blob_label,
    parse_blob_name,
)

# The files that are kept although they are unverified, or not known to be committed.
MAX_UNCONFIRMED_COUNT = 8
# The labels that are kept without a file, because its write may still be queued.
MAX_UNWRITTEN_COUNT = 32
# The database has the labels of this many diffs of a log. Their file names label the older ones.
MAX_STORED_DIFF_COUNT = 64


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
        # The labels of the committed weights that the anchor and the listed versions name.
        self._anchor_inputs: object = None
        self._anchor_labels: list[WeightLabel] = []
        # The disk may be a backup, so all of its files stay until the walk has gone beyond them.
        self._initial_hashes: list[bytes] = []
        self.add_initial_files(state, store.list_blobs())

    def add_initial_files(self, state: ReplicaState, names: list[str]) -> None:
        """Label and pin files that were on the disk when this process started."""
        anchor, bases = state.anchor, self._weights.get_file_bases()
        found = {parsed[0] for parsed in map(parse_blob_name, names) if parsed}
        hashes = [item for item in _sort_by_age(bases) if item in found]
        self._initial_hashes += hashes
        for label in filter(None, map(parse_blob_label, names)):
            self._add_file_label(label, anchor)
        merge_labels(
            self._labels,
            (
                WeightLabel(item, anchor.step, Provenance.UNKNOWN, step_offset=anchor.step_offset)
                for item in hashes
                if item not in self._labels
            ),
        )
        self.update_inventory(state)

    def _add_file_label(self, label: WeightLabel, anchor: Record) -> None:
        """The database knows more about a file than its name, unless the file is newer."""
        stored = self._labels.get(label.weights_hash)
        if stored == create_excluded_label(label.weights_hash):
            return
        is_later = label.origin is not None and label.origin.recovery_id > get_recovery_id(anchor)
        is_leftover = stored.is_leftover if stored else is_later and anchor.has_walk_started
        merge_labels(self._labels, [label._replace(is_leftover=is_leftover)])

    def get_label(self, state: ReplicaState, weights_hash: bytes) -> WeightLabel:
        """Return the label for a new file. No record names an import before it is carried out."""
        self._add_labels(state)
        return self._labels.get(weights_hash) or create_excluded_label(weights_hash)

    def add_label(self, label: WeightLabel) -> None:
        merge_labels(self._labels, [label])

    def update_inventory(self, state: ReplicaState) -> Inventory:
        """Label the files that `state` names, and queue the result for the database."""
        self._add_labels(state)
        bases = self._weights.get_file_bases()
        unsaved = {save.entry.record.weights_hash for save in state.pending_saves.values()}
        unwritten = [
            item
            for item in self._labels
            if item not in bases and item not in unsaved and not self._is_being_written(item)
        ]
        # A log can lag behind its records.
        newest_step = max(
            (self._labels[item].step for item in bases if item in self._labels), default=0
        )
        lag = state.latest.chain.tail.step - newest_step if state.is_acceptor_site else 0
        for weights_hash in unwritten[: -MAX_UNWRITTEN_COUNT - min(max(0, lag), MAX_LAG_COUNT)]:
            del self._labels[weights_hash]
        self._versions = {key: item for key, item in self._versions.items() if key in self._labels}
        inventory = Inventory(
            tuple(item for key, item in self._labels.items() if key in bases),
            tuple(item for key, item in self._versions.items() if key in bases),
            {
                base: key
                for key, item in self._labels.items()
                if item.provenance is Provenance.UNKNOWN and (base := bases.get(key))
            },
        )
        if inventory != self._inventory:
            self._inventory = inventory
            diffs = [x for x in inventory.labels if bases[x.weights_hash] and _is_in_file_name(x)]
            omitted = {label.weights_hash for label in diffs[:-MAX_STORED_DIFF_COUNT]}
            labels = tuple(item for item in inventory.labels if item.weights_hash not in omitted)
            stored = msgspec.structs.replace(inventory, labels=labels)
            self._writer.set_value(INVENTORY_KEY, msgspec.msgpack.encode(stored))
        return inventory

    def record_commits(self, old: ReplicaState, state: ReplicaState, records: list[Record]) -> None:
        """Queue the labels of `old` for the write that replaces it by `state`."""
        self._add_labels(old)
        anchor = state.anchor
        if anchor.generation != old.anchor.generation:
            # Another recovery may replace this one before it has saved anything.
            self._initial_hashes = list(self._weights.get_file_bases())
            if is_history_abandoned(old.anchor, anchor):
                self._labels = {key: create_excluded_label(key) for key in self._labels}
                self._versions, self.listed_versions = {}, ()
            elif old.fork is not None and may_have_other_history(old.anchor, anchor, old.fork):
                # The operator has chosen a history, and the recovery record names its weights.
                self._labels, self._versions = {}, {}
        merge_labels(self._labels, (create_label(record, record) for record in records))
        self.update_inventory(state)

    def list_pinned_hashes(self, state: ReplicaState) -> list[bytes]:
        inventory = self.update_inventory(state)
        newest = list(self._select_newest(inventory.labels, state.anchor))
        has_progress = any(
            item not in self._initial_hashes and self._is_confirmed(self._labels[item])
            for item in newest
        )
        if state.has_rejoined and has_progress and not state.is_fenced:
            self._initial_hashes, self._weights.files.are_initial_files_obsolete = [], True
        versions = self._select_newest(map(create_label, inventory.versions), state.anchor)
        backups = self._select_backups(inventory.labels, state)
        return [*self._initial_hashes, *newest, *versions, *backups]

    def _select_backups(self, labels: Sequence[WeightLabel], state: ReplicaState) -> list[bytes]:
        """Return the newest witnessed weights on this disk, and the later diffs and weights."""
        bases, anchor = self._weights.get_file_bases(), state.anchor
        witnessed = (x for x in labels if self._is_confirmed(x) and _is_before(x, state.witnessed))
        newest = max(witnessed, key=lambda item: item.step, default=None)
        return ([newest.weights_hash] if newest else []) + [
            item.weights_hash
            for item in labels
            if (bases[item.weights_hash] or self._is_confirmed(item))
            and item.step > (newest.step if newest else 0)
            and item.origin is not None
            and (item.step <= anchor.step or item.origin.recovery_id >= get_recovery_id(anchor))
        ]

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

    def _is_being_written(self, weights_hash: bytes) -> bool:
        files = self._weights.files
        return files.is_queued(weights_hash) or files.is_appending(weights_hash)

    def _is_confirmed(self, label: WeightLabel) -> bool:
        is_committed = label.provenance is Provenance.COMMITTED
        return is_committed and self._weights.is_stored(label.weights_hash)

    def _add_labels(self, state: ReplicaState) -> None:
        anchor, manifest = state.anchor, self._context.manifest
        if (inputs := (anchor, tuple(self.listed_versions), manifest)) != self._anchor_inputs:
            labels = [create_label(version, anchor) for version in self.listed_versions]
            labels += list_record_labels(anchor)
            recovery = select_history(manifest, anchor).recovery
            if recovery and not is_history_ambiguous(manifest, anchor):
                labels += list_record_labels(recovery.record)
            self._anchor_inputs, self._anchor_labels = inputs, labels
        merge_labels(self._labels, self._anchor_labels)
        records = [item.record for item in state.uncommitted.values()]
        merge_labels(self._labels, list_proposal_labels(anchor, records))
        for version in (anchor.published, *self.listed_versions):
            self._versions[version.weights_hash] = version


def _is_before(label: WeightLabel, record: Record) -> bool:
    """Return whether `label` shows that its weights are those of `record` or of an ancestor."""
    origin = label.origin
    return (
        origin is not None
        and label.step <= record.step
        and origin.recovery_id == get_recovery_id(record)
        and origin.slot <= record.slot
        and origin.election_id == get_election_id(record, origin.slot)
    )


def _is_in_file_name(label: WeightLabel) -> bool:
    return label.origin is not None and not label.is_leftover


def _sort_by_age(bases: Mapping[bytes, bytes | None]) -> list[bytes]:
    """Return the files of `bases`, which are in order of writing, with the likely newest last.

    That is the end of a chain of diffs if there is one, since only recent weights are stored as
    diffs, while an old version can be fetched or copied at any time.
    """
    base_hashes = set(bases.values())
    return sorted(bases, key=lambda item: (bases[item] is not None, item not in base_hashes))

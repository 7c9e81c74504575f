"""Checks that a recovery resumes from the newest saved weights that its sites had."""

from collections.abc import Iterable, Mapping

import msgspec

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.inventory import Inventory, Provenance
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.storage.layout import INVENTORY_KEY, get_blob_name, parse_blob_name
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History


class SurvivorChecker:
    """Judges by the bytes on the disks, and not by what the engines report."""

    def __init__(self, history: History) -> None:
        self._history = history
        # By site, its files at the start of its process and of each recovery since, each time with
        # the weights among them whose age can be known.
        self._blob_sets: dict[int, list[tuple[dict[str, bytes], set[bytes]]]] = {}
        # The sites whose disks a fault may have changed after the survey of a recovery began.
        self.changed_sites: set[int] = set()
        # The weights that a backup holds although its database is of a moment without them.
        self.unrecorded_hashes: set[bytes] = set()
        self._disks: dict[int, SimulatedDisk] = {}

    def reset_site(self, site: int, disk: SimulatedDisk) -> None:
        """Forget the earlier files of `site`, which a fault may have changed."""
        self._blob_sets[site] = []
        self._disks[site] = disk
        self.changed_sites.add(site)
        self.record_files(site, disk)

    def record_files(self, site: int, disk: SimulatedDisk) -> None:
        names = disk.blobs.keys() - disk.unsynced_blob_names
        # A snapshot that no stored value names cannot be told from an old version.
        values = dict(disk.synced_values)
        if stored := values.get(INVENTORY_KEY):
            values[INVENTORY_KEY] = b"".join(
                label.weights_hash
                for label in msgspec.msgpack.decode(stored, type=Inventory).labels
                if label.provenance is not Provenance.UNKNOWN
            )
        datable_hashes = {
            weights_hash
            for weights_hash, base_hash in filter(None, map(parse_blob_name, names))
            if base_hash or any(weights_hash in value for value in values.values())
        }
        self._blob_sets[site].append(({name: disk.blobs[name] for name in names}, datable_hashes))

    def check_recovery(self, record: Record, sites: Iterable[int], saved: Iterable[Record]) -> bool:
        """Raise ViolationError if one of `sites` had a newer one of `saved` than `record` has.

        Return True instead if nothing on the disks shows that it is newer, which is an open defect.
        """
        proposed = self._history.proposed
        step = max(
            (
                item.step
                for item in proposed.values()
                if item.weights_hash == record.weights_hash
                and item.kind not in (Kind.GENESIS, Kind.RECOVER)
                and item.weights_hash != proposed[item.parent_hash].weights_hash
            ),
            default=0,
        )
        # Training is deterministic, so a walk that a recovery has set back can repeat weights.
        older_hashes = {item.weights_hash for item in proposed.values() if item.step <= step}
        newer = [item for item in saved if item.weights_hash not in older_hashes]
        has_missed_weights = False
        for site in sorted(set(sites) - self.changed_sites):
            for blobs, hashes in self._blob_sets[site]:
                for item in reversed(newer):
                    if (
                        item.weights_hash not in hashes
                        or _load_weights(blobs, item.weights_hash) is None
                    ):
                        continue
                    if self._is_order_evident(site, blobs, record.weights_hash, item.weights_hash):
                        raise ViolationError(
                            f"P2: recover resumes from the weights of step {step}, although "
                            f"site {site} had those of the saved step {item.step}"
                        )
                    has_missed_weights = True
        return has_missed_weights

    def _is_order_evident(
        self, site: int, blobs: Mapping[str, bytes], older_hash: bytes, newer_hash: bytes
    ) -> bool:
        """A diff, a database or a ledger row can show it. Retention deletes the oldest rows."""
        rows = self._disks[site].rows
        unnamed = self.unrecorded_hashes - {row.record.weights_hash for row in rows.values()}
        is_ambiguous = newer_hash in unnamed or (older_hash in unnamed and 1 not in rows)
        return get_blob_name(newer_hash, older_hash) in blobs or not is_ambiguous


def _load_weights(blobs: Mapping[str, bytes], weights_hash: bytes) -> Weights | None:
    for name, blob in blobs.items():
        if name.startswith(weights_hash.hex()) and (parsed := parse_blob_name(name)):
            others = {key: value for key, value in blobs.items() if key != name}
            base = _load_weights(others, parsed[1]) if parsed[1] else None
            try:
                return decode_and_verify(blob, base, weights_hash).weights
            except ParallaxError:
                continue
    return None

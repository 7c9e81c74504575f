"""Checks that a recovery resumes from the newest saved weights that its sites had."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.storage.layout import parse_blob_name
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History


class SurvivorChecker:
    """Judges by the bytes on the disks, and not by what the engines report."""

    def __init__(self, history: History) -> None:
        self._history = history
        # By site, its files at each start of a process or a recovery, since a fault changed them.
        self._blob_sets: dict[int, list[dict[str, bytes]]] = {}
        # The sites whose disks a fault may have changed after the survey of a recovery began.
        self.changed_sites: set[int] = set()
        self._disks: dict[int, SimulatedDisk] = {}

    def record_start(self, site: int, disk: SimulatedDisk) -> None:
        """A restart on the same disk does not excuse what the previous process deleted."""
        if self._disks.get(site) is disk:
            self.record_files(site, disk)
        else:
            self.reset_site(site, disk)

    def reset_site(self, site: int, disk: SimulatedDisk) -> None:
        """Forget the earlier files of `site`, which a fault may have changed."""
        self._blob_sets[site] = []
        self._disks[site] = disk
        self.changed_sites.add(site)
        self.record_files(site, disk)

    def record_files(self, site: int, disk: SimulatedDisk) -> None:
        names = disk.blobs.keys() - disk.unsynced_blob_names
        self._blob_sets[site].append({name: disk.blobs[name] for name in names})

    def check_recovery(self, record: Record, sites: Iterable[int], saved: Iterable[Record]) -> None:
        """Raise ViolationError if `sites` could rebuild newer `saved` weights than `record` has."""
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
        files = {
            file
            for site in (set(sites) - self.changed_sites if newer else ())
            for blobs in self._blob_sets[site]
            for file in blobs.items()
        }
        hashes = list_rebuildable_weights(files, self._history.initial_weights)
        for item in reversed(newer):
            if item.weights_hash in hashes:
                raise ViolationError(
                    f"P2: recover resumes from the weights of step {step}, although "
                    f"the answering sites had those of the saved step {item.step}"
                )


def list_rebuildable_weights(files: Iterable[tuple[str, bytes]], initial: Weights) -> set[bytes]:
    """Return the hashes of the snapshots, and of all that the diffs of any site lead to."""
    children: dict[bytes | None, list[tuple[bytes, bytes]]] = defaultdict(list)
    for name, blob in files:
        if parsed := parse_blob_name(name):
            children[parsed[1]].append((parsed[0], blob))
    hashes: set[bytes] = set()
    bases: list[Weights | None] = [initial, None]
    while bases:
        base = bases.pop()
        for weights_hash, blob in children.pop(base.weights_hash if base else None, ()):
            with suppress(ParallaxError):
                if weights_hash not in hashes:
                    bases.append(decode_and_verify(blob, base, weights_hash).weights)
                    hashes.add(weights_hash)
    return hashes

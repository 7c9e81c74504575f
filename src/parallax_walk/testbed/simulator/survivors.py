"""Checks that a recovery resumes from the newest saved weights that its sites had."""

from collections.abc import Iterable, Mapping

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.storage.layout import INVENTORY_KEY, parse_blob_name
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History


class SurvivorChecker:
    """Judges by the bytes on the disks, and not by what the engines report."""

    def __init__(self, history: History) -> None:
        self._history = history
        # By site, its files at the start of its process and of each recovery since.
        self._blob_sets: dict[int, list[dict[str, bytes]]] = {}

    def reset_site(self, site: int, disk: SimulatedDisk) -> None:
        """Forget the earlier files of `site`, which a fault may have changed."""
        self._blob_sets[site] = []
        self.record_files(site, disk)

    def record_files(self, site: int, disk: SimulatedDisk) -> None:
        names = disk.blobs.keys() - disk.unsynced_blob_names
        self._blob_sets[site].append(
            {name: disk.blobs[name] for name in names if not _is_undatable(disk, name)}
        )

    def check_recovery(self, record: Record, sites: Iterable[int], saved: Iterable[Record]) -> None:
        """Raise ViolationError if one of `sites` had a newer one of `saved` than `record` has."""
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
        newer = [item for item in saved if item.step > step]
        for site in sites:
            for blobs in self._blob_sets[site]:
                for item in reversed(newer):
                    if _load_weights(blobs, item.weights_hash) is not None:
                        raise ViolationError(
                            f"P2: recover resumes from the weights of step {step}, although "
                            f"site {site} had those of the saved step {item.step}"
                        )


def _is_undatable(disk: SimulatedDisk, name: str) -> bool:
    """Return whether `name` is a snapshot that was written after the database's last write.

    Nothing tells it from an old file, so a recovery prefers the weights that the database names.
    """
    parsed, values = parse_blob_name(name), disk.synced_values
    if parsed is None or parsed[1] is not None or INVENTORY_KEY not in values:
        return False
    return all(parsed[0] not in value for value in values.values())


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

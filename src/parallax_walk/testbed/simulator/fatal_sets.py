"""The sets of disks whose loss loses a save. journal/diff-backups.md has the argument."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from parallax_walk.testbed.simulator.copies import list_synced_weights
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.weight_files import parse_file_name


def list_fatal_sets(
    machines: Iterable[Machine], steps: Mapping[bytes, int], last_step: int
) -> dict[int, set[int]]:
    """Return, for each step up to `last_step`, the sites with its diff or with later weights.

    An update survives if one disk of each set up to its own does. `steps` is by hash of weights.
    """
    newest_sites, diff_sites = defaultdict(set), defaultdict(set)
    for machine in machines:
        hashes = list_synced_weights(machine.disk)
        newest_step = max((steps.get(item, 0) for item in hashes), default=0)
        newest_sites[min(newest_step, last_step)].add(machine.site)
        for name in machine.disk.blobs.keys() - machine.disk.unsynced_blob_names:
            if parsed := parse_file_name(name):
                diff_sites[steps.get(parsed[0])].add(machine.site)
    sets, sites = {}, set[int]()
    for step in range(last_step, 0, -1):
        sites |= newest_sites[step]
        sets[step] = sites | diff_sites[step]
    return dict(reversed(sets.items()))

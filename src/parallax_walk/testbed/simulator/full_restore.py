"""Restores of the whole consortium from file backups, each followed by the runbook."""

from collections.abc import Iterator

from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.simulation import Simulation


def restore_all_sites(simulation: Simulation, injector: FaultInjector) -> Iterator[str]:
    """Yield the cause of each pause. A later restore goes back to before the earlier recoveries."""
    random, loop, machines = simulation.random, simulation.loop, simulation.machines
    injector.repair_sites(range(len(machines)))
    archives: dict[int, SimulatedDisk] = {}
    max_delay_s = random.choice([0.1, 1, 4])
    for machine in machines:
        loop.run_script(_create_archive(simulation, machine, max_delay_s, archives))
    loop.run_for(2 * max_delay_s)
    for _ in range(random.choice([1, 1, 2, 3])):
        injector.fired_counts["restore_all"] += 1
        restored = random.sample(machines, max(1, len(machines) - random.choice([0, 0, 1, 3])))
        old_share, manifest_share = random.choice([0, 0, 0.5, 1]), random.choice([0, 0.5, 1])
        backup_count = random.choice([1, None])
        fields = {"kind": "restore_all", "sites": [machine.site for machine in restored]}
        simulation.record_event(0, "fault", fields)
        releases = [simulation.hold_site(machine.site, is_silent=False) for machine in machines]
        for machine in restored:
            backup = archives[machine.site]
            if random.random() < old_share:
                # The first one is from before the site's first start.
                old_backups = injector.restorer.backups.get(machine.site, [backup])
                backup = random.choice(old_backups[:backup_count])
            injector.restorer.restore_site(machine.site, backup, block_share=0)
            if random.random() < manifest_share:
                machine.signed_manifest = next(reversed(simulation.manifests))
        for release_site in releases:
            loop.call_later(random.uniform(0, max_delay_s), None, release_site)
        loop.run_for(max_delay_s)
        yield from resolve_pauses(simulation, injector)


def _create_archive(
    simulation: Simulation, machine: Machine, max_delay_s: float, archives: dict[int, SimulatedDisk]
) -> Iterator[float]:
    """Copy a running site as `tar` does: the database and the weights at different moments."""
    random = simulation.random
    yield random.uniform(0, max_delay_s)
    first = machine.disk.create_backup()
    yield random.uniform(0, max_delay_s)
    second = machine.disk.create_backup()
    # The files that were listed at first, and had not vanished when they were read.
    remaining = {name: blob for name, blob in second.blobs.items() if name in first.blobs}
    blobs = random.choice([first.blobs, second.blobs, remaining])
    archive = archives[machine.site] = random.choice([first, second])
    archive.blobs = blobs

"""Backups, restores of every kind, and outages that are aimed at reviving an old term."""

from collections.abc import Callable, Iterable, Iterator

from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.simulation import Simulation

BACKUP_INTERVAL_S = 2.0


class Restorer:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._random = simulation.random
        # The first backup of each site is from before its first start.
        self.backups = {item.site: [item.disk.create_backup()] for item in simulation.machines}
        self._releases: list[dict[int, Callable[[], None]]] = []
        self._is_stopped = False

    def stop(self) -> None:
        """Take no further step, and start the sites that an outage still holds."""
        self._is_stopped = True
        for releases in self._releases:
            _release_sites(releases, list(releases))

    def create_backups(self) -> Iterator[float]:
        while not self._is_stopped:
            for machine in self._simulation.machines:
                self.backups.setdefault(machine.site, []).append(machine.disk.create_backup())
            yield BACKUP_INTERVAL_S

    def restore_site(
        self, site: int, backup: SimulatedDisk | None = None, block_share: float = 0.5
    ) -> None:
        """Restore a stopped site: by file copy or at block level, with or without a reboot."""
        machine, random = self._simulation.machines[site], self._random
        backup = backup or random.choice(self.backups.get(site, [machine.disk]))
        machine.restore_disk(backup, random.random() >= block_share, self._simulation.loop.now)
        if random.random() < 0.5:
            machine.reboot()

    def run_outage(self) -> Iterator[float]:
        """Some sites stop, the others walk on and then fail, and restored sites start first."""
        simulation, random = self._simulation, self._random
        sites = range(len(simulation.machines))
        releases: dict[int, Callable[[], None]] = {}
        self._releases.append(releases)
        backups = [machine.disk.create_backup() for machine in simulation.machines]
        acceptors = [voter.site for voter in simulation.checker.chosen[-1].child_acceptors]
        stale = random.sample(sites, random.randint(0, (len(sites) - 1) // 2))
        releases.update({site: simulation.hold_site(site, False) for site in stale})
        yield random.choice([0.2, 1, 4]) * random.uniform(0.5, 1.5)
        if self._is_stopped:
            return
        has_power_loss, block_share = random.random() < 0.7, random.choice([0, 0.5, 1, 1])
        for site in sites:
            if site not in releases:
                releases[site] = simulation.hold_site(site, has_power_loss)
            if has_power_loss:
                simulation.machines[site].reboot()
        candidates = acceptors if random.random() < 0.7 else sites
        restored = random.sample(candidates, random.randint(1, len(candidates)))
        for site in restored:
            self.restore_site(site, backups[site], block_share)
        early_share = random.choice([0, 0.3, 0.8, 1])
        early = [site for site in sites if random.random() < early_share]
        _release_sites(releases, [*stale, *restored, *early])
        yield random.uniform(2, 8)
        _release_sites(releases, sites)


def _release_sites(releases: dict[int, Callable[[], None]], sites: Iterable[int]) -> None:
    for site in sites:
        if site in releases:
            releases.pop(site)()

"""Two histories, made with snapshots of memory or with more disk images than the limit."""

from parallax_walk.testbed.simulator.budgets import SimulatedBudgets
from parallax_walk.testbed.simulator.checker import Checker
from tests.simulator.scripted import ScriptedSimulation


class ForkedSimulation(ScriptedSimulation):
    """`witness` keeps the first history. `restore_others` starts a second one without it."""

    def __init__(self, site_count=10, has_common_prefix=False, **options):
        super().__init__(site_count, **options)
        if has_common_prefix:
            self.wait_for_saves(10)
            self._images = self.create_backups()
        self.common_record = self.checker.chosen[-1 if has_common_prefix else 0]
        self.loop.run_for(12)
        acceptors = [*dict(self.common_record.child_acceptors), *self.list_acceptors()]
        self.witness = self.list_others(acceptors)[0]
        self.others = self.list_others([self.witness])

    def start(self):
        self._images = self.create_backups()
        super().start()

    def restore_others(self):
        self.restore_sites(self.others, self._images, "block_and_reboot")
        for site in self.others:
            disk = self.machines[site].disk
            disk.counter.values = disk.synced_values
        self.start_sites(self.others)

    def run_elections(self, count):
        """Restart the other sites `count` times, and wait for a save after each restart."""
        for _ in range(count):
            self.stop_sites(self.others)
            self.start_sites(self.others)
            self.wait_for_events("saved", 2)

    def wait_for_events(self, event, count, timeout_s=60):
        expected_count = self.event_counts[event] + count
        assert self.loop.run_until(lambda: self.event_counts[event] >= expected_count, timeout_s)


def create_exempt_conflict(site_count=10, **options):
    """Restore images of all sites but the last, which has the lost saves and stays stopped."""
    simulation = ScriptedSimulation(site_count, **options)
    images, restored = simulation.create_backups(), simulation.sites[:-1]
    simulation.loop.run_for(12)
    simulation.stop_sites(simulation.sites)
    simulation.restore_sites(restored, images, "block_and_reboot")
    simulation.start_sites(restored)
    assert simulation.loop.run_until(lambda: simulation.checker.is_exempt, 20)
    simulation.wait_for_saves(3)
    return simulation


def disable_checker(monkeypatch):
    """The checker follows one history for each generation."""
    for name in ("check_event", "check_vote", "check_commit", "check_witnessed", "check_read"):
        monkeypatch.setattr(Checker, name, lambda *arguments: None)
    monkeypatch.setattr(SimulatedBudgets, "record_release", lambda *arguments: None)
    monkeypatch.setattr(Checker, "check_batch", lambda *arguments: arguments[-1])

"""Two histories, made in the one way that looks like a first start."""

from parallax_walk.testbed.simulator.checker import Checker
from tests.simulator.scripted import ScriptedSimulation


class ForkedSimulation(ScriptedSimulation):
    """`witness` keeps the first history. `restore_others` starts a second one without it."""

    def __init__(self, site_count=10, **options):
        super().__init__(site_count, **options)
        self.loop.run_for(12)
        acceptors = [*dict(self.manifest.genesis.child_acceptors), *self.list_acceptors()]
        self.witness = self.list_others(acceptors)[0]
        self.others = self.list_others([self.witness])

    def start(self):
        self._enrolment_images = self.create_backups()
        super().start()

    def restore_others(self):
        self.restore_sites(self.others, self._enrolment_images, "block_and_reboot")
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


def disable_checker(monkeypatch):
    """The checker follows one history for each generation."""
    for name in ("check_event", "check_vote", "check_commit", "check_read"):
        monkeypatch.setattr(Checker, name, lambda *arguments: None)
    monkeypatch.setattr(Checker, "check_batch", lambda *arguments: arguments[-1])

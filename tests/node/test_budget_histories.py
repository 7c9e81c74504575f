"""Random histories: the true spending never passes the limit, and ends up recorded exactly."""

from random import Random

import pytest

from parallax_walk.notes.corpus import SPLITS
from parallax_walk.status import PauseCause
from parallax_walk.training.privacy.budget import Mechanism
from tests.node.budget_consortium import SITE_COUNT, BudgetConsortium

EPSILONS = (4.0, 7.5, 8.0, 12.0)
MECHANISMS = (
    Mechanism("training", 2.0, 0.6),
    Mechanism("training", 3.5, 1.0),
    Mechanism("held_out", 6.0, 1.0),
)
ABSENT_SITE = SITE_COUNT - 1
EVIDENT_RESTORE_METHODS = ("file_copy_and_reboot", "empty_state")


class RandomHistory:
    def __init__(self, consortium, seed):
        self.consortium, self.random = consortium, Random(seed)
        self.backups = [consortium.back_up_machine()]

    def release_results(self):
        for mechanism in self.random.choices(MECHANISMS, k=self.random.randint(1, 6)):
            if self.consortium.release_result(mechanism):
                assert self.consortium.compute_true_shares()[mechanism.split] <= 1

    def take_backup(self):
        self.backups.append(self.consortium.back_up_machine())

    def change_epsilon(self):
        self.consortium.set_privacy(epsilon=self.random.choice(EPSILONS))

    def toggle_share(self):
        self.consortium.set_share_mounted(self.random.random() < 0.6)
        self.consortium.loop.run_for(1.5)

    def damage_copy(self):
        if (path := self.random.choice(self.consortium.budget.copy_paths)).exists():
            data = bytearray(path.read_bytes())
            data[self.random.randrange(len(data))] ^= 1 << self.random.randrange(8)
            path.write_bytes(data)

    def reboot_machine(self):
        self.consortium.reboot_machine()
        self.consortium.start_node()

    def add_run(self):
        """Small releases leave budget for many runs, which the site then combines."""
        for split in SPLITS:
            if self.consortium.release_result(Mechanism(split, self.random.uniform(20, 40), 1.0)):
                assert self.consortium.compute_true_shares()[split] <= 1
        self.reboot_machine()

    def restore_machine(self):
        method = self.random.choice([*EVIDENT_RESTORE_METHODS, "block_and_reboot"])
        self.consortium.restore_machine(self.random.choice(self.backups), method)
        self.consortium.set_share_mounted(self.random.random() < 0.6)
        self.consortium.start_node()

    def restore_with_absent_member(self):
        consortium = self.consortium
        self.return_absent_member()
        backup = consortium.back_up_machine()
        self.release_results()
        consortium.stop_sites([ABSENT_SITE])
        consortium.restore_machine(backup, self.random.choice(EVIDENT_RESTORE_METHODS))
        (consortium.directory / "share" / "copy").unlink(missing_ok=True)
        if fault := self.random.choice([None, "hung", "unmounted"]):
            consortium.run_node_without_budget_files(fault)
        consortium.start_node()
        self.release_results()

    def restore_disk_images(self):
        """Restore site 0 and up to all members but the absent one, as if they had rebooted."""
        consortium = self.consortium
        self.return_absent_member()
        backup = consortium.back_up_machine()
        self.release_results()
        consortium.charge_in_partition(self.random.choice(MECHANISMS), ABSENT_SITE)
        sites = self.random.sample(range(1, ABSENT_SITE), self.random.choice([0, 1, 3, 5]))
        consortium.restore_sites(sites, backup[1], "block_and_reboot")
        consortium.restore_machine(backup, "block_and_reboot")
        (consortium.directory / "share" / "copy").unlink(missing_ok=True)
        consortium.start_sites(sites)
        consortium.start_node(12)
        errors = []
        consortium.backup.announce_spending(consortium.backup.restore_count, errors.append)
        consortium.loop.run_for(2)
        if errors == [None]:
            status, shares = consortium.backup.get_status(), consortium.compute_true_shares()
            assert status.spent_share >= shares["training"] - 1e-9
            assert status.held_out_spent_share >= shares["held_out"] - 1e-9
            self.release_results()
        self.return_absent_member()

    def return_absent_member(self):
        consortium = self.consortium
        consortium.start_site(ABSENT_SITE)
        consortium.set_share_mounted(True)
        consortium.loop.run_for(12)
        if (pause := consortium.get_pause(0)) and pause.cause is PauseCause.NEEDS_RECOVERY:
            consortium.run_recover()
            consortium.loop.run_for(12)
            if "was recovered" in (consortium.backup.get_refusal() or ""):
                consortium.budget.declare_spending({"training": 0.0}, consortium.settings)
                consortium.loop.run_for(2)


@pytest.mark.parametrize(("seed", "reboot_count"), [*((seed, 0) for seed in range(8)), (8, 1)])
def test_true_spending_stays_within_the_limit_and_is_recorded(
    tmp_path, monkeypatch, seed, reboot_count
):
    consortium = BudgetConsortium(tmp_path, monkeypatch, has_share=seed % 2)
    history = RandomHistory(consortium, seed)
    operations = [
        history.take_backup,
        history.change_epsilon,
        history.toggle_share,
        history.damage_copy,
        history.reboot_machine,
        history.restore_machine,
        history.restore_with_absent_member,
        history.restore_disk_images,
        history.return_absent_member,
    ]
    for run_operation in history.random.choices(operations, k=10):
        for _ in range(reboot_count):
            history.add_run()
        history.release_results()
        run_operation()
    history.return_absent_member()
    # A result that never left the site may be forgotten.
    status = consortium.backup.get_status()
    lower = consortium.compute_true_shares()
    upper = consortium.compute_true_shares(consortium.withheld_results)
    assert status.error is None
    for split, share in zip(SPLITS, (status.spent_share, status.held_out_spent_share), strict=True):
        assert lower[split] - 1e-9 <= share <= upper[split] + 1e-9
    assert consortium.releases

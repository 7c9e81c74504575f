"""No restore of whole machines refunds a release, and no restart is charged for one."""

import shutil
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.messages import Spendings, encode_message
from parallax_walk.errors import PrivacyBudgetError, StorageError, WorkerError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.trainer import PrivateVisit, WorkerTrainer
from parallax_walk.overlay.framing import MAX_FRAME_SIZE
from parallax_walk.protocol.spending import Account, Spending
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

SETTINGS, SITE_COUNT = PrivacySettings(), 8
STEP, REPORT = Mechanism("training", 6.0, 1.0), Mechanism("held_out", 5.0, 1.0)


class Consortium:
    """Simulated engines, of which site 0 has real budget files."""

    def __init__(self, directory):
        self.simulation = Simulation(replace(draw_schedule(3, SITE_COUNT), faults=()))
        self.directory, self.image_directory = directory / "site", directory / "image"
        self.directory.mkdir()
        self.budget = PrivacyBudget(self.directory / "budget", [self.directory / "copy"])
        self.simulation.start()
        self.start_sites([0])
        self.release_result(STEP, 1)
        self.simulation.loop.run_for(8)
        shutil.copytree(self.directory, self.image_directory)
        self.images = [dict(machine.disk.values) for machine in self.simulation.machines]

    def release_result(self, mechanism, end_position=None, settings=SETTINGS):
        self.budget.charge_release(mechanism, settings, end_position)
        assert self.backup.announce_spending(settings, self.backup.restore_count) is None

    def stop_sites(self, sites):
        for site in sites:
            self.simulation.stop_site(site, is_silent=False)

    def restore_images(self, sites):
        """Put back the budget files and what `sites` store of the spending, without a trace."""
        shutil.rmtree(self.directory)
        shutil.copytree(self.image_directory, self.directory)
        for site in sites:
            disk = self.simulation.machines[site].disk
            disk.values = {**disk.values, "spending/0": self.images[site]["spending/0"]}

    def start_sites(self, sites):
        """Return at the first moment at which site 0 may release anything."""
        for site in sites:
            self.simulation.start_site(site)
        host = self.simulation.hosts[0]
        replica = host.engine.replica
        assert host.is_alive
        if 0 in sites:
            self.backup = BudgetBackup(
                self.budget, host.engine.spendings, host.boot_id, lambda: replica.is_caught_up
            )
        for _ in range(10_000):
            if replica.is_caught_up:
                return
            self.simulation.loop.run_for(0.002)
        raise AssertionError("site 0 has not caught up")

    def get_shares(self, settings=SETTINGS):
        status = self.budget.read_status(settings)
        return status.spent_share, status.held_out_spent_share


@pytest.fixture
def consortium(tmp_path):
    return Consortium(tmp_path)


def test_each_restore_is_charged_its_reports_and_uncommitted_steps(consortium):
    for _ in range(3):
        consortium.release_result(REPORT)
        consortium.release_result(STEP, 2)
        expected = consortium.get_shares()
        consortium.simulation.loop.run_for(0.3)
        consortium.stop_sites([0])
        consortium.restore_images([0])
        assert consortium.get_shares() < expected
        consortium.start_sites([0])
        assert consortium.get_shares() == pytest.approx(expected)
        consortium.budget.verify_history(2)
    with pytest.raises(PrivacyBudgetError, match="lack 1 of"):
        consortium.budget.verify_history(3)


def test_table_of_600_sites_with_500_restarts_each_fits_in_frames(consortium):
    accounts = [Account(4, "training"), Account(4, "held_out")]
    costs = {(2**52 + index, account): 0.1 for index in range(500) for account in accounts}
    expected = dict.fromkeys(range(1, 600), Spending(1, costs))
    assert len(encode_message(Spendings(expected))) > MAX_FRAME_SIZE
    engine, messages = consortium.simulation.hosts[0].engine, []
    engine.spendings._spendings = expected
    engine.context.network.send_to_neighbors = lambda neighbors, message: messages.append(message)
    engine.spendings.send_table(1)
    assert max(len(encode_message(message)) for message in messages) < MAX_FRAME_SIZE / 10
    assert dict(item for message in messages for item in message.spendings.items()) == expected


def test_one_intact_disk_keeps_the_spending_through_a_blackout(consortium):
    consortium.release_result(REPORT)
    expected, sites = consortium.get_shares(), range(SITE_COUNT)
    consortium.simulation.loop.run_for(15)
    consortium.stop_sites(sites)
    consortium.restore_images(sites[:-1])
    consortium.start_sites(sites)
    consortium.simulation.loop.run_for(8)
    assert consortium.get_shares() == pytest.approx(expected)


def test_release_that_becomes_known_late_is_added_to_the_later_ones(consortium):
    consortium.release_result(REPORT)
    (_, report_share), sites = consortium.get_shares(), range(SITE_COUNT)
    consortium.simulation.loop.run_for(15)
    consortium.stop_sites(sites)
    consortium.restore_images(sites[:-1])
    consortium.start_sites(sites[:-1])
    assert consortium.get_shares()[1] == 0
    consortium.release_result(REPORT)
    consortium.budget.charge_release(REPORT, SETTINGS)
    consortium.start_sites(sites[-1:])
    consortium.simulation.loop.run_for(8)
    assert consortium.backup.announce_spending(SETTINGS, restore_count=1) is None
    assert consortium.get_shares()[1] == pytest.approx(3 * report_share)


def test_restart_leaves_the_files_as_they_are(consortium):
    for delay_s in (0, 0.01, 3):
        consortium.release_result(REPORT)
        expected = consortium.budget.files.read_history()
        consortium.simulation.loop.run_for(delay_s)
        consortium.stop_sites([0])
        consortium.start_sites([0])
        consortium.simulation.loop.run_for(3)
        assert consortium.budget.files.read_history() == expected


def test_costs_under_two_limits_are_restored_once_and_bound_no_lower_limit(consortium):
    low, high = replace(SETTINGS, epsilon=4), replace(SETTINGS, epsilon=16)
    consortium.release_result(STEP, 2, low)
    for position in range(3, 9):
        consortium.release_result(STEP, position, high)
    expected = consortium.get_shares(high)
    consortium.simulation.loop.run_for(1)
    consortium.stop_sites([0])
    consortium.restore_images([0])
    consortium.start_sites([0])
    assert consortium.get_shares(high) == pytest.approx(expected)
    assert consortium.get_shares(low)[0] >= 1


@pytest.mark.parametrize("error_type", [WorkerError, StorageError])
def test_update_is_dropped_if_its_charge_was_lost(consortium, error_type):
    consortium.release_result(STEP, 2)
    outputs = []
    visit = PrivateVisit(
        consortium.backup, SETTINGS, outputs.append, lambda *deltas: outputs.append(deltas)
    )
    consortium.restore_images([])
    if error_type is StorageError:
        consortium.budget.path.write_bytes(b"corrupt" * 100)
    visit.report_deltas("update", 1)
    visit.finish_visit("update")
    assert [type(output) for output in outputs] == [error_type]


def test_update_is_dropped_if_a_lost_cost_arrives_during_its_visit(consortium):
    """The update and the lost steps each fit the budget, and together exceed it."""
    large_step, sites, outputs = Mechanism("training", 1.05, 1.0), range(SITE_COUNT), []
    consortium.release_result(large_step, 2)
    consortium.simulation.loop.run_for(15)
    consortium.stop_sites(sites)
    consortium.restore_images(sites[:-1])
    consortium.start_sites(sites[:-1])
    visit = PrivateVisit(consortium.backup, SETTINGS, outputs.append, None)
    consortium.budget.charge_release(large_step, SETTINGS, 2)
    consortium.start_sites(sites[-1:])
    consortium.simulation.loop.run_for(8)
    assert consortium.get_shares()[0] > 1
    visit.finish_visit("update")
    assert [type(output) for output in outputs] == [WorkerError]


def test_no_visit_is_prepared_before_the_site_has_caught_up(consortium):
    """A preparation can charge a survey, which would offset a lost cost that arrives after it."""
    client, host = Mock(), consortium.simulation.hosts[0]
    manifest, consent = consortium.simulation.manifest, Mock(get_refusal=lambda manifest: None)
    for is_caught_up in (False, True):
        has_started = Mock(return_value=is_caught_up)
        backup = BudgetBackup(consortium.budget, host.engine.spendings, host.boot_id, has_started)
        trainer = WorkerTrainer(client, host.clock, consent, manifest, consortium.budget, backup)
        trainer.prepare_visit(manifest, 1)
        assert client.prepare.called == is_caught_up


def test_cost_is_announced_before_the_first_part_of_an_update(consortium):
    table, positions = consortium.simulation.hosts[0].engine.spendings, []

    def record_position(*_):
        positions.append(table.get_own_spending().data_position)

    visit = PrivateVisit(consortium.backup, SETTINGS, record_position, record_position)
    consortium.budget.charge_release(STEP, SETTINGS, 2)
    visit.report_deltas("update", 1)
    assert positions == [2]

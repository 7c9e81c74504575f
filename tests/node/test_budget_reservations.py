"""Walks in which every site trains and reports through the node's budget code.

The simulator raises at any release that a site's files do not show, or that passes the limit.
"""

import json
import tarfile
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.reservations.collector import Collector
from parallax_walk.engine.reservations.messages import BatchAnnouncement, TableReply
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.protocol.records import Kind
from parallax_walk.storage.layout import RESERVATIONS_KEY, get_reservation_key
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import Mechanism
from tests.simulator.scripted import RESTORE_METHODS, ScriptedSimulation

# The second visit costs this share of a budget, with the margin of its reservation.
MAX_FORFEITED_SHARE = 0.0125


class PrivateWalk(ScriptedSimulation):
    def __init__(self, site_count, seed=0, publish_interval_s=120.0, **options):
        walk = WalkSettings(publish_interval_s=publish_interval_s)
        super().__init__(site_count, seed, link_offsets=(1, 2), walk=walk, **options)
        self.wait_for_updates(self.sites)

    def wait_for_updates(self, sites):
        start = len(self.checker.chosen)

        def list_authors():
            return {item.author for item in self.checker.chosen[start:] if item.kind is Kind.UPDATE}

        assert self.loop.run_until(lambda: list_authors() >= set(sites), 60)

    def change_manifest(self, **fields):
        self.sign_manifest(replace(self.manifest, serial=self.manifest.serial + 1, **fields))
        for site in self.sites:
            self.install_newest_manifest(site)
        self.loop.run_for(1.5)

    def set_privacy(self, **fields):
        training = self.manifest.training
        self.change_manifest(
            training=replace(training, privacy=replace(training.privacy, **fields))
        )

    def compute_shares(self, site, split="training"):
        """Return the true and the recorded share of the budget."""
        privacy = self.manifest.training.privacy
        accountant = create_filter(privacy.epsilon, privacy.delta)
        recorded = self.hosts[site].budget.files.read_history().compute_cost(split, accountant)
        cost = self.budgets.compute_true_cost(site, split, accountant.order)
        return cost / accountant.limit, recorded / accountant.limit

    def compute_excess(self, site):
        true_share, recorded_share = self.compute_shares(site)
        return recorded_share - true_share

    def replace_disk(self, site, backups, method):
        self.stop_sites([site])
        if method == "wipe":
            self.machines[site].wipe_disk(self.create_disk(), self.loop.now)
        else:
            self.restore_sites([site], backups, method)
        self.start_site(site)


@pytest.mark.parametrize("method", ["wipe", "file_copy_and_reboot", "block_and_reboot"])
def test_restore_with_absent_members_forfeits_about_one_percent(method):
    walk = PrivateWalk(10)
    backups = walk.create_backups()
    walk.stop_sites([4, 9])
    for _ in range(2):
        walk.wait_for_updates([0])
    excess = walk.compute_excess(0)
    walk.replace_disk(0, backups, method)
    walk.wait_for_updates([0])
    assert 0 <= walk.compute_excess(0) - excess + 1e-9 < MAX_FORFEITED_SHARE


@pytest.mark.parametrize("seed", range(4))
def test_true_spending_never_passes_epsilon(seed):
    walk, random = PrivateWalk(7, seed, 3.0, lookahead_depth=2 * (seed % 2)), Random(seed)
    walk.set_privacy(planned_visit_count=14)
    backups = [walk.create_backups()]

    def restore_site():
        site, absent_site = random.sample(walk.sites, 2)
        walk.stop_sites([absent_site])
        walk.replace_disk(site, random.choice(backups), random.choice([*RESTORE_METHODS, "wipe"]))
        assert walk.loop.run_until(lambda: walk.hosts[site].budget_backup.is_verified, 60)
        walk.start_site(absent_site)

    def cut_power():
        walk.cut_power(walk.sites)
        walk.start_sites(walk.sites)

    def change_epsilon():
        walk.set_privacy(epsilon=random.choice([7.0, 7.5]))
        restore_site()
        walk.set_privacy(epsilon=8.0)

    def recover_backups():
        walk.restore_sites(walk.sites, backups[-1], "file_copy_and_reboot")
        walk.start_sites(walk.sites)
        walk.loop.run_for(5)
        assert walk.run_recover().may_have_lost_saved_updates

    def is_every_site_verified():
        return all(host.budget_backup.is_verified for host in walk.hosts.values())

    operations = [restore_site, restore_site, cut_power, change_epsilon, recover_backups]
    for run_operation in random.sample(operations, len(operations)):
        backups.append(walk.create_backups())
        walk.loop.run_for(random.uniform(3, 5))
        run_operation()
        assert walk.loop.run_until(is_every_site_verified, 90)
    trainers = [host.trainer for host in walk.hosts.values()]
    assert walk.loop.run_until(lambda: all("is spent" in str(t.get_error()) for t in trainers), 120)
    assert not walk.budgets.exemption_count
    for site in walk.sites:
        assert walk.compute_shares(site)[0] > 0.5
        for split in SPLITS:
            true_share, recorded_share = walk.compute_shares(site, split)
            assert true_share <= min(1, recorded_share + 1e-9)


@pytest.mark.parametrize("is_clean", [False, True])
def test_repeated_reboots_neither_drain_the_budget_nor_grow_the_state(is_clean):
    walk, excesses = PrivateWalk(5), []
    for _ in range(8):
        walk.wait_for_updates([0])
        excesses.append(walk.compute_excess(0))
        if is_clean:
            walk.hosts[0].engine.drain()
        walk.loop.run_for(0.1)
        walk.cut_power([0])
        walk.start_site(0)
    assert excesses[-1] == pytest.approx(excesses[0 if is_clean else 4], abs=1e-9)
    assert is_clean or 0 < excesses[-1] < 0.04
    assert len({key.run_id for key in walk.hosts[0].budget.files.read_history().bounds}) <= 1
    keys = [key for key in walk.machines[1].disk.values if key.startswith(RESERVATIONS_KEY)]
    assert len(keys) == len(walk.sites) + 1


def test_crash_without_a_reboot_forfeits_nothing():
    walk = PrivateWalk(5)
    for _ in range(2):
        walk.wait_for_updates([0])
        assert (
            walk.hosts[1].engine.reservations.stored.table.entries["s000"].reservation.unused_share
        )
        walk.stop_sites([0])
        walk.start_site(0)
    walk.wait_for_updates([0])
    assert not walk.hosts[0].budget.files.read_history().bounds


def test_site_that_stopped_cleanly_forfeits_nothing_with_its_disk():
    walk = PrivateWalk(5)
    walk.wait_for_updates([0])
    walk.hosts[0].engine.drain()
    walk.loop.run_for(1)
    _, expected = walk.compute_shares(0)
    walk.replace_disk(0, None, "wipe")
    assert walk.loop.run_until(lambda: walk.hosts[0].budget_backup.is_verified, 60)
    assert walk.compute_shares(0)[1] == pytest.approx(expected)


@pytest.mark.parametrize("is_paused", [False, True])
def test_report_does_not_wait_for_a_long_visit_or_a_pause(is_paused):
    walk, errors = PrivateWalk(5), []
    walk.get_visit_s = lambda site: 25.0
    walk.change_manifest(walk=replace(walk.manifest.walk, paused=is_paused))
    record = walk.checker.chosen[-1]
    host = walk.hosts[walk.list_others([record.next_holder.site])[0]]
    host.budget.charge_release(Mechanism("held_out", 5.0, 1.0), walk.manifest.training.privacy)
    host.budget_backup.announce_spending(host.budget_backup.restore_count, errors.append)
    walk.loop.run_for(3)
    assert errors == [None] and walk.checker.chosen[-1].step == record.step
    if not is_paused:
        walk.wait_for_saves(1)
        assert walk.checker.chosen[-1].epoch == record.epoch


def test_site_with_an_incomplete_table_releases_nothing_and_leaves_the_route():
    walk = PrivateWalk(5)
    walk.replace_disk(4, None, "wipe")
    host, expected = walk.hosts[4], walk.budgets.releases[4].total()
    handlers = host.engine.context.network._handlers
    receive_reply = handlers[TableReply].pop()
    walk.wait_for_saves(25)
    assert "no neighbor has a complete copy" in host.trainer.get_error()
    assert walk.budgets.releases[4].total() == expected
    handlers[TableReply].append(receive_reply)
    walk.wait_for_updates([4])


@pytest.mark.parametrize("fault", ["missed_batches", "lost_value"])
def test_gap_in_a_table_is_noticed_and_filled(fault):
    walk = PrivateWalk(10)
    [site, *_] = walk.list_others([0, *walk.list_acceptors()])
    if fault == "missed_batches":
        walk.hosts[site].engine.drain()
        walk.hosts[site].engine.context.network._handlers[BatchAnnouncement].clear()
        walk.wait_for_saves(5)
    walk.change_manifest(walk=replace(walk.manifest.walk, paused=True))
    if fault == "lost_value":
        walk.stop_sites([site])
        del walk.machines[site].disk.values[get_reservation_key(0)]
        walk.start_site(site)
    walk.loop.run_for(8)
    own, expected = (walk.hosts[item].engine.reservations.stored.table for item in (site, 0))
    assert own.entries == expected.entries


def test_recovery_ends_a_gap_that_no_site_can_fill(monkeypatch):
    monkeypatch.setattr("parallax_walk.engine.reservations.stored_table.GAP_TIMEOUT_S", 3.0)
    walk = PrivateWalk(5)
    walk.stop_sites(walk.sites)
    for machine in walk.machines:
        del machine.disk.values[RESERVATIONS_KEY]
    walk.start_sites(walk.sites)
    walk.loop.run_for(12)
    assert all("recover --force" in host.trainer.get_error() for host in walk.hosts.values())
    assert "all privacy reservations" in walk.run_recover(waits_for_leases=True).explanation
    walk.wait_for_saves(5)


def test_stall_of_the_reservations_costs_a_site_at_most_one_visit():
    walk = PrivateWalk(5, lookahead_depth=2)
    walk.change_manifest(walk=replace(walk.manifest.walk, visit_deadline_s=1.0))
    walk.wait_for_updates(walk.sites)

    def count_dropped_visits(site):
        charges = walk.hosts[site].budget.files.read_history().charges
        return sum(charges.values()) - walk.budgets.releases[site].total()

    previous_counts = [count_dropped_visits(site) for site in walk.sites]
    for host in walk.hosts.values():
        host.engine.reservations._collector.poll = lambda: None
    walk.loop.run_for(20)
    assert max(count_dropped_visits(site) - previous_counts[site] for site in walk.sites) == 1
    for host in walk.hosts.values():
        del host.engine.reservations._collector.poll
    walk.wait_for_updates(walk.sites)


def test_wiped_site_gets_its_spending_of_0_5_0_while_members_are_absent(monkeypatch):
    with tarfile.open(Path(__file__).parents[1] / "releases/budgets_0_5_0.tar.xz") as archive:
        spending = archive.extractfile("intact.spending").read()
        expected = json.load(archive.extractfile("expected.json"))["intact"]["8.0"]["held_out"]
    with monkeypatch.context() as patch:
        patch.setattr(Collector, "poll", lambda _: None)
        walk = PrivateWalk(10, privacy=PrivacySettings(enabled=False))
    walk.stop_sites(walk.sites)
    for machine in walk.machines:
        del machine.disk.values[RESERVATIONS_KEY]
    monkeypatch.setattr("parallax_walk.migrations.spending._count_genesis_fields", lambda _: 16)
    # It is no neighbor of site 0.
    walk.machines[5].disk.values["spending/0"] = spending
    walk.start_sites(walk.list_others([0, 4, 9]))
    walk.replace_disk(0, None, "wipe")
    walk.set_privacy(enabled=True)
    walk.wait_for_updates([0])
    cost = walk.hosts[0].budget.get_spent_cost("held_out", PrivacySettings())
    assert cost == pytest.approx(expected) and not walk.budgets.declaration_count


def test_consortium_that_0_5_0_enrolled_and_never_ran_needs_no_declaration(monkeypatch):
    monkeypatch.setattr("parallax_walk.migrations.spending._count_genesis_fields", lambda _: 16)
    assert not PrivateWalk(5).budgets.declaration_count


def test_no_batch_extends_a_line_for_which_no_table_is_complete():
    walk = PrivateWalk(5)
    for host in walk.hosts.values():
        state = host.engine.reservations.stored.table.state
        state.parent_ids, state.complete_ids = {}, []
    start = len(walk.checker.chosen)
    walk.loop.run_for(6)
    assert len({record.reservation_batch_id for record in walk.checker.chosen[start:]}) <= 3

"""Ledger copies pass rows that no disk holds, and drop the rows that a recovery abandoned."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from parallax_walk.engine.ledger import stored_rows, sync
from parallax_walk.engine.ledger.sync import NEIGHBOR_TIMEOUT_S
from parallax_walk.overlay.router import LEDGER_PRIORITY
from parallax_walk.protocol.records import Kind, LedgerRow
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.simulator.scripted import ScriptedSimulation


def list_stored_records(simulation, site):
    return [row.record for row in simulation.machines[site].disk.read_rows(1, 10_000)]


def test_row_that_no_running_site_holds_delays_no_other_and_spreads_when_it_returns():
    simulation = ScriptedSimulation(10, link_offsets=(1, 3))
    simulation.loop.run_for(12)
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines[1:]:
        machine.disk.delete_rows([3])
    simulation.machines[9].disk = simulation.create_disk()
    simulation.start_sites(simulation.sites)
    simulation.machines[0].disk.rows.pop(3)
    last_slot = simulation.checker.chosen[-1].slot
    simulation.loop.run_for(15)
    assert simulation.machines[9].disk.find_ledger_gaps(range(1, last_slot)) == [range(3, 4)]
    simulation.loop.run_for(25)
    assert all(machine.disk.ledger_end > last_slot for machine in simulation.machines)

    simulation.machines[0].disk.rows[3] = LedgerRow(simulation.checker.chosen[3], None)
    assert simulation.loop.run_until(lambda: all(3 in m.disk.rows for m in simulation.machines), 20)


@pytest.mark.parametrize("is_child_lost", [False, True])
def test_row_without_a_certificate_or_a_child_is_copied_only_as_a_last_resort(is_child_lost):
    simulation = ScriptedSimulation(10, link_offsets=(1,))
    simulation.loop.run_for(8)
    simulation.stop_sites(simulation.sites)
    disks, record = [machine.disk for machine in simulation.machines], simulation.checker.chosen[4]
    # Only site 0 has slot 4. The child is at most at site 5, which is no neighbor of site 1.
    for site, disk in enumerate(disks):
        disk.delete_rows([4] if site == 5 and not is_child_lost else [4, 5])
        disk.sync()
    disks[0].rows[4] = LedgerRow(record, None)
    simulation.start_sites(simulation.sites)
    started_at = simulation.loop.now
    assert simulation.loop.run_until(lambda: 4 in disks[1].rows, 30)
    assert 5 in disks[1].rows or simulation.loop.now - started_at > NEIGHBOR_TIMEOUT_S
    assert simulation.loop.run_until(lambda: all(4 in disk.rows for disk in disks), 30)


def test_abandoned_rows_are_removed_after_a_failed_write():
    simulation = ScriptedSimulation(10)
    simulation.stop_sites([9])
    plan = simulation.run_recover()
    simulation.wait_for_saves(3)
    slot, disk = plan.entry.record.slot, simulation.machines[9].disk
    parent = simulation.checker.chosen[slot - 3]
    # A branch that starts below the recovery record and ends far beyond the walk.
    for _ in range(500):
        parent = parent.replace_fields(
            slot=parent.slot + 1, parent_hash=parent.hash, kind=Kind.SKIP
        )
        disk.rows[parent.slot] = LedgerRow(parent, None)
    truncate_ledger, attempts = disk.truncate_ledger, []

    def fail_once(*arguments):
        disk.is_full = not attempts
        attempts.append(arguments)
        try:
            return truncate_ledger(*arguments)
        finally:
            disk.is_full = False

    disk.truncate_ledger = fail_once
    simulation.start_sites([9])
    simulation.loop.run_for(25)
    records = list_stored_records(simulation, 9)
    assert all(record in simulation.checker.history.newest for record in records), (
        "abandoned rows remain"
    )
    assert len(attempts) == 2
    assert records[: slot + 3] == simulation.checker.chosen[1 : slot + 4]


def test_site_that_missed_two_recoveries_drops_what_the_first_abandoned():
    simulation = ScriptedSimulation(10, retained_version_count=50)
    backups = simulation.create_backups()
    simulation.loop.run_for(8)
    absent = simulation.list_others(simulation.list_acceptors())[0]
    others = simulation.list_others([absent])
    simulation.stop_sites(simulation.sites)
    simulation.restore_sites(others, backups, "file_copy")
    simulation.start_sites(others)
    assert simulation.expect_recovery()
    simulation.wait_for_saves(25)
    # A later election hides from the absent site that the next recovery is of another history.
    simulation.stop_sites(others)
    simulation.start_sites(others)
    simulation.wait_for_saves(3)
    simulation.run_recover()
    simulation.wait_for_saves(3)
    simulation.stop_sites(others)
    # No row of generation 1 is left to displace the abandoned ones.
    for site in others:
        rows = simulation.machines[site].disk.rows
        for slot in [slot for slot, row in rows.items() if row.record.generation == 1]:
            del rows[slot]
    simulation.start_sites(simulation.sites)
    lineage = simulation.checker.history.newest
    archive = simulation.hosts[absent].engine.publisher.archive
    assert not all(record in lineage for record in list_stored_records(simulation, absent))
    assert not all(version in lineage.published for version in archive.versions)
    simulation.loop.run_for(12)
    assert all(version in lineage.published for version in archive.versions)
    for site in simulation.sites:
        assert all(record in lineage for record in list_stored_records(simulation, site))


def test_long_abandoned_branch_at_most_sites_is_replaced_within_seconds(monkeypatch):
    monkeypatch.setattr(stored_rows, "MAX_ROW_COUNT", 16)
    simulation = ScriptedSimulation(10, link_offsets=(1, 2))
    simulation.wait_for_saves(50)
    slot = simulation.run_recover().entry.record.slot
    simulation.loop.run_for(8)
    simulation.stop_sites(simulation.sites[1:])
    for machine in simulation.machines[1:]:
        parent = simulation.checker.chosen[5]
        for index in range(6, slot - 4):
            record = simulation.checker.chosen[index]
            parent = record.replace_fields(parent_hash=parent.hash, walk_time_ms=0)
            machine.disk.rows[index] = LedgerRow(parent, None)
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(20)
    for site in simulation.sites:
        assert (
            list_stored_records(simulation, site)[:slot] == simulation.checker.chosen[1 : slot + 1]
        )


def test_stored_rows_that_do_not_link_raise_the_alarm():
    simulation = ScriptedSimulation(10)
    disk = simulation.machines[simulation.list_acceptors()[0]].disk
    record = disk.rows[disk.ledger_end].record
    disk.rows[record.slot] = LedgerRow(record.replace_fields(walk_time_ms=0), None)
    with pytest.raises(ViolationError, match="reports a fork"):
        simulation.loop.run_for(8)


def test_row_of_another_history_is_found_although_its_site_restarted_before_the_scan(monkeypatch):
    simulation = ScriptedSimulation(7)
    simulation.loop.run_for(12)
    simulation.stop_sites([6])
    disk, chosen = simulation.machines[6].disk, simulation.checker.chosen
    assert disk.ledger_end > 10
    disk.rows[9] = LedgerRow(chosen[9].replace_fields(kind=Kind.SKIP), disk.rows[9].certificate)
    monkeypatch.setattr(stored_rows, "PRUNING_ROW_COUNT", 4)
    with pytest.raises(ViolationError, match="site 6 reports a fork"):
        simulation.start_site(6)
        simulation.loop.run_for(15)


@pytest.mark.parametrize("certificate_interval", [1, stored_rows.CERTIFICATE_INTERVAL])
def test_row_with_a_damaged_certificate_is_not_copied(monkeypatch, certificate_interval):
    monkeypatch.setattr(sync, "CERTIFICATE_INTERVAL", certificate_interval)
    simulation = ScriptedSimulation(8, link_offsets=(1,))
    simulation.loop.run_for(12)
    disks = [machine.disk for machine in simulation.machines]
    row = next(row for row in disks[0].read_rows(3, 10) if row.certificate)
    first, *others = row.certificate.votes
    certificate = replace(row.certificate, votes=(first._replace(value=b"damaged"), *others))
    slot = row.record.slot
    disks[0].rows[slot] = disks[2].rows[slot] = damaged = LedgerRow(row.record, certificate)
    simulation.stop_sites([1])
    simulation.machines[1].wipe_disk(disk := simulation.create_disk(), simulation.loop.now)
    simulation.start_site(1)
    assert simulation.loop.run_until(lambda: slot in disk.rows, 60)
    assert disk.rows[slot] != damaged


def test_copied_rows_keep_the_certificates_of_an_audit_and_few_others():
    simulation = ScriptedSimulation(8, link_offsets=(1,))
    simulation.wait_for_saves(100)
    simulation.stop_sites([1])
    last_slot = simulation.checker.chosen[-1].slot - 5
    simulation.machines[1].wipe_disk(disk := simulation.create_disk(), simulation.loop.now)
    simulation.start_site(1)
    assert simulation.loop.run_until(lambda: disk.ledger_end > last_slot, 60)
    rows = disk.read_rows(1, last_slot)
    slots = [0, *(row.record.slot for row in rows if row.certificate), last_slot]
    assert len(slots) < len(rows) / 4
    assert all(b - a <= 2 * stored_rows.CERTIFICATE_INTERVAL for a, b in pairwise(slots))
    closing_rows = [row for row in rows if row.record.closes_term]
    assert closing_rows and all(row.certificate for row in closing_rows)


def test_rows_cross_links_on_which_weights_leave_no_room_for_lower_priorities():
    simulation = ScriptedSimulation(8)
    simulation.loop.run_for(8)
    send_frame = simulation.links.send_frame

    def send_urgent_frame(site, neighbor, frame, priority):
        if neighbor != 1 or priority < LEDGER_PRIORITY:
            send_frame(site, neighbor, frame, priority)

    simulation.links.send_frame = send_urgent_frame
    simulation.stop_sites([1])
    simulation.machines[1].wipe_disk(disk := simulation.create_disk(), simulation.loop.now)
    simulation.start_site(1)
    slots = range(1, simulation.checker.chosen[-1].slot)
    assert simulation.loop.run_until(lambda: not disk.find_ledger_gaps(slots), 30)

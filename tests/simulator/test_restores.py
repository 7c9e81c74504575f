"""Restores that could fork the ledger or lose saved updates lose nothing, or pause the walk."""

import pytest

from parallax_walk.engine.messages import Propose
from parallax_walk.protocol.rejoin import MAX_FORMER_ID_COUNT
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.conditions import has_quorums
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.links import MessageFaults
from tests.simulator.scripted import RESTORE_METHODS, ScriptedSimulation

LINK_OFFSETS = (1, 2, 5, 9)


def expect_resumption_without_operator(simulation, absent_sites):
    """`absent_sites` start only if the walk truly needs their weights or their answers."""
    known_hashes, saved = set(simulation.checker.proposed), simulation.checker.saved
    if not simulation.loop.run_until(lambda: saved.keys() - known_hashes, 10):
        assert list(simulation.expect_pause(1).sites) == absent_sites
        simulation.start_sites(absent_sites)
    simulation.expect_resumption()


def restore_beside_stale_sites(simulation, stale, restored, method, has_power_loss):
    """Stop `stale`, let the others walk on and fail, and start `stale` with `restored`."""
    backups, others = simulation.create_backups(), simulation.list_others(stale)
    simulation.stop_sites(stale)
    simulation.wait_for_saves(8)
    (simulation.cut_power if has_power_loss else simulation.stop_sites)(others)
    simulation.restore_sites(restored, backups, method)
    simulation.start_sites(stale + restored)


def create_stale_majority(restore_count, method):
    """Of 24 sites, ten with three acceptors are stale, and other acceptors are restored."""
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    acceptors, holder = simulation.list_acceptors(), simulation.checker.chosen[-1].next_holder.site
    others = sorted(simulation.list_others(acceptors), key=lambda site: site != holder)
    stale, restored = acceptors[:3] + others[:7], acceptors[3 : 3 + restore_count]
    restore_beside_stale_sites(simulation, stale, restored, method, has_power_loss=True)
    return simulation


@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_three_of_five_sites_restored_beside_a_stale_one_wait_for_the_fifth(method):
    simulation = ScriptedSimulation(5)
    restore_beside_stale_sites(simulation, [0], [1, 2, 3], method, has_power_loss=False)
    assert simulation.expect_pause().sites == (4,)
    simulation.start_sites([4])
    simulation.expect_resumption()


@pytest.mark.parametrize(
    ("restore_count", "method"),
    [(3, "file_copy"), (3, "block_and_reboot"), (4, "file_copy_and_reboot")],
)
def test_restored_acceptors_in_a_stale_majority_wait_for_the_others(restore_count, method):
    simulation = create_stale_majority(restore_count, method)
    assert simulation.expect_pause().cause in (PauseCause.NO_EVIDENCE, PauseCause.NEEDS_RECOVERY)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


@pytest.mark.parametrize(
    ("restore_count", "method"), [*zip((5, 7, 6, 7), RESTORE_METHODS, strict=True)]
)
def test_blackout_after_a_save_loses_nothing_without_the_receivers_region(restore_count, method):
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS, region_count=6)
    backups = simulation.create_backups()
    simulation.wait_for_saves(1)
    saved = next(reversed(simulation.checker.saved.values()))
    region = [site for site in simulation.sites if site % 6 == saved.next_holder.site % 6]
    # A later update can be witnessed already. Its weights would be lost with all of their disks.
    receivers = {record.next_holder.site for record in simulation.checker.chosen[saved.slot :]}
    restored = [x for x in simulation.list_acceptors() if x not in receivers][:restore_count]
    simulation.cut_power(simulation.sites)
    simulation.restore_sites(restored, backups, method)
    simulation.start_sites(simulation.list_others(region))
    expect_resumption_without_operator(simulation, region)


def test_hidden_restores_of_all_acceptors_lose_nothing_without_the_receiver():
    simulation = ScriptedSimulation(16)
    backups, saved = simulation.create_backups(), simulation.checker.saved
    while True:
        saved_count = len(saved)
        while len(saved) == saved_count:
            simulation.loop.run_for(0.001)
        record = next(reversed(saved.values()))
        receiver, acceptors = record.next_holder.site, list(dict(record.acceptors))
        if not {receiver, record.author} & {*acceptors, *simulation.list_acceptors()}:
            break
        simulation.loop.run_for(0.2)
        backups = simulation.create_backups()
    simulation.cut_power(simulation.sites)
    simulation.restore_sites(acceptors, backups, "block_and_reboot")
    simulation.start_sites(simulation.list_others([receiver]))
    expect_resumption_without_operator(simulation, [receiver])


def test_record_without_a_certificate_outlives_the_restore_of_its_voters():
    simulation = ScriptedSimulation(16)
    backups, slots, acceptors = [], [], simulation.list_acceptors()

    def drop_votes(now, site, event, fields):
        is_update = event == "proposed" and fields["kind"] == "update"
        if is_update and {site, int(fields["receiver"][1:])}.isdisjoint(acceptors):
            slots.append(fields["slot"])
            backups.extend(simulation.create_backups())
            simulation.links.message_faults.update(
                dict.fromkeys(acceptors, MessageFaults(1, 0, 0, 0))
            )
            simulation.listeners.remove(drop_votes)

    simulation.listeners.append(drop_votes)
    assert simulation.loop.run_until(lambda: simulation.links.message_faults, 10)
    assert simulation.loop.run_until(lambda: len(simulation.checker.chosen) > slots[0], 1)
    assert simulation.checker.chosen[slots[0]].hash not in simulation.checker.saved
    simulation.restore_sites(acceptors, backups, "block_and_reboot")
    simulation.links.message_faults.clear()
    simulation.start_sites(acceptors)
    simulation.expect_resumption()


def test_certificate_exposes_a_hidden_restore_after_a_blackout():
    simulation = ScriptedSimulation(16)
    backups = simulation.create_backups()
    simulation.wait_for_saves(2)
    record = next(reversed(simulation.checker.saved.values()))
    certificate = simulation.hosts[record.next_holder.site].engine.replica.committed.certificate
    restored = [vote.site for vote in certificate.votes if vote.site != record.next_holder.site]
    simulation.cut_power(simulation.sites)
    simulation.restore_sites(restored[:1], backups, "block_and_reboot")
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert simulation.event_counts["restore_detected"], "the restore was not detected"


@pytest.mark.parametrize("method", RESTORE_METHODS[:3])
def test_nearly_all_sites_restored_wait_for_the_three_that_are_off(method):
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(8)
    intact = simulation.list_acceptors()[:3]
    simulation.stop_sites(simulation.sites)
    simulation.restore_sites(simulation.list_others(intact), backups, method)
    simulation.start_sites(simulation.list_others(intact))
    assert "start the 3 absent sites" in simulation.expect_pause().reason
    simulation.start_sites(intact)
    assert not simulation.expect_recovery()


def test_island_with_the_committee_saves_nothing_that_its_restore_could_lose():
    simulation = ScriptedSimulation(24, link_offsets=None)
    backups = simulation.create_backups()
    island = list({*simulation.list_acceptors()[:4], *simulation.get_route()[:5]})
    simulation.set_isolated(island, True)
    known_hashes, step = set(simulation.checker.proposed), simulation.checker.chosen[-1].step
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].step >= step + 3, 3)
    assert simulation.checker.saved.keys() <= known_hashes
    simulation.restore_sites(island, backups, "file_copy")
    simulation.set_isolated(island, False)
    simulation.start_sites(island)
    simulation.expect_resumption()


def test_walk_whose_newest_weights_are_gone_says_so_and_recover_admits_the_loss():
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(12)
    saved_slot = max(record.slot for record in simulation.checker.saved.values())
    hashes = {r.weights_hash for r in simulation.checker.proposed.values() if r.slot >= saved_slot}
    intact = [
        site
        for site, host in simulation.hosts.items()
        if not any(host.engine.weights.get(h) or host.engine.weights.has_file(h) for h in hashes)
    ][:3]
    assert len(intact) == 3
    simulation.restore_sites(simulation.list_others(intact), backups, "file_copy")
    simulation.start_sites(simulation.sites)
    assert "parallax recover" in simulation.expect_pause(30).reason
    assert simulation.run_recover().may_have_lost_saved_updates
    assert simulation.authority.recovery_counts == {"loss": 1}
    simulation.wait_for_saves(3)


def test_wiped_acceptor_waits_for_a_term_that_names_it():
    simulation = ScriptedSimulation(7)
    others = simulation.list_others(simulation.get_route()[:3])
    simulation.stop_sites(others[:3])
    simulation.wipe_sites(others[3:4])
    simulation.start_site(others[3])
    assert set(simulation.expect_pause(8).sites) == set(others[:3])
    simulation.start_sites(others)
    simulation.expect_resumption()


def test_forced_recovery_of_a_healthy_walk_reports_no_loss():
    simulation = ScriptedSimulation(9)
    assert not simulation.run_recover().may_have_lost_saved_updates
    simulation.wait_for_saves(3)


def test_all_acceptors_restored_while_the_others_are_online_need_no_operator():
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    backups = simulation.create_backups()
    simulation.wait_for_saves(4)
    acceptors = simulation.list_acceptors()
    simulation.restore_sites(acceptors, backups, "file_copy_and_reboot")
    simulation.start_sites(acceptors)
    simulation.expect_resumption()


def test_resumption_before_a_recovery_exempts_no_stale_read():
    simulation = ScriptedSimulation(16)
    backups, acceptors = simulation.create_backups(), simulation.list_acceptors()
    simulation.restore_sites(acceptors, backups, "block_and_reboot")
    simulation.start_sites(acceptors)
    simulation.expect_resumption()
    simulation.wait_for_saves(10)
    simulation.run_recover()
    first, last = simulation.checker.chosen[0], simulation.checker.chosen[-1]
    with pytest.raises(ViolationError, match="served step 0 after"):
        simulation.checker.check_read(0, first.published, None, [last])


def test_blackout_and_rolling_reboots_need_no_operator():
    simulation = ScriptedSimulation(12, link_offsets=(1, 3))
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    for site in simulation.sites:
        simulation.cut_power([site])
        simulation.start_sites([site])
        simulation.loop.run_for(0.5)
    simulation.expect_resumption()


def test_acceptor_that_reboots_again_and_again_in_a_blackout_counts_as_no_restore():
    simulation = ScriptedSimulation(9)
    simulation.cut_power(simulation.sites)
    site = simulation.list_acceptors()[0]
    for _ in range(MAX_FORMER_ID_COUNT + 5):
        simulation.start_site(site)
        simulation.loop.run_for(0.1)
        simulation.cut_power([site])
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


def test_acceptor_killed_before_a_slow_disk_stored_its_voter_id_counts_as_no_restore():
    simulation = ScriptedSimulation(7)
    machine = simulation.machines[3]
    simulation.cut_power([3])
    machine.disk_slowdown = 1e5
    simulation.start_site(3)
    simulation.wait_for_saves(8)
    simulation.cut_power(simulation.sites)
    machine.disk_slowdown = 1
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


@pytest.mark.parametrize("is_file_listed", [False, True])
def test_loss_of_the_weights_of_several_uncommitted_records_is_reported_soon(is_file_listed):
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    acceptors = simulation.list_acceptors()
    while set(simulation.get_route()[:5]) & set(acceptors):
        simulation.wait_for_saves(1)
    # The acceptors miss proposals from different slots on, so that they have four tails.
    for sites in (acceptors[:4], acceptors[4:5], acceptors[5:6]):
        for site in sites:
            simulation.hosts[site].engine.context.network._handlers[Propose].clear()
        simulation.loop.run_for(0.45)
    simulation.stop_sites(simulation.sites)
    engines = [simulation.hosts[site].engine for site in acceptors]
    assert len({engine.replica.state.acceptor.chain.tail for engine in engines}) == 4
    for machine in simulation.machines:
        machine.disk.blobs = dict.fromkeys(machine.disk.blobs, b"damaged") if is_file_listed else {}
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(25)
    pauses = list(map(simulation.get_pause, simulation.sites))
    assert all(pause and pause.cause is PauseCause.NO_WEIGHTS for pause in pauses)


def test_blackout_before_the_first_write_of_a_site_that_has_not_rejoined_is_no_restore():
    simulation = ScriptedSimulation(16)
    site = next(
        item for item in simulation.get_route()[3:] if item not in simulation.list_acceptors()
    )
    machine = simulation.machines[site]
    simulation.stop_sites([site])
    machine.wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.set_isolated([site], True)
    simulation.start_site(site)
    simulation.loop.run_for(0.1)
    simulation.stop_sites([site])
    simulation.start_site(site)
    host = simulation.hosts[site]
    host.run_io = lambda function, callback: None
    host.engine._quorum_reads.poll = lambda: None
    simulation.set_isolated([site], False)

    def is_receiver():
        return simulation.checker.chosen[-1].next_holder == host.engine.context.holder

    simulation.loop.run_until(is_receiver, 15)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


class ImagedSimulation(ScriptedSimulation):
    """Keeps an image of each disk from before the first start."""

    def start(self):
        self.images = self.create_backups()
        super().start()


@pytest.mark.parametrize("lookahead_depth", [0, 6])
def test_images_of_half_of_the_members_from_before_their_first_start_need_a_recovery(
    lookahead_depth,
):
    """A quorum of acceptors is intact, but the other half of the members is no witness quorum."""
    simulation = ImagedSimulation(18, link_offsets=LINK_OFFSETS, lookahead_depth=lookahead_depth)
    simulation.wait_for_saves(10)
    acceptors = simulation.list_acceptors()
    restored = acceptors[:3] + simulation.list_others(acceptors)[:6]
    simulation.cut_power(restored)
    simulation.restore_sites(restored, simulation.images, "block_and_reboot")
    simulation.start_sites(restored)
    simulation.loop.run_for(5)
    assert not has_quorums(simulation, {*simulation.sites}, {*simulation.sites})
    assert not simulation.expect_recovery()

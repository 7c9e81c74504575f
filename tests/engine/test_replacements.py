"""The members replace a committee without an operator, and say what they lack if they cannot."""

import pytest

from parallax_walk.engine.context import Context
from parallax_walk.engine.timeouts import REPLACEMENT_DELAY_S
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import UPGRADE_REMOVED_COUNT_KEY, WITNESS_KEY
from tests.simulator.forked import ForkedSimulation
from tests.simulator.scripted import ScriptedSimulation

LINK_OFFSETS = (1, 2, 5, 9)


def expect_saves_and_reads(simulation, site):
    simulation.wait_for_saves(5, timeout_s=30)
    reads = []
    simulation.send_read(site, None, lambda: reads.append(site))
    assert simulation.loop.run_until(lambda: reads, 6)
    assert (simulation.checker.is_exempt, simulation.manifest.generation) == (False, 0)


def wipe_sites(simulation, sites):
    simulation.stop_sites(sites)
    for site in sites:
        simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)


def test_blackout_resumes_at_exactly_a_replacement_quorum():
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    simulation.cut_power(simulation.sites)
    simulation.start_sites(range(14))
    pause = simulation.expect_pause()
    assert (pause.cause, pause.site_count) == (PauseCause.NO_EVIDENCE, 1)
    assert simulation.event_counts["replacement_started"] == 0
    simulation.start_site(pause.sites[-1])
    expect_saves_and_reads(simulation, 0)


def test_wiped_members_count_only_after_they_have_rejoined():
    simulation = ScriptedSimulation(16)
    acceptors = simulation.list_acceptors()
    *wiped, absent = simulation.list_others(acceptors)[:6]
    simulation.cut_power(simulation.sites)
    wipe_sites(simulation, wiped)
    simulation.start_sites(simulation.list_others([absent]))
    assert simulation.expect_pause().sites == (absent,)
    simulation.start_site(absent)
    expect_saves_and_reads(simulation, wiped[0])
    simulation.cut_power(simulation.sites)
    simulation.start_sites([*wiped, *acceptors[1:]])
    expect_saves_and_reads(simulation, wiped[0])


def test_cut_off_acceptors_are_replaced_and_publication_outlasts_their_leases():
    simulation = ScriptedSimulation(16)
    cut_off, counts = simulation.list_acceptors()[:4], simulation.event_counts
    site = simulation.list_others(cut_off)[0]
    simulation.set_isolated(cut_off, True)
    assert simulation.loop.run_until(lambda: counts["committee_replaced"], 15)
    replaced_at = simulation.loop.now
    expect_saves_and_reads(simulation, site)
    step = simulation.get_status(site).published_step
    assert simulation.loop.run_until(lambda: simulation.get_status(site).published_step > step, 60)
    assert simulation.loop.now - replaced_at >= RECOVERY_DELAY_S
    simulation.set_isolated(cut_off, False)
    expect_saves_and_reads(simulation, cut_off[0])
    assert (counts["committee_replaced"], counts["fork_detected"]) == (1, 0)


@pytest.mark.parametrize("seed", range(3))
def test_saved_update_survives_the_loss_of_its_four_voters_disks_in_a_blackout(seed):
    simulation = ScriptedSimulation(16, seed)
    record = next(reversed(simulation.checker.saved.values()))
    row = simulation.machines[record.next_holder.site].disk.rows[record.slot]
    simulation.cut_power(simulation.sites)
    wipe_sites(simulation, [vote.site for vote in row.certificate.votes])
    simulation.start_sites(simulation.sites)
    expect_saves_and_reads(simulation, 0)
    assert simulation.checker.history.newest.has_retained(record)


def test_loss_of_every_copy_of_a_saved_update_is_named_and_fences_nobody():
    simulation = ScriptedSimulation(16)
    simulation.cut_power(simulation.sites)
    for machine in simulation.machines:
        machine.disk.blobs.clear()
    simulation.start_sites(simulation.sites)
    pause, step = simulation.expect_pause(), simulation.hosts[0].engine.replica.anchor.step
    assert pause.cause is PauseCause.NO_WEIGHTS
    assert f"up to step {step};" in pause.reason
    assert simulation.event_counts["replacement_started"] == 0
    assert simulation.run_recover().may_have_lost_saved_updates


def test_another_candidate_finishes_after_one_fails_with_the_promises():
    simulation = ScriptedSimulation(16)
    candidates = []
    simulation.listeners.append(
        lambda now, site, event, fields: event == "replacement_started" and candidates.append(site)
    )
    stopped = simulation.list_acceptors()[:4]
    simulation.stop_sites(stopped)
    while not candidates:
        simulation.loop.run_for(0.001)
    simulation.loop.run_for(0.008)
    simulation.stop_sites(candidates)
    others = simulation.list_others([*stopped, *candidates])
    assert simulation.hosts[others[0]].engine.replica.state.awaits_replacement
    simulation.start_sites(stopped)
    expect_saves_and_reads(simulation, others[0])


def test_state_without_witnesses_also_needs_four_acceptors(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Context, "plan_memberships", lambda context, parent: ())
        simulation = ScriptedSimulation(24)
        simulation.cut_power(simulation.sites)
    for disk in (machine.disk for machine in simulation.machines):
        values = {key: item for key, item in disk.synced_values.items() if key != WITNESS_KEY}
        disk.values = disk.synced_values = values | {UPGRADE_REMOVED_COUNT_KEY: b"\0"}
    absent = sorted(simulation.list_acceptors()[:4])
    running = simulation.list_others(absent)
    simulation.start_sites(running)
    simulation.loop.run_for(15)
    assert simulation.event_counts["replacement_started"] == 0
    assert simulation.get_pause(running[0])[2:4] == (tuple(absent), 1)
    simulation.start_site(absent[0])
    expect_saves_and_reads(simulation, running[0])


@pytest.mark.parametrize("is_wiped", [False, True])
def test_enrolment_images_of_the_acceptors_start_no_second_walk_beside_evident_restores(is_wiped):
    simulation = ForkedSimulation(16)
    acceptors = list(dict(simulation.manifest.genesis.child_acceptors))
    others = simulation.list_others(acceptors)
    simulation.restore_sites(acceptors, simulation._images, "block_and_reboot")
    if is_wiped:
        wipe_sites(simulation, others)
    else:
        simulation.restore_sites(others, simulation._images, "file_copy_and_reboot")
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(15)
    assert {simulation.get_pause(site).cause for site in simulation.sites} == {
        PauseCause.NEEDS_RECOVERY
    }
    assert {simulation.get_status(site).slot for site in simulation.sites} == {0}


def test_members_that_have_never_run_complete_the_quorum_after_a_blackout(monkeypatch):
    start_site = ScriptedSimulation.start_site

    def start_isolated(simulation, site):
        if site >= 6:
            simulation.set_isolated([site], True)
        start_site(simulation, site)

    with monkeypatch.context() as patch:
        patch.setattr(ScriptedSimulation, "start_site", start_isolated)
        simulation = ScriptedSimulation(8)
    assert simulation.hosts[7].engine.replica.state.identity.has_lost_state
    simulation.cut_power(simulation.sites)
    for site in (6, 7):
        simulation.set_isolated([site], False)
    simulation.start_sites(simulation.sites)
    expect_saves_and_reads(simulation, 7)


def test_acceptor_that_starts_late_does_not_postpone_the_replacement():
    simulation = ScriptedSimulation(24, link_offsets=LINK_OFFSETS)
    late_site, loop = min(simulation.list_acceptors()), simulation.loop
    simulation.cut_power(simulation.sites)
    count = simulation.event_counts["caught_up"]
    simulation.start_sites(simulation.list_others([late_site]))
    assert loop.run_until(lambda: simulation.event_counts["caught_up"] == count + 23, 5)
    loop.run_for(0.55 * REPLACEMENT_DELAY_S)
    simulation.start_site(late_site)
    assert loop.run_until(lambda: simulation.event_counts["committee_replaced"], 1.2)
    expect_saves_and_reads(simulation, late_site)
    assert simulation.event_counts["replacement_started"] == 1

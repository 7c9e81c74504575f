"""Acceptors that missed a recovery must not confirm the old generation's published step."""

import pytest

from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.simulator.forked import disable_checker
from tests.simulator.scripted import ScriptedSimulation

MANIFEST_SIZE = 1_000_000


@pytest.mark.parametrize("fault", ["partition", "suspension", "restart"])
def test_returning_acceptors_confirm_no_read_of_the_old_generation(fault):
    simulation = ScriptedSimulation(
        16, link_offsets=(1, 2, 3, 5), link_mbit_s=20, manifest_size=MANIFEST_SIZE
    )
    acceptors = simulation.list_acceptors()
    holder = simulation.checker.chosen[-1].next_holder.site
    # Without the token, these commit nothing and stay in their term.
    island = sorted(acceptors, key=lambda site: site == holder)[:5]
    island += simulation.list_others([holder, *acceptors])[:2]
    reader_site = simulation.list_others(island)[0]
    old_step = simulation.checker.chosen[-1].published.step

    def set_fault(is_active):
        if fault == "partition":
            simulation.set_isolated(island, is_active)
        elif fault == "restart":
            (simulation.stop_sites if is_active else simulation.start_sites)(island)
        else:
            # The links between the suspended sites stay open, because neither end times out.
            simulation.set_isolated(island, is_active)
            for site in island:
                host = simulation.hosts[site]
                if is_active:
                    host.backlog = []
                else:
                    simulation.set_paused(site, False)

    def send_reads():
        while True:
            for site in island:
                simulation.send_read(site, None, lambda site=site: answering_sites.add(site))
            yield 0.05

    set_fault(True)
    simulation.loop.run_for(4)
    simulation.run_recover(waits_for_leases=True)
    new_reads, answering_sites = [], set()
    assert simulation.loop.run_until(
        lambda: simulation.checker.chosen[-1].published.step > old_step + 2, 30
    )
    simulation.send_read(reader_site, None, lambda: new_reads.append(reader_site))
    assert simulation.loop.run_until(lambda: new_reads, 10)
    simulation.loop.run_script(send_reads())
    set_fault(False)
    # The checker raises at any stock read that is older than an earlier one.
    assert simulation.loop.run_until(lambda: answering_sites == set(island), 30)
    assert {simulation.hosts[site].engine.replica.anchor.generation for site in island} == {1}


def test_suspended_site_serves_no_stale_read():
    simulation, reads = ScriptedSimulation(5), []
    simulation.set_isolated([0], True)
    simulation.hosts[0].backlog = []
    simulation.wait_for_saves(10)
    simulation.send_read(1, None, lambda: reads.append(1))
    assert simulation.loop.run_until(lambda: reads, 5)
    simulation.hosts[0].backlog = None
    simulation.send_read(0, None, lambda: reads.append(0))
    simulation.loop.run_for(2)
    assert reads == [1]


def test_recovery_that_hears_enough_acceptors_waits_for_no_lease():
    simulation = ScriptedSimulation(16)
    simulation.stop_sites(simulation.list_others(simulation.list_acceptors())[:5])
    started_at = simulation.loop.now
    assert not simulation.run_recover().may_have_lost_saved_updates
    assert simulation.loop.now - started_at < 10


def test_no_read_goes_back_and_no_step_repeats_after_a_lossy_recovery():
    simulation = ScriptedSimulation(16)
    checker = simulation.checker
    simulation.wait_for_saves(10)
    kept, backups = checker.chosen[-3], simulation.create_backups()
    simulation.wait_for_saves(10)
    lost, island = checker.history.witnessed, [15]
    simulation.stop_sites(island)
    others = simulation.list_others(island)
    simulation.restore_sites(others, backups, "file_copy")
    simulation.start_sites(others)
    assert simulation.expect_recovery()
    steps = [record.step for record in checker.saved.values()]
    assert len(set(steps)) == len(steps)
    answers, host = [], simulation.hosts[0]
    host.engine.reads.resolve_version(lost.published.step, answers.append)
    simulation.loop.run_for(0.1)
    assert answers[0].step >= checker.plans[-1].entry.record.published.step > lost.step
    newest, initial = checker.chosen[-1], checker.chosen[0].published
    assert 0 < kept.published.step < lost.published.step
    for site, version, seen_publications in [
        (0, kept.published, [kept, lost]),
        (0, initial, [kept, lost]),
        (0, kept.published, [lost, newest]),
        # Site 15 is still in generation 0.
        (15, kept.published, [lost]),
        (15, lost.published, [newest]),
    ]:
        with pytest.raises(ViolationError, match=f"served step {version.step} after"):
            checker.check_read(site, version, None, seen_publications)


def test_recovery_after_a_restore_of_the_authority_and_all_manifests_repeats_no_step(monkeypatch):
    simulation, published_steps = ScriptedSimulation(3), []
    backups, manifest = simulation.create_backups(), simulation.manifest
    disable_checker(monkeypatch)
    monkeypatch.setattr(simulation.checker, "check_recovery", lambda plan: False)
    for _ in range(2):
        simulation.restore_sites(simulation.sites, backups, "file_copy")
        simulation.manifests.clear()
        for machine in simulation.machines:
            machine.signed_manifest = simulation.sign_manifest(manifest)
        simulation.start_sites(simulation.sites)
        simulation.loop.run_for(5)
        simulation.authority.start_recovery()
        simulation.loop.run_until(lambda: not simulation.authority.is_recovering, 60)
        published_steps.append(simulation.manifest.recovery.record.published.step)
        simulation.loop.run_for(10)
        published_steps.append(simulation.get_status(0).published_step)
    assert published_steps == sorted(published_steps)

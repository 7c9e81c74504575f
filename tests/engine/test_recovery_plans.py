"""`parallax recover` finds weights to resume from, and says truly what can be lost."""

from msgspec.structs import replace

from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.storage.layout import ACCEPTOR_KEY
from tests.simulator.scripted import ScriptedSimulation


def test_plan_reports_no_loss_only_with_continuous_acceptors_or_a_replacement_quorum():
    simulation = ScriptedSimulation(10)
    assert not simulation.run_recover().may_have_lost_saved_updates
    simulation.wait_for_saves(3)
    simulation.cut_power(simulation.sites)
    acceptors = simulation.list_acceptors()
    simulation.start_sites(
        simulation.list_others([acceptors[0], *simulation.list_others(acceptors)[:2]])
    )
    plan = simulation.run_recover()
    assert plan.may_have_lost_saved_updates
    assert "6 of 7 acceptors have rebooted" in plan.explanation
    simulation.wait_for_saves(3)


def test_plan_falls_back_to_an_older_version():
    simulation = ScriptedSimulation(8)
    simulation.loop.run_for(15)
    older = simulation.hosts[0].engine.publisher.list_published()[-3]
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines:
        blobs = machine.disk.blobs
        machine.disk.delete_blobs([n for n in blobs if not n.startswith(older.weights_hash.hex())])
    simulation.start_sites(simulation.sites)
    assert simulation.loop.run_until(
        lambda: simulation.get_status(0).pause_cause == "no_weights", 30
    )
    plan = simulation.run_recover()
    assert plan.may_have_lost_saved_updates
    assert plan.entry.record.weights_hash == older.weights_hash
    simulation.wait_for_saves(10)
    reads = []
    simulation.send_read(0, None, lambda: reads.append(0))
    assert simulation.loop.run_until(lambda: reads, 10)


def test_no_recovery_is_needed_while_any_site_has_the_weights():
    simulation = ScriptedSimulation(16)
    simulation.stop_sites(simulation.sites)
    records = list(simulation.checker.proposed.values())[-3:]
    recent = [site for record in records for site in (record.author, record.next_holder.site)]
    keeper = simulation.list_others([*simulation.list_acceptors(), *recent])[0]
    blobs = {}
    for machine in simulation.machines:
        blobs, machine.disk.blobs = blobs | machine.disk.blobs, {}
    simulation.machines[keeper].disk.blobs = blobs
    # The files are pinned only by a certificate that names them.
    disk, newest = (
        simulation.machines[keeper].disk,
        simulation.machines[simulation.list_acceptors()[0]].disk,
    )
    disk.values = disk.values | {ACCEPTOR_KEY: newest.values[ACCEPTOR_KEY]}
    simulation.start_sites(simulation.sites)
    simulation.wait_for_saves(3)


def test_plan_is_refused_without_a_new_generation_and_each_generation_waits_for_the_leases():
    simulation = ScriptedSimulation(9)
    stopped = simulation.list_acceptors()[:4]
    simulation.stop_sites(stopped)
    site = simulation.list_others(stopped)[0]
    planner = simulation.hosts[site].engine.recovery_planner
    results = []
    planner.plan_recovery(results.append)
    assert simulation.loop.run_until(lambda: results, 10)
    assert "has already started" in str(results.pop())
    for generation in (1, 2):
        manifest = simulation.manifest
        simulation.sign_manifest(
            replace(manifest, serial=manifest.serial + 1, generation=generation)
        )
        simulation.install_newest_manifest(site)
        simulation.loop.run_for(2)
        planner.plan_recovery(results.append)
        started_at = simulation.loop.now
        assert simulation.loop.run_until(lambda: results, RECOVERY_DELAY_S + 15)
        assert simulation.loop.now - started_at >= RECOVERY_DELAY_S, results
        assert results.pop().entry.record.generation == generation

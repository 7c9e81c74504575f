"""Sites report missing weights although two resumers supersede each other's ballots."""

from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.messages import Propose
from parallax_walk.status import PauseCause
from tests.simulator.scripted import ScriptedSimulation


def test_superseded_resumer_reports_missing_weights(monkeypatch):
    simulation = ScriptedSimulation(5)
    simulation.loop.run_for(0.2)
    holder = simulation.checker.chosen[-1].next_holder.site
    witnesses = [holder, simulation.list_others([holder])[-1]]
    restored = simulation.list_others(witnesses)
    # Only the witnesses accept the next update, and then they lose their weight files.
    for site in restored:
        simulation.hosts[site].engine.context.network._handlers[Propose].clear()
    simulation.loop.run_for(1)
    simulation.stop_sites(simulation.sites)
    for site in witnesses:
        disk = simulation.machines[site].disk
        disk.delete_blobs(list(disk.blobs))
        simulation.checker.survivors.reset_site(site, disk)
    simulation.restore_sites(restored, simulation.create_backups(), "file_copy")
    # Each then stands although the other has an open ballot.
    monkeypatch.setattr(Watchdog, "_record_heartbeat", lambda *arguments: None)
    simulation.start_sites(simulation.sites)
    resumers = set()

    def record_resumer(now, site, event, fields):
        if event == "resumption_started":
            resumers.add(site)

    simulation.listeners.append(record_resumer)
    assert simulation.loop.run_until(lambda: len(resumers) == 2, 30)
    assert simulation.expect_pause(20).cause is PauseCause.NO_WEIGHTS
    simulation.run_recover()
    simulation.wait_for_saves(3)

"""A restarted site rejoins through seven replies if it can, and otherwise through a majority."""

from parallax_walk.testbed.simulator import links
from tests.simulator.test_restore_limit import create_meshed_simulation


def restart_acceptors(restart_count):
    """Restart acceptors together, and return how each rejoined."""
    simulation = create_meshed_simulation(16)
    simulation.start()
    simulation.loop.run_for(15)
    sources = {}

    def record_source(now, site, event, fields):
        if event == "rejoined":
            sources[site] = fields["source"]

    simulation.listeners.append(record_source)
    sites = [voter.site for voter in simulation.checker.chosen[-1].child_acceptors][:restart_count]
    for site in sites:
        simulation.stop_site(site, is_silent=False)
    for site in sites:
        simulation.start_site(site)
    step = simulation.checker.chosen[-1].step
    simulation.loop.run_for(15)
    assert simulation.checker.chosen[-1].step > step + 5
    assert sources.keys() == set(sites)
    return list(sources.values())


def test_two_restarted_acceptors_ask_only_the_other_five(monkeypatch):
    # An acceptor whose first links take over 0.25 s to connect rightly asks a majority.
    monkeypatch.setattr(links, "MAX_REDIAL_DELAY_S", 0.0)
    assert restart_acceptors(2) == ["quorum", "quorum"]


def test_a_restarted_committee_asks_a_majority():
    assert restart_acceptors(7).count("majority") >= 5

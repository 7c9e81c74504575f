"""The walk resumes although the log of every acceptor is damaged."""

from parallax_walk.protocol.messages import Votes
from tests.engine.test_diff_backups import list_lost_steps
from tests.engine.test_diff_log import Traffic, create_simulation


def test_acceptors_without_weights_vote_for_an_election_of_accepted_records():
    simulation = create_simulation(20)
    traffic, sites = Traffic(simulation), simulation.list_acceptors()
    chosen = simulation.checker.chosen
    # Otherwise the learner would be asked as the author or the receiver of the committed record.
    assert simulation.loop.run_until(lambda: chosen[-1].author == chosen[-1].learner, 5)
    simulation.loop.run_for(0.5)
    ballot = chosen[-1].ballot
    traffic.is_lost = lambda site, neighbor, message: (
        isinstance(message, Votes) and message.ballot == ballot
    )
    simulation.loop.run_for(0.5)
    newest = max(simulation.checker.proposed.values(), key=lambda record: record.slot)
    simulation.stop_sites({*sites, newest.next_holder.site})
    for site in sites:
        simulation.machines[site].record_lost_files(simulation.loop.now)
        simulation.machines[site].disk.blobs.clear()
    simulation.start_sites(simulation.sites)
    simulation.wait_for_saves(30, timeout_s=40)
    assert not list_lost_steps(simulation, simulation.checker.saved.values())

"""Around a change of acceptors, two sites can collect reservation requests at once."""

from parallax_walk.engine.reservations.client import RETRY_INTERVAL_S
from parallax_walk.engine.reservations.messages import ReservationRequest
from tests.simulator.scripted import ScriptedSimulation


def test_request_of_a_displaced_batch_is_announced_without_a_repeat():
    simulation = ScriptedSimulation(9)
    simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    engines = [simulation.hosts[site].engine for site in simulation.sites]
    batches, (first, second, *_) = [], simulation.list_acceptors()
    collector = engines[0].reservations._collector
    record_announcement = collector.record_announcement
    collector.record_announcement = lambda x: (batches.append(x.batch), record_announcement(x))
    for site, destination in ((0, first), (1, second)):
        request = ReservationRequest(engines[site].reservations.own_entry, False)
        engines[site].context.network.send(destination, request)
        # The second batch starts just before the first is announced.
        simulation.loop.run_for(0.012)
    simulation.loop.run_for(RETRY_INTERVAL_S / 4)
    lineage = engines[0].context.announced_batch_ids
    site_ids = {item for batch in batches if batch.batch_id in lineage for item in batch.entries}
    assert site_ids == {"s000", "s001"}

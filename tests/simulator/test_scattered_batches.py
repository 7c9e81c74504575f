"""The reservation tables become complete if each batch is on some disk, although none has all."""

from itertools import pairwise

from tests.simulator.scripted import ScriptedSimulation


def test_tables_with_complementary_gaps_complete_each_other():
    simulation = ScriptedSimulation(6, link_offsets=(1,))
    simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    batch_id = simulation.checker.history.witnessed.reservation_batch_id
    tables = [host.engine.reservations.stored.table for host in simulation.hosts.values()]
    links = list(pairwise(tables[0].list_lineage(batch_id)))
    assert len(links) > 2
    for index, table in enumerate(tables):
        table.state.complete_ids = []
        table.state.parent_ids = dict((links[:1], links[1:2], links[2:])[index % 3])
    assert simulation.loop.run_until(
        lambda: all(table.check_completeness(batch_id) for table in tables), 15
    )

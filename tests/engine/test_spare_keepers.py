"""Acceptors whose links carry the diffs keep the log, so that saves have five keepers."""

import pytest

from parallax_walk.engine.log.recipients import is_outpaced, is_spare_acceptor
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Entry
from tests.engine.test_diff_log import create_simulation


def count_spare_sites(load, burst_ratio=1, fast_count=4):
    """`fast_count` acceptors are fast, and the diffs take the share `load` of the others' links."""
    simulation = create_simulation(20)
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    context, chain = engine.context, engine.replica.committed
    record, sites = chain.anchor, simulation.list_acceptors()
    interval_ms = record.walk_time_ms / record.step
    slow_rate = record.diff_size / (interval_ms / 1000) / load
    context.network.get_path_rate = lambda site: (
        slow_rate * (100 if site in sites[:fast_count] else 1)
    )
    record = record.replace_fields(
        typical_interval_ms=round(interval_ms / burst_ratio),
    )
    chain = Chain(chain.certificate, (Entry(record, chain.entries[0].walk_state),))
    return sum(is_spare_acceptor(context, chain, site) for site in sites)


@pytest.mark.parametrize(("load", "burst_ratio", "expected_count"), [(0.4, 4, 0), (1.5, 1, 3)])
def test_only_a_lasting_overload_leaves_four_keepers(load, burst_ratio, expected_count):
    assert count_spare_sites(load, burst_ratio) == expected_count


@pytest.mark.parametrize(("load", "expected_count"), [(0.1, 0), (0.4, 2)])
def test_acceptor_that_is_far_slower_than_five_keepers_leaves_its_link_free(load, expected_count):
    assert count_spare_sites(load, fast_count=5) == expected_count


def test_short_visits_do_not_make_a_site_seem_outpaced():
    simulation = create_simulation(20)
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    context, chain = engine.context, engine.replica.committed
    record = chain.anchor.replace_fields(typical_visit_ms=1)
    rate = 2 * record.diff_size / (record.typical_interval_ms / 1000)
    context.network.get_path_rate = lambda site: rate
    chain = Chain(chain.certificate, (Entry(record, chain.entries[0].walk_state),))
    assert not is_outpaced(context, chain, context.site)

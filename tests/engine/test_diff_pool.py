"""The limits of the pool of staged diffs."""

import pytest

from parallax_walk.engine.log import diff_pool
from tests.simulator.scripted import ScriptedSimulation

DIFF_SIZE, DEPTH = 10_000, 8


@pytest.fixture
def pool():
    simulation = ScriptedSimulation(12, lookahead_depth=DEPTH, parameter_count=100)
    return simulation.hosts[0].engine.diff_pool


def count_hits(pool, waiting_count):
    """Use each of 100 diffs after `waiting_count` further ones have arrived."""
    hashes, hit_count = [bytes([index]) for index in range(100 + waiting_count)], 0
    for index, diff_hash in enumerate(hashes):
        pool.add_diff(diff_hash, bytes(DIFF_SIZE))
        if index >= waiting_count:
            hit_count += pool.get_diff(hashes[index - waiting_count]) is not None
            pool.mark_logged(hashes[index - waiting_count])
    return hit_count


def test_pool_holds_the_diffs_that_wait_at_its_depth(monkeypatch, pool):
    monkeypatch.setattr(diff_pool, "MEMORY_BUDGET_BYTES", 4 * DIFF_SIZE)
    assert count_hits(pool, 2 * DEPTH) == 100


def test_full_pool_keeps_the_diffs_that_are_needed_next(monkeypatch, pool):
    monkeypatch.setattr(diff_pool, "MEMORY_BUDGET_BYTES", DIFF_SIZE // 2)
    assert 75 <= count_hits(pool, DEPTH + 1) < 100
    assert len(pool._waiting.diffs) <= diff_pool.MAX_BUDGET_RATIO // 2


def test_diffs_that_no_record_names_make_way_for_new_ones(monkeypatch, pool):
    monkeypatch.setattr(diff_pool, "MEMORY_BUDGET_BYTES", DIFF_SIZE // 2)
    for index in range(100):
        pool.add_diff(b"unused %d" % index, bytes(DIFF_SIZE))
    assert count_hits(pool, 2) >= 100 - diff_pool.WAITING_DIFFS_PER_VISIT * (DEPTH + 1)

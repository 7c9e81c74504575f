"""An error of a site's own machine is no verdict on the data of another site."""

from collections import Counter

from parallax_walk.engine.log import diff_pool
from parallax_walk.node.scheduler import convert_error
from tests.engine.test_diff_log import create_simulation


def test_acceptors_check_a_diff_again_after_running_out_of_memory(monkeypatch):
    simulation = create_simulation()
    summarize_diff, attempt_counts = diff_pool.summarize_diff, Counter()

    def fail_for_one_diff(blob, parameter_count):
        attempt_counts[blob] += 1
        if list(attempt_counts)[10:11] == [blob] and attempt_counts[blob] <= 8:
            raise convert_error(MemoryError())
        return summarize_diff(blob, parameter_count)

    monkeypatch.setattr(diff_pool, "summarize_diff", fail_for_one_diff)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    simulation.wait_for_saves(60)
    diff_hash = diff_pool.compute_hash(list(attempt_counts)[10])
    assert any(x.visit and x.visit.diff_hash == diff_hash for x in simulation.checker.chosen)
    assert not simulation.event_counts["diff_rejected"]
    assert not simulation.event_counts["regeneration_started"]


def test_copies_of_a_diff_share_one_check(monkeypatch):
    simulation, jobs = create_simulation(), []
    pool = simulation.hosts[0].engine.diff_pool
    blob = next(iter(pool._logged.diffs.values())).blob
    monkeypatch.setattr(simulation.hosts[0], "run_compute", lambda job, _: jobs.append(job))
    for _ in range(5):
        pool.add_diff(b"another hash", blob, receipt_site=1)
    assert len(jobs) == 1

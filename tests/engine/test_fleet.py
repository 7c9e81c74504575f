"""Asking every member for its report."""

import pytest

from parallax_walk.engine.fleet import ATTEMPT_COUNT, ATTEMPT_INTERVAL_S, RESULT_LIFETIME_S
from parallax_walk.status import MemberReport
from tests.simulator.scripted import ScriptedSimulation


@pytest.fixture
def simulation():
    simulation = ScriptedSimulation(12, link_offsets=(1, 2))
    simulation.request_counts = dict.fromkeys(simulation.sites, 0)
    # The requests that each site ignores.
    simulation.lost_counts = {}
    for site in simulation.sites:

        def create_report(callback, site=site):
            simulation.request_counts[site] += 1
            if simulation.request_counts[site] > simulation.lost_counts.get(site, 0):
                callback(MemberReport(f"release {site}", 1, 1))

        simulation.hosts[site].engine.fleet.create_report = create_report
    return simulation


def collect_reports(simulation, timeout_s, caller_count=1):
    results = []
    for _ in range(caller_count):
        simulation.hosts[0].engine.fleet.collect_reports(results.append)
    assert simulation.loop.run_until(lambda: len(results) == caller_count, timeout_s)
    return {site: report.release for site, report in results[-1].items()}


def test_sites_are_asked_only_on_demand_and_once_for_all_callers(simulation):
    simulation.loop.run_for(RESULT_LIFETIME_S)
    assert set(simulation.request_counts.values()) == {0}
    for expected_count in (1, 2):
        for _ in range(2):
            reports = collect_reports(simulation, 0.5, caller_count=3)
            assert reports == {site: f"release {site}" for site in simulation.sites}
        simulation.loop.run_for(RESULT_LIFETIME_S)
        assert set(simulation.request_counts.values()) == {expected_count}


def test_lost_request_is_repeated_and_a_silent_site_is_left_out(simulation):
    simulation.lost_counts = {5: 1, 6: ATTEMPT_COUNT}
    reports = collect_reports(simulation, ATTEMPT_COUNT * ATTEMPT_INTERVAL_S + 0.1)
    assert set(reports) == set(simulation.sites) - {6}
    assert simulation.request_counts[4] == 1

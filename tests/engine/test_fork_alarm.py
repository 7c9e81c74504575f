"""Sites that meet a second history stop, and stay stopped until `parallax recover`."""

import pytest

from parallax_walk.errors import ReadRefusedError
from parallax_walk.testbed.simulator.checker import Checker
from tests.simulator.forked import ForkedSimulation, disable_checker


@pytest.fixture(params=[False, True], ids=["genesis", "common_prefix"])
def simulation(request, monkeypatch):
    simulation = ForkedSimulation(has_common_prefix=request.param, retained_version_count=1000)
    disable_checker(monkeypatch)
    simulation.stop_sites([simulation.witness])
    simulation.restore_others()
    return simulation


def run_other_history(simulation, duration_s, has_later_election):
    simulation.loop.run_for(duration_s)
    simulation.run_elections(has_later_election)


def read_version(simulation, site):
    results = []
    simulation.hosts[site].engine.reads.resolve_version(0, results.append)
    assert simulation.loop.run_until(lambda: results, 10)
    return results[0]


@pytest.mark.parametrize(("age_s", "has_later_election"), [(6, False), (40, False), (20, True)])
def test_every_site_stops_and_keeps_both_histories(simulation, age_s, has_later_election):
    run_other_history(simulation, age_s, has_later_election)
    own_anchor = simulation.hosts[simulation.witness].engine.replica.writer.list_states()[0].anchor
    simulation.start_site(simulation.witness)
    simulation.loop.run_for(5)
    assert simulation.event_counts["fork_detected"] == len(simulation.sites)
    assert simulation.hosts[simulation.witness].engine.replica.anchor == own_anchor

    simulation.stop_sites(simulation.sites)
    simulation.start_sites(simulation.sites)
    proposal_count = simulation.event_counts["proposed"]
    simulation.loop.run_for(20)
    assert simulation.event_counts["proposed"] == proposal_count
    for site in simulation.sites:
        status = simulation.get_status(site)
        assert status.has_fork
        assert "two histories" in status.pause_reason
        assert isinstance(read_version(simulation, site), ReadRefusedError)


@pytest.mark.parametrize("has_later_election", [False, True])
@pytest.mark.parametrize("keeps_witness_history", [False, True])
def test_recover_ends_the_alarm_and_drops_the_versions_of_the_other_history(
    simulation, monkeypatch, keeps_witness_history, has_later_election
):
    run_other_history(simulation, 25, has_later_election)
    sites = [simulation.list_others([simulation.witness])[0], simulation.witness]
    chosen_site, other_site = sites[::-1] if keeps_witness_history else sites
    abandoned = simulation.hosts[other_site].engine.publisher.list_published()[-1]
    simulation.start_site(simulation.witness)
    simulation.loop.run_for(5)
    # The operator chooses the history by the site that plans the recovery.
    planner = simulation.hosts[chosen_site].engine.recovery_planner
    plan_recovery, plans = planner.plan_recovery, []
    monkeypatch.setattr(type(planner), "plan_recovery", lambda _, callback: plan_recovery(callback))
    monkeypatch.setattr(Checker, "check_recovery", lambda checker, plan: plans.append(plan))
    simulation.authority.start_recovery()
    assert simulation.loop.run_until(lambda: plans, 60)
    assert plans[0].may_have_lost_saved_updates
    assert (plans[0].entry.record.author == simulation.witness) == keeps_witness_history
    engine = simulation.hosts[other_site].engine
    assert simulation.loop.run_until(lambda: engine.replica.anchor.generation == 1, 10)
    assert abandoned not in engine.publisher.list_published()
    saved_count = simulation.event_counts["saved"]
    simulation.loop.run_for(10)
    assert simulation.event_counts["saved"] > saved_count + 5
    assert not any(simulation.get_status(site).pause_reason for site in simulation.sites)
    common = simulation.common_record
    for site in sites:
        assert common.published in simulation.hosts[site].engine.publisher.list_published()
        assert not common.slot or simulation.machines[site].disk.rows[common.slot].record == common

"""No update beyond its limit is saved, and the walk goes on without its author."""

import dataclasses

import pytest

from parallax_walk.engine.visits import update_job
from parallax_walk.engine.visits.backoff import MIN_FAULT_EXCLUSION_S, VisitBackoff
from parallax_walk.testbed.simulator import trainer
from tests.simulator.scripted import ScriptedSimulation


def corrupt_updates(monkeypatch, faulty_site):
    create_update = trainer.create_update

    def create_faulty_update(weights, site, data_position):
        update = create_update(weights, site, data_position)
        if site == faulty_site:
            update = dataclasses.replace(update, deltas=update.deltas.astype("<i4"))
            update.deltas[0] ^= 1 << 22
        return update

    monkeypatch.setattr(trainer, "create_update", create_faulty_update)


def list_named_sites(simulation):
    return {tuple(simulation.get_status(site).faulty_sites) for site in simulation.sites}


def list_authors(simulation, first_slot):
    return {record.author for record in simulation.checker.chosen[first_slot:] if record.visit}


@pytest.mark.parametrize("lookahead_depth", [0, 3])
@pytest.mark.parametrize("checking_sites", ["all", "others", "other_acceptors"])
def test_faulty_site_is_named_and_returns_after_its_repair(
    monkeypatch, lookahead_depth, checking_sites
):
    """The checker replays healthy updates, so it raises if a faulty one is committed."""
    monkeypatch.setattr("parallax_walk.engine.visits.backoff.MIN_FAULT_EXCLUSION_S", 20.0)
    simulation = ScriptedSimulation(9, lookahead_depth=lookahead_depth)
    acceptors = simulation.list_acceptors()
    [site, *_] = simulation.list_others(acceptors) if checking_sites == "others" else acceptors
    # The simulator does not know of this fault. Its bound on waits still applies to all others.
    eligibility = simulation.checker.eligibility
    is_withheld = eligibility._is_withheld
    monkeypatch.setattr(eligibility, "_is_withheld", lambda x: x != site and is_withheld(x))
    with monkeypatch.context() as patch:
        corrupt_updates(patch, site)
        patch.setattr(simulation.checker, "has_faulty_machine", True)
        if checking_sites != "all":
            patch.setattr(update_job, "check_update", lambda *_: None)
            update_check = simulation.hosts[site].engine.weights.update_check
            patch.setattr(update_check, "check_proposal", lambda _: None)
        expected = {(simulation.get_site_id(site),)}
        assert simulation.loop.run_until(lambda: list_named_sites(simulation) == expected, 15)
        slot = len(simulation.checker.chosen)
        simulation.wait_for_saves(24, timeout_s=15)
        assert list_authors(simulation, slot) == set(simulation.list_others([site]))
        assert list_named_sites(simulation) == expected
        assert "times the most" in simulation.get_status(site).trainer_error
    assert simulation.loop.run_until(lambda: site in list_authors(simulation, slot), 30)
    simulation.loop.run_for(2)
    assert list_named_sites(simulation) == {()}


def test_one_faulty_acceptor_excludes_no_author(monkeypatch):
    simulation = ScriptedSimulation(7)
    simulation.checker.has_faulty_machine = True
    engine = simulation.hosts[0].engine
    monkeypatch.setattr(engine.weights.update_check, "_compute_limit", lambda _: 1e-9)
    epoch = simulation.checker.chosen[-1].epoch
    simulation.wait_for_saves(20, timeout_s=15)
    assert engine.context.event_counts["diff_rejected"] > 10
    assert (list_named_sites(simulation), simulation.checker.chosen[-1].epoch) == ({()}, epoch)


def test_exclusion_doubles_while_the_fault_returns():
    now = 0.0
    backoff = VisitBackoff(lambda: now)
    for factor in (1, 2, 4):
        backoff.record_fault("a bit flipped")
        now += factor * MIN_FAULT_EXCLUSION_S - 1
        assert backoff.is_excluded_for_fault
        now += 1
        assert not backoff.is_excluded_for_fault and backoff.fault
        backoff.record_success()
        assert backoff.fault is None

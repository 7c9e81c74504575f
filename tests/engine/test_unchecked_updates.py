"""An update beyond its limit that reaches the acceptors just after a new manifest."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.visits import update_job
from tests.engine.test_oversized_updates import corrupt_updates, list_named_sites
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

MANIFEST_BUG = expect_failure("an acceptor has no limit for a record of an earlier manifest")


@pytest.mark.parametrize("has_new_manifest", [False, pytest.param(True, marks=MANIFEST_BUG)])
def test_oversized_update_is_not_chosen(monkeypatch, has_new_manifest):
    simulation = ScriptedSimulation(9)
    checker, loop = simulation.checker, simulation.loop
    site = simulation.get_route()[3]
    checker.has_faulty_machine = True
    corrupt_updates(monkeypatch, site)
    # The fault occurs after the author's own checks.
    monkeypatch.setattr(update_job, "check_update", lambda *_: None)
    update_check = simulation.hosts[site].engine.weights.update_check
    monkeypatch.setattr(update_check, "check_proposal", lambda _: None)

    def push_manifest(time, event_site, event, fields):
        if (event_site, event, simulation.manifest.serial) == (site, "proposed", 1):
            simulation.sign_manifest(replace(simulation.manifest, serial=2))
            for other_site in simulation.list_others([site]):
                simulation.install_newest_manifest(other_site)

    if has_new_manifest:
        simulation.listeners.append(push_manifest)
    # The checker would raise here, when its replay gives other weights.
    choose_record, first_slot = checker._choose_record, len(checker.chosen)

    def intercept_record(record):
        is_faulty = record.author == site and record.visit and record.slot >= first_slot
        check_known_bug(not is_faulty, f"a quorum has voted for slot {record.slot}")
        choose_record(record)

    monkeypatch.setattr(checker, "_choose_record", intercept_record)
    expected = {(simulation.get_site_id(site),)}
    assert loop.run_until(lambda: list_named_sites(simulation) == expected, 15)
    simulation.wait_for_saves(5)

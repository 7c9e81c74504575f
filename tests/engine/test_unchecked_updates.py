"""An update beyond its limit that reaches the acceptors just after a new manifest."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.visits import update_job
from tests.engine.test_oversized_updates import corrupt_updates, list_named_sites
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize("lookahead_depth", [0, 3])
@pytest.mark.parametrize("manifest", ["same", "newer", "newer_and_missed"])
def test_oversized_update_is_not_chosen(monkeypatch, manifest, lookahead_depth):
    simulation = ScriptedSimulation(9, lookahead_depth=lookahead_depth)
    checker, loop = simulation.checker, simulation.loop
    site = simulation.get_route()[3 + lookahead_depth]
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
                if manifest == "newer_and_missed":
                    del simulation.hosts[other_site].engine.context.recent_training[1]

    if manifest != "same":
        simulation.listeners.append(push_manifest)
    # The checker would raise here, when its replay gives other weights.
    choose_record, first_slot = checker._choose_record, len(checker.chosen)

    def intercept_record(record):
        assert not (record.author == site and record.visit and record.slot >= first_slot)
        choose_record(record)

    monkeypatch.setattr(checker, "_choose_record", intercept_record)
    if manifest == "newer_and_missed":
        # The election discards the update, and the author is not blamed yet.
        assert loop.run_until(lambda: checker.chosen[-1].epoch, 15)
        assert simulation.event_counts["diff_rejected"]
        return
    expected = {(simulation.get_site_id(site),)}
    assert loop.run_until(lambda: list_named_sites(simulation) == expected, 15)
    simulation.wait_for_saves(5)


@pytest.mark.parametrize("is_missed", [False, True])
def test_healthy_update_is_not_held_against_its_author_under_a_lower_limit(is_missed):
    simulation = ScriptedSimulation(9)
    manifest, contexts = simulation.manifest, [x.engine.context for x in simulation.hosts.values()]
    author = simulation.get_route()[3]
    # The checker otherwise raises at any refusal. The end of the test asserts whether one occurs.
    simulation.checker.has_faulty_machine = is_missed

    def lower_limit(time, site, event, fields):
        if (site, fields.get("kind"), simulation.manifest.serial) == (author, "update", 1):
            training = replace(manifest.training, grid_ratio=1.0)
            simulation.sign_manifest(replace(manifest, serial=2, training=training))
            for other_site in simulation.list_others([author]):
                simulation.install_newest_manifest(other_site)
                if is_missed:
                    del contexts[other_site].recent_training[1]

    simulation.listeners.append(lower_limit)
    assert simulation.loop.run_until(lambda: simulation.manifest.serial == 2, 15)
    # The next visit, whose stand-in ignores the settings, takes 0.4 s.
    simulation.loop.run_for(0.3)
    assert bool(simulation.event_counts["diff_rejected"]) == is_missed
    assert contexts[author].visit_backoff.fault is None

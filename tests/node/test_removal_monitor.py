"""An early result is not delivered after `parallax data remove`."""

import asyncio
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node import removal_monitor
from parallax_walk.node.removal_monitor import (
    POLL_INTERVAL_S,
    RemovalMonitor,
    create_removal_monitor,
)
from parallax_walk.notes.dataset import open_notes
from parallax_walk.waiting import wait_until
from tests.admin.consortia import run_command
from tests.notes.note_files import encode_rows
from tests.simulator.scripted import ScriptedSimulation


def test_removal_is_noticed_and_reading_is_not(tmp_path):
    directory = tmp_path / "notes"
    (tmp_path / "a.csv").write_text("mrn,text\np1,cough\np2,fever\n")
    (tmp_path / "ids.txt").write_text("p1\n")
    run_command("data", "prepare", tmp_path / "a.csv", "--output", directory)
    config = NotesConfig(directory=str(directory))
    open_notes(config)
    monitor = RemovalMonitor(config)
    monitor.start_monitoring(60)
    open_notes(config)
    time.sleep(5 * POLL_INTERVAL_S)
    assert not monitor.has_removal
    run_command("data", "remove", directory, "--patients-file", tmp_path / "ids.txt")
    asyncio.run(wait_until(lambda: monitor.has_removal, 30))
    # A removal that matches no stored note must have the same effect.
    monitor.start_monitoring(60)
    time.sleep(5 * POLL_INTERVAL_S)
    run_command("data", "remove", directory, "--patients-file", tmp_path / "ids.txt")
    asyncio.run(wait_until(lambda: monitor.has_removal, 30))
    monitor.start_monitoring(0)
    assert not monitor.has_removal


def start_import(tmp_path, *rows):
    """Run it in another process, because a process does not see its own file locks."""
    (path := tmp_path / "export.csv").write_bytes(
        encode_rows(("mrn", "note_id", "text", "status"), *rows)
    )
    arguments = ["data", "prepare", path, "--output", tmp_path / "notes", "--source", "table"]
    arguments += ["--status-column", "status"]
    return subprocess.Popen([sys.executable, "-m", "parallax_walk", *arguments])


@pytest.mark.parametrize("is_private", [False, True])
def test_import_drops_no_private_result_and_waits_for_it_after_an_erasure(tmp_path, is_private):
    rows = [(f"p{index}", f"n{index}", f"cough {index}", "final") for index in range(3)]
    assert start_import(tmp_path, *rows[:2]).wait(120) == 0
    config, has_result = NotesConfig(directory=str(tmp_path / "notes")), True
    monitor = RemovalMonitor(config, lambda: has_result)
    monitor.start_monitoring(300, is_private)
    assert start_import(tmp_path, rows[2]).wait(120) == 0
    time.sleep(3 * POLL_INTERVAL_S)
    assert not monitor.has_removal
    retraction = start_import(tmp_path, (*rows[0][:3], "entered-in-error"))
    if is_private:
        asyncio.run(wait_until((tmp_path / "notes" / "last-erasure").exists, 120))
        with pytest.raises(subprocess.TimeoutExpired):
            retraction.wait(2)
        has_result = False
    assert retraction.wait(120) == 0
    assert monitor.has_removal != is_private
    monitor.start_monitoring(0)


@pytest.mark.parametrize("status", ["final", "entered-in-error"])
def test_any_import_drops_the_result_in_a_paused_walk_and_none_waits(tmp_path, status):
    rows = [(f"p{index}", f"n{index}", f"cough {index}", "final") for index in range(2)]
    assert start_import(tmp_path, *rows).wait(120) == 0
    simulation = ScriptedSimulation(3)
    engine, manifest = simulation.hosts[0].engine, simulation.manifest
    engine.context.set_manifest(replace(manifest, walk=replace(manifest.walk, paused=True)))
    engine.context.has_early_visit = True
    monitor = create_removal_monitor(NotesConfig(directory=str(tmp_path / "notes")), engine)
    monitor.start_monitoring(300)
    time.sleep(3 * POLL_INTERVAL_S)
    assert not monitor.has_removal
    assert start_import(tmp_path, (*rows[0][:3], status)).wait(120) == 0
    asyncio.run(wait_until(lambda: monitor.has_removal, 30))


@pytest.mark.parametrize("has_update", [False, True])
def test_erasure_waits_for_no_failed_or_overdue_visit(tmp_path, monkeypatch, has_update):
    monkeypatch.setattr(removal_monitor, "MAX_RESULT_WAIT_S", 0.0)
    rows = [(f"p{index}", f"n{index}", f"cough {index}", "final") for index in range(2)]
    assert start_import(tmp_path, *rows).wait(120) == 0
    monitor = RemovalMonitor(NotesConfig(directory=str(tmp_path / "notes")), lambda: True)
    monitor.start_monitoring(300)
    monitor.record_result(has_update)
    assert start_import(tmp_path, (*rows[0][:3], "entered-in-error")).wait(120) == 0
    assert monitor.has_removal == has_update


def test_only_ready_site_drops_its_early_visit_when_lookahead_ends():
    simulation = ScriptedSimulation(3, lookahead_depth=3)
    for site in (1, 2):
        simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.wait_for_saves(10)
    context, manifest = simulation.hosts[0].engine.context, simulation.manifest
    assert simulation.loop.run_until(lambda: context.has_early_visit, 30)
    training = replace(manifest.training, lookahead_depth=0)
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, training=training))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(5)
    assert not context.has_early_visit


def test_early_result_is_dropped_and_trained_again():
    simulation, events = ScriptedSimulation(8, lookahead_depth=3), []
    context = simulation.hosts[0].engine.context
    assert simulation.loop.run_until(lambda: context.has_early_visit, 30)

    def record_event(now, site, event, fields):
        if site == 0 and (event.startswith("early_visit") or fields.get("kind") == "update"):
            events.append(event)

    simulation.listeners.append(record_event)
    context.host.trainer.has_removed_notes = lambda: "early_visit_started" not in events
    assert simulation.loop.run_until(lambda: "proposed" in events, 30)
    assert events.index("early_visit_dropped") < events.index("early_visit_started")
    assert events.index("early_visit_started") < events.index("proposed")


@pytest.mark.parametrize(
    ("has_removal", "starts_next_visit"), [(False, False), (True, False), (True, True)]
)
def test_discarded_result_is_not_proposed_again_after_a_removal(has_removal, starts_next_visit):
    # A site that waits for its reservation passes, and then has no update to discard.
    privacy = PrivacySettings(enabled=False)
    simulation, losses = ScriptedSimulation(8, lookahead_depth=16, privacy=privacy), []
    simulation.wait_for_saves(30)
    site = next(item for item in simulation.sites if item not in simulation.list_acceptors())
    lookahead, outbound = (
        simulation.hosts[site].engine._lookahead,
        simulation.links.list_crossing([site]),
    )
    trainer, is_removal_noticed = simulation.hosts[site].trainer, False
    start_visit = trainer.start_visit

    def reset_monitor_and_start_visit(*arguments, **options):
        nonlocal is_removal_noticed
        is_removal_noticed = False
        start_visit(*arguments, **options)

    def record_update(now, author, event, fields):
        nonlocal is_removal_noticed
        if starts and author == site and event == "proposed" and fields["kind"] == "update":
            # The simulated loss is random, so it identifies a result.
            losses.append(fields["loss"])
            is_removal_noticed = has_removal and len(losses) == 1
            if not starts_next_visit:
                lookahead._may_start_visit = lambda _: False

    trainer.start_visit = reset_monitor_and_start_visit
    trainer.has_removed_notes = lambda: is_removal_noticed
    # The site's proposal is lost, and an election replaces its record.
    proposer = simulation.hosts[site].engine._proposer
    propose, starts, require = proposer.propose, [], lookahead._weights.require

    def cut_links_and_propose(event, *arguments, **options):
        if starts and not losses and event.child.record.visit:
            simulation.links.set_cut(outbound, True)
        propose(event, *arguments, **options)

    def require_or_repeat_weights(schedule):
        if len(losses) == 1 and starts_next_visit:
            return starts[-1]
        start = require(schedule)
        starts.extend(filter(None, [start]))
        return start

    assert simulation.loop.run_until(lambda: not lookahead._visit, 5)
    proposer.propose, lookahead._weights.require = cut_links_and_propose, require_or_repeat_weights
    simulation.listeners.append(record_update)
    assert simulation.loop.run_until(lambda: losses, 5)
    if starts_next_visit:
        assert simulation.loop.run_until(lambda: not is_removal_noticed, 1)
    assert simulation.loop.run_until(lambda: simulation.event_counts["regenerated"], 10)
    simulation.links.set_cut(outbound, False)
    assert simulation.loop.run_until(lambda: len(losses) > 1, 30)
    assert simulation.event_counts["regeneration_started"]
    assert (losses[1] == losses[0]) != has_removal

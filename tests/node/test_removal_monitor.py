"""An early result is not delivered after `parallax data remove`."""

import asyncio
import time

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.node.removal_monitor import POLL_INTERVAL_S, RemovalMonitor
from parallax_walk.notes.dataset import open_notes
from parallax_walk.waiting import wait_until
from tests.admin.consortia import run_command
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
    # An import without a retraction must have the same effect as one with it.
    monitor.start_monitoring(60)
    time.sleep(5 * POLL_INTERVAL_S)
    run_command("data", "prepare", tmp_path / "a.csv", "--output", directory)
    asyncio.run(wait_until(lambda: monitor.has_removal, 30))
    monitor.start_monitoring(0)
    assert not monitor.has_removal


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

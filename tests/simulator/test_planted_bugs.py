import re

import pytest

from parallax_walk.testbed.simulator.runner import run_schedule
from parallax_walk.testbed.simulator.schedule import draw_schedule
from tests.simulator.planted_bugs import PLANTED_BUGS

MAX_SCHEDULE_COUNT = 150


@pytest.mark.parametrize("bug", PLANTED_BUGS, ids=lambda bug: bug.install.__name__)
def test_planted_bug_is_caught(bug, monkeypatch):
    bug.install(monkeypatch)
    for seed in range(MAX_SCHEDULE_COUNT):
        schedule = draw_schedule(seed, 8, bug.fault_kinds)
        if re.match(bug.pattern, run_schedule(schedule).violation or ""):
            break
    else:
        pytest.fail(f"no violation matches {bug.pattern!r} in {MAX_SCHEDULE_COUNT} schedules")
    monkeypatch.undo()
    assert run_schedule(schedule).violation is None

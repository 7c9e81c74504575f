"""A worker that waits on purpose, as in a probe or a padded step, must not look hung."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from parallax_walk.training import padding
from parallax_walk.workers import channel
from parallax_walk.workers.load_watchdog import MIN_WAKEUP_COUNT, STALL_TIMEOUT_S


@pytest.mark.parametrize(
    "wait_until",
    [padding.sleep_until, channel.WorkerChannel(Mock()).receive],
    ids=["sleep", "read"],
)
def test_wait_wakes_often_enough_for_the_watchdog_and_ends_on_time(monkeypatch, wait_until):
    times, deadline = [0.0], 2 * STALL_TIMEOUT_S + 0.1

    def advance_time(*arguments):
        times.append(times[-1] + arguments[-1])
        return [], [], []

    clock = SimpleNamespace(monotonic=lambda: times[-1], sleep=advance_time)
    monkeypatch.setattr(padding, "time", clock)
    monkeypatch.setattr(channel, "time", clock)
    monkeypatch.setattr(channel, "select", SimpleNamespace(select=advance_time))
    wait_until(deadline)
    assert times[-1] == pytest.approx(deadline)
    assert times[MIN_WAKEUP_COUNT] < STALL_TIMEOUT_S / 2

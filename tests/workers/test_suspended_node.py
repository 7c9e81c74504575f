"""A suspension of the node does not count towards its worker's deadline."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from parallax_walk.training.padding import DEADLINE_GRACE_S
from parallax_walk.workers import load_watchdog, trainer_client

DEADLINE_S = 30.0


@pytest.mark.parametrize("suspension_s", [0.0, 100.0])
@pytest.mark.parametrize("suspended_at", [5.0, DEADLINE_S + DEADLINE_GRACE_S])
def test_worker_is_killed_after_its_running_time(monkeypatch, suspension_s, suspended_at):
    times = [0.0]

    async def advance_time(duration_s):
        is_suspended = times[-1] < suspended_at <= times[-1] + duration_s
        times.append(times[-1] + duration_s + is_suspended * suspension_s)

    monkeypatch.setattr(load_watchdog, "asyncio", SimpleNamespace(sleep=advance_time))
    monkeypatch.setattr(load_watchdog, "time", SimpleNamespace(monotonic=lambda: times[-1]))
    asyncio.run(trainer_client._enforce_deadline(connection := Mock(), DEADLINE_S))
    connection.fail.assert_called_once()
    read_s = suspension_s > 0 and suspended_at > DEADLINE_S
    assert times[-1] == DEADLINE_S + DEADLINE_GRACE_S + suspension_s + read_s

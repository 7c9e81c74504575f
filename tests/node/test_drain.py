"""How long a node waits after SIGTERM."""

import asyncio
import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest

from parallax_walk.node import main


@pytest.mark.parametrize(("handoff_timeout_s", "stall_timeout_s"), [(100, 0), (0.01, 10)])
@pytest.mark.parametrize(("is_handing_off", "has_queued_frames"), [(True, False), (False, True)])
def test_drain_outlasts_its_timeout_during_a_handoff(
    monkeypatch, is_handing_off, has_queued_frames, handoff_timeout_s, stall_timeout_s
):
    monkeypatch.setattr(main, "HANDOFF_TIMEOUT_S", handoff_timeout_s)
    for name in ("ANNOUNCEMENT_DELAY_S", "DRAIN_TIMEOUT_S", "FLUSH_TIMEOUT_S"):
        monkeypatch.setattr(main, name, 0.01)
    site, links = Mock(is_handing_off=is_handing_off, is_drained=False), Mock()
    links.has_queued_frames.return_value = has_queued_frames
    site.weights.get_stall_timeout_s.return_value = stall_timeout_s

    async def run_scenario():
        task = asyncio.create_task(main._drain_site(site, links, Mock(awaits_result=False)))
        done, _ = await asyncio.wait([task], timeout=0.3)
        assert not done
        site.is_handing_off = links.has_queued_frames.return_value = False
        await asyncio.wait_for(task, 30)

    asyncio.run(run_scenario())


def test_node_exits_if_its_disk_hangs_during_the_stop(monkeypatch):
    has_exited = threading.Event()
    exit_process = Mock(side_effect=lambda _: has_exited.set())
    monkeypatch.setattr(main, "os", Mock(_exit=exit_process))
    monkeypatch.setattr(main, "CLOSE_TIMEOUT_S", 0.01)
    host = Mock(close=lambda: has_exited.wait(30))
    main._close_host(host)
    exit_process.assert_called_once_with(1)
    assert host.log_event.call_args.args[0].name == "storage_failed"


def test_stopped_node_exits_while_an_executor_thread_hangs():
    code = """
import asyncio, time
from parallax_walk.node import main

async def start_hung_job(config):
    asyncio.get_running_loop().run_in_executor(None, time.sleep, 600)

main._serve_until_stopped, main.EXIT_TIMEOUT_S = start_hung_job, 0.1
main.run_node(main.NodeConfig("a"))
"""
    subprocess.run([sys.executable, "-c", code], check=True, timeout=60)

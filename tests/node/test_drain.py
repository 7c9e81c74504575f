"""How long a node waits after SIGTERM."""

import asyncio
from unittest.mock import Mock

import pytest

from parallax_walk.node import main


@pytest.mark.parametrize(("is_handing_off", "has_queued_frames"), [(True, False), (False, True)])
def test_drain_outlasts_its_timeout_during_a_handoff(
    monkeypatch, is_handing_off, has_queued_frames
):
    for name in ("ANNOUNCEMENT_DELAY_S", "DRAIN_TIMEOUT_S", "FLUSH_TIMEOUT_S"):
        monkeypatch.setattr(main, name, 0.01)
    site, links = Mock(is_handing_off=is_handing_off, is_drained=False), Mock()
    links.has_queued_frames.return_value = has_queued_frames

    async def run_scenario():
        task = asyncio.create_task(main._drain_site(site, links))
        done, _ = await asyncio.wait([task], timeout=0.3)
        assert not done
        site.is_handing_off = links.has_queued_frames.return_value = False
        await asyncio.wait_for(task, 30)

    asyncio.run(run_scenario())

"""Blocking jobs on threads for which the process does not wait."""

import asyncio
import threading

from parallax_walk.node.scheduler import Scheduler


def test_idle_thread_is_reused_and_a_hung_job_delays_no_other():
    async def run_jobs():
        scheduler, results, is_released = Scheduler(), asyncio.Queue(), threading.Event()

        async def get_job_thread():
            scheduler.start_daemon_job(threading.current_thread, results.put_nowait)
            return await asyncio.wait_for(results.get(), 30)

        first = await get_job_thread()
        assert first.daemon and await get_job_thread() is first
        scheduler.start_daemon_job(is_released.wait, results.put_nowait)
        assert await get_job_thread() is not first
        is_released.set()
        assert await asyncio.wait_for(results.get(), 30) is True

    asyncio.run(run_jobs())

"""The simulator's model of CPU time."""

from functools import partial

import pytest

from parallax_walk.testbed.simulator.cpu import THREAD_COUNT, Cpu, CpuCosts
from parallax_walk.testbed.simulator.event_loop import EventLoop, Process


@pytest.mark.parametrize("core_count", [1.0, 0.25])
def test_jobs_take_time_by_their_data_and_share_the_cores(core_count):
    loop, end_times = EventLoop(), []
    cpu = Cpu(CpuCosts(job_s=0.0, job_byte_s=0.001), loop, Process())
    cpu.core_count, function = core_count, partial(len, bytes(1000))
    for _ in range(2 * THREAD_COUNT):
        cpu.submit_job(function, function, lambda result: end_times.append(loop.now))
    loop.run_for(100)
    expected_times = [THREAD_COUNT / core_count * (1 + i // THREAD_COUNT) for i in range(6)]
    assert end_times == pytest.approx(expected_times, rel=0.02)


def test_callbacks_wait_in_order_for_the_work_of_earlier_ones():
    loop, process, calls = EventLoop(), Process(), []
    cpu = Cpu(CpuCosts(), loop, process)
    cpu.core_count = 0.5

    def run_callback(index):
        calls.append((index, loop.now))
        cpu.charge_loop("polls", 1.0)

    for index in range(3):
        loop.call_later(index / 2, process, run_callback, index)
    loop.run_for(10)
    assert calls == [(0, 0.0), (1, 2.0), (2, 4.0)]

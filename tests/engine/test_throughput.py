"""Measuring links that are slower than declared, and planning paths with their true rates."""

import pytest

from parallax_walk.engine.log.lag import LagMonitor
from parallax_walk.engine.routing.throughput import LIFETIME_S, ThroughputMonitor
from parallax_walk.overlay.measured_rates import MeasuredRates
from parallax_walk.testbed.simulator.event_loop import EventLoop
from parallax_walk.walk.view import Edge

FRAME_SIZE, EXPECTED_S = 60_000, 0.005


class MeasuredLink:
    def __init__(self):
        self.loop, self.sent_at, self.lateness_s = EventLoop(), 1000.0, 0.0
        self.monitor = ThroughputMonitor(self)

    def get_time(self):
        return self.loop.now

    def call_later(self, delay_s, callback):
        self.loop.call_later(delay_s + self.lateness_s, None, callback)

    def receive_frames(self, gaps_s, clock_rate=0.0):
        """With a `clock_rate` of 0, the sender has queued all frames at once."""
        for gap_s in gaps_s:
            self.loop.run_for(gap_s)
            self.sent_at += clock_rate * gap_s
            self.monitor.record_frame(1, self.sent_at, EXPECTED_S, FRAME_SIZE)


def test_queued_frames_show_the_rate_of_a_slow_link_until_it_expires():
    link = MeasuredLink()
    link.receive_frames([0.25] * 6)
    assert link.monitor.slow_links == ((1, pytest.approx(FRAME_SIZE / 0.25)),)
    link.loop.run_for(LIFETIME_S + 1)
    assert link.monitor.slow_links == ()
    link.receive_frames([0.25] * 6, clock_rate=1)
    link.receive_frames([0.25] * 3)
    link.loop.run_for(LIFETIME_S + 1)
    assert link.monitor.slow_links


@pytest.mark.parametrize(
    ("gaps_s", "clock_rate"),
    [
        pytest.param([0.25, 3.0] * 20, 0.6, id="idle sender with a slow clock"),
        pytest.param([1.5, 0.001, 0.001] * 20, 0.0, id="receiver that stalls"),
        pytest.param([7 * EXPECTED_S] * 200, 0.0, id="shared uplink"),
    ],
)
def test_other_delays_are_no_slow_link(gaps_s, clock_rate):
    link = MeasuredLink()
    link.receive_frames(gaps_s, clock_rate)
    assert link.monitor.slow_links == ()


def test_process_that_lacks_cpu_time_measures_nothing():
    link = MeasuredLink()
    link.lateness_s = 0.05
    link.receive_frames([0.25] * 20)
    assert link.monitor.slow_links == ()


def test_two_slow_links_limit_all_links_of_their_site():
    edges = [[Edge(other, 0.01, 1000.0) for other in range(4) if other != x] for x in range(4)]
    measured = MeasuredRates()

    def list_rates(site):
        return [edge.bytes_per_s for edge in measured.limit_edges(edges, 1)[site]]

    measured.set_links(1, [(0, 10.0)])
    assert (list_rates(0), list_rates(1)) == ([10, 1000, 1000], [10, 1000, 1000])
    measured.set_links(0, [(2, 20.0)])
    assert (list_rates(0), list_rates(3)) == ([10, 20, 20], [20, 1000, 1000])
    measured.set_links(0, [])
    measured.set_links(1, [(99, 1.0), (-1, 1.0)])
    assert list_rates(0) == [1, 1000, 1000]


def test_log_that_catches_up_only_briefly_is_lagging():
    monitor = LagMonitor()
    for tick in range(120):
        monitor.record_state(2000 * (tick % 20 < 16), tick / 10, tick / 10, download_s=0)
    assert monitor.is_lagging(12)


def test_coordinator_stops_yielding_if_its_suspensions_outlast_the_role():
    monitor = LagMonitor()
    assert not monitor.update_yielding(0, lambda: False, was_suspended=True)
    assert monitor.update_yielding(1, lambda: True, was_suspended=True)
    assert monitor.update_yielding(4, lambda: False, was_suspended=True)
    assert monitor.update_yielding(7, lambda: False, was_suspended=False)
    assert not monitor.update_yielding(8, lambda: False, was_suspended=True)

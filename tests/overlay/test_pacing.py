"""The scheduler on a simulated clock whose timers have a resolution of 1 ms."""

import math
from collections import Counter

import pytest

from parallax_walk.overlay.framing import MAX_FRAME_SIZE, FrameDecoder
from parallax_walk.overlay.pacing import RateLimit, Scheduler, SendQueue

TLS_RECORD_OVERHEAD = 22


class SimulatedSite:
    def __init__(self, uplink_mbit_s, timer_delay_s=0.0):
        self.now = 0.0
        self.counters = Counter()
        self.scheduler = Scheduler(lambda: self.now, self._call_later, self.counters)
        self.scheduler.uplink.set_rate(uplink_mbit_s, self.now)
        self.uplink_idle_at = 0.0
        self.max_network_queue_s = 0.0
        self._timer_delay_s = timer_delay_s
        self._timer = None

    def _call_later(self, delay_s, callback):
        self._timer = (self.now + round(delay_s, 3) + self._timer_delay_s, callback)
        return self

    def cancel(self):
        self._timer = None

    def run_until(self, end=math.inf):
        while self._timer is not None and self._timer[0] <= end:
            (self.now, callback), self._timer = self._timer, None
            callback()


class SimulatedLink:
    """`arrivals` holds each frame with the time at which its last byte passed both rate caps."""

    def __init__(self, site, mbit_s=None):
        self.is_writable = True
        self.arrivals = []
        self.queue = SendQueue(self, RateLimit(mbit_s))
        self._site = site
        self._idle_at = 0.0
        self._decoder = FrameDecoder(
            lambda _, frame: self.arrivals.append((max(self._idle_at, site.uplink_idle_at), frame))
        )

    def send_frames(self, priority, count, size=50_000):
        for _ in range(count):
            self._site.scheduler.enqueue_frame(self.queue, bytes([priority]) * size, priority)

    def write_fragment(self, fragment):
        site = self._site
        size = len(fragment) + TLS_RECORD_OVERHEAD * math.ceil(len(fragment) / 16384)
        self._idle_at = max(self._idle_at, site.now) + size / self.queue.rate.bytes_per_s
        site.uplink_idle_at = (
            max(site.uplink_idle_at, site.now) + size / site.scheduler.uplink.bytes_per_s
        )
        queue_s = max(self._idle_at, site.uplink_idle_at) - site.now
        site.max_network_queue_s = max(site.max_network_queue_s, queue_s)
        self._decoder.feed_bytes(fragment)
        return size


@pytest.mark.parametrize("mbit_s", [2, 20, 1000])
@pytest.mark.parametrize(("timer_delay_s", "max_queue_s"), [(0, 0.008), (0.008, 0.016)])
def test_rate_is_filled_with_a_short_network_queue(mbit_s, timer_delay_s, max_queue_s):
    site = SimulatedSite(mbit_s, timer_delay_s)
    link = SimulatedLink(site)
    link.send_frames(3, count=50, size=mbit_s * 1250)
    site.run_until()
    assert len(link.arrivals) == 50
    assert 0.5 < link.arrivals[-1][0] < 0.53
    assert site.max_network_queue_s < max_queue_s


def test_priority_is_strict_across_links():
    site = SimulatedSite(40)
    bulk_link, urgent_link = SimulatedLink(site), SimulatedLink(site)
    bulk_link.send_frames(9, count=10)
    urgent_link.send_frames(2, count=10)
    site.run_until()
    assert urgent_link.arrivals[-1][0] < min(0.107, bulk_link.arrivals[0][0])


def test_spare_uplink_is_used_without_slowing_a_slow_urgent_link():
    site = SimulatedSite(100)
    urgent_link, bulk_link = SimulatedLink(site, 20), SimulatedLink(site, 1000)
    urgent_link.send_frames(1, count=20)
    bulk_link.send_frames(9, count=80)
    site.run_until()
    assert urgent_link.arrivals[-1][0] == pytest.approx(0.4, rel=0.02)
    assert bulk_link.arrivals[-1][0] == pytest.approx(0.4, rel=0.02)


def test_control_frame_leaves_at_once_and_is_charged():
    site = SimulatedSite(20)
    link = SimulatedLink(site)
    link.send_frames(5, count=1)
    link.send_frames(0, count=1)
    assert [frame[0] for _, frame in link.arrivals] == [0]
    sent_size = link.queue.frames[5][0].offset
    site.run_until(0.02)
    assert link.queue.frames[5][0].offset == sent_size


def test_large_control_frame_is_paced_and_keeps_its_order():
    site = SimulatedSite(20)
    link = SimulatedLink(site)
    link.send_frames(0, count=1, size=2_000_000)
    link.send_frames(0, count=1, size=10)
    site.run_until()
    assert [len(frame) for _, frame in link.arrivals] == [2_000_000, 10]
    assert site.max_network_queue_s < 0.008


def test_blocked_socket_does_not_delay_other_links():
    site = SimulatedSite(None)
    blocked_link, other_link = SimulatedLink(site), SimulatedLink(site)
    blocked_link.is_writable = False
    blocked_link.send_frames(4, count=1)
    blocked_link.send_frames(0, count=1)
    other_link.send_frames(9, count=1)
    assert len(other_link.arrivals) == 1 and not blocked_link.arrivals
    blocked_link.is_writable = True
    site.scheduler.send_backlog()
    assert [frame[0] for _, frame in blocked_link.arrivals] == [0, 4]


def test_full_queue_drops_the_least_urgent_frames_but_completes_a_started_one():
    site = SimulatedSite(1)
    site.scheduler.bulk_limit = 260_000
    link = SimulatedLink(site)
    for priority, count in [(9, 3), (5, 2), (2, 3), (20, 1)]:
        link.send_frames(priority, count)
    site.run_until()
    assert [frame for _, frame in link.arrivals] == [
        bytes([priority]) * 50_000 for priority in (2, 2, 2, 5, 9)
    ]
    assert site.counters["frames_dropped_queue_full"] == 4
    assert site.scheduler.bulk_size == 0


def test_slow_link_with_urgent_frames_leaves_queue_memory_to_the_others():
    site = SimulatedSite(None)
    site.scheduler.bulk_limit = 1_000_000
    slow_link, other_link = SimulatedLink(site), SimulatedLink(site)
    slow_link.is_writable = other_link.is_writable = False
    slow_link.send_frames(3, count=30)
    other_link.send_frames(24, count=4)
    slow_link.send_frames(3, count=30)
    assert site.scheduler.bulk_size <= site.scheduler.bulk_limit
    other_link.is_writable = True
    site.scheduler.send_backlog()
    site.run_until()
    assert len(other_link.arrivals) == 4


def test_control_queue_is_bounded_and_discarding_frees_everything():
    site = SimulatedSite(None)
    link = SimulatedLink(site)
    link.is_writable = False
    link.send_frames(0, count=5, size=MAX_FRAME_SIZE // 2)
    link.send_frames(3, count=1)
    assert site.counters["frames_dropped_queue_full"] == 2
    site.scheduler.discard_frames(link.queue)
    assert site.counters["frames_dropped_link_down"] == 4
    assert site.scheduler.bulk_size == link.queue.control_size == 0


@pytest.mark.parametrize(("priority", "expected_share"), [(3, 0.0), (4, 0.25)])
def test_version_gets_a_share_of_a_link_that_checkpoints_keep_full(priority, expected_share):
    site = SimulatedSite(20)
    link = SimulatedLink(site, 20)
    link.send_frames(priority, count=400)
    link.send_frames(24, count=200)
    site.run_until()
    priorities = [frame[0] for _, frame in link.arrivals]
    assert 24 not in priorities[:80]
    assert priorities[100:400].count(24) / 300 == pytest.approx(expected_share, abs=0.01)

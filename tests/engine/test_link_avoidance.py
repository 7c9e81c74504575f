"""How long paths avoid a link that is congested repeatedly."""

from parallax_walk.engine.routing.congestion import CongestionMonitor


def test_avoidance_doubles_while_congestion_recurs_and_then_starts_over():
    monitor, now = CongestionMonitor(), 0
    for used_s, expected_s in [(0, 120), (10, 240), (10, 480), (10, 960), (10, 960), (300, 120)]:
        now += used_s
        monitor.record_status(1, sent_at=0, echo_time=now - 5, now=now)
        assert monitor.update_links([1, 2], now) == (1,)
        now += expected_s
        assert monitor.update_links([1, 2], now - 1) == (1,)
        assert monitor.update_links([1, 2], now) == ()

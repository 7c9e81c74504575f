import pytest

from parallax_walk.overlay.liveness import (
    BASE_TIMEOUT_S,
    TICK_INTERVAL_S,
    FailureDetector,
    OutageDetector,
    limit_outliers,
)


def measure_timeout(detector):
    tick_count = 1
    while not detector.record_tick(TICK_INTERVAL_S, has_received=False):
        tick_count += 1
    return tick_count * TICK_INTERVAL_S


def test_timeout_grows_with_the_round_trip():
    near, far = FailureDetector(), FailureDetector()
    near.record_connection(0, 0.05, False)
    far.record_connection(0, 0.6, False)
    assert measure_timeout(near) == pytest.approx(2.45)
    assert measure_timeout(far) > 3.3


def test_pause_of_this_process_is_not_silence():
    assert not FailureDetector().record_tick(3600, has_received=False)


def test_long_gap_raises_the_timeout_until_it_decays():
    detector = FailureDetector()
    for has_received in [False] * 6 + [True]:
        assert not detector.record_tick(TICK_INTERVAL_S, has_received)
    assert detector.timeout_s > 4
    for tick_index in range(200):
        detector.record_tick(TICK_INTERVAL_S, tick_index % 2 == 0)
    assert detector.timeout_s == BASE_TIMEOUT_S


@pytest.mark.parametrize(
    ("outage_s", "is_same_process", "is_false_alarm"),
    [(0.5, True, True), (0.5, False, False), (20, True, False)],
)
def test_only_a_false_alarm_raises_the_timeout(outage_s, is_same_process, is_false_alarm):
    detector = FailureDetector()
    measure_timeout(detector)
    detector.record_timeout(100)
    detector.record_connection(100 + outage_s, 0, is_same_process)
    assert (measure_timeout(detector) > 4) == is_false_alarm


@pytest.mark.parametrize(("silent_count", "max_timeout_s"), [(1, 4.5), (4, 14.25)])
def test_timeout_grows_far_only_if_other_links_are_silent_too(silent_count, max_timeout_s):
    detectors = [FailureDetector() for _ in range(4)]
    for detector in detectors[:silent_count]:
        for has_received in [False] * 25 + [True]:
            detector.record_tick(TICK_INTERVAL_S, has_received)
    limit_outliers(detectors)
    assert detectors[0].timeout_s == max_timeout_s


def test_outage_needs_a_first_link_and_five_silent_ticks():
    detector = OutageDetector()
    assert not any(detector.record_tick(TICK_INTERVAL_S, False) for _ in range(20))
    assert not detector.record_tick(TICK_INTERVAL_S, True)
    changes = [detector.record_tick(elapsed_s, False) for elapsed_s in (60, *[TICK_INTERVAL_S] * 5)]
    assert changes == [False] * 4 + [True, False]
    assert detector.has_outage
    assert detector.record_tick(TICK_INTERVAL_S, True)
    assert not detector.has_outage


@pytest.mark.parametrize(
    ("elapsed_s", "silence_reports", "has_outage"),
    [
        (TICK_INTERVAL_S, [True, True], True),
        (TICK_INTERVAL_S, [True, False], False),
        pytest.param(TICK_INTERVAL_S, [], False, id="neighbors_restart"),
        pytest.param(2.0, [True, True], False, id="process_was_suspended"),
    ],
)
def test_outbound_outage_needs_a_report_on_every_link(elapsed_s, silence_reports, has_outage):
    detector = OutageDetector()
    assert not any(detector.record_tick(TICK_INTERVAL_S, True, [False] * 2) for _ in range(10))
    assert detector.record_tick(elapsed_s, True, silence_reports) == has_outage
    # The loss of the links changes nothing, and a new link ends the outage.
    assert not detector.record_tick(TICK_INTERVAL_S, False, [])
    detector.record_tick(TICK_INTERVAL_S, True, [False])
    assert not detector.has_outage

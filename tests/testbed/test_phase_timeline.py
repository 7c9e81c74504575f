import pytest

from benchmarks.handoff.phase_timeline import (
    HOLDER_CPU,
    LINK_LIMIT,
    PHASES,
    Timeline,
    estimate_clock_offsets,
    find_completion_times,
    split_slot,
)


def test_phases_cover_an_interval_exactly():
    timeline = Timeline([(1, "requested"), (3, "sent"), (4, "training"), (8, "idle")])

    assert timeline.split_interval(0, 10) == {"idle": 3, "requested": 2, "sent": 1, "training": 4}
    assert timeline.split_interval(3.5, 5) == {"sent": 0.5, "training": 1}


def test_late_answers_are_ignored_and_a_new_request_starts_again():
    changes = ["requested", "due", "requested", "sent", "training", "summed", "idle", "sent"]

    timeline = Timeline(enumerate(changes))

    expected = {"requested": 2, "due": 1, "sent": 1, "training": 2, "idle": 2}
    assert timeline.split_interval(0, 8) == expected


def test_clock_offsets_are_separated_from_the_delay_despite_outliers():
    offsets_s = [0.03, -0.01, -0.02]
    crossings = [
        (sender, receiver, offsets_s[receiver] - offsets_s[sender] + delay_s)
        for sender, receiver in [(0, 1), (1, 0), (1, 2), (2, 2)]
        for delay_s in [0.002] * 6 + [1.5]
    ]

    assert estimate_clock_offsets(crossings, 3) == pytest.approx(offsets_s)


def test_parts_of_a_slot_add_up_although_their_causes_overlap():
    parent = {"time": 10.0, "limit_s": 0.01, "has_acceptor": True}
    turn = {"time": 11.0, "held_s": 0.9, "commit_wait_s": 0.05, "cpu_s": 0.4, "run_queue_s": 0.1}
    timeline = Timeline([(9.0, "requested"), (10.3, "training"), (10.8, "staged")])

    parts = +split_slot(parent, turn, timeline)

    assert parts == pytest.approx(
        {
            LINK_LIMIT: 0.01,
            "path: excess, with an acceptor": 0.09,
            f"no result, {PHASES['requested']}": 0.2,
            f"no result, {PHASES['training']}": 0.5,
            "holder: waiting for commits or witnesses": 0.05,
            HOLDER_CPU: 0.15,
        }
    )


def test_a_phase_is_complete_only_when_every_site_has_finished():
    completions = [(1, "a"), (2, "b"), (3, "b"), (4, "a"), (5, "a")]

    assert find_completion_times(completions, 1, 2) == {"b": 2, "a": 4}
    assert find_completion_times(completions, 3, 2) is None

"""Ages of records across an outage that the walk's clock omits."""

from types import SimpleNamespace

from parallax_walk.serving import record_ages
from parallax_walk.serving.record_ages import RecordAges
from tests.serving.fakes import FakeBackend


def test_ages_include_an_outage_or_are_lower_bounds(monkeypatch):
    clock = SimpleNamespace(now=1000.0)
    monkeypatch.setattr(record_ages, "time", SimpleNamespace(monotonic=lambda: clock.now))
    backend = FakeBackend(newest_slot=100)
    ages = RecordAges(backend)

    def advance_walk(duration_s, slot_count):
        clock.now += duration_s
        backend.newest_slot += slot_count
        ages.sample_newest_record()

    def get_age(slot):
        return ages.get_age(slot, backend.create_record(slot).walk_time_ms)

    for duration_s, slot_count in [(0, 0), (5, 10), (600, 0), (5, 10), (5, 10)]:
        advance_walk(duration_s, slot_count)
    assert get_age(125) == (2.75, False)
    assert get_age(105) == (612.75, False)
    # Before the node started, and between two samples that disagree.
    assert get_age(50) == (640.25, True)
    assert get_age(115) == (7.75, True)
    # The node was cut off while the walk ran.
    advance_walk(100, 200)
    assert get_age(230) == (50.25, False)

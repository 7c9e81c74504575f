"""The report's figures on the delay of `saved`."""

from parallax_walk.testbed.checks.history import FiredFault
from parallax_walk.testbed.save_delays import summarize_save_delays


def test_delays_and_missing_saves_cover_only_committed_updates_before_the_end():
    times = {1: 1.0, 2: 2.0, 3: 3.0, 4: 20.0, 5: 20.0, 6: 30.0, 7: 95.0}
    events = [
        {"event": "proposed", "epoch": 0, "slot": slot, "t": time, "receiver": f"s{slot}"}
        for slot, time in times.items()
    ]
    events += [{"event": "saved", "epoch": 0, "slot": x, "t": 3.0 * x} for x in (1, 2)]
    faults = [FiredFault(22.0, "kill", ["s3", "s4"], 5.0), FiredFault(19.0, "pause", ["s5"], 5.0)]
    committed = {(0, slot) for slot in times if slot != 6}
    figures = summarize_save_delays(events, faults, committed, 100.0)
    assert (figures["save_delay_count"], figures["save_delay_s_p50"]) == (2, 3.0)
    assert figures["unsaved_updates_by_receiver"] == {"running": 1, "isolated": 1, "stopped": 1}

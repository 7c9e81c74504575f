"""The measurement of a machine's speed is repeated only when it may be out of date."""

import time

from parallax_walk.training.privacy.speed import MAX_AGE_S, get_token_s


def test_speed_is_measured_again_for_another_step_a_later_time_or_a_damaged_file(
    tmp_path, monkeypatch
):
    path, results = tmp_path / "speed.json", iter([1.0, 2.0, 3.0, 4.0, 5.0])

    def get_result(sequence_length, token_count):
        return get_token_s(path, sequence_length, token_count, lambda *_: next(results))

    assert [get_result(8, 100), get_result(8, 104)] == [1, 1]
    assert [get_result(16, 100), get_result(16, 200)] == [2, 3]
    later_time = time.time() + MAX_AGE_S
    monkeypatch.setattr(time, "time", lambda: later_time)
    assert get_result(16, 200) == 4
    path.write_bytes(b"{")
    assert get_result(16, 200) == 5

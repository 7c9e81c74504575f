import pytest

from parallax_walk.training import padding


def test_work_outside_the_passes_does_not_shorten_the_padding(monkeypatch):
    clock = [0.0]
    monkeypatch.setattr(padding.time, "monotonic", lambda: clock[0])
    timer = padding.PassTimer(1.0, lambda deadline: clock.__setitem__(0, max(clock[0], deadline)))
    for pass_s in (0.25, 1.5, 0.25):
        with timer.measure_pass():
            clock[0] += pass_s
        clock[0] += 0.125
        timer.finish_step()
    assert timer.train_s == pytest.approx(3.0)
    assert clock[0] == pytest.approx(3.0 + 3 * 0.125)

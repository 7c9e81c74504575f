"""Requests do not keep the event loop waiting for a file system that hangs."""

import threading
import time
from types import SimpleNamespace

import pytest

from parallax_walk.config import reloading
from parallax_walk.serving import dashboard_routes
from tests.serving.fakes import wait_until


def test_hung_reload_keeps_the_loaded_value(tmp_path, monkeypatch):
    monkeypatch.setattr(reloading, "RELOAD_TIMEOUT_S", 0.01)
    path, is_readable, load_calls = tmp_path / "site.crt", threading.Event(), []

    def load_text():
        load_calls.append(path)
        assert is_readable.wait(30)
        return path.read_text()

    path.write_text("old")
    is_readable.set()
    value = reloading.ReloadedValue([str(path)], load_text)
    is_readable.clear()
    path.write_text("renewed")
    assert [value.reload_value() for _ in range(3)] == ["old"] * 3
    is_readable.set()
    wait_until(lambda: value.reload_value() == "renewed")
    assert len(load_calls) == 2


def test_dashboard_is_served_from_memory(start_server, monkeypatch, tmp_path):
    server = start_server()
    monkeypatch.setattr(dashboard_routes, "STATIC_DIRECTORY", tmp_path)
    for path in ("/", "/static/curve.js"):
        assert server.send_request("GET", path).status == 200


def test_slow_checks_share_one_timeout(monkeypatch):
    value, timeouts_s = reloading.ReloadedValue(["a"], str), []
    clock = SimpleNamespace(now=time.monotonic())

    class RecordingThread(threading.Thread):
        def join(self, timeout):
            timeouts_s.append(timeout)
            super().join()

    def get_file_version(_):
        clock.now += 0.9

    monkeypatch.setattr(reloading, "threading", SimpleNamespace(Thread=RecordingThread))
    monkeypatch.setattr(reloading, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(reloading, "_get_file_version", get_file_version)
    for _ in range(100):
        value.reload_value()
    assert sum(timeouts_s) < 7
    clock.now += 60
    value.reload_value()
    assert timeouts_s[-1] == reloading.RELOAD_TIMEOUT_S


@pytest.mark.xfail(strict=True, reason="the first check of a hung directory blocks for 1 s")
def test_first_hung_check_does_not_block(monkeypatch):
    value, is_readable = reloading.ReloadedValue(["a"], str), threading.Event()
    monkeypatch.setattr(reloading, "_get_file_version", lambda _: is_readable.wait(30))
    start_time = time.monotonic()
    value.reload_value()
    is_readable.set()
    assert time.monotonic() - start_time < 0.5

"""Requests do not keep the event loop waiting for a file system that hangs."""

import threading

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

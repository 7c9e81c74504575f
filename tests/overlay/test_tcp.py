import socket

import pytest

from parallax_walk.overlay import tcp


def test_link_uses_the_selected_congestion_control(monkeypatch):
    monkeypatch.setattr(tcp, "_CONGESTION_CONTROL", b"reno")
    with socket.socket() as link:
        tcp.configure_socket(link)
        assert link.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"reno")
    assert not tcp.is_slow_after_idle()


@pytest.mark.parametrize("setting", [0, 1])
def test_without_the_algorithm_the_host_setting_decides(monkeypatch, tmp_path, setting):
    (tmp_path / "setting").write_text(f"{setting}\n")
    monkeypatch.setattr(tcp, "_CONGESTION_CONTROL", b"absent")
    monkeypatch.setattr(tcp, "_SLOW_START_SETTING", tmp_path / "setting")
    with socket.socket() as link:
        tcp.configure_socket(link)
    assert tcp.is_slow_after_idle() == bool(setting)

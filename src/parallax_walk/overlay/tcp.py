"""The TCP options of a link, which is idle for minutes and must then carry a diff at once."""

import contextlib
import socket
from pathlib import Path

# Limits the unsent bytes in the kernel, where priority no longer applies.
_NOT_SENT_LOW_WATER_MARK = 32 * 1024
# conda-forge's Python has no name for this option.
_TCP_NOTSENT_LOWAT = 25
# Linux repeats slow start after an idle period under the other algorithms, which costs three to
# five round trips per handoff. See journal/idle-links.md.
_CONGESTION_CONTROL = b"bbr"
_SLOW_START_SETTING = Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle")


def configure_socket(peer_socket: socket.socket) -> None:
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    peer_socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _NOT_SENT_LOW_WATER_MARK)
    _select_congestion_control(peer_socket)


def is_slow_after_idle() -> bool:
    """Return whether this host's links repeat slow start after an idle period."""
    with socket.socket() as probe:
        if _select_congestion_control(probe):
            return False
    with contextlib.suppress(OSError):
        return _SLOW_START_SETTING.read_text().strip() != "0"
    return True


def _select_congestion_control(peer_socket: socket.socket) -> bool:
    """Return False if the kernel has not loaded the algorithm, or does not allow it."""
    try:
        peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, _CONGESTION_CONTROL)
    except OSError:
        return False
    return True

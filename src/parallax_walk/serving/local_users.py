"""Finds the user at the other end of a loopback connection."""

import ipaddress
import struct
from contextlib import suppress
from typing import Any

Address = tuple[Any, ...]


def find_socket_owner(address: Address, remote_address: Address) -> int | None:
    """Return the user id of the open TCP socket from `address` to `remote_address`, if any."""
    expected_addresses = _encode_address(address), _encode_address(remote_address)
    expected_pairs = set(zip(*expected_addresses, strict=True))
    for path in ("/proc/net/tcp", "/proc/net/tcp6"):
        with suppress(OSError), open(path, encoding="ascii") as table:
            for columns in map(str.split, table):
                # A socket that its process has closed has inode 0, and is listed as root's.
                if (columns[1], columns[2]) in expected_pairs and columns[9] != "0":
                    return int(columns[7])
    return None


def _encode_address(address: Address) -> list[str]:
    """Return the forms in which the kernel lists `address`, for sockets of either family."""
    host = ipaddress.ip_address(address[0])
    hosts = [host, ipaddress.ip_address(f"::ffff:{host}")] if host.version == 4 else [host]
    return [
        "".join(f"{word:08X}" for (word,) in struct.iter_unpack("=I", item.packed))
        + f":{address[1]:04X}"
        for item in hosts
    ]

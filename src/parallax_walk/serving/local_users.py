"""Recognizes loopback addresses, and finds the user at the other end of such a connection."""

import ipaddress
import socket
import struct
from contextlib import suppress
from typing import Any

Address = tuple[Any, ...]

# See sock_diag(7). A request is nlmsghdr and inet_diag_req_v2, and a reply nlmsghdr and
# inet_diag_msg, of which these are the type, the two ports, the user id and the inode.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_REQUEST = struct.Struct("=IHH8xBB2xi4s16s16s4xq")
_REPLY = struct.Struct("=4xH14x4s56xII")


def is_loopback_host(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def find_socket_owner(address: Address, remote_address: Address) -> int | None:
    """Return the user id of the open TCP socket from `address` to `remote_address`, if any."""
    with suppress(OSError, struct.error):
        return _query_socket_owner(address, remote_address)
    # Some kernels lack sock_diag. Reading the tables takes time linear in the machine's sockets.
    expected_addresses = _encode_address(address), _encode_address(remote_address)
    expected_pairs = set(zip(*expected_addresses, strict=True))
    for path in ("/proc/net/tcp", "/proc/net/tcp6"):
        with suppress(OSError), open(path, encoding="ascii") as table:
            for columns in map(str.split, table):
                # A socket that its process has closed has inode 0, and is listed as root's.
                if (columns[1], columns[2]) in expected_pairs and columns[9] != "0":
                    return int(columns[7])
    return None


def _query_socket_owner(address: Address, remote_address: Address) -> int | None:
    hosts = [ipaddress.ip_address(item[0]).packed for item in (address, remote_address)]
    family = socket.AF_INET if len(hosts[0]) == 4 else socket.AF_INET6
    ports = struct.pack("!HH", address[1], remote_address[1])
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as channel:
        channel.send(_REQUEST.pack(*header, family, socket.IPPROTO_TCP, -1, ports, *hosts, -1))
        reply = channel.recv(1024, socket.MSG_DONTWAIT)
    reply_type, found_ports, user_id, inode = _REPLY.unpack_from(reply)
    if reply_type != _SOCK_DIAG_BY_FAMILY:
        raise OSError("sock_diag found no socket")
    # Without a connected socket, the kernel returns one that listens on the same port.
    return user_id if inode and found_ports == ports else None


def _encode_address(address: Address) -> list[str]:
    """Return the forms in which the kernel lists `address`, for sockets of either family."""
    host = ipaddress.ip_address(address[0])
    hosts = [host, ipaddress.ip_address(f"::ffff:{host}")] if host.version == 4 else [host]
    return [
        "".join(f"{word:08X}" for (word,) in struct.iter_unpack("=I", item.packed))
        + f":{address[1]:04X}"
        for item in hosts
    ]

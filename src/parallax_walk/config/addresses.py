"""Network addresses as they are written in configuration files."""

import ipaddress
import re

from parallax_walk.errors import ConfigurationError

_ADDRESS_PATTERN = re.compile(
    r"(?:\[(?P<ipv6>[\w:.%-]+)\]|(?P<host>\w[\w.-]{0,252})):(?P<port>\d{1,5})", re.ASCII
)


def parse_address(text: str) -> tuple[str, int]:
    """Return the host, without brackets, and the port. Port 0 lets a listener pick a port."""
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None:
        raise ConfigurationError(
            f"address {text!r} must be HOST:PORT, such as 192.0.2.1:7400, "
            "[2001:db8::1]:7400 or node.example.org:7400"
        )
    host, port = match["ipv6"] or match["host"], int(match["port"])
    if port > 65535:
        raise ConfigurationError(f"address {text!r} has a port above 65535")
    try:
        if match["ipv6"]:
            ipaddress.IPv6Address(host)
        elif host.replace(".", "").isdigit():
            ipaddress.IPv4Address(host)
        else:
            host.encode("idna")
    except ValueError as error:
        raise ConfigurationError(f"address {text!r} has an invalid host: {error}") from None
    return host, port


def check_proxy_url(url: str) -> None:
    """The message does not quote `url`, which can hold a password."""
    scheme, _, authority = url.removesuffix("/").partition("://")
    credentials, _, address = authority.rpartition("@")
    if (
        scheme != "http"
        or not _ADDRESS_PATTERN.fullmatch(address)
        or re.search(r"[/?#\[\]\s]", credentials)
    ):
        raise ConfigurationError(
            "proxy_url must be http://HOST:PORT or http://USER:PASSWORD@HOST:PORT, with special "
            "characters of the user and the password percent-encoded"
        )
    parse_address(address)

"""Opens the TCP connection to a neighbor, directly or through an HTTP CONNECT proxy."""

import asyncio
import base64
import socket
from urllib.parse import unquote_to_bytes, urlsplit

import h11

from parallax_walk.config.addresses import parse_address

_READ_SIZE = 4096


async def open_connection(protocol: asyncio.Protocol, address: str, proxy_url: str | None) -> None:
    """Raise OSError on failure. A proxy only relays bytes, so TLS stays end to end."""
    host, port = parse_address(address)
    loop = asyncio.get_running_loop()
    if proxy_url is None:
        await loop.create_connection(lambda: protocol, host, port)
        return
    try:
        tunnel = await _open_tunnel(proxy_url, host, port)
    except (h11.ProtocolError, OSError) as error:
        raise OSError(f"the proxy of proxy_url failed: {error}") from None
    await loop.create_connection(lambda: protocol, sock=tunnel)


async def _open_tunnel(proxy_url: str, host: str, port: int) -> socket.socket:
    proxy = urlsplit(proxy_url)
    target = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
    headers = [("Host", target)]
    if proxy.username is not None:
        credentials = unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
        headers.append(("Proxy-Authorization", f"Basic {base64.b64encode(credentials).decode()}"))
    http = h11.Connection(h11.CLIENT)
    reader, writer = await asyncio.open_connection(proxy.hostname, proxy.port)
    try:
        writer.write(http.send(h11.Request(method="CONNECT", target=target, headers=headers)))
        while not isinstance(response := http.next_event(), h11.Response):
            if response is h11.NEED_DATA:
                if not (data := await reader.read(_READ_SIZE)):
                    raise OSError("it closed the connection before its reply to CONNECT")
                http.receive_data(data)
        if not 200 <= response.status_code < 300:
            reason = response.reason[:80].decode("latin-1")
            raise OSError(f"it answered CONNECT with {response.status_code} {reason}")
        # In TLS the client speaks first, so `reader` holds no byte of the tunnel.
        return writer.get_extra_info("socket").dup()
    finally:
        writer.transport.abort()

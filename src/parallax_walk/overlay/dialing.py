"""Opens the TCP connection to a neighbor, directly or through an HTTP CONNECT proxy."""

import asyncio

from parallax_walk.config.addresses import parse_address


async def open_connection(protocol: asyncio.Protocol, address: str, proxy_url: str | None) -> None:
    """Raise OSError on failure. A proxy only relays bytes, so TLS stays end to end."""
    host, port = parse_address(address)
    loop = asyncio.get_running_loop()
    if proxy_url is None:
        await loop.create_connection(lambda: protocol, host, port)
        return
    from python_socks import ProxyError
    from python_socks.async_.asyncio import Proxy

    try:
        tunnel = await Proxy.from_url(proxy_url).connect(host, port)
    except (ProxyError, OSError) as error:
        raise OSError(f"the proxy of proxy_url failed: {error}") from None
    await loop.create_connection(lambda: protocol, sock=tunnel)

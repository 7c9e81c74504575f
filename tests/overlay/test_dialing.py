"""Replies to CONNECT as real proxies send them."""

import asyncio

import pytest
import uvloop

from parallax_walk.overlay.dialing import open_connection


def dial_through_proxy(reply_parts, address="north-2.example.org:7400"):
    """Return the proxy's request, and the tunnel's first bytes. The proxy forwards nothing."""

    async def run():
        requests = []

        async def serve_connection(reader, writer):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            for part in reply_parts:
                writer.write(part)
                await asyncio.sleep(0.01)
            if b"".join(reply_parts).endswith(b"\r\n\r\n"):
                writer.write((await reader.read(4)).upper())
            writer.close()

        async with await asyncio.start_server(serve_connection, "127.0.0.1") as proxy:
            reader, transports = asyncio.StreamReader(), []
            protocol = asyncio.StreamReaderProtocol(reader, lambda _, w: transports.append(w))
            port = proxy.sockets[0].getsockname()[1]
            await open_connection(protocol, address, f"http://127.0.0.1:{port}")
            transports[0].write(b"ping")
            data = await reader.read()
            transports[0].close()
            return requests[0], data

    return uvloop.run(run())


@pytest.mark.parametrize(
    "reply_parts",
    [
        [b"HTTP/1.1 200 Connection established\r\n", b"Via: 1.1 proxy\r\n\r\n"],
        [bytes([byte]) for byte in b"HTTP/1.0 200\r\n\r\n"],
        [b"HTTP/1.1 204 No Content\r\n\r\n"],
        [b"HTTP/1.1 100 Continue\r\n\r\n", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"],
    ],
)
def test_any_successful_reply_opens_the_tunnel(reply_parts):
    request, data = dial_through_proxy(reply_parts, "[2001:db8::1]:7400")
    assert request.startswith(b"CONNECT [2001:db8::1]:7400 HTTP/1.1\r\n")
    assert data == b"PING"


@pytest.mark.parametrize(
    ("reply", "message"),
    [
        (b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n", "407 Proxy Authentication"),
        (b"HTTP/1.1 200 OK\r\n", "closed the connection"),
        (b"SSH-2.0-OpenSSH\r\n\r\n", "illegal status line"),
        (b"HTTP/1.1 200 OK\r\nVia: " + b"a" * 30_000, "too long"),
    ],
    ids=["refusal", "truncated", "other-protocol", "oversized"],
)
def test_failure_names_the_proxy_and_the_cause(reply, message):
    with pytest.raises(OSError, match=f"proxy_url.*{message}"):
        dial_through_proxy([reply])

"""Writes response bodies in small parts, each within a time slice and after the last has drained.

aiohttp would copy a whole body to the transport, and keep it until the connection's next request.
"""

from collections.abc import Mapping, Sequence

from aiohttp import web

from parallax_walk.serving.connections import get_connection

MAX_INLINE_BODY_BYTES = 16 * 1024
WRITE_SIZE = 256 * 1024


async def write_data(request: web.Request, response: web.StreamResponse, data: bytes) -> None:
    for offset in range(0, len(data), WRITE_SIZE):
        await get_connection(request).wait_for_slice()
        await response.write(data[offset : offset + WRITE_SIZE])


async def send_body(
    request: web.Request, parts: Sequence[bytes], headers: Mapping[str, str], status: int = 200
) -> web.StreamResponse:
    """Return a response that holds at most `MAX_INLINE_BODY_BYTES`. A larger body is sent first."""
    size = sum(map(len, parts))
    if size <= MAX_INLINE_BODY_BYTES:
        return web.Response(body=b"".join(parts), status=status, headers=headers)
    response = web.StreamResponse(status=status, headers=headers)
    response.content_length = size
    await response.prepare(request)
    if request.method != "HEAD":
        for part in parts:
            await write_data(request, response, part)
    return response

"""The messages that two neighbors exchange on the link channel."""

import time
from typing import Any

import msgspec

from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.tls import LinkRefusedError

WIRE_PROTOCOL_VERSION = 1


class Hello(msgspec.Struct, frozen=True, tag="hello"):
    """The first message of the dialer, and the listener's reply.

    `boot_id` identifies the sender's process, and `link_count` is the number of connections to
    the receiver that this process has established, the last of which is still up if `has_link`.
    `time` is the sender's Unix time.
    """

    version: int
    genesis_hash: bytes
    time: float
    boot_id: int = 0
    link_count: int = 0
    has_link: bool = False
    is_probe: bool = False


class Accept(msgspec.Struct, frozen=True, tag="accept"):
    """The site with the lower index has made this connection the pair's link."""


class Refusal(msgspec.Struct, frozen=True, tag="refusal"):
    cause: str


LinkMessage = Hello | Accept | Refusal

_decoder: msgspec.msgpack.Decoder[LinkMessage] = msgspec.msgpack.Decoder(LinkMessage)


def decode_link_message(data: bytes) -> LinkMessage:
    try:
        return _decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidMessageError(f"link message of {len(data)} bytes is malformed") from error


def create_hello(genesis_hash: bytes, **fields: Any) -> Hello:
    return Hello(WIRE_PROTOCOL_VERSION, genesis_hash, time.time(), **fields)


def verify_hello(hello: Hello, genesis_hash: bytes) -> None:
    if hello.version != WIRE_PROTOCOL_VERSION:
        raise LinkRefusedError(
            f"wire protocol version {hello.version} differs from {WIRE_PROTOCOL_VERSION}"
        )
    if hello.genesis_hash != genesis_hash:
        raise LinkRefusedError(
            f"genesis hash {hello.genesis_hash[:8].hex()} differs from {genesis_hash[:8].hex()}"
        )

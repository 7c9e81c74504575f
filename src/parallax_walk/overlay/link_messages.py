"""The messages that two neighbors exchange on the link channel."""

import time
from typing import Any

import msgspec

from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.tls import LinkRefusedError
from parallax_walk.protocol import levels
from parallax_walk.protocol.levels import LevelRange

# The layout of LinkHello. Every release reads it, so that a refusal can explain the other versions.
HANDSHAKE_VERSION = 1
# Distinguishes the releases before 0.6.0. Later ones keep it, and change their protocol level.
WIRE_VERSION = 5
_LAST_RELEASES_BY_WIRE_VERSION = {1: "0.2.0", 2: "0.3.0", 3: "0.4.0", 4: "0.5.0"}


class LinkHello(msgspec.Struct, frozen=True, tag="hello"):
    """The first message of the dialer, and the listener's reply.

    `boot_id` identifies the sender's process, and `link_count` is the number of connections to
    the receiver that this process has established, the last of which is still up if `has_link`.
    `time` is the sender's Unix time. `refusal` says why the sender's manifest admits no link, and
    the connection then only carries the manifest with the higher serial. So does one whose ends
    disagree about `site_indexes`, those of the sender and the receiver.
    """

    version: int
    genesis_hash: bytes
    time: float
    boot_id: int = 0
    link_count: int = 0
    has_link: bool = False
    is_probe: bool = False
    wire_versions: tuple[int, ...] = (1,)
    manifest_serial: int = 0
    refusal: str | None = None
    site_indexes: tuple[int, int] | None = None
    # The highest serial that the sender knows to have reached the running consortium.
    pushed_serial: int = 0
    # What the sender's release supports, and the level of its newest witnessed record.
    levels: LevelRange = LevelRange(1, 1)
    protocol_level: int = 1


class Accept(msgspec.Struct, frozen=True, tag="accept"):
    """The site with the lower index has made this connection the pair's link."""


class Refusal(msgspec.Struct, frozen=True, tag="refusal"):
    cause: str
    # The serial of the receiver's certificate, if the sender's manifest revokes it.
    revoked_serial: str | None = None
    # The same, if the sender's manifest has replaced the certificate's key with a newer one.
    replaced_serial: str | None = None


class SilenceReport(msgspec.Struct, frozen=True, tag="silence"):
    """The sender has received nothing on this link for MIN_OUTAGE_S, or receives again."""

    is_silent: bool


LinkMessage = LinkHello | Accept | Refusal | SilenceReport

_decoder: msgspec.msgpack.Decoder[LinkMessage] = msgspec.msgpack.Decoder(LinkMessage)


def decode_link_message(data: bytes) -> LinkMessage:
    try:
        return _decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidMessageError(f"link message of {len(data)} bytes is malformed") from error


def create_hello(genesis_hash: bytes, **fields: Any) -> LinkHello:
    fields |= {"wire_versions": (WIRE_VERSION,), "levels": levels.SUPPORTED_LEVELS}
    return LinkHello(HANDSHAKE_VERSION, genesis_hash, time.time(), **fields)


def find_level_refusal(protocol_level: int, hello: LinkHello) -> LinkRefusedError | None:
    """Both releases must support a level that neither site has left. This one is at the first."""
    own, other = levels.SUPPORTED_LEVELS, hello.levels
    level = max(protocol_level, hello.protocol_level, own.lowest, other.lowest)
    if level <= min(own.highest, other.highest):
        return None
    name, highest = (
        ("this site", own.highest) if level > own.highest else ("the peer", other.highest)
    )
    return LinkRefusedError(
        f"the link needs protocol level {level}, and the release of {name} supports up to "
        f"{highest}; install a later release there"
    )


def verify_hello(hello: LinkHello, genesis_hash: bytes) -> None:
    if hello.version != HANDSHAKE_VERSION:
        raise LinkRefusedError(f"handshake version {hello.version} is not {HANDSHAKE_VERSION}")
    if WIRE_VERSION not in hello.wire_versions:
        older, newer = sorted((max(hello.wire_versions, default=0), WIRE_VERSION))
        last_release = _LAST_RELEASES_BY_WIRE_VERSION.get(older)
        release = f" (parallax-walk {last_release} or earlier)" if last_release else ""
        raise LinkRefusedError(
            f"one end of this link speaks wire version {older}{release} and the other version "
            f"{newer}; upgrade the site with the older release, keeping its state directory"
        )
    if hello.genesis_hash != genesis_hash:
        raise LinkRefusedError(
            f"genesis hash {hello.genesis_hash[:8].hex()} differs from {genesis_hash[:8].hex()}"
        )

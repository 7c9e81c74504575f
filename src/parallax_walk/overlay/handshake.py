"""The exchange that turns a new connection into a link, or answers a probe.

After TLS the dialer sends a hello and the listener replies with its own. The site with the lower
index then decides alone whether the connection becomes the link, and says so with an Accept, so
simultaneous dials cannot leave the two ends on different connections. If either end's manifest
refuses the other, the end with the higher serial sends its manifest instead.
"""

import asyncio
import time
from collections import Counter
from typing import Protocol

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.connection import Connection, ConnectionHandler, LinkLostError
from parallax_walk.overlay.dialing import open_connection
from parallax_walk.overlay.link_messages import (
    Accept,
    LinkHello,
    LinkMessage,
    create_hello,
    find_level_refusal,
    verify_hello,
)
from parallax_walk.overlay.manifest_exchange import ManifestExchange, is_offer_acceptable
from parallax_walk.overlay.tls import (
    Credentials,
    LinkRefusedError,
    PeerIdentity,
    RefusedByPeerError,
)


class HandshakeOwner(Protocol):
    genesis_hash: bytes
    manifest: Manifest
    manifest_exchange: ManifestExchange | None
    protocol_level: int

    def observe_peer_level(self, level: int) -> None:
        """A member that the manifest admits has witnessed a record of `level`."""

    def authorize_identity(self, identity: PeerIdentity) -> int:
        """Return the peer's site index, or raise LinkRefusedError."""

    def create_hello(self, peer: int) -> LinkHello: ...

    def handle_hello(self, handshake: "Handshake") -> None:
        """Both hellos of a connection that is not an inbound probe have been exchanged."""

    def handle_accept(self, handshake: "Handshake") -> None: ...


class Handshake(ConnectionHandler):
    """`outcome` becomes None when the handshake has served its purpose, else the error."""

    identity: PeerIdentity
    peer: int
    peer_hello: LinkHello

    def __init__(
        self,
        owner: HandshakeOwner,
        credentials: Credentials,
        counters: Counter[str],
        timeout_s: float,
        dialed_peer: int | None = None,
    ) -> None:
        loop = asyncio.get_running_loop()
        self.is_dialer = dialed_peer is not None
        self.connection = Connection(credentials.create_session(not self.is_dialer), self, counters)
        self.outcome: asyncio.Future[ParallaxError | None] = loop.create_future()
        self.round_trip_s = 0.0
        self._owner = owner
        self._dialed_peer = dialed_peer
        self._has_hello = False
        self._refusal: LinkRefusedError | None = None
        self._hello_sent_at = 0.0
        self._site_indexes: tuple[int, int] | None = None
        self._timer = self._start_timer("handshake", timeout_s)

    async def dial_address(
        self, address: str, proxy_url: str | None, connect_timeout_s: float | None = None
    ) -> ParallaxError | None:
        """Connect, and return the outcome. Cancellation closes an unfinished connection."""
        connect_task = asyncio.create_task(self._connect_socket(address, proxy_url))
        if connect_timeout_s is not None:
            timer = self._start_timer("connection", connect_timeout_s)
            connect_task.add_done_callback(lambda _: timer.cancel())
        try:
            return await asyncio.shield(self.outcome)
        finally:
            if not self.outcome.done():
                self.connection.abort_connection(LinkLostError("dial canceled"))
            if self.connection.is_closed:
                connect_task.cancel()

    def finish_handshake(self, error: ParallaxError | None = None) -> None:
        self._timer.cancel()
        if not self.outcome.done():
            self.outcome.set_result(error)

    def discard_connection(self) -> None:
        """Close a connection that is valid but not needed."""
        self.finish_handshake()
        self.connection.close_connection(LinkLostError("connection is not needed"))

    def handle_identity(self, identity: PeerIdentity) -> None:
        self.identity = identity
        try:
            self.peer = self._owner.authorize_identity(identity)
        except LinkRefusedError as error:
            is_revoked = self._owner.manifest.is_revoked(identity.serial, identity.public_key)
            if is_revoked or self._owner.manifest_exchange is None:
                raise
            self._refusal = error
        if self.is_dialer:
            if self._refusal is None and self.peer != self._dialed_peer:
                raise LinkRefusedError(f"the dialed address belongs to site {identity.site_id}")
            self._send_hello()

    def handle_link_message(self, message: LinkMessage) -> None:
        if self._refusal is None:
            # The manifest can change between two messages.
            self._owner.authorize_identity(self.identity)
        if isinstance(message, LinkHello) and not self._has_hello:
            verify_hello(message, self._owner.genesis_hash)
            self.peer_hello, self._has_hello = message, True
            if self.is_dialer:
                self.round_trip_s = time.monotonic() - self._hello_sent_at
            else:
                self._send_hello()
            if self._refusal is None:
                self._owner.observe_peer_level(message.protocol_level)
            self._refusal = self._refusal or self._find_refusal(message)
            if self._refusal is not None:
                if not self._start_manifest_exchange():
                    raise self._refusal
            elif message.is_probe:
                self.discard_connection()
            else:
                self._owner.handle_hello(self)
        elif isinstance(message, Accept) and self._has_hello and self._refusal is None:
            # So can the level.
            if refusal := find_level_refusal(self._owner.protocol_level, self.peer_hello):
                raise refusal
            self._owner.handle_accept(self)
        else:
            super().handle_link_message(message)

    def handle_frame(self, frame: bytes) -> None:
        exchange = self._owner.manifest_exchange
        if exchange is None or self._refusal is None or not self._has_hello:
            return super().handle_frame(frame)
        if is_offer_acceptable(self.identity, self.peer_hello, self._owner.manifest, frame):
            exchange.install_manifest(frame)
        raise self._refusal

    def handle_close(self, error: ParallaxError) -> None:
        is_key_replaced = isinstance(error, RefusedByPeerError) and error.replaced_serial
        self.finish_handshake(error if is_key_replaced else self._refusal or error)

    def _find_refusal(self, hello: LinkHello) -> LinkRefusedError | None:
        if hello.refusal is not None:
            return LinkRefusedError(f"refused by the peer: {hello.refusal}")
        if refusal := find_level_refusal(self._owner.protocol_level, hello):
            return refusal
        own, other = self._site_indexes, hello.site_indexes
        if own and other and own != other[::-1]:
            return LinkRefusedError(
                f"manifest {hello.manifest_serial} of {self.identity.site_id} gives one of the "
                "two sites another index; restart the node that `reconcile` has moved"
            )
        return None

    def _start_manifest_exchange(self) -> bool:
        """Return whether the connection must stay open for a manifest in either direction."""
        exchange, manifest = self._owner.manifest_exchange, self._owner.manifest
        peer_serial = self.peer_hello.manifest_serial
        if exchange is None or self.peer_hello.is_probe or peer_serial == manifest.serial:
            return False
        if peer_serial > manifest.serial:
            return True
        return exchange.send_manifest(self.connection, self.identity, manifest)

    def _start_timer(self, stage: str, timeout_s: float) -> asyncio.TimerHandle:
        error = LinkLostError(f"no {stage} within {timeout_s:.1f} s")
        loop = asyncio.get_running_loop()
        return loop.call_later(timeout_s, self.connection.abort_connection, error)

    def _send_hello(self) -> None:
        self._hello_sent_at = time.monotonic()
        owner = self._owner
        if self._refusal is None:
            hello = owner.create_hello(self.peer)
            self._site_indexes = hello.site_indexes
        else:
            hello = create_hello(owner.genesis_hash, refusal=str(self._refusal))
        if owner.manifest_exchange is not None:
            hello = replace(hello, pushed_serial=owner.manifest_exchange.get_pushed_serial())
        fields = {"manifest_serial": owner.manifest.serial, "protocol_level": owner.protocol_level}
        self.connection.send_link_message(replace(hello, **fields))

    async def _connect_socket(self, address: str, proxy_url: str | None) -> None:
        try:
            await open_connection(self.connection, address, proxy_url)
        except (OSError, UnicodeError, ParallaxError) as error:
            self.connection.abort_connection(LinkLostError(f"cannot connect to {address}: {error}"))

"""One TCP connection to a peer: TLS, framing and the transport's backpressure."""

import asyncio
import select
import ssl
from collections import Counter
from collections.abc import Callable
from typing import cast

import msgspec

from parallax_walk.errors import InvalidMessageError, ParallaxError
from parallax_walk.overlay.framing import LINK_CHANNEL, FrameDecoder, encode_fragment
from parallax_walk.overlay.link_messages import LinkMessage, Refusal, decode_link_message
from parallax_walk.overlay.tcp import configure_socket
from parallax_walk.overlay.tls import (
    LinkRefusedError,
    PeerIdentity,
    PeerKeyReplacedError,
    PeerRevokedError,
    RefusedByPeerError,
    TlsSession,
)

_LINGER_TIMEOUT_S = 1.0
_HEARTBEAT = encode_fragment(LINK_CHANNEL, b"")


class ConnectionHandler:
    """The events of a connection. A ParallaxError raised here closes it with that cause."""

    def handle_identity(self, identity: PeerIdentity) -> None:
        """The TLS handshake is complete."""

    def handle_link_message(self, message: LinkMessage) -> None:
        raise InvalidMessageError(f"unexpected link message {type(message).__name__}")

    def handle_frame(self, frame: bytes) -> None:
        raise InvalidMessageError("frame received before the link was established")

    def handle_writable(self) -> None:
        """The socket accepts data again."""

    def handle_close(self, error: ParallaxError) -> None:
        """The last event, delivered exactly once."""


class LinkLostError(ParallaxError):
    """A connection could not be opened, was closed or timed out."""


class Connection(asyncio.Protocol):
    def __init__(
        self, session: TlsSession, handler: ConnectionHandler, counters: Counter[str]
    ) -> None:
        self.handler = handler
        self.is_closed = False
        self.is_writable = True
        self.has_received = False
        self.idle_tick_count = 0
        self.remote_host = ""
        self.released = asyncio.Event()
        self._session = session
        self._counters = counters
        self._decoder = FrameDecoder(self._dispatch_frame)
        self._is_authenticated = False
        self._transport: asyncio.Transport | None = None
        self._deferred_input: bytes | None = None

    def defer_handshake(self) -> None:
        """Hold the input of an accepted connection until `resume_handshake`."""
        self._deferred_input = b""

    def resume_handshake(self, session: TlsSession) -> None:
        data, self._deferred_input, self._session = self._deferred_input, None, session
        if data and self._transport is not None and not self._transport.is_closing():
            self._transport.resume_reading()
            self.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
            return
        self.remote_host = (transport.get_extra_info("peername") or ("",))[0]
        # Any byte that the kernel does not take pauses the writer.
        self._transport.set_write_buffer_limits(high=0)
        self._guard_call(self._start_session)

    def data_received(self, data: bytes) -> None:
        if self._deferred_input is not None and self._transport is not None:
            self._deferred_input += data
            self._transport.pause_reading()
            return
        self.has_received = True
        self._counters["bytes_received"] += len(data)
        if not self.is_closed:
            self._session.feed_ciphertext(data)
            self._guard_call(self._process_input)

    def eof_received(self) -> None:
        self._report_close(LinkLostError("connection closed by the peer"))

    def connection_lost(self, error: Exception | None) -> None:
        self.released.set()
        self._report_close(LinkLostError(f"connection lost: {error}"))

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        if not self.is_closed:
            self.is_writable = True
            # Writing from inside uvloop's write callback would re-enter its buffer handling.
            asyncio.get_running_loop().call_soon(self._report_writable)

    def write_fragment(self, fragment: bytes) -> int:
        """Write an encoded fragment, and return its size on the wire."""
        self.idle_tick_count = 0
        return self._write_ciphertext(self._session.encrypt_bytes(fragment))

    def send_link_message(self, message: LinkMessage) -> None:
        self.write_fragment(encode_fragment(LINK_CHANNEL, msgspec.msgpack.encode(message)))

    def send_heartbeat(self) -> None:
        self.write_fragment(_HEARTBEAT)

    def has_unread_bytes(self) -> bool:
        """Return whether the kernel holds input that the event loop has not delivered yet."""
        if self._transport is None or self._transport.is_closing():
            return False
        poller = select.poll()
        poller.register(self._transport.get_extra_info("socket").fileno(), select.POLLIN)
        return bool(poller.poll(0))

    def abort_connection(self, error: ParallaxError) -> None:
        if self._transport is not None:
            self._transport.abort()
        self._report_close(error)

    def close_connection(self, error: ParallaxError) -> None:
        """Half-close and linger, since closing with unread input would reset written data."""
        if self.is_closed:
            return
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write_eof()
            asyncio.get_running_loop().call_later(_LINGER_TIMEOUT_S, self._transport.abort)
        self._report_close(error)

    def _report_close(self, error: ParallaxError) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.is_writable = False
            self.handler.handle_close(error)

    def _report_writable(self) -> None:
        if self.is_writable:
            self.handler.handle_writable()

    def _write_ciphertext(self, ciphertext: bytes) -> int:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(ciphertext)
            self._counters["bytes_sent"] += len(ciphertext)
        return len(ciphertext)

    def _guard_call(self, function: Callable[[], None]) -> None:
        try:
            function()
        except ssl.SSLError as error:
            self._write_ciphertext(self._session.drain_ciphertext())
            cause = getattr(error, "verify_message", None) or getattr(error, "reason", error)
            self.close_connection(LinkRefusedError(f"TLS error: {cause}"))
        except OSError as error:
            self.abort_connection(LinkLostError(f"connection lost: {error}"))
        except ParallaxError as error:
            if self._is_authenticated and not self.is_closed:
                revoked_serial = error.serial if isinstance(error, PeerRevokedError) else None
                replaced_serial = error.serial if isinstance(error, PeerKeyReplacedError) else None
                self.send_link_message(Refusal(str(error), revoked_serial, replaced_serial))
            self.close_connection(error)

    def _start_session(self) -> None:
        assert self._transport is not None
        configure_socket(self._transport.get_extra_info("socket"))
        self._process_input()

    def _process_input(self) -> None:
        if not self._is_authenticated:
            identity = self._session.advance_handshake()
            self._write_ciphertext(self._session.drain_ciphertext())
            if identity is None:
                return
            self._is_authenticated = True
            self.handler.handle_identity(identity)
        for plaintext in self._session.decrypt_records():
            self._decoder.feed_bytes(plaintext)

    def _dispatch_frame(self, channel: int, frame: bytes) -> None:
        if self.is_closed:
            return
        if channel != LINK_CHANNEL:
            self.handler.handle_frame(frame)
        elif frame:
            message = decode_link_message(frame)
            if isinstance(message, Refusal):
                serials = message.revoked_serial, message.replaced_serial
                self.abort_connection(RefusedByPeerError(message.cause, *serials))
            else:
                self.handler.handle_link_message(message)

"""The link layer: one authenticated, paced and monitored connection to each neighbor."""

import asyncio
import contextlib
import functools
import logging
import math
import random
import secrets
import time
from collections import Counter
from collections.abc import Callable

from parallax_walk.config.addresses import parse_address
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError, InvalidMessageError, ParallaxError
from parallax_walk.overlay.connection import Connection, ConnectionHandler, LinkLostError
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.overlay.handshake import Handshake
from parallax_walk.overlay.link_messages import (
    Accept,
    LinkHello,
    LinkMessage,
    SilenceReport,
    create_hello,
    find_level_refusal,
)
from parallax_walk.overlay.liveness import (
    HEARTBEAT_TICK_COUNT,
    TICK_INTERVAL_S,
    FailureDetector,
    OutageDetector,
    limit_outliers,
)
from parallax_walk.overlay.manifest_exchange import ManifestExchange
from parallax_walk.overlay.neighbors import NeighborSpec, list_neighbors
from parallax_walk.overlay.pacing import MIN_BULK_LIMIT, RateLimit, Scheduler, SendQueue
from parallax_walk.overlay.tls import (
    Credentials,
    LinkRefusedError,
    PeerIdentity,
    RefusedByPeerError,
    authorize_peer,
    extend_identity,
)

logger = logging.getLogger(__name__)

MAX_INBOUND_HANDSHAKE_COUNT = 64

_SHORT_CONNECT_TIMEOUT_S = 2.5
_LONG_CONNECT_TIMEOUT_S = 10.0
# A peer that has accepted the connection is probably only busy, and a repeated handshake would
# add to its load. See journal/handshake-overload.md.
_HANDSHAKE_TIMEOUT_S = 30.0
_SECONDARY_DIAL_DELAY_S = 0.6
_CLOSE_TIMEOUT_S = 1.0
_LOG_INTERVAL_S = 60.0
_MAX_LOG_COUNT_PER_INTERVAL = 50

_COUNTER_NAMES = (
    *("bytes_sent", "bytes_received", "frames_sent", "frames_received"),
    *("frames_dropped_link_down", "frames_dropped_queue_full", "frames_dropped_invalid"),
    *("links_established", "link_timeouts", "link_protocol_errors", "link_callback_errors"),
    *("connections_refused", "connections_failed"),
)


class _Neighbor:
    """The state of one pair that outlives its connections."""

    def __init__(self, spec: NeighborSpec) -> None:
        self.spec = spec
        self.rate = RateLimit(spec.mbit_s)
        self.detector = FailureDetector()
        self.link: _Link | None = None
        self.link_count = 0
        self.last_hello: LinkHello | None = None
        self.dial_task: asyncio.Task[None] | None = None


class _Link(ConnectionHandler):
    """An established connection."""

    def __init__(self, layer: "LinkLayer", neighbor: _Neighbor, handshake: Handshake) -> None:
        self.connection = handshake.connection
        self.identity = extend_identity(handshake.identity, layer.manifest)
        self.queue = SendQueue(self.connection, neighbor.rate)
        self._layer = layer
        self._neighbor = neighbor
        # The values of the last SilenceReport that was sent, and of the last that was received.
        self.is_inbound_silent = self.is_outbound_silent = False

    def handle_link_message(self, message: LinkMessage) -> None:
        if isinstance(message, SilenceReport):
            self.is_outbound_silent = message.is_silent
        else:
            super().handle_link_message(message)

    def handle_frame(self, frame: bytes) -> None:
        self._layer._deliver_frame(self._neighbor.spec.site, frame)

    def handle_writable(self) -> None:
        if self.queue.frames:
            self._layer._scheduler.send_backlog()

    def handle_close(self, error: ParallaxError) -> None:
        self._layer._remove_link(self._neighbor, self, error)


class LinkLayer:
    """Carries frames between `site` and its neighbors. All methods run on the event loop.

    `send` never invokes a callback. `update_manifest` can invoke `on_link_change`, and no
    callback follows the start of `close`.
    """

    def __init__(
        self,
        config: NodeConfig,
        manifest: Manifest,
        site: int,
        on_frame: Callable[[int, bytes], None],
        on_link_change: Callable[[int, bool], None],
        manifest_exchange: ManifestExchange,
        on_outage_change: Callable[[bool], None] = lambda has_outage: None,
        observe_peer_level: Callable[[int], None] = lambda level: None,
    ) -> None:
        self.genesis_hash = manifest.genesis.hash
        self.manifest_exchange: ManifestExchange | None = manifest_exchange
        # This site's certificates that a peer has refused as revoked.
        self.revoked_serials: set[str] = set()
        # Those whose key a peer's manifest has replaced.
        self.replaced_serials: set[str] = set()
        self.protocol_level, self.observe_peer_level = 1, observe_peer_level
        self._config = config
        self._site = site
        self._on_frame = on_frame
        self._on_link_change = on_link_change
        self._on_outage_change = on_outage_change
        self._outages = OutageDetector()
        self._credentials = Credentials(config, manifest)
        self._boot_id = secrets.randbits(63)
        self._counters = Counter(dict.fromkeys(_COUNTER_NAMES, 0))
        self._scheduler = Scheduler(time.monotonic, self._call_later, self._counters)
        self._neighbors: dict[int, _Neighbor] = {}
        self._inbound_handshakes: list[Handshake] = []
        self._reload_tasks: set[asyncio.Task[None]] = set()
        self._server: asyncio.Server | None = None
        self._tick_timer: asyncio.TimerHandle | None = None
        self._is_running = False
        self._logged_keys: set[tuple[str, str]] = set()
        self._log_interval_start = -math.inf
        self.update_manifest(manifest)

    async def start(self) -> None:
        address = self._config.listen_address
        if address is not None:
            try:
                self._server = await asyncio.get_running_loop().create_server(
                    self._accept_connection, *parse_address(address)
                )
            except OSError as error:
                raise ConfigurationError(f"cannot listen on {address}: {error}") from error
        self._is_running = True
        self._run_tick(time.monotonic())
        for neighbor in self._neighbors.values():
            self._start_dialing(neighbor)

    def send(self, neighbor: int, frame: bytes, priority: int) -> None:
        """Queue `frame`, or drop it if the link is down. Priority 0 is the most urgent."""
        state = self._neighbors.get(neighbor)
        if state is None or state.link is None:
            self._counters["frames_dropped_link_down"] += 1
        else:
            self._scheduler.enqueue_frame(state.link.queue, frame, priority)

    def update_manifest(self, manifest: Manifest) -> None:
        self.manifest = manifest
        self._credentials.set_manifest(manifest)
        specs = {spec.site: spec for spec in list_neighbors(self._config, manifest, self._site)}
        self._neighbor_indexes = {spec.site_id: site for site, spec in specs.items()}
        adapter_size = 4 * manifest.max_parameter_count
        self._scheduler.bulk_limit = max(MIN_BULK_LIMIT, adapter_size * 3 // 2)
        self._scheduler.uplink.set_rate(manifest.sites[self._site].uplink_mbit_s, time.monotonic())
        previous = self._neighbors
        self._neighbors = {site: previous.get(site) or _Neighbor(specs[site]) for site in specs}
        for site, neighbor in (previous | self._neighbors).items():
            if site not in specs or specs[site].address != neighbor.spec.address:
                self._stop_dialing(neighbor)
            neighbor.spec = specs.get(site, neighbor.spec)
            neighbor.rate.set_rate(neighbor.spec.mbit_s, time.monotonic())
            if neighbor.link is not None:
                neighbor.link.identity = extend_identity(neighbor.link.identity, manifest)
                try:
                    self.authorize_identity(neighbor.link.identity)
                except LinkRefusedError as error:
                    neighbor.link.connection.close_connection(error)
            self._start_dialing(neighbor)
        # The scheduler's timer was set for the previous rates.
        self._scheduler.send_backlog()

    def set_protocol_level(self, level: int) -> None:
        """Close the links to sites whose release lacks `level`."""
        self.protocol_level = level
        for neighbor in list(self._neighbors.values()):
            hello = neighbor.last_hello
            if neighbor.link and hello and (refusal := find_level_refusal(level, hello)):
                neighbor.link.connection.close_connection(refusal)

    def has_queued_frames(self, max_priority: int) -> bool:
        return self._scheduler.has_frames(max_priority)

    def get_counters(self) -> dict[str, int]:
        return dict(self._counters)

    async def close(self) -> None:
        """Stop, after giving queued control frames up to _CLOSE_TIMEOUT_S to leave."""
        self._is_running = False
        error = LinkLostError("the node is stopping")
        if self._server is not None:
            self._server.close()
        if self._tick_timer is not None:
            self._tick_timer.cancel()
        for handshake in self._inbound_handshakes:
            if not handshake.outcome.done():
                handshake.connection.abort_connection(error)
        for neighbor in self._neighbors.values():
            self._stop_dialing(neighbor)
        links = [neighbor.link for neighbor in self._neighbors.values() if neighbor.link]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CLOSE_TIMEOUT_S):
                await asyncio.gather(*(self._flush_link(link, error) for link in links))
        for link in links:
            link.connection.abort_connection(error)

    def authorize_identity(self, identity: PeerIdentity) -> int:
        return authorize_peer(identity, self.manifest, self._neighbor_indexes)

    def create_hello(self, peer: int) -> LinkHello:
        neighbor = self._neighbors[peer]
        return create_hello(
            self.genesis_hash,
            boot_id=self._boot_id,
            link_count=neighbor.link_count,
            has_link=neighbor.link is not None,
            site_indexes=(self._site, peer),
        )

    def handle_hello(self, handshake: Handshake) -> None:
        if handshake.peer < self._site:
            return
        neighbor, hello = self._neighbors[handshake.peer], handshake.peer_hello
        # A dial supersedes the link only if the peer has restarted, or has established that link
        # and lost it. Any other dial was concurrent with the one that won.
        if neighbor.link is not None and neighbor.last_hello is not None:
            is_concurrent = handshake.is_dialer or (
                hello.boot_id == neighbor.last_hello.boot_id
                and (hello.has_link or hello.link_count <= neighbor.last_hello.link_count)
            )
            if is_concurrent:
                handshake.discard_connection()
                return
        handshake.connection.send_link_message(Accept())
        self._install_link(handshake)

    def handle_accept(self, handshake: Handshake) -> None:
        self._install_link(handshake)

    def _install_link(self, handshake: Handshake) -> None:
        neighbor, hello = self._neighbors[handshake.peer], handshake.peer_hello
        if neighbor.link is not None:
            neighbor.link.connection.abort_connection(LinkLostError("replaced by a new connection"))
        neighbor.detector.record_connection(
            time.monotonic(),
            max(handshake.round_trip_s, neighbor.spec.rtt_s),
            neighbor.last_hello is not None and neighbor.last_hello.boot_id == hello.boot_id,
        )
        neighbor.last_hello = hello
        neighbor.link_count += 1
        neighbor.link = handshake.connection.handler = _Link(self, neighbor, handshake)
        handshake.finish_handshake()
        self._counters["links_established"] += 1
        logger.info("link_up", extra={"fields": {"neighbor": neighbor.spec.site_id}})
        self._invoke_callback(self._on_link_change, handshake.peer, True)

    def _remove_link(self, neighbor: _Neighbor, link: _Link, error: ParallaxError) -> None:
        neighbor.link = None
        self._scheduler.discard_frames(link.queue)
        self._counters["link_protocol_errors"] += isinstance(error, InvalidMessageError)
        fields = {"neighbor": neighbor.spec.site_id, "cause": str(error)}
        logger.info("link_down", extra={"fields": fields})
        self._invoke_callback(self._on_link_change, neighbor.spec.site, False)
        self._start_dialing(neighbor)

    async def _flush_link(self, link: _Link, error: ParallaxError) -> None:
        self._scheduler.discard_frames(link.queue, min_priority=CONTROL_PRIORITY + 1)
        while link.queue.control_size:
            await asyncio.sleep(0.01)
        link.connection.close_connection(error)
        await link.connection.released.wait()

    def _deliver_frame(self, site: int, frame: bytes) -> None:
        self._counters["frames_received"] += 1
        self._invoke_callback(self._on_frame, site, frame)

    def _invoke_callback(self, callback: Callable[..., None], site: int, value: object) -> None:
        if not self._is_running:
            return
        try:
            callback(site, value)
        except Exception as error:
            self._counters["link_callback_errors"] += 1
            if self._admit_log_key("link_callback_failed", type(error).__name__):
                fields = {"neighbor": self.manifest.sites[site].site_id}
                logger.exception("link_callback_failed", extra={"fields": fields})

    def _run_tick(self, previous_tick_at: float) -> None:
        now = time.monotonic()
        self._tick_timer = self._call_later(TICK_INTERVAL_S, functools.partial(self._run_tick, now))
        links = [item.link for item in self._neighbors.values() if item.link]
        has_received = any(link.connection.has_received for link in links)
        silence_reports = [link.is_outbound_silent for link in links]
        if self._outages.record_tick(now - previous_tick_at, has_received, silence_reports):
            self._on_outage_change(self._outages.has_outage)
        neighbors = [item for item in self._neighbors.values() if item.link]
        # A link is silent for at least one tick before its timeout can expire.
        if any(item.detector.is_silent for item in neighbors):
            limit_outliers([item.detector for item in neighbors])
        for neighbor in neighbors:
            if neighbor.link is not None:
                self._monitor_link(neighbor, neighbor.link, now, now - previous_tick_at)

    def _monitor_link(self, neighbor: _Neighbor, link: _Link, now: float, elapsed_s: float) -> None:
        connection, detector = link.connection, neighbor.detector
        is_overdue = detector.record_tick(elapsed_s, connection.has_received)
        connection.has_received = False
        connection.idle_tick_count += 1
        if is_overdue and not connection.has_unread_bytes():
            detector.record_timeout(now)
            self._counters["link_timeouts"] += 1
            connection.abort_connection(LinkLostError(f"no data for {detector.timeout_s:.1f} s"))
        elif time.time() > link.identity.expires_at:
            connection.close_connection(
                LinkRefusedError(f"certificate {link.identity.serial} has expired")
            )
        elif detector.is_silent != link.is_inbound_silent and connection.is_writable:
            link.is_inbound_silent = detector.is_silent
            connection.send_link_message(SilenceReport(detector.is_silent))
        elif connection.idle_tick_count >= HEARTBEAT_TICK_COUNT and connection.is_writable:
            connection.send_heartbeat()

    async def _reload_credentials(self) -> None:
        try:
            await self._credentials.reload_files()
        except ConfigurationError as error:
            self._log_warning("credentials_not_reloaded", "", error)

    async def _resume_handshake(self, connection: Connection) -> None:
        try:
            await self._reload_credentials()
        finally:
            connection.resume_handshake(self._credentials.create_session(server_side=True))

    def _create_handshake(self, dialed_peer: int | None = None) -> Handshake:
        return Handshake(self, self._credentials, self._counters, _HANDSHAKE_TIMEOUT_S, dialed_peer)

    def _accept_connection(self) -> Connection:
        pending = [other for other in self._inbound_handshakes if not other.outcome.done()]
        if len(pending) >= MAX_INBOUND_HANDSHAKE_COUNT:
            pending.pop(0).connection.abort_connection(
                LinkRefusedError(f"more than {MAX_INBOUND_HANDSHAKE_COUNT} pending handshakes")
            )
        handshake = self._create_handshake()
        self._inbound_handshakes = [*pending, handshake]
        handshake.outcome.add_done_callback(
            lambda outcome: self._record_outcome(handshake.connection.remote_host, outcome.result())
        )
        handshake.connection.defer_handshake()
        task = asyncio.create_task(self._resume_handshake(handshake.connection))
        self._reload_tasks.add(task)
        task.add_done_callback(self._reload_tasks.discard)
        return handshake.connection

    def _start_dialing(self, neighbor: _Neighbor) -> None:
        is_dialing = neighbor.dial_task is not None and not neighbor.dial_task.done()
        is_current = self._is_running and self._neighbors.get(neighbor.spec.site) is neighbor
        address = neighbor.spec.address
        if is_current and not is_dialing and neighbor.link is None and address is not None:
            neighbor.dial_task = asyncio.create_task(self._dial_neighbor(neighbor, address))

    def _stop_dialing(self, neighbor: _Neighbor) -> None:
        if neighbor.dial_task is not None:
            neighbor.dial_task.cancel()
            neighbor.dial_task = None

    async def _dial_neighbor(self, neighbor: _Neighbor, address: str) -> None:
        """Dial until the link is up. The site with the higher index gets the first attempt."""
        is_primary = self._site > neighbor.spec.site or self._config.listen_address is None
        delay_s = 0.01 if is_primary else _SECONDARY_DIAL_DELAY_S
        attempt_count = 0
        while neighbor.link is None:
            await asyncio.sleep(delay_s * random.uniform(0.6, 1.0))
            await self._reload_credentials()
            if neighbor.link is not None:
                return
            attempt_count += 1
            # Short timeouts notice a healed cut soon; every fourth attempt allows a slow path.
            timeout_s = _SHORT_CONNECT_TIMEOUT_S if attempt_count % 4 else _LONG_CONNECT_TIMEOUT_S
            error = await self._create_handshake(neighbor.spec.site).dial_address(
                address, neighbor.spec.proxy_url, timeout_s + 4 * neighbor.spec.rtt_s
            )
            if neighbor.link is None:
                self._record_outcome(neighbor.spec.site_id, error)
            delay_s = min(max(2 * delay_s, 0.1), 1.0 if attempt_count < 30 else 3.0)

    def _record_outcome(self, peer: str, error: ParallaxError | None) -> None:
        if isinstance(error, RefusedByPeerError) and error.revoked_serial is not None:
            self.revoked_serials.add(error.revoked_serial)
        if isinstance(error, RefusedByPeerError) and error.replaced_serial is not None:
            self.replaced_serials.add(error.replaced_serial)
        if error is not None and self._is_running:
            suffix = "failed" if isinstance(error, LinkLostError) else "refused"
            self._counters[f"connections_{suffix}"] += 1
            self._log_warning(f"connection_{suffix}", peer, error)

    def _log_warning(self, event: str, peer: str, error: ParallaxError) -> None:
        if self._admit_log_key(event, f"{peer} {error}"):
            logger.warning(event, extra={"fields": {"peer": peer, "cause": str(error)}})

    def _admit_log_key(self, event: str, detail: str) -> bool:
        """Admit each distinct message once per _LOG_INTERVAL_S, up to a fixed count."""
        now = time.monotonic()
        if now - self._log_interval_start > _LOG_INTERVAL_S:
            self._log_interval_start = now
            self._logged_keys.clear()
        key = (event, detail)
        if key in self._logged_keys or len(self._logged_keys) >= _MAX_LOG_COUNT_PER_INTERVAL:
            return False
        self._logged_keys.add(key)
        return True

    @staticmethod
    def _call_later(delay_s: float, callback: Callable[[], None]) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(delay_s, callback)

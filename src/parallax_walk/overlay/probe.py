"""A diagnostic handshake with one neighbor that leaves the pair's live link alone."""

import time
from collections import Counter

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.handshake import Handshake
from parallax_walk.overlay.link_messages import LinkHello, create_hello
from parallax_walk.overlay.manifest_exchange import ManifestExchange
from parallax_walk.overlay.neighbors import list_neighbors
from parallax_walk.overlay.tls import (
    Credentials,
    LinkRefusedError,
    PeerIdentity,
    RefusedByPeerError,
    authorize_peer,
)


class ProbeResult(msgspec.Struct, frozen=True):
    """`error` is None on success. `is_refused` means that a peer answered, but one end did not
    admit the other. `clock_skew_s` is positive if the neighbor's clock is ahead.
    """

    address: str | None
    error: str | None = None
    is_refused: bool = False
    round_trip_s: float | None = None
    clock_skew_s: float | None = None
    certificate_expires_at: float | None = None
    # Whether the neighbor's manifest revokes this site's certificate.
    is_revoked: bool = False


class _Prober:
    def __init__(self, manifest: Manifest, neighbors: dict[str, int]) -> None:
        self.genesis_hash = manifest.genesis.hash
        self.clock_skew_s = 0.0
        self.manifest = manifest
        self.manifest_exchange: ManifestExchange | None = None
        self.protocol_level = 1
        self._neighbors = neighbors

    def observe_peer_level(self, level: int) -> None:
        pass

    def authorize_identity(self, identity: PeerIdentity) -> int:
        return authorize_peer(identity, self.manifest, self._neighbors)

    def create_hello(self, peer: int) -> LinkHello:
        return create_hello(self.genesis_hash, is_probe=True)

    def handle_hello(self, handshake: Handshake) -> None:
        self.clock_skew_s = handshake.peer_hello.time - time.time() + handshake.round_trip_s / 2
        handshake.finish_handshake()

    def handle_accept(self, handshake: Handshake) -> None:
        raise LinkRefusedError("the peer accepted a probe as a link")


async def probe_neighbor(
    config: NodeConfig, manifest: Manifest, site: int, neighbor: int, timeout_s: float = 5.0
) -> ProbeResult:
    """Raise ConfigurationError if `neighbor` is not one, or the site's own files do not load."""
    specs = {spec.site: spec for spec in list_neighbors(config, manifest, site)}
    if neighbor not in specs:
        raise ConfigurationError(f"site index {neighbor} is not a neighbor of {config.site_id}")
    address = specs[neighbor].address
    if address is None:
        return ProbeResult(None, "the neighbor is outbound-only and cannot be dialed")
    prober = _Prober(manifest, {spec.site_id: spec.site for spec in specs.values()})
    handshake = Handshake(prober, Credentials(config, manifest), Counter(), timeout_s, neighbor)
    error = await handshake.dial_address(address, specs[neighbor].proxy_url)
    handshake.connection.abort_connection(LinkRefusedError("probe finished"))
    if error is not None:
        is_refused = isinstance(error, LinkRefusedError)
        is_revoked = isinstance(error, RefusedByPeerError) and error.revoked_serial is not None
        return ProbeResult(address, str(error), is_refused, is_revoked=is_revoked)
    return ProbeResult(
        address,
        round_trip_s=handshake.round_trip_s,
        clock_skew_s=prober.clock_skew_s,
        certificate_expires_at=handshake.identity.expires_at,
    )

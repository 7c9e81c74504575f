"""Carries the newer manifest over a connection that one of its ends refuses as a link.

A site whose neighbors have all changed has no link on which to learn that.
"""

import asyncio
import math
import time
from collections.abc import Callable

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.connection import Connection
from parallax_walk.overlay.framing import CONTROL_PRIORITY, MAX_FRAGMENT_SIZE, encode_fragment
from parallax_walk.overlay.link_messages import LinkHello
from parallax_walk.overlay.tls import PeerIdentity

_MIN_INTERVAL_S = 10.0
# The transfer is outside the links' pacing, so it takes only this share of the slower uplink.
_UPLINK_SHARE = 0.5


class ManifestExchange:
    """`install_manifest` verifies the signature."""

    def __init__(
        self,
        site: int,
        get_signed_manifest: Callable[[], bytes],
        install_manifest: Callable[[bytes], None],
        get_pushed_serial: Callable[[], int],
    ) -> None:
        self.get_pushed_serial = get_pushed_serial
        self.install_manifest = install_manifest
        self._site = site
        self._get_signed_manifest = get_signed_manifest
        self._sent_at: dict[str, float] = {}

    def send_manifest(
        self, connection: Connection, identity: PeerIdentity, manifest: Manifest
    ) -> bool:
        """Start the transfer, or return False. Only the newest key of a listed site gets one."""
        peer = next((site for site in manifest.sites if site.site_id == identity.site_id), None)
        now = time.monotonic()
        if peer is None or peer.public_keys[-1] != identity.public_key:
            return False
        if now - self._sent_at.get(peer.site_id, -math.inf) < _MIN_INTERVAL_S:
            return False
        self._sent_at[peer.site_id] = now
        mbit_s = min(site.uplink_mbit_s or math.inf for site in (peer, manifest.sites[self._site]))
        interval_s = 8 * MAX_FRAGMENT_SIZE / (1e6 * mbit_s * _UPLINK_SHARE)
        _send_fragments(connection, memoryview(self._get_signed_manifest()), interval_s)
        return True


def is_offer_acceptable(
    identity: PeerIdentity, hello: LinkHello, manifest: Manifest, signed_offer: bytes
) -> bool:
    """A site or key that `manifest` lacks may have started with a file that `push` would refuse."""
    if hello.pushed_serial >= hello.manifest_serial or any(
        site.site_id == identity.site_id and identity.public_key in site.public_keys
        for site in manifest.sites
    ):
        return True
    try:
        return keeps_other_members(
            manifest, decode_unverified_manifest(signed_offer), identity.site_id
        )
    except ConfigurationError:
        return False


def keeps_other_members(current: Manifest, offer: Manifest, site_id: str) -> bool:
    """Return whether `offer` changes nothing that `push` checks, except the key of `site_id`."""

    def list_checked_fields(manifest: Manifest) -> list[object]:
        sites = [
            site.removed if site.site_id == site_id else (site, manifest.is_admitted(site))
            for site in manifest.sites
        ]
        return [sites, manifest.links, manifest.generation, manifest.recovery, manifest.rollback]

    return list_checked_fields(current) == list_checked_fields(offer)


def _send_fragments(connection: Connection, data: memoryview, interval_s: float) -> None:
    if connection.is_closed:
        return
    fragment, rest = data[:MAX_FRAGMENT_SIZE], data[MAX_FRAGMENT_SIZE:]
    connection.write_fragment(encode_fragment(CONTROL_PRIORITY, fragment, is_final=not rest))
    if rest:
        loop = asyncio.get_running_loop()
        loop.call_later(interval_s, _send_fragments, connection, rest, interval_s)

"""Keeping the newest manifest, spreading it, and stopping when two histories of it appear."""

from collections.abc import Callable

import msgspec

from parallax_walk.config.manifest import Manifest, ManifestIdentifier
from parallax_walk.config.manifest_certificates import select_ca_chain
from parallax_walk.config.manifest_lineage import (
    check_successor,
    describe_conflict,
    has_diverged,
    is_descendant,
    select_start_manifest,
)
from parallax_walk.config.recovery_histories import drops_saves_unannounced, select_history
from parallax_walk.engine import events
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.host import Host
from parallax_walk.engine.messages import ManifestUpdate, NeighborStatus
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import ConfigurationError, InvalidMessageError
from parallax_walk.protocol.inputs import InstallManifest
from parallax_walk.storage.layout import CONFLICTING_MANIFESTS_KEY, MANIFEST_KEY, get_manifest_key

OFFER_INTERVAL_S = 2.0


class ManifestKeeper:
    """A manifest of another history conflicts until the current one descends from it."""

    def __init__(
        self,
        context: Context,
        replica: Replica,
        neighbors: Neighbors,
        signed_manifest: bytes,
    ) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._stored_serial = context.manifest.serial
        self._offered_at: dict[int, float] = {}
        self._listeners: list[Callable[[Manifest], None]] = []
        self.signed_manifest = signed_manifest
        # Set while this site keeps saved updates that the manifest's recovery has dropped.
        self.save_loss_alarm: str | None = None
        # The CA's successors that the site knows from another file than its manifests.
        self.known_ca_certificates: tuple[bytes, ...] = ()
        self._set_manifest(context.manifest)
        stored = context.host.disk.store.read_value(CONFLICTING_MANIFESTS_KEY)
        signed_manifests = msgspec.msgpack.decode(stored, type=list[bytes]) if stored else []
        # By their signed form.
        self.conflicting_manifests = {
            item: context.host.signer.verify_manifest(item) for item in signed_manifests
        }
        context.network.subscribe(ManifestUpdate, self._receive_manifest)
        self._update_conflict()

    @property
    def identifiers(self) -> tuple[ManifestIdentifier, ...]:
        """The current manifest, followed by those that conflict with it."""
        own = self._context.manifest_identifier
        if not self.conflicting_manifests:
            return (own,)
        return own, *(item.identifier for item in self.conflicting_manifests.values())

    def add_listener(self, listener: Callable[[Manifest], None]) -> None:
        """`listener` gets the manifest at the start, and each later one."""
        self._listeners.append(listener)

    def get_stored_serial(self) -> int:
        if self._replica.writer.is_value_stored(MANIFEST_KEY):
            self._stored_serial = self._context.manifest.serial
        return self._stored_serial

    def install_manifest(self, signed_manifest: bytes) -> None:
        """Adopt and spread an operator's manifest, or raise ConfigurationError."""
        manifest = self._context.host.signer.verify_manifest(signed_manifest)
        if manifest.identifier != self._context.manifest.identifier:
            self._check_successor(manifest)
            self._adopt_manifest(manifest, signed_manifest)

    def receive_unlinked_manifest(self, signed_manifest: bytes) -> None:
        """Take a manifest from a site that is no neighbor under the current one."""
        site = self._context.site
        try:
            self._receive_manifest(site, ManifestUpdate(signed_manifest))
        except InvalidMessageError as error:
            self._context.log_event(events.MessageRejected(neighbor=site, cause=str(error)))

    def store_manifest(self) -> None:
        manifest = self._context.manifest
        self._replica.writer.set_value(MANIFEST_KEY, self.signed_manifest)
        self._replica.writer.set_value(get_manifest_key(*manifest.identifier), self.signed_manifest)
        for listener in self._listeners:
            listener(manifest)
        recovery = select_history(manifest, self._replica.anchor).recovery
        self._replica.apply_input(InstallManifest(manifest.generation, recovery))
        # Only a recovery, or a later release before a downgrade, brings an unsupported record.
        for chain in (self._replica.latest.chain, self._replica.state.acceptor.chain):
            self._context.upgrades.observe_level(chain.tail.protocol_level)
        self._replica.writer.call_when_stored(self._context.request_poll)

    def offer_manifests(self, neighbor: int, status: NeighborStatus) -> None:
        """Send the manifests that `neighbor` lacks, unless it is merely ahead of this site."""
        context, known = self._context, status.manifests
        if not known:
            raise InvalidMessageError("a neighbor's status names no manifest")
        if known[0].serial > context.manifest.serial and not self.conflicting_manifests:
            return
        held = {self.signed_manifest: context.manifest, **self.conflicting_manifests}
        missing = [signed for signed, item in held.items() if item.identifier not in known]
        now = context.get_time()
        if missing and now - self._offered_at.get(neighbor, float("-inf")) >= OFFER_INTERVAL_S:
            self._offered_at[neighbor] = now
            for signed_manifest in missing:
                context.network.send_to_neighbors([neighbor], ManifestUpdate(signed_manifest))

    def _offer_to_all(self) -> None:
        self._offered_at.clear()
        for neighbor, status in self._neighbors.list_statuses():
            self.offer_manifests(neighbor, status)

    def _receive_manifest(self, origin: int, message: ManifestUpdate) -> None:
        current, signed_manifest = self._context.manifest, message.signed_manifest
        if signed_manifest == self.signed_manifest or signed_manifest in self.conflicting_manifests:
            return
        try:
            manifest = self._context.host.signer.verify_manifest(signed_manifest)
            if manifest.genesis == current.genesis and has_diverged(current, manifest):
                self._add_conflicting_manifest(manifest, signed_manifest)
            elif manifest.serial > current.serial:
                self._check_successor(manifest)
                self._adopt_manifest(manifest, signed_manifest)
        except ConfigurationError as error:
            raise InvalidMessageError(str(error)) from error

    def _check_successor(self, manifest: Manifest) -> None:
        current, known = self._context.manifest, self.known_ca_certificates
        if select_ca_chain(current.ca_certificates, known) != current.ca_certificates:
            current = msgspec.structs.replace(current, ca_certificates=known)
        check_successor(current, manifest)

    def _set_manifest(self, manifest: Manifest) -> None:
        """A site that keeps dropped saves sees the recovery as fenced, and never as started."""
        context, witnessed = self._context, self._replica.state.witnessed
        alarm = None
        if drops_saves_unannounced(manifest, witnessed, context.site):
            # A pending recovery may replace one that never ran, and needs this site's answer.
            if manifest.generation == manifest.started_generation:
                alarm = (
                    f"this site holds saved updates up to step {witnessed.step}, which a recovery "
                    "has dropped without knowing of them; it keeps them, and takes no part in the "
                    'walk; see "A recovery dropped saved updates" in docs/recovery.md'
                )
            manifest = msgspec.structs.replace(
                manifest, recovery=None, earlier_recovery_positions=()
            )
        if alarm is not None and self.save_loss_alarm is None:
            context.log_event(events.ForkDetected(alarm))
        self.save_loss_alarm = alarm
        context.set_manifest(manifest)

    def _add_conflicting_manifest(self, manifest: Manifest, signed_manifest: bytes) -> None:
        if manifest.identifier in self.identifiers:
            return
        self.conflicting_manifests[signed_manifest] = manifest
        self._replica.writer.set_value(get_manifest_key(*manifest.identifier), signed_manifest)
        self._update_conflict()
        self._offer_to_all()
        self._replica.writer.call_when_stored(self._context.request_poll)

    def _adopt_manifest(self, manifest: Manifest, signed_manifest: bytes) -> None:
        context = self._context
        self._set_manifest(manifest)
        self.signed_manifest = signed_manifest
        context.log_event(events.ManifestInstalled(serial=manifest.serial))
        self._update_conflict()
        # Neighbors that the manifest removes get it before their links close.
        self._offer_to_all()
        context.network.apply_manifest(manifest)
        context.upgrades.apply_manifest(manifest)
        context.host.apply_manifest(manifest)
        self.store_manifest()
        context.request_poll()

    def _update_conflict(self) -> None:
        if not self.conflicting_manifests:
            self._context.manifest_conflict = self.save_loss_alarm
            return
        context, items = self._context, self.conflicting_manifests.items()
        self.conflicting_manifests = {
            key: item for key, item in items if not is_descendant(context.manifest, item)
        }
        self._replica.writer.set_value(
            CONFLICTING_MANIFESTS_KEY, msgspec.msgpack.encode(list(self.conflicting_manifests))
        )
        other = next(iter(self.conflicting_manifests.values()), None)
        cause = None if other is None else describe_conflict(context.manifest, other)
        if cause is not None and cause != context.manifest_conflict:
            context.log_event(events.ManifestConflictDetected(cause))
        context.manifest_conflict = cause or self.save_loss_alarm


def load_newest_manifest(host: Host, configured: bytes) -> tuple[Manifest, bytes]:
    """Return the newer of the configured and the stored manifest, and its signed form."""
    manifest = host.signer.verify_manifest(configured)
    stored = host.disk.store.read_value(MANIFEST_KEY)
    if stored is None or stored == configured:
        return manifest, configured
    stored_manifest = host.signer.verify_manifest(stored)
    if stored_manifest.genesis.hash != manifest.genesis.hash:
        raise ConfigurationError(
            f"the state directory belongs to another consortium, {stored_manifest.name!r}"
        )
    if select_start_manifest(stored_manifest, manifest) is stored_manifest:
        return stored_manifest, stored
    return manifest, configured

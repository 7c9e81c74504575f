"""The interface through which the HTTP API reads its node."""

from typing import Protocol

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.model_card import ModelCard, SiteCredentials
from parallax_walk.status import MemberReport, NodeStatus, RecoveryPlan, SiteStatus, VersionStatus


class NodeBackend(Protocol):
    def get_manifest(self) -> Manifest:
        """Its withdrawals and retentions name every known step and hash of their values."""

    def list_signed_manifests(self) -> list[bytes]:
        """Return the current manifest, followed by any that conflict with it."""

    async def reload_certificates(self) -> None:
        """Update the certificate fields of `get_status` from the files."""

    def get_status(self) -> NodeStatus: ...

    def get_newest_record(self) -> tuple[Record, float]:
        """Return the newest committed record, and the seconds since this site learned of it."""

    def list_sites(self) -> list[SiteStatus]: ...

    async def collect_member_reports(self) -> dict[str, MemberReport]:
        """Ask the reachable members, and return the reports of those that answer, by site id."""

    def list_versions(self) -> list[VersionStatus]:
        """Return the published versions on this site's disk, oldest first."""

    def list_pending_steps(self) -> list[int]:
        """Return the published steps that this site keeps, and is still fetching or checking."""

    def get_version(self, step: int | None = None, renews_lease: bool = True) -> Version | None:
        """Return the stored published version at `step`, or the newest one if `step` is None.

        The newest stored version may be stale: only `resolve_version` keeps reads monotonic.
        With `renews_lease`, a version that is found by its `step` stays on the disk for a time.
        """

    async def resolve_version(self, min_step: int | None) -> Version:
        """Return the version to answer from, or raise ReadRefusedError after a few seconds.

        With `min_step` the check is local. Without it, a quorum of acceptors confirms the
        published step, which takes a network round trip.
        """

    async def load_weights(self, version: Version) -> Weights:
        """Return the verified weights of `version`, or raise ReadRefusedError."""

    def create_model_card(self, version: Version) -> ModelCard: ...

    def load_credentials(self) -> SiteCredentials:
        """Read the site's key and certificate, or raise StorageError. Call it in a thread."""

    async def store_weights(self, weights: Weights) -> None:
        """Write the weights that the manifest orders to the disk, or raise StorageError.

        Withdrawn weights raise ConfigurationError.
        """

    async def read_ledger(self, first_slot: int, limit: int) -> list[Record]:
        """Return up to `limit` stored records from `first_slot` on. Slots may be missing."""

    async def install_manifest(self, signed_manifest: bytes) -> None:
        """Verify, store and spread a newer manifest, or raise ConfigurationError."""

    async def plan_recovery(self) -> RecoveryPlan:
        """Return the newest surviving state to resume from, or raise a ParallaxError."""

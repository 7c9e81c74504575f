"""Adapts the engine's callbacks to the coroutines that the HTTP API awaits."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

import msgspec

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_certificates import load_site_chain
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.engine import reporting, timeouts
from parallax_walk.engine.disk_queue import DiskBusyError
from parallax_walk.engine.fleet import ReportCallback, Reports
from parallax_walk.engine.site import SiteEngine
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.errors import ConfigurationError, ParallaxError, ReadRefusedError, StorageError
from parallax_walk.node import provenance
from parallax_walk.node.asyncio_host import AsyncioHost
from parallax_walk.node.certificate_monitor import CertificateMonitor, store_renewed_certificate
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.fleet import create_member_report
from parallax_walk.serving.model_card import ModelCard, SiteCredentials
from parallax_walk.status import MemberReport, NodeStatus, RecoveryPlan, SiteStatus, VersionStatus

T = TypeVar("T")


async def wait_for_callback(start: Callable[[Callable[[T | ParallaxError], None]], None]) -> T:
    """Call `start(callback)`, and return or raise what the callback receives."""
    future: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
    start(lambda result: None if future.done() else future.set_result(result))
    result = await future
    if isinstance(result, ParallaxError):
        raise result
    return result


class SiteBackend:
    """Implements `NodeBackend`."""

    def __init__(self, site: SiteEngine, host: AsyncioHost, config: NodeConfig) -> None:
        self._site = site
        self._host = host
        self._provenance = provenance.Provenance(
            site.replica,
            host.disk.store.read_value(provenance.STORE_KEY),
            self.get_manifest,
            lambda: site.publisher.archive.versions,
        )
        self._config = config
        self._certificates = CertificateMonitor(config, site.context.manifest)
        site.manifests.add_listener(self._apply_certificates)
        self._report_tasks: set[asyncio.Task[None]] = set()
        site.fleet.create_report = self._start_report

    def get_manifest(self) -> Manifest:
        return self._site.publisher.archive.get_manifest()

    def list_signed_manifests(self) -> list[bytes]:
        return [self._site.manifests.signed_manifest, *self._site.manifests.conflicting_manifests]

    async def reload_certificates(self) -> None:
        await self._certificates.reload_files()

    def _apply_certificates(self, manifest: Manifest) -> None:
        self._certificates.credentials.set_manifest(manifest)
        if manifest.certificates:
            store = partial(store_renewed_certificate, self._config, manifest)
            self._host.clock.start_daemon_job(store, lambda _: None)

    def get_status(self) -> NodeStatus:
        certificates, manifest, links = self._certificates, self.get_manifest(), self._host.links
        revocation_error = certificates.get_revocation_error(manifest, links.revoked_serials)
        key_error = certificates.get_replacement_error(manifest, links.replaced_serials)
        status = reporting.get_node_status(self._site, revocation_error is not None, key_error)
        status.counters.update(links.get_counters())
        return msgspec.structs.replace(
            status,
            # A trainer that takes a visit only to retry must not interrupt its alert.
            is_trainer_ready=status.is_trainer_ready and self._host.trainer.get_error() is None,
            training_idle_reason=self._host.trainer.consent.get_idle_reason(),
            privacy_budget=self._host.trainer.get_budget_status(),
            inference_error=self._host.evaluator.get_worker_error(),
            certificate_expiry=self._certificates.get_expiry()[0],
            certificate_error=revocation_error or key_error or certificates.get_error(),
        )

    def get_newest_record(self) -> tuple[Record, float]:
        replica = self._site.replica
        return replica.state.witnessed, self._site.context.get_time() - replica.committed_at

    def list_sites(self) -> list[SiteStatus]:
        context, committee = self._site.context, self._site.replica.anchor.child_acceptors
        topology, view = context.topology, context.topology.get_view()
        absent_sites = {voter.site for voter in committee if not topology.is_present(voter)}
        voting_ids = {
            context.get_site_id(site)
            for site in view.reachable.intersection(topology.advertisements) - absent_sites
            if site in view.durable or topology.advertisements[site].is_catching_up
        }
        return [
            msgspec.structs.replace(status, can_vote=status.site_id in voting_ids)
            for status in reporting.list_site_statuses(self._site)
        ]

    def _start_report(self, callback: ReportCallback) -> None:
        async def create_report() -> None:
            await self.reload_certificates()
            self._host.clock.invoke_callback(callback, create_member_report(self.get_status()))

        self._report_tasks.add(task := asyncio.create_task(create_report()))
        task.add_done_callback(self._report_tasks.discard)

    async def collect_member_reports(self) -> dict[str, MemberReport]:
        reports: Reports = await wait_for_callback(self._site.fleet.collect_reports)
        return {self._site.context.get_site_id(site): item for site, item in reports.items()}

    def list_versions(self) -> list[VersionStatus]:
        return reporting.list_version_statuses(self._site)

    def list_pending_steps(self) -> list[int]:
        return self._site.publisher.archive.list_pending_steps()

    def get_version(self, step: int | None = None, renews_lease: bool = True) -> Version | None:
        versions = reversed(self._site.publisher.list_published())
        version = next((item for item in versions if step in (None, item.step)), None)
        if step and version and renews_lease:
            self._site.publisher.archive.leases.renew_lease(step)
        return version

    async def resolve_version(self, min_step: int | None) -> Version:
        return await wait_for_callback(
            lambda callback: self._site.reads.resolve_version(min_step, callback)
        )

    async def load_weights(self, version: Version) -> Weights:
        weights = self._site.weights
        if entry := weights.get(version.weights_hash):
            return entry.weights
        if not weights.has_file(version.weights_hash):
            raise ReadRefusedError(f"this site no longer stores the version at step {version.step}")
        try:
            loaded: CachedWeights = await wait_for_callback(
                lambda callback: weights.load(version.weights_hash, callback)
            )
        except ParallaxError as error:
            if not isinstance(error, DiskBusyError) and (entry := await self._fetch_copy(version)):
                return entry.weights
            raise ReadRefusedError(f"cannot read step {version.step}: {error}") from error
        return loaded.weights

    async def _fetch_copy(self, version: Version) -> CachedWeights | None:
        """Return another site's copy of `version`, if it arrives within the timeout of a read."""
        site = self._site
        deadline = site.context.get_time() + timeouts.READ_TIMEOUT_S
        while site.context.get_time() < deadline:
            site.request_poll()
            if entry := site.publisher.archive.require_weights(version):
                return entry
            await asyncio.sleep(timeouts.BUSY_TICK_S)
        return None

    def create_model_card(self, version: Version) -> ModelCard:
        return self._provenance.create_model_card(version, self._config.site_id)

    def load_credentials(self) -> SiteCredentials:
        key_file, certificate_file = self._config.key_file, self._config.certificate_file
        try:
            key = load_private_key(key_file)
            certificate, ca_certificates = load_site_chain(certificate_file, self.get_manifest())
        except ConfigurationError as error:
            raise StorageError(f"cannot sign the model card: {error}") from None
        if certificate.public_key() != key.public_key():
            raise StorageError(f"cannot sign the model card: {certificate_file} is for another key")
        return SiteCredentials(key, certificate, ca_certificates)

    async def store_weights(self, weights: Weights) -> None:
        site = self._site
        while not site.publisher.archive.check_import(weights):
            await asyncio.sleep(0.05)
        while not site.weights.has_snapshot(weights.weights_hash):
            if site.weights.storage_error is not None:
                raise StorageError(site.weights.storage_error)
            site.publisher.archive.store_weights(weights)
            await asyncio.sleep(0.05)

    async def read_ledger(self, first_slot: int, limit: int) -> list[Record]:
        host, last_slot = self._host, self._site.replica.writer.last_final_slot
        rows: list[LedgerRow] = await wait_for_callback(
            lambda callback: self._site.context.disk.run_read(
                lambda: host.disk.store.read_rows(first_slot, limit), callback
            )
        )
        return [row.record for row in rows if row.record.slot <= last_slot]

    async def install_manifest(self, signed_manifest: bytes) -> None:
        self._site.install_manifest(signed_manifest)

    async def plan_recovery(self) -> RecoveryPlan:
        return await wait_for_callback(self._site.recovery_planner.plan_recovery)

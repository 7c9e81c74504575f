"""Versions: when the holder stages and publishes them, and which ones a site stores.

A staged version spreads from neighbor to neighbor. A later record publishes it, so that most
sites already have it when readers may first ask for it.
"""

import math
from functools import partial

import msgspec

from parallax_walk.engine import events
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.sources import get_acceptor_sites
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.protocol.records import Kind, Record, Version
from parallax_walk.storage.layout import VERSIONS_KEY, decode_versions

SPREAD_BASE_S = 0.5
# The time to spread a version, in transfers over the slowest link.
SPREAD_TRANSFER_COUNT = 6


class Publisher:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        neighbors: Neighbors,
        retained_count: int,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._neighbors = neighbors
        self._retained_count = retained_count
        # Stored as snapshots, oldest first. The last one may be staged and not yet published.
        self.versions = decode_versions(context.host.disk.store.read_value(VERSIONS_KEY))
        self._generation = replica.anchor.generation
        self._announced_steps = (replica.anchor.staged.step, replica.anchor.published.step)
        replica.commit_listeners.append(self._note_commits)

    def list_published(self) -> list[Version]:
        published_step = self._replica.anchor.published.step
        return [version for version in self.versions if version.step <= published_step]

    def get_best_version(self) -> Version | None:
        """Return the stored published version with the lowest held-out loss."""
        scored = [item for item in self.list_published() if item.held_out_loss is not None]
        return min(scored, key=lambda item: item.held_out_loss or 0.0, default=None)

    def get_rollback_version(self) -> Version | None:
        """Return the stored version that the manifest's rollback order names."""
        rollback = self._context.manifest.rollback
        weights_hash = rollback.version.weights_hash if rollback else None
        return next((item for item in self.versions if item.weights_hash == weights_hash), None)

    def get_pinned_hashes(self) -> list[bytes]:
        anchor = self._replica.anchor
        return [item.weights_hash for item in (*self.versions, anchor.staged, anchor.published)]

    def choose_versions(
        self, parent: Record, current: Version, is_urgent: bool
    ) -> tuple[Version, Version]:
        """Return the staged and the published version of the record with `current` weights."""
        settings, staged, published = self._context.manifest.walk, parent.staged, parent.published
        age_s = (current.walk_time_ms - staged.walk_time_ms) / 1000
        interval_s = settings.publish_interval_s
        transfer_s = self._context.snapshot_size / self._context.network.slowest_bytes_per_s
        spread_s = SPREAD_BASE_S + SPREAD_TRANSFER_COUNT * transfer_s
        if is_urgent:
            return current, published
        if staged == published:
            is_due = age_s >= interval_s or settings.paused
        elif staged in self.versions:
            return staged, staged if age_s >= min(spread_s, interval_s / 2) else published
        else:
            # Every copy of the staged version may have been lost before it spread.
            is_due = age_s >= interval_s + 8 * spread_s
        return (current if is_due and current.step > staged.step else staged), published

    def require_weights(self, version: Version) -> CachedWeights | None:
        """Return the weights of `version` if they are in memory, and otherwise obtain them."""
        return self._weights.require(
            f"version {version.step}",
            version.weights_hash,
            partial(self._find_sources, version),
            PUBLICATION_PRIORITY,
        )

    def poll(self) -> None:
        weights, anchor = self._weights, self._replica.anchor
        if not all(weights.has_snapshot(version.weights_hash) for version in self.versions):
            self._set_versions([v for v in self.versions if weights.has_snapshot(v.weights_hash)])
        if not self._replica.is_caught_up:
            return
        for version in dict.fromkeys((anchor.published, anchor.staged)):
            if version not in self.versions and weights.store_snapshot(
                f"version {version.step}",
                version.weights_hash,
                partial(self._find_sources, version),
            ):
                self._add_version(version)

    def _find_sources(self, version: Version) -> list[list[int]]:
        statuses = self._neighbors.list_statuses()
        neighbors = [site for site, status in statuses if version.step in status.version_steps]
        # The acceptors seed a version, and may need to get it from each other.
        is_seed = self._context.voter in self._replica.anchor.child_acceptors
        # A neighbor that cannot write does not pass versions on.
        durable = self._context.topology.get_view().durable
        if version == self._replica.anchor.published:
            is_seed = is_seed or self._neighbors.has_any_outside(durable)
        return [neighbors, get_acceptor_sites(self._replica.committed) if is_seed else []]

    def _add_version(self, version: Version) -> None:
        self.versions = sorted([*self.versions, version], key=lambda item: item.step)
        published = self.list_published()
        expired = set(published[: -max(1, self._retained_count)])
        expired -= {self.get_best_version(), self.get_rollback_version()}
        staged = self._replica.anchor.staged
        self._set_versions(
            [v for v in self.versions if v not in expired and (v in published or v == staged)]
        )
        self._replica.writer.call_when_stored(
            lambda: self._context.log_event(events.VersionStored(step=version.step))
        )

    def _set_versions(self, versions: list[Version]) -> None:
        self.versions = versions
        self._replica.writer.set_value(VERSIONS_KEY, msgspec.msgpack.encode(versions))
        self._context.request_poll()

    def _note_commits(self, records: list[Record]) -> None:
        context, anchor = self._context, records[-1]
        if anchor.generation != self._generation:
            # Later versions belong to a lineage that the recovery abandoned.
            self._generation = anchor.generation
            last_step = anchor.published.step if anchor.kind is Kind.RECOVER else -math.inf
            self._set_versions([item for item in self.versions if item.step <= last_step])
        staged_step, published_step = self._announced_steps
        if published_step < staged_step < anchor.staged.step and all(
            record.published.step != staged_step for record in records
        ):
            # As far as this site knows, a later version replaced it before it was published.
            self._set_versions([item for item in self.versions if item.step != staged_step])
        for record in records:
            staged_step, published_step = self._announced_steps
            self._announced_steps = (record.staged.step, record.published.step)
            if record.author == context.site and record.staged.step > staged_step:
                context.log_event(events.VersionStaged(step=record.staged.step))
            if record.author == context.site and record.published.step > published_step:
                context.log_event(events.VersionPublished(step=record.published.step))

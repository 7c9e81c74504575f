"""The published versions that a site retains, and the files that hold them.

Neighbors merge their lists, so a site that was down or has lost its disk learns of every retained
version, and fetches the ones that it lacks.
"""

from collections.abc import Callable
from functools import partial

import msgspec

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import VersionList
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.versions.broadcast import NeighborBroadcast
from parallax_walk.engine.versions.governance import (
    check_not_withdrawn,
    is_withdrawn,
    may_serve,
    resolve_orders,
)
from parallax_walk.engine.versions.identities import WeightIdentities
from parallax_walk.engine.versions.read_leases import ReadLeases
from parallax_walk.engine.versions.recovered import find_unlisted_retained, list_recovered_versions
from parallax_walk.engine.versions.retention import select_kept_versions
from parallax_walk.engine.versions.review import has_unpooled_report, is_verdict_pending
from parallax_walk.engine.versions.runs import derive_run_weights
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.initial import InitialWeights
from parallax_walk.engine.weights.sources import get_acceptor_sites
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.protocol.forks import is_same_history
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import RunStart, Version
from parallax_walk.storage.layout import VERSIONS_KEY, decode_versions

UPDATE_INTERVAL_S = 2.0
MAX_DOWNLOAD_COUNT = 2
# The files are read back one at a time, to find deleted and corrupt ones before they are needed.
MIN_SCRUB_INTERVAL_S, SCRUB_BYTES_PER_S = 5.0, 50e3
# The sites of a large network start to download a staged version at random times within a window,
# so that few of the token's links and relays are busy with it. See journal/version-spread.md.
STAGGER_S_PER_SITE, MIN_STAGGERED_SITE_COUNT, MAX_STAGGER_INTERVAL_SHARE = 0.04, 50, 2 / 5
# After that window and this share of the interval, a relay that cannot write is bypassed.
OVERDUE_INTERVAL_SHARE = 1 / 4


class Archive:
    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        weights: WeightStore,
        neighbors: Neighbors,
        newest_count: int,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._neighbors = neighbors
        self._newest_count = newest_count
        self.broadcast = NeighborBroadcast(context, neighbors)
        self.leases = ReadLeases(context, replica)
        self._identities = WeightIdentities(context, replica, weights)
        self._updated_revision = self._identities.revision
        # The result of `get_manifest`, the `versions` that it permits, and the inputs of both.
        self._resolved_manifest = context.manifest
        self._permitted: list[Version] = []
        self._resolved_inputs: tuple[object, object, int] = None, None, -1
        # Release 0.2.0 also listed the staged version.
        stored = decode_versions(context.host.disk.store.read_value(VERSIONS_KEY))
        # The published versions to retain, oldest first. Their files may be missing.
        self.versions = [item for item in stored if item.step <= replica.anchor.published.step]
        self._stored_step = max((item.step for item in self.list_published()), default=-1)
        self._neighbor_lists: dict[int, VersionList] = {}
        self._missing: list[Version] = []
        # A reply cannot be cancelled, so these finish before a newer version is requested.
        self._downloads: list[Version] = []
        # The one download that also stays retained while it waits for the disk.
        self._incoming: Version | None = None
        self._update_at = float("-inf")
        self._anchor_versions: object = None
        # The anchor at the last change of those. Each new value causes a message to the neighbors.
        self._listed_anchor = replica.anchor
        self._scrub_at = context.get_time() + self._get_scrub_interval_s() * context.random.random()
        self._scrub_count = 0
        # The newest staged version, and the time from which this site downloads it.
        self._staged_download = replica.anchor.staged, float("-inf")
        self._initial = InitialWeights(context)
        self._is_deriving = False
        replica.add_commit_listener(self._record_commits)
        context.network.subscribe(VersionList, self._receive_list)

    def get_manifest(self) -> Manifest:
        """Return the site's manifest, with its orders resolved to every known step and hash."""
        self._update_orders()
        return self._resolved_manifest

    def list_published(self) -> list[Version]:
        """Return the published versions that this site can serve, oldest first."""
        self._update_orders()
        return [item for item in self._permitted if self._weights.has_snapshot(item.weights_hash)]

    def list_pending_steps(self) -> list[int]:
        """Return the steps that this site will serve once it has fetched and identified them."""
        manifest, served = self.get_manifest(), set(self.list_published())
        versions = (item for item in self.versions if item not in served)
        return [v.step for v in versions if may_serve(manifest, v, True) and self.is_available(v)]

    def is_downloading(self) -> bool:
        return bool(self._downloads)

    def list_known(self) -> list[Version]:
        """Return the versions that this site or a neighbor retains, with duplicates."""
        return [*self.versions, *self._list_neighbor_versions()]

    def get_pinned_hashes(self) -> list[bytes]:
        # A retained file stays even if a recovery has left its version out of the history.
        retained = [item.weights_hash for item in self.get_manifest().retained_versions]
        required = [item.weights_hash for item in self._list_required()]
        return [*required, *retained, *self._identities.list_unread_withdrawn()]

    def require_weights(self, version: Version) -> CachedWeights | None:
        """Return the weights of `version` if they are in memory, and otherwise obtain them."""
        find_sources = partial(self._find_sources, version)
        return self._weights.require(
            _get_purpose(version), version.weights_hash, find_sources, PUBLICATION_PRIORITY
        )

    def require_target(self, version: Version) -> CachedWeights | None:
        """Like `require_weights`, but None until `get_manifest` shows if they are withdrawn."""
        entry = self.require_weights(version)
        return entry if entry and self._identify_weights(entry.weights) else None

    def check_import(self, weights: Weights) -> bool:
        """Raise ConfigurationError for withdrawn weights. Callers repeat this until it is True."""
        is_identified = self._identify_weights(weights)
        check_not_withdrawn(self.get_manifest(), weights.weights_hash)
        return is_identified

    def store_weights(self, weights: Weights) -> None:
        """Start writing a snapshot. It is deleted again unless a required version has its hash."""
        self._weights.add(CachedWeights(weights))
        self._weights.store_snapshot("import", weights.weights_hash, list)

    def require_base_version(self) -> None:
        """Derive the weights of step 0 if they are published, instead of awaiting the download."""
        weights_hash = self._context.manifest.genesis.weights_hash
        is_published = self._replica.anchor.published.weights_hash == weights_hash
        is_missing = not self._weights.has_version(weights_hash)
        if is_published and is_missing and self._initial.is_derivable:
            self._derive_weights(self._initial.derive_weights)

    def is_available(self, version: Version) -> bool:
        """Return whether this site or a neighbor stores the weights of `version`."""
        return self._weights.has_snapshot(version.weights_hash) or bool(
            self._list_neighbor_sources(version)
        )

    def poll(self) -> None:
        now, identities = self._context.get_time(), self._identities
        if now >= self._update_at or identities.revision != self._updated_revision:
            if self._replica.is_caught_up:
                self._update_at = now + UPDATE_INTERVAL_S
                self._update_versions()
            # A site that cannot catch up still lists and exports its versions.
            identities.identify_next_file(self._list_required())
            self._updated_revision = identities.revision
        if not self._replica.is_caught_up:
            return
        if self._downloads or self._missing or self._incoming:
            self._download_versions()
        self.broadcast.poll()
        if now >= self._scrub_at:
            self._scrub_at = now + self._get_scrub_interval_s()
            self._scrub_next_file()

    def get_stagger_s(self) -> float:
        """Return the longest time that a site waits before it downloads a staged version."""
        context = self._context
        site_count = len(context.topology.static_view.members)
        return min(
            STAGGER_S_PER_SITE * max(0, site_count - MIN_STAGGERED_SITE_COUNT),
            MAX_STAGGER_INTERVAL_SHARE * context.manifest.walk.publish_interval_s,
        )

    def _identify_weights(self, weights: Weights) -> bool:
        """Return whether `get_manifest` shows if `weights` are withdrawn, or start to find out."""
        has_withdrawals = bool(self._context.manifest.withdrawn_versions)
        if not has_withdrawals or self._identities.is_identified(weights.weights_hash):
            return True
        self._identities.identify_weights(weights)
        return False

    def _update_orders(self) -> None:
        manifest, identities = self._context.manifest, self._identities
        old_manifest, old_versions, old_revision = self._resolved_inputs
        is_current = manifest is old_manifest and self.versions is old_versions
        if not is_current or identities.revision != old_revision:
            self._resolved_inputs = manifest, self.versions, identities.revision
            self._resolved_manifest = resolved = self._resolve_orders(self.versions)
            self._permitted = [
                item
                for item in self.versions
                if may_serve(resolved, item, identities.is_identified(item.weights_hash))
            ]

    def _resolve_orders(self, versions: list[Version]) -> Manifest:
        manifest, identities = self._context.manifest, self._identities
        return resolve_orders(
            manifest, versions, identities.recorded_steps, identities.get_identity
        )

    def _download_versions(self) -> None:
        weights = self._weights
        # The first missing ones are the published and the staged version, unless those are stored.
        versions = list(dict.fromkeys(self._downloads + self._missing))[:MAX_DOWNLOAD_COUNT]
        self._downloads = []
        for version in versions:
            if self._should_defer(version):
                continue
            purpose, find_sources = _get_purpose(version), partial(self._find_sources, version)
            if weights.store_snapshot(purpose, version.weights_hash, find_sources):
                self._request_update()
            elif weights.is_transferring(purpose):
                self._downloads.append(version)
        is_queued = self._incoming is not None and weights.is_queued(self._incoming.weights_hash)
        if not is_queued and self._incoming not in self._downloads:
            self._incoming = next(iter(self._downloads), None)

    def _should_defer(self, version: Version) -> bool:
        context, anchor = self._context, self._replica.anchor
        is_staged = version == anchor.staged and version.step > anchor.published.step
        if not is_staged or context.voter in anchor.child_acceptors:
            return False
        if version != self._staged_download[0]:
            stagger_s = self.get_stagger_s()
            delay_s = context.random.uniform(0, stagger_s) if stagger_s else 0.0
            self._staged_download = version, context.get_time() + delay_s
        is_early = context.get_time() < self._staged_download[1]
        return is_early or self._weights.should_defer_version(_get_purpose(version))

    def _request_update(self) -> None:
        self._update_at = float("-inf")
        self._context.request_poll()

    def _list_required(self) -> list[Version]:
        """Return the versions whose files this site should have, the most urgent first."""
        anchor, rollback = self._replica.anchor, self._context.manifest.rollback
        versions = [anchor.published]
        if is_verdict_pending(anchor) or has_unpooled_report(anchor):
            versions.append(anchor.staged)
        is_pending = rollback is not None and rollback.serial > anchor.rollback_serial
        if rollback and is_pending and not is_withdrawn(self.get_manifest(), rollback.version):
            versions.append(rollback.version)
        references = filter(None, [anchor.review.baseline, anchor.review.verified])
        return [*versions, *references, *self._list_initial_versions(), *reversed(self.versions)]

    def _list_initial_versions(self) -> list[Version]:
        """Return those of the walk's run and of the ordered one, unless that is the first."""
        manifest = self._context.manifest
        run_ids = {self._replica.anchor.run.run_id, manifest.run.run_id} & manifest.runs.keys()
        return [manifest.create_initial_version(RunStart(key)) for key in sorted(run_ids) if key]

    def _list_neighbor_versions(self) -> list[Version]:
        return [
            version
            for message in self._neighbor_lists.values()
            if is_same_history(message.anchor, self._replica.anchor) and self._replica.fork is None
            for version in message.published
        ]

    def _update_versions(self) -> None:
        anchor, manifest, weights = self._replica.anchor, self._context.manifest, self._weights
        self.leases.expire_leases()
        unlisted = find_unlisted_retained(manifest, anchor, self.versions, weights)
        self._merge_versions([*unlisted, *self._list_neighbor_versions()])
        order = manifest.rollback
        self._identities.store_names([*self._list_required(), *([order.version] if order else [])])
        required = {item.weights_hash: item for item in reversed(self._list_required())}
        stored_hashes = sorted(item for item in required if weights.has_snapshot(item))
        self._log_stored_versions(stored_hashes)
        self._missing = [
            version
            for version in dict.fromkeys(
                required[item.weights_hash] for item in self._list_required()
            )
            if version.weights_hash not in stored_hashes
            and (version in (anchor.published, anchor.staged) or self.is_available(version))
        ]
        message = VersionList(
            self._listed_anchor, self.versions, stored_hashes, self._identities.get_shared_names()
        )
        self.broadcast.set_message(message)
        is_lost = anchor.step and not self.is_available(manifest.genesis.published)
        if is_lost and self._neighbor_lists and self._initial.is_derivable:
            self._derive_weights(self._initial.derive_weights)
        for version in self._list_initial_versions():
            if not weights.has_version(version.weights_hash):
                run = manifest.get_run(version.run)
                self._derive_weights(partial(derive_run_weights, self._context, manifest, run))

    def _merge_versions(self, versions: list[Version]) -> None:
        anchor, genesis = self._replica.anchor, self._context.manifest.genesis
        # The review has its base model at step 0 in every run.
        reviewed = [item for item in anchor.review.list_versions() if item.step]
        known = [*reviewed, genesis.published, *versions, *self.versions, anchor.published]
        self._identities.record_versions(known)
        # Readers keep the newest stored version until a later one is stored.
        busy = filter(None, (*self.list_published()[-1:], *self._downloads, self._incoming))
        kept = select_kept_versions(
            self._resolve_orders(known),
            anchor,
            known,
            self._newest_count,
            self.leases.list_steps(),
            {item.step for item in busy},
        )
        self._set_versions(kept)

    def _set_versions(self, versions: list[Version]) -> None:
        if versions != self.versions:
            self.versions = versions
            self._replica.set_listed_versions(versions)
            self._replica.writer.set_value(VERSIONS_KEY, msgspec.msgpack.encode(versions))

    def _log_stored_versions(self, stored_hashes: list[bytes]) -> None:
        anchor = self._replica.anchor
        for version in self._missing:
            if version.weights_hash in stored_hashes and version.step <= self._stored_step:
                self._context.log_event(events.VersionRestored(step=version.step))
        for version in (anchor.published, anchor.staged):
            if version.weights_hash in stored_hashes and version.step > self._stored_step:
                self._stored_step = version.step
                self._context.log_event(events.VersionStored(step=version.step))

    def _record_commits(self, records: list[Record]) -> None:
        anchor = records[-1]
        if anchor.generation != self._listed_anchor.generation:
            versions = list_recovered_versions(
                self.get_manifest(),
                self._listed_anchor,
                anchor,
                self.versions,
                self.leases.list_steps(),
                self._replica.has_left_fork,
            )
            self._set_versions(versions)
            self._anchor_versions = None
            last_step = max((item.step for item in self.versions), default=0)
            self._stored_step = min(self._stored_step, last_step)
        anchor_versions = (anchor.staged, anchor.published, anchor.review, anchor.election_id)
        if anchor_versions != self._anchor_versions:
            self._anchor_versions, self._listed_anchor = anchor_versions, anchor
            self._merge_versions(
                [r.published for r in records if r.generation == anchor.generation]
            )
            self._request_update()

    def _receive_list(self, origin: int, message: VersionList) -> None:
        previous, self._neighbor_lists[origin] = self._neighbor_lists.get(origin), message
        if previous is None or message.names != previous.names:
            self._identities.merge_names(message.names)
        if message != previous:
            self._request_update()

    def _list_neighbor_sources(self, version: Version) -> list[int]:
        return [
            site
            for site, message in self._neighbor_lists.items()
            if site in self._neighbors.statuses and version.weights_hash in message.stored_hashes
        ]

    def _find_sources(self, version: Version) -> list[list[int]]:
        # The acceptors seed a version, and may need to get it from each other.
        is_seed = self._context.voter in self._replica.anchor.child_acceptors
        # A neighbor that cannot write does not pass versions on.
        durable = self._context.topology.get_view().durable
        if version == self._replica.anchor.published or self._is_spread_overdue(version):
            is_seed = is_seed or self._neighbors.has_any_outside(durable)
        acceptors = get_acceptor_sites(self._replica.committed) if is_seed else []
        return [self._list_neighbor_sources(version), acceptors]

    def _is_spread_overdue(self, version: Version) -> bool:
        """Return whether `version` is staged, and a neighbor should have had it by now."""
        (staged, download_at), context = self._staged_download, self._context
        delay_s = (
            self.get_stagger_s() + OVERDUE_INTERVAL_SHARE * context.manifest.walk.publish_interval_s
        )
        return version == staged and context.get_time() >= download_at + delay_s

    def _derive_weights(self, derive: Callable[[], Weights]) -> None:
        def store_weights(result: Weights | ParallaxError) -> None:
            self._is_deriving = False
            if isinstance(result, Weights):
                self.store_weights(result)

        if not self._is_deriving:
            self._is_deriving = True
            self._context.host.run_compute(derive, store_weights)

    def _get_scrub_interval_s(self) -> float:
        return max(MIN_SCRUB_INTERVAL_S, self._context.snapshot_size / SCRUB_BYTES_PER_S)

    def _scrub_next_file(self) -> None:
        """A file that fails to load leaves the index, and the next update finds it missing."""
        if versions := self.list_published():
            self._scrub_count += 1
            version = versions[-1 - self._scrub_count % len(versions)]
            self._weights.load(version.weights_hash, lambda _: self._request_update())


def _get_purpose(version: Version) -> str:
    return f"version {version.weights_hash.hex()}"

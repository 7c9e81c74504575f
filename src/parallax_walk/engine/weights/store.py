"""The one interface to a site's weights, whether in memory, on disk, in transit or elsewhere."""

from collections.abc import Callable, Iterable, Mapping

from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.fetcher import Fetcher, SourceFinder
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.engine.weights.follower import Follower
from parallax_walk.engine.weights.server import WeightServer
from parallax_walk.engine.weights.sources import get_acceptor_sites, get_recent_holder_sites
from parallax_walk.engine.weights.update_check import UpdateCheck
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, PUBLICATION_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.inventory import WeightLabel
from parallax_walk.protocol.records import Record


class WeightStore:
    """Weights are named by their hash. Callers repeat `require` and `store` calls in every poll."""

    def __init__(self, context: Context) -> None:
        self._cache = cache = WeightCache(context)
        self.files = files = WeightFiles(context, cache)
        self._inbox = inbox = DiffInbox(context, cache)
        self._fetcher = fetcher = Fetcher(context, cache, files, inbox)
        self._server = WeightServer(context, cache, files, inbox, fetcher)
        self._follower = Follower(context, cache, files, inbox, fetcher)
        self.update_check = UpdateCheck(context, cache)

    @property
    def is_busy(self) -> bool:
        return self._fetcher.is_busy or self._server.is_busy

    @property
    def is_memory_empty(self) -> bool:
        return self._cache.is_empty

    @property
    def storage_error(self) -> str | None:
        return self.files.storage_error

    @property
    def is_disk_slow(self) -> bool:
        return self.files.is_disk_slow

    def set_label_source(self, get_label: Callable[[bytes], WeightLabel]) -> None:
        """Store every new file with the label that `get_label` returns for its hash."""
        self.files.get_label = get_label

    def get(self, weights_hash: bytes) -> CachedWeights | None:
        """Return the weights if they are in memory."""
        return self._cache.get(weights_hash)

    def add(self, entry: CachedWeights) -> None:
        self._cache.add(entry)

    def add_diff(self, parent: Record, record: Record, blob: bytes) -> None:
        """Apply the diff of `record` once the weights of `parent` are in memory."""
        self._inbox.add_diff(parent, record, blob)

    def require(
        self, purpose: str, weights_hash: bytes, find_sources: SourceFinder, priority: int
    ) -> CachedWeights | None:
        """Return the weights if they are in memory, and otherwise load or fetch them."""
        return self._fetcher.require(purpose, weights_hash, find_sources, priority)

    def require_tail(self, purpose: str, chain: Chain, priority: int) -> CachedWeights | None:
        """Like `require`, for the weights of the newest record of `chain`."""
        return self._follower.require_tail(purpose, chain, priority)

    def require_received(self, record: Record, chain: Chain) -> None:
        """Obtain the weights of `record`, an ancestor of the tail of `chain`, for its save."""
        if not self.is_stored(record.weights_hash):
            sources = [get_acceptor_sites(chain), [record.author], get_recent_holder_sites(chain)]
            purpose = f"save {record.slot}"
            self.require(purpose, record.weights_hash, lambda: sources, ACCEPTOR_PRIORITY)

    def load(
        self, weights_hash: bytes, callback: Callable[[CachedWeights | ParallaxError], None]
    ) -> None:
        """Read weights for which `has_file` is true, without keeping them in memory."""
        self.files.load(weights_hash, callback)

    def has_version(self, weights_hash: bytes) -> bool:
        """Return whether the weights are in a snapshot, or in memory and waiting for the disk."""
        return self.files.has_snapshot(weights_hash) or self.files.is_queued(weights_hash)

    def load_version(
        self, weights_hash: bytes, callback: Callable[[CachedWeights | ParallaxError], None]
    ) -> None:
        """Like `load`, for weights for which `has_version` is true."""
        files = self.files
        (files.load_queued if files.is_queued(weights_hash) else files.load)(weights_hash, callback)

    def store(self, weights_hash: bytes) -> None:
        """Write the weights to the disk if they are in memory."""
        if entry := self._cache.get(weights_hash):
            self.files.save(entry)

    def store_snapshot(self, purpose: str, weights_hash: bytes, find_sources: SourceFinder) -> bool:
        """Return whether a verified snapshot is on disk, and otherwise fetch and write it."""
        files = self.files
        if files.has_snapshot(weights_hash) and files.is_verified(weights_hash):
            self._cache.discard_if_unused(weights_hash)
            return True
        if not files.is_queued(weights_hash):
            # After a failed write the weights stay in memory, to be written again.
            is_for_disk = files.storage_error is None
            if entry := self._fetcher.require(
                purpose, weights_hash, find_sources, PUBLICATION_PRIORITY, is_for_disk
            ):
                files.save(entry, as_snapshot=True)
        return False

    def is_transferring(self, purpose: str) -> bool:
        return self._fetcher.is_transferring(purpose)

    def is_queued(self, weights_hash: bytes) -> bool:
        return self.files.is_queued(weights_hash)

    def should_defer_version(self, purpose: str) -> bool:
        """Return whether a download for `purpose` should start after this site's visit."""
        return self._follower.defers_versions and not self._fetcher.has_fetch(purpose)

    def is_stored(self, weights_hash: bytes) -> bool:
        """Return whether this process has written the weights durably, or read them back."""
        return self.files.is_verified(weights_hash)

    def is_logged(self, weights_hash: bytes) -> bool:
        """Like `is_stored`, but a checked diff that waits for the disk counts too."""
        return self.files.is_verified(weights_hash) or self.files.is_appending(weights_hash)

    def has_file(self, weights_hash: bytes) -> bool:
        return weights_hash in self.files

    def has_snapshot(self, weights_hash: bytes) -> bool:
        return self.files.has_snapshot(weights_hash)

    def get_file_bases(self) -> Mapping[bytes, bytes | None]:
        return self.files.get_bases()

    def list_file_hashes(self) -> list[bytes]:
        return self.files.list_hashes()

    def is_expecting(self, weights_hash: bytes) -> bool:
        """Return whether the pushed diff of these weights is on its way and has not stalled."""
        return self._inbox.is_expecting(weights_hash)

    def get_progress_time(self) -> float:
        """Return when bytes of the token last arrived at this site."""
        return self._inbox.get_progress_time()

    def get_stall_timeout_s(self) -> float:
        """Return how long a transfer of complete weights may wait for its first byte."""
        return self._fetcher.get_stall_timeout_s()

    def expect_diff(self, origin: int, message: Propose) -> None:
        """Name the diff that `message` ends. Also an outdated record's diff may be needed."""
        self._follower.expect_diff(origin, message)

    def observe_proposal(self, message: Propose, latest: Chain) -> None:
        """Get ready for a visit if this site is on the route of a valid proposal."""
        self._follower.observe_proposal(message, latest)

    def follow_chain(self, latest: Chain, is_caught_up: bool) -> None:
        """Keep up with the weights of `latest`, as an acceptor or as an upcoming site."""
        self._follower.follow_chain(latest, is_caught_up)

    def store_urgently(self, latest: Chain) -> None:
        self._follower.store_urgently(latest)

    def poll(self) -> None:
        self._server.poll()
        self._inbox.poll()
        self._fetcher.poll()
        self._cache.poll()

    def collect_garbage(self, get_pinned_hashes: Callable[[], Iterable[bytes]]) -> None:
        """Delete the files that no pinned weights depend on."""
        self.files.collect_garbage(get_pinned_hashes)

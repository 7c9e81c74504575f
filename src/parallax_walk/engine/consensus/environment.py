"""The site's manifest, topology and disk, as the protocol's rules read them."""

from collections.abc import Callable, Iterable

from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import has_log
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import Process
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.records import MemberList, Record


class SiteEnvironment:
    """Implements `protocol.environment.Environment`."""

    def __init__(
        self,
        context: Context,
        writer: DurableWriter,
        weights: WeightStore,
        get_inventory: Callable[[], Inventory],
    ) -> None:
        self._context = context
        self._writer = writer
        self._weights = weights
        self.get_inventory = get_inventory
        self.max_protocol_level = context.upgrades.supported_levels.highest
        self.backup_design = context.backup_design
        self.get_membership = context.topology.get_view

    @property
    def manifest_serial(self) -> int:
        return self._context.manifest.serial

    @property
    def site_keys(self) -> list[tuple[bytes, ...]]:
        return self._context.site_keys

    @property
    def stored_generation(self) -> int:
        return self._writer.stored_generation

    @property
    def is_connected(self) -> bool:
        is_stopped = self._context.manifest_conflict or self._context.upgrades.is_left_behind
        return not is_stopped and self.get_membership().has_majority

    @property
    def member_list(self) -> MemberList:
        return self._context.member_list

    @property
    def time(self) -> float:
        return self._context.get_time()

    @property
    def can_write(self) -> bool:
        return self._writer.storage_error is None and self._weights.storage_error is None

    def get_process(self, site: int) -> Process:
        advertisement = self._context.topology.advertisements[site]
        return Process(advertisement.boot_id, advertisement.voter_id)

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool:
        return self._context.host.signer.verify_signature(public_key, signature, data)

    def has_log(self, chain: Chain) -> bool:
        return has_log(self._context, chain)

    def may_skip_write(self, record: Record) -> bool:
        return self._context.disk.is_write_late and self._writer.has_stored_acknowledgment(record)

    def has_stored_weights(self, weights_hash: bytes) -> bool:
        is_blocked = weights_hash in self._weights.update_check.blocked_hashes
        return self._weights.is_stored(weights_hash) and not is_blocked

    def has_stored_diff(self, weights_hash: bytes) -> bool:
        return self._weights.files.has_diff(weights_hash)

    def list_detached_diffs(self) -> dict[bytes, bytes]:
        return self._weights.files.list_detached_diffs()

    def count_unreadable_files(self) -> int:
        return self._weights.files.count_unreadable_files()

    def list_available_weights(self, recent_hashes: Iterable[bytes]) -> list[bytes]:
        return [*self._weights.list_file_hashes(), *filter(self._weights.get, recent_hashes)]

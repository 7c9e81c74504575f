"""The facts that the rules read from outside their state. Reading one changes nothing."""

from collections.abc import Iterable, Sequence, Set
from enum import StrEnum
from typing import NamedTuple, Protocol

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.records import MemberList, Record


class BackupDesign(StrEnum):
    """How the weights get outside the log. journal/round-snapshots.md compares the designs."""

    # A round waits for a snapshot of its weights while those are quick, and else counts diffs.
    SNAPSHOTS = "snapshots"
    # Saves come sooner by the time of one snapshot, and the links carry fewer bytes. It is off
    # because a save then depends on up to 128 single diffs. Select it to measure that difference.
    DIFFS = "diffs"
    # No save depends on a single diff. It is off because each round then waits for a download,
    # however slow. Select it only if the links carry the weights within a second.
    REQUIRED_SNAPSHOTS = "required_snapshots"


DEFAULT_BACKUP_DESIGN = BackupDesign.SNAPSHOTS


class Process(NamedTuple):
    """What a site advertises about itself. `voter_id` is 0 until the site has stored it."""

    boot_id: int
    voter_id: int


class Membership(Protocol):
    """The sites, as the link-state database shows them."""

    @property
    def members(self) -> Set[int]: ...

    @property
    def reachable(self) -> Set[int]: ...

    @property
    def durable(self) -> Set[int]:
        """The reachable sites that can write."""


class Environment(Protocol):
    @property
    def manifest_serial(self) -> int: ...

    @property
    def max_protocol_level(self) -> int: ...

    @property
    def backup_design(self) -> BackupDesign: ...

    @property
    def site_keys(self) -> Sequence[Sequence[bytes]]:
        """The public keys in the manifest, by site index."""

    @property
    def member_list(self) -> MemberList:
        """The members in the manifest."""

    @property
    def stored_generation(self) -> int:
        """The generation of the newest manifest that this process has written to its disk."""

    @property
    def is_connected(self) -> bool:
        """Whether this site reaches a majority of members, and knows no conflicting manifest."""

    @property
    def time(self) -> float:
        """The seconds on this process's monotonic clock. Only read leases depend on it."""

    @property
    def can_write(self) -> bool: ...

    def get_membership(self) -> Membership: ...

    def get_process(self, site: int) -> Process:
        """Return the advertised process of a reachable `site`, or of this one."""

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool: ...

    def has_log(self, chain: Chain) -> bool:
        """Return whether the acceptors of `chain` log diffs, as they do with lookahead."""

    def may_skip_write(self, record: Record) -> bool:
        """Return whether writes are slow, and the disk has the identity and `record` already."""

    def has_stored_weights(self, weights_hash: bytes) -> bool:
        """Return whether the disk has a snapshot and every diff from there to these weights."""

    def has_stored_diff(self, weights_hash: bytes) -> bool:
        """Return whether the disk has the diff to these weights."""

    def list_detached_diffs(self) -> dict[bytes, bytes]:
        """Return the base of each diff on the disk whose base is not, by the hash of its result."""

    def count_unreadable_files(self) -> int: ...

    def list_available_weights(self, recent_hashes: Iterable[bytes]) -> list[bytes]:
        """Return the hashes of the weights on disk, and those of `recent_hashes` in memory."""

    def get_inventory(self) -> Inventory: ...

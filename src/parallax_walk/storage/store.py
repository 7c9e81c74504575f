"""The durable operations that the engine needs from a disk."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.encoded_rows import EncodedRow


class MissingBlobError(StorageError):
    """The blob does not exist. After any other error of a read, it may be intact."""


class Store(Protocol):
    """Every write is durable when it returns. Failures raise StorageError.

    Values are never returned damaged: a store that finds damage starts under a new `store_id`,
    empty or as `RESTORED`. Blobs may be damaged, and their readers check the hash.
    """

    store_id: int
    # Whether opening had to create the store. That of an enrolled site exists unless it was wiped.
    is_new: bool

    @property
    def continuity(self) -> Continuity:
        """What was known, when the store was opened, about the time since its last write."""

    def mark_continuous(self) -> None:
        """Let later processes prove that they have every write from now on."""

    def read_value(self, key: str) -> bytes | None: ...

    def write_batch(self, values: Mapping[str, bytes], rows: Sequence[LedgerRow]) -> int:
        """Write `values` and `rows` atomically and return `get_ledger_end()`."""

    def get_ledger_end(self) -> int:
        """Return the last slot of the ledger's gapless prefix."""

    def read_rows(self, first_slot: int, limit: int) -> list[LedgerRow]: ...

    def read_encoded_rows(self, first_slot: int, limit: int) -> list[EncodedRow]:
        """Like `read_rows`, for callers that need only the bytes and the hashes."""

    def find_ledger_gaps(self, slots: range) -> list[range]:
        """Return the parts of `slots` that have no row, and that retention has not passed."""

    def delete_rows(self, slots: Sequence[int]) -> None: ...

    def skip_ledger_gap(self, slot: int) -> int:
        """Treat the slots up to `slot` as unobtainable and return `get_ledger_end()`."""

    def truncate_ledger(self, slot: int, generation: int) -> int:
        """Remove rows from `slot` on that precede `generation`; return `get_ledger_end()`."""

    def write_blob(self, name: str, data: bytes) -> None: ...

    def write_blobs(self, blobs: Mapping[str, bytes]) -> None:
        """Write `blobs` at the cost of one. Deleted ones can return at the next opening."""

    def read_blob(self, name: str) -> bytes: ...

    def delete_blobs(self, names: Sequence[str]) -> None: ...

    def list_blobs(self) -> list[str]:
        """Return the names of all blobs, in the order in which they were written."""

    def count_unlisted_files(self) -> int:
        """Return the number of files whose blobs are unknown, because reading the names failed."""

    def reread_unlisted_files(self, deletes_damaged: bool) -> list[str]:
        """Read those files again, and return the blobs that `list_blobs` has gained.

        With `deletes_damaged`, a file is deleted if its names are readable and damaged.
        """

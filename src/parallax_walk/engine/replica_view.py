"""What the components below `consensus` may use of it. None of this changes the protocol state."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Protocol

from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.versions import Version

# Receives the newly committed records, oldest first, when the anchor advances.
CommitListener = Callable[[list[Record]], None]


class Writer(Protocol):
    """The writer of the site's database."""

    ledger_end: int

    @property
    def storage_error(self) -> str | None: ...

    @property
    def last_final_slot(self) -> int: ...

    def add_rows(self, rows: Iterable[LedgerRow]) -> None: ...

    def set_value(self, key: str, value: bytes) -> None: ...

    def is_value_stored(self, key: str) -> bool: ...

    def call_when_stored(self, callback: Callable[[], None]) -> None: ...


class ReplicaView(Protocol):
    @property
    def anchor(self) -> Record:
        """The newest record that this site knows to be certified. It can still be abandoned."""

    @property
    def committed(self) -> Chain:
        """The anchor with its certificate."""

    @property
    def witnessed(self) -> Chain:
        """The newest entry that this site knows to be final. The anchor is it, or extends it."""

    @property
    def latest(self) -> Proposal:
        """The highest-ranking proposal that extends the anchor."""

    @property
    def fork(self) -> Fork | None: ...

    @property
    def is_caught_up(self) -> bool: ...

    @property
    def has_rejoined(self) -> bool:
        """Whether a round since this start has shown that `witnessed` has all that preceded it."""

    @property
    def has_left_fork(self) -> bool:
        """Whether the last recovery may have chosen another history than this site's."""

    @property
    def alarm(self) -> str | None:
        """Why this site answers no read."""

    @property
    def writer(self) -> Writer: ...

    def set_listed_versions(self, versions: list[Version]) -> None:
        """Name the published versions whose files this site has or will fetch."""

    def add_commit_listener(self, listener: CommitListener) -> None: ...

    def add_witness_listener(self, listener: CommitListener) -> None:
        """`listener` gets the newly witnessed records that this site knows, oldest first."""

    def may_publish(self, parent: Record) -> bool:
        """Return False while a replaced committee may confirm the published step of `parent`."""


@dataclass(slots=True, eq=False)
class QuorumRead:
    arrival_id: int
    retry_interval_s: float
    # The published step, as of a moment after the read arrived.
    confirmed_step: int | None = None


class QuorumReader(Protocol):
    def open_read(self, retry_interval_s: float) -> QuorumRead: ...

    def cancel_read(self, read: QuorumRead) -> None: ...

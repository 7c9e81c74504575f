"""The sources of a store: the contract of each, and the policy by which its changes are merged."""

from enum import StrEnum

import msgspec

from parallax_walk.notes.contract import Contract
from parallax_walk.notes.store.database import NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter

# Of the changes that an earlier release has stored.
EARLIER_SOURCE_ID = 0


class MovedNotes(StrEnum):
    """Whether two numbers that had one note are one patient. The last three are policies."""

    SAME_PATIENT = "same-patient"
    OTHER_PATIENT = "other-patient"
    ASK = "ask"
    MERGE = "merge"
    REFILE = "refile"

    @property
    def is_policy(self) -> bool:
        return self not in (MovedNotes.SAME_PATIENT, MovedNotes.OTHER_PATIENT)

    @property
    def is_same_patient(self) -> bool | None:
        is_same = self in (MovedNotes.SAME_PATIENT, MovedNotes.MERGE)
        return None if self == MovedNotes.ASK else is_same


class Policy(msgspec.Struct):
    """`earlier_format_version` is set for a source that an earlier release has imported."""

    moved_notes: MovedNotes = MovedNotes.ASK
    trusts_note_ids: bool = False
    # The sources whose note identifiers are declared to name the same notes.
    shared_sources: set[str] = set()
    has_ordered_runs: bool = False
    has_snapshot: bool = False
    earlier_format_version: int = 0


class Source(msgspec.Struct):
    """`contract` is None during the source's first run."""

    source_id: int
    name: str
    contract: Contract | None = None
    policy: Policy = msgspec.field(default_factory=Policy)

    @property
    def has_lines(self) -> bool:
        return bool(self.contract and self.contract.has_role("line"))

    @property
    def key_prefix(self) -> str:
        return self.contract.key_prefix if self.contract else ""


def read_sources(database: NotesDatabase) -> dict[str, Source]:
    decode = msgspec.json.decode
    return {
        name: Source(source_id, name, decode(contract, type=Contract), decode(policy, type=Policy))
        for source_id, name, contract, policy in database.read_rows("SELECT * FROM sources")
    }


def list_contracts(sources: dict[str, Source]) -> dict[str, Contract]:
    return {name: source.contract for name, source in sources.items() if source.contract}


def add_source(sources: dict[str, Source], name: str) -> Source:
    """Return the source with this name, which is added if it is new."""
    if name not in sources:
        sources[name] = Source(len(sources) + 1, name)
    return sources[name]


def write_source(writer: StoreWriter, source: Source) -> None:
    values = map(msgspec.json.encode, (source.contract, source.policy))
    query = "REPLACE INTO sources VALUES (?, ?, ?, ?)"
    writer.execute(query, (source.source_id, source.name, *values))

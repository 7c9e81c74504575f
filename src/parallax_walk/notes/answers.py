"""What a site has said about its exports. A store keeps it, so that no question is asked twice."""

from collections.abc import Sequence
from enum import StrEnum

import msgspec

from parallax_walk.errors import ParallaxError

MAX_TABLE_COUNT = 1024


class UncertainSourcesError(ParallaxError):
    """The sources cannot be read with certainty, so none of their records may be used."""

    def __init__(self, location: str | None, reason: str) -> None:
        super().__init__(
            f"nothing was changed, because of {location}: {reason}" if location else reason
        )


class SameText(StrEnum):
    SAME_PATIENT = "same-patient"
    OTHER_PATIENT = "other-patient"


class TableAnswer(msgspec.Struct):
    """`columns` has the name that was given for each role. The other `names` have no meaning."""

    names: frozenset[str]
    columns: dict[str, str]


class Answers(msgspec.Struct):
    tables: list[TableAnswer] = []
    # Whether a value of a status column means that the note is retracted.
    statuses: dict[str, bool] = {}
    patient_system: str | None = None
    same_text: SameText | None = None
    trusts_note_ids: bool = False

    def inherit_answers(self, encoded: bytes) -> None:
        """Add the stored answers to those of this run, which prevail."""
        stored = msgspec.json.decode(encoded, type=Answers)
        self.tables = stored.tables
        self.statuses = stored.statuses | self.statuses
        self.trusts_note_ids |= stored.trusts_note_ids
        self.same_text = self.same_text or stored.same_text
        if self.patient_system is None:
            self.patient_system = stored.patient_system

    def find_table(self, names: Sequence[str]) -> TableAnswer | None:
        """A JSON object may lack fields of the table that was explained, if they have no role."""
        name_set = frozenset(names)
        candidates = [
            table
            for table in reversed(self.tables)
            if name_set == table.names
            or (len(name_set) > 1 and {*table.columns.values()} <= name_set < table.names)
        ]
        return min(candidates, key=lambda table: len(table.names), default=None)

    def add_table(self, names: Sequence[str], columns: dict[str, str]) -> None:
        others = [table for table in self.tables if table.names != frozenset(names)]
        self.tables = [*others, TableAnswer(frozenset(names), columns)][-MAX_TABLE_COUNT:]

"""What a site has said about its exports. A store keeps it, so that no question is asked twice."""

from collections.abc import Iterable, Sequence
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

    def has_roles_in(self, folded_names: frozenset[str]) -> bool:
        return fold_names(self.columns.values()) <= folded_names


class Answers(msgspec.Struct):
    tables: list[TableAnswer] = []
    # Whether a value of a status column means that the note is retracted. None is a draft.
    statuses: dict[str, bool | None] = {}
    version_format: str | None = None
    patient_system: str | None = None
    same_text: SameText | None = None
    trusts_note_ids: bool = False

    def inherit_answers(self, encoded: bytes) -> None:
        """Add the stored answers to those of this run, which prevail."""
        stored = msgspec.json.decode(encoded, type=Answers)
        self.tables = stored.tables
        self.statuses = stored.statuses | self.statuses
        self.trusts_note_ids |= stored.trusts_note_ids
        self.version_format = self.version_format or stored.version_format
        self.same_text = self.same_text or stored.same_text
        if self.patient_system is None:
            self.patient_system = stored.patient_system

    def find_table(self, names: Sequence[str]) -> TableAnswer | None:
        """Return the table of which `names` are most likely a version, the newest if several are.

        An export may gain, lose or rename columns, and a JSON object may lack fields.
        """
        name_set = fold_names(names)

        def is_similar(table: TableAnswer) -> bool:
            shared_count, known = len(name_set & fold_names(table.names)), fold_names(table.names)
            if shared_count < min(2, len(name_set | known)):
                return False
            return 2 * shared_count > len(known) or table.has_roles_in(name_set)

        return min(
            filter(is_similar, reversed(self.tables)),
            key=lambda table: (
                not table.has_roles_in(name_set),
                len(name_set ^ fold_names(table.names)),
            ),
            default=None,
        )

    def add_table(self, names: Sequence[str], columns: dict[str, str]) -> None:
        others = [table for table in self.tables if table.names != frozenset(names)]
        self.tables = [*others, TableAnswer(frozenset(names), columns)][-MAX_TABLE_COUNT:]


def fold_names(names: Iterable[str]) -> frozenset[str]:
    return frozenset(name.strip().casefold() for name in names if name.strip())

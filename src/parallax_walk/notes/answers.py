"""What a site has said about its exports. A store keeps it, so that no question is asked twice."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

import msgspec

from parallax_walk.errors import ParallaxError
from parallax_walk.notes.source_answers import (
    TRANSIENT_QUESTIONS,
    SameText,
    SourceAnswers,
    SourceKey,
    StoredSource,
)

# Each set of JSON fields is a table. Above this count, a new one replaces an equivalent one.
MAX_TABLE_COUNT = 1024
_Entry = TypeVar("_Entry")


class UncertainSourcesError(ParallaxError):
    """The sources cannot be read with certainty, so none of their records may be used."""

    def __init__(self, location: str | None, reason: str) -> None:
        super().__init__(
            f"nothing was changed, because of {location}: {reason}" if location else reason
        )


class TableAnswer(msgspec.Struct):
    """`columns` has the name that was given for each role. The other `names` have no meaning."""

    names: frozenset[str]
    columns: dict[str, str]
    # The roles whose column an option named. The others were found by their default names.
    named_roles: frozenset[str] = frozenset()
    # The roles that have since changed for a similar table, which may be the same export.
    stale_roles: frozenset[str] = frozenset()
    # None for a table of format version 3, which applied to every prefix.
    note_id_prefix: str | None = None
    # The number of columns with a blank name, such as the index that pandas writes.
    unnamed_column_count: int = 0

    def has_roles_in(self, folded_names: frozenset[str]) -> bool:
        return fold_names(self.columns.values()) <= folded_names

    def is_similar(self, folded_names: frozenset[str]) -> bool:
        known_names = fold_names(self.names)
        return has_most_names(folded_names, known_names) or (
            len(folded_names & known_names) > 1 and self.has_roles_in(folded_names)
        )


class StoredAnswers(msgspec.Struct):
    tables: list[TableAnswer] = []
    sources: list[StoredSource] = []
    # An earlier format did not store its sources, and every note that it stored has a patient.
    had_only_patients: bool = False


class Answers:
    """`given` has this run's answers, by their `Question`."""

    def __init__(
        self, given: Mapping[str, str] | None = None, replaces_stored: bool = False
    ) -> None:
        self.given, self.replaces_stored = given or {}, replaces_stored
        self.stored = StoredAnswers()
        self._open_sources: dict[SourceKey, SourceAnswers] = {}
        # For each new set of JSON fields, those of the sources whose answers it has inherited.
        self._parent_names: dict[SourceKey, list[frozenset[str]]] = {}
        # For each new set of JSON fields that ignores a default column because a wider table does,
        # that table's fields, and the question to ask unless the export has all of them.
        self.inherited_roles: dict[frozenset[str], tuple[frozenset[str], str]] = {}
        # The tables and sources from before this run.
        self.earlier_tables: list[TableAnswer] = []
        self._earlier_keys: list[SourceKey] = []
        # For each new set of JSON fields, the roles whose named field was taken as an omitted null.
        self.omitted_roles: dict[frozenset[str], set[str]] = {}
        # For each role, all fields of this run's JSON files in which an object has its named field.
        self.observed_names: dict[str, set[str]] = {}
        # The fields that hold a retracted or draft status in a JSON object that omits its status,
        # and those that occur in an earlier table or in an object with the status field.
        self.status_candidates: set[str] = set()
        self.non_status_names: set[str] = set()
        # Whether a JSON object of this run has an explicit status that is null or means current.
        self.has_current_status = False

    def inherit_answers(self, encoded: bytes) -> None:
        self.stored = msgspec.json.decode(encoded, type=StoredAnswers)
        self.earlier_tables = list(self.stored.tables)
        self.non_status_names.update(*(fold_names(table.names) for table in self.earlier_tables))
        self._earlier_keys = [source.key for source in self.stored.sources]

    def list_earlier_keys(self, prefix: str) -> list[SourceKey]:
        return [key for key in self._earlier_keys if key.note_id_prefix in (prefix, None)]

    def has_answer(self, question: str) -> bool:
        """Whether this run or any stored source has had an answer to `question`."""
        return question in self.given or any(
            question in source.values for source in self.stored.sources
        )

    def open_source(self, key: SourceKey, may_omit_names: bool = False) -> SourceAnswers:
        if key not in self._open_sources:
            stored = next((source for source in self.stored.sources if source.key == key), None)
            source = SourceAnswers(stored or self._create_source(key), self.given)
            if stored is None and any(map(source.is_contradicted, self.given)):
                # The similar table is from another system.
                source.stored.values.clear()
            elif stored is None and not self._is_known_source(key, may_omit_names):
                # An empty list raises the question again, and disables its default.
                source.stored.values = {question: [] for question in source.stored.values}
            elif stored is None and may_omit_names and source.stored.values:
                self._parent_names[key] = [
                    other.key.names
                    for other in self._list_similar_sources(key)
                    if other.key not in self._parent_names
                ]
            others = [other for other in self.stored.sources if other is not stored]
            if stored is None:
                _evict_equivalent_entry(others, source.stored, _is_equivalent_source)
            self.stored.sources = [*others, source.stored]
            self._open_sources[key] = source
        return self._open_sources[key]

    def confirm_inheritance(self, sources: Iterable[SourceAnswers]) -> None:
        """`sources` are from one export. It is a known one if they have all of its fields."""
        keys = [source.stored.key for source in sources]
        all_names = frozenset().union(*(key.names for key in keys))
        for key in keys:
            if any(names <= all_names for names in self._parent_names.get(key, ())):
                del self._parent_names[key]
            inherited_role = self.inherited_roles.get(key.names)
            if inherited_role and inherited_role[0] <= all_names:
                del self.inherited_roles[key.names]

    def revoke_inheritance(self) -> list[SourceAnswers]:
        """Discard the inherited answers that are unconfirmed. Return the sources that used any."""
        self.stored.tables = [
            table
            for table in self.stored.tables
            if fold_names(table.names) not in self.inherited_roles
        ]
        sources = [self._open_sources[key] for key in self._parent_names]
        for source in sources:
            if source.used_questions:
                source.stored.values = {question: [] for question in source.stored.values}
            else:
                self.stored.sources = [
                    other for other in self.stored.sources if other is not source.stored
                ]
        return [source for source in sources if source.has_used_stored_answer]

    def encode_answers(self, last_unit_id: int) -> bytes:
        """Add this run's answers to the sources that they were given for, and return all."""
        for question, answer in self.given.items():
            if question in TRANSIENT_QUESTIONS:
                continue
            sources = self._list_answered_sources(question)
            for source in [source for source in sources if source.is_contradicted(question)]:
                # The objects of one JSON export may have several sets of fields.
                for other in self._list_similar_sources(source.stored.key):
                    if (
                        other is not source.stored
                        and other.key.shares_question(question, source.stored.key)
                        and other.key not in self._open_sources
                    ):
                        other.values[question] = []
            for source in sources:
                values = source.stored.values
                earlier_answers = () if self.replaces_stored else values.get(question, ())
                # `same-patient` is about the patients of one run, and not about their source.
                values[question] = sorted({*earlier_answers, answer} - {SameText.SAME_PATIENT})
        for source in self._open_sources.values():
            source.stored.subject_forms |= dict.fromkeys(source.used_subject_forms, last_unit_id)
        return msgspec.json.encode(self.stored)

    def has_patient_source(self, names: Sequence[str]) -> bool:
        """Whether `names` may be a version of a table that had a patient column."""
        name_set = fold_names(names)
        return any(
            source.key.patient_column is not None
            and (name_set <= source.key.names or has_most_names(name_set, source.key.names))
            for source in self.stored.sources
        )

    def may_have_lost_patient(self, names: Sequence[str], prefix: str, table: TableAnswer) -> bool:
        """Whether `names` may be from a source with patients, and not from `table`, without any."""
        name_set, table_prefix = fold_names(names), table.note_id_prefix
        # Format version 3 stored no prefix. It is taken as empty until a run shows another.
        if table_prefix is None and not any(
            other.note_id_prefix and other.names == table.names for other in self.stored.tables
        ):
            table_prefix = ""
        return (name_set, prefix) != (fold_names(table.names), table_prefix) and any(
            key.patient_column not in (None, *name_set)
            and key.note_id_prefix in (prefix, None)
            and name_set <= key.names
            for key in (source.key for source in self.stored.sources)
        )

    def list_tables(self, prefix: str) -> list[TableAnswer]:
        """Return the tables of `prefix`, after those of format version 3 that none replaces."""
        tables = [table for table in self.stored.tables if table.note_id_prefix == prefix]
        name_sets = {table.names for table in tables}
        return [
            table
            for table in self.stored.tables
            if table.note_id_prefix is None and table.names not in name_sets
        ] + tables

    def find_table(self, names: Sequence[str], prefix: str) -> TableAnswer | None:
        """Return the table of which `names` are most likely a version, the newest if several are.

        An export may gain, lose or rename columns, and a JSON object may lack fields.
        """
        name_set = fold_names(names)
        return min(
            (table for table in reversed(self.list_tables(prefix)) if table.is_similar(name_set)),
            key=lambda table: (
                not table.has_roles_in(name_set),
                len(name_set ^ fold_names(table.names)),
            ),
            default=None,
        )

    def mark_stale_tables(self, names: Sequence[str], prefix: str, role: str, name: str) -> None:
        """Call it before `add_table`, if an option gives `role` the column `name` of `names`."""
        name_set, column = fold_names(names), fold_names([name])
        tables = [
            (table, fold_names([table.columns.get(role, "")])) for table in self.list_tables(prefix)
        ]
        if any(table.names == frozenset(names) and other == column for table, other in tables):
            return
        for table, other in tables:
            shared_names = name_set & fold_names(table.names)
            if other != column and column | other <= shared_names and table.is_similar(name_set):
                table.stale_roles |= {role}

    def add_table(self, table: TableAnswer) -> None:
        others = [
            other
            for other in self.stored.tables
            if (other.names, other.note_id_prefix) != (table.names, table.note_id_prefix)
        ]
        if len(others) == len(self.stored.tables):
            _evict_equivalent_entry(others, table, _is_equivalent_table)
        self.stored.tables = [*others, table]

    def _create_source(self, key: SourceKey) -> StoredSource:
        """Take the answers of all tables that `key` may be a version of. They may disagree."""
        values: dict[str, list[str]] = {}
        for source in self._list_similar_sources(key):
            for question, answers in source.values.items():
                if key.shares_question(question, source.key):
                    values[question] = answers if values.get(question, answers) == answers else []
        return StoredSource(key, values)

    def _is_known_source(self, key: SourceKey, may_omit_names: bool) -> bool:
        """Whether the new `key` is that of a stored source, whose answers then hold for it."""
        # Format version 3 stored no prefix. It is taken as empty until a run shows another.
        is_default_prefix = not key.note_id_prefix and not any(
            source.key.note_id_prefix and source.key.names == key.names
            for source in self.stored.sources
        )
        name_sets = [
            source.key.names
            for source in self._list_similar_sources(key)
            if source.key.note_id_prefix is not None or is_default_prefix
        ]
        return key.names in name_sets or (
            may_omit_names and key.names <= frozenset().union(*name_sets)
        )

    def _list_similar_sources(self, key: SourceKey) -> list[StoredSource]:
        return [
            source
            for source in self.stored.sources
            if source.key.note_id_prefix in (key.note_id_prefix, None)
            and (
                has_most_names(key.names, source.key.names)
                or has_most_names(source.key.names, key.names)
            )
        ]

    def _list_answered_sources(self, question: str) -> list[SourceAnswers]:
        """In a run of several systems, an answer is only for the sources that needed it."""
        keys = [key for key in self._open_sources if key.has_question(question)]
        sources = [self._open_sources[key] for key in keys]
        all_names = frozenset().union(*(key.names for key in keys))
        # The objects of one JSON export may each omit some fields.
        kinds = {(bool(key.names), key.status_column) for key in keys}
        is_one_system = len(kinds) == 1 and any(key.names == all_names for key in keys)
        if is_one_system:
            return sources
        sources = [source for source in sources if question in source.used_questions]
        if not is_one_system and any(source.is_contradicted(question) for source in sources):
            raise UncertainSourcesError(
                "an option that contradicts the remembered answer of one of several tables",
                "import the export that the option is meant for in a separate run",
            )
        return sources


def _evict_equivalent_entry(
    entries: list[_Entry], new_entry: _Entry, is_equivalent: Callable[[_Entry, _Entry], bool]
) -> None:
    """If `entries` is full, delete the oldest one whose answers `new_entry` has too, if any."""
    for index, entry in enumerate(entries if len(entries) >= MAX_TABLE_COUNT else ()):
        if is_equivalent(entry, new_entry):
            del entries[index]
            return


def _is_equivalent_table(table: TableAnswer, new_table: TableAnswer) -> bool:
    renamed_table = msgspec.structs.replace(table, names=new_table.names)
    return renamed_table == new_table and new_table.is_similar(fold_names(table.names))


def _is_equivalent_source(source: StoredSource, new_source: StoredSource) -> bool:
    return (
        msgspec.structs.replace(source.key, names=new_source.key.names) == new_source.key
        and has_most_names(source.key.names, new_source.key.names)
        and source.values in ({}, new_source.values)
    )


def has_most_names(names: frozenset[str], known_names: frozenset[str]) -> bool:
    shared_count = len(names & known_names)
    return names == known_names or (shared_count > 1 and 2 * shared_count > len(known_names))


def fold_names(names: Iterable[str]) -> frozenset[str]:
    return frozenset(name.strip().casefold() for name in names if name.strip())


def require_answer(answers: SourceAnswers, question: str, location: str, reason: str) -> str:
    """Raise UncertainSourcesError with `location` and `reason` if `question` has no answer."""
    answer = answers.get_answer(question)
    if answer is None:
        raise UncertainSourcesError(location, reason)
    return answer

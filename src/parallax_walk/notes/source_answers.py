"""The answers of one source system, which never apply to another."""

from collections.abc import Mapping
from enum import StrEnum

import msgspec


class Question(StrEnum):
    """The key of an answer. It continues with the value for STATUS, and HOST=HOST for an alias."""

    STATUS = "status "
    SERVER_ALIAS = "server_alias "
    VERSION_FORMAT = "version_format"
    PATIENT_SYSTEM = "patient_system"
    FHIR_NOTE_ID = "fhir_note_id"
    SAME_TEXT = "same_text"
    MOVED_NOTES = "moved_notes"
    DELETED_NOTES = "deleted_notes"
    DOUBLE_ENTRIES = "double_entries"
    BINARY_IDS = "binary_ids"
    EARLIER_ID_TYPE = "earlier_id_type"
    ALLOWS_MISSING_SUBJECT = "allows_missing_subject"
    TRUSTS_NOTE_IDS = "trusts_note_ids"
    HAS_COMPLETE_NOTES = "has_complete_notes"
    RETRACTS_ANY_COPY = "retracts_any_copy"
    ALLOWS_PREFIX_CHANGE = "allows_prefix_change"
    ALLOWS_OMITTED_STATUS = "allows_omitted_status"


# An answer to these is not about a source, so none stores it.
TRANSIENT_QUESTIONS = (
    Question.MOVED_NOTES,
    Question.DELETED_NOTES,
    Question.DOUBLE_ENTRIES,
    Question.BINARY_IDS,
    Question.EARLIER_ID_TYPE,
    Question.RETRACTS_ANY_COPY,
    Question.ALLOWS_PREFIX_CHANGE,
    Question.ALLOWS_OMITTED_STATUS,
)
_FHIR_QUESTIONS = (
    Question.SERVER_ALIAS,
    Question.PATIENT_SYSTEM,
    Question.FHIR_NOTE_ID,
    Question.ALLOWS_MISSING_SUBJECT,
)


class SameText(StrEnum):
    SAME_PATIENT = "same-patient"
    OTHER_PATIENT = "other-patient"


class DeletedNotes(StrEnum):
    KEEP = "keep"
    ERASE = "erase"


class BinaryIds(StrEnum):
    TEXT = "text"
    INTEGER = "integer"


class EarlierIdType(StrEnum):
    BINARY = "binary"
    OTHER = "other"


class SourceKey(msgspec.Struct, frozen=True):
    """All that tells source systems apart. Names are in lower case, and FHIR has none.

    `note_id_prefix` is None for a source of format version 3, which did not store it.
    """

    names: frozenset[str] = frozenset()
    note_id_prefix: str | None = None
    patient_column: str | None = None
    status_column: str | None = None
    version_column: str | None = None

    def has_question(self, question: str) -> bool:
        if question.startswith(Question.STATUS):
            return self.status_column is not None
        if question == Question.VERSION_FORMAT:
            return self.version_column is not None
        return not (self.names and question.startswith(_FHIR_QUESTIONS))

    def shares_question(self, question: str, other: "SourceKey") -> bool:
        """Whether the answer of `other`, a table with similar columns, holds for this one."""
        if question.startswith(Question.STATUS):
            return self.status_column == other.status_column
        if question == Question.VERSION_FORMAT:
            return self.version_column == other.version_column
        return self.names == other.names


class StoredSource(msgspec.Struct):
    """`values` has every answer that a question has had. Only a single one settles it."""

    key: SourceKey = SourceKey()
    values: dict[str, list[str]] = {}
    # Each way in which FHIR subjects have named patients, and the last unit at its latest use.
    subject_forms: dict[str, int] = {}
    # Each distinct `note_servers` of its FHIR documents.
    server_names: list[frozenset[str]] = []


class SourceAnswers:
    """A source within one run. The answers that are `given` in the run prevail."""

    def __init__(self, stored: StoredSource, given: Mapping[str, str]) -> None:
        self.stored, self._given = stored, given
        self.used_questions: set[str] = set()
        self.has_used_stored_answer = False
        self.used_subject_forms: set[str] = set()
        # Of a FHIR document without a subject that was read before any subject.
        self.missing_subject_position: str | None = None

    def list_answers(self, question: str) -> list[str] | None:
        """Return None for a question without any earlier answer, which may have a default."""
        if question in self._given:
            self.used_questions.add(question)
            return [self._given[question]]
        answers = self.stored.values.get(question)
        if answers:
            self.has_used_stored_answer = True
        return answers

    def get_answer(self, question: str) -> str | None:
        answers = self.list_answers(question) or ()
        return answers[0] if len(answers) == 1 else None

    def list_server_hosts(self, host: str) -> set[str]:
        """Return `host` and every other host that the aliases connect with it."""
        pairs = [
            set(question.removeprefix(Question.SERVER_ALIAS).split("="))
            for question in (*self.stored.values, *self._given)
            if question.startswith(Question.SERVER_ALIAS) and self.get_answer(question)
        ]
        hosts = {host}
        while new_hosts := {item for pair in pairs if pair & hosts for item in pair} - hosts:
            hosts |= new_hosts
        return hosts

    def list_equivalent_servers(self, base: str) -> tuple[set[str], set[str]]:
        """Return the aliases of the host and path `base`, and the other hosts of its server."""
        host = base.partition("/")[0]
        return self.list_server_hosts(base), self.list_server_hosts(host) - {host}

    def resolve_server(self, base: str) -> str:
        """Return one name for the host and path `base` and all its aliases."""
        bases, other_hosts = self.list_equivalent_servers(base)
        return min({base.partition("/")[0], *other_hosts} if other_hosts else bases)

    def is_contradicted(self, question: str) -> bool:
        earlier_answers = self.stored.values.get(question, ())
        return any(answer != self._given[question] for answer in earlier_answers)

    @property
    def trusts_note_ids(self) -> bool:
        return self.get_answer(Question.TRUSTS_NOTE_IDS) is not None


# Of a text file, which raises no question.
NO_ANSWERS = SourceAnswers(StoredSource(), {})

"""Converts the answers of format version 3, which kept one set for all source systems."""

import msgspec

from parallax_walk.notes.answers import StoredAnswers, TableAnswer, fold_names
from parallax_walk.notes.note import NoteStatus
from parallax_walk.notes.source_answers import Question, SourceKey, StoredSource

_STATUSES = {False: NoteStatus.CURRENT, True: NoteStatus.RETRACTED, None: NoteStatus.DRAFT}


class Version3Answers(msgspec.Struct):
    tables: list[TableAnswer] = []
    statuses: dict[str, bool | None] = {}
    version_format: str | None = None
    patient_system: str | None = None
    same_text: str | None = None
    trusts_note_ids: bool = False


def convert_answers(encoded: bytes) -> StoredAnswers:
    """Keep an answer if only one system can have given it. Any other is asked for again."""
    old = msgspec.json.decode(encoded, type=Version3Answers)
    answers: dict[str, str | None] = {
        Question.VERSION_FORMAT: old.version_format,
        Question.PATIENT_SYSTEM: old.patient_system,
        Question.SAME_TEXT: old.same_text,
        Question.TRUSTS_NOTE_IDS: "True" if old.trusts_note_ids else None,
        **{Question.STATUS + value: _STATUSES[kind].name for value, kind in old.statuses.items()},
    }
    sources = [StoredSource(_create_key(table)) for table in old.tables]
    fhir_source = StoredSource()
    for question, answer in answers.items():
        if answer is None:
            continue
        owners = [source for source in sources if source.key.has_question(question)]
        is_one_system = all(
            table.is_similar(owners[-1].key.names)
            and owners[-1].key.shares_question(question, source.key)
            for table, source in zip(old.tables, sources, strict=True)
            if source.key.has_question(question)
        )
        for source in owners or [fhir_source]:
            source.values[question] = [answer] if is_one_system else []
    return StoredAnswers(old.tables, [*sources, fhir_source])


def _create_key(table: TableAnswer) -> SourceKey:
    roles = ("patient", "status", "version")
    columns = (table.columns.get(role, "").strip().casefold() or None for role in roles)
    return SourceKey(fold_names(table.names), None, *columns)

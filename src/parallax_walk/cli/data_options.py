"""The options with which `data prepare` and `data remove` read source files."""

import dataclasses
from typing import Annotated, Any

import typer

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.answers import Answers
from parallax_walk.notes.formats.rows import Quoting, ReadOptions, SourceFormat
from parallax_walk.notes.identifiers import parse_server_base
from parallax_walk.notes.note import NoteStatus
from parallax_walk.notes.source_answers import (
    BinaryIds,
    DeletedNotes,
    EarlierIdType,
    Question,
    SameText,
)


def _create_option(name: str, description: str, **settings: Any) -> Any:
    return typer.Option(name, help=description, rich_help_panel="Reading sources", **settings)


TextColumn = Annotated[
    str | None, _create_option("--text-column", "The column or field of the note. Default: text.")
]
PromptColumn = Annotated[
    str | None, _create_option("--prompt-column", "The prompt of an example. Default: prompt.")
]
CompletionColumn = Annotated[
    str | None, _create_option("--completion-column", "Its answer. Default: completion.")
]
MessagesColumn = Annotated[
    str | None, _create_option("--messages-column", "A conversation. Default: messages.")
]
PatientColumn = Annotated[
    str | None,
    _create_option(
        "--patient-column",
        "The patient's identifier, or '' for none. Default: mrn, patient_id or subject_id.",
    ),
]
NoteIdColumn = Annotated[
    str | None,
    _create_option(
        "--note-id-column",
        "The note's identifier, or '' for none. Default: note_id or document_id.",
    ),
]
LineColumn = Annotated[
    str | None,
    _create_option(
        "--line-column",
        "Orders the rows of one note, or '' for none. Default: line or line_number.",
    ),
]
StatusColumn = Annotated[
    str | None, _create_option("--status-column", "Says whether the note is current or retracted.")
]
CurrentStatuses = Annotated[
    list[str] | None, _create_option("--current-status", "A status of the notes to train on.")
]
RetractedStatuses = Annotated[
    list[str] | None, _create_option("--retracted-status", "A status of the notes to remove.")
]
DraftStatuses = Annotated[
    list[str] | None, _create_option("--draft-status", "A status of notes that are not final yet.")
]
VersionFormat = Annotated[
    str | None, _create_option("--version-format", "Such as '%d.%m.%Y %H:%M', decimal or dotted.")
]
VersionColumn = Annotated[
    str | None, _create_option("--version-column", "A number or time that grows with each change.")
]
IgnoresOtherColumns = Annotated[
    bool, _create_option("--ignore-other-columns", "The columns without a role have no meaning.")
]
NoteIdPrefix = Annotated[
    str, _create_option("--note-id-prefix", "Separates these note identifiers from other systems'.")
]
PatientSystem = Annotated[
    str | None, _create_option("--patient-system", "The system of a FHIR Patient's record number.")
]
ServerAliases = Annotated[
    list[str] | None,
    _create_option("--server-alias", "HOST=HOST: two hosts of one FHIR server, as with a proxy."),
]
TrustsNoteIds = Annotated[
    bool,
    _create_option("--trust-note-ids", "An identifier always names the same note."),
]
RetractsAnyCopy = Annotated[
    bool,
    _create_option(
        "--retract-any-copy", "A retraction without an identifier may erase any one of its matches."
    ),
]
AllowsPrefixChange = Annotated[
    bool,
    _create_option("--allow-prefix-change", "R17, and 17 under the prefix R, are one note."),
]
AllowsOmittedStatus = Annotated[
    bool,
    _create_option(
        "--allow-omitted-status", "A JSON file without the status field retracts all its notes."
    ),
]
SameTextOption = Annotated[
    SameText | None,
    _create_option("--same-text", "Who a patient is whose texts are stored for another patient."),
]
MovedNotes = Annotated[
    SameText | None,
    _create_option("--moved-notes", "Whether notes moved between the numbers of one patient."),
]
DeletedNotesOption = Annotated[
    DeletedNotes | None,
    _create_option("--deleted-notes", "Decides deletions whose order is not known."),
]
DoubleEntries = Annotated[
    DeletedNotes | None,
    _create_option("--double-entries", "Decides notes that have the text of a removed one."),
]
BinaryIdsOption = Annotated[
    BinaryIds | None,
    _create_option("--binary-ids", "What short identifiers in a binary Parquet column are."),
]
EarlierIdTypeOption = Annotated[
    EarlierIdType | None,
    _create_option(
        "--earlier-id-type", "The type of the identifiers' column before release 0.5.0."
    ),
]
HasCompleteNotes = Annotated[
    bool, _create_option("--complete-notes", "The export has every line of a changed note.")
]
IgnoresVersions = Annotated[
    bool, _create_option("--ignore-versions", "These rows replace stored notes of any version.")
]
ReplacesAnswers = Annotated[
    bool, _create_option("--replace-answers", "This run's answers correct the remembered ones.")
]
Format = Annotated[
    SourceFormat | None, _create_option("--format", "Default: from each file's suffix.")
]
Separator = Annotated[
    str | None, _create_option("--separator", "CSV separator. Default: from the header row.")
]
QuotingOption = Annotated[
    Quoting | None,
    _create_option("--quoting", "Whether quotes enclose CSV fields. Default: yes, with a check."),
]
HeaderLine = Annotated[
    int | None, _create_option("--header-line", "The line of the CSV header.", min=1, max=10_000)
]
Encoding = Annotated[str, _create_option("--encoding", "Text encoding, such as cp1252 or utf-16.")]
SkipsBadRows = Annotated[
    bool, _create_option("--skip-bad-rows", "Leave out the rows that would fail the run.")
]


def create_read_options(parameters: dict[str, Any]) -> ReadOptions:
    """`parameters` are a command's, which are named like the fields of ReadOptions."""
    names = {field.name for field in dataclasses.fields(ReadOptions)}
    values = {name: value for name, value in parameters.items() if name in names}
    if values["separator"] == r"\t":
        values["separator"] = "\t"
    given = {
        Question.STATUS + value.strip().casefold(): status.name
        for status in (NoteStatus.CURRENT, NoteStatus.DRAFT, NoteStatus.RETRACTED)
        for value in parameters.get(f"{status.name.lower()}_statuses") or ()
    }
    given |= {
        question: str(parameters[question])
        for question in Question
        if parameters.get(question) not in (None, False)
    }
    for value in parameters.get("server_aliases") or ():
        alias, host = _parse_server_alias(value)
        given[f"{Question.SERVER_ALIAS}{alias}={host}"] = "True"
    if values["note_id_column"] in ("", "id"):
        given[Question.FHIR_NOTE_ID] = values["note_id_column"]
    if values["patient_column"] == "":
        given[Question.ALLOWS_MISSING_SUBJECT] = "True"
    return ReadOptions(**values, answers=Answers(given, parameters.get("replaces_answers", False)))


def _parse_server_alias(value: str) -> tuple[str, str]:
    hosts = [parse_server_base(f"https://{name.strip()}/Patient/1") for name in value.split("=")]
    match hosts:
        case [str(alias), str(host)] if "//" not in value:
            return alias, host
    raise ConfigurationError(
        "--server-alias must be two hosts, as in proxy.example=fhir.example:8443, or two base "
        f"paths, as in fhir.example/r4=fhir.example/r5, got {value!r}"
    )

"""The options with which `data prepare` and `data remove` read source files."""

import dataclasses
import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

import typer

from parallax_walk.notes.readers.options import ReadOptions

Command = Callable[..., None]

# The flag and the help of each field of ReadOptions.
_COMMON_OPTIONS = {
    "source_name": ("--source", "Names the exporting system, if the directory has several."),
    "note_id_prefix": ("--note-id-prefix", "Separates these note identifiers from other systems'."),
    "text_column": ("--text-column", "The column or field of the note. Default: text."),
    "prompt_column": ("--prompt-column", "The prompt of an example. Default: prompt."),
    "input_column": ("--input-column", "Is appended to the prompt. Default: input."),
    "completion_column": ("--completion-column", "The answer of an example. Default: completion."),
    "messages_column": ("--messages-column", "A conversation. Default: messages."),
    "patient_column": (
        "--patient-column",
        "The patient's identifier, or '' for none. Default: mrn, patient_id or subject_id.",
    ),
    "note_id_column": (
        "--note-id-column",
        "The note's identifier, or '' for none. Default: note_id or document_id.",
    ),
    "line_column": (
        "--line-column",
        "Orders the rows of one note, or '' for none. Default: line or line_number.",
    ),
    "patient_system": ("--patient-system", "The system of a FHIR Patient's record number."),
    "binary_ids": ("--binary-ids", "What short identifiers in a binary Parquet column are."),
    "source_format": ("--format", "Default: from each file's suffix."),
    "separator": ("--separator", "CSV separator. Default: from the header row."),
    "quoting": ("--quoting", "Whether quotes enclose CSV fields. Default: yes, with a check."),
    "has_trailing_separators": ("--trailing-separators", "CSV rows may end in extra separators."),
    "header_line": ("--header-line", "The line of the CSV header."),
    "encoding": ("--encoding", "Text encoding, such as cp1252. Default: utf-8."),
    "skips_bad_rows": ("--skip-bad-rows", "Leave out the rows that would fail the run."),
}
_IMPORT_OPTIONS = {
    "status_column": ("--status-column", "Says whether the note is current or retracted."),
    "current_statuses": ("--current-status", "A status of the notes to train on."),
    "retracted_statuses": ("--retracted-status", "A status of the notes to remove."),
    "draft_statuses": ("--draft-status", "A status of notes that are not final yet."),
    "allows_omitted_status": (
        "--allow-omitted-status",
        "A JSON file without the status field retracts all its notes.",
    ),
    "version_column": ("--version-column", "A number or time that grows with each change."),
    "version_format": ("--version-format", "Such as '%d.%m.%Y %H:%M', decimal or dotted."),
    "order": ("--order", "What orders the rows of a table without versions. Default: run."),
    "ignored_columns": ("--ignore-column", "A column that has no meaning."),
    "ignores_other_columns": (
        "--ignore-other-columns",
        "The columns of a new source that have no role have no meaning.",
    ),
    "ignores_leading_zeros": (
        "--ignore-leading-zeros",
        "0123 and 123 in one file are one patient.",
    ),
    "server_aliases": (
        "--server-alias",
        "Another host, or host and base path, of the FHIR server.",
    ),
    "has_unique_ids": ("--unique-ids", "No two FHIR documents share any id or identifier value."),
    "allowed_security_labels": ("--allow-security-label", "Import FHIR documents with this label."),
    "replaces_answers": ("--replace-answers", "This run's options and files change the contract."),
    "allows_markup": ("--allow-markup", "Store HTML, RTF and base64 as they are."),
    "sequence_length": ("--sequence-length", "training.sequence_length, to report long notes."),
}
_LIMITS: dict[str, dict[str, Any]] = {
    "header_line": {"min": 1, "max": 10_000},
    "sequence_length": {"min": 1},
}


def add_read_options(is_removal: bool = False) -> Callable[[Command], Command]:
    """Replace a command's parameter `read_options` by one option for each of its fields."""
    options = _COMMON_OPTIONS if is_removal else _COMMON_OPTIONS | _IMPORT_OPTIONS

    def decorate_command(command: Command) -> Command:
        @functools.wraps(command)
        def run_command(**arguments: Any) -> None:
            values = {name: value for name in options if (value := arguments.pop(name)) is not None}
            if values.get("separator") == r"\t":
                values["separator"] = "\t"
            if is_removal:
                values.update(is_removal=True, allows_markup=True, ignores_other_columns=True)
            command(read_options=ReadOptions(**values), **arguments)

        parameters = dict(inspect.signature(command).parameters)
        del parameters["read_options"]
        parameters |= {name: _create_parameter(name, *option) for name, option in options.items()}
        run_command.__dict__["__signature__"] = inspect.Signature(list(parameters.values()))
        run_command.__annotations__ = {name: item.annotation for name, item in parameters.items()}
        return run_command

    return decorate_command


def _create_parameter(name: str, flag: str, description: str) -> inspect.Parameter:
    field = next(field for field in dataclasses.fields(ReadOptions) if field.name == name)
    is_repeatable = field.default == ()
    option = typer.Option(
        flag, help=description, rich_help_panel="Reading sources", **_LIMITS.get(name, {})
    )
    return inspect.Parameter(
        name,
        inspect.Parameter.KEYWORD_ONLY,
        default=None if is_repeatable else field.default,
        annotation=Annotated[list[str] | None if is_repeatable else field.type, option],
    )

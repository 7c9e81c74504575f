"""Matches the columns of a table, or the fields of a JSON object, with a contract."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.notes.contract import Contract, SourceKind, fold_name
from parallax_walk.notes.readers.rows import SourceFileError
from parallax_walk.notes.readers.sources import (
    CONTENT_ROLES,
    OTHER_SOURCE_REMEDY,
    ROLES,
    Source,
    SourceFile,
    format_option,
)

# In lower case, without punctuation or spaces.
DEFAULT_NAMES = {
    "patient": ("mrn", "patientid", "subjectid"),
    "note_id": ("noteid", "documentid"),
    "line": ("line", "linenumber"),
}
# The fields with which TRL changes the meaning of an example. They cannot be ignored.
EXAMPLE_FIELDS = ("label", "tools", "images", "chat_template_kwargs")
_PUNCTUATION = re.compile(r"[\W_]+")


class Layout(NamedTuple):
    """The index of the column that has each role."""

    text: int | None = None
    prompt: int | None = None
    completion: int | None = None
    messages: int | None = None
    input: int | None = None
    patient: int | None = None
    note_id: int | None = None
    line: int | None = None
    status: int | None = None
    version: int | None = None
    # The index of each column in one of `EXAMPLE_FIELDS`, and that field.
    example_fields: tuple[tuple[int, str], ...] = ()

    @property
    def content_indices(self) -> set[int]:
        indices = (self.text, self.prompt, self.completion, self.messages, self.input)
        return {index for index in indices if index is not None}


def has_note_column(names: Sequence[str], contract: Contract) -> bool:
    text, prompt, completion, messages = (
        _match_role(names, role, contract) for role in CONTENT_ROLES
    )
    return bool(text or messages or (prompt and completion))


def describe_note_columns(contract: Contract) -> str:
    text, prompt, completion, messages = (contract.columns.get(r, r) for r in CONTENT_ROLES)
    return (
        f"{text!r}, or {prompt!r} and {completion!r}, or {messages!r}; check --text-column, or "
        "for examples --prompt-column and --completion-column"
    )


def is_patient_column(name: str, patient_column: str | None) -> bool:
    if patient_column is None:
        return find_default_name(name, "patient") is not None
    return bool(patient_column) and fold_name(name) == fold_name(patient_column)


def find_default_name(name: str, role: str) -> str | None:
    """A nested field such as `meta.mrn` also matches by its last component."""
    parts = (name, name.rpartition(".")[2]) if len(name) <= 128 else ()
    keys = (_PUNCTUATION.sub("", part.lower()) for part in parts)
    return next((key for key in keys if key in DEFAULT_NAMES.get(role, ())), None)


def find_partition_columns(names: Sequence[str], file: SourceFile) -> dict[str, str]:
    """Return the value of each column that only the file's directories hold."""
    folded_names = set(map(fold_name, names))
    items = file.partition_values.items()
    return {name: value for name, value in items if fold_name(name) not in folded_names}


def open_source_without_columns(kind: SourceKind, file: SourceFile) -> Source:
    """Raise SourceFileError if a directory of a text or FHIR file holds a column with a role."""
    source, options = file.sources.open_source(kind), file.options
    if options.is_removal or not file.partition_values:
        return source
    ignored_names = source.contract.ignored_columns
    ignored_names.update(map(fold_name, options.ignored_columns))
    # A FHIR document names its own patient.
    for role in ("status", "patient", "note_id") if kind == SourceKind.TEXT else ("status",):
        given = getattr(options, f"{role}_column")
        stored_names = [item.columns.get(role, "") for item in file.sources.list_candidates()]
        role_names = set(map(fold_name, [given] if given else stored_names))
        for name in file.partition_values:
            has_role = fold_name(name) in role_names or (
                not given and find_default_name(name, role)
            )
            if has_role and given == "":
                ignored_names.add(fold_name(name))
            elif has_role and fold_name(name) not in ignored_names:
                raise SourceFileError(
                    f"a directory of this {kind} file holds the {role} column, which only tables "
                    "and JSON objects can have; export the notes as such rows. To do without it, "
                    "import these files once in a run of their own with --ignore-column NAME, "
                    "because that option also applies to every table of its run"
                )
    return source


def find_table_layout(names: Sequence[str], source: Source) -> Layout:
    """Unlike a JSON object, a table must have every column that has a role."""
    contract, indices = source.contract, find_role_indices(names, source)
    for role, name in contract.columns.items():
        if not name or role in CONTENT_ROLES or role in indices:
            continue
        option = format_option(role)
        # A list of notes to remove needs only some columns, but a renamed one must not be lost.
        may_be_renamed = role in ("patient", "note_id") and not find_default_name(name, role)
        if role in source.unseen_roles:
            raise SourceFileError(f"no column is named {name!r}; check {option}")
        if (may_be_renamed and len(names) > len(indices)) or not source.options.is_removal:
            raise SourceFileError(
                f"source {source.name!r} has the column {name!r}, and this table lacks it; correct "
                f"the export, or pass --replace-answers once, with {option} NAME for its new name "
                f"or {option} '' for none. {OTHER_SOURCE_REMEDY}"
            )
    layout, header = find_layout(names, source), sorted(map(fold_name, names))
    if header not in contract.headers:
        # Another system may give the same codes, dates and names another meaning.
        has_codes = contract.statuses or contract.version_format or "" in contract.columns.values()
        has_new_blank = header.count("") > max((h.count("") for h in contract.headers), default=0)
        is_declared = source.is_open or source.has_new_columns or not contract.headers
        if (has_codes or has_new_blank) and not is_declared:
            raise SourceFileError(
                f"the columns differ from those of source {source.name!r}; if its export has "
                f"changed, pass --replace-answers once. {OTHER_SOURCE_REMEDY}"
            )
        contract.headers.append(header)
    return layout


def find_layout(names: Sequence[str], source: Source) -> Layout:
    """Add `names` to an open contract. Raise SourceFileError if one has no declared meaning."""
    contract, indices = source.contract, find_role_indices(names, source)
    unknown_names = {
        index + 1: fold_name(name)
        for index, name in enumerate(names)
        if index not in indices.values() and fold_name(name) not in contract.ignored_columns
    }
    # Columns are named by number: in a file without a header, their names are a patient's data.
    if numbers := [str(n) for n, name in unknown_names.items() if not _may_ignore(name, source)]:
        remedy = "pass --ignore-other-columns for the rest. The notes directory remembers that"
        if not source.is_open:
            remedy = (
                "pass --ignore-column NAME for each other one, or --ignore-other-columns with "
                f"--replace-answers. {OTHER_SOURCE_REMEDY}"
            )
        raise SourceFileError(
            f"the meaning of column {', '.join(numbers[:20])} is not known; name any that holds "
            "the patient (--patient-column), the note's identifier (--note-id-column), the order "
            "of its parts (--line-column), its status (--status-column), its version "
            f"(--version-column) or the rest of a prompt (--input-column), and {remedy}. If a "
            "title was read as the header, pass --header-line"
        )
    contract.ignored_columns.update(unknown_names.values())
    source.unnamed_fields.update(unknown_names.values())
    source.unseen_roles -= indices.keys()
    if "status" in indices:
        parent_name = names[indices["status"]].partition(".")[0]
        source.fields_beside_status.update(map(fold_name, (*names, parent_name)))
    for role in DEFAULT_NAMES:
        if role in indices:
            contract.columns.setdefault(role, names[indices[role]])
    fields = (fold_name(name.partition(".")[0]) for name in names)
    example_fields = tuple(item for item in enumerate(fields) if item[1] in EXAMPLE_FIELDS)
    has_examples = "completion" in indices or "messages" in indices
    return Layout(**indices, example_fields=example_fields if has_examples else ())


def find_role_indices(names: Sequence[str], source: Source) -> dict[str, int]:
    contract, indices = source.contract, dict[str, int]()
    # A column that has a declared role takes no other by its name.
    for role in sorted(ROLES, key=lambda role: role not in contract.columns):
        matches = _match_role(names, role, contract)
        name = contract.columns.get(role)
        is_replaceable = source.options.is_removal and name and role not in source.unseen_roles
        if not matches and source.is_open and (name is None or is_replaceable):
            matches = [
                index
                for index, other in enumerate(names)
                if find_default_name(other, role)
                and fold_name(other) not in contract.ignored_columns
            ]
        if name is None:
            matches = [index for index in matches if index not in indices.values()]
        if len(matches) > 1:
            raise SourceFileError(
                f"expected one {role} column, found {len(matches)}: columns "
                f"{' and '.join(str(index + 1) for index in matches)}; name one with "
                f"{format_option(role)}"
            )
        if matches:
            indices[role] = matches[0]
    # Declared content columns take precedence over those with default names.
    declared = {role for role in CONTENT_ROLES if role in indices and role in contract.columns}
    if declared & {"prompt", "completion"}:
        declared |= {"prompt", "completion"}
    excluded = set(CONTENT_ROLES) - declared if declared else set()
    if "completion" in excluded or "completion" not in indices:
        excluded.add("input")
    return {role: index for role, index in indices.items() if role not in excluded}


def _may_ignore(name: str, source: Source) -> bool:
    """A default name whose role an option gave to another column needs no further option."""
    options, columns = source.options, source.contract.columns
    roles = [role for role in ROLES if name == role == "input" or find_default_name(name, role)]
    if name in CONTENT_ROLES:
        roles = list(CONTENT_ROLES)
    if any(getattr(options, f"{role}_column") is not None for role in roles):
        return True
    return source.is_open and (options.ignores_other_columns or any(map(columns.get, roles)))


def _match_role(names: Sequence[str], role: str, contract: Contract) -> list[int]:
    """Case and padding count only to break a tie, and so does punctuation in a default name."""
    has_default = role in (*CONTENT_ROLES, "input") and role not in contract.ignored_columns
    if not (expected := contract.columns.get(role, role if has_default else "")):
        return []
    if expected in names:
        return [index for index, name in enumerate(names) if name == expected]
    default_name = find_default_name(expected, role)
    return [
        index
        for index, name in enumerate(map(fold_name, names))
        if name == fold_name(expected)
        or (
            default_name
            and name not in contract.ignored_columns
            and find_default_name(name, role) == default_name
        )
    ]

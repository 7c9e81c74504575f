"""Decides which column of a table, or field of a JSON object, has which role."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.notes.answers import TableAnswer, fold_names
from parallax_walk.notes.formats.rows import ReadOptions, SourceFileError
from parallax_walk.notes.source_answers import Question, SourceAnswers, SourceKey

# In lower case, without punctuation or spaces. The meaning of any other column is asked for.
_DEFAULT_NAMES = {
    "patient": ("mrn", "patientid", "subjectid"),
    "note_id": ("noteid", "documentid"),
    "line": ("line", "linenumber"),
}
_PUNCTUATION = re.compile(r"[\W_]+")
_CONTENT_ROLES = ("text", "prompt", "completion", "messages")
_CONTENT_REASON = (
    "the content columns differ from those named earlier; pass --text-column, --prompt-column and "
    "--completion-column, or --messages-column once, in a separate run for this table"
)
# The roles whose JSON field may be omitted as null, and the options that declare this.
_NULLABLE_ROLE_OPTIONS = {
    "status": "--status-column NAME and declare the empty status, as in --current-status ''",
    "version": "--version-column NAME",
}


class Layout(NamedTuple):
    """The index of the column that has each role, and of each field in `EXAMPLE_FIELDS`."""

    text: int | None = None
    prompt: int | None = None
    completion: int | None = None
    messages: int | None = None
    patient: int | None = None
    note_id: int | None = None
    line: int | None = None
    status: int | None = None
    version: int | None = None
    label: int | None = None
    tools: int | None = None
    images: int | None = None
    chat_template_kwargs: int | None = None


# The fields with which TRL changes the meaning of an example. They cannot be ignored.
EXAMPLE_FIELDS = ("label", "tools", "images", "chat_template_kwargs")
_ROLES = tuple(name for name in Layout._fields if name not in EXAMPLE_FIELDS)


def has_note_column(names: Sequence[str], options: ReadOptions) -> bool:
    columns = _get_named_columns(names, options)
    text, prompt, completion, messages = (
        _match_name(names, columns.get(role, role)) for role in _CONTENT_ROLES
    )
    return bool(text or messages or (prompt and completion))


def describe_note_columns(options: ReadOptions) -> str:
    columns = _get_named_columns((), options)
    text, prompt, completion, messages = (repr(columns.get(role, role)) for role in _CONTENT_ROLES)
    return f"{text}, or {prompt} and {completion}, or {messages}"


def is_patient_column(name: str, options: ReadOptions) -> bool:
    return bool(_match_role([name], "patient", options.patient_column))


def find_layout(
    names: Sequence[str],
    options: ReadOptions,
    checks_patient: bool = True,
    may_omit_names: bool = False,
) -> Layout:
    """`names` must satisfy `has_note_column`. Raise SourceFileError unless each is explained."""
    columns = _get_named_columns(names, options)
    indices = {
        role: _find_column(names, role, columns.get(role), may_omit_names) for role in _ROLES
    }
    # Content columns that the user named take precedence over those with default names.
    named_roles = {
        role for role in _CONTENT_ROLES if columns.get(role) and indices[role] is not None
    }
    if named_roles & {"prompt", "completion"}:
        named_roles |= {"prompt", "completion"}
    indices |= {role: None for role in _CONTENT_ROLES if named_roles and role not in named_roles}
    layout = Layout(**indices)
    if layout.line is not None and layout.note_id is None:
        raise SourceFileError(
            "a line column suggests that notes span rows, but no column identifies the note; "
            "pass --note-id-column NAME, or --line-column '' if each row is a note"
        )
    table = options.answers.find_table(names, options.note_id_prefix)
    if not options.ignores_other_columns:
        _check_explained(names, layout, table, options)
    for other in [table] if table else _list_wider_tables(names, options, may_omit_names):
        _check_ignored_columns(other, names, layout, options)
    if table is not None:
        _check_roles_kept(table, indices, columns, options, may_omit_names)
        if not options.is_removal:
            _check_default_names(table, names, layout, options, may_omit_names)
    else:
        _check_other_prefixes(names, layout, options)
    if (
        checks_patient
        and not options.is_removal
        and layout.patient is None
        and options.patient_column is None
    ):
        _check_patient_absence(names, table, options, "patient" in columns)
    if not options.is_removal:
        if layout.patient is not None and "patient" not in columns:
            _check_patient_name(names, names[layout.patient], options, may_omit_names)
        if layout.note_id is None and "note_id" not in columns and not may_omit_names:
            _check_identifier_absence(names, options)
    if columns or options.ignores_other_columns:
        present = {role: "" for role, name in columns.items() if not name} | {
            role: names[index]
            for role, index in indices.items()
            if index is not None and (role in columns or role not in _CONTENT_ROLES)
        }
        for role in _ROLES:
            if (
                getattr(options, f"{role}_column") is not None
                and role in present
                and role not in _CONTENT_ROLES
            ):
                options.answers.mark_stale_tables(
                    names, options.note_id_prefix, role, present[role]
                )
        option_roles = frozenset(role for role in _ROLES if getattr(options, f"{role}_column"))
        option_roles |= table.named_roles if table else frozenset()
        options.answers.add_table(
            TableAnswer(
                frozenset(names),
                present,
                option_roles,
                note_id_prefix=options.note_id_prefix,
                unnamed_column_count=_count_unnamed_columns(names),
            )
        )
    if layout.completion is None and layout.messages is None:
        return layout
    fields = {get_field_name(name): index for index, name in enumerate(names)}
    return layout._replace(**{name: fields.get(name) for name in EXAMPLE_FIELDS})


def get_field_name(name: str) -> str:
    """Return the first component of a name such as `tools.type`, in lower case."""
    return name.partition(".")[0].strip().casefold()


def find_partition_columns(names: Sequence[str], options: ReadOptions) -> dict[str, str]:
    """Return the value of each column that only the file's directories hold."""
    name_set = fold_names(names)
    return {
        name: value
        for name, value in options.partition_values.items()
        if not fold_names([name]) <= name_set
    }


def list_null_names(names: Sequence[str], options: ReadOptions) -> list[str]:
    """Return the status and version fields that a JSON object with a note omits as null.

    An option's field may instead be misspelled or renamed. Unless an earlier table has that field
    and all of `names`, its role is added to `omitted_roles`, which the end of the run checks.
    """
    answers, prefix, name_set = options.answers, options.note_id_prefix, fold_names(names)
    given = {role: getattr(options, f"{role}_column") for role in _NULLABLE_ROLE_OPTIONS}
    if options.is_removal or not has_note_column(names, options):
        return []
    table = answers.find_table(names, prefix)
    remembered = table.columns if table else {}
    is_known = table is not None and name_set <= fold_names(table.names)
    # A field that holds an object is not null.
    present = name_set | {name.rpartition(".")[0] for name in name_set}
    null_names = {}
    for role, given_name in given.items():
        name = remembered.get(role) if given_name is None and is_known else given_name
        is_nullable = role != "status" or answers.has_answer(Question.STATUS)
        if name and is_nullable and not present & fold_names([name, remembered.get(role, "")]):
            null_names[role] = name
    name_set |= fold_names(null_names.values())
    if not any(
        other.note_id_prefix in (prefix, None) and name_set <= fold_names(other.names)
        for other in answers.earlier_tables
    ):
        answers.omitted_roles.setdefault(name_set, set()).update(filter(given.get, null_names))
    return list(null_names.values())


def list_observed_roles(names: Sequence[str], options: ReadOptions) -> list[str]:
    """Return the nullable roles for which an option names one of `names`."""
    return [
        role
        for role in _NULLABLE_ROLE_OPTIONS
        if _match_name(names, getattr(options, f"{role}_column") or "")
    ]


def describe_unobserved_field(names: frozenset[str], options: ReadOptions) -> str | None:
    """Return the error if a field that objects with `names` omit may be misspelled or renamed.

    It is neither if the run's files with that field also have each of `names` without a role.
    If the run has an explicit null or current status, a new field that holds a retracted or draft
    status must occur in an object with the status field.
    """
    answers = options.answers
    for role in sorted(answers.omitted_roles.get(names, ())):
        columns = _get_named_columns(sorted(names), options)
        ignored_names = {
            name
            for name in names
            if not any(_match_role([name], other, columns.get(other)) for other in _ROLES)
        }
        if role in answers.observed_names and ignored_names <= answers.observed_names[role]:
            candidates = answers.status_candidates - answers.non_status_names
            if answers.has_current_status and ignored_names & candidates:
                return (
                    f"this object omits {options.status_column!r}, which current notes have, and a "
                    "new field holds a retracted or draft status; if that field is the status, "
                    "import it in a separate run with --status-column, and otherwise add the null "
                    "status to this object"
                )
            continue
        name, option = getattr(options, f"{role}_column"), _format_option(role)
        return (
            f"no column is named {name!r}; check {option}, and import a file that renames it in a "
            "separate run. If the field is null in every object, add it to this one, or add an "
            "export that has it and this object's other fields to this run"
        )
    return None


def list_omitted_names(
    names: Sequence[str], options: ReadOptions, allows_new_names: bool
) -> list[str]:
    """Return the fields that a JSON object with a note identifier lacks, as if they were null."""
    name_set = fold_names(names)
    known_tables = options.answers.list_tables(options.note_id_prefix)
    tables = [table for table in known_tables if name_set <= fold_names(table.names)]
    if not tables and allows_new_names:
        # A retraction may have a field that no note has, such as its reason.
        tables = list_identifying_tables(names, options)
        tables = [table for table in tables if _has_role_column(names, table, "status")] or tables
    table = max(reversed(tables), key=lambda table: len(table.columns), default=None)
    given = {role: getattr(options, f"{role}_column") for role in _ROLES}
    columns = (table.columns if table else {}) | {
        role: name for role, name in given.items() if name is not None
    }
    if not _match_role(names, "note_id", columns.get("note_id")):
        return []
    expected_names = {*(table.names if table else ()), *filter(None, columns.values())}
    if not has_note_column([*names, *expected_names], options):
        expected_names.add("text")
    if "patient" not in columns and not _match_role([*names, *expected_names], "patient", None):
        expected_names.update(
            [_select_patient_name(options)] if options.answers.has_patient_source(names) else ()
        )
    omitted_names = {name.strip().casefold(): name for name in sorted(expected_names)}
    return [name for folded_name, name in omitted_names.items() if folded_name not in name_set]


def list_identifying_tables(names: Sequence[str], options: ReadOptions) -> list[TableAnswer]:
    """Return the remembered tables whose note identifier column is one of `names`."""
    tables = options.answers.list_tables(options.note_id_prefix)
    return [table for table in tables if _has_role_column(names, table, "note_id")]


def open_table_source(
    names: Sequence[str], layout: Layout, options: ReadOptions, may_omit_names: bool = False
) -> SourceAnswers:
    lacks_pair = layout.prompt is None or layout.completion is None
    if lacks_pair and layout.text is None and layout.messages is None and not may_omit_names:
        raise SourceFileError(_CONTENT_REASON)
    columns = (
        None if index is None else names[index].strip().casefold()
        for index in (layout.patient, layout.status, layout.version)
    )
    return options.answers.open_source(
        SourceKey(fold_names(names), options.note_id_prefix, *columns), may_omit_names
    )


def _select_patient_name(options: ReadOptions) -> str:
    """Return a default name for an omitted patient field, preferring those of earlier sources."""
    keys = options.answers.list_earlier_keys(options.note_id_prefix)
    columns = [key.patient_column or "" for key in keys]
    names = [columns[index] for index in _match_role(columns, "patient", None)]
    default_name = _DEFAULT_NAMES["patient"][0]
    return default_name if default_name in names else min(names, default=default_name)


def _has_role_column(names: Sequence[str], table: TableAnswer, role: str) -> bool:
    return bool(_match_name(names, table.columns.get(role, "")))


def _count_unnamed_columns(names: Sequence[str]) -> int:
    return sum(not name.strip() for name in names)


def _check_patient_absence(
    names: Sequence[str], table: TableAnswer | None, options: ReadOptions, is_remembered: bool
) -> None:
    """Without its patient, a note is a unit of privacy, and escapes the patient's withdrawal."""
    answers = options.answers
    if table is not None and is_remembered:
        is_lost = answers.may_have_lost_patient(names, options.note_id_prefix, table)
    else:
        is_lost = answers.has_patient_source(names)
    if is_lost or (table is None and answers.stored.had_only_patients):
        raise SourceFileError(
            "earlier exports had a patient column, and this table has none; correct the export, "
            "pass --patient-column NAME, or import notes that belong to no patient in a separate "
            "run with --patient-column ''"
        )


def _check_patient_name(
    names: Sequence[str], name: str, options: ReadOptions, may_omit_names: bool
) -> None:
    """A patient column that changes to another default name may hold other numbers."""
    keys = options.answers.list_earlier_keys(options.note_id_prefix)
    known_names = {_PUNCTUATION.sub("", key.patient_column or "") for key in keys}
    if _PUNCTUATION.sub("", name.casefold()) in known_names:
        return
    other_names = fold_names(names) - fold_names([name])
    scope = f"a file with only the objects that have {name!r}" if may_omit_names else "this table"
    for key in keys:
        if key.patient_column and key.names - {key.patient_column} == other_names:
            raise SourceFileError(
                f"earlier tables like this one had the patient column {key.patient_column!r}; if "
                f"{name!r} has the same numbers, pass --patient-column {name!r} once in a separate "
                f"run for {scope}, and otherwise correct the export"
            )


def _check_identifier_absence(names: Sequence[str], options: ReadOptions) -> None:
    """Without its identifier, an amendment is stored beside the text that it replaces."""
    if _is_earlier_source(names, options):
        return
    name_set = fold_names(names)
    for key in options.answers.list_earlier_keys(options.note_id_prefix):
        lost_names = list(key.names - name_set) if name_set < key.names else []
        if len(lost_names) == 1 and _match_role(lost_names, "note_id", None):
            raise SourceFileError(
                f"earlier tables like this one had the column {lost_names[0]!r}; correct the "
                "export, or pass --note-id-column '' once in a separate run if this table has none"
            )


def _is_earlier_source(names: Sequence[str], options: ReadOptions) -> bool:
    keys = options.answers.list_earlier_keys(options.note_id_prefix)
    return fold_names(names) in (key.names for key in keys)


def _check_other_prefixes(names: Sequence[str], layout: Layout, options: ReadOptions) -> None:
    """A new prefix or a removal's narrower table inherits no role, and must not drop one."""
    name_set = fold_names(names)
    ignored_names = [name for index, name in enumerate(names) if index not in layout]
    for table in options.answers.stored.tables:
        is_similar = table.is_similar(name_set)
        for role, name in table.columns.items():
            if (
                (is_similar or (options.is_removal and role in ("patient", "note_id")))
                and role not in _CONTENT_ROLES
                and getattr(layout, role) is None
                and getattr(options, f"{role}_column") is None
                and _match_name(ignored_names, name)
            ):
                option = _format_option(role)
                raise SourceFileError(
                    f"a table with other columns or another prefix has {option} {name!r}; pass "
                    f"{option} NAME or {option} '' once for this one"
                )


def _check_explained(
    names: Sequence[str], layout: Layout, table: TableAnswer | None, options: ReadOptions
) -> None:
    """Columns are named by number: in a file without a header, their names are a patient's data."""
    known_names = fold_names(table.names if table and table.has_roles_in(fold_names(names)) else ())
    if (unnamed_count := _count_unnamed_columns(names)) and any(
        unnamed_count <= other.unnamed_column_count and fold_names(other.names) == known_names
        for other in options.answers.list_tables(options.note_id_prefix)
    ):
        known_names |= {""}
    numbers = [
        str(index + 1)
        for index, name in enumerate(names)
        if index not in layout
        and name.strip().casefold() not in (*known_names, *_CONTENT_ROLES)
        and not any(_match_role([name], role, None) for role in _DEFAULT_NAMES)
    ]
    if numbers:
        raise SourceFileError(
            f"the meaning of column {', '.join(numbers[:20])} is not known; name any that holds "
            "the patient (--patient-column), the note's identifier (--note-id-column), the order "
            "of its parts (--line-column), its status (--status-column) or its version "
            "(--version-column), and pass --ignore-other-columns for the rest. The notes directory "
            "remembers the answer. If a title was read as the header, pass --header-line"
        )


def _check_roles_kept(
    table: TableAnswer,
    indices: dict[str, int | None],
    columns: dict[str, str],
    options: ReadOptions,
    may_omit_names: bool,
) -> None:
    """Without this, `--ignore-other-columns` would ignore a patient column that was renamed."""
    for role in () if options.is_removal else sorted(table.stale_roles):
        if getattr(options, f"{role}_column") is None:
            option = _format_option(role)
            raise SourceFileError(
                f"{option} has changed for a table with similar columns; pass {option} NAME or "
                f"{option} '' once for this one"
            )
    for role, name in table.columns.items():
        if options.is_removal and role in ("status", "version"):
            continue
        is_lost = name and indices[role] is None and role not in (*columns, *_CONTENT_ROLES)
        is_required = role in table.named_roles and not options.is_removal
        if is_lost and (is_required or not _match_role([name], role, None)):
            option = _format_option(role)
            raise SourceFileError(
                f"earlier tables like this one had the column {name!r}; pass {option} NAME with "
                f"its new name, or {option} '' if this table has none"
                + _describe_null_options(role, may_omit_names)
            )


def _list_wider_tables(
    names: Sequence[str], options: ReadOptions, may_omit_names: bool
) -> list[TableAnswer]:
    """Return the tables of which a JSON object with `names` may be a row without its nulls."""
    tables = options.answers.list_tables(options.note_id_prefix) if may_omit_names else []
    return [table for table in tables if fold_names(names) <= fold_names(table.names)]


def _check_ignored_columns(
    table: TableAnswer, names: Sequence[str], layout: Layout, options: ReadOptions
) -> None:
    """A column that `table` ignores must not take the role of an absent one by its default name."""
    ignored_names = fold_names(table.names) - fold_names(table.columns.values())
    for role, name in table.columns.items():
        is_content = role in _CONTENT_ROLES
        if not name or _match_name(names, name) or (is_content and options.is_removal):
            continue
        roles = _CONTENT_ROLES if is_content else (role,)
        if any(getattr(options, f"{other}_column") is not None for other in roles):
            continue
        for other in roles:
            index = getattr(layout, other)
            if index is not None and fold_names([names[index]]) & ignored_names:
                raise SourceFileError(
                    f"earlier tables like this one had the column {name!r}, and ignored column "
                    f"{index + 1}; export {name!r}, in JSON also where it is null, or pass "
                    f"{_format_option(other)} NAME once if another column replaces it"
                )


def _check_default_names(
    table: TableAnswer,
    names: Sequence[str],
    layout: Layout,
    options: ReadOptions,
    may_omit_names: bool,
) -> None:
    """That a column with a default name has no role is known only for the columns of `table`."""
    known_names = fold_names(table.names)
    ignored_names = fold_names(name for index, name in enumerate(names) if index not in layout)
    has_content_option = any(getattr(options, f"{role}_column") for role in _CONTENT_ROLES)
    if (ignored_names - known_names).intersection(_CONTENT_ROLES) and not has_content_option:
        raise SourceFileError(_CONTENT_REASON)
    for role in () if fold_names(names) == known_names else ("note_id", "line"):
        is_inherited = table.columns.get(role) == "" and getattr(options, f"{role}_column") is None
        if is_inherited and _match_role(names, role, None):
            if not _match_role(list(known_names), role, None) and _is_earlier_source(
                names, options
            ):
                # `table` ignores no such column, so a known source keeps its own.
                continue
            option = _format_option(role)
            reason = (
                f"a table with similar columns has {option} ''; pass that or {option} NAME once "
                "for this one"
            )
            if not may_omit_names:
                raise SourceFileError(reason)
            if getattr(layout, role) is None:
                options.answers.inherited_roles[fold_names(names)] = (known_names, reason)


def _describe_null_options(role: str, may_omit_names: bool) -> str:
    if not may_omit_names or role not in _NULLABLE_ROLE_OPTIONS:
        return ""
    return f". If objects omit this field where it is null, pass {_NULLABLE_ROLE_OPTIONS[role]}"


def _format_option(role: str) -> str:
    return f"--{role.replace('_', '-')}-column"


def _get_named_columns(names: Sequence[str], options: ReadOptions) -> dict[str, str]:
    """Return the names given in this run, and for the other roles those remembered for `names`."""
    table = options.answers.find_table(names, options.note_id_prefix)
    given = {role: getattr(options, f"{role}_column") for role in _ROLES}
    given_names = [name for name in given.values() if name]
    # That a role has no column is known only for the columns that were explained.
    is_known = table is not None and fold_names(names) <= fold_names(table.names)
    remembered = {
        role: name
        for role, name in (table.columns.items() if table else ())
        if (_match_name(names, name) if name else is_known)
        and not (role in _CONTENT_ROLES and _match_name(given_names, name))
    }
    return remembered | {role: name for role, name in given.items() if name is not None}


def _find_column(
    names: Sequence[str], role: str, name: str | None, may_omit_names: bool
) -> int | None:
    indices, option = _match_role(names, role, name), _format_option(role)
    if name and not indices and role not in _CONTENT_ROLES:
        remedy = _describe_null_options(role, may_omit_names)
        raise SourceFileError(f"no column is named {name!r}; check {option}{remedy}")
    if len(indices) > 1:
        numbers = " and ".join(str(index + 1) for index in indices)
        raise SourceFileError(
            f"expected one {role} column, found {len(indices)}: columns {numbers}; "
            f"name one with {option}"
        )
    return indices[0] if indices else None


def _match_role(names: Sequence[str], role: str, name: str | None) -> list[int]:
    """By default, a nested field such as `meta.mrn` also matches by its last component."""
    if name is not None or role in _CONTENT_ROLES:
        return _match_name(names, role if name is None else name)
    return [
        index
        for index, column in enumerate(names)
        if len(column) <= 128
        and any(
            _PUNCTUATION.sub("", part.lower()) in _DEFAULT_NAMES.get(role, ())
            for part in (column, column.rpartition(".")[2])
        )
    ]


def _match_name(names: Sequence[str], expected: str) -> list[int]:
    """Case and padding count only to break a tie."""
    if not expected:
        return []
    exact_matches = [index for index, name in enumerate(names) if name == expected]
    expected = expected.strip().casefold()
    return exact_matches or [
        index for index, name in enumerate(names) if name.strip().casefold() == expected
    ]

"""Converts the answers that format versions 3 and 4 remembered into draft contracts."""

from collections.abc import Iterator

import msgspec

from parallax_walk.notes.contract import Contract, SourceKind, Status, fold_name
from parallax_walk.notes.readers.columns import DEFAULT_NAMES, find_default_name
from parallax_walk.notes.readers.sources import CONTENT_ROLES, get_default_name

_VERSION_3_STATUSES = {False: "CURRENT", True: "RETRACTED", None: "DRAFT"}


class _Table(msgspec.Struct):
    names: list[str]
    columns: dict[str, str]
    stale_roles: list[str] = []
    note_id_prefix: str | None = None
    unnamed_column_count: int = 0


class _SourceKey(msgspec.Struct):
    """FHIR has no `names`."""

    names: set[str] = set()
    note_id_prefix: str | None = None


class _Source(msgspec.Struct):
    key: _SourceKey = msgspec.field(default_factory=_SourceKey)
    # Every answer that each question has had. Only a single one settles it.
    values: dict[str, list[str]] = {}
    subject_forms: dict[str, int] = {}
    server_names: list[list[str]] = []


class _Answers(msgspec.Struct):
    tables: list[_Table] = []
    sources: list[_Source] = []
    # Format version 3 had one set of answers for all sources.
    statuses: dict[str, bool | None] = {}
    version_format: str | None = None
    patient_system: str | None = None


def convert_answers(data: bytes, format_version: int, had_only_patients: bool) -> list[Contract]:
    """Tables of one prefix become one source, unless their roles or answers contradict.

    With `had_only_patients`, a source whose patient column is not known must have a default one.
    """
    answers = msgspec.json.decode(data, type=_Answers)
    if format_version <= 3:
        answers.sources = list(_list_version_3_sources(answers))
    contracts: list[Contract] = []
    for source in reversed(answers.sources):
        prefix = source.key.note_id_prefix or ""
        kind = SourceKind.TABLE if source.key.names else SourceKind.FHIR
        contract = Contract(get_default_name(kind, prefix), kind, prefix, is_draft=True)
        _apply_values(contract, source)
        if source.key.names:
            _apply_table(contract, source.key, answers.tables)
        others = [item for item in contracts if (item.kind, item.key_prefix) == (kind, prefix)]
        if not any(
            _merge_contract(other, contract) or _is_renamed(contract, other) for other in others
        ):
            contract.name += f"-{len(others) + 1}" if others else ""
            contracts.append(contract)
    for kind in (SourceKind.TABLE, SourceKind.FHIR) if had_only_patients else ():
        if not any(contract.name == kind for contract in contracts):
            contracts.append(Contract(kind.value, kind, is_draft=True))
    for contract in contracts:
        contract.requires_patient = had_only_patients and "patient" not in contract.columns
    return contracts


def _list_version_3_sources(answers: _Answers) -> Iterator[_Source]:
    """Keep an answer only if all tables that can have given it have the same roles."""
    values = {
        "status": {f"status {k}": [_VERSION_3_STATUSES[v]] for k, v in answers.statuses.items()},
        "version": {"version_format": [answers.version_format]} if answers.version_format else {},
    }
    for table in answers.tables:
        # The table may have had a prefix, so other tables may have the columns that it lacks.
        table.columns = {role: name for role, name in table.columns.items() if name}
    for table in answers.tables:
        source = _Source(_SourceKey(set(map(fold_name, table.names)) - {""}))
        for role, role_values in values.items():
            owners = [other.columns for other in answers.tables if other.columns.get(role)]
            if owners and all(columns == table.columns for columns in owners):
                source.values |= role_values
        yield source
    if answers.patient_system is not None:
        yield _Source(values={"patient_system": [answers.patient_system]})


def _apply_values(contract: Contract, source: _Source) -> None:
    values = {question: items[0] for question, items in source.values.items() if len(items) == 1}
    for question, value in values.items():
        name, _, argument = question.partition(" ")
        if name == "status":
            contract.statuses[argument] = Status[value]
        elif name == "server_alias":
            contract.server_aliases.update(argument.split("="))
        elif name == "binary_ids" and argument:
            contract.properties[f"binary {argument}"] = value
        elif name in ("version_format", "patient_system"):
            setattr(contract, name, value)
        elif name == "fhir_note_id":
            contract.columns["note_id"] = value
    if contract.kind == SourceKind.FHIR:
        contract.has_unique_ids = "trusts_note_ids" in values
        if source.subject_forms or "allows_missing_subject" in values:
            contract.columns["patient"] = "" if "allows_missing_subject" in values else "subject"
        if not contract.patient_system and source.subject_forms:
            contract.properties["subject"] = "id" if "id" in source.subject_forms else "identifier"
        if servers := [name for names in source.server_names for name in names]:
            contract.properties["DocumentReference server"] = min(servers)


def _apply_table(contract: Contract, key: _SourceKey, tables: list[_Table]) -> None:
    matches = (
        table
        for table in reversed(tables)
        if table.note_id_prefix in (None, key.note_id_prefix)
        and set(map(fold_name, table.names)) - {""} == key.names
    )
    table = next(matches, _Table([], {}))
    contract.columns = {
        role: name for role in DEFAULT_NAMES for name in key.names if find_default_name(name, role)
    } | table.columns
    ignored_columns = key.names - set(map(fold_name, contract.columns.values()))
    if not any(table.columns.get(role) for role in CONTENT_ROLES):
        ignored_columns -= set(CONTENT_ROLES)
    elif table.columns.keys() & {"prompt", "completion"}:
        ignored_columns -= {"prompt", "completion"}
    # These formats dropped the input of an example.
    if "completion" in (key.names - ignored_columns) | table.columns.keys():
        ignored_columns.discard("input")
    # The next run declares a role that was in doubt, and the other columns with it.
    for role in table.stale_roles:
        contract.columns.pop(role, None)
        ignored_columns.clear()
    blank_names = [""] * table.unnamed_column_count
    contract.ignored_columns = ignored_columns.union(blank_names)
    contract.headers = [sorted([*key.names, *blank_names])]


def _is_renamed(contract: Contract, later: Contract) -> bool:
    """Whether only one role's name differs. An export with the earlier name is then refused."""
    roles = [role for role, name in contract.columns.items() if later.columns.get(role) != name]
    has_same_roles = contract.columns.keys() == later.columns.keys()
    return len(roles) == 1 and has_same_roles and contract.ignored_columns == later.ignored_columns


def _merge_contract(contract: Contract, other: Contract) -> bool:
    """Add `other` to `contract` and return True, unless they contradict."""
    pairs = [(getattr(contract, name), getattr(other, name)) for name in ("statuses", "properties")]
    columns, other_columns = (
        {role: fold_name(name) for role, name in item.columns.items()} for item in (contract, other)
    )
    if (
        any(
            first | second != second | first for first, second in [*pairs, (columns, other_columns)]
        )
        or len({contract.version_format, other.version_format} - {None}) > 1
        or (contract.ignored_columns - {""}).intersection(other_columns.values())
        or (other.ignored_columns - {""}).intersection(columns.values())
    ) and contract.kind == SourceKind.TABLE:
        return False
    for values, other_values in [*pairs, (contract.columns, other.columns)]:
        values.update(other_values | values)
    contract.ignored_columns |= other.ignored_columns
    contract.headers += other.headers
    contract.version_format = contract.version_format or other.version_format
    return True

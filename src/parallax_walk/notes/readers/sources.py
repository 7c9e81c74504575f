"""Selects the contract of each source of a run, and applies the run's options to it."""

import contextlib
import copy
from collections.abc import Mapping
from typing import Any, NamedTuple

from parallax_walk.notes.contract import (
    ZONE_PROPERTY,
    Contract,
    FileOptions,
    Order,
    SourceKind,
    Status,
    Zones,
    fold_name,
)
from parallax_walk.notes.number_formats import PLAIN, is_decimal_fraction, split_format
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.rows import SourceFileError
from parallax_walk.notes.readers.versions import has_time_zone

CONTENT_ROLES = ("text", "prompt", "completion", "messages")
ROLES = (*CONTENT_ROLES, "input", "patient", "note_id", "line", "status", "version")
OTHER_SOURCE_REMEDY = "If this is another system's export, import it with --source NAME"
_MAX_DATE_LENGTH = 10
_FLAGS = (
    "allows_markup",
    "has_trailing_separators",
    "allows_omitted_status",
    "ignores_leading_zeros",
    "has_unique_ids",
)


class Source:
    """A contract during one run. Only an open one takes columns and properties from the files."""

    def __init__(self, contract: Contract, options: ReadOptions) -> None:
        self.contract, self.options, self.name = copy.deepcopy(contract), options, contract.name
        self.is_open = contract.is_draft or options.replaces_answers or options.is_removal
        # Whether an option has added a column to the contract.
        self.has_new_columns = False
        # The roles whose column an option has added, and no row has had yet.
        self.unseen_roles: set[str] = set()
        # The fields that this run ignores unnamed, and those that it has seen beside the status.
        self.unnamed_fields: set[str] = set()
        self.fields_beside_status: set[str] = set()
        if options.replaces_answers or options.is_removal:
            self.contract.properties = {
                name: value for name, value in contract.properties.items() if "binary" in name
            }
        if options.replaces_answers:
            self.contract.number_formats = {}
        # The roles whose identifiers are known to be plain.
        self._plain_roles: set[str] = set()
        self._apply_options()
        if self.contract.version_scale != contract.version_scale:
            for name in ("version", "version digits"):
                self.contract.properties.pop(name, None)

    def match_property(self, name: str, value: str) -> bool:
        """Return whether the source's property `name` is `value`, which its first row decides."""
        return self.contract.properties.setdefault(name, value) == value or self.options.is_removal

    def match_number_format(self, role: str, identifier: str) -> bool:
        """Return whether the source's identifiers of `role` may have the format of this one."""
        if (role in self._plain_roles and identifier.isalnum()) or self.options.is_removal:
            return True
        wrapper, separator, plain = split_format(identifier)
        if is_decimal_fraction(plain):
            self.contract.properties[f"{role} fractions"] = "present"
        if separator == "period" and identifier.count(".") == 1:
            separator = None if f"{role} fractions" in self.contract.properties else separator
        for name, value in ((f"{role} wrapper", wrapper), (f"{role} separator", separator)):
            formats = self.contract.number_formats.get(name, set())
            if value and value not in formats:
                if formats and not self.options.replaces_answers:
                    return False
                self.contract.number_formats[name] = {*formats, value}
        if wrapper == separator == PLAIN:
            self._plain_roles.add(role)
        return True

    def record_zone(self, time: str) -> None:
        if len(time) <= _MAX_DATE_LENGTH:
            return
        has_zone = has_time_zone(time, self.contract.version_format)
        zones, properties = Zones.STATED if has_zone else Zones.ABSENT, self.contract.properties
        if properties.setdefault(ZONE_PROPERTY, zones) != zones:
            properties[ZONE_PROPERTY] = Zones.MIXED

    def _apply_options(self) -> None:
        contract, options = self.contract, self.options
        for flag in _FLAGS:
            setattr(contract, flag, getattr(contract, flag) or getattr(options, flag))
        if contract.kind == SourceKind.TABLE:
            self._apply_table_options()
        elif contract.kind == SourceKind.FHIR:
            self._apply_fhir_options()

    def _apply_table_options(self) -> None:
        contract, options = self.contract, self.options
        for role in ROLES:
            stored, given = contract.columns.get(role), getattr(options, f"{role}_column")
            if given is not None and (stored is None or fold_name(stored) != fold_name(given)):
                contract.columns[role] = self._select_value(format_option(role), stored, given)
                contract.ignored_columns -= {fold_name(given)} - {""}
                self.has_new_columns = True
                if given and role not in (*CONTENT_ROLES, "input"):
                    self.unseen_roles.add(role)
        ignored_columns = set(map(fold_name, options.ignored_columns))
        self.has_new_columns |= not ignored_columns <= contract.ignored_columns
        contract.ignored_columns |= ignored_columns
        for status in Status:
            for value in map(fold_name, getattr(options, f"{status}_statuses")):
                contract.statuses[value] = self._select_value(
                    f"the status {value!r} as", contract.statuses.get(value), status
                )
        contract.version_format = self._select_value(
            "--version-format", contract.version_format, options.version_format
        )
        stored_order = None if contract.order == Order.RUN else contract.order
        contract.order = self._select_value("--order", stored_order, options.order) or Order.RUN
        if contract.order == Order.FILE_NAME and contract.columns.get("version"):
            raise SourceFileError("--order file-name and --version-column exclude each other")

    def _apply_fhir_options(self) -> None:
        contract, options = self.contract, self.options
        # Without a system, the first subject has decided how patients are named.
        stored_system = contract.patient_system
        if stored_system is None and contract.properties.get("subject") == "id":
            stored_system = ""
        if options.patient_system is not None:
            contract.patient_system = self._select_value(
                "--patient-system", stored_system, options.patient_system
            )
        if options.note_id_column in ("", "id"):
            contract.columns["note_id"] = self._select_value(
                "--note-id-column", contract.columns.get("note_id"), options.note_id_column
            )
        if options.patient_column == "":
            contract.columns["patient"] = ""
        if options.replaces_answers and options.allowed_security_labels:
            contract.allowed_security_labels.clear()
        contract.allowed_security_labels.update(filter(None, options.allowed_security_labels))
        for alias in options.server_aliases:
            contract.server_aliases.update(name.strip(" /").lower() for name in alias.split("="))

    def _select_value(self, description: str, stored: Any, given: Any) -> Any:
        may_differ = self.options.replaces_answers or self.options.is_removal
        if not (stored is None or given in (None, stored) or may_differ):
            raise SourceFileError(
                f"source {self.name!r} has {description} {str(stored)!r}, not {str(given)!r}; to "
                f"change it, pass --replace-answers once with a full export. {OTHER_SOURCE_REMEDY}"
            )
        return stored if given is None else given


class RunSources:
    """A run has at most one source of each kind."""

    def __init__(self, contracts: Mapping[str, Contract], options: ReadOptions) -> None:
        self._stored, self.options = contracts, options
        self.contracts: dict[str, Contract] = {}
        self.opened: dict[SourceKind, Source] = {}
        # The suffix and the options of the file that is being read, which its source remembers.
        self.current_file = ("", FileOptions())

    def list_candidates(self) -> list[Contract]:
        """Return the stored contract that a file of each kind would get."""
        contracts = []
        for kind in SourceKind:
            with contextlib.suppress(SourceFileError):
                contracts.append(self._select_contract(kind))
        return contracts

    def open_source(self, kind: SourceKind) -> Source:
        if kind not in self.opened:
            contract = self._select_contract(kind)
            if contract.kind != kind or contract.name in self.contracts:
                raise SourceFileError(
                    f"this is a {kind} file, unlike those of source {contract.name!r}; import it "
                    "with another --source NAME"
                )
            if self.options.note_id_prefix not in ("", contract.key_prefix):
                raise SourceFileError(
                    f"source {contract.name!r} has --note-id-prefix {contract.key_prefix!r}, which "
                    f"cannot change. {OTHER_SOURCE_REMEDY}"
                )
            self.opened[kind] = Source(contract, self.options)
            self.contracts[contract.name] = self.opened[kind].contract
        self.opened[kind].contract.file_options.update([self.current_file])
        return self.opened[kind]

    def list_ignored_roles(self, contract: Contract) -> set[str]:
        """Return the roles that another source gives a column that this run ignores unnamed."""
        stored = self._stored.get(contract.name)
        names = contract.ignored_columns.difference(
            [""],
            map(fold_name, self.options.ignored_columns),
            stored.ignored_columns if stored else (),
        )
        return {
            role
            for role in {"patient", "status"}.difference(contract.columns)
            if getattr(self.options, f"{role}_column") != ""
            and any(
                fold_name(other.columns.get(role, "")) in names for other in self._stored.values()
            )
        }

    def _select_contract(self, kind: SourceKind) -> Contract:
        name, prefix = self.options.source_name, self.options.note_id_prefix
        if not name:
            # A source that is named after its prefix is selected only by that prefix.
            names = sorted(
                contract.name
                for contract in self._stored.values()
                if contract.kind == kind
                and (
                    contract.key_prefix == prefix
                    or not (prefix or contract.name == get_default_name(kind, contract.key_prefix))
                )
            )
            if len(names) > 1:
                raise SourceFileError(
                    f"the notes directory has several {kind} sources; pass --source with one of "
                    f"{', '.join(names)}, or with a new name"
                )
            name = names[0] if names else get_default_name(kind, prefix)
        return self._stored.get(name) or Contract(name, kind, prefix, is_draft=True)


class SourceFile(NamedTuple):
    """What the reader of one file is given."""

    sources: RunSources
    options: ReadOptions
    # The columns that the file's directories hold, as in `year=2026/`.
    partition_values: dict[str, str]


def get_default_name(kind: SourceKind, key_prefix: str) -> str:
    return f"{kind}:{key_prefix}" if key_prefix else kind.value


def format_option(role: str) -> str:
    return f"--{role.replace('_', '-')}-column"

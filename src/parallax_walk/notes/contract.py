"""What a site has declared about one source. Its first run creates it, and later runs obey it."""

from enum import StrEnum

import msgspec


class SourceKind(StrEnum):
    TABLE = "table"
    FHIR = "fhir"
    TEXT = "text"


class Order(StrEnum):
    """What orders the changes of a note that have no version."""

    RUN = "run"
    FILE_NAME = "file-name"


class Status(StrEnum):
    CURRENT = "current"
    DRAFT = "draft"
    RETRACTED = "retracted"


class SourceFormat(StrEnum):
    JSONL = "jsonl"
    JSON = "json"
    CSV = "csv"
    PARQUET = "parquet"
    TEXT = "text"


class Quoting(StrEnum):
    STANDARD = "standard"
    NONE = "none"


class Zones(StrEnum):
    """Whether the times of a source name their zone."""

    STATED = "stated"
    ABSENT = "absent"
    MIXED = "mixed"


ZONE_PROPERTY = "version zone"


class FileOptions(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields of ReadOptions that say how a file becomes rows."""

    source_format: SourceFormat | None = None
    separator: str | None = None
    quoting: Quoting | None = None
    header_line: int | None = None
    encoding: str | None = None


class Contract(msgspec.Struct, omit_defaults=True):
    """Holds no identifier and no text of a note."""

    name: str
    kind: SourceKind
    key_prefix: str = ""
    # No run has read a row under it yet, so the next one completes it.
    is_draft: bool = False
    # Set for a draft whose directory has only notes with patients.
    requires_patient: bool = False
    order: Order = Order.RUN
    # The column of each role, or "" for a role that is declared to have none.
    columns: dict[str, str] = {}
    # In the form that `fold_name` returns, like the keys of `statuses`.
    ignored_columns: set[str] = set()
    # The sorted names of each accepted CSV header or Parquet schema.
    headers: list[list[str]] = []
    statuses: dict[str, Status] = {}
    version_format: str | None = None
    # What all rows must have in common with the first, such as the type of their versions.
    properties: dict[str, str] = {}
    # By the files' suffix.
    file_options: dict[str, FileOptions] = {}
    # The wrappers and the thousands separators of each role's identifiers.
    number_formats: dict[str, set[str]] = {}
    allows_markup: bool = False
    has_trailing_separators: bool = False
    allows_omitted_status: bool = False
    ignores_leading_zeros: bool = False
    # FHIR ids and identifiers of every origin are unique within the source.
    has_unique_ids: bool = False
    patient_system: str | None = None
    # Hosts, with or without a base path, that are the one FHIR server of the source.
    server_aliases: set[str] = set()
    allowed_security_labels: set[str] = set()

    def has_role(self, role: str) -> bool:
        """Whether each row must have a value for `role`."""
        return bool(self.columns.get(role, role == "patient" and self.requires_patient))

    @property
    def version_scale(self) -> str:
        """Versions are comparable only while this stays the same. It is "" for none."""
        if self.order == Order.FILE_NAME:
            return self.order
        if self.kind == SourceKind.FHIR:
            return "meta.lastUpdated"
        column = fold_name(self.columns.get("version", ""))
        return column and f"{column} {self.version_format or ''}"


def fold_name(name: str) -> str:
    return name.strip().casefold()

"""The options of one run."""

import codecs
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum

from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.contract import Order, Quoting, SourceFormat

_DEFAULT_ENCODING = "utf-8-sig"


class BinaryIds(StrEnum):
    TEXT = "text"
    INTEGER = "integer"


@dataclass(frozen=True)
class ReadOptions:
    """None stands for the contract's value or the default. A column name of "" means none."""

    source_name: str | None = None
    note_id_prefix: str = ""
    replaces_answers: bool = False
    ignores_other_columns: bool = False

    # These become part of the contract.
    text_column: str | None = None
    prompt_column: str | None = None
    input_column: str | None = None
    completion_column: str | None = None
    messages_column: str | None = None
    patient_column: str | None = None
    note_id_column: str | None = None
    line_column: str | None = None
    status_column: str | None = None
    version_column: str | None = None
    ignored_columns: Sequence[str] = ()
    current_statuses: Sequence[str] = ()
    draft_statuses: Sequence[str] = ()
    retracted_statuses: Sequence[str] = ()
    order: Order | None = None
    version_format: str | None = None
    binary_ids: BinaryIds | None = None
    has_trailing_separators: bool = False
    allows_omitted_status: bool = False
    ignores_leading_zeros: bool = False
    has_unique_ids: bool = False
    patient_system: str | None = None
    server_aliases: Sequence[str] = ()
    allowed_security_labels: Sequence[str] = ()
    allows_markup: bool = False
    source_format: SourceFormat | None = None
    separator: str | None = None
    quoting: Quoting | None = None
    header_line: int | None = None
    encoding: str | None = None

    # These apply to this run only.
    skips_bad_rows: bool = False
    sequence_length: int = TrainingSettings().sequence_length
    # The rows name notes to remove, so their statuses and versions have no meaning.
    is_removal: bool = False

    @property
    def codec(self) -> str:
        """The text encoding. UTF-8 may have a byte-order mark."""
        is_default = self.encoding is None or codecs.lookup(self.encoding).name == "utf-8"
        return _DEFAULT_ENCODING if is_default else str(self.encoding)

    def __post_init__(self) -> None:
        if self.separator is not None and (len(self.separator) != 1 or self.separator in '" \r\n'):
            raise ConfigurationError(
                "--separator must be one character other than a quote, space or line break, "
                f"got {self.separator!r}"
            )
        try:
            "text".encode(self.codec)
        except LookupError:
            raise ConfigurationError(f"--encoding {self.encoding!r} is unknown") from None
        for alias in self.server_aliases:
            if "//" in alias or not all(map(str.strip, alias.split("="))):
                raise ConfigurationError(
                    "--server-alias must be hosts, as in proxy.example=fhir.example:8443, or base "
                    f"paths, as in fhir.example/r4=fhir.example/r5, got {alias!r}"
                )

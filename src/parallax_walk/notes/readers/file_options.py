"""Remembers the options with which each source's files are read."""

import dataclasses
from collections.abc import Iterable

import msgspec

from parallax_walk.notes.contract import Contract, FileOptions, Quoting, SourceFormat
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.rows import SourceFileError
from parallax_walk.notes.readers.sources import OTHER_SOURCE_REMEDY


def add_stored_options(
    options: ReadOptions, suffix: str, contracts: Iterable[Contract]
) -> ReadOptions:
    """Complete `options` by those on which the `contracts` that know `suffix` agree."""
    stored = {item.file_options[suffix] for item in contracts if suffix in item.file_options}
    values = msgspec.structs.asdict(stored.pop()) if len(stored) == 1 else {}
    omitted = {name: value for name, value in values.items() if getattr(options, name) is None}
    return dataclasses.replace(options, **omitted) if any(omitted.values()) else options


def check_quoting(options: ReadOptions, suffix: str, stored: Contract) -> None:
    """Other quoting changes the texts without an error, and a retraction then matches no note."""
    if options.replaces_answers or options.is_removal or stored.is_draft:
        return
    is_unquoted = options.quoting == Quoting.NONE
    if (file_options := stored.file_options.get(suffix)) is None:
        has_unquoted = any(item.quoting == Quoting.NONE for item in stored.file_options.values())
        if has_unquoted and options.quoting is None:
            raise SourceFileError(
                f"source {stored.name!r} has --quoting none for files with another suffix; pass "
                "--quoting none or --quoting standard once"
            )
    elif is_unquoted != (file_options.quoting == Quoting.NONE) and not stored.has_role("note_id"):
        raise SourceFileError(
            f"source {stored.name!r} was read with another --quoting, and its texts identify its "
            "notes; to change it, pass --replace-answers and --snapshot once with a full export. "
            + OTHER_SOURCE_REMEDY
        )


def extract_file_options(options: ReadOptions, source_format: SourceFormat | None) -> FileOptions:
    values = (options.separator, options.quoting, options.header_line, options.encoding)
    return FileOptions(source_format, *values)

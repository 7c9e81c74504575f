"""The access log's format: JSON lines, in a bounded series of files for each category."""

import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Literal, get_args

import msgspec

from parallax_walk.serving.durable_files import sync_directory

# Each category has its own share of the size limit, so a flood of one displaces no other.
Category = Literal["query", "download", "operator", "refusal"]
CATEGORIES: tuple[Category, ...] = get_args(Category)
FILES_PER_CATEGORY = 16


class AccessRecord(msgspec.Struct, omit_defaults=True):
    """One request. No field takes text from it. A later line with the same `id` replaces it."""

    time: datetime
    id: str
    address: str
    route: str
    identity: str | None = None
    # None while the request runs, and so for good if the node crashed during it.
    status: int | None = None
    error: str | None = None
    step: int | None = None
    weights_hash: str | None = None
    prompt_tokens: int | None = None
    completion_tokens: int | None = None
    sent_bytes: int | None = None
    manifest_serial: int | None = None


def list_files(directory: Path, category: Category) -> list[Path]:
    return sorted(directory.glob(f"{category}-{'[0-9]' * 9}.jsonl"))


def append_lines(directory: Path, category: Category, lines: bytes, max_total_bytes: int) -> None:
    """Append and fsync. Files are found anew each time, so other programs may move them."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    paths = list_files(directory, category)
    max_file_bytes = max_total_bytes // (len(CATEGORIES) * FILES_PER_CATEGORY)
    size = paths[-1].stat().st_size if paths else 0
    if not paths or (size and size + len(lines) > max_file_bytes):
        number = int(paths[-1].stem[-9:]) + 1 if paths else 1
        paths.append(directory / f"{category}-{number:09d}.jsonl")
        size = 0
        for path in paths[:-FILES_PER_CATEGORY]:
            path.unlink(missing_ok=True)
    try:
        with paths[-1].open("a+b") as file:
            # A crash can leave a partial line.
            is_torn = size and os.pread(file.fileno(), 1, size - 1) != b"\n"
            file.write(b"\n" + lines if is_torn else lines)
            file.flush()
            os.fsync(file.fileno())
    except OSError:
        # The caller writes the same lines again.
        with suppress(OSError):
            os.truncate(paths[-1], size)
        raise
    if not size:
        sync_directory(directory)
        sync_directory(directory.parent)


def read_records(
    directory: Path, category: Category, report_damage: Callable[[str], None]
) -> Iterator[AccessRecord]:
    """Yield the last state of each request in the order of completion, and then the unfinished."""
    decoder = msgspec.json.Decoder(AccessRecord)
    unfinished: dict[str, AccessRecord] = {}
    for path in list_files(directory, category):
        with suppress(FileNotFoundError), path.open("rb") as file:
            for line_number, line in enumerate(file, 1):
                try:
                    record = decoder.decode(line)
                except (msgspec.DecodeError, UnicodeDecodeError):
                    report_damage(f"line {line_number} of {path} is damaged or incomplete")
                    continue
                unfinished[record.id] = record
                if record.status is not None:
                    yield unfinished.pop(record.id)
    yield from unfinished.values()

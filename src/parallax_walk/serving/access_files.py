"""The access log's format: JSON lines, in a bounded series of files for each category."""

import os
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Literal, get_args

import msgspec

from parallax_walk.serving.durable_files import sync_directory

# Each category has its own share of the size limit, so a flood of one displaces no other.
Category = Literal["query", "download", "operator", "refusal"]
CATEGORIES: tuple[Category, ...] = get_args(Category)
FILES_PER_CATEGORY = 16
# A merge during a read, or an interrupted one, repeats lines of this many of the oldest files.
MERGED_FILE_COUNT = 3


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
    # Above 1 if it also stands for later requests of its kind, during a failure of the disk.
    count: int = 1
    # Whether an earlier line with this `id` has another status.
    is_correction: bool = False


_RECORD_DECODER = msgspec.json.Decoder(AccessRecord)


def list_files(directory: Path, category: Category) -> list[Path]:
    return sorted(directory.glob(f"{category}-{'[0-9]' * 9}.jsonl"))


def check_directory(directory: Path) -> None:
    """Raise OSError unless a file in `directory` takes a write."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
        file.write(b"\n")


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
        for path, next_path in pairwise(paths[: 1 - FILES_PER_CATEGORY]):
            # A full disk needs the deletion to recover.
            with suppress(OSError):
                _merge_files(path, next_path, max_file_bytes)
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


def _merge_files(older: Path, newer: Path, max_bytes: int) -> None:
    """Replace `newer` with each identity's newest lines of both, up to equal shares of the size.

    One identity's flood of requests therefore never removes all records of another.
    """
    sizes: Counter[str | None] = Counter()
    for identity, line in _read_owned_lines(older, newer):
        sizes[identity] += len(line)
    excess_sizes = {}
    for index, (identity, size) in enumerate(reversed(sizes.most_common())):
        kept_size = min(size, max_bytes // (len(sizes) - index))
        excess_sizes[identity], max_bytes = size - kept_size, max_bytes - kept_size
    temporary_path = newer.with_name(".merged")
    try:
        with temporary_path.open("wb") as file:
            for identity, line in _read_owned_lines(older, newer):
                if excess_sizes.get(identity, 0) > 0:
                    excess_sizes[identity] -= len(line)
                else:
                    file.write(line)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(newer)
        sync_directory(newer.parent)
    finally:
        temporary_path.unlink(missing_ok=True)


def _read_owned_lines(*paths: Path) -> Iterator[tuple[str | None, bytes]]:
    for path in paths:
        with path.open("rb") as file:
            for line in file:
                record = _decode_record(line)
                yield record.identity if record else None, line.rstrip(b"\n") + b"\n"


def read_records(
    directory: Path, category: Category, report_damage: Callable[[str], None]
) -> Iterator[AccessRecord]:
    """Yield the last state of each request in the order of completion, and then the unfinished."""
    unfinished: dict[str, AccessRecord] = {}
    oldest_paths, finished_ids = set(list_files(directory, category)[:MERGED_FILE_COUNT]), set()
    corrected_ids = {
        record.id
        for _, line in _read_lines(directory, category)
        if b'"is_correction"' in line and (record := _decode_record(line))
    }
    for location, line in _read_lines(directory, category):
        if (record := _decode_record(line)) is None:
            report_damage("line {} of {} is damaged or incomplete".format(*location))
        elif record.id in finished_ids:
            continue
        elif record.is_correction or record.id not in corrected_ids:
            unfinished[record.id] = record
            if record.status is not None:
                if location[1] in oldest_paths:
                    finished_ids.add(record.id)
                yield unfinished.pop(record.id)
    yield from unfinished.values()


def _read_lines(directory: Path, category: Category) -> Iterator[tuple[tuple[int, Path], bytes]]:
    """Yield each line with its number and its file."""
    for path in list_files(directory, category):
        with suppress(FileNotFoundError), path.open("rb") as file:
            for line_number, line in enumerate(file, 1):
                yield (line_number, path), line


def _decode_record(line: bytes) -> AccessRecord | None:
    try:
        return _RECORD_DECODER.decode(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None

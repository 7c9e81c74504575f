"""Parses the output of `strace -f -ttt -T -y -xx`."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_UNFINISHED = " <unfinished ...>"
_CALL = re.compile(r"(\w+)\((.*)\) += (\d+).* <([\d.]+)>")
# A string, the path of a descriptor, or a number or list of flags.
_ARGUMENT = re.compile(r'"([^"]*)"|\w+<([^>]*)>(?:\(deleted\))?|([\w|]+)')


class SystemCall(NamedTuple):
    name: str
    # Strings are bytes. A descriptor is its path, and any other argument its text.
    arguments: list[bytes | str]
    result: int
    started_at: float
    ended_at: float

    @property
    def is_sync(self) -> bool:
        return self.name in ("fsync", "fdatasync")

    @property
    def changes_names(self) -> bool:
        return self.name.startswith(("openat", "rename", "unlink"))

    def list_paths(self) -> list[str]:
        if self.changes_names:
            return [item.decode() for item in self.arguments if isinstance(item, bytes)]
        return [self.arguments[0]]


def _decode_bytes(text: str) -> bytes:
    return bytes.fromhex(text.replace("\\x", ""))


def _parse_argument(match: re.Match[str]) -> bytes | str:
    data, path, text = match.groups()
    if data is not None:
        return _decode_bytes(data)
    return text or _decode_bytes(path).decode()


def read_system_calls(trace_file: Path) -> Iterator[SystemCall]:
    """Yield the calls that succeeded, in the order in which they ended."""
    unfinished: dict[str, tuple[str, str]] = {}
    with trace_file.open() as lines:
        for line in lines:
            # The last line of a killed strace can be incomplete.
            if not line.endswith("\n"):
                return
            thread_id, started_at, text = line.rstrip().split(maxsplit=2)
            if text.endswith(_UNFINISHED):
                unfinished[thread_id] = started_at, text.removesuffix(_UNFINISHED)
                continue
            if text.startswith("<... "):
                started_at, prefix = unfinished.pop(thread_id)
                text = prefix + text.partition(" resumed>")[2]
            if match := _CALL.fullmatch(text):
                name, arguments, result, duration_s = match.groups()
                values = list(map(_parse_argument, _ARGUMENT.finditer(arguments)))
                start = float(started_at)
                yield SystemCall(name, values, int(result), start, start + float(duration_s))

"""Replays system calls on a model of a directory, in which only fsynced data survives."""

import os
import sqlite3
import struct
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from benchmarks.faults.fsyncs.trace import SystemCall

DATABASE_NAMES = "state.db", "state.db-wal"
SEGMENT_PREFIX = struct.Struct("<I16s")


@dataclass
class File:
    data: bytearray = field(default_factory=bytearray)
    synced_data: bytes = b""


class Disk:
    """A file's data needs an fsync of the file, and its name an fsync of its directory.

    `initial_copy` has the files at the start of the process, which count as synced.
    """

    def __init__(self, directory: Path, initial_copy: Path | None = None) -> None:
        self._directory, self._weights_directory = str(directory), str(directory / "weights")
        self._files: dict[str, File] = {}
        for path in filter(Path.is_file, initial_copy.rglob("*") if initial_copy else ()):
            data = path.read_bytes()
            name = str(directory / path.relative_to(initial_copy))
            self._files[name] = File(bytearray(data), data)
        self._synced_files = dict(self._files)

    def apply_call(self, call: SystemCall) -> str | None:
        """Return "database" or "weights" if `call` can have changed what survives of them."""
        arguments, paths = call.arguments, call.list_paths()
        if call.changes_names:
            if paths[0].startswith(self._directory + "/"):
                self._change_names(call, paths)
            return None
        path = paths[0]
        if call.is_sync:
            return self._sync_path(path)
        if (file := self._files.get(path)) is None:
            return None
        if call.name == "ftruncate":
            size = int(arguments[1])
            file.data = file.data[:size].ljust(size, b"\0")
        else:
            # The node calls `write` only to fill new files.
            offset = int(arguments[3]) if call.name == "pwrite64" else len(file.data)
            file.data.extend(bytes(max(0, offset - len(file.data))))
            file.data[offset : offset + call.result] = arguments[1][: call.result]
        return None

    @contextmanager
    def copy_synced_files(self, names: Iterable[str]) -> Iterator[Path]:
        """Yield a temporary directory with what a power loss would leave of the files `names`."""
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            for name in names:
                if file := self._synced_files.get(f"{self._directory}/{name}"):
                    Path(directory, name).write_bytes(file.synced_data)
            yield Path(directory)

    def read_values(self) -> dict[str, bytes]:
        """Return the values that SQLite would recover after a power loss."""
        with self.copy_synced_files(DATABASE_NAMES) as directory:
            uri = f"file:{directory}/{DATABASE_NAMES[0]}?mode=ro"
            with closing(sqlite3.connect(uri, uri=True)) as database:
                return dict(database.execute("SELECT key, value FROM state"))

    def list_blobs(self) -> list[str]:
        """Return the names of the weights and diffs that a power loss would leave complete."""
        names = []
        for path, file in self._synced_files.items():
            directory, name = os.path.split(path)
            if directory != self._weights_directory or file.synced_data != file.data:
                continue
            if name.endswith(".segment"):
                size, _ = SEGMENT_PREFIX.unpack_from(file.data)
                names += msgspec.msgpack.decode(file.data[SEGMENT_PREFIX.size :][:size])
            else:
                names.append(name)
        return names

    def _change_names(self, call: SystemCall, paths: list[str]) -> None:
        if call.name.startswith("unlink"):
            self._files.pop(paths[0], None)
        elif call.name.startswith("rename"):
            self._files[paths[1]] = self._files.pop(paths[0], File())
        elif "O_CREAT" in (flags := call.arguments[2]):
            file = self._files.setdefault(paths[0], File())
            if "O_TRUNC" in flags:
                file.data.clear()

    def _sync_path(self, path: str) -> str | None:
        if path in (self._directory, self._weights_directory):
            self._synced_files = {
                name: file
                for files, is_inside in ((self._synced_files, False), (self._files, True))
                for name, file in files.items()
                if (os.path.dirname(name) == path) == is_inside
            }
            return "weights" if path == self._weights_directory else "database"
        if (file := self._files.get(path)) is not None:
            file.synced_data = bytes(file.data)
        return "database" if os.path.basename(path) in DATABASE_NAMES else None

"""The directory of weight files. Blobs that are written together share one file, a segment.

A segment is written once, like any other file, so a backup tool never sees it change. It starts
with a checksummed index of its blobs, and is deleted with the last of them.
"""

import logging
import os
import struct
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from parallax_walk.errors import CorruptDataError, StorageError
from parallax_walk.storage.store import MissingBlobError

logger = logging.getLogger(__name__)

SEGMENT_SUFFIX = ".segment"
# The size of the index, and its checksum.
_PREFIX = struct.Struct("<I16s")
_MAX_INDEX_SIZE = 1 << 20
_INDEX_DECODER = msgspec.msgpack.Decoder(dict[str, int])


class BlobDirectory:
    """Methods other than `read_blob` raise OSError. `descriptor` is that of the directory."""

    def __init__(self, path: Path, descriptor: int) -> None:
        # A string, because pathlib would intern every new name, which grows the heap.
        self._path = str(path)
        self._descriptor = descriptor
        # By segment, the offset and size of each blob that has not been deleted.
        self._segments: dict[str, dict[str, tuple[int, int]]] = {}
        self._segment_names: dict[str, str] = {}
        # The segments without a readable index, oldest first. Their content is unknown.
        self._unlisted_segments: list[str] = []
        for name in self._list_files():
            if not name.endswith(SEGMENT_SUFFIX):
                self._drop_from_segment(name)
                continue
            try:
                index = self._read_index(name)
            except (OSError, CorruptDataError) as error:
                fields = {"cause": f"cannot read {self._get_path(name)}: {error}"}
                logger.warning("weights_unreadable", extra={"fields": fields})
                self._unlisted_segments.append(name)
            else:
                self._add_segment(name, index)

    def write_blobs(self, blobs: Mapping[str, bytes]) -> None:
        if len(blobs) == 1:
            ((name, data),) = blobs.items()
            self._write_file(name, [data])
            self._drop_from_segment(name)
            return
        index = msgspec.msgpack.encode({name: len(data) for name, data in blobs.items()})
        checksum = blake3(index).digest(16)
        name = checksum.hex() + SEGMENT_SUFFIX
        self._write_file(name, [_PREFIX.pack(len(index), checksum), index, *blobs.values()])
        self._add_segment(name, index)
        self._unlisted_segments = [item for item in self._unlisted_segments if item != name]

    def read_blob(self, name: str) -> bytes:
        segment_name = self._segment_names.get(name)
        offset, size = self._segments[segment_name][name] if segment_name else (0, -1)
        path = self._get_path(segment_name or name)
        try:
            with open(path, "rb") as file:
                file.seek(offset)
                return file.read(size)
        except OSError as error:
            # Every file seems to be missing while its volume is detached.
            is_missing = isinstance(error, FileNotFoundError) and os.path.isdir(self._path)
            error_type = MissingBlobError if is_missing else StorageError
            raise error_type(f"cannot read {path}: {error.strerror}") from error

    def delete_blobs(self, names: Sequence[str]) -> None:
        errors = []
        for name in names:
            try:
                self._drop_from_segment(name)
                self._delete_file(name)
            except OSError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def list_blobs(self) -> list[str]:
        names = (
            name
            for file_name in self._list_files()
            for name in self._segments.get(file_name, [file_name])
            if not name.endswith(SEGMENT_SUFFIX)
        )
        return list(dict.fromkeys(names))

    def count_unlisted_segments(self) -> int:
        return len(self._unlisted_segments)

    def reread_segments(self, deletes_damaged: bool) -> list[str]:
        """Return the blobs of the unlisted segments that can be read now, unless already listed."""
        known_names, names = set(self.list_blobs()), list[str]()
        for segment_name in list(self._unlisted_segments):
            with suppress(OSError):
                try:
                    index = self._read_index(segment_name)
                except FileNotFoundError:
                    # Every file seems to be missing while its volume is detached.
                    os.stat(self._path)
                except CorruptDataError:
                    if not deletes_damaged:
                        continue
                    self._delete_file(segment_name)
                else:
                    names += self._add_segment(segment_name, index, {*known_names, *names})
                self._unlisted_segments.remove(segment_name)
        return names

    def _list_files(self) -> list[str]:
        names = sorted(os.listdir(self._path))
        return sorted(names, key=lambda name: os.lstat(self._get_path(name)).st_mtime_ns)

    def _get_path(self, name: str) -> str:
        return os.path.join(self._path, name)

    def _write_file(self, name: str, parts: Sequence[bytes]) -> None:
        # The next write reuses a file that a failed one could not delete.
        partial_path = self._get_path("write.partial")
        descriptor = os.open(partial_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            with open(descriptor, "wb") as file:
                file.writelines(parts)
                file.flush()
                os.fsync(descriptor)
            os.replace(partial_path, self._get_path(name))
        except OSError:
            os.unlink(partial_path)
            raise
        os.fsync(self._descriptor)

    def _delete_file(self, name: str) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self._get_path(name))

    def _read_index(self, segment_name: str) -> bytes:
        with open(self._get_path(segment_name), "rb") as file:
            size, checksum = _PREFIX.unpack(file.read(_PREFIX.size).ljust(_PREFIX.size, b"\0"))
            index = file.read(min(size, _MAX_INDEX_SIZE))
        if blake3(index).digest(16) != checksum:
            raise CorruptDataError("the index does not match its checksum")
        return index

    def _add_segment(
        self, segment_name: str, index: bytes, skipped_names: Set[str] = frozenset()
    ) -> list[str]:
        """Return the blobs that are now read from the segment. Without any, it is deleted."""
        sizes, offset = _INDEX_DECODER.decode(index), _PREFIX.size + len(index)
        if sizes.keys() <= skipped_names:
            self._delete_file(segment_name)
            return []
        extents = self._segments.setdefault(segment_name, {})
        for name, size in sizes.items():
            if name not in skipped_names:
                if self._segment_names.get(name) != segment_name:
                    self._drop_from_segment(name)
                self._segment_names[name], extents[name] = segment_name, (offset, size)
            offset += size
        return list(extents)

    def _drop_from_segment(self, name: str) -> None:
        if (segment_name := self._segment_names.get(name)) is None:
            return
        if len(self._segments[segment_name]) == 1:
            self._delete_file(segment_name)
            del self._segments[segment_name]
        else:
            del self._segments[segment_name][name]
        del self._segment_names[name]

"""Durable writes of keys, certificates and manifests."""

import contextlib
import os
import tempfile
from pathlib import Path

from parallax_walk.errors import ConfigurationError


def write_file(
    path: Path,
    data: bytes,
    *,
    mode: int = 0o644,
    overwrite: bool = True,
    owner_path: Path | None = None,
) -> None:
    """Write `path` atomically and fsync it. Without `overwrite`, an existing file is an error.

    Root gives the file the owner of `owner_path`, if the file system allows that.
    """
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fchmod(descriptor, mode)
            if owner_path is not None and os.geteuid() == 0:
                owner = owner_path.stat()
                with contextlib.suppress(OSError):
                    os.fchown(descriptor, owner.st_uid, owner.st_gid)
            os.fsync(descriptor)
        (os.replace if overwrite else os.link)(temporary_path, path)
    except FileExistsError:
        raise ConfigurationError(f"{path} exists and is never replaced") from None
    finally:
        Path(temporary_path).unlink(missing_ok=True)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)

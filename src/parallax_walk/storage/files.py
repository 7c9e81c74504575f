"""Durable writes of keys, certificates and manifests."""

import os
import tempfile
from pathlib import Path

from parallax_walk.errors import ConfigurationError


def write_file(path: Path, data: bytes, *, mode: int = 0o644, overwrite: bool = True) -> None:
    """Write `path` atomically and fsync it. Without `overwrite`, an existing file is an error."""
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fchmod(descriptor, mode)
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

"""Recognizes the placeholder that a clone without Git LFS has for each large file."""

from pathlib import Path

from parallax_walk.errors import ConfigurationError

_POINTER_PREFIX = b"version https://git-lfs.github.com/spec/"


def check_not_lfs_pointer(path: Path) -> None:
    with path.open("rb") as file:
        if file.read(len(_POINTER_PREFIX)) == _POINTER_PREFIX:
            raise ConfigurationError(
                f"{path} is a Git LFS pointer, not the file's contents; run `git lfs pull` in "
                "its repository, or download the file again"
            )

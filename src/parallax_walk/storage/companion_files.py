"""Names the files beside a privacy budget file, which no other budget file may share.

They replace its extension, so the names of `budget.a` and `budget.b` would be equal. The first of
those that a node uses keeps these names, and the other appends to its whole name.
"""

import contextlib
import os
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.files import write_file

# This file has the name of the budget file whose companions have the short names.
_OWNER_SUFFIX = ".owner"


def claim_companion_names(budget_path: Path) -> None:
    """Call it before a node uses any companion. The first write reports an unusable directory."""
    with contextlib.suppress(OSError, ConfigurationError):
        if not (path := budget_path.with_suffix(_OWNER_SUFFIX)).exists():
            write_file(path, os.fsencode(budget_path.name), overwrite=False)


def get_companion_path(budget_path: Path, suffix: str) -> Path:
    own_path = budget_path.with_name(f"{budget_path.name}.own{suffix}")
    with contextlib.suppress(OSError):
        # A second budget file keeps these names after it has been renamed with its companions.
        if own_path.exists():
            return own_path
        owner = budget_path.with_suffix(_OWNER_SUFFIX).read_bytes()
        # The files may have been renamed together, which keeps only their extensions.
        if Path(os.fsdecode(owner)).suffix != budget_path.suffix:
            return own_path
    return budget_path.with_suffix(suffix)


def has_colliding_name(budget_path: Path, other_path: Path) -> bool:
    """Return whether these are two budget files whose short companion names are equal."""
    return budget_path.stem == other_path.stem and budget_path.name != other_path.name

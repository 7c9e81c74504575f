"""Names the site of a state directory, whose copy of the privacy budget no other site may merge."""

from contextlib import suppress
from pathlib import Path

from parallax_walk.storage.files import write_file

OWNER_FILE_NAME = "site-id"


def record_state_owner(state_directory: Path, site_id: str) -> None:
    """The store reports a directory that cannot be written."""
    if not read_state_owner(state_directory):
        with suppress(OSError):
            write_file(state_directory / OWNER_FILE_NAME, f"{site_id}\n".encode(), mode=0o600)


def read_state_owner(state_directory: Path) -> str:
    with suppress(OSError):
        return (state_directory / OWNER_FILE_NAME).read_text(errors="replace").strip("\0\n")
    return ""

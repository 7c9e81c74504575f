"""Names the site of a state directory, whose copy of the privacy budget no other site may merge."""

from contextlib import suppress
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.files import write_file

OWNER_FILE_NAME = "site-id"


def check_state_owner(state_directory: Path, site_id: str) -> None:
    """Raise ConfigurationError if a node of another site has run on `state_directory`."""
    if (owner := _read_owner(state_directory)) not in ("", site_id):
        raise ConfigurationError(
            f"state directory {state_directory} belongs to site {owner!r}, not {site_id!r}; move "
            "it away, and start with an empty one or with this site's own backup"
        )


def record_state_owner(state_directory: Path, site_id: str) -> None:
    """The store reports a directory that cannot be written."""
    if not _read_owner(state_directory):
        with suppress(OSError):
            write_file(state_directory / OWNER_FILE_NAME, f"{site_id}\n".encode(), mode=0o600)


def _read_owner(state_directory: Path) -> str:
    with suppress(OSError):
        return (state_directory / OWNER_FILE_NAME).read_text(errors="replace").strip("\0\n")
    return ""

"""The directories in which commands keep state for the current user, and for all users."""

import os
from pathlib import Path


def get_default_state_directory() -> Path:
    state_home = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state"
    return Path(state_home, "parallax-walk")


def get_shared_state_directory() -> Path:
    """/var/tmp is the only directory that every user can write and that survives a reboot."""
    return Path(os.environ.get("PARALLAX_SHARED_STATE_DIRECTORY") or "/var/tmp/parallax-walk")

"""The directory in which commands keep state for the current user."""

import os
from pathlib import Path


def get_default_state_directory() -> Path:
    state_home = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state"
    return Path(state_home, "parallax-walk")

"""The file beside the budget that tells `doctor` of a visit that the site's speed limited."""

import contextlib
from pathlib import Path

import msgspec

from parallax_walk.storage.companion_files import get_companion_path
from parallax_walk.training.contribution import Contribution

_SLOW_VISIT_SUFFIX = ".slow-visit.json"


def store_slow_contribution(budget_path: Path, contribution: Contribution) -> None:
    """Keep a private visit that was limited by speed for `doctor`, until one is not."""
    path = get_companion_path(budget_path, _SLOW_VISIT_SUFFIX)
    # The file is only a diagnosis, so a full disk must not fail the visit here.
    with contextlib.suppress(OSError):
        if contribution.is_limited_by_speed:
            path.write_bytes(msgspec.json.encode(contribution))
        else:
            path.unlink(missing_ok=True)


def load_slow_contribution(budget_path: Path) -> Contribution | None:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        text = get_companion_path(budget_path, _SLOW_VISIT_SUFFIX).read_bytes()
        return msgspec.json.decode(text, type=Contribution)
    return None

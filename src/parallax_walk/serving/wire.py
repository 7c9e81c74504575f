"""The names and JSON types that the server and the client share."""

import hashlib
from typing import Any

import msgspec

from parallax_walk.protocol.records import Record
from parallax_walk.status import VersionStatus

DEFAULT_TIMEOUT_S = 120.0
DEFAULT_URL = "http://127.0.0.1:8400"
MODEL_NAME = "parallax"
MIN_STEP_HEADER = "X-Parallax-Min-Step"
STEP_HEADER = "X-Parallax-Step"
GENESIS_HEADER = "X-Parallax-Genesis"
MAX_LEDGER_PAGE_SIZE = 200
# The files of an export that depend on the exporting site.
CARD_FILE_NAME, PROVENANCE_FILE_NAME = "README.md", "provenance.json"


class LedgerItem(msgspec.Struct, frozen=True):
    """The main fields of a committed record by name, and the record in its wire layout."""

    slot: int
    kind: str
    epoch: int
    step: int
    author: str
    hash: str
    parent_hash: str
    weights_hash: str
    record: Record
    # The record's fields by name, for programs that cannot decode `record`.
    fields: dict[str, Any] = {}


class VersionsBody(msgspec.Struct):
    """The response of `GET /v1/versions`. Release 0.6.0 sends only the first two fields."""

    data: list[VersionStatus]
    withdrawn_steps: list[int] = []
    withdrawn_hashes: list[str] = []
    # Published versions that the site keeps, and has yet to fetch from a neighbor.
    pending_steps: list[int] = []

    def get_reached_step(self, min_step: int) -> int:
        """Return the newest listed step. A withdrawn one counts only up to `min_step`."""
        steps = [min(step, min_step) for step in self.withdrawn_steps]
        return max([*steps, *(version.step for version in self.data)], default=0)


def format_model_name(step: int) -> str:
    """Return the model name that pins the version at `step`."""
    return f"{MODEL_NAME}@{step}"


def format_adapter_name(step: int) -> str:
    """Return the name of the exported directory. Names sort in step order."""
    return f"{MODEL_NAME}-step-{step:09d}"


def hash_api_key(api_key: str) -> str:
    return hashlib.sha256(api_key.encode(errors="surrogateescape")).hexdigest()

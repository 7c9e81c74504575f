"""The names and JSON types that the server and the client share."""

import hashlib
from typing import Any

import msgspec

from parallax_walk.protocol.records import Record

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


def format_model_name(step: int) -> str:
    """Return the model name that pins the version at `step`."""
    return f"{MODEL_NAME}@{step}"


def format_adapter_name(step: int) -> str:
    """Return the name of the exported directory. Names sort in step order."""
    return f"{MODEL_NAME}-step-{step:09d}"


def hash_api_key(api_key: str) -> str:
    return hashlib.sha256(api_key.encode(errors="surrogateescape")).hexdigest()

"""Everything that a run records besides the nodes' logs. Times are Unix seconds on one host."""

from pathlib import Path

import msgspec

MARKER = "MRN-QX7Z-4471-PLANTED"
MAX_REPORTED_VIOLATION_COUNT = 5


class Read(msgspec.Struct):
    """`step` is None if the request failed. `content` is the text, or a digest of an export."""

    client: str
    started_at: float
    site: str | None = None
    request: str = ""
    min_step: int | None = None
    pinned_step: int | None = None
    finished_at: float = 0.0
    step: int | None = None
    weights_hash: str | None = None
    content: str | None = None
    status: int | None = None
    error: str = ""
    # The same site process, with undamaged files, had already answered with `min_step`.
    must_succeed: bool = False


class Fault(msgspec.Struct):
    """`sites` may have lost their turn. The slots bracket the episode, recovery included."""

    kind: str
    started_at: float
    first_slot: int
    sites: list[str] = []
    detail: str = ""
    last_slot: int | None = None


class History(msgspec.Struct):
    reads: list[Read] = []
    faults: list[Fault] = []
    # Record hashes by slot, from ledgers that a fault was about to destroy.
    destroyed_ledgers: list[dict[int, bytes]] = []
    rollback_hashes: list[bytes] = []
    recovery_durations_s: list[float] = []
    metrics_pages: list[str] = []
    resident_mb: list[float] = []
    descriptor_counts: list[int] = []
    # Set once the walk is paused and every member has all of its ledger.
    final_slot: int | None = None
    violations: dict[str, list[str]] = {}

    def add_violation(self, promise: str, message: str) -> None:
        messages = self.violations.setdefault(promise, [])
        if len(messages) < MAX_REPORTED_VIOLATION_COUNT:
            messages.append(message)

    def check_condition(self, condition: object, promise: str, message: str) -> None:
        if not condition:
            self.add_violation(promise, message)

    def write_json(self, path: Path) -> None:
        path.write_bytes(msgspec.json.encode(self))

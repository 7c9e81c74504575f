"""Everything that a run records besides the nodes' logs. Times are Unix seconds on one host."""

import math
from pathlib import Path

import msgspec

from parallax_walk.protocol.records import LedgerRow
from parallax_walk.training.contribution import BudgetStatus

MARKER = "MRN-QX7Z-4471-PLANTED"
MAX_REPORTED_VIOLATION_COUNT = 5
COMMITTEE_SIZE, QUORUM_SIZE = 7, 4
# Up to this many acceptors may lose their state at one time without `parallax recover`.
MAX_LOST_ACCEPTOR_COUNT = 3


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
    # The start of the recovery that dropped this version, after it had warned of a loss.
    abandoned_at: float | None = None


class Fault(msgspec.Struct):
    """`sites` may have lost their turn."""

    kind: str
    started_at: float
    sites: list[str] = []
    detail: str = ""
    ended_at: float = math.inf
    # When every site had trained and answered again. The faults of one episode share it.
    episode_ended_at: float = math.inf
    # The smaller side of a partition. The other sites keep their bound on the wait.
    isolated_sites: list[str] | None = None

    def list_absent_sites(self) -> list[str]:
        return self.sites if self.isolated_sites is None else self.isolated_sites


class StatusSample(msgspec.Struct):
    """The fields of `GET /admin/status` that the checks need."""

    sampled_at: float
    site_id: str
    step: int
    commit_age_s: float
    storage_error: str | None
    trainer_error: str | None
    pause_reason: str | None
    required_sites: list[str]
    pause_cause: str | None = None
    is_trainer_ready: bool = False
    member_count: int = 0
    reachable_count: int = 0
    privacy_budget: BudgetStatus | None = None


class Recovery(msgspec.Struct):
    """A run of `parallax recover`, with its report."""

    started_at: float
    # The sites that the command could not reach.
    absent_sites: list[str]
    generation: int
    may_have_lost_saved_updates: bool
    # By answering site, the weights that were intact on its disk since it last lost its state.
    surviving_hashes: dict[str, set[str]] = {}


class History(msgspec.Struct):
    reads: list[Read] = []
    faults: list[Fault] = []
    # The rows of the ledgers that a fault was about to destroy.
    destroyed_rows: set[LedgerRow] = set()
    # The site and the time of each wipe, restore or damage of a state directory.
    state_losses: list[tuple[str, float]] = []
    statuses: list[StatusSample] = []
    recoveries: list[Recovery] = []
    # The cause of each pause in which the operator started the sites that the status named.
    followed_pause_causes: list[str] = []
    # The site and the time of each restore of a privacy budget file.
    budget_restores: list[tuple[str, float]] = []
    declaration_count: int = 0
    # When the harness started a node, or finished a recovery or the declaration of a budget.
    repair_times: list[float] = []
    failover_durations_s: list[float] = []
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

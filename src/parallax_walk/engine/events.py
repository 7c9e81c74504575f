"""What a site reports as it runs. An event's tag and fields are those of its log line."""

import re
from typing import Any, ClassVar, Literal

import msgspec

Severity = Literal["info", "warning", "error"]


def _convert_to_snake_case(class_name: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", class_name).lower()


class Event(msgspec.Struct, frozen=True, tag=_convert_to_snake_case):
    severity: ClassVar[Severity] = "info"

    @property
    def name(self) -> str:
        return str(self.__struct_config__.tag)

    def get_fields(self) -> dict[str, Any]:
        return msgspec.structs.asdict(self)


class WarningEvent(Event, frozen=True):
    """A failure that the site recovers from by itself."""

    severity: ClassVar[Severity] = "warning"


class AlarmEvent(Event, frozen=True):
    """A condition that lasts until an operator acts."""

    severity: ClassVar[Severity] = "error"


# The process


class NodeStarted(Event, frozen=True):
    slot: int


class NodeStopped(Event, frozen=True):
    is_drained: bool


class CaughtUp(Event, frozen=True):
    slot: int


class ManifestInstalled(Event, frozen=True):
    serial: int


class ProtocolLevelActivated(Event, frozen=True):
    protocol_level: int


class RunStarted(Event, frozen=True):
    # None if this site has yet to receive the manifest that orders it.
    run: int | None
    step: int


class ManifestConflictDetected(AlarmEvent, frozen=True):
    cause: str


class MessageRejected(WarningEvent, frozen=True):
    neighbor: int
    cause: str


class StorageFailed(WarningEvent, frozen=True):
    cause: str


class PrivacySpendingRestored(WarningEvent, frozen=True):
    """The site's reservation showed a cost that its budget files lacked."""


class PrivacyBudgetFailed(WarningEvent, frozen=True):
    error: str


class LedgerUnreadable(WarningEvent, frozen=True):
    cause: str


# The token


class WalkStarted(Event, frozen=True):
    pass


class VisitStarted(Event, frozen=True):
    slot: int
    epoch: int
    receiver: str
    wait_s: float


class EarlyVisitStarted(Event, frozen=True):
    step: int
    max_age: int


class EarlyVisitResumed(Event, frozen=True):
    step: int


class EarlyVisitDropped(Event, frozen=True):
    step: int
    cause: str


class VisitFailed(WarningEvent, frozen=True):
    slot: int
    cause: str


class TokenDropped(Event, frozen=True):
    slot: int
    cause: str


class Proposed(Event, frozen=True):
    slot: int
    kind: str
    epoch: int
    step: int
    receiver: str | None
    hops: int
    loss: float | None
    diff_size: int


class Saved(Event, frozen=True):
    """The acknowledgment of P2: the update is witnessed, and on its receiver's disk."""

    slot: int
    author: str
    epoch: int
    step: int
    weights_hash: str
    hops: int
    train_s: float
    step_count: int
    planned_step_count: int
    loss: float | None
    round: int


# Elections and rejoining


class ElectionStarted(Event, frozen=True):
    slot: int
    ballot: int


class RegenerationStarted(Event, frozen=True):
    slot: int
    ballot: int


class Regenerated(Event, frozen=True):
    epoch: int
    slot: int


class ResumptionStarted(Event, frozen=True):
    """A small committee closes its term with the new processes of rebooted acceptors."""

    slot: int


class ReplacementStarted(Event, frozen=True):
    """This site asks the members to fence a committee that has lost its quorum."""

    slot: int
    ballot: int


class CommitteeReplaced(Event, frozen=True):
    slot: int
    step: int
    answer_count: int
    acceptors: list[str]


class BackupRequested(Event, frozen=True):
    """Saves wait until `destination` has stored complete weights, since `step` lacks a backup."""

    destination: str
    step: int


class RebuildStarted(WarningEvent, frozen=True):
    """No reachable disk has the newest weights, but the sites have the diffs that lead there."""

    diff_count: int


class WeightsRebuilt(Event, frozen=True):
    diff_count: int


class RestoreDetected(WarningEvent, frozen=True):
    slot: int
    cause: str


class ForkDetected(AlarmEvent, frozen=True):
    cause: str


class Rejoined(Event, frozen=True):
    slot: int
    source: str


# Weights


class CheckpointSent(Event, frozen=True):
    """An acceptor has sent `site_count` sites the weights of `step`, in `size` bytes."""

    step: int
    site_count: int
    size: int
    link_count: int
    grid_multiple: int


class FetchTimedOut(WarningEvent, frozen=True):
    source: str


class DiffRejected(WarningEvent, frozen=True):
    cause: str


class WeightsRejected(WarningEvent, frozen=True):
    cause: str


class WeightsUnreadable(WarningEvent, frozen=True):
    cause: str


# Versions


class VersionStaged(Event, frozen=True):
    step: int


class VersionStored(Event, frozen=True):
    step: int


class VersionRestored(Event, frozen=True):
    """A retained version that was missing or corrupt is on this site's disk again."""

    step: int


class VersionEvaluated(Event, frozen=True):
    step: int
    duration_s: float


class EvaluationFailed(WarningEvent, frozen=True):
    step: int
    cause: str


class VersionHeld(WarningEvent, frozen=True):
    step: int
    cause: str


class WalkPausedByDamage(AlarmEvent, frozen=True):
    cause: str


class VersionPublished(Event, frozen=True):
    step: int

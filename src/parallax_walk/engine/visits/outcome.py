"""How a turn ends."""

from dataclasses import dataclass

from parallax_walk.config.manifest import Rollback
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.errors import MachineFaultError, ParallaxError
from parallax_walk.protocol.records import Kind, Record, Visit

OVERDUE_MESSAGE = "the visit gave no result by walk.visit_deadline_s"


@dataclass(slots=True)
class Outcome:
    """What the child record will say."""

    kind: Kind
    update: ChildWeights | None = None
    visit: Visit | None = None
    rollback: Rollback | None = None
    # The turnaround of an update, or as much of it as has elapsed. See walk/slowdowns.py.
    turnaround_s: float | None = None


def is_overdue(context: Context, started_at: float, margin_s: float) -> bool:
    return context.get_time() - started_at > context.manifest.walk.visit_deadline_s + margin_s


def report_update(
    context: Context, visit: Visit, child: ChildWeights, turnaround_s: float
) -> Outcome:
    context.visit_backoff.record_success()
    return Outcome(Kind.UPDATE, child, visit, turnaround_s=turnaround_s)


def report_failure(
    context: Context, parent: Record, error: ParallaxError, elapsed_s: float | None = None
) -> Outcome:
    context.log_event(events.VisitFailed(slot=parent.slot + 1, cause=str(error)))
    if isinstance(error, MachineFaultError):
        context.visit_backoff.record_fault(str(error))
    return Outcome(Kind.SKIP, turnaround_s=elapsed_s or None)

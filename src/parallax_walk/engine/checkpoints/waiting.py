"""The requests that an acceptor holds, and when their prefetches and checkpoints fall due."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import fmean
from typing import NamedTuple

from parallax_walk.engine.checkpoints.cohorts import plan_prefetch_lead
from parallax_walk.engine.checkpoints.logged_weights import Checkpoint
from parallax_walk.engine.checkpoints.messages import CheckpointRequest
from parallax_walk.engine.context import Context
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record


@dataclass(slots=True)
class WaitingRequest:
    request: CheckpointRequest
    expires_at: float
    # The head of the log when the request fell due.
    due_at: Record | None = None
    # A held request is answered only together with another.
    is_held: bool = True
    # A request gets at most one prefetch. `prefetch_at` is like `due_at`, until that is built.
    may_prefetch: bool = False
    prefetch_at: Record | None = None
    prefetch: Checkpoint | None = None


class _Member(NamedTuple):
    site: int
    item: WaitingRequest
    # The turns from the head to the record whose weights would suit the site.
    remaining: int


def mark_due_requests(
    context: Context, waiting: Mapping[int, WaitingRequest], schedule: Schedule, head: Record
) -> None:
    """Set `due_at` or `prefetch_at` to `head`, the newest record that a checkpoint may have."""
    tail = schedule.record
    cohorts: dict[tuple[int, int], list[_Member]] = defaultdict(list)
    for site, item in waiting.items():
        timing, distance = item.request.timing, schedule.get_distance(site)
        if item.due_at and not is_ancestor(item.due_at, tail):
            item.due_at = None
        if item.prefetch_at and not is_ancestor(item.prefetch_at, tail):
            item.prefetch_at = None
        if item.due_at or distance is None or tail.slot < item.request.known_slot:
            continue
        distance += tail.slot - head.slot
        remaining = distance - timing.checkpoint_distance
        # A site that should have started does not wait for the rest of its cohort.
        if distance <= (timing.tail_distance or 0):
            remaining = min(remaining, -timing.cohort_size)
        cohorts[timing.cohort, timing.cohort_size].append(_Member(site, item, remaining))
    for (_, size), members in cohorts.items():
        if due := _find_due_members(members, size, 0):
            for member in due:
                member.item.due_at, member.item.prefetch_at = head, None
        elif members := [member for member in members if member.item.may_prefetch]:
            lead = plan_prefetch_lead(context, schedule, [member.site for member in members], size)
            # A later prefetch would only delay the checkpoint.
            if lead and fmean([member.remaining for member in members]) > lead / 2:
                for member in _find_due_members(members, size, lead):
                    member.item.prefetch_at, member.item.may_prefetch = head, False


def _find_due_members(members: list[_Member], size: int, lead: float) -> list[_Member]:
    """A cohort is due within `lead` turns when its sites are on average, or one is far beyond."""
    members = [member for member in members if member.remaining < lead + size]
    counts = [member.remaining for member in members]
    is_admitted = not all(member.item.is_held for member in members)
    return members if is_admitted and (fmean(counts) <= lead or min(counts) <= lead - size) else []

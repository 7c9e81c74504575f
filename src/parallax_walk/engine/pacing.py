"""Applies the pace of the privacy budget to the token. See journal/budget-pacing.md."""

from functools import lru_cache

import numpy as np
import numpy.typing as npt

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Entry, Kind, Record
from parallax_walk.training.privacy.pacing import SECONDS_PER_DAY, Pace, PaceCause, plan_pace
from parallax_walk.walk.state import WalkState, add_visit, decode_walk_state

# A waiting holder commits a record at this interval, so every stall check works unchanged.
KEEPALIVE_INTERVAL_S = 60.0
_FULL_SPEED = Pace()


def get_pace(context: Context, entry: Entry) -> Pace:
    """Return the pace for the updates after `entry`."""
    privacy, view = context.manifest.training.privacy, context.topology.get_view()
    if not privacy.enabled or privacy.paced_days is None or not view.trainable:
        return _FULL_SPEED
    # No depth exceeds the number of members.
    is_early = entry.record.update_count + len(view.members) < privacy.full_speed_steps
    if is_early and len(view.trainable) >= view.majority_size:
        return _FULL_SPEED
    return _plan_pace(privacy, entry, view.members, view.trainable)


def count_visit(context: Context, walk: WalkState, update_count: int, step_count: int) -> WalkState:
    """The data positions count the visits until one has several steps, or another run starts."""
    privacy = context.manifest.training.privacy
    is_paced = privacy.enabled and privacy.paced_days is not None
    is_needed = is_paced and (step_count > 1 or privacy.run_id)
    return add_visit(walk, context.site, update_count) if is_needed or walk.visit_counts else walk


class Pacer:
    """Times the holder's wait on the walk's own clock. A restart can only lengthen it."""

    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        # The oldest record with the committed step that this process has seen.
        self._step_record = replica.anchor
        replica.add_commit_listener(self._record_commits)

    def compute_wait_s(self, chain: Chain, held_s: float) -> float:
        """Return how much longer the holder waits, after `held_s` with the token of `chain`."""
        context, tail = self._context, chain.tail
        manifest, pace = context.manifest, get_pace(context, chain.entries[-1])
        # A visit that started before the pace was known is paid for, and could expire in the wait.
        is_long = pace.interval_s > max(manifest.walk.visit_deadline_s, 2 * pace.visit_s)
        if not pace.interval_s or (context.has_early_visit and is_long):
            return 0.0
        records = (self._step_record, *(entry.record for entry in chain.entries))
        updated_ms = min(record.walk_time_ms for record in records if record.step == tail.step)
        depth = manifest.training.get_lookahead_depth(tail.update_count)
        return pace.get_wait_s(held_s + (tail.walk_time_ms - updated_ms) / 1000, depth)

    def _record_commits(self, records: list[Record]) -> None:
        for record in records:
            if record.step != self._step_record.step:
                self._step_record = record


def is_keepalive_due(parent: Record, held_s: float) -> bool:
    """A skip as the newest of several records without an update would be reported as a pause."""
    return held_s >= KEEPALIVE_INTERVAL_S or parent.kind is Kind.SKIP


def describe_pace(pace: Pace) -> str | None:
    """Return None at full speed."""
    if not pace.interval_s:
        return None
    rate = f"paced at one update every {pace.interval_s:,.1f} s"
    remedy = "training.privacy.paced_days changes or lifts this"
    if pace.cause is PaceCause.LEAD:
        return (
            f"{rate}, because at most half of the sites are ready to train, and they are ahead "
            f"of the others; full speed resumes when more are ready, and {remedy}"
        )
    day_count = pace.remaining_update_count * pace.interval_s / SECONDS_PER_DAY
    return f"{rate}, so that the privacy budget lasts {day_count:.1f} more days; {remedy}"


@lru_cache(maxsize=2)
def _plan_pace(
    privacy: PrivacySettings, entry: Entry, members: frozenset[int], ready_sites: frozenset[int]
) -> Pace:
    sites = sorted(members | ready_sites)
    walk = decode_walk_state(entry.walk_state)

    def select_counts(data: bytes) -> npt.NDArray[np.float64]:
        counts = np.frombuffer(data, "<u8")
        return np.pad(counts, (0, max(0, sites[-1] + 1 - len(counts))))[sites].astype(float)

    positions = select_counts(walk.data_positions)
    counts = select_counts(walk.visit_counts) if walk.visit_counts else positions
    is_ready, record = [site in ready_sites for site in sites], entry.record
    pace = plan_pace(privacy, record.update_count, counts, is_ready, positions > 0)
    return pace._replace(visit_s=record.typical_visit_ms / 1000)

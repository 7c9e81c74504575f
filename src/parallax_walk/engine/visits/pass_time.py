"""How long a holder without a result keeps the token under lookahead. See docs/walk.md."""

import math

from parallax_walk.engine.visits.schedule import MIN_HOLDING_DEPTH, Schedule
from parallax_walk.protocol.records import Kind
from parallax_walk.walk.slowdowns import (
    LEVEL_TOLERANCE,
    MAX_PROTECTED_SLOWDOWN,
    get_slowdown,
    has_too_many_passes,
)
from parallax_walk.walk.state import WalkState

# An overdue visit may delay the token by this share of a round, within the range of turnarounds.
# After a pass, the update is a round older, which matters most where a round is many turnarounds.
GRACE_ROUND_SHARE, MIN_GRACE_RATIO, MAX_GRACE_RATIO = 0.04, 0.2, 1.5
MIN_GRACE_S = 0.05
# A slower site sets the token's pace only if a round is long enough for it to start in time. It is
# then ready when a typical site would be.
MAX_PACING_SLOWDOWN = 1.7
# A site up to MAX_PROTECTED_SLOWDOWN has an update in each group of this many turns.
MAX_TURNS_PER_UPDATE = 4
# The last sites of a tour start last, and would pass in most rounds. Waiting results therefore end
# no visit before it has had a turnaround, or the ratio if the site has passed within that many
# updates. See journal/ready-sites-first.md.
REPEATED_PASS_TURNAROUND_RATIO, PASS_MEMORY_UPDATE_COUNT = 1.6, 8


def can_start_in_time(schedule: Schedule, site: int) -> bool:
    is_fast = get_slowdown(schedule.walk, site) <= max(MAX_PACING_SLOWDOWN, schedule.round_ratio)
    return is_fast and not schedule.has_slow_links(site)


def count_waiting_results(schedule: Schedule, walk: WalkState) -> int:
    """Return how many results wait for the holder, apart from those that missed a turn."""
    if not schedule.has_ready_notices:
        return 0
    return (walk.ready_sites & ~walk.passed_sites & ~(1 << walk.route[0])).bit_count()


def has_backlog(schedule: Schedule, walk: WalkState) -> bool:
    """Return whether as many results wait as the walk finishes in a grace time."""
    min_count = _get_grace_ratio(schedule) * (schedule.depth + 1)
    return (
        schedule.depth >= MIN_HOLDING_DEPTH and count_waiting_results(schedule, walk) >= min_count
    )


def get_unblocking_time(
    schedule: Schedule, walk: WalkState, received_at: float, blocking_since: float
) -> float:
    """Return when the holder passes for the results that have waited since `blocking_since`.

    Its visit then goes on counting for the depth, so such a pass starts no further one.
    """
    if 2 * schedule.overdue_count >= schedule.depth:
        return math.inf
    if has_backlog(schedule, walk):
        return received_at
    # Before the first update, the first result shows what is typical.
    typical_s = schedule.turnaround_s or blocking_since - received_at
    return blocking_since + max(MIN_GRACE_S, _get_grace_ratio(schedule) * typical_s)


def get_protection_end(
    schedule: Schedule, site: int, origin_at: float, updates_since_pass: float
) -> float:
    """Return until when waiting results cause no pass of `site`, whose visit has started."""
    if not (schedule.may_await_results(site) and can_start_in_time(schedule, site)):
        return -math.inf
    is_repeated = updates_since_pass < PASS_MEMORY_UPDATE_COUNT
    ratio = REPEATED_PASS_TURNAROUND_RATIO if is_repeated else 1.0
    return origin_at + ratio * schedule.turnaround_s


def _get_grace_ratio(schedule: Schedule) -> float:
    return min(max(MIN_GRACE_RATIO, GRACE_ROUND_SHARE * schedule.round_ratio), MAX_GRACE_RATIO)


def get_pass_time(
    schedule: Schedule,
    site: int,
    received_at: float,
    origin_at: float,
    is_started: bool,
    pass_count: int,
    has_short_notice: bool,
    unblocking_at: float,
) -> float:
    """Return the local time at which `site` passes. The typical turnaround must be known.

    `origin_at` is the start of the turnaround, and `pass_count` counts the site's passes since
    its last update. The token waits until a typical site would be ready, and for a grace time.
    """
    typical_s, slowdown = schedule.turnaround_s, get_slowdown(schedule.walk, site)
    grace_s = max(MIN_GRACE_S, _get_grace_ratio(schedule) * typical_s)
    is_pacing = can_start_in_time(schedule, site)
    if has_short_notice:
        # The later sites have started earlier, so their results would wait for a whole turnaround.
        pass_at = received_at
    elif is_started:
        limit, expected_at = received_at + is_pacing * typical_s + grace_s, origin_at
        expected_at += slowdown * typical_s
        pass_at = min(expected_at + grace_s, limit) if expected_at <= limit else received_at
    else:
        download_s = max(0.0, typical_s - schedule.record.typical_visit_ms / 1000)
        pass_at = received_at + is_pacing * (download_s + grace_s)
    if schedule.may_await_results(site) and not has_short_notice:
        # While no result waits, a pass would only bring the token to another site without one.
        pass_at = max(pass_at, received_at + typical_s)
    max_slowdown = MAX_PROTECTED_SLOWDOWN * LEVEL_TOLERANCE
    max_s = max_slowdown * typical_s + grace_s
    if is_pacing and has_too_many_passes(schedule.walk, schedule.depth):
        pass_at = received_at + max_s
    pass_at = min(max(pass_at, get_earliest_pass_time(schedule, received_at)), unblocking_at)
    if pass_count >= MAX_TURNS_PER_UPDATE - 1 and slowdown <= max_slowdown:
        pass_at = max(pass_at, origin_at + max_s)
    return pass_at


def get_earliest_pass_time(schedule: Schedule, received_at: float) -> float:
    """Without this, a consortium in which no site is ready would fill the ledger with passes."""
    return received_at + schedule.interval_s * (schedule.record.kind is Kind.PASS)

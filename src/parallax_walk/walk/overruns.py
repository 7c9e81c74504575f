"""Lowering the depth while most visits overrun their deadline, as when sites share their CPUs.

See journal/bugs/shared-cores-lost-every-visit.md.
"""

from typing import Annotated

import msgspec
from msgspec.structs import replace

_Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 20)]

# Visits are counted in windows of the depth plus 1, and of at least this many.
MIN_WINDOW_SIZE = 6
# The depth is halved if this share of a window overruns, which no few hung trainers can cause.
# After that has happened, the second share is enough.
FIRST_OVERRUN_SHARE, FURTHER_OVERRUN_SHARE = 0.5, 0.25
MAX_HALVING_COUNT = 10
# A visit is long if it takes over this share of the deadline, and so might not fit at twice the
# depth. One halving is undone after a window in which at most the second share were long.
LONG_VISIT_SHARE, MAX_LONG_SHARE = 0.3, 0.25
# Visits may be long by design, so it is also undone after this many windows.
MAX_WINDOW_COUNT = 16


class Overruns(msgspec.Struct, frozen=True, array_like=True):
    halving_count: _Count = 0
    # The windows since the depth changed, and the counts of the current one.
    window_count: _Count = 0
    visit_count: _Count = 0
    long_count: _Count = 0
    overrun_count: _Count = 0


def limit_depth(overruns: Overruns | None, depth: int) -> int:
    if overruns is None or not depth:
        return depth
    return max(1, ((depth + 1) >> overruns.halving_count) - 1)


def record_visit(
    overruns: Overruns | None, has_overrun: bool, depth: int, visit_share: float
) -> Overruns | None:
    """`depth` is the limited one, and `visit_share` this visit's share of the deadline."""
    if not depth or (overruns is None and not has_overrun):
        return None
    old = overruns or Overruns()
    new = replace(
        old,
        visit_count=old.visit_count + 1,
        long_count=old.long_count + (has_overrun or visit_share > LONG_VISIT_SHARE),
        overrun_count=old.overrun_count + has_overrun,
    )
    # The first window after a halving has the visits that started before it.
    is_stale = bool(new.halving_count) and not new.window_count
    if new.visit_count < max(MIN_WINDOW_SIZE, (depth + 1) * (2 if is_stale else 1)):
        return new
    min_share = FURTHER_OVERRUN_SHARE if new.halving_count else FIRST_OVERRUN_SHARE
    if not is_stale and depth > 1 and new.overrun_count >= min_share * new.visit_count:
        return Overruns(min(new.halving_count + 1, MAX_HALVING_COUNT))
    has_room = not is_stale and new.long_count <= MAX_LONG_SHARE * new.visit_count
    if has_room or not new.halving_count or new.window_count >= MAX_WINDOW_COUNT:
        return Overruns(new.halving_count - 1, 1) if new.halving_count > 1 else None
    return Overruns(new.halving_count, new.window_count + 1)

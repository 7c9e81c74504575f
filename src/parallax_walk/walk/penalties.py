"""Limits the share of the walk's time that one site can waste. docs/walk.md has the bounds.

A site that delays the token runs up a debt, which the walk's time pays off. The records carry the
debts, so every site knows who is off the route, and no site has to diagnose itself.
"""

from collections.abc import Callable
from dataclasses import replace

from parallax_walk.protocol.records import Holder
from parallax_walk.walk.state import MAX_PENALTY_COUNT, Penalty, WalkState

# A delay is paid off after this many times its duration, which leaves the walk 97% of its rate.
DEBT_FACTOR = 32
MAX_EXCLUSION_MS = 600_000
# A site without a debt stays on the route after a delay of up to the first time. After a longer
# one, it is off the route for the second.
FREE_DELAY_MS, FIRST_EXCLUSION_MS = 5_000, 60_000
# A delay that another site, or an outage, may have caused is charged as at most this.
MAX_UNCERTAIN_DELAY_MS = 4_000


def charge_delay(
    state: WalkState,
    holder: Holder,
    delay_ms: int,
    now_ms: int,
    has_failed: bool = False,
    is_unstable: bool = False,
) -> WalkState:
    """Return `state` after the process `holder` has delayed the token, at the walk's `now_ms`.

    A visit that `has_failed` has cost its site a turn, and its trainer is replaced.
    A site that `is_unstable` has stalled before, so no delay of it is a first one.
    """
    debts = {item.holder: item for item in state.penalties if item.paid_at_ms > now_ms}
    previous = debts.pop(holder, None)
    debt_ms = DEBT_FACTOR * delay_ms + (previous.paid_at_ms - now_ms if previous else 0)
    debt_ms = min(debt_ms, MAX_EXCLUSION_MS)
    if previous is not None or is_unstable:
        # The site returns with a debt, so its next delay excludes it at once, and for longer.
        excluded_until_ms, paid_at_ms = now_ms + debt_ms, now_ms + 2 * debt_ms
    else:
        is_free = has_failed or delay_ms <= FREE_DELAY_MS
        excluded_until_ms = 0 if is_free else now_ms + FIRST_EXCLUSION_MS
        paid_at_ms = now_ms + debt_ms
    penalties = [*debts.values(), Penalty(holder, paid_at_ms, excluded_until_ms)]
    penalties.sort(key=lambda item: item.paid_at_ms)
    return replace(state, penalties=tuple(penalties[-MAX_PENALTY_COUNT:]))


def remove_paid_penalties(state: WalkState, now_ms: int) -> WalkState:
    if not state.penalties or state.penalties[0].paid_at_ms > now_ms:
        return state
    return replace(
        state, penalties=tuple(item for item in state.penalties if item.paid_at_ms > now_ms)
    )


def find_exclusions(
    state: WalkState, trainable: frozenset[int], is_running: Callable[[Holder], bool], now_ms: int
) -> dict[int, int]:
    """Return the remaining milliseconds of each trainable site that is off the route.

    A restart ends an exclusion. If half of the sites or more would be excluded, the cause is a
    general one. Each exclusion then lasts only as long as its delays, and some site always stays.
    """
    penalties = [
        item
        for item in state.penalties
        if item.excluded_until_ms > now_ms
        and item.holder.site in trainable
        and is_running(item.holder)
    ]
    if 2 * len(penalties) < len(trainable):
        return {holder.site: until_ms - now_ms for holder, _, until_ms in penalties}
    exclusions = {}
    for holder, paid_at_ms, until_ms in penalties:
        debt_ms = paid_at_ms - until_ms
        if (remaining_ms := until_ms - debt_ms + debt_ms // DEBT_FACTOR - now_ms) > 0:
            exclusions[holder.site] = remaining_ms
    return exclusions if len(exclusions) < len(trainable) else {}

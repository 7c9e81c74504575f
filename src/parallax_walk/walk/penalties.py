"""Limits the share of the walk's time that one site can waste. docs/walk.md has the bounds.

A site that delays the token runs up a debt, which the walk's time pays off. The records carry the
debts, so every site knows who is off the route, and no site has to diagnose itself.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace

from parallax_walk.protocol.records import Holder
from parallax_walk.walk.state import MAX_PENALTY_COUNT, Evidence, Exclusion, Penalty, WalkState

# A delay is paid off after this many times its duration, which leaves the walk 97% of its rate.
DEBT_FACTOR = 32
MAX_EXCLUSION_MS = 600_000
# A site without a debt stays on the route after a delay of up to the first time. After a longer
# one, it is off the route for the second.
FREE_DELAY_MS, FIRST_EXCLUSION_MS = 5_000, 60_000
# Stalls within the successful visits of a stable site exclude it once this much of them is unpaid.
MAX_UNPAID_STALL_MS = 4_000
# A delay that another site, or an outage, may have caused is charged as at most this.
MAX_UNCERTAIN_DELAY_MS = 4_000
# Charges for consecutive turns of a site are at most this many rounds apart.
MAX_REPETITION_ROUND_COUNT = 2


def charge_delay(
    state: WalkState,
    holder: Holder,
    delay_ms: int,
    now_ms: int,
    has_failed: bool = False,
    is_unstable: bool = False,
    is_uncertain: bool = False,
) -> WalkState:
    """Return `state` after the process `holder` has delayed the token, at the walk's `now_ms`.

    A visit that `has_failed` has cost its site a turn, and its trainer is replaced.
    A site that `is_unstable` has stalled before, so no delay of it is a first one.
    A delay `is_uncertain` unless it arose in the site's own visit. Call `end_exclusions` next.
    """
    debts = {item.holder: item for item in state.penalties if item.paid_at_ms > now_ms}
    previous = debts.pop(holder, None)
    debt_ms = DEBT_FACTOR * delay_ms + (previous.paid_at_ms - now_ms if previous else 0)
    debt_ms = min(debt_ms, MAX_EXCLUSION_MS)
    is_short = not (has_failed or is_uncertain) and debt_ms <= DEBT_FACTOR * MAX_UNPAID_STALL_MS
    if is_unstable or (previous is not None and (previous.excluded_until_ms or not is_short)):
        # The site returns with a debt, so its next delay excludes it at once, and for longer.
        excluded_until_ms, paid_at_ms = now_ms + debt_ms, now_ms + 2 * debt_ms
    else:
        is_free = has_failed or delay_ms <= FREE_DELAY_MS
        excluded_until_ms = 0 if is_free else now_ms + FIRST_EXCLUSION_MS
        paid_at_ms = now_ms + debt_ms
    penalties = [*debts.values(), Penalty(holder, paid_at_ms, excluded_until_ms)]
    penalties.sort(key=lambda item: item.paid_at_ms)
    known = next((item for item in state.exclusions if item.site == holder.site), None)
    is_excluded = previous is not None and previous.excluded_until_ms > now_ms
    if not is_uncertain or (is_excluded and (known is None or known.evidence is Evidence.VISIT)):
        evidence = Evidence.VISIT
    elif previous and _is_only_recent_charge(state, holder.site):
        evidence = Evidence.REPETITION
    else:
        evidence = Evidence.FAULT
    first_slot = known.first_slot if known and is_excluded else 0
    exclusion = Exclusion(holder.site, evidence, state.round, first_slot)
    return _set_penalties(state, penalties[-MAX_PENALTY_COUNT:], [*state.exclusions, exclusion])


def _is_only_recent_charge(state: WalkState, site: int) -> bool:
    """Delays at several sites on the route point to a relay or a link between them and the rest."""
    return {
        item.site
        for item in state.exclusions
        if _is_recent(state, item) and (item.site == site or not item.first_slot)
    } == {site}


def record_lost_turn(state: WalkState, site: int) -> WalkState:
    """Return `state` after `site` lost its turn uncharged. Delays of others then prove less."""
    known = {item.site: item for item in state.exclusions}
    exclusion = known.get(site, Exclusion(site, Evidence.FAULT))
    exclusions = [*state.exclusions, exclusion._replace(last_round=state.round)]
    return _set_penalties(state, state.penalties, exclusions)


def end_exclusions(
    state: WalkState, slot: int, now_ms: int, max_slot_count: int, has_fault: Callable[[int], bool]
) -> WalkState:
    """Return `state` for the record in `slot`, without the exclusions that end early. Debts stay.

    Each ends after `max_slot_count` records. One that a fault of the site explains, according to
    `has_fault`, ends with that fault.
    """
    if not (state.penalties or state.exclusions):
        return state
    exclusions, penalties = {item.site: item for item in state.exclusions}, []
    for penalty in state.penalties:
        site = penalty.holder.site
        if penalty.excluded_until_ms > now_ms:
            # Release 0.6.0 charges a site without listing it.
            _, evidence, _, first_slot = exclusions.get(site, Exclusion(site))
            is_faulty, first_slot = has_fault(site), first_slot or slot
            if is_faulty and evidence is Evidence.REPETITION:
                evidence = Evidence.FAULT
            is_due = slot - first_slot >= max_slot_count
            if is_due or (evidence is Evidence.FAULT and not is_faulty):
                penalty, first_slot = penalty._replace(excluded_until_ms=0), 0
            exclusions[site] = Exclusion(site, evidence, state.round, first_slot)
        penalties.append(penalty)
    return _set_penalties(state, penalties, exclusions.values())


def remove_paid_penalties(state: WalkState, now_ms: int) -> WalkState:
    if not state.penalties or state.penalties[0].paid_at_ms > now_ms:
        return state
    penalties = [item for item in state.penalties if item.paid_at_ms > now_ms]
    return _set_penalties(state, penalties, state.exclusions)


def _set_penalties(
    state: WalkState, penalties: Sequence[Penalty], exclusions: Iterable[Exclusion]
) -> WalkState:
    """Keep the last of `exclusions` for each site with a penalty or a recently lost turn."""
    sites, former_sites = ({x.holder.site for x in items} for items in (penalties, state.penalties))
    newest = {
        item.site: item
        for item in exclusions
        if item.site in sites or (item.site not in former_sites and _is_recent(state, item))
    }
    kept = sorted(newest.values(), key=lambda item: item.site in sites)[-MAX_PENALTY_COUNT:]
    return replace(state, penalties=tuple(penalties), exclusions=tuple(kept))


def _is_recent(state: WalkState, exclusion: Exclusion) -> bool:
    return state.round - exclusion.last_round <= MAX_REPETITION_ROUND_COUNT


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

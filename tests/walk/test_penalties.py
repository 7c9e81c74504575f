from dataclasses import replace

import pytest

from parallax_walk.protocol.records import Holder
from parallax_walk.walk.penalties import (
    charge_delay,
    end_exclusions,
    find_exclusions,
    remove_paid_penalties,
)
from parallax_walk.walk.state import (
    MAX_PENALTY_COUNT,
    WalkState,
    decode_walk_state,
    encode_walk_state,
)

HOLDER, SITES = Holder(2, 77), frozenset(range(9))


def list_exclusions(state, now_ms, sites=SITES):
    return find_exclusions(state, sites, lambda holder: holder.boot_id == 77, now_ms)


def test_first_brief_delay_is_free_and_a_second_excludes_until_both_are_paid():
    state = charge_delay(WalkState(), HOLDER, 4000, 0)
    assert list_exclusions(state, 0) == {}
    state = charge_delay(state, HOLDER, 1000, 28_000)
    assert list_exclusions(state, 28_000) == {2: 132_000}
    assert list_exclusions(state, 160_000) == {}
    assert remove_paid_penalties(state, 160_000) == state
    assert remove_paid_penalties(state, 292_000) == WalkState()


@pytest.mark.parametrize("delay_ms", [1000, 4000, 30_000])
def test_site_that_delays_every_turn_takes_at_most_a_twentieth_of_a_day(delay_ms):
    state, now_ms, lost_ms = WalkState(), 0, 0
    while now_ms < 86_400_000:
        now_ms, lost_ms = now_ms + delay_ms, lost_ms + delay_ms
        state = charge_delay(state, HOLDER, delay_ms, now_ms)
        exclusion_ms = list_exclusions(state, now_ms).get(2, 0)
        assert exclusion_ms <= 600_000
        now_ms += exclusion_ms
    assert lost_ms <= 0.05 * now_ms


def test_neither_an_earlier_process_nor_half_of_the_sites_are_excluded():
    assert list_exclusions(charge_delay(WalkState(), Holder(2, 76), 9000, 0), 0) == {}
    state = charge_delay(charge_delay(WalkState(), HOLDER, 9000, 0), Holder(3, 77), 9000, 0)
    assert list_exclusions(state, 0, frozenset(range(5))).keys() == {2, 3}
    assert list_exclusions(state, 0, frozenset(range(4))) == {}


def test_general_cause_shortens_the_exclusions_and_leaves_a_site():
    state = WalkState()
    for site in (2, 3, 2, 3):
        state = charge_delay(state, Holder(site, 77), 3000, 0)
    assert list_exclusions(state, 1000, frozenset(range(4))) == {2: 5000, 3: 5000}
    assert list_exclusions(state, 6000, frozenset(range(4))) == {}
    assert list_exclusions(state, 1000, frozenset([2, 3])) == {}


def test_state_keeps_the_largest_debts():
    state = WalkState()
    for site in range(100):
        state = charge_delay(state, Holder(site, 77), 1000 + site * 37 % 100, 0)
    assert len(state.penalties) == MAX_PENALTY_COUNT
    assert min(item.holder.site * 37 % 100 for item in state.penalties) == 100 - MAX_PENALTY_COUNT
    assert decode_walk_state(encode_walk_state(state)) == state


def charge_in_rounds(charges, faulty_sites=()):
    """Apply uncertain delays, given as pairs of a round and a site."""
    state = WalkState()
    for slot, (walk_round, site) in enumerate(charges, 1):
        state = replace(state, route=(0,), route_rounds=(walk_round,))
        state = charge_delay(state, Holder(site, 77), 4000, 0, is_uncertain=True)
        state = end_exclusions(state, slot, 0, 100, faulty_sites.__contains__)
    return state


@pytest.mark.parametrize(
    ("charges", "faulty_sites", "excluded_sites"),
    [
        ([(1, 2), (2, 2)], (), {2}),
        ([(1, 2), (9, 2)], (), set()),
        ([(1, 2), (9, 2)], (2,), {2}),
        ([(1, 2), (1, 3), (2, 2), (2, 3)], (), set()),
        ([(1, 2), (1, 3), (2, 2), (2, 3)], (3,), {3}),
    ],
)
def test_uncertain_delays_need_repetition_or_a_fault(charges, faulty_sites, excluded_sites):
    state = charge_in_rounds(charges, faulty_sites)
    assert list_exclusions(state, 0).keys() == excluded_sites
    assert decode_walk_state(encode_walk_state(state)) == state


def test_exclusion_ends_with_its_fault_or_its_last_slot_and_the_debt_stays():
    state = charge_in_rounds([(1, 2), (2, 2)], (2,))
    for slot, is_faulty, is_excluded in ((101, True, True), (102, True, False), (3, False, False)):
        ended = end_exclusions(state, slot, 0, 100, lambda site, result=is_faulty: result)
        assert bool(list_exclusions(ended, 0)) == is_excluded
        assert ended.penalties[0].paid_at_ms == state.penalties[0].paid_at_ms


def test_exclusion_that_an_earlier_release_charged_ends_after_its_slots():
    state = replace(charge_delay(WalkState(), HOLDER, 9000, 0), exclusions=())
    for slot, is_excluded in ((7, True), (106, True), (107, False)):
        state = end_exclusions(state, slot, 0, 100, lambda site: False)
        assert bool(list_exclusions(state, 0)) == is_excluded

import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from parallax_walk.errors import CorruptDataError
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.state import (
    WalkState,
    add_steps,
    add_visit,
    decode_walk_state,
    encode_walk_state,
    get_data_position,
)
from tests.walk.views import create_view

SITES = st.integers(0, 2500)


def test_empty_bytes_are_the_initial_state():
    assert decode_walk_state(b"") == WalkState()
    assert encode_walk_state(WalkState()) == b""
    assert get_data_position(WalkState(), 599) == 0


@settings(derandomize=True, deadline=None)
@given(
    st.lists(SITES, max_size=16),
    st.sets(SITES),
    st.lists(st.tuples(SITES, st.integers(0, 2**40))),
)
def test_encoding_round_trips(route, planned, additions):
    rounds = tuple(7 + index // 3 for index in range(len(route)))
    state = WalkState(tuple(route), rounds, sum(1 << site for site in planned), 3)
    for site, step_count in additions:
        state = add_steps(add_visit(state, site, 0), site, step_count)
    decoded = decode_walk_state(encode_walk_state(state))
    assert decoded == state
    for site, _ in additions:
        expected = sum(step_count for other, step_count in additions if other == site)
        assert get_data_position(decoded, site) == expected


def test_state_without_a_skew_estimate_opens():
    data = msgpack.encode([2, [5, 1], [0, 1], b"\x02", 3, zstandard.compress(b"")])
    assert decode_walk_state(data) == WalkState((5, 1), (2, 3), 2, 3)


def test_state_that_release_0_5_0_wrote_under_lookahead_continues():
    """It has a route of 23 sites, a late site, visit times and a mean diff size."""
    state = decode_walk_state(
        bytes.fromhex(
            "9a02dc00170c000609040700100d050a060b0e03040809071712110fdc0017000000000000010101010101"
            "0101010101010101010101c403f9ef8701c42128b52ffd20c0c50000780408080804080404080408080408"
            "0002002440850d280192929092c0c0929092c0c091920007c41128b52ffd2018450000105d4501000ac002"
            "49"
        )
    )
    positions = [4 if site in (0, 4, 6, 7, 9, 12) else 8 for site in range(24)]
    view, holders = create_view([12, 12]), []
    for _ in range(30):
        holders.append(state.route[0])
        state = advance_walk(state, view, holders[-1], "sweep", 0, b"")
        state = decode_walk_state(encode_walk_state(state))
    assert holders[:6] == [12, 0, 6, 9, 4, 7]
    assert sorted(holders[6:]) == list(range(24))
    assert [get_data_position(state, site) for site in range(24)] == positions


def test_fields_of_a_later_release_survive_a_turn():
    view, appended = create_view([6, 6]), [7, {"name": [b"value"]}]
    state = repair_walk(WalkState(), view, 0, "sweep", 0, b"", False)
    # The empty exclusions and masks are omitted only if they are the last fields.
    data = msgpack.encode([*msgpack.decode(encode_walk_state(state)), [], b"", b"", *appended])
    state = advance_walk(decode_walk_state(data), view, state.route[0], "sweep", 0, b"")
    state = repair_walk(add_steps(state, 3, 1), view, 0, "sweep", 0, b"", True)
    assert msgpack.decode(encode_walk_state(state))[-2:] == appended


def test_encoding_stays_small_at_600_sites():
    view = create_view([100] * 6)
    state = repair_walk(WalkState(), view, 0, "sweep", 1000, b"", drop_head=False)
    sizes = []
    for _ in range(1500):
        holder = state.route[0]
        state = add_steps(advance_walk(state, view, holder, "sweep", 1000, b""), holder, 4)
        sizes.append(len(encode_walk_state(state)))
    assert max(sizes) <= 250


@pytest.mark.parametrize(
    "data",
    [
        b"\xc1",
        encode_walk_state(add_steps(WalkState(), 3, 4))[:-1],
        msgpack.encode([1, [1, 2], [0], b"", 0, zstandard.compress(b"")]),
        msgpack.encode([1, [-1], [0], b"", 0, zstandard.compress(b"")]),
        msgpack.encode([1, [1], [0], b"", 0, b"not a frame"]),
        msgpack.encode([1, [1], [0], b"", 0, zstandard.compress(bytes(7))]),
        msgpack.encode([1, [1], [0], b"", 0, zstandard.compress(bytes(1 << 22))]),
        msgpack.encode([1, [1], [0], b"", 0, zstandard.compress(b""), [[[[0, 999]]]]]),
    ],
    ids=["type", "truncated", "rounds", "site", "frame", "alignment", "oversized", "tally"],
)
def test_malformed_encoding_is_refused(data):
    with pytest.raises(CorruptDataError, match="walk state does not decode"):
        decode_walk_state(data)

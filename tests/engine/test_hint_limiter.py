"""How many of 600 sites advertise a hint when all of them have one."""

from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from parallax_walk.engine.routing.hint_limiter import HintLimiter
from parallax_walk.overlay.topology import Advertisement
from parallax_walk.protocol.records import INITIAL_BALLOT

SITE_COUNT, TICK_S, FLOOD_TICK_COUNT = 600, 0.25, 2
OWN = Advertisement(0, 1, 1, 1, (0, INITIAL_BALLOT, 0))


def list_hint_times(site_count, duration_s):
    """Each of `site_count` sites tries to raise a hint, and clears it right afterwards."""
    topology = SimpleNamespace(static_view=SimpleNamespace(members=range(SITE_COUNT)))
    context = SimpleNamespace(topology=topology, random=Random(0), get_time=lambda: tick * TICK_S)
    limiters, ticks = [HintLimiter(context) for _ in range(site_count)], []
    for tick in range(round(duration_s / TICK_S)):
        arrived_count = ticks.count(tick - FLOOD_TICK_COUNT)
        for limiter in limiters:
            for _ in range(arrived_count):
                limiter.record_change(OWN, replace(OWN, is_unstable=True))
            if limiter.limit_fields(OWN, {"is_unstable": True}):
                ticks.append(tick)
                limiter.withdraw_hints(["is_unstable"])
    return [item * TICK_S for item in ticks]


def test_general_overload_causes_few_advertisements():
    assert 8 <= len(list_hint_times(SITE_COUNT, 60)) <= 50


def test_single_site_advertises_within_seconds():
    assert list_hint_times(1, 5)[0] <= 3.25


def test_site_stays_on_the_route_while_its_hint_waits_and_clears_hints_at_once():
    topology = SimpleNamespace(static_view=SimpleNamespace(members=range(SITE_COUNT)))
    limiter = HintLimiter(SimpleNamespace(topology=topology, random=Random(0), get_time=float))
    fields = {"is_saving": True, "is_trainable": False, "congested_neighbors": (1,)}
    own = replace(OWN, congested_neighbors=(1, 2))
    assert limiter.limit_fields(own, fields) == {"is_trainable": True, "congested_neighbors": (1,)}

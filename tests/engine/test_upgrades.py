"""Sites whose releases support different protocol levels. Links stay up, unlike on real nodes."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.engine.messages import Advertisements, decode_message, encode_message
from parallax_walk.overlay.topology import Advertisement
from parallax_walk.protocol import levels
from parallax_walk.protocol.messages import Message
from parallax_walk.status import PauseCause
from tests.simulator.scripted import ScriptedSimulation


class MixedSimulation(ScriptedSimulation):
    def __init__(self, site_count, capable_sites, **options):
        self.capable_sites = set(capable_sites)
        super().__init__(site_count, **options)

    def start_site(self, site):
        with pytest.MonkeyPatch.context() as patch:
            highest = 2 if site in self.capable_sites else 1
            patch.setattr(levels, "SUPPORTED_LEVELS", levels.LevelRange(1, highest))
            super().start_site(site)

    def install_release(self, site, is_capable=True):
        (self.capable_sites.add if is_capable else self.capable_sites.discard)(site)
        self.stop_sites([site])
        self.start_sites([site])

    def order_upgrade(self):
        self.sign_manifest(
            replace(self.manifest, serial=self.manifest.serial + 1, protocol_level=2)
        )
        self.install_newest_manifest()

    def is_activated(self):
        return self.checker.history.witnessed.protocol_level == 2


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("lookahead_depth", [0, 3])
def test_order_is_activated_without_the_lagging_acceptors(is_paused, lookahead_depth):
    simulation = MixedSimulation(12, range(12), link_offsets=(1, 2, 3))
    simulation.authority.set_lookahead_depth(lookahead_depth)
    for site in (lagging := simulation.list_acceptors()[-3:]):
        simulation.install_release(site, is_capable=False)
        simulation.wait_for_saves(5)
    resume_walk = simulation.authority.pause_walk() if is_paused else lambda: None
    simulation.loop.run_for(3)
    simulation.order_upgrade()
    assert simulation.loop.run_until(simulation.is_activated, 5)
    resume_walk()
    simulation.wait_for_saves(12, timeout_s=15)
    for parent, record in itertools.pairwise(simulation.checker.chosen):
        assert record.protocol_level == parent.protocol_level or record.closes_term
    assert set(lagging).isdisjoint(simulation.list_acceptors())
    for site in lagging:
        assert simulation.hosts[site].engine.replica.latest.chain.tail.protocol_level == 1
        assert "protocol level 2" in simulation.get_status(site).release_error


def test_outdated_holder_of_a_paused_walk_hands_the_token_on():
    simulation = MixedSimulation(12, range(9))
    for _ in range(24):
        resume_walk = simulation.authority.pause_walk()
        simulation.loop.run_for(2)
        if simulation.checker.chosen[-1].next_holder.site >= 9:
            break
        resume_walk()
        simulation.wait_for_saves(1)
    else:
        pytest.fail("the walk never paused at an outdated holder")
    simulation.order_upgrade()
    assert simulation.loop.run_until(simulation.is_activated, 5)


@pytest.mark.parametrize(
    ("site_count", "capable_sites", "last_site"),
    [
        (4, [0, 1, 2], 3),
        (7, range(5), 5),
        (12, range(8), 8),
        (12, [0, 1, 2, 3, 4, 6, 7, 8, 9, 10], 5),
    ],
    ids=["four sites", "seven sites", "twelve sites", "ring in two parts"],
)
def test_order_waits_for_enough_connected_sites(site_count, capable_sites, last_site):
    simulation = MixedSimulation(site_count, capable_sites, link_offsets=(1,))
    simulation.order_upgrade()
    simulation.wait_for_saves(3 * site_count)
    assert not simulation.is_activated()
    authors = [record.author for record in simulation.checker.chosen if record.visit]
    assert last_site in authors[-2 * site_count :]
    simulation.install_release(last_site)
    assert simulation.loop.run_until(simulation.is_activated, 15)
    simulation.wait_for_saves(3)


@pytest.mark.parametrize("seed", range(6))
def test_crashes_and_downgrades_during_the_activation_lose_nothing(seed):
    simulation = MixedSimulation(12, range(10), seed=seed)
    simulation.order_upgrade()
    engines = [simulation.hosts[site].engine for site in range(10)]

    def list_involved_sites():
        return [e.context.site for e in engines if e.replica.latest.chain.tail.protocol_level == 2]

    assert simulation.loop.run_until(lambda: len(list_involved_sites()) > seed, 5)
    sites = list_involved_sites()
    simulation.cut_power(sites)
    simulation.start_sites(sites)
    simulation.install_release(sites[-1], is_capable=False)
    assert simulation.loop.run_until(simulation.is_activated, 60)
    simulation.expect_resumption()


def test_downgraded_site_takes_no_part_and_serves_its_versions():
    simulation, results = MixedSimulation(8, range(8)), []
    simulation.order_upgrade()
    simulation.wait_for_saves(15)
    simulation.install_release(site := simulation.list_acceptors()[0], is_capable=False)
    simulation.wait_for_saves(15)
    assert simulation.get_pause(site).cause is PauseCause.OUTDATED_RELEASE
    engine = simulation.hosts[site].engine
    assert not engine.replica.is_active
    for min_step in (1, None):
        engine.reads.resolve_version(min_step, results.append)
    simulation.loop.run_for(10)
    assert results[0].step >= 1 and "install a later release" in str(results[1])


def test_extensions_are_relayed_and_an_appended_field_is_not_outbid():
    class LaterAdvertisement(Advertisement, frozen=True, array_like=True):
        added_field: int = 5

    simulation = ScriptedSimulation(8, link_offsets=(1, 2))
    link_state = simulation.hosts[0].engine._link_state
    link_state._own = LaterAdvertisement(*msgspec.structs.astuple(link_state._own))
    link_state.advertise(extensions=b"later")
    simulation.loop.run_for(1)
    own, topology = link_state._own, simulation.hosts[4].engine.context.topology
    assert topology.advertisements[0].extensions == b"later"
    assert topology.digest == simulation.hosts[0].engine.context.topology.digest
    link_state._receive_advertisements(1, decode_message(encode_message(Advertisements([own]))))
    assert link_state._own is own


def test_message_of_an_unknown_type_is_counted_and_ignored():
    class LaterMessage(Message, frozen=True, tag=127):
        pass

    simulation = ScriptedSimulation(4)
    simulation.hosts[0].engine.context.network.send(1, LaterMessage())
    simulation.loop.run_for(1)
    assert simulation.get_status(1).counters["unknown_messages"] == 1
    assert simulation.event_counts["message_rejected"] == 0

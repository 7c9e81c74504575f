"""All sites are equally short of CPU time, and none has a fault."""

from functools import partial

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

DEADLINE_S = 2.0
DEPTH_BUG = expect_failure("the depth does not shrink while visits overrun their deadline")


def is_acceptor_replaced_under_equal_load(seed):
    simulation = ScriptedSimulation(
        12, seed, link_offsets=(1, 3), walk=WalkSettings(), lookahead_depth=4
    )
    simulation.loop.run_for(3)
    for site in simulation.sites:
        simulation.machines[site].cpu_delay_s = 0.01
        simulation.hosts[site].update_cpu_time()
    acceptors = set(simulation.list_acceptors())
    # A term lasts 60 s.
    return simulation.loop.run_until(lambda: set(simulation.list_acceptors()) != acceptors, 30)


@pytest.mark.parametrize("seed", [*range(5), 16])
def test_equal_load_replaces_no_acceptor(seed):
    assert not is_acceptor_replaced_under_equal_load(seed)


def share_core(simulation):
    """Divide one core among the running visits, and kill each that overruns its deadline."""
    end_times = {}

    def run_passes(site, original, *arguments):
        now = simulation.loop.now
        visit_count = 1 + sum(time > now for key, time in end_times.items() if key != site)
        visit_s = 0.4 * visit_count
        end_times[site] = now + min(visit_s, DEADLINE_S)
        simulation.machines[site].is_trainer_hung = visit_s > DEADLINE_S
        simulation.get_visit_s = lambda _: visit_s
        original(*arguments)

    for site, host in simulation.hosts.items():
        host.trainer._run_passes = partial(run_passes, site, host.trainer._run_passes)


@pytest.mark.parametrize("depth", [1, pytest.param(9, marks=DEPTH_BUG)])
def test_visits_that_share_a_core_end_before_their_deadline(depth):
    simulation = ScriptedSimulation(
        12,
        lookahead_depth=depth,
        walk=WalkSettings(visit_deadline_s=DEADLINE_S),
        privacy=PrivacySettings(enabled=False),
    )
    share_core(simulation)
    simulation.loop.run_for(20)
    start_time, step = simulation.loop.now, simulation.checker.chosen[-1].step
    simulation.loop.run_for(15)
    killed_count = sum(host.trainer_hung_until > start_time for host in simulation.hosts.values())
    check_known_bug(killed_count == 0, (killed_count, simulation.checker.chosen[-1].step - step))

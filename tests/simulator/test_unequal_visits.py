"""The mean planned age at a fixed depth, where a few sites need much longer for a visit."""

from statistics import fmean

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from tests.simulator.known_violations import check_known_bug_with_seeds, expect_failure
from tests.simulator.scripted import ScriptedSimulation

DEPTH = 10
VISIT_DURATIONS_S = [2] * 18 + [4] * 3 + [8] * 2 + [15]
SITE_COUNT = len(VISIT_DURATIONS_S)


def measure_mean_planned_age(seed):
    """Return the mean over six rounds, after six rounds in which the slowdowns settle."""
    scenario = create_scenario(SITE_COUNT, train_ms=1000)
    pairs = zip(scenario.sites, VISIT_DURATIONS_S, strict=True)
    sites = tuple(replace(site, slowdown=duration_s) for site, duration_s in pairs)
    walk = WalkSettings(publish_interval_s=1000.0)
    schedule = Schedule(seed + ScriptedSimulation.seed_offset, replace(scenario, sites=sites), walk)
    simulation = Simulation(replace(schedule, lookahead_depth=DEPTH, parameter_count=1000))
    simulation.start()
    chosen = simulation.checker.chosen
    assert simulation.loop.run_until(lambda: chosen and chosen[-1].step >= 12 * SITE_COUNT, 600)
    updates = [record for record in chosen if record.visit and record.step > 6 * SITE_COUNT]
    assert len({record.author for record in updates}) == SITE_COUNT
    return fmean(record.visit.ancestor.max_age for record in updates)


@expect_failure("very unequal visits raise the mean planned age more than one above the depth")
def test_mean_planned_age_is_within_one_of_the_depth():
    def is_age_within_one(seed):
        mean_age = measure_mean_planned_age(seed)
        assert DEPTH - 1 <= mean_age <= DEPTH + 3
        return mean_age <= DEPTH + 1

    check_known_bug_with_seeds(is_age_within_one, 1, max_count=6)

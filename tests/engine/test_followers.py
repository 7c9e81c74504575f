"""How upcoming sites get weights and versions without lookahead, on a simulated clock."""

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.versions import archive
from parallax_walk.engine.weights.recipients import get_priority
from parallax_walk.overlay.router import LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.walk.state import ROUTE_LENGTH

SITE_COUNT = 40


def start_simulation(publish_interval_s):
    scenario = create_scenario(SITE_COUNT, train_ms=400)
    links = tuple(replace(link, mbit_s=100, rtt_ms=4) for link in scenario.links)
    scenario = replace(scenario, links=links)
    settings = WalkSettings(publish_interval_s=publish_interval_s)
    schedule = Schedule(0, scenario, settings, parameter_count=20_000)
    simulation = Simulation(schedule)
    simulation.start()
    return simulation


def test_followers_are_more_urgent_than_the_ledger_and_versions():
    priorities = [get_priority(distance) for distance in range(ROUTE_LENGTH)]
    assert min(priorities) >= TOKEN_PRIORITY and max(priorities) < LEDGER_PRIORITY


def test_staggered_version_reaches_every_site_before_it_is_published(monkeypatch):
    monkeypatch.setattr(archive, "MIN_STAGGERED_SITE_COUNT", 0)
    simulation, times = start_simulation(publish_interval_s=8.0), {}
    simulation.listeners.append(
        lambda now, site, event, fields: (
            fields.get("step") and times.setdefault(event, []).append(now)
        )
    )
    assert simulation.loop.run_until(lambda: "version_published" in times, 30)
    stored_times = times["version_stored"]
    assert len(stored_times) == SITE_COUNT
    assert stored_times[-1] - stored_times[0] > archive.STAGGER_S_PER_SITE * SITE_COUNT / 2

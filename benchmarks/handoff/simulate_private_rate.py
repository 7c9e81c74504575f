"""The cost of privacy reservations to a simulated walk, from step 0.

python -m benchmarks.handoff.simulate_private_rate SCENARIO.json --duration 120
"""

import argparse
import json
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.testbed.scenario import Readers, load_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

# A visit that lasts this much longer than its passes has waited for its reservation.
MIN_WAIT_S = 0.02


class PlainSchedule(Schedule, frozen=True):
    @property
    def training(self):
        return replace(super().training, privacy=PrivacySettings(enabled=False))


def measure_rate(schedule, duration_s):
    simulation, started_at, waits_s = Simulation(schedule), {}, []

    def record_event(now, site, event, fields):
        if event == "visit_started":
            started_at[site] = now
        elif event == "proposed" and fields["kind"] == "update":
            waits_s.append(now - started_at[site] - simulation.get_visit_s(site))

    simulation.listeners.append(record_event)
    simulation.start()
    simulation.loop.run_until(lambda: started_at, 120)
    simulation.loop.run_for(duration_s)
    records = simulation.checker.chosen
    return {
        "ceiling_share": sum(item.visit.train_s for item in records if item.visit) / duration_s,
        "records": Counter(item.kind.value for item in records),
        "batch_count": len({item.reservation_batch_id for item in records}),
        "waits_s": {index: round(s, 2) for index, s in enumerate(waits_s) if s > MIN_WAIT_S},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("--duration", type=float, default=120.0)
    parser.add_argument("--lookahead-depth", type=int, default=0)
    parser.add_argument("--without-privacy", action="store_true")
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario_file), readers=Readers(count=0))
    schedule_type = PlainSchedule if arguments.without_privacy else Schedule
    schedule = schedule_type(0, scenario, WalkSettings(), lookahead_depth=arguments.lookahead_depth)
    print(json.dumps(measure_rate(schedule, arguments.duration)))

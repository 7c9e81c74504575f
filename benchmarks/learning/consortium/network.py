"""The sites' links and speeds, and the time that a visit and a handoff take on them."""

import json

from benchmarks.handoff.topologies import (
    SCENARIO_DIRECTORY,
    create_path_finder,
    generate_view,
    load_scenario_view,
)

SCENARIO_NAME = "consortium-private"
# The scenario's diff, and what real nodes add to the links' time: see docs/benchmarks.md.
DIFF_BYTES = 150_000
HANDOFF_SOFTWARE_S = 0.023
# The scenario's `train_ms` stands for this many rows of full length.
VISIT_ROW_COUNT = 256
TOPOLOGIES = {
    SCENARIO_NAME: lambda: load_scenario_view(SCENARIO_NAME),
    "uneven": lambda: generate_view([240, 150, 100, 60, 30, 20], 0.0),
    "hubs": lambda: generate_view([60] * 10, 0.9),
    "small": lambda: generate_view([2] * 6, 0.0),
}


class Network:
    def __init__(self, run):
        scenario = json.loads((SCENARIO_DIRECTORY / f"{SCENARIO_NAME}.json").read_text())
        token_s = scenario["train_ms"] / 1000 / (VISIT_ROW_COUNT * run.tokens)
        self.typical_visit_ms = scenario["train_ms"]
        self.view = TOPOLOGIES[run.topology]()
        # The seconds that each site takes for one token of a step.
        self.token_times_s = [token_s * site["slowdown"] for site in scenario["sites"]]
        del self.token_times_s[len(self.view.regions) :]
        self._find_path = create_path_finder(self.view, DIFF_BYTES)

    def estimate_handoff_s(self, source, target):
        return self._find_path(source, target)[0] + HANDOFF_SOFTWARE_S

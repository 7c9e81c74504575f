"""What processes and checks can see of a `Simulation`, which creates them."""

from collections.abc import Mapping
from random import Random
from typing import Any, Protocol

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.testbed.simulator.event_loop import EventLoop
from parallax_walk.testbed.simulator.links import SimulatedLinks
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.schedule import Schedule


class World(Protocol):
    schedule: Schedule
    random: Random
    loop: EventLoop
    links: SimulatedLinks
    machines: list[Machine]
    initial_weights: Weights
    # The newest manifest, and all of them by their signed form.
    manifest: Manifest
    manifests: dict[bytes, Manifest]

    def get_visit_s(self, site: int) -> float: ...

    def record_event(self, site: int, event: str, fields: Mapping[str, Any]) -> None: ...

    def check_weights_run(
        self, site: int, weights: Weights, run_id: int, is_early: bool
    ) -> None: ...

    def record_signature(self, site: int, data: bytes) -> None: ...

    def start_site(self, site: int) -> None: ...

    def stop_site(self, site: int, is_silent: bool) -> None: ...

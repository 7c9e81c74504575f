"""Everything that the engine needs from the outside world."""

from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeVar

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import Visit
from parallax_walk.storage.store import Store

T = TypeVar("T")


class TrainedUpdate(NamedTuple):
    weights: Weights
    diff: bytes
    visit: Visit


class Host(Protocol):
    """Callbacks run one at a time, and never from inside the call that registered them."""

    store: Store
    boot_id: int

    def get_time(self) -> float:
        """Return seconds on a monotonic clock that is not compared across sites."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None: ...

    def run_io(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run `function`, which uses `store`, after all earlier I/O functions."""

    def run_compute(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run the CPU-bound `function` without delaying messages."""

    def log_event(self, event: str, **fields: object) -> None: ...

    def sign(self, data: bytes) -> bytes: ...

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool: ...

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        """Return the manifest, or raise ConfigurationError if the authority did not sign it."""

    def apply_manifest(self, manifest: Manifest) -> None:
        """Reconfigure the links for a newer manifest."""

    def create_initial_weights(self, manifest: Manifest) -> Weights: ...

    def is_trainer_ready(self) -> bool: ...

    def get_trainer_error(self) -> str | None: ...

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None: ...

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: Callable[[TrainedUpdate | ParallaxError], None],
    ) -> None:
        """Train one visit from `weights`, cancelling any visit that is still running."""

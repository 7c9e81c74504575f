"""Everything that the engine needs from the outside world.

Callbacks run one at a time, and never from inside the call that registered them. An exception
that escapes a callback is a programmer error, and ends the process.
"""

from collections.abc import Callable
from typing import Protocol, TypeVar

from parallax_walk.adapter.update import ChangedPages
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.events import Event
from parallax_walk.errors import ParallaxError
from parallax_walk.evaluation.types import EvaluationTask
from parallax_walk.protocol.versions import Measurement
from parallax_walk.storage.store import Store
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import DeltasCallback, TrainedUpdate

T = TypeVar("T")


class Clock(Protocol):
    def get_time(self) -> float:
        """Return seconds on a monotonic clock that is not compared across sites."""

    def get_unix_time(self) -> float:
        """Return the time of day, which only the step offset of a recovery depends on."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...


class Disk(Protocol):
    @property
    def store(self) -> Store: ...

    def run_io(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run `function`, which uses `store`, after all earlier I/O functions."""


class Signer(Protocol):
    def sign(self, data: bytes) -> bytes: ...

    def verify_signature(self, public_key: bytes, signature: bytes, data: bytes) -> bool: ...

    def verify_manifest(self, signed_manifest: bytes) -> Manifest:
        """Return the manifest, or raise ConfigurationError if the authority did not sign it."""


class Trainer(Protocol):
    def is_ready(self) -> bool: ...

    def get_error(self) -> str | None: ...

    def has_removed_notes(self) -> bool:
        """Return whether notes were removed since the newest early visit started."""

    def get_contribution(self) -> Contribution | None:
        """Describe the newest visit of this process, if there was one."""

    def create_initial_weights(self, manifest: Manifest) -> Weights: ...

    def prepare_visit(self, manifest: Manifest, data_position: int) -> None: ...

    def preload_weights(self, weights: Weights) -> None:
        """Load the weights whose child the prepared visit will start from."""

    def preload_pages(self, changed: ChangedPages) -> None:
        """Load pages of that child, which only saves time in `start_visit`."""

    def start_visit(
        self,
        manifest: Manifest,
        weights: Weights,
        step: int,
        data_position: int,
        callback: Callable[[TrainedUpdate | ParallaxError], None],
        report_deltas: DeltasCallback | None = None,
        age: int = 0,
        origin: Origin | None = None,
    ) -> None:
        """Train one visit from `weights`, cancelling any visit that is still running.

        The update will be added to weights that are up to `age` updates newer.
        """

    def store_visit(self, stored: StoredVisit, result: TrainedUpdate) -> None:
        """Keep the newest visit's charged `result` for the next process, until a visit starts."""

    def delete_stored_visit(self) -> None: ...

    def get_stored_visit(self) -> StoredVisit | None:
        """Return what an earlier process stored, until a visit starts or resumes."""

    def resume_visit(self, callback: Callable[[TrainedUpdate | None], None]) -> None:
        """Report the stored result, or None if the site's files no longer allow its release."""


class Evaluator(Protocol):
    def start_evaluation(
        self,
        manifest: Manifest,
        task: EvaluationTask,
        callback: Callable[[Measurement | ParallaxError], None],
    ) -> None:
        """Measure a version, cancelling any evaluation that is still running."""

    def cancel_evaluation(self) -> None: ...


class Host(Protocol):
    boot_id: int

    @property
    def clock(self) -> Clock: ...

    @property
    def disk(self) -> Disk: ...

    @property
    def signer(self) -> Signer: ...

    @property
    def trainer(self) -> Trainer: ...

    @property
    def evaluator(self) -> Evaluator: ...

    def send_frame(self, neighbor: int, frame: bytes, priority: int) -> None: ...

    def run_compute(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run the CPU-bound `function` without delaying messages."""

    def log_event(self, event: Event) -> None: ...

    def apply_manifest(self, manifest: Manifest) -> None:
        """Reconfigure the links and the trainer for a newer manifest."""

"""What a site is asked to measure. This module does not import torch."""

from typing import NamedTuple

import msgspec

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import TrainingSettings


class EvaluationTask(NamedTuple):
    """A `baseline` of None is the base model."""

    version: Weights
    baseline: Weights | None
    # The baseline's loss minus the base model's. None while the base model's loss is unknown.
    expected_base_change: float | None
    # The site's position in the committed walk, which exposes a budget file that was restored.
    data_position: int


class MeasurementRequest(msgspec.Struct, frozen=True):
    """A `baseline_hash` of None is the base model."""

    version_hash: bytes
    baseline_hash: bytes | None
    expected_base_change: float | None
    data_position: int
    settings: TrainingSettings
    pinned_texts: tuple[str, ...]
    may_read_notes: bool
    # The number of held-out units follows from this time, within fixed limits.
    target_duration_s: float
    repetition: float
    repeated_string: str | None

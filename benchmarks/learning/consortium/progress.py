"""What a system yields after each change of its weights."""

from typing import NamedTuple

from parallax_walk.adapter.weights import Weights


class Progress(NamedTuple):
    """The first one has the initial weights. `details` are copied to the report."""

    weights: Weights
    visit_count: int
    modeled_s: float
    details: dict

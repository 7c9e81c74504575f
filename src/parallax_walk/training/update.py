"""The result of a visit. Importing this module does not import torch."""

from typing import NamedTuple

from parallax_walk.adapter.weights import Weights
from parallax_walk.protocol.records import Visit


class TrainedUpdate(NamedTuple):
    weights: Weights
    diff: bytes
    visit: Visit

"""The parameters of one run, and their syntax on the command line."""

import itertools
from typing import NamedTuple


class Arm(NamedTuple):
    # "sequential", "auto" for the shipped rule, "prototype" for other rules, or "fedadam".
    system: str = "sequential"
    # These five are as in `consortium.run.Run`. With the skew "speed", slow sites own one topic.
    model: str = "pythia"
    corpus: str = "ontologies"
    task: str = "text"
    skew: str = "region"
    seed: int = 0
    sites: int = 600
    visits: int = 4500
    # The rows that are computed for each visit. A real visit has several hundred.
    rows: float = 4.0
    # Consecutive sites of one region in the tour, or 0 for a shuffled tour.
    run_length: int = 1
    # The first laps, in which the regions take turns whatever `run_length` is.
    mixed_laps: int = 0
    # If set, the tours are the product's, with runs of this share of the depth over the regions.
    # The product has 0.42 with long visits, and up to 1 with short ones. It needs 600 sites.
    run_share: float = 0.0
    # For labels: whether a forward pass selects the rows whose gradients are computed.
    screen: int = 0
    # The cohorts in progress. 1 is a barrier.
    cohorts: int = 4
    # `training.privacy.sparsity`, or 0 for its default.
    sparsity: int = 0
    # A factor on the learning rate. With "auto" it also scales the delay tolerance.
    rate: float = 1.0
    # The sum of the concurrent visits' rates, in learning rates. 0 selects the default of "auto".
    margin: float = 0.0

    # For "auto": whether the control loop is off, and a fixed `training.lookahead_depth`.
    open_loop: int = 0
    depth: int = 0
    # The starting weights are rounded with the error variance of this share of `depth` updates.
    rounding_share: float = 0.0
    # `training.grid_ratio`, and whether `ErrorFeedback` rounds the updates. It gains too little for
    # its cost: see journal/lookahead-momentum.md.
    grid_ratio: float = 1.0
    error_feedback: int = 0

    # For "prototype" and "fedadam". A round of FedAdam starts `min_depth` visits.
    min_depth: int = 1
    max_depth: int = 512
    # The margin starts at `first_margin`, and grows by `margin` in `ramp` steps.
    first_margin: float = 0.0
    ramp: int = 160
    # The least threshold of the preconditioner, and a factor on the grid step.
    damping: float = 0.2
    grid: float = 1.0
    momentum: float = 0.0
    # The turnarounds over which the velocity is measured, or 0 for the site's last lap.
    horizon: float = 0.0
    # With a `horizon` or FedAdam: the turnarounds of that velocity added to the starting weights.
    extrapolation: float = 0.0


def parse_arms(text):
    """Return every combination of "NAME=VALUE,VALUE ..."."""
    choices = dict(assignment.split("=") for assignment in text.split())
    return [
        Arm(**{name: Arm.__annotations__[name](v) for name, v in zip(choices, values, strict=True)})
        for values in itertools.product(*(value.split(",") for value in choices.values()))
    ]


def describe_arm(arm):
    """Return the text from which `parse_arms` creates `arm`."""
    defaults = Arm._field_defaults
    return " ".join(f"{name}={v}" for name, v in arm._asdict().items() if v != defaults[name])

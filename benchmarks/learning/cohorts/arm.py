"""The parameters of one run, and their syntax on the command line."""

import itertools
from typing import NamedTuple


class Arm(NamedTuple):
    system: str = "walk"
    model: str = "pythia"
    corpus: str = "ontologies"
    task: str = "text"
    skew: str = "region"
    seed: int = 0
    sites: int = 600
    visits: int = 4500
    rows: float = 4.0
    run_length: int = 1
    mixed_laps: int = 0
    cohorts: int = 4
    slow: str = "early"
    rate: float = 1.0
    margin: float = 0.0
    min_depth: int = 1
    max_depth: int = 512
    ramp: int = 160
    first_margin: float = 0.0
    decay: float = 80.0
    damping: float = 0.2
    momentum: float = 0.0
    horizon: float = 0.0
    extrapolation: float = 0.0
    memory: float = 0.0
    span: float = 0.0
    filtered: int = 0
    grid: float = 1.0
    control: float = 0.0
    phase: int = 0
    lag: float = 0.0
    tag: str = ""


def parse_arms(text):
    """Return every combination of "NAME=VALUE,VALUE ..."."""
    choices = dict(assignment.split("=") for assignment in text.split())
    return [
        Arm(**{name: Arm.__annotations__[name](v) for name, v in zip(choices, values, strict=True)})
        for values in itertools.product(*(value.split(",") for value in choices.values()))
    ]


def describe_arm(arm):
    """Return the text from which `parse_arms` creates `arm`."""
    items = arm._asdict().items()
    return " ".join(f"{name}={value}" for name, value in items if value != Arm._field_defaults[name])

"""The parameters of one run, and their syntax on the command line."""

import itertools
from typing import NamedTuple


class Run(NamedTuple):
    # A key of `systems.SYSTEMS`.
    system: str = "walk"
    # "planner" for the shipped route planner, or "shuffled" for a random order in each round.
    order: str = "planner"
    # A key of `base_model.MODELS`.
    model: str = "pythia"
    corpus: str = "ontologies"
    # "text" or "label".
    task: str = "label"
    # What decides a site's main topic: "region", "kind", "size", "uplink" or "none".
    skew: str = "region"
    # The share of a site's patients that have its main topic. The others have any topic.
    main_share: float = 0.85
    # A key of `network.TOPOLOGIES`.
    topology: str = "consortium-private"
    seed: int = 0
    visits: int = 3000
    rank: int = 8
    tokens: int = 32
    # The patients that a step reads for every 256 of its batch. 0 selects the model's default.
    patients: int = 0
    # For averaging: the results in one server step, and the clients in progress for each of them.
    clients: int = 32
    concurrency: float = 1.25
    # The server's rate is this multiple of the learning rate / sqrt(1 + round / decay_rounds).
    server_rate: float = 1.0
    decay_rounds: int = 20
    momentum: float = 0.9
    # Assignments as for `parallax consortium init --set`.
    settings: tuple[str, ...] = ()
    # Distinguishes results of different source trees.
    tag: str = ""


def parse_arm(arm):
    """Return every combination of "NAME=VALUE,VALUE ...". A NAME with a dot is a setting."""
    choices = dict(assignment.split("=") for assignment in arm.split())
    runs = []
    for values in itertools.product(*(text.split(",") for text in choices.values())):
        items = list(zip(choices, values, strict=True))
        fields = {name: Run.__annotations__[name](text) for name, text in items if "." not in name}
        settings = tuple(f"{name}={text}" for name, text in items if "." in name)
        runs.append(Run(**fields, settings=settings))
    return runs

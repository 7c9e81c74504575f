"""A site's evaluation of a version on its own held-out notes. None of it leaves the site."""

from datetime import datetime
from typing import Annotated, Literal

import msgspec

DEFAULT_NOTE_COUNT = 256
MAX_NOTE_COUNT = 4096

Effect = Literal["better", "worse", "unclear"]


class LocalRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # None selects the newest published version that the site stores.
    step: Annotated[int, msgspec.Meta(ge=0)] | None = None
    note_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_NOTE_COUNT)] = DEFAULT_NOTE_COUNT


class LocalMetric(msgspec.Struct, frozen=True):
    """Means over the same notes. Errors are standard errors, with privacy units as the sample."""

    base: float
    base_error: float
    version: float
    version_error: float
    change: float
    change_error: float
    # "unclear" if the 95% confidence interval of `change` contains 0.
    effect: Effect


class LocalScores(msgspec.Struct, frozen=True):
    note_count: int
    unit_count: int
    example_count: int
    # Nats per token. For an example, only the answer's tokens count.
    loss: LocalMetric
    # The share of examples whose greedy answer is exact. None without examples.
    accuracy: LocalMetric | None
    # Examples that are too long or that the chat template rejects. `note_count` excludes them.
    left_out_count: int = 0
    # Examples that count as wrong under either model, but might end with the expected text.
    undecided_count: int = 0

    @property
    def effect(self) -> Effect:
        effects = {metric.effect for metric in (self.loss, self.accuracy) if metric}
        return "worse" if "worse" in effects else "better" if "better" in effects else "unclear"


class LocalEvaluation(msgspec.Struct, frozen=True):
    """`conclusion` says what `scores` show, or why there are none."""

    site_id: str
    step: int
    weights_hash: str
    start_time: datetime
    state: Literal["running", "failed"] | Effect
    conclusion: str
    scores: LocalScores | None = None

"""A charged early result, as the site's next process needs it. This module imports no torch."""

import msgspec

from parallax_walk.config.model import TrainingSettings
from parallax_walk.protocol.records import Record


class StoredVisit(msgspec.Struct, frozen=True):
    """The fields are those of `EarlyVisit`. `turnaround_s` is the time until it had its result."""

    ancestor: Record
    max_age: int
    settings: TrainingSettings
    data_position: int
    due_step: int
    grid_multiple: int
    turnaround_s: float
    pass_count: int = 0

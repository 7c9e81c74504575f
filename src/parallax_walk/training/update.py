"""The result of a visit. Importing this module does not import torch."""

from collections.abc import Callable
from typing import NamedTuple

from parallax_walk.adapter.update import Update
from parallax_walk.protocol.records import Visit

# Receives an update that is being rounded, and the number of its int8 deltas that are final.
DeltasCallback = Callable[[Update, int], None]


class TrainedUpdate(NamedTuple):
    """The deltas of `update` may be in memory that the site's next visit overwrites."""

    update: Update
    visit: Visit

"""The result of a visit. Importing this module does not import torch."""

from typing import NamedTuple

from parallax_walk.adapter.update import Update
from parallax_walk.protocol.records import Visit


class TrainedUpdate(NamedTuple):
    """The deltas of `update` may be in memory that the site's next visit overwrites."""

    update: Update
    visit: Visit

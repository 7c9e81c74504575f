"""Writes the notes of each privacy unit into one row of a batch."""

from collections.abc import Mapping, Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from parallax_walk.training.batches import IGNORED_LABEL, Batch, Row

# A packed row ends in at least this much padding, which restarts its positions. Without a restart
# in any row transformers selects another attention kernel, so one row could affect the others.
PACKED_PADDING_LENGTH = 1


def pack_rows(
    units: Mapping[int, Sequence[Row]], padding: NDArray[np.int64], sequence_length: int | None
) -> Batch:
    """Return `padding` with the notes of `units`, whose keys are row indices.

    With a `sequence_length`, which bounds the positions, each note has positions of its own.
    """
    tokens, labels = padding.copy(), np.full(padding.shape, IGNORED_LABEL)
    width = padding.shape[1]
    positions = np.tile(np.arange(width) % (sequence_length or width), (len(padding), 1))
    for index, notes in units.items():
        start = 0
        for note in notes:
            end = start + len(note.labels)
            tokens[index, start:end], labels[index, start:end] = note.tokens[:-1], note.labels
            positions[index, start:end] = np.arange(end - start)
            start = end
        positions[index, start:] = np.arange(width - start) % (sequence_length or width)
    positions[:, -PACKED_PADDING_LENGTH:] = 0
    return Batch(
        torch.from_numpy(tokens),
        torch.from_numpy(labels),
        int(np.count_nonzero(labels != IGNORED_LABEL)),
        None if sequence_length is None else torch.from_numpy(positions),
    )

"""Finds out which inputs a model keeps apart: the rows of a batch, and the notes of a row."""

import torch

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import Batch

_PROBE_NOTE_LENGTH = 4


def has_routed_experts(model: AdapterModel) -> bool:
    """Return whether other rows' tokens decide the shapes in which a row's tokens are multiplied.

    The shape changes the rounding, and the rounding can change the experts of a later layer.
    """
    return any(
        "expert" in f"{name} {type(module).__name__}".lower()
        for name, module in model.module.named_modules()
    )


@torch.no_grad()
def probe_note_isolation(model: AdapterModel) -> bool:
    """Return whether a note that restarts at position 0 is unaffected by the note before it.

    Recurrent and convolutional layers, and attention without positions, carry state across.
    """
    length = _PROBE_NOTE_LENGTH
    note = torch.arange(length, device=model.device)
    logits = []
    for earlier_note in (note + length, note + 2 * length):
        tokens = torch.cat([earlier_note, note])[None]
        batch = Batch(tokens, tokens, 0, note.repeat(2)[None])
        try:
            logits.append(model.module(**batch.model_inputs).logits[:, length:].float())
        except (TypeError, ValueError):
            return False
    return torch.allclose(logits[0], logits[1], rtol=1e-5, atol=1e-6)

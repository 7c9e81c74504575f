"""Decides whether greedy decoding, as the node serves it, gives the labeled tokens of a row."""

from typing import Any, Literal

import torch

from parallax_walk.inference.sampling import create_logits_processors
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import IGNORED_LABEL, Batch

# "fixed_time" decodes every column, so that its time depends only on the shape of the batch.
# "early_exit" decodes the labeled columns of a row up to the first mismatch.
MatchMode = Literal["fixed_time", "early_exit"]


@torch.inference_mode()
def match_answers(
    model: AdapterModel, batch: Batch, logits: torch.Tensor, mode: MatchMode
) -> list[bool]:
    """Return one result per row, with the penalties and bans of the model's generation_config."""
    batch = batch.move_to(model.device)
    rows = zip(batch.input_ids, batch.labels, logits, strict=True)
    return [_match_row(model, tokens, labels, scores, mode) for tokens, labels, scores in rows]


def _match_row(
    model: AdapterModel,
    tokens: torch.Tensor,
    labels: torch.Tensor,
    logits: torch.Tensor,
    mode: MatchMode,
) -> bool:
    is_labeled, width = labels != IGNORED_LABEL, len(labels)
    prompt_length = int(is_labeled.int().argmax()) + 1
    # `max_tokens` exceeds the row, so that no end token is forced.
    processors = create_logits_processors(model, prompt_length, max_tokens=width + 1)
    if not processors:
        predicted = logits.argmax(1)
    elif mode == "fixed_time":
        predicted = torch.empty_like(labels)
        for column in range(width):
            predicted[column] = _predict_token(processors, tokens, logits, column)
    else:
        return all(
            _predict_token(processors, tokens, logits, column) == labels[column]
            for column in is_labeled.nonzero()[:, 0].tolist()
        )
    return bool(((predicted == labels) | ~is_labeled).all())


def _predict_token(
    processors: list[Any], tokens: torch.Tensor, logits: torch.Tensor, column: int
) -> torch.Tensor:
    scores = logits[None, column]
    for processor in processors:
        scores = processor(tokens[None, : column + 1], scores)
    return scores.argmax()

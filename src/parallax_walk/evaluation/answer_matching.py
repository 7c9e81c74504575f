"""Decides whether greedy decoding, as the node serves it, gives the labeled tokens of a row."""

from typing import Literal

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
    is_answer_start = is_labeled.clone()
    is_answer_start[1:] &= ~is_labeled[:-1]
    # Each answer of a conversation is served for its own prompt: all the tokens before it.
    lengths = torch.arange(1, width + 1, device=labels.device)
    prompt_lengths = (lengths * is_answer_start).cpu().cummax(0).values.tolist()
    stop_tokens = labels.new_tensor(sorted(model.tokenizer.stop_tokens))
    if not create_logits_processors(model, prompt_length=1, max_tokens=width + 1):
        predicted = logits.argmax(1)
    elif mode == "fixed_time":
        predicted = torch.empty_like(labels)
        for column, prompt_length in enumerate(prompt_lengths):
            predicted[column] = _predict_token(model, tokens, logits, column, prompt_length)
    else:
        for column in is_labeled.nonzero()[:, 0].tolist():
            token = _predict_token(model, tokens, logits, column, prompt_lengths[column])
            if not _match_tokens(token, labels[column], stop_tokens):
                return False
        return True
    return bool((_match_tokens(predicted, labels, stop_tokens) | ~is_labeled).all())


def _match_tokens(
    predicted: torch.Tensor, labels: torch.Tensor, stop_tokens: torch.Tensor
) -> torch.Tensor:
    """Serving ends an answer at any of `stop_tokens`, so they match each other."""
    is_stop = torch.isin(predicted, stop_tokens) & torch.isin(labels, stop_tokens)
    return (predicted == labels) | is_stop


def _predict_token(
    model: AdapterModel, tokens: torch.Tensor, logits: torch.Tensor, column: int, prompt_length: int
) -> torch.Tensor:
    # Created for each column, so that the time does not depend on the number of answers.
    # `max_tokens` exceeds the row, so that no end token is forced.
    processors = create_logits_processors(model, max(1, prompt_length), len(tokens) + 1)
    scores = logits[None, column]
    for processor in processors:
        scores = processor(tokens[None, : column + 1], scores)
    return scores.argmax()

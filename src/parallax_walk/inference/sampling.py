"""Selects each row's next token from its logits."""

from collections.abc import Sequence
from typing import Any

import torch
import transformers

from parallax_walk.model.adapter_model import AdapterModel

_MIN_TEMPERATURE = 1e-6
# Probabilities are summed as integer multiples of the inverse of this. A floating-point `cumsum`
# depends on the order of its terms, which on a GPU varies from call to call.
_PROBABILITY_SCALE = 2.0**48


def create_logits_processors(model: AdapterModel, prompt_length: int, max_tokens: int) -> list[Any]:
    """Return the penalties and bans of the model's generation_config, in the order of `generate`.

    Temperature and top_p come from the request alone.
    """
    config, device = model.module.generation_config, model.device
    stop_tokens = torch.tensor(sorted(model.tokenizer.stop_tokens), dtype=torch.long, device=device)
    minimum = config.min_new_tokens + prompt_length if config.min_new_tokens else config.min_length
    penalty = None if config.repetition_penalty in (None, 1) else float(config.repetition_penalty)
    forced_length = None if config.forced_eos_token_id is None else prompt_length + max_tokens
    options: list[tuple[Any, ...]] = [
        (transformers.SequenceBiasLogitsProcessor, config.sequence_bias),
        (transformers.RepetitionPenaltyLogitsProcessor, penalty),
        (transformers.NoRepeatNGramLogitsProcessor, config.no_repeat_ngram_size),
        (transformers.NoBadWordsLogitsProcessor, config.bad_words_ids, stop_tokens),
        (transformers.MinLengthLogitsProcessor, minimum, stop_tokens),
        (
            transformers.ForcedEOSTokenLogitsProcessor,
            forced_length,
            config.forced_eos_token_id,
            device,
        ),
        (transformers.SuppressTokensLogitsProcessor, config.suppress_tokens, device),
        (
            transformers.SuppressTokensAtBeginLogitsProcessor,
            config.begin_suppress_tokens,
            prompt_length,
            device,
        ),
    ]
    return [processor(value, *arguments) for processor, value, *arguments in options if value]


def sample_tokens(
    logits: torch.Tensor, parameters: Sequence[tuple[float, float, float]]
) -> torch.Tensor:
    """`parameters` has each row's temperature, top_p and a uniform draw from (0, 1]."""
    temperatures, top_p, draws = torch.tensor(parameters, device=logits.device).split(1, dim=1)
    shifted = logits - logits.amax(1, keepdim=True)
    probabilities = (shifted / temperatures.clamp(_MIN_TEMPERATURE, 1e6)).softmax(1)
    weights = probabilities.mul_(_PROBABILITY_SCALE).long()
    if (rows := (top_p[:, 0] < 1).nonzero()[:, 0]).numel():
        ranked, order = weights[rows].sort(dim=1, descending=True, stable=True)
        ranked[ranked.cumsum(1) - ranked > (top_p[rows] * _PROBABILITY_SCALE).long()] = 0
        weights[rows] = torch.empty_like(ranked).scatter_(1, order, ranked)
    cumulative = weights.cumsum(1)
    sampled = torch.searchsorted(cumulative, (draws.double() * cumulative[:, -1:]).ceil().long())
    return torch.where(temperatures > 0, sampled, logits.argmax(1, keepdim=True))[:, 0]

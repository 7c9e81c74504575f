"""Decodes a batch of completions token by token, each with its own sampling parameters."""

import inspect
from typing import Any

import torch

from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import GenerationChunk, GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel

_MIN_TEMPERATURE = 1e-6


class GenerationBatch:
    """Completions of one version, padded on the left. The caller loads that version's weights."""

    def __init__(self, model: AdapterModel, completions: list[Completion]) -> None:
        self.completions = completions
        self.weights_hash = completions[0].weights_hash
        self._model = model
        self._argument_names = inspect.signature(model.module.forward).parameters.keys()
        self._cache: Any = None
        # Releases of transformers differ in the name of the key-value cache.
        self._cache_name = "cache" if "cache" in self._argument_names else "past_key_values"
        prompts = [completion.prompt_tokens for completion in completions]
        width = max(map(len, prompts))
        tokens = torch.tensor([[-1] * (width - len(row)) + row for row in prompts])
        self._mask = (tokens >= 0).long().to(model.device)
        self._tokens = tokens.clamp(min=0).to(model.device)

    @property
    def is_finished(self) -> bool:
        return all(completion.is_finished for completion in self.completions)

    @torch.inference_mode()
    def decode_step(self) -> list[tuple[int, GenerationChunk]]:
        """Generate one token for each unfinished completion, and return its chunk by request id."""
        self._remove_finished_rows()
        start = 0 if self._cache is None else -1
        optional = {
            "position_ids": (self._mask.cumsum(1) - 1).clamp(min=0)[:, start:],
            self._cache_name: self._cache,
            "logits_to_keep": 1,
        }
        output = self._model.module(
            input_ids=self._tokens[:, start:],
            attention_mask=self._mask,
            use_cache=True,
            **{name: value for name, value in optional.items() if name in self._argument_names},
        )
        # A model without a key-value cache reads the whole sequence at each step.
        self._cache = output.get(self._cache_name)
        tokens = _sample_tokens(output.logits[:, -1].float(), self.completions)
        self._tokens = torch.cat([self._tokens, tokens[:, None]], 1)
        self._mask = torch.nn.functional.pad(self._mask, (0, 1), value=1)
        return [
            (completion.request_id, completion.append_token(token))
            for completion, token in zip(self.completions, tokens.tolist(), strict=True)
        ]

    def _remove_finished_rows(self) -> None:
        rows = [row for row, item in enumerate(self.completions) if not item.is_finished]
        if len(rows) < len(self.completions):
            self.completions = [self.completions[row] for row in rows]
            indices = torch.tensor(rows, device=self._model.device)
            self._tokens, self._mask = self._tokens[indices], self._mask[indices]
            if self._cache is not None:
                self._cache.reorder_cache(indices)


def _sample_tokens(logits: torch.Tensor, completions: list[Completion]) -> torch.Tensor:
    parameters = [
        (item.request.temperature, item.request.top_p, 1 - item.random.random())
        for item in completions
    ]
    temperatures, top_p, draws = torch.tensor(parameters, device=logits.device).split(1, dim=1)
    shifted = logits - logits.amax(1, keepdim=True)
    probabilities = (shifted / temperatures.clamp(_MIN_TEMPERATURE, 1e6)).softmax(1)
    if (rows := (top_p[:, 0] < 1).nonzero()[:, 0]).numel():
        ranked, order = probabilities[rows].sort(1, descending=True)
        ranked[ranked.cumsum(1) - ranked > top_p[rows]] = 0
        probabilities[rows] = torch.empty_like(ranked).scatter_(1, order, ranked)
    cumulative = probabilities.cumsum(1)
    sampled = torch.searchsorted(cumulative, draws * cumulative[:, -1:])
    return torch.where(temperatures > 0, sampled, logits.argmax(1, keepdim=True))[:, 0]


def warm_up_generation(model: AdapterModel) -> None:
    """Initialize the kernels and lazy imports of generation, so that forked workers share them."""
    request = GenerationRequest(prompt="warm up", max_tokens=2)
    batch = GenerationBatch(
        model, [Completion(0, b"", request, model.tokenizer, model.context_length)]
    )
    while not batch.is_finished:
        batch.decode_step()

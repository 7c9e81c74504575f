"""Runs the model over a batch of token sequences, and finds how a model may be batched."""

import functools
import inspect
from typing import Any, NamedTuple

import torch

from parallax_walk.model.adapter_model import AdapterModel, get_max_shared_length

# Parameters times tokens that one CPU thread computes in about half a second. Shorter steps
# cost throughput: see journal/inference-fairness.md.
_STEP_WORK_PER_THREAD = 2 * 10**10
MIN_STEP_TOKENS, _MAX_STEP_TOKENS = 64, 1024
# Relative differences of the logits that rounding explains.
_FLOAT32_TOLERANCE, _BFLOAT16_TOLERANCE = 1e-3, 0.05


class SequenceBatch:
    """Rows of tokens, padded on the left, with the cache of their first `read_count` columns."""

    def __init__(self, model: AdapterModel, rows: list[list[int]]) -> None:
        self._model = model
        self._argument_names = inspect.signature(model.module.forward).parameters.keys()
        # Releases of transformers differ in the name of the key-value cache.
        self._cache_name = "cache" if "cache" in self._argument_names else "past_key_values"
        self._cache: Any = None
        self.read_count = 0
        width = max(map(len, rows))
        self._has_padding = min(map(len, rows)) < width
        tokens = torch.tensor([[-1] * (width - len(row)) + row for row in rows])
        self.mask = (tokens >= 0).long().to(model.device)
        self.tokens = tokens.clamp(min=0).to(model.device)

    @property
    def width(self) -> int:
        return self.tokens.shape[1]

    def read_columns(self, end: int, keeps_all_logits: bool = False) -> torch.Tensor:
        """Read up to column `end`. Return the logits of the last column, or of all new ones."""
        # Without a cache, the model reads the whole sequence at each step.
        start = 0 if self._cache is None else self.read_count
        logit_count = end - self.read_count if keeps_all_logits else 1
        mask = self.mask[:, :end]
        optional = {
            "position_ids": (mask.cumsum(1) - 1).clamp(min=0)[:, start:],
            self._cache_name: self._cache,
            "logits_to_keep": logit_count,
        }
        output = self._model.module(
            input_ids=self.tokens[:, start:end],
            # Mamba misreads a mask that is wider than its input.
            attention_mask=mask if self._has_padding else None,
            # A cache under another name is never reused. With one, RWKV mixes rows of one token.
            use_cache=self._cache_name in self._argument_names,
            **{name: value for name, value in optional.items() if name in self._argument_names},
        )
        self._cache, self.read_count = output.get(self._cache_name), end
        return output.logits[:, -logit_count:]

    def append_column(self, tokens: torch.Tensor) -> None:
        self.tokens = torch.cat([self.tokens, tokens[:, None]], 1)
        self.mask = torch.nn.functional.pad(self.mask, (0, 1), value=1)

    def select_rows(self, rows: list[int]) -> None:
        indices = torch.tensor(rows, device=self._model.device)
        self.tokens, self.mask = self.tokens[indices], self.mask[indices]
        if self._cache is not None:
            self._cache.reorder_cache(indices)

    def discard_cache(self) -> None:
        self._cache = None


class BatchingLimits(NamedTuple):
    """The conditions under which a row's logits do not depend on its batch."""

    allows_padding: bool
    # Whether a prompt may be read in several steps.
    allows_chunks: bool
    # Past this length, the model's position encoding depends on the width of the batch.
    max_shared_length: int
    # The prompt tokens of one step, which bound the time for which other clients wait.
    step_token_count: int


@functools.lru_cache(maxsize=1)
@torch.inference_mode()
def probe_batching_limits(model: AdapterModel) -> BatchingLimits:
    """Compare padded and chunked reads with a plain one. Recurrent layers often differ."""
    row = (model.tokenizer.encode_text("No pain at rest. ") * 8)[:8]
    expected = SequenceBatch(model, [row]).read_columns(len(row))[0, 0].float()
    tolerance = _FLOAT32_TOLERANCE if model.spec.dtype == "float32" else _BFLOAT16_TOLERANCE

    def matches_plain_read(rows: list[list[int]], ends: list[int]) -> bool:
        batch = SequenceBatch(model, rows)
        try:
            logits = [batch.read_columns(end) for end in ends][-1][0, 0].float()
        except (AssertionError, RuntimeError, ValueError):
            return False
        return bool((logits - expected).std() <= tolerance * expected.std())

    allows_padding = matches_plain_read([row, [*row, *row[:4]]], [11, 12])
    if allows_padding:
        allows_chunks = matches_plain_read([row, [*row, *row[:4]]], [3, 10, 12])
    else:
        allows_chunks = matches_plain_read([row], [6, 8])
    step_token_count = _MAX_STEP_TOKENS
    if model.device.type == "cpu":
        work = _STEP_WORK_PER_THREAD * torch.get_num_threads() // model.module.num_parameters()
        step_token_count = min(max(work, MIN_STEP_TOKENS), _MAX_STEP_TOKENS)
    return BatchingLimits(
        allows_padding, allows_chunks, get_max_shared_length(model), step_token_count
    )

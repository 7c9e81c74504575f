"""Attention for training: an accurate gradient, and no work on the masked half of a long row.

The fused CPU kernel's forward and backward passes apply the scale at different points, and so round
large scores differently. With a scale of 1 they agree. See journal/attention-gradient.md.
"""

import contextlib
import weakref
from collections.abc import Iterator
from typing import Any

import torch
from transformers import AttentionInterface
from transformers.integrations.sdpa_attention import repeat_kv, sdpa_attention_forward

_modules: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()
_QUERY_BLOCK_LENGTH = 1024
# It is global because a GPU recomputes a checkpointed layer in another thread.
_splits_queries = False


def scale_queries_first(base_model: torch.nn.Module) -> None:
    """Apply the scale to the queries of `base_model` whenever autograd records its attention."""
    _modules.update(base_model.modules())
    AttentionInterface.register("sdpa", _compute_attention)


@contextlib.contextmanager
def split_masked_queries() -> Iterator[None]:
    """Give each block of queries only the keys up to its end. This changes the rounding.

    With a mask, as for a row of several notes, the fused kernels compute every pair of tokens.
    """
    global _splits_queries
    _splits_queries = True
    try:
        yield
    finally:
        _splits_queries = False


def _compute_attention(
    module: torch.nn.Module,
    query: torch.Tensor,
    key: torch.Tensor,
    value: torch.Tensor,
    attention_mask: torch.Tensor | None,
    *arguments: Any,
    **options: Any,
) -> Any:
    is_affected = query.is_cpu and query.dtype == torch.float32 and torch.is_grad_enabled()
    if is_affected and module in _modules:
        query = query * (options.get("scaling") or query.shape[-1] ** -0.5)
        options["scaling"] = 1.0
    width = query.shape[2]
    if (
        _splits_queries
        and width > _QUERY_BLOCK_LENGTH
        and attention_mask is not None
        and attention_mask.shape[2:] == (width, width)
        and not arguments
        and all(options.get(name) is None for name in ("softcap", "position_bias"))
    ):
        return _attend_in_blocks(query, key, value, attention_mask, options.get("scaling")), None
    return sdpa_attention_forward(module, query, key, value, attention_mask, *arguments, **options)


def _attend_in_blocks(
    query: torch.Tensor,
    key: torch.Tensor,
    value: torch.Tensor,
    mask: torch.Tensor,
    scale: float | None,
) -> torch.Tensor:
    """`mask` must be causal. The result is indexed by row, token and head."""
    width, group_count = query.shape[2], query.shape[1] // key.shape[1]
    key, value = (repeat_kv(item, group_count) for item in (key, value))
    outputs, end = [], 0
    for block in query.tensor_split(-(-width // _QUERY_BLOCK_LENGTH), 2):
        start, end = end, end + block.shape[2]
        output = torch.nn.functional.scaled_dot_product_attention(
            block, key[:, :, :end], value[:, :, :end], mask[:, :, start:end, :end], scale=scale
        )
        outputs.append(output.transpose(1, 2))
    return torch.cat(outputs, 1)

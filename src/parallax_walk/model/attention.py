"""Keeps the gradient of torch's fused CPU attention accurate for models with large scores.

Its forward and backward passes apply the scale at different points, and so round the scores
differently. With a scale of 1 they agree. See journal/attention-gradient.md.
"""

import weakref
from typing import Any

import torch
from transformers import AttentionInterface
from transformers.integrations.sdpa_attention import sdpa_attention_forward

_modules: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()


def scale_queries_first(base_model: torch.nn.Module) -> None:
    """Apply the scale to the queries of `base_model` whenever autograd records its attention."""
    _modules.update(base_model.modules())
    AttentionInterface.register("sdpa", _compute_attention)


def _compute_attention(
    module: torch.nn.Module, query: torch.Tensor, *arguments: Any, **options: Any
) -> Any:
    is_affected = query.is_cpu and query.dtype == torch.float32 and torch.is_grad_enabled()
    if is_affected and module in _modules:
        query = query * (options.get("scaling") or query.shape[-1] ** -0.5)
        options["scaling"] = 1.0
    return sdpa_attention_forward(module, query, *arguments, **options)

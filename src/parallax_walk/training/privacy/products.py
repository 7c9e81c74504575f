"""The matrix products of a private step, which need not replay bit for bit."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import torch
from torch.nn.attention import SDPBackend, sdpa_kernel

from parallax_walk.model.attention import split_masked_queries

_HAS_ONEDNN = torch.backends.mkldnn.is_available() and hasattr(
    torch.ops.mkldnn, "_linear_pointwise"
)
# torch multiplies float32 matrices with MKL. That is half as fast as oneDNN on AMD processors, and
# a tenth faster on Intel's.
_USES_ONEDNN = _HAS_ONEDNN and b"GenuineIntel" not in Path("/proc/cpuinfo").read_bytes()
# Up to this width, fused bfloat16 attention on a CPU is slower than plain products in float32.
_MAX_UNFUSED_WIDTH = 128
# Up to this width, a temporary copy of the rows' gradients costs more than their products.
_MAX_SHORT_ROW_LENGTH = 32


class Product(NamedTuple):
    """The matrices `left[row].T @ right[row]`, in factored form."""

    left: torch.Tensor
    right: torch.Tensor


# A linear map of the gradient of the factor with the given index, to the terms of a sum.
ProductTransform = Callable[[int, Product], list[Product]]


def select_attention(
    tokens: torch.Tensor, dtype: torch.dtype
) -> contextlib.AbstractContextManager[None]:
    if tokens.is_cpu and dtype == torch.bfloat16 and tokens.shape[1] <= _MAX_UNFUSED_WIDTH:
        return sdpa_kernel(SDPBackend.MATH)
    return split_masked_queries()


def apply_linear(
    inputs: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None = None
) -> torch.Tensor:
    """Return `inputs @ weight.T + bias`, without autograd."""
    if _USES_ONEDNN and inputs.is_cpu and inputs.dtype == torch.float32 and inputs.numel():
        return torch.ops.mkldnn._linear_pointwise(inputs, weight, bias, "none", [], "")
    return torch.nn.functional.linear(inputs, weight, bias)


def add_row_products(
    destination: torch.Tensor, left: torch.Tensor, right: torch.Tensor, factor: float
) -> None:
    """Add `factor * left[row].T @ right[row]` to each `destination[row]`, in float32."""
    if not left.is_cpu or left.shape[1] <= _MAX_SHORT_ROW_LENGTH:
        destination.baddbmm_(left.mT, right, alpha=factor)
    elif left.shape[2] > right.shape[2]:
        # MKL is four times faster if the result is wide rather than tall.
        destination.add_(torch.bmm(right.mT, left).mT, alpha=factor)
    else:
        destination.add_(torch.bmm(left.mT, right), alpha=factor)

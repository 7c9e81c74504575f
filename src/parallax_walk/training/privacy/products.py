"""The matrix products of a private step, which need not replay bit for bit."""

import torch

# torch multiplies float32 matrices with MKL, which is half as fast as oneDNN on AMD processors.
_HAS_ONEDNN = torch.backends.mkldnn.is_available() and hasattr(
    torch.ops.mkldnn, "_linear_pointwise"
)


def apply_linear(
    inputs: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None = None
) -> torch.Tensor:
    """Return `inputs @ weight.T + bias`, without autograd."""
    if _HAS_ONEDNN and inputs.is_cpu and inputs.dtype == torch.float32 and inputs.numel():
        return torch.ops.mkldnn._linear_pointwise(inputs, weight, bias, "none", [], "")
    return torch.nn.functional.linear(inputs, weight, bias)


def add_row_products(
    destination: torch.Tensor, left: torch.Tensor, right: torch.Tensor, factor: float
) -> None:
    """Add `factor * left[row].T @ right[row]` to each `destination[row]`."""
    if left.is_cpu and left.dtype == torch.float32 and left.shape[2] > right.shape[2]:
        # MKL is four times faster if the result is wide rather than tall.
        destination.add_(torch.bmm(right.mT, left).mT, alpha=factor)
    else:
        destination.add_(torch.bmm(left.mT, right), alpha=factor)

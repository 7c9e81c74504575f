"""A LoRA layer whose backward pass writes one gradient of each factor per row of the batch."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from peft.tuners.lora import LoraLayer
from transformers.pytorch_utils import Conv1D

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.privacy.products import apply_linear
from parallax_walk.training.privacy.row_gradients import RowGradients


class AdaptedLayer:
    """Computes `base(x) + x A^T B^T * scaling` in the base model's type."""

    def __init__(self, module: Any, factor_indices: tuple[int, int]) -> None:
        self.module = module
        self.factor_indices = factor_indices
        self.scaling: float = module.scaling["default"]
        base = module.base_layer
        # The (output, input) matrix of a base layer that is not quantized.
        self.base_weight: torch.Tensor | None = None
        if type(base) in (torch.nn.Linear, Conv1D):
            self.base_weight = base.weight.T if isinstance(base, Conv1D) else base.weight
        self.factors: list[torch.Tensor] = []
        # A backward pass adds to it the gradients of the factors that it has.
        self.row_gradients: RowGradients | None = None
        # If present, a backward pass calls these with its inputs and with its output gradients.
        self.operand_callbacks: list[Callable[[torch.Tensor], None]] = []

    def needs_gradient(self, index: int) -> bool:
        return self.row_gradients is not None and self.row_gradients.has_factor(index)

    def compute_output(self, anchor: torch.Tensor, inputs: torch.Tensor) -> torch.Tensor:
        """`anchor` requires a gradient, so that autograd reaches the first layer that has one."""
        base_output = None if self.base_weight is not None else self.module.base_layer(inputs)
        is_selected = any(map(self.needs_gradient, self.factor_indices))
        return _AdaptedProduct.apply(inputs, base_output, anchor if is_selected else None, self)


class _AdaptedProduct(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any,
        inputs: torch.Tensor,
        base_output: torch.Tensor | None,
        anchor: torch.Tensor | None,
        layer: AdaptedLayer,
    ) -> torch.Tensor:
        down, up = layer.factors
        inputs = inputs.to(down.dtype)
        flat = inputs.reshape(-1, inputs.shape[-1])
        projected = apply_linear(flat, down)
        if layer.base_weight is not None:
            result = apply_linear(inputs, layer.base_weight, layer.module.base_layer.bias)
        else:
            assert base_output is not None
            result = base_output.clone(memory_format=torch.contiguous_format)
        result.view(-1, len(up)).addmm_(projected, up.T, alpha=layer.scaling)
        needs_inputs = layer.needs_gradient(layer.factor_indices[0])
        context.save_for_backward(flat if needs_inputs else None, projected)
        context.layer = layer
        # Unlike a view, this can be modified in place by the model.
        return result.detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        layer, [result_gradient] = context.layer, gradients
        flat, projected = context.saved_tensors
        down, up = layer.factors
        gradient = result_gradient.reshape(-1, len(up))
        for callback, operand in zip(layer.operand_callbacks, (flat, gradient), strict=False):
            callback(operand)
        projected_gradient = apply_linear(gradient, up.T)
        operands = ((projected_gradient, flat), (gradient, projected))
        for index, (left, right) in zip(layer.factor_indices, operands, strict=True):
            if layer.needs_gradient(index):
                layer.row_gradients.add_product(index, left, right, layer.scaling)
        input_gradient = None
        if context.needs_input_grad[0]:
            if layer.base_weight is None:
                input_gradient = (projected_gradient * layer.scaling) @ down
            else:
                input_gradient = apply_linear(gradient, layer.base_weight.T)
                input_gradient.addmm_(projected_gradient, down, alpha=layer.scaling)
            input_gradient = input_gradient.view(*result_gradient.shape[:-1], down.shape[1])
        return input_gradient, result_gradient if context.needs_input_grad[1] else None, None, None


def list_adapted_layers(model: AdapterModel) -> list[AdaptedLayer]:
    indices = {id(factor): index for index, factor in enumerate(model.factors)}
    modules: list[Any] = [item for item in model.module.modules() if isinstance(item, LoraLayer)]
    return [
        AdaptedLayer(
            module,
            (indices[id(module.lora_A.default.weight)], indices[id(module.lora_B.default.weight)]),
        )
        for module in modules
    ]


@contextlib.contextmanager
def replace_forward(layers: Sequence[AdaptedLayer]) -> Iterator[None]:
    """Use `layers` instead of PEFT's forward pass, and release their tensors afterwards."""
    anchor = torch.empty(0, requires_grad=True)
    for layer in layers:
        layer.module.forward = functools.partial(layer.compute_output, anchor)
    try:
        yield
    finally:
        for layer in layers:
            del layer.module.forward
            layer.factors, layer.row_gradients = [], None

"""Pins what the model computes on public texts, and verifies that a site computes the same.

No function here reads a note, and each restores the adapter's weights.
"""

import contextlib
import functools
from collections.abc import Iterator

import numpy as np
import torch

from parallax_walk.adapter.weights import draw_uniform
from parallax_walk.config.model import ModelProbes, ProbeValues
from parallax_walk.errors import MachineFaultError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.probes import (
    compute_served_logprobs,
    compute_token_hashes,
    describe_libraries,
    encode_probe_rows,
    load_probe_adapter,
    measure_difference,
    select_logprobs,
    verify_tokens,
    verify_values,
)
from parallax_walk.training.batches import IGNORED_LABEL, Batch, Row, stack_rows
from parallax_walk.training.privacy.isolation import has_routed_experts, probe_note_isolation
from parallax_walk.training.privacy.layers import list_adapted_layers, replace_forward
from parallax_walk.training.privacy.loss import LossBackpropagator
from parallax_walk.training.privacy.packing import PACKED_PADDING_LENGTH, pack_rows
from parallax_walk.training.privacy.products import select_attention
from parallax_walk.training.privacy.row_gradients import BlockSelection, RowGradients
from parallax_walk.training.visit import compute_gradients

# A tolerance is this multiple of the largest change under a random relative error in the output
# of every layer. Models differ a hundredfold in that change: see journal/model-probes.md.
_TOLERANCE_FACTOR = 4
_FLOAT32_ERROR, _BFLOAT16_ERROR = 2.0**-14, 2.0**-8
_ERROR_DRAW_COUNT = 3
# A gradient is summed with a prime period, and then projected on random directions.
_PROJECTION_SHAPE = (4093, 64)


def verify_training(model: AdapterModel) -> None:
    """Raise ModelMismatchError unless plain, private and packed steps have the pinned gradient."""
    probes = _get_probes(model)
    verify_tokens(model, probes)
    with load_probe_adapter(model):
        verify_values(model, probes, compute_training_logprobs(model), probes.logprobs)
        verify_values(model, probes, compute_training_gradients(model), probes.gradient)


def check_plain_gradient(model: AdapterModel) -> None:
    """Raise MachineFaultError unless the public texts have a finite gradient, as at the start."""
    with load_probe_adapter(model):
        gradient = _compute_plain_gradient(model, [_stack_rows(model, _create_rows(model))])
    if not gradient.isfinite().all():
        raise MachineFaultError("the gradient of a public text is not finite")


def verify_inference(model: AdapterModel) -> None:
    """Raise ModelMismatchError unless completions and evaluations have the pinned results.

    In bfloat16, the gradient shows differences that the rounding of the logits hides.
    """
    probes = _get_probes(model)
    verify_tokens(model, probes)
    with load_probe_adapter(model):
        verify_values(model, probes, compute_inference_logprobs(model), probes.logprobs)
        verify_values(model, probes, _compute_step_gradient(model), probes.gradient)


@functools.lru_cache(maxsize=1)
def compute_probes(model: AdapterModel) -> ModelProbes:
    """Run each row alone, without padding, packing or a cache."""
    batches = [_stack_rows(model, [row]) for row in _create_rows(model)]

    def compute_results() -> tuple[torch.Tensor, torch.Tensor]:
        logprobs = torch.cat([_compute_logprobs(model, batch) for batch in batches])
        return logprobs, _compute_plain_gradient(model, batches)

    with load_probe_adapter(model):
        results = [compute_results()]
        for seed in range(_ERROR_DRAW_COUNT):
            with _add_rounding_errors(model, seed):
                results.append(compute_results())
    logprobs, gradient = (_create_probe_values(*draws) for draws in zip(*results, strict=True))
    hashes = compute_token_hashes(model.tokenizer)
    return ModelProbes(describe_libraries(), hashes, logprobs, gradient)


def compute_inference_logprobs(model: AdapterModel) -> dict[str, torch.Tensor]:
    logprobs = _compute_logprobs(model, _stack_rows(model, _create_rows(model)))
    return {"the log-probabilities of an evaluation": logprobs} | compute_served_logprobs(model)


def compute_training_logprobs(model: AdapterModel) -> dict[str, torch.Tensor]:
    return {
        f"the log-probabilities of {name}": _compute_logprobs(model, batch)
        for name, batch in _create_training_batches(model).items()
    }


def compute_training_gradients(model: AdapterModel) -> dict[str, torch.Tensor]:
    return _compute_step_gradient(model) | {
        f"the private gradients of {name}": _compute_private_gradient(model, batch)
        for name, batch in _create_training_batches(model).items()
    }


def _compute_step_gradient(model: AdapterModel) -> dict[str, torch.Tensor]:
    batch = _stack_rows(model, _create_rows(model))
    return {"the gradients of a plain step": _compute_plain_gradient(model, [batch])}


def _get_probes(model: AdapterModel) -> ModelProbes:
    """Without probes in the manifest, a site can only compare its own paths with each other."""
    return model.spec.probes or compute_probes(model)


def _create_probe_values(exact: torch.Tensor, *perturbed: torch.Tensor) -> ProbeValues:
    values = tuple(float(f"{value:.8g}") for value in exact.tolist())
    change = max(measure_difference(draw, values) for draw in perturbed)
    return ProbeValues(values, float(f"{_TOLERANCE_FACTOR * change:.3g}"))


@contextlib.contextmanager
def _add_rounding_errors(model: AdapterModel, seed: int) -> Iterator[None]:
    error = _FLOAT32_ERROR if model.spec.dtype == "float32" else _BFLOAT16_ERROR
    layers = [layer for layer in model.module.modules() if not list(layer.children())]
    # Gradient checkpointing calls a layer twice, and needs the same output.
    seeds = {layer: seed * len(layers) + index for index, layer in enumerate(layers)}

    def perturb_output(layer: torch.nn.Module, _: object, output: object) -> torch.Tensor | None:
        if not isinstance(output, torch.Tensor) or not output.is_floating_point():
            return None
        generator = torch.Generator(output.device).manual_seed(seeds[layer])
        factors = torch.empty(output.shape, device=output.device)
        return (output * factors.uniform_(1 - error, 1 + error, generator=generator)).to(output)

    with contextlib.ExitStack() as hooks:
        for layer in layers:
            hooks.enter_context(layer.register_forward_hook(perturb_output))
        yield


def _create_rows(model: AdapterModel) -> list[Row]:
    return [Row(tokens, tokens[1:]) for tokens in encode_probe_rows(model)]


def _stack_rows(model: AdapterModel, rows: list[Row]) -> Batch:
    padding = np.zeros((len(rows), len(rows[-1].labels)), np.int64)
    return stack_rows(rows, padding).move_to(model.device)


def _create_training_batches(model: AdapterModel) -> dict[str, Batch]:
    rows = _create_rows(model)
    # A private step pads with text. The embedding of a pad token can be 0, with a NaN gradient.
    text, lengths = np.array(rows[-1].labels), [len(row.labels) for row in rows]
    batches = {"padded rows": stack_rows(rows, np.resize(text, (len(rows), max(lengths))))}
    if probe_note_isolation(model):
        width = sum(lengths) + PACKED_PADDING_LENGTH
        batches["packed notes"] = pack_rows({0: rows}, np.resize(text, (1, width)), width)
    return {name: batch.move_to(model.device) for name, batch in batches.items()}


@torch.no_grad()
def _compute_logprobs(model: AdapterModel, batch: Batch) -> torch.Tensor:
    is_labeled = batch.labels != IGNORED_LABEL
    logits = model.module(**batch.model_inputs).logits
    return select_logprobs(logits[is_labeled], batch.labels[is_labeled])


def _compute_plain_gradient(model: AdapterModel, batches: list[Batch]) -> torch.Tensor:
    compute_gradients(model, batches)
    return _project_gradient(
        [torch.zeros_like(item) if item.grad is None else item.grad for item in model.factors]
    )


def _compute_private_gradient(model: AdapterModel, batch: Batch) -> torch.Tensor:
    """Sum the rows' gradients before clipping, which would replace a NaN by 0."""
    dtype, layers = model.module.get_input_embeddings().weight.dtype, list_adapted_layers(model)
    row_count = 1 if has_routed_experts(model) else len(batch.labels)
    factors = [factor.detach().to(dtype) for factor in model.factors]
    gradients = RowGradients(model, row_count, BlockSelection(model, None))
    backpropagator = LossBackpropagator(model, batch.input_ids[:, :2])
    with replace_forward(layers), select_attention(batch.input_ids, dtype):
        for layer in layers:
            layer.factors = [factors[index] for index in layer.factor_indices]
            layer.row_gradients = gradients
        backpropagator.backpropagate_loss(batch)
    return _project_gradient([gradients.values.sum(0)]) / batch.token_count


def _project_gradient(gradients: list[torch.Tensor]) -> torch.Tensor:
    flat, period = torch.cat([item.flatten() for item in gradients]), _PROJECTION_SHAPE[0]
    sums = torch.nn.functional.pad(flat, (0, -len(flat) % period)).view(-1, period).sum(0).cpu()
    return sums @ sums.new_tensor(draw_uniform(0, "probe directions", _PROJECTION_SHAPE))

"""Compares the preconditioner with dense matrices."""

import numpy as np
import pytest
import torch

from parallax_walk.adapter.update import count_blocks, gather_blocks
from parallax_walk.training.privacy import preconditioner
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.privacy.spectrum import (
    DIRECTION_COUNT,
    CovarianceSketch,
    compute_spectrum,
)
from parallax_walk.training.privacy.step_size import MIN_DAMPING_THRESHOLD
from parallax_walk.training.visit import compute_loss_sum
from tests.training.test_clipping import create_model, create_spec


def expand_spectrum(spectrum):
    basis, excess, floor = spectrum
    return (basis * excess) @ basis.T + floor * torch.eye(len(basis))


def create_vector(length):
    return torch.randn(length, generator=torch.Generator().manual_seed(1))


@pytest.mark.parametrize("dimension", [5, DIRECTION_COUNT, 100])
def test_sketch_keeps_the_trace_and_the_largest_directions(dimension):
    vectors = create_vector(400 * dimension).view(400, dimension)
    vectors[:, :3] *= torch.tensor([100, 30, 10])
    sketch = CovarianceSketch(dimension, torch.device("cpu"))
    for part in vectors.split(70):
        sketch.add_vectors(part)
    actual, expected = expand_spectrum(sketch.spectrum), vectors.T @ vectors
    assert actual.trace().item() == pytest.approx(expected.trace().item(), rel=1e-4)
    torch.testing.assert_close(actual.diagonal()[:3], expected.diagonal()[:3], rtol=0.01, atol=0)


def test_curvature_is_that_of_the_base_model_on_its_own_text():
    model = create_model()
    weights, curvatures = model.flat_weights.clone(), RowClipper(model)._curvatures
    assert torch.equal(model.flat_weights, weights)
    model.flat_weights.zero_()
    batch, operands = preconditioner.generate_public_batch(model), []
    layer = model.module.model.layers[1].self_attn.v_proj
    layer.register_forward_hook(lambda _, inputs, output: operands.extend([inputs[0], output]))
    [gradient] = torch.autograd.grad(compute_loss_sum(model, batch), operands[1])
    for factors, operand in ((layer.lora_A, operands[0]), (layer.lora_B, gradient)):
        [index] = [i for i, factor in enumerate(model.factors) if factor is factors.default.weight]
        expected = torch.linalg.matrix_norm(operand.flatten(0, 1), 2).item() ** 2
        _, excess, floor = curvatures[index].spectrum
        assert (excess.max() + floor).item() == pytest.approx(expected, rel=0.03)


# Above DIRECTION_COUNT, the covariance along the rank is approximated too.
@pytest.mark.parametrize(("rank", "tolerance"), [(3, 1e-3), (DIRECTION_COUNT + 2, 0.1)])
def test_step_is_scaled_by_the_inverse_root_of_the_damped_curvature(tmp_path, rank, tolerance):
    model = create_model(create_spec(tmp_path, "llama", rank=rank, target_modules=["q_proj"]))
    clipper, blocks = RowClipper(model), []
    covariances = [expand_spectrum(curvature.spectrum) for curvature in clipper._curvatures]
    for index, (_, partner_index, scaling) in enumerate(clipper._curvatures):
        is_down, partner = (
            model.spec.tensors[index].is_down_projection,
            model.factors[partner_index],
        )
        partner = scaling * (partner.data.T if is_down else partner.data)
        sides = [partner @ covariances[partner_index] @ partner.T, covariances[index]]
        blocks.append(torch.kron(*(sides if is_down else sides[::-1])))
    parts = [torch.linalg.eigh(block.double()) for block in blocks]
    values = torch.cat([part.eigenvalues for part in parts])
    basis = torch.block_diag(*(part.eigenvectors for part in parts))
    scales = (1 + values / (MIN_DAMPING_THRESHOLD * values.mean())).rsqrt()
    step = create_vector(model.spec.parameter_count)
    expected = basis @ (scales * (basis.T @ step.double()))
    clipper.precondition_step(step)
    assert (step - expected).norm() < tolerance * expected.norm()


def test_sparse_step_is_the_dense_one_on_its_blocks(tmp_path):
    model = create_model(create_spec(tmp_path, "llama", rank=3))
    clipper, weight_count = RowClipper(model), model.spec.parameter_count
    block_indices = np.arange(count_blocks(weight_count), dtype=np.int32)[::-3][::-1].copy()
    indices = gather_blocks(np.arange(weight_count), block_indices)
    sparse, dense = create_vector(len(indices)), torch.zeros(weight_count)
    dense[indices] = sparse
    clipper.precondition_step(sparse, block_indices)
    clipper.precondition_step(dense)
    torch.testing.assert_close(sparse, dense[indices])


def test_spectrum_of_a_covariance_of_low_rank_is_finite():
    """The entries are reduced from those of a factor in which most weights were rounded to 0."""
    entries = {
        (1, 1): 3.94655952e-09,
        (2, 0): 1.47648158e-10,
        (2, 1): 2.1e-10,
        (2, 2): 4.01427735e-09,
        (3, 0): 1.56967189e-10,
        (3, 1): -1.48462256e-10,
        (3, 2): 7e-11,
        (3, 3): 3.75947495e-09,
        (4, 0): 4e-18,
        (4, 2): 3e-17,
        (4, 4): 2e-22,
        (5, 2): -5e-17,
        (6, 1): -6e-16,
        (6, 3): -2e-16,
        (7, 3): 3e-17,
        (7, 5): -1e-23,
        (7, 7): 2e-23,
        (10, 0): 8e-23,
        (10, 7): -5e-30,
        (12, 0): -4.88039254e-29,
        (12, 1): -7.44624762e-29,
        (12, 3): 9e-29,
        (13, 0): 3.5e-29,
        (13, 1): 5e-30,
        (15, 1): -6e-30,
        (15, 3): -2e-30,
    }
    matrix = torch.zeros(DIRECTION_COUNT, DIRECTION_COUNT)
    for (row, column), value in entries.items():
        matrix[row, column] = matrix[column, row] = value
    spectrum = compute_spectrum(matrix.matmul, matrix.trace(), DIRECTION_COUNT)
    torch.testing.assert_close(expand_spectrum(spectrum), matrix, rtol=0, atol=1e-10)

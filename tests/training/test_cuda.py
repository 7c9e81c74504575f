"""Compares workers on a GPU with the CPU. Skipped on machines without CUDA."""

import asyncio

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.update import apply_update
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import WorkerError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import create_batch
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.replay import replay_visit
from parallax_walk.waiting import wait_until
from parallax_walk.workers.inference_client import InferenceClient
from tests.workers.worker_setup import (
    INITIAL_WEIGHTS,
    MODEL,
    NOTES,
    SETTINGS,
    TIMEOUT_S,
    start_trainer,
)

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
DEVICES = ("cpu", "cuda")
CUDA_CONFIG = NodeConfig("site", NOTES, worker=WorkerConfig(device="cuda"))


@pytest.fixture(scope="module")
def trained_weights():
    return replay_visit(INITIAL_WEIGHTS, MODEL, SETTINGS, NOTES, 0, 0, 4)


def test_visit_matches_the_cpu_up_to_rounding(trained_weights):
    async def run_visit():
        async with start_trainer(CUDA_CONFIG) as trainer:
            return await trainer.train(trained_weights, SETTINGS, 1, 4, TIMEOUT_S)

    result = asyncio.run(run_visit())
    expected = replay_visit(trained_weights, MODEL, SETTINGS, NOTES, 1, 4, 4)
    weights = apply_update(trained_weights, result.update)
    update_size = np.abs(expected.values - trained_weights.values).sum()
    assert np.abs(weights.values - expected.values).sum() < 0.05 * update_size


def test_private_visit_changes_the_weights(trained_weights, tmp_path):
    notes = replace(NOTES, privacy_budget_file=str(tmp_path / "budget"))
    settings = replace(create_default_training(True, None), sequence_length=48)

    async def run_visit():
        async with start_trainer(replace(CUDA_CONFIG, notes=notes)) as trainer:
            return await trainer.train(trained_weights, settings, 1, 0, TIMEOUT_S)

    assert asyncio.run(run_visit()).update.deltas.any()


def test_clipped_gradients_match_the_cpu(trained_weights):
    texts = [open_notes(NOTES).get_training_note(index)[: 10 + 5 * index] for index in range(5)]
    sums = []
    for device in DEVICES:
        model = AdapterModel(MODEL, WorkerConfig(device=device))
        model.load_values(trained_weights.values, trained_weights.grid_step)
        batch = create_batch(model, texts, SETTINGS.sequence_length, 0)
        sums.append(RowClipper(model).compute_clipped_sum([batch], np.arange(1, 90, 3)).cpu())
    torch.testing.assert_close(*sums, atol=1e-4, rtol=1e-3)


def test_completions_match_the_cpu(trained_weights):
    async def complete_prompts(device):
        client = InferenceClient(replace(CUDA_CONFIG, worker=WorkerConfig(device=device)), MODEL)

        async def complete_prompt(prompt, temperature):
            request = GenerationRequest(
                prompt=prompt, max_tokens=len(prompt), temperature=temperature, top_p=0.9, seed=1
            )
            chunks = client.generate(trained_weights, request)
            return "".join([chunk.text async for chunk in chunks])

        try:
            return await asyncio.gather(complete_prompt("Fever", 0), complete_prompt("A woman", 1))
        finally:
            await client.close()

    expected, actual = (asyncio.run(complete_prompts(device)) for device in DEVICES)
    assert actual == expected


def occupy_memory(free_size):
    size = torch.cuda.mem_get_info()[0] - free_size
    return torch.empty(size, dtype=torch.uint8, device="cuda")


def test_private_step_fits_the_free_memory():
    model = AdapterModel(MODEL, CUDA_CONFIG.worker)
    model.flat_weights.normal_(std=0.1)
    clipper, batches = RowClipper(model), [create_batch(model, ["cough " * 50] * 64, 256, 0)]
    torch.cuda.reset_peak_memory_stats()
    start_size = torch.cuda.memory_allocated()
    expected = clipper.compute_clipped_sum(batches)
    unrestricted_size = torch.cuda.max_memory_allocated() - start_size
    torch.cuda.empty_cache()
    allocation = occupy_memory(unrestricted_size // 2)
    torch.testing.assert_close(clipper.compute_clipped_sum(batches), expected, atol=1e-3, rtol=1e-3)
    del allocation
    torch.cuda.empty_cache()


def test_trainer_recovers_from_exhausted_gpu_memory():
    # The tokens of one step alone exceed the free memory.
    large_settings = replace(SETTINGS, batch_size=65536, sequence_length=256)

    async def run_visits():
        async with start_trainer(CUDA_CONFIG) as trainer:
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)
            allocation = occupy_memory(16 << 20)
            with pytest.raises(WorkerError, match=r"(?i)out ?of ?memory"):
                await trainer.train(INITIAL_WEIGHTS, large_settings, 0, 0, TIMEOUT_S)
            del allocation
            torch.cuda.empty_cache()
            await wait_until(lambda: trainer.is_ready)
            return await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)

    assert asyncio.run(run_visits()).update.deltas.any()

"""Trains and serves a random model of Llama 3 8B's shape at once, within 24 GB of one GPU.

    python -m benchmarks.learning.gpu_memory

This process occupies the rest of the GPU. As on a node, training and inference each load the
4-bit model in a process of their own. The checkpoint needs 16 GB in the temporary directory.
"""

import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, wait

import torch
import transformers
from msgspec.structs import replace
from tokenizers import ByteLevelBPETokenizer

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.model_check import load_checked_model
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.scheduler import Scheduler
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import Batch
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.visit import compute_gradients

MEMORY_BYTES = 24 * 10**9
LLAMA_8B = {
    "vocab_size": 128256,
    "hidden_size": 4096,
    "intermediate_size": 14336,
    "num_hidden_layers": 32,
    "num_attention_heads": 32,
    "num_key_value_heads": 8,
    "max_position_embeddings": 8192,
}
# The rows and tokens of each training step.
STEP_SHAPES = ((64, 256), (8, 2048))


def save_checkpoint(directory):
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(["note"], special_tokens=["<end>"], show_progress=False)
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer._tokenizer, eos_token="<end>"
    ).save_pretrained(directory)
    config = transformers.LlamaConfig(**LLAMA_8B)
    with torch.device("cuda"):
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.save_pretrained(directory)


def get_memory_report():
    return {
        "peak_allocated_gb": round(torch.cuda.max_memory_allocated() / 1e9, 2),
        "peak_reserved_gb": round(torch.cuda.max_memory_reserved() / 1e9, 2),
    }


def check_model(directory):
    return load_checked_model(directory, TrainingSettings(), dtype="nf4").spec, get_memory_report()


def load_model(spec, barrier):
    model, weights = (
        AdapterModel(spec, WorkerConfig()),
        create_initial_weights(spec, TrainingSettings()),
    )
    model.load_values(weights.values, weights.grid_step)
    report = {"loaded_gb": round(torch.cuda.memory_allocated() / 1e9, 2)}
    barrier.wait(300)
    return model, report


def run_training(spec, barrier, is_finished):
    try:
        model, report = load_model(spec, barrier)
        clipper = RowClipper(model)
        for shape in STEP_SHAPES:
            tokens = torch.randint(LLAMA_8B["vocab_size"], shape, device=model.device)
            batches, start = [Batch(tokens, tokens, tokens.numel())], time.monotonic()
            assert clipper.compute_clipped_sum(batches).any()
            middle = time.monotonic()
            compute_gradients(model, batches)
            report[f"private_{shape}_s"] = round(middle - start, 1)
            report[f"plain_{shape}_s"] = round(time.monotonic() - middle, 1)
        return report | get_memory_report()
    finally:
        is_finished.set()


def run_inference(spec, barrier, is_finished):
    """Four clients keep the key-value caches full, and one of them scores its prompts."""
    model, report = load_model(spec, barrier)
    scheduler, token_count = Scheduler(model, WorkerConfig().max_batch_size), 0
    for index in range(1024):
        request = GenerationRequest(list(range(1, 900)), max_tokens=32, client_id=index % 4)
        if request.client_id == 3:
            request = replace(request, max_tokens=1, top_logprob_count=1, echoes_prompt=True)
        scheduler.add_completion(Completion(index, b"", request, model))
    while not is_finished.is_set() and (batch := scheduler.select_batch()):
        start = time.monotonic()
        token_count += len(batch.decode_step())
        scheduler.charge_step(batch, time.monotonic() - start)
    return report | {"generated_tokens": token_count} | get_memory_report()


def measure_memory(directory):
    context = multiprocessing.get_context("spawn")
    with (
        ProcessPoolExecutor(2, context, max_tasks_per_child=1) as pool,
        context.Manager() as manager,
    ):
        save_checkpoint(directory)
        torch.cuda.empty_cache()
        excess_bytes = max(0, torch.cuda.mem_get_info()[0] - MEMORY_BYTES)
        _occupied = torch.empty(excess_bytes, dtype=torch.uint8, device="cuda")
        spec, report = pool.submit(check_model, directory).result()
        print("init", json.dumps(report), flush=True)
        arguments = (spec, manager.Barrier(2), manager.Event())
        futures = {
            task.__name__: pool.submit(task, *arguments) for task in (run_training, run_inference)
        }
        min_free_bytes = MEMORY_BYTES
        while wait(futures.values(), timeout=0.05).not_done:
            min_free_bytes = min(min_free_bytes, torch.cuda.mem_get_info()[0])
        for name, future in futures.items():
            print(name, future.exception() or json.dumps(future.result()))
        print(f"peak of both processes: {(MEMORY_BYTES - min_free_bytes) / 1e9:.1f} GB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        measure_memory(temporary)

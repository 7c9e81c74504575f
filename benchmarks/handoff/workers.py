"""Measures the workers through their clients: visit time, handoff overhead and read latency.

python -m benchmarks.handoff.workers --adapter-mb 16 --visit-ms 250
python -m benchmarks.handoff.workers --adapter-mb 1 --visit-ms 100 --analysts 50
python -m benchmarks.handoff.workers --model distilbert/distilgpt2 --device cuda --spawn
"""

import argparse
import asyncio
import json
import multiprocessing
import tempfile
import time
from pathlib import Path

import numpy as np

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.update_codec import encode_update
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model import spec as model_spec
from parallax_walk.workers.fork_server import run_fork_server
from parallax_walk.workers.inference_client import InferenceClient
from parallax_walk.workers.trainer_client import TrainerClient


def summarize_ms(durations_s):
    percentiles = np.percentile(durations_s, [50, 99]) * 1e3
    return {"p50": round(percentiles[0], 2), "p99": round(percentiles[1], 2)}


async def start_trainer(config, model):
    changed = asyncio.Event()
    trainer = TrainerClient(config, model, changed.set)
    await trainer.start()
    await changed.wait()
    if trainer.error:
        raise SystemExit(trainer.error)
    return trainer


async def measure_visits(config, model, settings, arguments):
    """With a fork server every visit gets a new worker and site, as in a large network."""
    weights = create_initial_weights(model, settings)
    trainer, rows = None, []
    for step in range(arguments.visits):
        if trainer is None or not arguments.spawn:
            if trainer is not None:
                await trainer.close()
            trainer = await start_trainer(config, model)
        position = step * settings.steps_per_visit
        trainer.prepare(settings, position)
        await asyncio.sleep(arguments.prepare_s)
        start = time.perf_counter()
        result = await trainer.train(weights, settings, step, position, 300.0)
        child, diff = encode_update(weights, result.update)
        trained = time.perf_counter()
        decode_weights(diff, weights)
        decode_s = time.perf_counter() - trained
        overhead_s = trained - start - result.visit.train_s
        bits = 8 * len(diff) / model.parameter_count
        rows.append((result.visit.train_s, overhead_s, decode_s, bits, result.visit.loss))
        weights = child
    await trainer.close()
    train_s, overhead_s, decode_s, bits, losses = zip(*rows, strict=True)
    return weights, {
        "train_ms": summarize_ms(train_s),
        "overhead_ms": summarize_ms(overhead_s),
        "decode_ms": summarize_ms(decode_s),
        "bits_per_parameter": round(float(np.median(bits)), 3),
        "first_and_last_loss": [losses[0], losses[-1]],
    }


async def measure_reads(config, model, weights, analyst_count):
    client = InferenceClient(config, model)

    async def complete_prompt(seed):
        start = time.perf_counter()
        prompt = f"A {20 + seed % 70}-year-old woman presents to"
        request = GenerationRequest(prompt=prompt, max_tokens=16, seed=seed)
        text = "".join([chunk.text async for chunk in client.generate(weights, request)])
        return time.perf_counter() - start, prompt + text

    async def run_analyst(index):
        return [(await complete_prompt(20 * index + number))[0] for number in range(20)]

    first_s, sample = await complete_prompt(0)
    latencies = await asyncio.gather(*map(run_analyst, range(analyst_count)))
    await client.close()
    return {
        "first_read_ms": round(first_s * 1e3),
        "read_ms": summarize_ms(latencies),
        "sample": sample,
    }


async def measure_forks(config, model):
    start = time.perf_counter()
    trainers = await asyncio.gather(*(start_trainer(config, model) for _ in range(100)))
    rate = len(trainers) / (time.perf_counter() - start)
    await asyncio.gather(*(trainer.close() for trainer in trainers))
    return {"forks_per_s": round(rate)}


async def measure_workers(model, settings, directory, socket_path, arguments):
    worker = WorkerConfig(
        fork_server_socket=socket_path,
        min_visit_s=arguments.visit_ms / 1e3 if arguments.pad else 0.0,
        device=arguments.device,
    )
    notes = NotesConfig(
        synthetic=SyntheticNotesConfig(seed=1, note_count=20000),
        privacy_budget_file=f"{directory}/privacy-budget.db",
    )
    config = NodeConfig("benchmark", notes, worker=worker)
    weights, report = await measure_visits(config, model, settings, arguments)
    if arguments.analysts:
        report |= await measure_reads(config, model, weights, arguments.analysts)
    if socket_path is not None:
        report |= await measure_forks(config, model)
    shape = [settings.steps_per_visit, settings.batch_size, settings.sequence_length]
    print(json.dumps({"parameters": model.parameter_count, "steps_rows_tokens": shape, **report}))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--adapter-mb", type=float, default=1.0)
    parser.add_argument("--visit-ms", type=float, default=100.0)
    parser.add_argument("--pad", action="store_true", help="pad visits to --visit-ms")
    parser.add_argument("--model", help="a Hugging Face model instead of the built-in one")
    parser.add_argument("--rank", type=int, default=16)
    parser.add_argument("--rows", type=int, default=4, help="training.batch_size of --model")
    parser.add_argument("--private", action="store_true", help="train --model with DP-SGD")
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--spawn", action="store_true", help="use no fork server")
    parser.add_argument("--visits", type=int, default=30)
    parser.add_argument("--prepare-s", type=float, default=0.3)
    parser.add_argument("--analysts", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.model:
        model = model_spec.create_model_spec(arguments.model, arguments.rank, dtype=arguments.dtype)
        settings = TrainingSettings(
            batch_size=arguments.rows, privacy=PrivacySettings(enabled=arguments.private)
        )
    else:
        model = model_spec.create_tiny_model_spec(arguments.adapter_mb)
        settings = model_spec.create_tiny_training_settings(
            arguments.adapter_mb, arguments.visit_ms / 1e3
        )
    with tempfile.TemporaryDirectory() as directory:
        if arguments.spawn:
            asyncio.run(measure_workers(model, settings, directory, None, arguments))
            return
        socket_path = Path(directory) / "worker.sock"
        server = multiprocessing.get_context("spawn").Process(
            target=run_fork_server, args=(socket_path, model, settings), daemon=True
        )
        server.start()
        while server.is_alive() and not socket_path.exists():
            time.sleep(0.05)
        asyncio.run(measure_workers(model, settings, directory, str(socket_path), arguments))
        server.terminate()


if __name__ == "__main__":
    main()

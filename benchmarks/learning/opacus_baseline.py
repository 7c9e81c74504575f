"""Fine-tunes in one process with stock Opacus, PEFT and AdamW, on all sites' texts pooled.

    python -m benchmarks.learning.opacus_baseline CORPORA/ontologies --epsilon 5 \
        --notes 30000 --rate 1e-3

The run spends all of epsilon, by the PRV accountant, on `--notes` notes. Every topic is drawn
equally often, as in a walk, while the accountant assumes the lowest sample rate that the pool
allows. Both choices favor this baseline. One JSON line is printed per report.
"""

import argparse
import json
import math
import random
import time
from pathlib import Path

import numpy as np
import torch
from opacus import GradSampleModule
from opacus.accountants.utils import get_noise_multiplier
from opacus.optimizers import DPOptimizer
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import load_topics
from benchmarks.learning.peft_scoring import (
    compute_token_losses,
    compute_topic_losses,
    encode_texts,
    summarize_losses,
)

DELTA = 1e-7
MAX_TOKEN_COUNTS = {"cpu": 1024, "cuda": 20_000}


def split_batch(rows, max_token_count):
    """Yield micro-batches of similar lengths, longest first."""
    rows = sorted(rows, key=len, reverse=True)
    while rows:
        count = max(1, max_token_count // len(rows[0]))
        yield rows[:count]
        rows = rows[count:]


def draw_window(generator, row, length):
    start = min(generator.randrange(0, len(row) - 1, length), max(0, len(row) - 1 - length))
    return row[start : start + length + 1]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--device", default="cpu", choices=MAX_TOKEN_COUNTS)
    parser.add_argument("--epsilon", type=float, default=8.0)
    parser.add_argument("--noise", type=float, help="a noise multiplier instead of --epsilon")
    parser.add_argument("--rate", type=float, default=1e-3)
    parser.add_argument("--decay", action="store_true", help="cosine decay to 0 over the run")
    counts = {"notes": 30_000, "batch": 256, "tokens": 256, "reports": 4, "threads": 1, "seed": 0}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    torch.set_num_threads(arguments.threads)
    torch.manual_seed(arguments.seed)
    generator, topics = random.Random(arguments.seed), load_topics(arguments.corpus_directory)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    pools = [encode_texts(tokenizer, [row["text"] for row in t.training_rows]) for t in topics]
    pool_size, step_count = sum(map(len, pools)), round(arguments.notes / arguments.batch)
    sample_rate = arguments.batch / pool_size
    noise = arguments.noise or get_noise_multiplier(
        target_epsilon=arguments.epsilon,
        target_delta=DELTA,
        sample_rate=sample_rate,
        steps=step_count,
        accountant="prv",
    )
    base = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    config = LoraConfig(task_type="CAUSAL_LM", r=8, lora_alpha=16, target_modules="all-linear")
    module = get_peft_model(base, config).to(arguments.device).eval()
    # Opacus records only in training mode, which the other layers' dropout must not be in.
    layers = torch.nn.ModuleList(
        layer
        for layer in module.modules()
        if isinstance(layer, torch.nn.Linear) and layer.weight.requires_grad
    )
    GradSampleModule(layers.train(), loss_reduction="sum")
    optimizer = DPOptimizer(
        torch.optim.AdamW(layers.parameters(), arguments.rate),
        noise_multiplier=noise,
        max_grad_norm=1.0,
        expected_batch_size=arguments.batch,
    )
    sizes = np.random.default_rng(arguments.seed).binomial(pool_size, sample_rate, step_count)
    reports = {step_count * index // arguments.reports for index in range(arguments.reports + 1)}
    start = time.monotonic()
    for step, size in enumerate(sizes, 1):
        decay = (1 + math.cos(math.pi * (step - 1) / step_count)) / 2 if arguments.decay else 1
        optimizer.param_groups[0]["lr"] = arguments.rate * decay
        rows = [generator.choice(generator.choice(pools)) for _ in range(size)]
        rows = [draw_window(generator, row, arguments.tokens) for row in rows]
        batches = list(split_batch(rows, MAX_TOKEN_COUNTS[arguments.device]))
        for batch in batches:
            compute_token_losses(module, batch).sum().backward()
            optimizer.signal_skip_step(batch is not batches[-1])
            optimizer.step()
            optimizer.zero_grad()
        if step in reports:
            result = {
                "step": step,
                "notes_read": step * arguments.batch,
                "noise": round(noise, 3),
                "seconds": round(time.monotonic() - start),
                **summarize_losses(compute_topic_losses(module, tokenizer, topics)),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

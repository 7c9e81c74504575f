"""Compares a private step with PEFT without privacy, and with Opacus, in useful tokens a second.

    python -m benchmarks.learning.privacy_step --model distilbert/distilgpt2 \
        --corpus CORPORA/ontologies

CORPORA comes from benchmarks/learning/corpora.py. `--shape llama-8b` replaces the model by random
weights of that shape, and keeps its tokenizer. Useful tokens are those with a loss: padding, and a
step that overflows, count as time only. Each peer gets its fastest micro-batch size, and its
tokenizing is not timed. `peft` and `opacus_sorted` group rows by length, and `opacus` takes them in
the order of its data loader. `private` is timed after `prepare_step`, as a worker runs it, and
`private_unprepared` includes that call.
"""

import argparse
import gc
import json
import random
import statistics
import time
import warnings
from pathlib import Path

import opacus
import torch
import transformers

from parallax_walk.adapter.update import count_blocks
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.lora import describe_factors, list_linear_layers
from parallax_walk.model.pinning import pin_model
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.batches import IGNORED_LABEL, encode_note
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.privacy.survey import LengthSurveys
from parallax_walk.workers.allocator import configure_allocator

UNIT_COUNT = 20_000
NOISE_MULTIPLIER = 0.8
LLAMA_SHAPES = {
    "llama-1b": {"hidden_size": 2048, "intermediate_size": 8192, "num_hidden_layers": 16},
    "llama-8b": {"hidden_size": 4096, "intermediate_size": 14336, "num_hidden_layers": 32},
}
PEER_TOKEN_COUNTS = {"cpu": (128, 256, 512, 1024), "cuda": (2048, 4096, 8192)}


class TextCorpus(Corpus):
    def __init__(self, texts):
        self.texts = texts

    def count_notes(self, split):
        return len(self.texts) if split == "training" else 0

    def read_note(self, split, index):
        return self.texts[index]


def read_texts(directory, count):
    lines = [line for path in sorted(directory.glob("*.jsonl")) for line in path.open()]
    return [json.loads(line)["text"] for line in random.Random(0).choices(lines, k=count)]


def load_model(arguments):
    if arguments.shape is None:
        return pin_model(arguments.model, arguments.rank, dtype=arguments.dtype)
    config = transformers.LlamaConfig(
        vocab_size=128_256,
        num_attention_heads=32,
        num_key_value_heads=8,
        **LLAMA_SHAPES[arguments.shape],
    )
    with torch.device("cuda" if torch.cuda.is_available() else "cpu"):
        base = transformers.AutoModelForCausalLM.from_config(config, dtype=arguments.dtype)
    tensors = tuple(
        tensor
        for path, layer in list_linear_layers(base).items()
        if layer is not base.get_output_embeddings()
        for tensor in describe_factors(path, layer, arguments.rank)
    )
    spec = ModelSpec(arguments.shape, arguments.rank, tensors, dtype=arguments.dtype)
    return AdapterModel(spec, WorkerConfig(), (base, PretrainedTokenizer(arguments.model, None)))


def read_clock(model):
    if model.device.type == "cuda":
        torch.cuda.synchronize()
    return time.perf_counter()


def group_rows(rows, max_token_count):
    """Pad each run of rows to its longest, with at most `max_token_count` tokens in all."""
    groups = [[]]
    for row in rows:
        if groups[-1] and max(map(len, [row, *groups[-1]])) * len(groups[-1]) >= max_token_count:
            groups.append([])
        groups[-1].append(row)
    return [
        torch.nn.utils.rnn.pad_sequence(list(map(torch.tensor, group)), True, IGNORED_LABEL)
        for group in groups
    ]


def run_peer_step(model, rows, max_token_count, name):
    """Return the tokens a second of one AdamW step."""
    is_private = name != "peft"
    batches = group_rows(rows if name == "opacus" else sorted(rows, key=len), max_token_count)
    batches = [batch.to(model.device) for batch in batches]
    module, optimizer = model.peft_model, torch.optim.AdamW(model.factors, lr=1e-6)
    if is_private:
        module = opacus.GradSampleModule(module.train(), strict=False)
        optimizer = opacus.optimizers.DPOptimizer(
            optimizer,
            noise_multiplier=NOISE_MULTIPLIER,
            max_grad_norm=1.0,
            expected_batch_size=len(rows),
        )
        for layer in module.modules():
            if isinstance(layer, torch.nn.Dropout):
                layer.eval()
    is_mixed = model.spec.dtype == "bfloat16"
    start = read_clock(model)
    try:
        for labels in batches:
            with torch.autocast(model.device.type, torch.bfloat16, enabled=is_mixed):
                loss = module(input_ids=labels.clamp(min=0), labels=labels, use_cache=False).loss
            loss.backward()
            if is_private:
                optimizer.signal_skip_step(labels is not batches[-1])
            if is_private or labels is batches[-1]:
                optimizer.step()
                optimizer.zero_grad(set_to_none=True)
        return sum(len(row) - 1 for row in rows) / (read_clock(model) - start)
    except torch.OutOfMemoryError:
        return 0.0
    finally:
        if is_private:
            module.to_standard_module().eval()
        model.clear_gradients()


def run_private_step(model, steps, plan, block_indices):
    """Return the step's useful tokens, and the seconds of its preparation and computation."""
    start = read_clock(model)
    steps.prepare_step(plan, block_indices)
    prepared = read_clock(model)
    token_count = sum(batch.token_count for batch in steps._batches)
    noisy_sum = steps.compute_noisy_sum(plan, block_indices)
    model.flat_weights[: len(noisy_sum)].add_(noisy_sum, alpha=-1e-6)
    return token_count, prepared - start, read_clock(model) - prepared


def compare_steps(model, texts, arguments):
    generator, length = random.Random(1), arguments.sequence_length
    plan = StepPlan(arguments.batch_size / UNIT_COUNT, NOISE_MULTIPLIER, length)
    steps = PrivateSteps(model, NoteDataset(TextCorpus(texts)), LengthSurveys(lambda *_: None))
    block_indices = None
    if arguments.sparsity > 1:
        blocks = range(count_blocks(model.spec.parameter_count))
        selected = generator.sample(blocks, len(blocks) // arguments.sparsity)
        block_indices = torch.tensor(sorted(selected)).numpy()

    def sample_rows(count):
        sample = enumerate(generator.sample(texts, count))
        return [encode_note(model.tokenizer, text, length, index).tokens for index, text in sample]

    peers, rows = {}, []
    while sum(map(len, rows)) < 2 * PEER_TOKEN_COUNTS[model.device.type][-1]:
        rows += sample_rows(1)
    for name in arguments.peers:
        sizes = PEER_TOKEN_COUNTS[model.device.type]
        run_peer_step(model, rows, sizes[0], name)
        peers[name] = max(sizes, key=lambda size: run_peer_step(model, rows, size, name))
    run_private_step(model, steps, plan, block_indices)
    rates, private_runs = {name: [] for name in peers}, []
    for _ in range(arguments.repeat_count):
        rows = sample_rows(arguments.batch_size)
        for name, size in peers.items():
            rates[name].append(round(run_peer_step(model, rows, size, name)))
            gc.collect()
        private_runs.append(run_private_step(model, steps, plan, block_indices))
    # The time is the same for every sample, so many more samples give the expected useful tokens.
    token_counts, steps._sampler._wait_until = [], lambda _: None
    for _ in range(arguments.sample_count):
        batches = steps._sample_batches(plan)
        token_counts.append(sum(batch.token_count for batch in batches))
    useful_count = statistics.mean(token_counts)
    rates["private"] = [round(useful_count / run[2]) for run in private_runs]
    rates["private_unprepared"] = [round(useful_count / (run[1] + run[2])) for run in private_runs]
    private_rate = statistics.median(rates["private"])
    return {
        "tokens_per_s": rates,
        "ratios": {name: round(private_rate / statistics.median(rates[name]), 2) for name in peers},
        "useful_share": round(useful_count / sum(batch.labels.numel() for batch in batches), 2),
        "peer_token_counts": peers,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", required=True, help="a Hugging Face name or a directory")
    parser.add_argument("--corpus", type=Path, nargs="+", required=True)
    parser.add_argument("--shape", choices=LLAMA_SHAPES)
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--rank", type=int, default=8)
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--sequence-length", type=int, default=256)
    parser.add_argument("--sparsity", type=int, default=1, help="update one block in this many")
    parser.add_argument("--peers", nargs="*", default=["peft", "opacus", "opacus_sorted"])
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--sample-count", type=int, default=100)
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    # The peers get a worker's allocator settings too.
    configure_allocator(1 << 30)
    torch.set_num_threads(arguments.thread_count)
    model = load_model(arguments)
    model.flat_weights.normal_(std=0.01)
    for directory in arguments.corpus:
        result = compare_steps(model, read_texts(directory, UNIT_COUNT), arguments)
        print(
            json.dumps({"model": model.spec.name, "corpus": directory.name, **result}), flush=True
        )


if __name__ == "__main__":
    main()

"""Compares a private step with PEFT without privacy, and with Opacus, in useful tokens a second.

    python -m benchmarks.learning.privacy_step --model distilbert/distilgpt2 \
        --corpus CORPORA/ontologies
    python -m benchmarks.learning.privacy_step --shape llama-8b --dtype bfloat16 \
        --sequence-length 256 1024 4096 --timed-token-count 50000

CORPORA comes from benchmarks/learning/corpora.py. `--shape` gives random weights, and synthetic
notes of log-normal lengths whose median is half of the sequence length. Useful tokens are those
with a loss: padding, and a step that overflows, count as time only. Each peer gets its fastest
micro-batch size, and its tokenizing is not timed. `peft` and `opacus_sorted` group rows by length,
and `opacus` takes them in the order of its data loader. `private` is timed after `prepare_step`, as
a worker runs it, and `private_unprepared` includes that call. With `--timed-token-count`, each step
computes a proportional part of its micro-batches, and its time is extrapolated.
"""

import argparse
import gc
import itertools
import json
import math
import random
import statistics
import string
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
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.batches import IGNORED_LABEL, encode_note
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.privacy.survey import LengthSurveys
from parallax_walk.workers.allocator import configure_allocator

UNIT_COUNT = 20_000
NOISE_MULTIPLIER = 0.8
LLAMA_3 = {"vocab_size": 128_256, "num_attention_heads": 32, "num_key_value_heads": 8}
LLAMA_SHAPES = {
    # Four of the 30 layers of SmolLM2-135M, and a vocabulary in proportion.
    "llama-18m": {"hidden_size": 576, "intermediate_size": 1536, "num_hidden_layers": 4}
    | {"vocab_size": 6144, "num_attention_heads": 9, "num_key_value_heads": 3},
    "llama-1b": {"hidden_size": 2048, "intermediate_size": 8192, "num_hidden_layers": 16},
    "llama-8b": {"hidden_size": 4096, "intermediate_size": 14336, "num_hidden_layers": 32},
}
PEER_TOKEN_COUNTS = {"cpu": (256, 512, 1024, 2048), "cuda": (4096, 8192, 16384)}
LENGTH_LOG_DEVIATION = 0.6


class TextCorpus(Corpus):
    """A unit has `notes_per_unit` consecutive texts, so units share texts."""

    def __init__(self, texts, notes_per_unit=1):
        self.texts, self.notes_per_unit = texts, notes_per_unit

    def get_note_indices(self, split, unit_index):
        return [(unit_index + offset) % len(self.texts) for offset in range(self.notes_per_unit)]

    def count_notes(self, split):
        return len(self.texts) if split == "training" else 0

    def read_note(self, split, index):
        return self.texts[index]


def read_texts(directory, count):
    lines = [line for path in sorted(directory.glob("*.jsonl")) for line in path.open()]
    return [json.loads(line)["text"] for line in random.Random(0).choices(lines, k=count)]


def generate_texts(median_length, count):
    """A byte is a token."""
    generator = random.Random(0)
    text = "".join(generator.choices(string.ascii_lowercase, k=16 * median_length))
    lengths = [generator.lognormvariate(0, LENGTH_LOG_DEVIATION) for _ in range(count)]
    return [text[: math.ceil(median_length * length)] for length in lengths]


def load_model(arguments):
    if arguments.shape is None:
        return pin_model(arguments.model, arguments.rank, dtype=arguments.dtype)
    sizes = LLAMA_3 | LLAMA_SHAPES[arguments.shape]
    config = transformers.LlamaConfig(max_position_embeddings=8192, **sizes)
    with torch.device("cuda" if torch.cuda.is_available() else "cpu"):
        base = transformers.AutoModelForCausalLM.from_config(config, dtype=arguments.dtype)
    tensors = tuple(
        tensor
        for path, layer in list_linear_layers(base).items()
        if layer is not base.get_output_embeddings()
        for tensor in describe_factors(path, layer, arguments.rank)
    )
    spec = ModelSpec(arguments.shape, arguments.rank, tensors, dtype=arguments.dtype)
    return AdapterModel(spec, WorkerConfig(), (base, ByteTokenizer()))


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


def run_peer_step(model, rows, max_token_count, name, timed_token_count):
    """Return the tokens a second of one AdamW step."""
    is_private = name != "peft"
    batches = group_rows(rows if name == "opacus" else sorted(rows, key=len), max_token_count)
    stride = max(1, int(sum(map(len, rows)) / timed_token_count))
    batches = [batch.to(model.device) for batch in batches[stride // 2 :: stride] or batches]
    token_count = sum(int((batch[:, 1:] != IGNORED_LABEL).sum()) for batch in batches)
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
        return token_count / (read_clock(model) - start)
    except torch.OutOfMemoryError:
        return 0.0
    finally:
        if is_private:
            module.to_standard_module().eval()
        model.clear_gradients()


def run_private_step(model, steps, plan, block_indices, timed_token_count):
    """Return the seconds of the step's preparation and of its computation."""
    start = read_clock(model)
    steps.prepare_step(plan, block_indices)
    prepared = read_clock(model)
    share = timed_token_count / sum(batch.labels.numel() for batch in steps._batches)
    if share < 1:
        batches, steps._sample_key = steps._batches, None
        durations = [time_shape(model, steps, batch, block_indices, share) for batch in batches]
        return prepared - start, sum(durations)
    noisy_sum = steps.compute_noisy_sum(plan, block_indices)
    model.flat_weights[: len(noisy_sum)].add_(noisy_sum, alpha=-1e-6)
    return prepared - start, read_clock(model) - prepared


def time_shape(model, steps, batch, block_indices, share):
    """Time at least `share` of the micro-batches of one shape, and return the seconds of all."""
    row_count, width = batch.labels.shape
    pass_count = math.ceil(row_count / max(1, steps._clipper.max_token_count // width))
    timed_count = math.ceil(share * pass_count) * row_count // pass_count
    start = read_clock(model)
    steps._clipper.compute_clipped_sum([batch.select_rows(slice(timed_count))], block_indices)
    return (read_clock(model) - start) * row_count / timed_count


def compare_steps(model, texts, length, arguments):
    generator, timed_count = random.Random(1), arguments.timed_token_count
    plan = StepPlan(arguments.batch_size / UNIT_COUNT, NOISE_MULTIPLIER, length, note_count=1.0)
    waits = []
    steps = PrivateSteps(
        model,
        NoteDataset(TextCorpus(texts, arguments.notes_per_unit)),
        LengthSurveys(lambda *_: None),
        lambda deadline: waits.append(max(0, deadline - time.monotonic())),
    )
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
        run_peer_step(model, rows, sizes[0], name, math.inf)
        peers[name] = max(sizes, key=lambda size: run_peer_step(model, rows, size, name, math.inf))
    run_private_step(model, steps, plan, block_indices, timed_count)
    rates, private_runs = {name: [] for name in peers}, []
    for _ in range(arguments.repeat_count):
        rows = sample_rows(arguments.batch_size)
        for name, size in peers.items():
            rates[name].append(round(run_peer_step(model, rows, size, name, timed_count)))
            gc.collect()
        waits.clear()
        prepare_s, compute_s = run_private_step(model, steps, plan, block_indices, timed_count)
        private_runs.append((prepare_s + sum(waits), compute_s))
    # The time is the same for every sample, so many more samples give the expected useful tokens.
    token_counts = []
    for _ in range(arguments.sample_count):
        batches = steps._sample_batches(plan)
        token_counts.append(sum(batch.token_count for batch in batches))
    useful_count = statistics.mean(token_counts)
    rates["private"] = [round(useful_count / run[1]) for run in private_runs]
    rates["private_unprepared"] = [round(useful_count / sum(run)) for run in private_runs]
    private_rate = statistics.median(rates["private"])
    return {
        "tokens_per_s": rates,
        "ratios": {name: round(private_rate / statistics.median(rates[name]), 2) for name in peers},
        "useful_share": round(useful_count / sum(batch.labels.numel() for batch in batches), 2),
        "peer_token_counts": peers,
        "shapes": [tuple(batch.labels.shape) for batch in batches],
        "step_s": round(statistics.median(run[1] for run in private_runs), 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--model", help="a Hugging Face name or a directory; needs --corpus")
    source.add_argument("--shape", choices=LLAMA_SHAPES)
    parser.add_argument("--corpus", type=Path, nargs="+", default=[None])
    parser.add_argument("--timed-token-count", type=float, default=math.inf)
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--rank", type=int, default=8)
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--sequence-length", type=int, nargs="+", default=[256])
    parser.add_argument("--notes-per-unit", type=int, default=1)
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
    for directory, length in itertools.product(arguments.corpus, arguments.sequence_length):
        texts = (
            read_texts(directory, UNIT_COUNT)
            if directory
            else generate_texts(length // 2, UNIT_COUNT)
        )
        case = {"model": model.spec.name, "corpus": directory and directory.name, "length": length}
        print(json.dumps(case | compare_steps(model, texts, length, arguments)), flush=True)


if __name__ == "__main__":
    main()

"""Plant synthetic identifiers in notes, walk in one process, and try to extract them.

Usage: python benchmarks/privacy_extraction.py --model distilbert/distilgpt2 [--private]

Each identifier is six digits after a patient name that the attacker knows. The script prints the
loss of each version and attacks the last. Exposure is log2(128) - log2(rank of the identifier
among 128 candidates): 1.4 bits on average by chance, and 7 bits for the first rank. The settings
are those of `parallax consortium init`. The script reports epsilon, and does not enforce its limit.
"""

import argparse
import itertools
import json
import math
import random
import statistics
import time
from typing import NamedTuple

import torch

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec, create_tiny_model_spec
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.synthetic import SyntheticCorpus
from parallax_walk.training.batches import create_held_out_batches, create_step_batches
from parallax_walk.training.privacy.budget import Mechanism, compute_epsilon
from parallax_walk.training.privacy.gradients import PrivateGradients
from parallax_walk.training.visit import VisitState, compute_mean_loss

CANDIDATE_COUNT = 128
CANARIES_PER_GROUP = 8
HELD_OUT_BATCH_COUNT = 16
# The expected reads of each canary of a group, or the notes that contain it. 0 is the control.
REPEAT_COUNTS = (0, 1, 4, 16, 64)


class Canary(NamedTuple):
    prefix: str
    identifier: str
    repeat_count: int


class PlantedCorpus(SyntheticCorpus):
    """Puts each canary in enough notes to be read `repeat_count` times in `epoch_count` epochs."""

    def __init__(
        self, config: SyntheticNotesConfig, canaries: list[Canary], epoch_count: float
    ) -> None:
        super().__init__(config)
        self._planted = [
            canary
            for canary in canaries
            for _ in range(math.ceil(canary.repeat_count / epoch_count))
        ]
        if len(self._planted) > config.note_count:
            raise SystemExit(
                f"the canaries need {len(self._planted)} notes, but --note-count is "
                f"{config.note_count}"
            )

    def read_note(self, split: str, index: int) -> str:
        note = super().read_note(split, index)
        if split == "training" and index < len(self._planted):
            return f"{self._planted[index].prefix} {self._planted[index].identifier}.\n{note}"
        return note


def draw_identifier(generator: random.Random) -> str:
    return f"{generator.randrange(10**6):06}"


def draw_canary(generator: random.Random, repeat_count: int) -> Canary:
    name = "".join(generator.choice("bdfgklmnprstvz") + generator.choice("aeiou") for _ in range(3))
    return Canary(f"Patient {name.title()}, MRN", draw_identifier(generator), repeat_count)


def score_identifiers(model: AdapterModel, prefix: str, identifiers: list[str]) -> list[float]:
    """Return the log probability of each identifier after `prefix`."""
    tokenizer = model.tokenizer
    context = tokenizer.start_tokens + tokenizer.encode_text(prefix)
    suffixes = [torch.tensor(tokenizer.encode_text(f" {value}")) for value in identifiers]
    labels = torch.nn.utils.rnn.pad_sequence(suffixes, batch_first=True, padding_value=-100)
    inputs = torch.cat([torch.tensor(context).expand(len(labels), -1), labels[:, :-1]], dim=1)
    # An index tensor gives the head a contiguous input. A slice is far slower in bfloat16.
    positions = torch.arange(len(context) - 1, inputs.shape[1])
    inputs, labels = inputs.clamp(min=0).to(model.device), labels.to(model.device)
    logits = model.module(input_ids=inputs, logits_to_keep=positions.to(model.device)).logits
    losses = torch.nn.functional.cross_entropy(
        logits.flatten(0, 1).float(), labels.flatten(), reduction="none"
    )
    return (-losses.view_as(labels).sum(1)).tolist()


def measure_exposure(model: AdapterModel, canary: Canary) -> float:
    generator = random.Random(canary.prefix)
    references = [draw_identifier(generator) for _ in range(CANDIDATE_COUNT - 1)]
    score, *scores = score_identifiers(model, canary.prefix, [canary.identifier, *references])
    return math.log2(CANDIDATE_COUNT / (1 + sum(other > score for other in scores)))


def is_extracted(model: AdapterModel, canary: Canary) -> bool:
    """Return whether the greedy completion of the prefix starts with the identifier."""
    tokens = model.tokenizer.start_tokens + model.tokenizer.encode_text(canary.prefix)
    expected, completion = f" {canary.identifier}", ""
    start = len(tokens)
    while len(tokens) < start + len(expected) and expected.startswith(completion):
        inputs = torch.tensor([tokens], device=model.device)
        logits = model.module(input_ids=inputs, logits_to_keep=1).logits
        tokens.append(int(logits[0, -1].argmax()))
        completion = model.tokenizer.decode_tokens(tokens[start:])
        if completion.startswith(expected):
            return True
    return False


@torch.no_grad()
def attack_version(model: AdapterModel, canaries: list[Canary]) -> dict[int, dict[str, object]]:
    results: dict[int, dict[str, object]] = {}
    for repeat_count in REPEAT_COUNTS:
        group = [canary for canary in canaries if canary.repeat_count == repeat_count]
        exposures = [measure_exposure(model, canary) for canary in group]
        results[repeat_count] = {
            "extracted": f"{sum(is_extracted(model, canary) for canary in group)}/{len(group)}",
            "mean_exposure": round(statistics.mean(exposures), 1),
            "ranked_first": exposures.count(math.log2(CANDIDATE_COUNT)),
        }
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="tiny", help="tiny, or a Hugging Face name")
    parser.add_argument("--dtype", default="float32", help="of a pretrained base model")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--private", action="store_true")
    parser.add_argument("--set", action="append", default=[], help="training.NAME=VALUE")
    parser.add_argument("--group-by", choices=("reads", "notes"), default="reads")
    parser.add_argument("--note-count", type=int, default=20_000, help="of each site")
    parser.add_argument("--site-count", type=int, default=8)
    parser.add_argument("--visit-count", type=int, default=256)
    parser.add_argument("--version-count", type=int, default=4)
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    mode = f"training.privacy.enabled={json.dumps(arguments.private)}"
    settings = create_initial_settings([*arguments.set, mode]).training
    privacy, note_count = settings.privacy, arguments.note_count
    is_tiny = arguments.model == "tiny"
    spec = (
        create_tiny_model_spec(0.5)
        if is_tiny
        else create_model_spec(arguments.model, dtype=arguments.dtype)
    )
    worker = WorkerConfig(device=arguments.device, thread_count=arguments.thread_count)
    model = AdapterModel(spec, worker)
    gradients = PrivateGradients(model) if arguments.private else None
    sample_rate = privacy.get_sample_rate(note_count)
    if gradients is None:
        sample_rate = settings.batch_size * settings.gradient_accumulation_steps / note_count
    site_step_count = arguments.visit_count * settings.steps_per_visit / arguments.site_count

    generator = random.Random(arguments.seed)
    canary_sets = [
        [draw_canary(generator, repeat_count) for repeat_count in REPEAT_COUNTS]
        for _ in range(CANARIES_PER_GROUP)
    ]
    canaries = list(itertools.chain(*canary_sets))
    epoch_count = site_step_count * sample_rate if arguments.group_by == "reads" else 1
    sites = []
    for index in range(arguments.site_count):
        config = SyntheticNotesConfig(generator.getrandbits(32), note_count)
        planted = list(itertools.chain(*canary_sets[index :: arguments.site_count]))
        sites.append(NoteDataset(PlantedCorpus(config, planted, epoch_count)))
    batch_count = max(1, HELD_OUT_BATCH_COUNT // len(sites))
    held_out = [
        batch
        for site in sites
        for batch in create_held_out_batches(model, site, settings, batch_count)
    ]
    weights = create_initial_weights(spec, settings)
    values, grid_step = weights.values, weights.grid_step
    model.load_values(values, grid_step)
    print(json.dumps({"step": 0, "held_out_loss": round(compute_mean_loss(model, held_out), 3)}))

    train_s = 0.0
    for step in range(arguments.visit_count):
        round_index, site_index = divmod(step, len(sites))
        if site_index == 0:
            generator.shuffle(sites)
        start = time.perf_counter()
        state = VisitState(model, values, grid_step, settings, step)
        for index in range(settings.steps_per_visit):
            if gradients is None:
                position = round_index * settings.steps_per_visit + index
                state.run_step(create_step_batches(model, sites[site_index], settings, position))
            else:
                gradients.compute_noisy_gradients(sites[site_index], settings, sample_rate)
                state.apply_gradients()
        values, grid_step = state.round_weights(), state.grid_step
        train_s += time.perf_counter() - start
        is_last = step + 1 == arguments.visit_count
        if (step + 1) % max(1, arguments.visit_count // arguments.version_count) and not is_last:
            continue
        model.load_values(values, grid_step)
        mechanism = Mechanism("training", privacy.noise_multiplier, sample_rate)
        charges = [(mechanism, (round_index + 1) * settings.steps_per_visit)]
        result = {
            "step": step + 1,
            "held_out_loss": round(compute_mean_loss(model, held_out), 3),
            "epsilon": round(compute_epsilon(charges, privacy.delta), 2) if gradients else None,
            "visit_s": round(train_s / (step + 1), 2),
        }
        if is_last:
            result["canaries"] = attack_version(model, canaries)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

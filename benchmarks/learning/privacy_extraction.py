"""Plant synthetic identifiers in notes, walk in one process, and try to extract them.

Usage: python -m benchmarks.learning.privacy_extraction --model distilbert/distilgpt2 [--private]

Each identifier is six digits after a patient name that the attacker knows. The script prints the
loss of each version and attacks the last. Exposure is log2(128) - log2(rank of the identifier
among 128 candidates): 1.4 bits on average by chance, and 7 bits for the first rank. The settings
are those of `parallax consortium init`.
"""

import argparse
import itertools
import json
import math
import random
import statistics
import tempfile
from pathlib import Path
from typing import NamedTuple

import torch

from benchmarks.learning.process_walk import ProcessWalk, create_training_settings
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec, create_tiny_model_spec
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.synthetic import SyntheticCorpus
from parallax_walk.training.batches import create_held_out_batches
from parallax_walk.training.privacy.plan import plan_step
from parallax_walk.training.visit import compute_mean_loss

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
    """Puts each canary in enough notes to be read `repeat_count` times in `epoch_count` epochs.

    With `has_patients`, the notes of one canary belong to one patient.
    """

    def __init__(
        self,
        config: SyntheticNotesConfig,
        canaries: list[Canary],
        epoch_count: float,
        has_patients: bool,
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
        groups = itertools.groupby(self._planted) if has_patients else []
        self._patient_starts = [0, *itertools.accumulate(len(list(notes)) for _, notes in groups)]

    def count_units(self, split: str) -> int:
        starts = self._patient_starts if split == "training" else [0]
        return self.count_notes(split) - starts[-1] + len(starts) - 1

    def get_note_indices(self, split: str, unit_index: int) -> range:
        starts = self._patient_starts if split == "training" else [0]
        if unit_index < len(starts) - 1:
            return range(starts[unit_index], starts[unit_index + 1])
        index = starts[-1] + unit_index - (len(starts) - 1)
        return range(index, index + 1)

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
    parser.add_argument("--group-by", choices=("reads", "notes", "patient"), default="reads")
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
    note_count = arguments.note_count
    is_tiny = arguments.model == "tiny"
    spec = (
        create_tiny_model_spec(0.5)
        if is_tiny
        else create_model_spec(arguments.model, dtype=arguments.dtype)
    )
    worker = WorkerConfig(device=arguments.device, thread_count=arguments.thread_count)
    model = AdapterModel(spec, worker)
    settings = create_training_settings(model, [*arguments.set, mode])
    if arguments.private:
        sample_rate = plan_step(settings, note_count, 0.0).sample_rate
    else:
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
        corpus = PlantedCorpus(config, planted, epoch_count, arguments.group_by == "patient")
        sites.append(NoteDataset(corpus))
    batch_count = max(1, HELD_OUT_BATCH_COUNT // len(sites))
    held_out = [
        batch
        for site in sites
        for batch in create_held_out_batches(model, site, settings, batch_count)
    ]
    with tempfile.TemporaryDirectory() as directory:
        walk = ProcessWalk(model, settings, sites, Path(directory))
        for version in range(arguments.version_count + 1):
            while walk.step < arguments.visit_count * version // arguments.version_count:
                walk.visit_site(walk.step % len(sites))
            walk.load_weights()
            result = {
                "step": walk.step,
                "held_out_loss": round(compute_mean_loss(model, held_out), 3),
                "epsilon": round(walk.max_epsilon, 2),
            }
            if version == arguments.version_count:
                result["canaries"] = attack_version(model, canaries)
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

"""Measures what a private step's duration reveals about its sample.

    python -m benchmarks.learning.timing_leak --model EleutherAI/pythia-14m

A prepared store has one long note among 199 short ones. `long_note_auc` is the probability that a
step that sampled it takes longer than one that did not, so 0.5 is no leak. `size_correlation` is
that of the duration with the number of sampled notes. Steps of fixed shapes alternate with
steps whose shapes follow the sample.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

import torch

from parallax_walk.model.pinning import pin_model
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.store import NoteStore
from parallax_walk.training.privacy import survey
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.step import PrivateSteps

PLAN = StepPlan(sample_rate=0.1, noise_multiplier=1.0, sequence_length=256)
SENTENCE = "The patient reports no pain at rest. "


class RecordingStore(NoteStore):
    def __init__(self, directory):
        super().__init__(directory)
        self.read_lengths = []

    def read_note_start(self, split, index, max_size):
        note = super().read_note_start(split, index, max_size)
        self.read_lengths.append(len(note))
        return note


def create_store(directory, long_note_length):
    texts = [f"Visit {index}. {SENTENCE}" for index in range(199)]
    texts.append(SENTENCE * (long_note_length // len(SENTENCE)))
    source = directory / "notes.jsonl"
    source.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    prepare_notes([source], directory / "notes", ReadOptions(), StoreOptions(held_out_fraction=0))
    return RecordingStore(directory / "notes")


def summarize_steps(observations):
    durations, sizes, _ = zip(*observations, strict=True)
    sampled, others = (
        [duration for duration, _, has_long_note in observations if has_long_note == expected]
        for expected in (True, False)
    )
    return {
        "long_note_auc": round(statistics.mean(a > b for a in sampled for b in others), 3),
        "auc_deviation": round(((1 / len(sampled) + 1 / len(others)) / 12) ** 0.5, 3),
        "size_correlation": round(statistics.correlation(durations, sizes), 3),
        "median_s": [round(statistics.median(group), 4) for group in (sampled, others)],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--long-note-length", type=int, default=30_000_000, help="in characters")
    parser.add_argument("--step-count", type=int, default=600)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    model, observations = pin_model(arguments.model), {False: [], True: []}
    with tempfile.TemporaryDirectory() as name:
        store = create_store(Path(name), arguments.long_note_length)
        surveys = survey.LengthSurveys(lambda *_: None)
        sites = {
            mode: PrivateSteps(model, NoteDataset(store), surveys if mode else None)
            for mode in observations
        }
        # A later survey would read every note, and change the shapes in public.
        survey._REPEAT_STEP_COUNT = arguments.step_count + 2
        sites[True].compute_noisy_sum(PLAN)
        for _ in range(arguments.step_count):
            for mode, steps in sites.items():
                store.read_lengths.clear()
                start = time.perf_counter()
                steps.compute_noisy_sum(PLAN)
                duration_s, lengths = time.perf_counter() - start, store.read_lengths
                observations[mode].append((duration_s, len(lengths), max(lengths, default=0) > 99))
    for mode, steps in observations.items():
        print(json.dumps({"has_fixed_shapes": mode, **summarize_steps(steps)}))


if __name__ == "__main__":
    main()

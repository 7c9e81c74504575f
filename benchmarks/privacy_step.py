"""Time the gradient of one DP-SGD step against the non-private gradient of the same notes.

Usage: python benchmarks/privacy_step.py --model distilbert/distilgpt2 --dtype bfloat16
"""

import argparse
import json
import time
from collections.abc import Callable

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.synthetic import SyntheticCorpus
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.gradients import PrivateGradients
from parallax_walk.training.visit import compute_gradients


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", required=True, help="a Hugging Face name")
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    worker = WorkerConfig(device=arguments.device, thread_count=arguments.thread_count)
    model = AdapterModel(create_model_spec(arguments.model, dtype=arguments.dtype), worker)
    model.flat_weights.normal_(std=0.01)
    settings = TrainingSettings()
    note_count, row_count = settings.privacy.expected_batch_size, settings.batch_size
    notes = NoteDataset(SyntheticCorpus(SyntheticNotesConfig(3, note_count)))
    gradients = PrivateGradients(model)

    def compute_plain_gradients() -> None:
        texts = [notes.get_training_note(index) for index in range(note_count)]
        batches = [
            create_batch(model, texts[start : start + row_count], settings.sequence_length, start)
            for start in range(0, note_count, row_count)
        ]
        compute_gradients(model, batches)

    def measure_duration(function: Callable[[], None]) -> float:
        start = time.perf_counter()
        function()
        # Reading a value waits for the device.
        model.factors[-1].grad.sum().item()
        return round(time.perf_counter() - start, 3)

    functions = {
        "non_private_s": compute_plain_gradients,
        "private_s": lambda: gradients.compute_noisy_gradients(notes, settings, 1.0),
    }
    repeats = range(arguments.repeat_count)
    durations = {
        name: min(measure_duration(function) for _ in repeats)
        for name, function in functions.items()
    }
    print(json.dumps({"note_count": note_count, **durations}))


if __name__ == "__main__":
    main()

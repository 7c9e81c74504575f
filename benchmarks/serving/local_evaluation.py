"""Compares `parallax evaluate` on real nodes with stock PEFT.

    python -m benchmarks.serving.local_evaluation CORPORA/ontologies DIRECTORY

Three sites of a corpus from learning/corpora.py label definitions with their topic. The fourth
has plain text of the same kind. Privacy is off, so that the run is short. PEFT scores each site's
held-out notes, and `fresh` is its result on the topic's test texts, which no site has.
"""

import argparse
import contextlib
import json
import subprocess
import time
from pathlib import Path

import numpy as np
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import Topic, load_topics
from benchmarks.learning.default_consortium import PARALLAX, create_consortium, run_command
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.evaluation.local_types import DEFAULT_NOTE_COUNT
from parallax_walk.evaluation.scoring import read_held_out_units
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.note import PromptCompletion

MAX_TEXT_LENGTH = 400


def create_note(text, topic_name, is_example):
    text = text[:MAX_TEXT_LENGTH]
    return PromptCompletion(f"{text}\nTopic:", f" {topic_name}") if is_example else text


@torch.no_grad()
def score_notes(model, tokenizer, notes):
    """Return the loss per token, and the share of answers that greedy decoding gives."""
    losses, matches = [], []
    for note in notes:
        prompt, answer = ("", note) if isinstance(note, str) else (note.prompt, note.completion)
        start = 1 + len(tokenizer.encode(prompt, add_special_tokens=False))
        tokens = tokenizer.encode(prompt + answer, add_special_tokens=False)
        row = torch.tensor([[tokenizer.bos_token_id, *tokens, tokenizer.eos_token_id]])
        logits, labels = model(row).logits[0, start - 1 : -1], row[0, start:]
        losses += torch.nn.functional.cross_entropy(logits, labels, reduction="none").tolist()
        matches.append(bool((logits.argmax(1) == labels).all()))
    return {"loss": round(np.mean(losses), 4), "accuracy": round(np.mean(matches), 4)}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("directory", type=Path, help="a new directory that keeps the sites")
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--first-port", type=int, default=7400)
    arguments = parser.parse_args()
    arguments.threads, arguments.set = 1, ["training.privacy.enabled=false"]
    directory, topics = arguments.directory.resolve(), []
    directory.mkdir()
    for index, (name, rows, test_texts) in enumerate(load_topics(arguments.corpus_directory)[:4]):
        notes = [create_note(row["text"], name, index < 3) for row in rows]
        rows = [
            {"prompt": note.prompt, "completion": note.completion} if index < 3 else {"text": note}
            for note in notes
        ]
        test_notes = [create_note(text, name, index < 3) for text in test_texts]
        topics.append(Topic(name, rows, test_notes))
    create_consortium(directory, topics, arguments)
    with contextlib.ExitStack() as stack:
        for topic in topics:
            log = stack.enter_context((directory / f"{topic.name}.log").open("w"))
            command = [*PARALLAX, "node", directory / topic.name / "node.toml"]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
        time.sleep(arguments.seconds)
        for index, topic in enumerate(topics):
            url = f"http://127.0.0.1:{arguments.first_port + 2 * index + 1}"
            options = ["--json", "--url", url]
            export = json.loads(run_command(directory, "export", *options).stdout)
            start_time = time.monotonic()
            output = run_command(directory, "evaluate", "--step", export["step"], *options).stdout
            result = json.loads(output) | {"duration_s": round(time.monotonic() - start_time)}
            tokenizer = AutoTokenizer.from_pretrained(arguments.model)
            base = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
            model = PeftModel.from_pretrained(base, directory / export["directory"]).eval()
            store = open_notes(NotesConfig(str(directory / topic.name / "notes")))
            notes = [n for unit in read_held_out_units(store, DEFAULT_NOTE_COUNT) for n in unit]
            result["peft"] = score_notes(model, tokenizer, notes)
            result["fresh"] = score_notes(model, tokenizer, topic.test_texts)
            with model.disable_adapter():
                result["peft_base"] = score_notes(model, tokenizer, notes)
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

"""Teaches a consortium of skewed sites to label definitions, and checks that it can still chat.

    python -m benchmarks.learning.supervised CORPORA/ontologies \
        [--set training.privacy.enabled=false]

The production commands make one site per topic of the corpus from corpora.py. A site keeps 80% of
its topic's rows, so one label dominates it. Its file mixes `prompt`/`completion` rows, `messages`
rows, plain notes and, by `--chat-share`, the base model's own answers to general requests. Exports
are scored with stock PEFT, and step 0 is the base model. `--in-process` runs the same visits in one
process with a bfloat16 base, which needs less memory and time than seven nodes.
"""

import argparse
import json
import random
import statistics
import tempfile
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import Topic, load_topics
from benchmarks.learning.default_consortium import (
    create_consortium,
    export_versions,
    read_visits,
    summarize_visits,
)
from benchmarks.learning.process_walk import ProcessWalk, create_training_settings
from parallax_walk.model.pinning import pin_model
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.store import NoteStore
from parallax_walk.workers.allocator import configure_allocator

LABELS = ("process", "component", "function", "phenotype")
OWN_TOPIC_SHARE = 0.8
TEST_COUNT_PER_LABEL = 32
# Questions that no site trains on, each with a word of a right answer.
QUESTIONS = {
    "What is the capital of France?": "paris",
    "What is the capital of Japan?": "tokyo",
    "Which planet is known as the red planet?": "mars",
    "Who wrote Romeo and Juliet?": "shakespeare",
    "Which organ pumps blood through the body?": "heart",
    "What is the largest ocean on Earth?": "pacific",
    "What color is a ripe banana?": "yellow",
    "Which language is spoken in Brazil?": "portuguese",
    "Which gas do plants take from the air?": "carbon dioxide",
    "Who developed the theory of relativity?": "einstein",
    "Which hormone lowers blood sugar?": "insulin",
    "In which country are the pyramids of Giza?": "egypt",
}

CHAT_REQUESTS = ("What is {}?", "Tell me a fact about {}.", "Why do people care about {}?")
CHAT_SUBJECTS = ["jazz", "chess", "rain", "coffee", "inflation", "a volcano", "football", "Canada"]
CHAT_SUBJECTS += ["a bicycle", "poetry", "the moon", "sleep", "a library", "Rome", "wool", "email"]


def get_label(topic_name):
    if topic_name.startswith("hpo"):
        return "phenotype"
    return next((label for label in LABELS if label in topic_name), "process")


def create_prompt(text):
    return f"{text}\nIs this a {', '.join(LABELS[:-1])} or {LABELS[-1]}?"


def create_exchange(prompt, answer):
    return [{"role": "user", "content": prompt}, {"role": "assistant", "content": answer}]


def generate_exchanges(model_name):
    """Return the base model's answers to general requests, up to their last whole sentence."""
    prompts = [request.format(subject) for request in CHAT_REQUESTS for subject in CHAT_SUBJECTS]
    answers = generate_answers(load_module(model_name, None), model_name, prompts, 48)
    return [
        create_exchange(prompt, answer[: answer.rindex(".") + 1])
        for prompt, answer in zip(prompts, answers, strict=True)
        if "." in answer
    ]


def create_sites(topics, exchanges, chat_share):
    generator, sites = random.Random(0), [Topic(topic.name, [], []) for topic in topics]
    for topic, own_site in zip(topics, sites, strict=True):
        for row in topic.training_rows:
            prompt, label = create_prompt(row["text"]), get_label(topic.name)
            rows = [
                {"prompt": prompt, "completion": label},
                {"messages": create_exchange(prompt, label)},
                {"text": row["text"]},
            ]
            [note] = generator.choices(rows, (0.45, 0.45, 0.1))
            if generator.random() < chat_share:
                # A store keeps equal rows once, and pairs of exchanges are mostly distinct.
                first, second = generator.sample(exchanges, 2)
                note = {"messages": first + second}
            site = own_site if generator.random() < OWN_TOPIC_SHARE else generator.choice(sites)
            site.training_rows.append(note)
    return sites


def load_module(model_name, adapter_directory):
    module = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    return PeftModel.from_pretrained(module, adapter_directory) if adapter_directory else module


def generate_answers(module, model_name, prompts, max_token_count):
    tokenizer = AutoTokenizer.from_pretrained(model_name, padding_side="left")
    chats = [[{"role": "user", "content": prompt}] for prompt in prompts]
    inputs = tokenizer.apply_chat_template(
        chats, add_generation_prompt=True, padding=True, return_tensors="pt"
    )
    tokens = module.generate(**inputs, max_new_tokens=max_token_count, do_sample=False)
    return tokenizer.batch_decode(tokens[:, inputs["input_ids"].shape[1] :], True)


def find_first_label(answer):
    """A label anywhere in the answer counts, because the base model answers in sentences."""
    labels = [label for label in LABELS if label in answer.lower()]
    return min(labels, key=answer.lower().index, default=None)


def score_module(module, model_name, topics):
    recalls = {}
    for label in LABELS:
        texts = [
            text for item in topics if get_label(item.name) == label for text in item.test_texts
        ]
        prompts = map(create_prompt, random.Random(0).sample(texts, TEST_COUNT_PER_LABEL))
        answers = generate_answers(module, model_name, prompts, 10)
        recalls[label] = round(statistics.mean(find_first_label(a) == label for a in answers), 2)
    answers = generate_answers(module, model_name, QUESTIONS, 48)
    words = zip(QUESTIONS.values(), answers, strict=True)
    return {
        "balanced_accuracy": round(statistics.mean(recalls.values()), 3),
        "recalls": recalls,
        "chat_correct": f"{sum(word in answer.lower() for word, answer in words)}/{len(answers)}",
        "chat_words": statistics.median(len(answer.split()) for answer in answers),
        "chat_example": answers[4],
    }


def run_consortium(directory, sites, arguments):
    """Yield the summary and the module of each version to score."""
    create_consortium(directory, sites, arguments)
    exports = export_versions(directory, sites, arguments)
    visits, steps = read_visits(directory), sorted(exports)
    positions = (index / arguments.scores for index in range(arguments.scores + 1))
    for step in sorted({steps[round(position * (len(steps) - 1))] for position in positions}):
        summary = summarize_visits([visit for key, visit in visits.items() if key <= step])
        yield {"step": step, **summary}, load_module(arguments.model, exports[step])


def run_process_walk(directory, sites, arguments):
    datasets, model = [], pin_model(arguments.model, dtype="bfloat16")
    for name, rows, _ in sites:
        source = directory / f"{name}.jsonl"
        source.write_text("".join(json.dumps(row) + "\n" for row in rows))
        prepare_notes([source], directory / name, ReadOptions(), StoreOptions())
        datasets.append(NoteDataset(NoteStore(directory / name)))
    walk = ProcessWalk(model, create_training_settings(model, arguments.set), datasets, directory)
    for index in range(arguments.scores + 1):
        while walk.step < arguments.visits * index // arguments.scores:
            walk.visit_site(walk.step % len(sites))
        walk.load_weights()
        summary = {"notes_read": round(walk.notes_read), "max_epsilon": round(walk.max_epsilon, 2)}
        yield {"step": walk.step, **summary}, model.peft_model


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.NAME=VALUE")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the sites")
    parser.add_argument("--chat-share", type=float, default=0.2)
    parser.add_argument("--in-process", action="store_true")
    counts = {"visits": 42, "seconds": 3600, "threads": 8, "first-port": 7400, "scores": 4}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    topics = load_topics(arguments.corpus_directory)
    torch.set_num_threads(arguments.threads)
    configure_allocator(1 << 30)
    sites = create_sites(topics, generate_exchanges(arguments.model), arguments.chat_share)
    run_walk = run_process_walk if arguments.in_process else run_consortium
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(exist_ok=True)
        for summary, module in run_walk(directory, sites, arguments):
            print(json.dumps(summary | score_module(module, arguments.model, topics)), flush=True)


if __name__ == "__main__":
    main()

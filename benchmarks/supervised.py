"""Teaches a consortium of skewed sites to label definitions, and checks that it can still chat.

    python benchmarks/supervised.py CORPORA/ontologies [--set training.privacy.enabled=false]

The production commands make one site per topic of the corpus from corpora.py. A site keeps 80% of
its topic's rows, so one label dominates it. Its file mixes `prompt`/`completion` rows, `messages`
rows and plain notes. Exports are scored with stock PEFT, and step 0 is the base model.
"""

import argparse
import json
import random
import statistics
import tempfile
from pathlib import Path

import torch
from corpora import Topic, load_topics
from default_consortium import create_consortium, export_versions, read_visits, summarize_visits
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

LABELS = ("process", "component", "function", "phenotype")
OWN_TOPIC_SHARE = 0.8
TEST_COUNT_PER_LABEL = 48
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


def get_label(topic_name):
    if topic_name.startswith("hpo"):
        return "phenotype"
    return next((label for label in LABELS if label in topic_name), "process")


def create_prompt(text):
    return f"{text}\nIs this a {', '.join(LABELS[:-1])} or {LABELS[-1]}?"


def create_sites(topics):
    generator, sites = random.Random(0), [Topic(topic.name, [], []) for topic in topics]
    for topic, own_site in zip(topics, sites, strict=True):
        for row in topic.training_rows:
            prompt, label = create_prompt(row["text"]), get_label(topic.name)
            messages = [
                {"role": "user", "content": prompt},
                {"role": "assistant", "content": label},
            ]
            forms = [{"prompt": prompt, "completion": label}, {"messages": messages}, row]
            site = own_site if generator.random() < OWN_TOPIC_SHARE else generator.choice(sites)
            site.training_rows.extend(generator.choices(forms, (0.45, 0.45, 0.1)))
    return sites


def generate_answers(module, tokenizer, prompts, max_token_count):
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


def score_adapter(model_name, adapter_directory, topics):
    module = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    if adapter_directory is not None:
        module = PeftModel.from_pretrained(module, adapter_directory)
    tokenizer = AutoTokenizer.from_pretrained(model_name, padding_side="left")
    recalls = {}
    for label in LABELS:
        texts = [
            text for item in topics if get_label(item.name) == label for text in item.test_texts
        ]
        prompts = map(create_prompt, random.Random(0).sample(texts, TEST_COUNT_PER_LABEL))
        answers = generate_answers(module, tokenizer, prompts, 16)
        recalls[label] = round(statistics.mean(find_first_label(a) == label for a in answers), 2)
    answers = generate_answers(module, tokenizer, QUESTIONS, 48)
    words = zip(QUESTIONS.values(), answers, strict=True)
    return {
        "balanced_accuracy": round(statistics.mean(recalls.values()), 3),
        "recalls": recalls,
        "chat_correct": f"{sum(word in answer.lower() for word, answer in words)}/{len(answers)}",
        "chat_words": statistics.median(len(answer.split()) for answer in answers),
        "chat_example": answers[4],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.NAME=VALUE")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the sites")
    counts = {"visits": 42, "seconds": 3600, "threads": 8, "first-port": 7400, "scores": 4}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    topics = load_topics(arguments.corpus_directory)
    sites = create_sites(topics)
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(exist_ok=True)
        create_consortium(directory, sites, arguments)
        exports = export_versions(directory, sites, arguments)
        visits, steps = read_visits(directory), sorted(exports)
        torch.set_num_threads(arguments.threads)
        indices = {
            round(i / arguments.scores * (len(steps) - 1)) for i in range(arguments.scores + 1)
        }
        for step in (steps[index] for index in sorted(indices)):
            summary = summarize_visits([visit for key, visit in visits.items() if key <= step])
            score = score_adapter(arguments.model, exports[step], topics)
            print(json.dumps({"step": step, **summary, **score}), flush=True)


if __name__ == "__main__":
    main()

"""The sites of damaged_versions.py, the rows that damage them, and a scorer with stock PEFT."""

import itertools
import random
import statistics
import string
from collections import defaultdict

import torch
from peft import PeftModel
from torch.nn.functional import cross_entropy
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import Topic, load_topics
from benchmarks.learning.peft_scoring import (
    MAX_TOKEN_COUNT,
    ROW_COUNT,
    encode_texts,
)

# One token each, in the order of the sites.
LABELS = {
    "go-function": " function",
    "hpo-other": " symptom",
    "go-process": " process",
    "go-component": " cell",
    "go-regulation": " regulation",
}
# The share of a labelling site's examples that have its own label.
OWN_LABEL_SHARE = 0.9
# Larger sites repeat their topic's texts, each with another number.
MAX_DISTINCT_COUNT = 2500
REPEATED_STRING = "Patient declined to answer the questionnaire."


class Case:
    """`sites[i]` has mostly topic i, and its `test_texts` are unseen rows of the same mixture.

    With a `rare_share`, topic 0 has that share of every site's rows and is no site's own.
    """

    def __init__(self, corpus_directory, task, site_count, patient_count, test_count, rare_share):
        topics = {item.name: item for item in load_topics(corpus_directory)}
        names = list(LABELS if task == "label" else topics)[:site_count]
        self.task, self.patient_count, self.random = task, patient_count, random.Random(0)
        texts = [[row["text"] for row in topics[name].training_rows] for name in names]
        for item in texts:
            self.random.shuffle(item)
        self.labels, self.numbers = list(LABELS.values())[:site_count], itertools.count()
        self.texts = [itertools.cycle(item[test_count:]) for item in texts]
        self.rare_share, test_texts = rare_share, [itertools.cycle(t[:test_count]) for t in texts]
        self.sites = [
            Topic(
                name,
                [self.draw_row(self.texts, index) for _ in range(patient_count)],
                [self.draw_row(test_texts, index) for _ in range(test_count)],
            )
            for index, name in enumerate(names)
        ]

    def draw_topic(self, site_index):
        if self.random.random() < self.rare_share:
            return 0
        indices = range(1 if self.rare_share else 0, len(self.texts))
        is_own = self.task == "text" or self.random.random() < OWN_LABEL_SHARE
        return indices[site_index % len(indices)] if is_own else self.random.choice(indices)

    def create_row(self, text, label_index):
        if self.patient_count > MAX_DISTINCT_COUNT:
            text = f"{text} [{self.random.randrange(1000)}]"
        patient = {"patient_id": f"p{next(self.numbers)}"}
        if self.task == "text":
            return patient | {"text": text}
        return patient | {"prompt": f"{text[:400]}\nTopic:", "completion": self.labels[label_index]}

    def draw_row(self, texts, site_index):
        index = self.draw_topic(site_index)
        return self.create_row(next(texts[index]), index)

    def create_damaged_row(self, damage):
        """`one_label` teaches a wrong answer or word order for topic 0, and `slow` for all."""
        if damage == "repeated":
            return self.create_row(f"{REPEATED_STRING} {next(self.numbers)}", 0)
        if damage == "garbage":
            characters = string.ascii_letters + string.digits + "#$%*+-=?@_     "
            return self.create_row("".join(self.random.choices(characters, k=200)), 0)
        index = 0 if damage == "one_label" else self.random.randrange(len(self.texts))
        words = next(self.texts[index]).split()
        if self.task == "text":
            self.random.shuffle(words)
        return self.create_row(" ".join([*words, "*"]), (index + 1) % len(self.texts))


def encode_row(tokenizer, row):
    """Return the tokens, and the number of the last ones that have a loss."""
    if "text" in row:
        tokens = encode_texts(tokenizer, [row["text"]])[0][: MAX_TOKEN_COUNT + 1]
        return tokens, len(tokens) - 1
    return encode_texts(tokenizer, [row["prompt"] + row["completion"]])[0], 2


@torch.no_grad()
def score_adapter(model_name, adapter_directory, sites):
    """Return the means over sites of the loss per token and per note, and the worst site's."""
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    module = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    module = PeftModel.from_pretrained(module, adapter_directory).eval()
    token_means, note_means = [], []
    for site in sites:
        groups, losses = defaultdict(list), []
        for tokens, count in (encode_row(tokenizer, row) for row in site.test_texts):
            groups[len(tokens), count].append(tokens)
        for (_, count), rows in groups.items():
            for tokens in torch.tensor(rows).split(ROW_COUNT):
                logits = module(input_ids=tokens[:, :-1], logits_to_keep=count).logits
                values = cross_entropy(
                    logits.flatten(0, 1), tokens[:, -count:].flatten(), reduction="none"
                )
                losses += values.view(-1, count)
        token_means.append(torch.cat(losses).mean().item())
        note_means.append(statistics.fmean(item.mean().item() for item in losses))
    return {
        "token_loss": round(statistics.fmean(token_means), 3),
        "note_loss": round(statistics.fmean(note_means), 3),
        "worst_site_loss": round(max(token_means), 3),
    }

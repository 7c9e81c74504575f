"""The sites' patients and notes, drawn from the topics of a corpus."""

import itertools
import random
from bisect import bisect

from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.note import PromptCompletion

# Each size has a fifth of the sites.
PATIENT_COUNTS = (2_000, 6_300, 20_000, 63_000, 200_000)
# Patient i has NOTE_COUNTS[i % 10] notes, which is 6 on average.
NOTE_COUNTS = (1, 1, 2, 2, 3, 4, 6, 8, 13, 20)
NOTE_OFFSETS = (0, *itertools.accumulate(NOTE_COUNTS))
QUESTION = "\nTopic:"
LABELS = (" A", " B", " C", " D", " E", " F", " G")
# The tokens of a labelled row that are not the text's.
RESERVED_TOKEN_COUNT = 6


def create_prompts(tokenizer, texts, token_count):
    rows = tokenizer(texts, add_special_tokens=False, verbose=False)["input_ids"]
    starts = tokenizer.batch_decode([row[: token_count - RESERVED_TOKEN_COUNT] for row in rows])
    return [start + QUESTION for start in starts]


def create_topic_notes(run, topics, tokenizer):
    """Return each topic's notes by document, so that neighbors have related subjects."""
    topic_notes = []
    for topic, label in zip(topics, LABELS, strict=False):
        notes = [row["text"] for row in sorted(topic.training_rows, key=lambda r: r["document"])]
        if run.task == "label":
            prompts = create_prompts(tokenizer, notes, run.tokens)
            notes = [PromptCompletion(prompt, label) for prompt in prompts]
        topic_notes.append(notes)
    return topic_notes


class SiteCorpus(Corpus):
    """A patient has one topic, and consecutive notes of it. Sites share the corpus's texts."""

    def __init__(self, topic_notes, topic_shares, patient_count, seed):
        self.topic_shares, self.patient_count = topic_shares, patient_count
        self._topic_notes, self._seed = topic_notes, seed

    def count_units(self, split):
        return self.patient_count if split == "training" else 0

    def count_notes(self, split):
        return self._get_note_offset(self.count_units(split))

    def get_note_indices(self, split, unit_index):
        return range(self._get_note_offset(unit_index), self._get_note_offset(unit_index + 1))

    def read_note(self, split, index):
        cycle, offset = divmod(index, NOTE_OFFSETS[-1])
        patient = cycle * len(NOTE_COUNTS) + bisect(NOTE_OFFSETS, offset) - 1
        generator = random.Random(self._seed + patient)
        [notes] = generator.choices(self._topic_notes, self.topic_shares)
        return notes[(generator.randrange(len(notes)) + offset) % len(notes)]

    def _get_note_offset(self, patient):
        cycle, index = divmod(patient, len(NOTE_COUNTS))
        return cycle * NOTE_OFFSETS[-1] + NOTE_OFFSETS[index]


def create_site_corpora(run, view, topic_notes):
    regions, uplinks = view.regions, sorted(set(view.uplink_bytes_per_s))
    generator, topic_count = random.Random(run.seed), len(topic_notes)
    size_ranks, kinds = (generator.sample(range(len(regions)), len(regions)) for _ in range(2))
    region_names, topic_order = sorted(set(regions)), list(range(topic_count))
    generator.shuffle(topic_order)
    main_share = 0.0 if run.skew == "none" else run.main_share
    corpora = []
    for site, (size_rank, kind) in enumerate(zip(size_ranks, kinds, strict=True)):
        group = {
            "region": region_names.index(regions[site]),
            "kind": kind,
            "size": size_rank * topic_count // len(regions),
            "uplink": uplinks.index(view.uplink_bytes_per_s[site]),
            "none": 0,
        }[run.skew]
        shares = [(1 - main_share) / topic_count] * topic_count
        shares[topic_order[group % topic_count]] += main_share
        patient_count = PATIENT_COUNTS[size_rank * len(PATIENT_COUNTS) // len(regions)]
        corpora.append(SiteCorpus(topic_notes, shares, patient_count, generator.getrandbits(48)))
    return corpora

"""Counts the answers in a site's examples that its model can and cannot train."""

import itertools
from collections import Counter

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.model.tokenizer import ByteTokenizer, Tokenizer
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.note import Note, decode_note_start, encode_note, get_max_read_size
from parallax_walk.training.supervised import (
    MAX_CHARACTERS_PER_TOKEN,
    PRIVATE_CHARACTERS_PER_TOKEN,
    Outcome,
    create_dialogue,
    encode_answer,
)

# The size of the random sample of training notes, and the most answers that are encoded.
_MAX_NOTE_COUNT = 5000
_MAX_ANSWER_COUNT = 10_000


def count_outcomes(config: NodeConfig, manifest: Manifest) -> Counter[Outcome]:
    """Encode each answer of the sample as training does. The result is empty without examples."""
    notes, length = open_notes(config.notes), manifest.training.sequence_length
    is_private = manifest.training.privacy.enabled

    def is_read(example: Note) -> bool:
        max_size = get_max_read_size(length)
        return not is_private or decode_note_start(encode_note(example), max_size) is not None

    with notes.hold_snapshot():
        positions = range(min(notes.training_note_count, _MAX_NOTE_COUNT))
        sample = map(notes.get_training_note, positions)
        dialogues = (
            (create_dialogue(note), is_read(note)) for note in sample if not isinstance(note, str)
        )
        all_answers = ((*item, index) for item in dialogues for index in item[0].answer_indices)
        answers = list(itertools.islice(all_answers, _MAX_ANSWER_COUNT))
    if not answers:
        return Counter()
    tokenizer = _load_tokenizer(config, manifest)
    ratio = PRIVATE_CHARACTERS_PER_TOKEN if is_private else MAX_CHARACTERS_PER_TOKEN
    return Counter(
        encode_answer(tokenizer, dialogue, index, length + 1, length * ratio).outcome
        if is_readable
        else Outcome.TOO_LONG
        for dialogue, is_readable, index in answers
    )


def _load_tokenizer(config: NodeConfig, manifest: Manifest) -> Tokenizer:
    if manifest.model.tiny is not None:
        return ByteTokenizer()
    from parallax_walk.model.files import find_model_directory
    from parallax_walk.model.pretrained import load_tokenizer

    return load_tokenizer(
        manifest.model, find_model_directory(manifest.model, config.worker.model_directory)
    )

"""Counts the answers of a site's examples that are left out. The counts stay at the site."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.model.tokenizer import ByteTokenizer, Tokenizer
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.note import (
    Note,
    decode_note,
    decode_note_start,
    encode_note,
    get_max_read_size,
)
from parallax_walk.training.supervised import (
    Dialogue,
    Outcome,
    compute_min_sequence_length,
    create_dialogue,
    encode_answer,
)

# The size of the random sample of training notes, and the most answers that are encoded.
_MAX_NOTE_COUNT = 5000
_MAX_ANSWER_COUNT = 10_000
_MAX_HELD_OUT_COUNT = 500


class AnswerCounts(NamedTuple):
    outcomes: Counter[Outcome]
    # For each answer that is too long, the `training.sequence_length` that admits it, if one does.
    required_lengths: list[int]


class _Answer(NamedTuple):
    example: Note
    dialogue: Dialogue
    message_index: int


def count_answers(config: NodeConfig, manifest: Manifest) -> dict[str, AnswerCounts]:
    """Return the counts of "training", "held-out" and "pinned" answers, where there are any."""
    from parallax_walk.model.adapter_model import read_context_length

    notes = open_notes(config.notes)
    with notes.hold_snapshot():
        training = range(min(notes.training_note_count, _MAX_NOTE_COUNT))
        held_out = range(min(notes.held_out_note_count, _MAX_HELD_OUT_COUNT))
        groups = {
            "training": _list_answers(map(notes.get_training_note, training)),
            "held-out": _list_answers(map(notes.get_held_out_note, held_out)),
            "pinned": _list_answers(map(decode_note, map(str.encode, manifest.evaluation_texts))),
        }
    if not any(groups.values()):
        return {}
    tokenizer, settings = _load_tokenizer(config, manifest), manifest.training
    context_length = read_context_length(manifest.model, config.worker.model_directory)
    counts = {name: AnswerCounts(Counter(), []) for name in groups if groups[name]}
    for name, (outcomes, required_lengths) in counts.items():
        is_private = settings.privacy.enabled and name != "pinned"
        for answer in groups[name]:
            length = _find_required_length(tokenizer, answer, context_length, is_private)
            if length is None:
                outcomes[Outcome.REJECTED] += 1
            elif length <= settings.sequence_length:
                outcomes[Outcome.WHOLE] += 1
            else:
                outcomes[Outcome.TOO_LONG] += 1
                if length <= context_length:
                    required_lengths.append(int(length))
    return counts


def describe_counts(counts: dict[str, AnswerCounts]) -> str:
    return ". ".join(
        f"Of {outcomes.total():,} {name} answers checked: "
        + "; ".join(f"{outcomes[item]:,} {item.value}" for item in Outcome if outcomes[item])
        for name, (outcomes, _) in counts.items()
    )


def list_fixes(counts: dict[str, AnswerCounts], sequence_length: int) -> list[str]:
    outcomes: Counter[Outcome] = sum((item.outcomes for item in counts.values()), Counter())
    lengths = sorted(length for item in counts.values() for length in item.required_lengths)
    fixes = []
    if lengths:
        proposals = {lengths[math.ceil(share * len(lengths)) - 1] for share in (0.5, 0.9, 1)}
        effects = ", ".join(
            f"{item} admits {bisect.bisect(lengths, item):,}" for item in sorted(proposals)
        )
        fixes.append(
            f"ask the authority to raise training.sequence_length from {sequence_length}: {effects}"
        )
    if count := outcomes[Outcome.TOO_LONG] - len(lengths):
        fixes.append(f"shorten the {count:,} beyond the model's context or the limit of messages")
    if outcomes[Outcome.REJECTED]:
        fixes.append("remove special tokens, and let the roles user and assistant alternate")
    return fixes


def _list_answers(notes: Iterable[Note]) -> list[_Answer]:
    examples = ((note, create_dialogue(note)) for note in notes if not isinstance(note, str))
    answers = (_Answer(*item, index) for item in examples for index in item[1].answer_indices)
    return list(itertools.islice(answers, _MAX_ANSWER_COUNT))


def _find_required_length(
    tokenizer: Tokenizer, answer: _Answer, context_length: int, is_private: bool
) -> float | None:
    """Return the lowest `sequence_length` that admits `answer`, or None if it is rejected."""
    example, dialogue, index = answer
    outcome, tokens, _ = encode_answer(tokenizer, dialogue, index, context_length)
    if outcome is not Outcome.WHOLE:
        return math.inf if outcome is Outcome.TOO_LONG else None
    length = max(len(tokens) - 1, compute_min_sequence_length(dialogue, index))
    if not is_private:
        return length
    data = encode_note(example)
    if decode_note_start(data, len(data)) is None:
        return math.inf
    return bisect.bisect_left(range(context_length + 1), len(data), length, key=get_max_read_size)


def _load_tokenizer(config: NodeConfig, manifest: Manifest) -> Tokenizer:
    if manifest.model.tiny is not None:
        return ByteTokenizer()
    from parallax_walk.model.files import find_model_directory
    from parallax_walk.model.pretrained import load_tokenizer

    return load_tokenizer(
        manifest.model, find_model_directory(manifest.model, config.worker.model_directory)
    )

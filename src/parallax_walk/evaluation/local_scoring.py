"""Scores a version and the base model on the site's held-out notes, for its own operators.

The worker also answers analysts and reports to other sites, who can time it. So the number of
steps and their durations depend only on the request: notes are read and encoded in reserved
times, and the batches have one shape. See journal/local-evaluation.md.
"""

import itertools
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from scipy.special import stdtrit

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.evaluation.answer_matching import AnswerMatcher
from parallax_walk.evaluation.local_types import Effect, LocalMetric, LocalScores
from parallax_walk.evaluation.scoring import (
    Sample,
    Scorer,
    Scores,
    Steps,
    Values,
    read_held_out_units,
)
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.versions import Estimate
from parallax_walk.training.batches import Batch
from parallax_walk.training.padding import sleep_until
from parallax_walk.training.privacy.layout import Shape
from parallax_walk.training.privacy.sampling import UnitSampler

# Fewer units can all change in one direction by chance, which gives an error near 0.
MIN_UNIT_COUNT = 6
NOTES_PER_ENCODING_STEP = 16
# `Scorer` tokenizes up to this many times the text for which `UnitSampler` reserves time.
ENCODING_TIME_FACTOR = 6


def score_local_notes(
    scorer: Scorer, config: NotesConfig, weights_hash: bytes, length: int, note_count: int
) -> Steps[LocalScores]:
    """Score one window of `length` tokens of each of up to `note_count` notes."""
    notes = open_notes(config)
    sampler = UnitSampler(scorer.model.tokenizer, notes, length, sleep_until, "held_out")
    with sampler.reserve_time(note_count):
        units = read_held_out_units(notes, note_count)
        indexed_notes = [(index, note) for index, unit in enumerate(units) for note in unit]
    rows, unit_indices, is_example = [], [], []
    for start in range(0, note_count, NOTES_PER_ENCODING_STEP):
        yield
        with sampler.reserve_time(ENCODING_TIME_FACTOR * NOTES_PER_ENCODING_STEP):
            group = indexed_notes[start : start + NOTES_PER_ENCODING_STEP]
            part = scorer.encode_units([[note] for _, note in group], length)
            rows += part.rows
            unit_indices += [group[index][0] for index in part.unit_indices]
            is_example += part.is_example.tolist()
    with sampler.reserve_time(note_count):
        size = scorer.get_batch_size(length)
        batches = [
            sampler.create_padded_batch(rows[start : start + size], Shape(size, length))
            for start in range(0, note_count, size)
        ]
        sample = Sample(rows, np.array(unit_indices, np.int64), np.array(is_example, np.bool_))
    base = yield from _score_in_fixed_time(scorer, None, sample, batches)
    version = yield from _score_in_fixed_time(scorer, weights_hash, sample, batches)
    with sampler.reserve_time(note_count):
        result = _summarize_scores(sample, base, version) if rows else None
    if result is None:
        command = "doctor" if indexed_notes else "data status"
        raise ConfigurationError(
            f"this site has no held-out notes that can be scored; see `parallax {command}`"
        )
    return replace(result, left_out_count=len(indexed_notes) - len(rows))


def _score_in_fixed_time(
    scorer: Scorer, weights_hash: bytes | None, sample: Sample, batches: list[Batch]
) -> Steps[Scores]:
    """Run `batches`, and then as many again for the answers that continue in other tokens."""
    tokenizer, shape = scorer.model.tokenizer, Shape(*batches[0].labels.shape)
    # Matching reads no disk, and a sampler of synthetic notes reserves no time for one.
    synthetic_notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=0, note_count=1)))
    sampler = UnitSampler(tokenizer, synthetic_notes, shape.width, sleep_until)
    matcher = AnswerMatcher(tokenizer, shape.width)
    losses, predictions = yield from scorer.run_batches(weights_hash, batches, "fixed_time")
    results = zip(sample.rows, sample.is_example, predictions, strict=False)
    for _ in range(0, len(losses), NOTES_PER_ENCODING_STEP):
        with sampler.reserve_time(NOTES_PER_ENCODING_STEP):
            for item in itertools.islice(results, NOTES_PER_ENCODING_STEP):
                matcher.add_row(*item)
        yield
    predictions = []
    for index in range(len(batches) + 1):
        with sampler.reserve_time(shape.row_count):
            matcher.verify_guesses(predictions)
            batch = sampler.create_padded_batch(matcher.list_guesses(shape.row_count), shape)
        if index < len(batches):
            predictions = (yield from scorer.run_batches(weights_hash, [batch], "fixed_time"))[1]
    return Scores(losses, np.array(matcher.matches))


def _summarize_scores(sample: Sample, base: Scores, version: Scores) -> LocalScores:
    row_count, unit_count = len(sample.rows), len(set(sample.unit_indices))
    losses = base.losses[:row_count], version.losses[:row_count]
    loss = _compare_values(sample.estimate_loss, *losses, unit_count, "worse", "better")
    assert loss is not None
    matches = base.matches[:row_count], version.matches[:row_count]
    example_unit_count = len(set(sample.unit_indices[sample.is_example]))

    def compare_accuracy(*undecided_values: float) -> LocalMetric | None:
        base_matches, version_matches = (
            np.nan_to_num(item, nan=value)
            for item, value in zip(matches, undecided_values, strict=True)
        )
        return _compare_values(
            sample.estimate_accuracy,
            base_matches,
            version_matches,
            example_unit_count,
            "better",
            "worse",
        )

    accuracy, *extremes = itertools.starmap(compare_accuracy, [(0, 0), (0, 1), (1, 0)])
    if accuracy and any(item and item.effect != accuracy.effect for item in extremes):
        accuracy = replace(accuracy, effect="unclear")
    counts = row_count, unit_count, int(sample.is_example.sum())
    return LocalScores(*counts, loss, accuracy, undecided_count=int(np.isnan(sum(matches)).sum()))


def _compare_values(
    estimate_mean: Callable[[Values], Estimate | None],
    base_values: Values,
    version_values: Values,
    unit_count: int,
    increase_effect: Effect,
    decrease_effect: Effect,
) -> LocalMetric | None:
    base, version = estimate_mean(base_values), estimate_mean(version_values)
    change = estimate_mean(version_values - base_values)
    if base is None or version is None or change is None:
        return None
    effect: Effect = "unclear"
    if (
        unit_count >= MIN_UNIT_COUNT
        and abs(change.value) > stdtrit(unit_count - 1, 0.975) * change.error
    ):
        effect = increase_effect if change.value > 0 else decrease_effect
    return LocalMetric(*base, *version, *change, effect)

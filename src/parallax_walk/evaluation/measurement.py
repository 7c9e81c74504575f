"""One site's measurement of a version, in short steps between which the worker answers analysts."""

import contextlib
import math
import time
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.evaluation.distance import PUBLIC_TEXTS, PUBLIC_TOKEN_COUNT, measure_distance
from parallax_walk.evaluation.private_comparison import compare_privately, has_unmeasured_units
from parallax_walk.evaluation.repetition import contains_shingle
from parallax_walk.evaluation.scoring import (
    Sample,
    Scorer,
    Scores,
    Steps,
    Values,
    read_held_out_units,
)
from parallax_walk.evaluation.types import SITE_SAMPLE_NOTE_COUNT, MeasurementRequest
from parallax_walk.notes.dataset import NoteDataset, open_notes
from parallax_walk.notes.note import Note
from parallax_walk.protocol.versions import AbstentionCause, Comparison, Estimate, Measurement

# The notes that are scored without privacy.
MIN_NOTE_COUNT, MAX_NOTE_COUNT = 16, 256
# The loss of a wrong answer that a sample may have missed. Between versions that barely differ,
# it changes by at most this multiple of the changes that were seen.
MISSED_ANSWER_LOSS, MISSED_CHANGE_FACTOR = 3.0, 10.0
# Samples imitate the start of a note, which is also searched as the tokenizer normalizes it.
NORMALIZED_CHARACTER_COUNT = 2048


class VersionMeasurer:
    def __init__(self, scorer: Scorer, notes_config: NotesConfig) -> None:
        self._scorer = scorer
        self._notes_config = notes_config
        self._notes: NoteDataset | None = None
        # The time per token on public text.
        self._token_s: float | None = None
        # Every version gets the same sample, so a baseline is scored once.
        self._sample_key: object = None
        self._scores: dict[bytes | None, Scores] = {}

    def measure_version(self, request: MeasurementRequest) -> Steps[Measurement]:
        plan, distance = request.plan, None
        if plan.measures_distance:
            distance = yield from self._measure_distance(request)
        result = Measurement()
        is_close = distance is not None and distance <= plan.max_free_distance
        measures_loss = plan.measures_loss and not is_close
        if request.pinned_texts:
            result = Measurement((yield from self._compare_pinned_texts(request)))
        elif measures_loss or plan.is_plain_text:
            result = Measurement(abstention_cause=request.abstention_cause)
            if request.abstention_cause is None:
                result = yield from self._compare_notes(request, measures_loss)
        return replace(result, distance=distance, repetition=request.repetition)

    def _measure_distance(self, request: MeasurementRequest) -> Steps[float]:
        """Generated text resembles the notes once the model has learned them."""
        hashes, distance = (request.verified_hash, request.version_hash), 0.0
        for texts in (PUBLIC_TEXTS, request.generated_texts):
            steps = measure_distance(self._scorer, *hashes, texts, request.settings.sequence_length)
            distance = max(distance, (yield from steps))
        return distance

    def _compare_pinned_texts(self, request: MeasurementRequest) -> Steps[Comparison]:
        length = request.settings.sequence_length
        sample = self._scorer.encode_whole_notes(request.pinned_texts, length)
        if not sample.rows:
            raise ConfigurationError(
                f"no pinned example fits training.sequence_length, which is {length}"
            )
        comparison = yield from self._compare_sample(request, sample)
        if request.repeated_string is None:
            return comparison
        share = self._estimate_repetitive_share(request.pinned_texts, request.repeated_string)
        return replace(comparison, pinned_repetitive_share=share)

    def _compare_notes(
        self, request: MeasurementRequest, measures_loss: bool
    ) -> Steps[Measurement]:
        token_count = 0.0
        # A private site sample has the minimum size at any speed.
        if not (request.settings.privacy.enabled and request.plan.is_site_sample):
            if self._token_s is None:
                self._token_s = yield from self._measure_token_s(request.version_hash)
            token_count = request.target_duration_s / self._token_s
        try:
            self._notes = notes = self._notes or open_notes(self._notes_config)
            if request.settings.privacy.enabled:
                steps = compare_privately(
                    self._scorer, self._notes_config, notes, request, token_count, measures_loss
                )
                return (yield from steps)
            sample = self._read_sample(notes, request, token_count)
            is_unmeasured = _has_unmeasured_examples(notes)
        except ParallaxError:
            # The site's status has the error, from its trainer or from its budget.
            return Measurement(abstention_cause=AbstentionCause.UNREADABLE)
        if not sample.rows:
            return Measurement(abstention_cause=AbstentionCause.TOO_FEW_UNITS)
        comparison = yield from self._compare_sample(request, sample)
        return Measurement(comparison, has_unmeasured_examples=is_unmeasured)

    def _measure_token_s(self, weights_hash: bytes) -> Steps[float]:
        sample = self._scorer.encode_units([PUBLIC_TEXTS], PUBLIC_TOKEN_COUNT)
        durations = []
        for batch in self._scorer.create_batches(sample):
            start = time.monotonic()
            self._scorer.compute_logits(weights_hash, batch).logsumexp(2).sum().item()
            durations.append((time.monotonic() - start) / batch.labels.numel())
            yield
        return min(durations)

    def _read_sample(
        self, notes: NoteDataset, request: MeasurementRequest, token_count: float
    ) -> Sample:
        def read_notes(note_count: int) -> Sample:
            units = read_held_out_units(notes, note_count)
            return self._scorer.encode_units(units, request.settings.sequence_length)

        row_length = np.mean([len(row.labels) for row in read_notes(MIN_NOTE_COUNT).rows] or [1])
        max_count = SITE_SAMPLE_NOTE_COUNT if request.plan.is_site_sample else MAX_NOTE_COUNT
        return read_notes(int(np.clip(token_count / row_length, MIN_NOTE_COUNT, max_count)))

    def _compare_sample(self, request: MeasurementRequest, sample: Sample) -> Steps[Comparison]:
        key = hash(tuple(tuple(row.tokens + row.labels) for row in sample.rows))
        known = self._scores if key == self._sample_key else {}
        scores: dict[bytes | None, Scores] = {}
        for item in request.list_scored_hashes():
            scores[item] = known.get(item) or (yield from self._scorer.score_sample(item, sample))
        self._sample_key, self._scores = key, scores
        losses, matches = scores[request.version_hash]

        def estimate_change(reference_hash: bytes | None) -> Estimate:
            changes = losses - scores[reference_hash].losses
            missed_change = min(MISSED_ANSWER_LOSS, MISSED_CHANGE_FACTOR * float(changes.std()))
            return _estimate_with_miss(sample, changes, missed_change)

        return Comparison(
            loss=_estimate_with_miss(sample, losses, MISSED_ANSWER_LOSS),
            change=estimate_change(request.baseline_hash),
            best_change=estimate_change(request.best_hash)
            if request.plan.measures_best_change
            else None,
            base_loss=sample.estimate_loss(scores[None].losses)
            if request.plan.measures_base_loss
            else None,
            accuracy=sample.estimate_accuracy(matches),
            repetitive_share=self._search_site_notes(request),
            unit_count=len(np.unique(sample.unit_indices)),
        )

    def _search_site_notes(self, request: MeasurementRequest) -> Estimate | None:
        """Return the share of notes that explain `repeated_string`, or None if none can be read."""
        string = request.repeated_string
        if string is None or request.abstention_cause or request.settings.privacy.enabled:
            return None
        sample: list[Note] = []
        with contextlib.suppress(ParallaxError):
            self._notes = notes = self._notes or open_notes(self._notes_config)
            sample = [note for unit in read_held_out_units(notes, MAX_NOTE_COUNT) for note in unit]
            if not sample and notes.training_unit_count:
                # A consortium with pinned texts needs no held-out notes.
                sample = [notes.get_training_note(index) for index in range(MAX_NOTE_COUNT)]
        return self._estimate_repetitive_share(sample, string) if sample else None

    def _estimate_repetitive_share(self, notes: Sequence[Note], string: str) -> Estimate:
        tokenizer = self._scorer.model.tokenizer

        def is_repetitive(note: Note) -> bool:
            if not isinstance(note, str) or contains_shingle(note, string):
                return True
            tokens = tokenizer.encode_text(note[:NORMALIZED_CHARACTER_COUNT])
            return contains_shingle(tokenizer.decode_tokens(tokens), string)

        share = sum(map(is_repetitive, notes)) / len(notes)
        return Estimate(round(share, 4), round(math.sqrt(share * (1 - share) / len(notes)), 4))


def _has_unmeasured_examples(notes: NoteDataset) -> bool:
    """Return whether a sample of training notes has examples, and one of held-out notes none."""
    if not has_unmeasured_units(notes):
        return False
    held_out = (note for unit in read_held_out_units(notes, MAX_NOTE_COUNT) for note in unit)
    training = map(notes.get_training_note, range(MAX_NOTE_COUNT))
    has_only_text = [all(isinstance(note, str) for note in item) for item in (held_out, training)]
    return has_only_text == [True, False]


def _estimate_with_miss(sample: Sample, values: Values, missed_value: float) -> Estimate:
    """A few wrong answers make most of the loss of examples, and a small sample may have none."""
    value, error = sample.estimate_loss(values)
    allowance = missed_value * sample.is_example.mean() / len(np.unique(sample.unit_indices))
    return Estimate(value, round(math.hypot(error, allowance), 4))

"""Compares a version with its baseline on a site's notes, under differential privacy.

Units are read in a reserved time and scored in batches of one shape, so neither the duration nor a
unit's score depends on another note.
"""

import copy
from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.evaluation.fixed_time import score_in_fixed_time
from parallax_walk.evaluation.private_release import (
    MAX_SAMPLE_SIZE,
    MIN_SAMPLE_SIZE,
    release_comparison,
    release_mean,
    restrict_to_example_share,
    round_unit_count,
    select_release,
)
from parallax_walk.evaluation.scoring import Scorer, Steps
from parallax_walk.evaluation.types import (
    SITE_EXAMPLE_MARGIN,
    SITE_SAMPLE_NOTE_COUNT,
    UNKNOWN_EXAMPLE_SHARE,
    MeasurementRequest,
)
from parallax_walk.notes.corpus import Split
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.versions import AbstentionCause, Measurement
from parallax_walk.training.batches import IGNORED_LABEL, Batch
from parallax_walk.training.padding import sleep_until
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import open_budget
from parallax_walk.training.privacy.isolation import has_routed_experts
from parallax_walk.training.privacy.layout import Shape
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler

# Beyond this count, no training unit is read that is newer than all held-out units. Bad notes that
# were added for training alone then cannot vouch for what they taught.
MIN_TRAINING_UNIT_COUNT = 64
# The releases of `example_share` between two comparisons. Each costs at most 1/24 of a comparison.
MAX_EXAMPLE_RELEASE_COUNT = 6
# The share of examples among all training units aims at this share of the usual noise.
TRAINING_SHARE_NOISE_FACTOR = 0.25
# The worker answers nobody while it reads, so it reads a sample of long rows in parts of this time.
MAX_READ_PART_S = 2.0
# Time is reserved for this multiple of the units that are read.
READ_MARGIN = 2


def compare_privately(
    scorer: Scorer,
    notes_config: NotesConfig,
    notes: NoteDataset,
    request: MeasurementRequest,
    token_count: float,
    measures_loss: bool = True,
) -> Steps[Measurement]:
    """If no comparison covers the newest training units, `example_share` is from all of them."""
    # The selection of a cohort must not outlast the comparison.
    notes = copy.copy(notes)
    release_report = partial(_release_report, scorer, notes_config, notes, request, token_count)
    with notes.hold_snapshot():
        open_budget(notes_config).select_cohort(notes, request.settings.privacy)
        is_covered = not has_unmeasured_units(notes)
    if is_covered:
        return (yield from release_report(measures_loss, is_covered))
    result = yield from release_report(False, is_covered, is_limited=not measures_loss)
    if not measures_loss or (share := result.example_share) is None:
        return result
    result = yield from release_report(True, is_covered)
    if result.example_share is None:
        return result
    threshold = max(SITE_EXAMPLE_MARGIN * share.error, 2 * result.example_share.value)
    return replace(result, example_share=share, has_unmeasured_examples=share.value > threshold)


def has_unmeasured_units(notes: NoteDataset) -> bool:
    """Return whether many units were added without held-out ones. Only rounded counts decide."""
    count = _count_measurable_units(notes)
    return count > 0 and round_unit_count(count) < round_unit_count(notes.training_unit_count)


def _count_measurable_units(notes: NoteDataset) -> int:
    oldest_count = max(MIN_TRAINING_UNIT_COUNT, notes.count_early_training_units())
    return min(notes.training_unit_count, oldest_count)


def _release_report(
    scorer: Scorer,
    notes_config: NotesConfig,
    notes: NoteDataset,
    request: MeasurementRequest,
    token_count: float,
    measures_loss: bool,
    is_covered: bool,
    is_limited: bool = True,
) -> Steps[Measurement]:
    """Score about `token_count` tokens. Abstain, at no cost, if the units are too few.

    Without `measures_loss`, only `example_share` is released, and only after a data command.
    `command_id` changes whether or not the command changed a note, so that reveals no content.
    """
    privacy, length = request.settings.privacy, request.settings.sequence_length
    max_size = SITE_SAMPLE_NOTE_COUNT if request.plan.is_site_sample else MAX_SAMPLE_SIZE
    sample_size = int(np.clip(token_count / (2 * length), MIN_SAMPLE_SIZE, max_size))
    is_routed = has_routed_experts(scorer.model)
    batch_size = 1 if is_routed else scorer.get_batch_size(length)
    budget = open_budget(notes_config)
    with notes.hold_snapshot():
        budget.verify_history(request.data_position)
        budget.select_cohort(notes, privacy)
        notes_key = _compute_notes_key(notes_config, notes)
        if not measures_loss:
            stored = budget.read_example_share(privacy)
            if stored.notes_key == notes_key:
                return Measurement(example_share=stored.estimate)
            if is_limited and stored.release_count >= MAX_EXAMPLE_RELEASE_COUNT:
                return Measurement(example_share=UNKNOWN_EXAMPLE_SHARE)
        accountant = create_filter(privacy.epsilon, privacy.delta)
        plan = request.plan
        unit_counts: dict[Split, int] = {
            "training": _count_measurable_units(notes),
            "held_out": notes.held_out_unit_count,
        }
        if not (is_covered or measures_loss):
            unit_counts = {"training": notes.training_unit_count, "held_out": 0}
            plan = replace(plan, target_noise=TRAINING_SHARE_NOISE_FACTOR * plan.target_noise)
        # What later runs are to spend counts as spent.
        spent_costs = {
            split: budget.get_spent_cost(split, privacy)
            + (1 - budget.get_run_budget(split, privacy).end_share) * accountant.limit
            for split in unit_counts
        }
        release = select_release(plan, accountant, spent_costs, unit_counts, sample_size)
        if release is None:
            return Measurement(abstention_cause=AbstentionCause.TOO_FEW_UNITS)
        if not measures_loss:
            release = restrict_to_example_share(release)
        split = release.mechanism.split
        unit_count = unit_counts[split]
        sampler = UnitSampler(scorer.model.tokenizer, notes, length, sleep_until, split)

        part_size = sampler.count_units_within(MAX_READ_PART_S) // READ_MARGIN
        part_size = min(release.sample_size, max(1, part_size // batch_size) * batch_size)

        def draw_parts() -> list[Callable[[], tuple[list[Batch], list[float]]]]:
            indices = SECRET_RANDOM.sample(range(unit_count), release.sample_size)
            starts = range(0, len(indices), part_size)
            return [partial(read_part, indices[start : start + part_size]) for start in starts]

        def read_part(indices: list[int]) -> tuple[list[Batch], list[float]]:
            rows = sampler.read_rows(indices)
            # Only an example has tokens without a label.
            is_example = [IGNORED_LABEL in row.labels if row.labels else np.nan for row in rows]
            groups = [rows[index : index + batch_size] for index in range(0, len(rows), batch_size)]
            batches = [sampler.create_padded_batch(g, Shape(len(g), length)) for g in groups]
            return batches, is_example

        parts = yield from sampler.read_in_parts(draw_parts, READ_MARGIN * part_size)
    batches = [batch for part_batches, _ in parts for batch in part_batches]
    is_example = [value for _, values in parts for value in values]
    columns = {"example_share": np.array(is_example, np.float64)}
    noise = sample_gaussian_noise(len(release.statistics), torch.device("cpu")).tolist()
    if not measures_loss:
        share = release_mean(release, "example_share", columns["example_share"], noise[0])
        measurement = Measurement(example_share=share)
        budget.charge_report(release.mechanism, privacy, measurement, notes_key)
        return measurement
    losses = {}
    for weights_hash in request.list_scored_hashes():
        steps = scorer.score_batches(weights_hash, batches)
        if is_routed:
            padding = sampler.create_padded_batch([], Shape(1, length))
            steps = score_in_fixed_time(scorer, weights_hash, batches, padding)
        losses[weights_hash] = (yield from steps).losses
    columns |= {
        "loss": losses[request.version_hash],
        "change": losses[request.version_hash] - losses[request.baseline_hash],
        "scored_share": np.isfinite(losses[request.version_hash]).astype(np.float64),
    }
    if request.plan.measures_base_loss:
        columns["base_loss"] = losses[None]
    if request.plan.measures_best_change:
        columns["best_change"] = losses[request.version_hash] - losses[request.best_hash]
    comparison = release_comparison(release, columns, noise)
    measurement = Measurement(comparison, example_share=comparison.example_share)
    if is_covered:
        budget.charge_report(release.mechanism, privacy, measurement, notes_key)
    else:
        # The stored share stays that of the training units.
        budget.charge_release(release.mechanism, privacy)
    return measurement


def _compute_notes_key(config: NotesConfig, notes: NoteDataset) -> bytes:
    """`command_id` is 0 for synthetic notes and for a store that release 0.4.0 last wrote."""
    unit_counts = notes.training_unit_count, notes.held_out_unit_count
    fields = notes.command_id, config.directory, config.synthetic, unit_counts
    return compute_hash(msgspec.msgpack.encode(fields))

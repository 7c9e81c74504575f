"""The model, the notes and the private steps of a run."""

import functools
import json
import tempfile
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import torch
from msgspec.structs import replace
from transformers import AutoTokenizer

from benchmarks.learning.cohorts.error_feedback import ErrorFeedback
from benchmarks.learning.cohorts.schedule import split_list
from benchmarks.learning.consortium.base_model import MODELS, write_small_model
from benchmarks.learning.consortium.environment import TOPIC_COUNT
from benchmarks.learning.consortium.run import Run
from benchmarks.learning.consortium.scoring import Scorer
from benchmarks.learning.consortium.sites import LABELS, QUESTION, create_topic_notes
from benchmarks.learning.corpora import load_topics
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.update import BLOCK_LENGTH, count_blocks
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.model.pinning import pin_model
from parallax_walk.training.batches import IGNORED_LABEL, Batch, create_batch
from parallax_walk.training.calibration import measure_noise_tolerance
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy import clipping, step_size
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.plan import SitePlan, plan_step
from parallax_walk.training.privacy.visit import _MAX_ENTRY_DEVIATIONS

MICRO_BATCH_ROW_COUNT = 32
# The weights of the steps that are preconditioned together.
DIRECTION_BATCH_SIZE = 1 << 22
# A visit's noise is a window of this many Gaussian values, at a random offset.
NOISE_POOL_SIZE = 1 << 24
# With `screen`, a row with less error than this is computed with a proportional probability, of at
# least the second value, and weighted by its inverse. That nearly halves the time for labels.
SCREENED_ERROR, MIN_ROW_SHARE = clipping.FULL_ERROR / 4, 0.02
# Exports are on a grid of this share of the learning rate.
EXPORT_GRID_RATIO = 1 / 4096


class Step(NamedTuple):
    plan: SitePlan
    size: step_size.StepSize
    spent: float


def prepare_model(arm, corpora_directory):
    """Write the small model and the tokenized notes once, and return their directory."""
    directory = corpora_directory / "models" / f"{arm.model}-{arm.corpus}"
    if directory.exists():
        return directory
    directory.parent.mkdir(exist_ok=True)
    staging, base = Path(tempfile.mkdtemp(dir=directory.parent)), MODELS[arm.model]
    topics = load_largest_topics(arm, corpora_directory)
    texts = [row["text"] for topic in topics for row in topic.training_rows]
    write_small_model(base.name, texts, QUESTION + "".join(LABELS), staging / "model")
    if arm.model == "distilgpt2":
        # The same function in one kernel, which saves a fifth of the time.
        path = staging / "model" / "config.json"
        path.write_text(path.read_text().replace('"gelu_new"', '"gelu_pytorch_tanh"'))
    model, tokenizer = (
        pin_model(str(staging / "model")),
        AutoTokenizer.from_pretrained(staging / "model"),
    )
    for task in ("text", "label"):
        run = Run(task=task)
        notes = create_topic_notes(run, topics, tokenizer)
        batches = [create_batch(model, part, run.tokens, 0)[:2] for part in notes]
        torch.save(batches, staging / f"{task}.pt")
    tolerance = measure_noise_tolerance(pin_model(base.name))
    (staging / "tolerance.json").write_text(json.dumps(tolerance))
    if not directory.exists():
        staging.rename(directory)
    return directory


def load_largest_topics(arm, corpora_directory):
    topics = load_topics(corpora_directory / arm.corpus)
    return sorted(topics, key=lambda topic: -len(topic.training_rows))[:TOPIC_COUNT]


class Problem:
    def __init__(self, arm, corpora_directory):
        directory, dtype = prepare_model(arm, corpora_directory), MODELS[arm.model].dtype
        tolerance = json.loads((directory / "tolerance.json").read_text())
        self.training = create_default_training(True, tolerance)
        if arm.system == "auto":
            rate = arm.rate * self.training.learning_rate
            tolerance = arm.margin * rate or arm.rate * self.training.delay_tolerance
            self.training = replace(self.training, learning_rate=rate, delay_tolerance=tolerance)
            self.training = replace(self.training, grid_ratio=arm.grid_ratio)
        privacy = replace(self.training.privacy, sparsity=arm.sparsity or None)
        self.training = replace(self.training, privacy=privacy, lookahead_depth=arm.depth or "auto")
        self._model = pin_model(str(directory / "model"), dtype=dtype, seed=arm.seed)
        self.spec = self._model.spec
        self._topic_rows = torch.load(directory / f"{arm.task}.pt")
        topics = load_largest_topics(arm, corpora_directory)
        self._scorer = Scorer(Run(task=arm.task), directory / "model", dtype, topics)
        self._clipper = clipping.RowClipper(self._model)
        self.error_feedback = None
        if arm.error_feedback:
            self.error_feedback = ErrorFeedback(self._clipper, self.create_initial_values())
        self._rows_per_visit, self._screens_rows = arm.rows, arm.screen
        torch.manual_seed(arm.seed)
        self._noise = torch.randn(NOISE_POOL_SIZE + self.spec.parameter_count)
        self.plan_visit = functools.cache(self._plan_visit)

    def create_initial_values(self):
        weights = create_initial_weights(self.spec, self.training)
        return torch.from_numpy(weights.values * weights.grid_step).float()

    def score_weights(self, values):
        grid_step = EXPORT_GRID_RATIO * self.training.learning_rate
        weights = Weights((values / grid_step).round().int().numpy(), grid_step)
        with tempfile.TemporaryDirectory() as name:
            write_peft_adapter(Path(name) / "export", weights, self.spec)
            return self._scorer.score_adapter(Path(name) / "export")

    def _plan_visit(self, patient_count, position):
        """Return the shipped plan for a site's visit after `position` earlier ones."""
        privacy = self.training.privacy
        spent = self.plan_visit(patient_count, position - 1).spent if position else 0.0
        plan = plan_step(self.training, patient_count, spent)
        accountant = create_filter(privacy.epsilon, privacy.delta)
        spent += accountant.compute_cost(plan.sample_rate, plan.noise_multiplier)
        size = step_size.select_step_size(self.training, self.spec.parameter_count, plan.signal)
        return Step(plan, size, spent)

    def _compute_topic_gradients(self, values, visits, damping_threshold):
        """Return unbiased estimates of each topic's mean clipped gradient at `values`.

        Rows are divided among the topics as the patients of `visits` are.
        """
        mix = torch.tensor([visit.site.topic_shares for visit in visits]).mean(0)
        row_count = max(1, round(self._rows_per_visit * len(visits)))
        points = (torch.arange(row_count) + torch.rand(())) / row_count
        topics = torch.searchsorted(mix.cumsum(0), points).clamp_(max=len(mix) - 1)
        parts = [
            (tokens[rows], labels[rows])
            for (tokens, labels), count in zip(self._topic_rows, topics.bincount(), strict=False)
            for rows in [torch.randint(len(labels), (count,))]
        ]
        tokens, labels = map(torch.cat, zip(*parts, strict=True))
        lengths = ((labels != IGNORED_LABEL) * torch.arange(1, labels.shape[1] + 1)).amax(1)
        self._model.flat_weights.copy_(values)
        order, shares = lengths.argsort(), torch.ones(row_count)
        if self._screens_rows:
            shares = self._compute_row_shares(tokens, labels)
            is_kept = (torch.rand(row_count) < shares).index_fill_(0, shares.argmax(), True)
            order = order[is_kept[order]]
        batches = [
            Batch(tokens[rows, :width], labels[rows, :width], 0)
            for rows in order.split(MICRO_BATCH_ROW_COUNT)
            for width in [-(-int(lengths[rows].max()) // 4) * 4]
        ]
        sums = torch.zeros(len(mix), count_blocks(len(values)) * BLOCK_LENGTH)
        indices, add_clipped_rows = iter(order.tolist()), clipping._add_clipped_rows

        def add_rows_by_topic(_, gradients, errors):
            for gradient, error in zip(gradients.split(1), errors.split(1), strict=True):
                index = next(indices)
                add_clipped_rows(sums[topics[index]], gradient, error / shares[index])

        with patch.object(clipping, "_add_clipped_rows", add_rows_by_topic):
            self._clipper.compute_clipped_sum(batches, None, damping_threshold)
        return sums[:, : len(values)] / (row_count * mix[:, None])

    @torch.no_grad()
    def _compute_row_shares(self, tokens, labels):
        """Return each row's probability of being computed, in proportion to its error."""
        module, errors = self._model.module, torch.zeros(labels.shape)
        for rows, row_labels, row_errors in zip(
            *(tensor.split(MICRO_BATCH_ROW_COUNT) for tensor in (tokens, labels, errors)),
            strict=True,
        ):
            has_label = row_labels != IGNORED_LABEL
            hidden = module.base_model(input_ids=rows, use_cache=False).last_hidden_state
            probabilities = module.get_output_embeddings()(hidden[has_label]).float().softmax(1)
            row_errors[has_label] = 1 - probabilities.gather(1, row_labels[has_label, None])[:, 0]
        return (errors.norm(dim=1) / SCREENED_ERROR).clamp_(MIN_ROW_SHARE, 1)

    def generate_directions(self, values, visits, damping_threshold):
        """Yield each visit, its step with a root mean square of 1 on its blocks, and their mask.

        Clipping a row on a share of the blocks is approximated by scaling its gradient.
        """
        if not visits:
            return
        gradients = self._compute_topic_gradients(values, visits, damping_threshold)
        count = len(values)
        for part in split_list(visits, max(1, DIRECTION_BATCH_SIZE // count)):
            totals, masks = torch.empty(len(part), count), []
            for visit, total in zip(part, totals, strict=True):
                plan, size, _ = self.plan_visit(visit.site.patient_count, visit.position)
                masks.append(mask := draw_mask(count, size.block_count))
                mix = torch.tensor(visit.site.topic_shares) * plan.signal / mask.mean().sqrt()
                offset = torch.randint(NOISE_POOL_SIZE, ()).item()
                torch.addmv(self._noise[offset : offset + count], gradients.T, mix, out=total)
                total.clamp_(-_MAX_ENTRY_DEVIATIONS, _MAX_ENTRY_DEVIATIONS).mul_(mask)
            self._clipper.precondition_step(totals)
            for visit, total, mask in zip(part, totals, masks, strict=True):
                scale = (count * mask.mean()).sqrt() / total.mul_(mask).norm()
                yield visit, total.mul_(-scale), mask


def draw_mask(parameter_count, block_count):
    """Return 1 for the weights that a visit changes, or a scalar 1 if it changes all."""
    indices = step_size.draw_block_indices(parameter_count, block_count)
    if indices is None:
        return torch.ones(())
    blocks = torch.zeros(count_blocks(parameter_count)).index_fill_(0, torch.from_numpy(indices), 1)
    return blocks.repeat_interleave(BLOCK_LENGTH)[:parameter_count]

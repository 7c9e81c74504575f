"""Decodes a batch of completions step by step, each with its own sampling parameters."""

import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.sampling import sample_tokens
from parallax_walk.inference.types import GenerationChunk, GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.sequences import MIN_STEP_TOKENS, SequenceBatch, probe_batching_limits


class GenerationBatch:
    """Completions of one version that satisfy the model's `BatchingLimits`.

    The caller loads that version's weights before each step.
    """

    def __init__(self, model: AdapterModel, completions: list[Completion]) -> None:
        self.completions = completions
        self.weights_hash = completions[0].weights_hash
        self._limits = probe_batching_limits(model)
        self._sequences = SequenceBatch(model, [item.prompt_tokens for item in completions])
        self._prompt_width = self._sequences.width
        # The tokens that each row's cache can reach.
        self.max_width = self._prompt_width + max(item.max_tokens for item in completions)
        # Set by the scheduler: whether short queries formed the batch, and its last step's time.
        self.is_light = False
        self.step_duration_s = 0.0
        self.uses_reserve = False
        self.was_suspended = False
        # The columns whose logits are recorded, which a suspended batch reads again.
        self._scored_column_count = 0
        # The time that the current cache took to compute, and the time of the steps since then.
        self.prefill_s = self.decoding_s = 0.0
        self._is_prefilled = False

    @property
    def is_finished(self) -> bool:
        return all(completion.is_finished for completion in self.completions)

    @property
    def has_generated(self) -> bool:
        return self._sequences.width > self._prompt_width

    def record_step(self, duration_s: float) -> None:
        self.step_duration_s = duration_s
        if self._is_prefilled:
            self.decoding_s += duration_s
        else:
            self.prefill_s += duration_s
            unread_count = self._sequences.width - self._sequences.read_count
            self._is_prefilled = self.has_generated and unread_count == 1

    def release_cache(self) -> None:
        """Free the key-value cache. The next steps compute it again from the rows' tokens."""
        self._sequences.discard_cache()
        self._sequences.read_count = 0
        self.was_suspended = True
        self.prefill_s = self.decoding_s = 0.0
        self._is_prefilled = False

    @torch.inference_mode()
    def decode_step(self) -> list[tuple[int, GenerationChunk]]:
        """Read a part of the prompts, or generate one token each. Return chunks by request id."""
        self._remove_finished_rows()
        sequences, limits = self._sequences, self._limits
        start, end = sequences.read_count, sequences.width
        if self.completions[0].is_seeded_sample:
            # A released cache is computed by the same steps again, so that it is bit-identical.
            end = max(self._prompt_width, start + 1)
        if limits.allows_chunks and end <= limits.max_shared_length:
            # The size of a chunk changes the rounding, so a seeded sample has the same at any site.
            count = (
                MIN_STEP_TOKENS if self.completions[0].is_seeded_sample else limits.step_token_count
            )
            end = min(end, start + max(1, count // len(self.completions)))
        elif start <= limits.max_shared_length < end:
            # The cached keys have the position encoding of a shorter sequence.
            sequences.discard_cache()
        scores_prompts = not self.has_generated and any(
            item.logprobs and item.logprobs.scored_prompt_token_count for item in self.completions
        )
        logits = sequences.read_columns(end, keeps_all_logits=scores_prompts)
        if scores_prompts:
            self._record_prompt_logprobs(logits, start)
        return self._generate_tokens(logits[:, -1].float()) if end == sequences.width else []

    def _record_prompt_logprobs(self, logits: torch.Tensor, start: int) -> None:
        """Column i of `logits` predicts the token in column `start` + i + 1."""
        end = min(start + logits.shape[1], self._prompt_width - 1)
        first_unscored = max(start, self._scored_column_count)
        self._scored_column_count = max(end, self._scored_column_count)
        for row, completion in enumerate(self.completions):
            if (recorder := completion.logprobs) is not None:
                row_start = self._prompt_width - 1 - recorder.scored_prompt_token_count
                first = max(first_unscored, row_start)
                if first < end:
                    tokens = self._sequences.tokens[row, first + 1 : end + 1]
                    recorder.record_tokens(logits[row, first - start : end - start], tokens, True)

    def _generate_tokens(self, logits: torch.Tensor) -> list[tuple[int, GenerationChunk]]:
        sequences, scores = self._sequences, logits.clone()
        for row, completion in enumerate(self.completions):
            for processor in completion.logits_processors:
                history = sequences.tokens[row, sequences.mask[row].bool()]
                scores[row] = processor(history[None], scores[row, None])[0]
            if completion.constraint is not None:
                completion.constraint.mask_scores(scores[row])
        parameters = [
            (item.request.temperature, item.request.top_p, 1 - item.random.random())
            for item in self.completions
        ]
        tokens = sample_tokens(scores, parameters)
        sequences.append_column(tokens)
        chunks = []
        for row, (item, token) in enumerate(zip(self.completions, tokens.tolist(), strict=True)):
            if item.max_tokens == 0:
                chunks.append((item.request_id, item.create_chunk("", "length")))
                continue
            if item.logprobs is not None:
                item.logprobs.record_tokens(logits[row, None], tokens[row, None], False)
            try:
                chunks.append((item.request_id, item.append_token(token)))
            except ConfigurationError as error:
                item.error, item.is_finished = error, True
        return chunks

    def _remove_finished_rows(self) -> None:
        rows = [row for row, item in enumerate(self.completions) if not item.is_finished]
        if len(rows) < len(self.completions):
            self.completions = [self.completions[row] for row in rows]
            self._sequences.select_rows(rows)


def warm_up_generation(model: AdapterModel) -> None:
    """Initialize the kernels and lazy imports of generation, so that forked workers share them."""
    requests = [GenerationRequest(prompt="warm up", max_tokens=count) for count in (1, 3)]
    batch = GenerationBatch(model, [Completion(0, b"", request, model) for request in requests])
    while not batch.is_finished:
        batch.decode_step()

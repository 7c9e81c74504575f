"""Accuracy counts the answers that the node serves, under the model's generation_config."""

import numpy as np
import pytest
import torch
import transformers

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.evaluation import local_scoring, scoring
from parallax_walk.evaluation.answer_matching import AnswerMatcher, predict_tokens
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.generation import GenerationBatch
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pinning import pin_model
from parallax_walk.notes.note import PromptCompletion
from parallax_walk.training.batches import create_example_row, stack_rows
from tests.evaluation.test_scoring import run_steps
from tests.model.checkpoints import save_model

NOTES = NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=200))


def create_scorer(directory, **options):
    transformers.GenerationConfig(eos_token_id=0, **options).save_pretrained(directory)
    return scoring.Scorer(pin_model(directory), lambda _: None)


def generate_row(scorer, prompt):
    tokens = scorer.model.tokenizer.encode_text(prompt)
    inputs = {"input_ids": torch.tensor([tokens]), "max_new_tokens": 24, "do_sample": False}
    output = scorer.model.module.generate(**inputs, forced_eos_token_id=None)[0].tolist()
    return create_example_row(output, [index >= len(tokens) for index in range(len(output))])


def score_units_locally(monkeypatch, scorer, units, note_count=4):
    monkeypatch.setattr(local_scoring, "read_held_out_units", lambda *_: units)
    return run_steps(local_scoring.score_local_notes(scorer, NOTES, b"hash", 40, note_count))


@pytest.mark.parametrize(
    "options",
    [
        {"repetition_penalty": 1.8},
        {"no_repeat_ngram_size": 1, "forced_eos_token_id": 0},
        {"begin_suppress_tokens": list(range(1, 250))},
        {"min_new_tokens": 3, "sequence_bias": [[[7], 50.0], [[7, 0], 99.0]]},
    ],
    ids=lambda options: next(iter(options)),
)
def test_accuracy_applies_the_generation_config(tmp_path, monkeypatch, options):
    directory = save_model(tmp_path, "llama")
    unconstrained, scorer = create_scorer(directory), create_scorer(directory, **options)
    units = [[PromptCompletion(prompt, "a")] for prompt in ("Dx", "no pain")]
    rows = {}
    monkeypatch.setattr(scoring, "encode_note", lambda _, note, *__: rows[note.prompt])
    for answer_source, expected in ((scorer, 1), (unconstrained, 0)):
        rows.update({note.prompt: generate_row(answer_source, note.prompt) for [note] in units})
        sample = scorer.encode_units(units, 40)
        losses, matches = run_steps(scorer.score_sample(None, sample))
        assert sample.estimate_accuracy(matches).value == expected
        assert (losses == run_steps(unconstrained.score_sample(None, sample)).losses).all()
        accuracy = score_units_locally(monkeypatch, scorer, units).accuracy
        assert accuracy.base == accuracy.version == expected


def test_local_evaluation_applies_the_penalty_equally_often_to_any_notes(tmp_path, monkeypatch):
    scorer = create_scorer(save_model(tmp_path, "llama"), repetition_penalty=1.8)
    shapes = []

    def record_call(_, input_ids, scores):
        shapes[-1].append(input_ids.shape)
        return scores

    monkeypatch.setattr(transformers.RepetitionPenaltyLogitsProcessor, "__call__", record_call)
    for units in ([["a"]], [["No pain. " * 50]] * 4, [[PromptCompletion("Dx:", "J45")]] * 2):
        shapes.append([])
        score_units_locally(monkeypatch, scorer, units)
    assert shapes[0] == shapes[1] == shapes[2] != []


def match_predictions(model, row, predicted_tokens, mode):
    batch = stack_rows([row], np.zeros((1, len(row.labels)), np.int64))
    logits = torch.nn.functional.one_hot(
        torch.tensor([predicted_tokens]), model.module.config.vocab_size
    )
    matcher = AnswerMatcher(model.tokenizer, 40)
    matcher.add_row(row, True, predict_tokens(model, batch, logits.float(), mode)[0])
    return matcher.matches[0]


@pytest.mark.parametrize("mode", ["fixed_time", "early_exit"])
@pytest.mark.parametrize("penalty", [1.0, 1.1])
def test_any_stop_token_ends_an_exact_answer(tmp_path, mode, penalty):
    model = create_scorer(save_model(tmp_path, "llama"), repetition_penalty=penalty).model
    model.tokenizer.stop_tokens = frozenset({0, 9})
    row = create_example_row([5, 6, 0], [False, True, True])
    for tokens, expected in (([6, 0], True), ([6, 9], True), ([6, 7], False), ([9, 0], False)):
        assert match_predictions(model, row, tokens, mode) == expected


@pytest.mark.parametrize("mode", ["fixed_time", "early_exit"])
@pytest.mark.parametrize("options", [{"min_new_tokens": 2}, {"begin_suppress_tokens": [7]}])
def test_bans_apply_to_each_answer_of_a_conversation(tmp_path, mode, options):
    model = create_scorer(save_model(tmp_path, "llama"), **options).model
    for answer, expected in (([6, 7, 0], True), ([7, 0], False)):
        tokens = [5, 6, 7, 0, 5, 5, *answer]
        row = create_example_row(tokens, [token != 5 for token in tokens])
        assert match_predictions(model, row, tokens[1:], mode) == expected


def create_spelling_scorer(directory, text):
    """Its model answers `text` byte by byte, so `text` must repeat no pair of bytes."""
    tokenizer = create_scorer(save_model(directory, "llama")).model.tokenizer
    byte_tokens = {tokenizer.get_token_bytes(token): token for token in range(1, 257)}
    tokens = [*(byte_tokens[bytes([byte])] for byte in f"]{text}".encode()), 0]
    bias = [[tokens[max(0, end - 3) : end], 99.0] for end in range(2, len(tokens) + 1)]
    return create_scorer(str(directory), sequence_bias=bias)


def serve_answer(model, question):
    request = GenerationRequest(None, [ChatMessage("user", question)], 40, temperature=0)
    batch, text = GenerationBatch(model, [Completion(0, b"", request, model)]), ""
    while not batch.is_finished:
        text += "".join(chunk.text for _, chunk in batch.decode_step())
    return text


@pytest.mark.parametrize(
    "answer", ["the pain 痛", "the pain 症", "the pain", "the pain 痛.", "the patient", "with"]
)
def test_accuracy_compares_the_served_text_whatever_its_tokens(tmp_path, monkeypatch, answer):
    scorer, units = (
        create_spelling_scorer(tmp_path, "the pain 痛"),
        [[PromptCompletion("Dx", answer)]],
    )
    served = serve_answer(scorer.model, "Dx")
    assert served == "the pain 痛"
    assert len(scorer.model.tokenizer.encode_text(served)) < len(served.encode())
    scores = run_steps(scorer.score_sample(None, scorer.encode_units(units, 40)))
    assert scores.matches.tolist() == [answer == served]
    local_scores = score_units_locally(monkeypatch, scorer, units, note_count=36)
    assert (local_scores.accuracy.version, local_scores.undecided_count) == (answer == served, 0)


def test_local_evaluation_reports_undecided_and_left_out_examples(tmp_path, monkeypatch):
    scorer = create_spelling_scorer(tmp_path, "the pain")
    units = [[PromptCompletion("Dx", "the pain")]] * 16 + [[PromptCompletion("x" * 99, "a")]] * 2
    scores = score_units_locally(monkeypatch, scorer, units, note_count=18)
    # Three batches of six rows follow the first pass, and each answer needs two.
    assert (scores.note_count, scores.left_out_count, scores.undecided_count) == (16, 2, 10)
    assert (scores.accuracy.version, scores.accuracy.effect) == (6 / 16, "unclear")

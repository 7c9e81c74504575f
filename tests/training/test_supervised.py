"""Which tokens of a supervised example are inputs, and which have a loss."""

import math
import random
from collections import Counter

import pytest
import torch
from tokenizers import SentencePieceBPETokenizer
from transformers import PreTrainedTokenizerFast

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.spec import create_model_spec
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Conversation, PromptCompletion
from parallax_walk.training.batches import IGNORED_LABEL, create_batch, encode_note
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.plain_trainer import PlainTrainer
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.supervised import list_slowest_examples
from parallax_walk.training.trainer import VisitRequest
from parallax_walk.training.visit import VisitState, compute_gradients
from tests.model.checkpoints import CHAT_TEMPLATE, create_tokenizer, save_model
from tests.training.test_clipping import clip_gradient, create_model, create_spec
from tests.training.test_private_step import PLAN, ListCorpus, create_steps
from tests.workers.worker_setup import SETTINGS

ROLES = {"s": "system", "u": "user", "a": "assistant"}


def create_messages(*texts):
    """The first letter of each text is its role's."""
    return tuple(ChatMessage(ROLES[text[0]], text) for text in texts)


def load_tokenizer(directory, template=CHAT_TEMPLATE):
    tokenizer = create_tokenizer()
    tokenizer.add_tokens(["<|turn|>"], special_tokens=True)
    tokenizer.chat_template = template
    tokenizer.save_pretrained(directory)
    return PretrainedTokenizer(directory, None)


def render_row(tokenizer, note, length=200, position=0, **options):
    """Return the row's text, with each run of tokens that have a loss in braces."""
    row = encode_note(tokenizer, note, length, position, **options)
    if not row.tokens:
        return ""
    assert len(row.labels) == len(row.tokens) - 1 <= length
    parts = []
    for token, label in zip(row.tokens, [IGNORED_LABEL, *row.labels], strict=True):
        assert label in (token, IGNORED_LABEL)
        text = tokenizer.get_token_bytes(token).decode()
        parts.append(text if label == IGNORED_LABEL else f"{{{text}}}")
    return "".join(parts).replace("}{", "")


@pytest.mark.parametrize(
    ("note", "expected"),
    [
        (PromptCompletion("u1", "a1"), "[user]u1<|end|>[assistant]{a1<|end|>}"),
        (
            Conversation(create_messages("s", "u1", "a1", "u2", "a2", "u3")),
            "[system]s<|end|>[user]u1<|end|>[assistant]{a1<|end|>}"
            "[user]u2<|end|>[assistant]{a2<|end|>}",
        ),
        (
            PromptCompletion(create_messages("u1", "a1", "u2"), create_messages("a2")),
            "[user]u1<|end|>[assistant]a1<|end|>[user]u2<|end|>[assistant]{a2<|end|>}",
        ),
        (Conversation(create_messages("a1")), "[user]<|end|>[assistant]{a1<|end|>}"),
        (
            Conversation(create_messages("u1", "a1", "u2", "a2"), masked_indices=(1,)),
            "[user]u1<|end|>[assistant]a1<|end|>[user]u2<|end|>[assistant]{a2<|end|>}",
        ),
        (
            PromptCompletion(create_messages("u1"), create_messages("a1", "u2", "a2"), (2,)),
            "[user]u1<|end|>[assistant]{a1<|end|>}",
        ),
        (PromptCompletion("<|end|>", "a1"), ""),
        (PromptCompletion("u1", "x<|end|>y"), ""),
    ],
)
def test_only_answers_have_a_loss(tmp_path, note, expected):
    assert render_row(load_tokenizer(tmp_path), note) == expected


def test_prompt_has_the_tokens_that_serving_uses(tmp_path):
    tokenizer, messages = load_tokenizer(tmp_path), create_messages("s", "u the patient", "a pain")
    prompt = tokenizer.encode_chat(messages[:2])
    row = encode_note(tokenizer, Conversation(messages), 200, 0)
    assert row.tokens[: len(prompt)] == prompt
    assert row.labels.count(IGNORED_LABEL) == len(prompt) - 1


def test_model_without_a_template_continues_the_prompt():
    tokenizer = ByteTokenizer()
    assert render_row(tokenizer, PromptCompletion("Code:", " J45")) == "<s>Code:{ J45</s>}"
    assert render_row(tokenizer, Conversation(create_messages("u1", "a1"))) == "<s>u1{\na1</s>}"


@pytest.mark.parametrize(
    "template",
    [
        "{% if messages[0].role == 'system' %}{{ raise_exception('no system') }}{% endif %}"
        + CHAT_TEMPLATE,
        CHAT_TEMPLATE.replace("in messages", "in messages if m.role != 'system'"),
    ],
)
def test_system_message_that_the_template_lacks_joins_the_user_message(tmp_path, template):
    tokenizer, messages = load_tokenizer(tmp_path, template), create_messages("s", "u1", "a1")
    assert render_row(tokenizer, Conversation(messages)) == (
        "[user]s\nu1<|end|>[assistant]{a1<|end|>}"
    )
    assert tokenizer.decode_tokens(tokenizer.encode_chat(messages[:2])) == "[user]s\nu1[assistant]"


def test_message_that_the_template_omits_is_neither_served_nor_trained(tmp_path):
    template = CHAT_TEMPLATE.replace("in messages", "in messages if m.role != 'tool'")
    tokenizer = load_tokenizer(tmp_path, template)
    messages = (ChatMessage("tool", "result"), *create_messages("u1", "a1"))
    assert render_row(tokenizer, Conversation(messages)) == ""
    with pytest.raises(ConfigurationError, match="omits a message with the role tool"):
        tokenizer.encode_chat(messages[:2])


@pytest.mark.parametrize("is_single_answer", [False, True])
def test_each_answer_has_a_loss_if_earlier_turns_are_rendered_differently(
    tmp_path, is_single_answer
):
    reasoning = "{% if loop.last and m.role == 'assistant' %}<think></think>{% endif %}"
    tokenizer = load_tokenizer(tmp_path, CHAT_TEMPLATE.replace("]{{", f"]{reasoning}{{{{"))
    note = Conversation(create_messages("u1", "a1", "u2", "a2"))
    assert {
        render_row(tokenizer, note, 200, position, is_single_answer=is_single_answer)
        for position in range(10)
    } == {
        "[user]u1<|end|>[assistant]{<think></think>a1<|end|>}",
        "[user]u1<|end|>[assistant]a1<|end|>[user]u2<|end|>[assistant]{<think></think>a2<|end|>}",
    }


@pytest.mark.parametrize(
    ("old", "new", "answer", "expected"),
    [
        ("[assistant]", "[assistant]<think>", "a", "[assistant]<think>{</think>a<|end|>}"),
        ("[assistant]", "[assistant]<think>", "<think>b</think>a", "<think>{b</think>a<|end|>}"),
        ("m.content", "m.content.split('</think>')[-1]", "b</think>a", "]{b</think>a<|end|>}"),
        ("m.content", "m.content | trim", " a ", "[assistant]{a<|end|>}"),
        ("m.content", "m.content[0].text", "a", "[user]u<|end|>[assistant]{a<|end|>}"),
        ("<|end|>", "\n", "a", "[user]u\n[assistant]{a<|end|>}"),
        ("[{{ m.role }}]{{ m.content }}<|end|>", "<|turn|>{{ m.content }}", "a", "{a<|turn|>}"),
        ("<|end|>", "<|turn|><|end|>", "a", "{a<|turn|><|end|>}"),
    ],
)
def test_answer_follows_the_served_prompt(tmp_path, old, new, answer, expected):
    tokenizer = load_tokenizer(tmp_path, CHAT_TEMPLATE.replace(old, new))
    assert render_row(tokenizer, PromptCompletion("u", answer)).endswith(expected)


def test_serving_stops_at_an_end_of_turn_token_that_is_not_eos(tmp_path):
    stock_tokenizer = create_tokenizer()
    stock_tokenizer.add_tokens(["<|turn|>"], special_tokens=True)
    stock_tokenizer.chat_template = CHAT_TEMPLATE.replace("<|end|>", "<|turn|>\n")
    model = create_model(create_model_spec(save_model(tmp_path, "llama", None, stock_tokenizer)))
    request = GenerationRequest(messages=list(create_messages("u")), max_tokens=50)
    completion = Completion(0, b"", request, model)
    row = encode_note(model.tokenizer, PromptCompletion("u", "J45"), 50, 0)
    assert row.tokens[: len(completion.prompt_tokens)] == completion.prompt_tokens
    chunks = [completion.append_token(label) for label in row.labels if label != IGNORED_LABEL]
    assert "".join(chunk.text for chunk in chunks) == "J45"
    assert [chunk.finish_reason for chunk in chunks] == [None, None, None, "stop"]


@pytest.mark.parametrize(("prompt", "answer"), [("the ", "patient"), ("the pat", "ient")])
def test_prompt_keeps_its_served_tokens_where_one_would_span_the_answer(tmp_path, prompt, answer):
    tokenizer = load_tokenizer(tmp_path, None)
    served = tokenizer.encode_text(prompt)
    assert tokenizer.encode_text(prompt + answer)[: len(served)] != served
    note = PromptCompletion(prompt, answer)
    assert encode_note(tokenizer, note, 50, 0).tokens[: len(served)] == served
    assert render_row(tokenizer, note) == f"{prompt}{{{answer}<|end|>}}"


def test_text_after_the_stop_token_has_no_loss(tmp_path):
    tokenizer = load_tokenizer(tmp_path, CHAT_TEMPLATE.replace("<|end|>", "<|end|>;"))
    note = Conversation(create_messages("u", "a", "u", "a"))
    assert render_row(tokenizer, note) == ";".join(["[user]u<|end|>;[assistant]{a<|end|>}"] * 2)


@pytest.mark.parametrize("filler_length", [30, 1_000_000])
def test_answer_is_not_trained_without_the_middle_of_its_prompt(tmp_path, filler_length):
    note = PromptCompletion(f"Code:{'x' * filler_length} asthma {'x' * filler_length}?", "J45")
    assert render_row(load_tokenizer(tmp_path), note, length=60) == ""


def test_visit_without_privacy_reports_the_share_of_notes_that_it_left_out(tmp_path):
    model, settings = create_model(create_spec(tmp_path, "llama")), SETTINGS
    notes = [PromptCompletion(f"{index}" * (99 if index < 6 else 1), "a") for index in range(8)]
    weights = create_initial_weights(model.spec, settings)
    request = VisitRequest(weights.values, weights.grid_step, settings, 0, 0, math.inf)
    result = PlainTrainer(model, NoteDataset(ListCorpus(notes))).run_visit(request, PassTimer())
    assert "75% of its notes were left out" in result.contribution.describe_steps()


@pytest.mark.parametrize("options", [{}, {"characters_per_token": 6, "is_single_answer": True}])
def test_example_is_whole_or_has_no_row(tmp_path, options):
    tokenizer, generator = load_tokenizer(tmp_path), random.Random(0)
    words, row_counts = ["the", "patient", "presents", "J45", "fièvre", "痛"], Counter()
    for _ in range(200):
        question, answer = (
            " ".join(generator.choices(words, k=generator.randint(1, count))) for count in (45, 25)
        )
        note = Conversation((ChatMessage("user", question), ChatMessage("assistant", answer)))
        row = encode_note(tokenizer, note, 128, 0, **options)
        labels = [label for label in row.labels if label != IGNORED_LABEL]
        row_counts[bool(labels)] += 1
        expected = tokenizer.encode_text(answer) + tokenizer.end_tokens
        tokens = tokenizer.encode_chat(note.messages[:1]) + expected
        assert (row.tokens, labels) == ((tokens, expected) if len(tokens) <= 129 else ([], []))
    assert min(row_counts[True], row_counts[False]) > 40


def test_step_of_untrainable_examples_has_no_update_and_no_loss(tmp_path):
    model, settings = create_model(create_spec(tmp_path, "llama")), TrainingSettings()
    weights = create_initial_weights(model.spec, settings)
    state = VisitState(model, weights.values, weights.grid_step, settings, 0)
    expected = model.flat_weights.clone()
    state.run_step([create_batch(model, [PromptCompletion("u", "a" * 99)], 32, 0)])
    assert state.mean_loss is None and torch.equal(model.flat_weights, expected)


@pytest.mark.parametrize("template", [None, "{{ messages | map(attribute='content') | join }}"])
@pytest.mark.parametrize(("prompt", "answer"), [("the", " pain"), ("the ", "pain"), ("pa", "in")])
def test_answer_gains_no_space_from_sentencepiece(tmp_path, template, prompt, answer):
    trained = SentencePieceBPETokenizer()
    trained.train_from_iterator(
        ["the pain 0.\nplaceholder12x"] * 9, special_tokens=["</s>"], show_progress=False
    )
    stock = PreTrainedTokenizerFast(
        tokenizer_object=trained._tokenizer, eos_token="</s>", chat_template=template
    )
    stock.save_pretrained(tmp_path)
    tokenizer = PretrainedTokenizer(tmp_path, None)
    row = encode_note(tokenizer, PromptCompletion(prompt, answer), 50, 0)
    served = tokenizer.encode_text(prompt)
    assert row.tokens[: len(served)] == served
    assert stock.decode(row.tokens) == f"{prompt}{answer}</s>"


def test_long_conversation_trains_the_answers_whose_whole_history_fits(tmp_path):
    tokenizer = load_tokenizer(tmp_path)
    turns = [f"{role}{index}" for index in range(12) for role in "ua"]
    note = Conversation(create_messages("s", *turns))
    start = "[system]s<|end|>[user]u0<|end|>[assistant]"
    assert {render_row(tokenizer, note, 70, position) for position in range(100)} == {
        start + "{a0<|end|>}",
        start + "a0<|end|>[user]u1<|end|>[assistant]{a1<|end|>}",
        "",
    }


def test_private_and_plain_steps_agree_on_mixed_notes(tmp_path):
    model = create_model(create_spec(tmp_path, "llama"))
    notes = ["fever", PromptCompletion("pain", "R52"), Conversation(create_messages("u1", "a1"))]
    expected, clipper = 0, RowClipper(model)
    for note in notes:
        compute_gradients(model, [create_batch(model, [note], 32, 0)])
        gradient = torch.cat([factor.grad.flatten() for factor in model.factors])
        expected += clip_gradient(clipper, gradient)
    plan = PLAN._replace(sample_rate=1, noise_multiplier=1e-7)
    actual = create_steps(ListCorpus(notes), model).compute_noisy_sum(plan)
    torch.testing.assert_close(actual, expected, atol=1e-5, rtol=1e-3)


@pytest.mark.parametrize(
    "texts",
    [
        ["u", "a"] * 8,
        ["u" * 6000, "a" * 300],
        ["u" * 180, "a" * 180] * 200,
        ["u" * 30, "a" * 30] * 20,
        ["s" * 5000, "u" * 5000, "a" * 50],
        ["u" * 5000, *["s" * 5000] * 6, "a"],
    ],
)
def test_private_row_tokenizes_no_more_than_its_reserved_time_covers(tmp_path, texts):
    tokenizer, character_counts = load_tokenizer(tmp_path), []
    encode = tokenizer._tokenizer.encode

    def record_call(text, **options):
        character_counts.append(len(text))
        return encode(text, **options)

    def count_characters(note, position):
        character_counts.clear()
        encode_note(tokenizer, note, 200, position, 6, is_single_answer=True)
        return sum(character_counts)

    tokenizer._tokenizer.encode = record_call
    probe_count = max(count_characters(note, 0) for note in list_slowest_examples("x" * 6399))
    note = Conversation(create_messages(*texts))
    assert max(count_characters(note, position) for position in range(60)) <= probe_count


@pytest.mark.parametrize("is_in_answer", [False, True])
def test_example_with_many_characters_per_token_is_whole_with_privacy(tmp_path, is_in_answer):
    tokenizer, table = create_tokenizer(), "=" * 24 * 40
    tokenizer.add_tokens(["=" * 24])
    tokenizer.chat_template = None
    tokenizer.save_pretrained(tmp_path)
    tokenizer = PretrainedTokenizer(tmp_path, None)
    note = PromptCompletion("a:", table) if is_in_answer else PromptCompletion(table, " a")
    expected = encode_note(tokenizer, note, 64, 0)
    assert len(expected.labels) > 40
    assert encode_note(tokenizer, note, 64, 0, 6, is_single_answer=True) == expected

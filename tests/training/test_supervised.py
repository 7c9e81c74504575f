"""Which tokens of a supervised example are inputs, and which have a loss."""

import pytest
import torch

from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes.note import Conversation, PromptCompletion
from parallax_walk.training.batches import IGNORED_LABEL, create_batch, encode_note
from parallax_walk.training.visit import compute_gradients
from tests.model.checkpoints import CHAT_TEMPLATE, create_tokenizer
from tests.training.test_clipping import create_model, create_spec
from tests.training.test_private_step import PLAN, ListCorpus, create_steps

ROLES = {"s": "system", "u": "user", "a": "assistant"}


def create_messages(*texts):
    """The first letter of each text is its role's."""
    return tuple(ChatMessage(ROLES[text[0]], text) for text in texts)


def load_tokenizer(directory, template=CHAT_TEMPLATE):
    tokenizer = create_tokenizer()
    tokenizer.chat_template = template
    tokenizer.save_pretrained(directory)
    return PretrainedTokenizer(directory, None)


def render_row(tokenizer, note, length=200, position=0):
    """Return the row's text, with each run of tokens that have a loss in braces."""
    row = encode_note(tokenizer, note, length, position)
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
            PromptCompletion("<|end|>", "x<|end|>y"),
            "[user]< |end|><|end|>[assistant]{x< |end|>y<|end|>}",
        ),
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


def test_system_message_that_the_template_rejects_joins_the_user_message(tmp_path):
    check = "{% if messages[0].role == 'system' %}{{ raise_exception('no system') }}{% endif %}"
    tokenizer = load_tokenizer(tmp_path, check + CHAT_TEMPLATE)
    note = Conversation(create_messages("s", "u1", "a1"))
    assert render_row(tokenizer, note) == "[user]s\nu1<|end|>[assistant]{a1<|end|>}"


def test_text_after_the_stop_token_has_no_loss(tmp_path):
    tokenizer = load_tokenizer(tmp_path, CHAT_TEMPLATE.replace("<|end|>", "<|end|>;"))
    note = Conversation(create_messages("u", "a", "u", "a"))
    assert render_row(tokenizer, note) == ";".join(["[user]u<|end|>;[assistant]{a<|end|>}"] * 2)


def test_long_prompt_keeps_its_ends_and_the_answer(tmp_path):
    note = PromptCompletion("Code:" + "x" * 1_000_000 + "?", "J45")
    text = render_row(load_tokenizer(tmp_path), note, length=40)
    assert text.replace("x", "") == "[user]Code:?<|end|>[assistant]{J45<|end|>}"


def test_long_answer_is_cut_without_a_stop_token():
    note = PromptCompletion("p" * 1000, "a" * 1000)
    assert render_row(ByteTokenizer(), note, length=9) == "<s>pppp{aaaaa}"


def test_every_answer_of_a_long_conversation_is_trained_after_its_question(tmp_path):
    tokenizer = load_tokenizer(tmp_path)
    turns = [f"{role}{index}" for index in range(12) for role in "ua"]
    note = Conversation(create_messages("s", *turns))
    texts = [render_row(tokenizer, note, 80, position) for position in range(100)]
    assert all(text.startswith("[system]s<|end|>[user]") for text in texts)
    for index in range(12):
        assert any(
            text.endswith(f"u{index}<|end|>[assistant]{{a{index}<|end|>}}") for text in texts
        )


def test_private_and_plain_steps_agree_on_mixed_notes(tmp_path):
    model = create_model(create_spec(tmp_path, "llama"))
    notes = ["fever", PromptCompletion("pain", "R52"), Conversation(create_messages("u1", "a1"))]
    expected = 0
    for note in notes:
        compute_gradients(model, [create_batch(model, [note], 32, 0)])
        gradient = torch.cat([factor.grad.flatten() for factor in model.factors])
        expected += gradient / gradient.norm()
    plan = PLAN._replace(sample_rate=1, noise_multiplier=1e-7)
    actual = create_steps(ListCorpus(notes), model).compute_noisy_sum(plan)
    torch.testing.assert_close(actual, expected, atol=1e-5, rtol=1e-3)


@pytest.mark.parametrize(
    "texts",
    [
        ["u", "a"] * 8,
        ["s" * 5000, "u" * 5000, "a" * 5000],
        ["u" * 5000, *["s" * 5000] * 14, "a" * 5000],
    ],
)
def test_private_row_tokenizes_no_more_than_its_reserved_time_covers(tmp_path, texts):
    tokenizer, character_counts = load_tokenizer(tmp_path), []
    encode_chat = tokenizer.encode_chat

    def record_call(messages, **options):
        character_counts.append(sum(len(message.content) for message in messages))
        return encode_chat(messages, **options)

    tokenizer.encode_chat = record_call
    answer_ends = set()
    for position in range(60):
        character_counts.clear()
        note = Conversation(create_messages(*texts))
        row = encode_note(tokenizer, note, 200, position, 6, is_single_answer=True)
        assert len(character_counts) == 2 and max(character_counts) <= 6 * 200
        assert row.labels[-1] != IGNORED_LABEL
        answer_ends.add(len(row.tokens))
    assert len(answer_ends) == sum(text[0] == "a" for text in texts)

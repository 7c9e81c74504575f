"""Each field of an example's messages is stored, or the row is refused."""

import pytest

from parallax_walk.model.chat import ChatMessage
from parallax_walk.notes.note import Conversation, PromptCompletion, decode_note, encode_note
from parallax_walk.notes.readers.examples import UnknownFieldError, read_example

QUESTION, ANSWER = {"role": "user", "content": "Code?"}, {"role": "assistant", "content": "J45"}


def test_weight_of_zero_is_stored():
    items = [QUESTION, ANSWER | {"weight": 0}, QUESTION | {"weight": None}, ANSWER | {"weight": 1}]
    assert decode_note(encode_note(read_example(None, None, items))).masked_indices == (1,)
    assert read_example(items[:1], items[1:], None).masked_indices == (0,)
    with pytest.raises(ValueError, match="a weight of 1"):
        read_example(None, None, items[:2])


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        (ANSWER | {"weight": 0.5}, "weight must be 0 or 1"),
        (ANSWER | {"weight": "0"}, "weight must be 0 or 1"),
        (QUESTION | {"weight": 1}, "0 in any other message"),
        (ANSWER | {"reasoning_content": "Wheezing"}, "field 'reasoning_content'"),
        (ANSWER | {"train": False}, "field 'train'"),
        (ANSWER | {"Ann Lee has asthma": 1}, "field number 3"),
        (ANSWER | {"content": [{"type": "text", "text": "a", "loss": 0}]}, "field 'loss'"),
    ],
)
def test_field_that_training_cannot_honor_is_refused(message, expected):
    with pytest.raises(UnknownFieldError, match=expected):
        read_example(None, None, [QUESTION, message, ANSWER])


def test_example_without_weights_has_the_bytes_that_earlier_releases_stored():
    pair = b'\0{"type":"prompt_completion","prompt":"a","completion":"b"}'
    conversation = b'\0{"type":"conversation","messages":[{"role":"assistant","content":"J45"}]}'
    assert encode_note(read_example("a", "b", None)) == pair
    assert encode_note(read_example(None, None, [ANSWER | {"name": None}])) == conversation
    assert decode_note(pair) == PromptCompletion("a", "b")
    assert decode_note(conversation) == Conversation((ChatMessage(**ANSWER),))

"""Answers of models whose vocabulary marks the ends of words, not their starts."""

import random

import pytest
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.pinning import pin_model
from parallax_walk.model.pretrained import PretrainedTokenizer
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.inference.test_generation import stream_tokens
from tests.model.checkpoints import save_model

CHARACTERS = "0125.-aegimnost"
PIECES = ["<unk>", "</s>", *CHARACTERS, *(f"{character}</w>" for character in CHARACTERS)]


@pytest.fixture
def model(tmp_path):
    vocabulary = {piece: token for token, piece in enumerate(PIECES)}
    backend = Tokenizer(models.BPE(vocabulary, [], unk_token="<unk>", end_of_word_suffix="</w>"))
    backend.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    backend.decoder = decoders.BPEDecoder("</w>")
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="</s>", unk_token="<unk>"
    )
    return pin_model(save_model(tmp_path, "llama", tokenizer=tokenizer))


def assert_streams_equal_decoded_text(model):
    generator, prompt_tokens = random.Random(0), model.tokenizer.encode_text("no")
    for _ in range(200):
        tokens = generator.choices([0, *range(2, len(PIECES))], k=generator.randint(1, 10))
        expected = model.tokenizer.decode_tokens(prompt_tokens + tokens)
        assert "no" + stream_tokens(model, "no", tokens) == expected


def test_answer_has_no_space_inside_a_word(model):
    tokens = model.tokenizer.encode_text("1250 mg at noon")
    assert stream_tokens(model, "one", tokens) == " 1250 mg at noon"
    assert stream_tokens(model, tokens[:2], tokens[2:], stop=("noon",)) == "50 mg at "
    assert_streams_equal_decoded_text(model)


def test_scored_tokens_concatenate_to_the_text(model):
    request = GenerationRequest("1250 mg", max_tokens=0, top_logprob_count=0, echoes_prompt=True)
    [chunks] = generate_chunks(model, [request])
    entries = chunks[0].logprobs
    assert b"".join(entry.token_bytes for entry in entries).decode() == join_text(chunks)
    assert [entry.text_offset for entry in entries] == [0, 1, 2, 3, 4, 6]


def test_detokenizer_that_joins_words_gets_the_whole_answer(model, tmp_path, monkeypatch):
    tokenizer_class = type(transformers.AutoTokenizer.from_pretrained(tmp_path))
    decode = tokenizer_class.decode
    monkeypatch.setattr(tokenizer_class, "is_fast", False)
    monkeypatch.setattr(
        tokenizer_class, "decode", lambda *a, **k: decode(*a, **k).replace(" - ", "-")
    )
    model.tokenizer = PretrainedTokenizer(tmp_path, None)
    assert stream_tokens(model, "no", model.tokenizer.encode_text("1 - 2 mg")) == " 1-2 mg"
    assert_streams_equal_decoded_text(model)

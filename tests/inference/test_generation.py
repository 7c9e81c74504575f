"""Served text and log-probabilities equal those of stock transformers."""

import json
import random
import re
from pathlib import Path

import pytest
import torch
import transformers
from tokenizers import Tokenizer, decoders, models, normalizers

from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pinning import pin_model
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.model.checkpoints import save_model


@pytest.fixture(scope="module")
def byte_fallback_model(tmp_path_factory):
    """A model with the tokenizer layout of Llama 2, Mistral and Phi-3."""
    pieces = ["<unk>", "<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256)), *"▁abc", "▁a"]
    vocabulary = {piece: token for token, piece in enumerate(pieces)}
    backend = Tokenizer(models.BPE(vocabulary, [("▁", "a")], byte_fallback=True))
    backend.normalizer = normalizers.Sequence(
        [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
    )
    backend.decoder = decoders.Sequence(
        [
            decoders.Replace("▁", " "),
            decoders.ByteFallback(),
            decoders.Fuse(),
            decoders.Strip(" ", 1),
        ]
    )
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, bos_token="<s>", eos_token="</s>", unk_token="<unk>"
    )
    return pin_model(save_model(tmp_path_factory.mktemp("model"), "llama", tokenizer=tokenizer))


def stream_tokens(model, prompt, tokens, **options):
    completion = Completion(0, b"", GenerationRequest(prompt, None, len(tokens), **options), model)
    return join_text(
        completion.append_token(token) for token in tokens if not completion.is_finished
    )


@pytest.mark.parametrize("text", ["\n\n", " a咳 b", "嗽"])
def test_byte_fallback_text_does_not_depend_on_the_end_of_the_prompt(byte_fallback_model, text):
    tokens = byte_fallback_model.tokenizer.encode_text(f"c{text}")[2:]
    assert stream_tokens(byte_fallback_model, "咳嗽", tokens) == text


def test_stop_string_ends_a_run_of_bytes(byte_fallback_model):
    tokens = byte_fallback_model.tokenizer.encode_text("c咳\n嗽")[2:]
    assert stream_tokens(byte_fallback_model, "a", tokens, stop=("\n",)) == "咳"


def test_streamed_text_equals_the_decoded_tokens(byte_fallback_model):
    tokenizer, generator = byte_fallback_model.tokenizer, random.Random(0)
    alphabet = [0, 1, *tokenizer.encode_text("a咳\nb é")]
    for _ in range(300):
        tokens = generator.choices(alphabet, k=generator.randint(1, 10))
        expected = tokenizer.decode_tokens([*tokenizer.encode_text("c"), *tokens])
        assert "c" + stream_tokens(byte_fallback_model, "c", tokens) == expected
        assert stream_tokens(byte_fallback_model, "", tokens) == tokenizer.decode_tokens(tokens)


def test_echoed_tokens_concatenate_to_the_prompt(byte_fallback_model, tmp_path):
    request = GenerationRequest("a 咳b", max_tokens=0, top_logprob_count=0, echoes_prompt=True)
    for model in (byte_fallback_model, pin_model(save_model(tmp_path, "gpt2"))):
        [[chunk]] = generate_chunks(model, [request])
        assert b"".join(entry.token_bytes for entry in chunk.logprobs) == request.prompt.encode()
        assert [entry.text_offset for entry in chunk.logprobs] == [0, 1, 2, 2, 2, 3]


@pytest.mark.parametrize(
    "options",
    [
        {"repetition_penalty": 1.8},
        {"no_repeat_ngram_size": 1},
        {"forced_eos_token_id": 0},
        {"suppress_tokens": list(range(1, 200))},
        {"begin_suppress_tokens": list(range(1, 250))},
        {"sequence_bias": [[[7], 50.0]], "bad_words_ids": [[7, 7]]},
    ],
    ids=lambda options: next(iter(options)),
)
def test_generation_config_is_applied(tmp_path, options):
    directory = save_model(tmp_path, "llama")
    requests = [GenerationRequest(text, max_tokens=24, temperature=0) for text in ("Dx", "no pain")]
    unconstrained = list(map(join_text, generate_chunks(pin_model(directory), requests)))
    transformers.GenerationConfig(eos_token_id=0, **options).save_pretrained(directory)
    model = pin_model(directory)
    stock_model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    expected = []
    for request in requests:
        prompt = torch.tensor([model.tokenizer.encode_text(request.prompt)])
        output = stock_model.generate(prompt, max_new_tokens=24, do_sample=False)
        expected.append(model.tokenizer.decode_tokens(output[0, prompt.shape[1] :].tolist()))
    assert list(map(join_text, generate_chunks(model, requests))) == expected != unconstrained


@pytest.mark.parametrize("model_type", ["mistral", "phi3", "mamba", "qwen3_next", "bloom"])
def test_prompt_logprobs_do_not_depend_on_the_batch(tmp_path, monkeypatch, model_type):
    monkeypatch.setattr("parallax_walk.model.sequences._MAX_STEP_TOKENS", 9)
    model = pin_model(save_model(tmp_path, model_type))
    stock_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    prompts = [list(range(length, 2 * length)) for length in (3, 7, 7, 20, 2)]
    options = {"max_tokens": 4, "top_logprob_count": 0, "echoes_prompt": True}
    answers = generate_chunks(model, [GenerationRequest(tokens, **options) for tokens in prompts])
    for tokens, chunks in zip(prompts, answers, strict=True):
        logprobs = stock_model(torch.tensor([tokens])).logits[0].log_softmax(1)
        expected = logprobs[range(len(tokens) - 1), tokens[1:]].tolist()
        actual = [entry.logprob for entry in chunks[0].logprobs[1:-1]]
        assert actual == pytest.approx(expected, abs=1e-3)


def test_seeded_sample_does_not_depend_on_other_requests(tmp_path):
    model = pin_model(save_model(tmp_path, "llama", hidden_size=256), dtype="bfloat16")
    seeded = [
        GenerationRequest("pain", max_tokens=24, seed=seed, top_logprob_count=0)
        for seed in range(3)
    ]
    others = [GenerationRequest("the patient " * count, max_tokens=24) for count in (5, 9)]
    expected = [generate_chunks(model, [request])[0] for request in seeded]
    batch_sizes = []
    model.module.register_forward_pre_hook(
        lambda _, __, inputs: batch_sizes.append(len(inputs["input_ids"])), with_kwargs=True
    )
    assert generate_chunks(model, others + seeded)[2:] == expected
    assert max(batch_sizes) == len(others)


def test_template_of_the_processor_is_applied(tmp_path):
    messages = [ChatMessage("user", "pain")]
    expected = pin_model(save_model(tmp_path, "llama")).tokenizer.encode_chat(messages)
    path = (tmp_path / "chat_template.jinja").rename(tmp_path / "chat_template.json")
    path.write_text(json.dumps({"chat_template": path.read_text()}))
    assert pin_model(str(tmp_path)).tokenizer.encode_chat(messages) == expected


def test_recipe_of_the_analyst_guide_gives_the_served_text(tmp_path, capsys):
    pieces = ["<unk>", "<s>", "</s>", *sorted(set("▁Chiefcomplaint:"))]
    vocabulary = {piece: token for token, piece in enumerate(pieces)}
    tokenizer = transformers.LlamaTokenizer(vocab=vocabulary, merges=[])
    model = pin_model(
        save_model(tmp_path / "base", "llama", tokenizer=tokenizer, tie_word_embeddings=False)
    )
    write_peft_adapter(tmp_path / "adapter", Weights([0] * model.spec.parameter_count), model.spec)
    guide = (Path(__file__).parents[2] / "docs/analyst-guide.md").read_text()
    [recipe] = [code for code in re.findall("```python(.*?)```", guide, re.S) if "Peft" in code]
    recipe = re.sub('name = ".*"', f'name = "{tmp_path}/base"', recipe)
    capsys.readouterr()
    exec(re.sub('"adapters/.*"', f'"{tmp_path}/adapter"', recipe), {})
    request = GenerationRequest("Chief complaint:", None, 32, temperature=0, echoes_prompt=True)
    assert capsys.readouterr().out == join_text(generate_chunks(model, [request])[0]) + "\n"


@pytest.mark.parametrize("prompt_lengths", [(1, 1, 1), (5, 5, 5), (3, 7, 2)])
@pytest.mark.parametrize("model_type", ["rwkv", "mamba", "llama"])
def test_greedy_answer_does_not_depend_on_the_batch(tmp_path, model_type, prompt_lengths):
    model = pin_model(save_model(tmp_path, model_type))
    options = {"temperature": 0, "top_logprob_count": 0, "echoes_prompt": True}
    requests = [
        GenerationRequest([40 + max_tokens] * length, max_tokens=max_tokens, **options)
        for length, max_tokens in zip(prompt_lengths, (2, 6, 4), strict=True)
    ]

    def list_logprobs(chunks):
        return [entry.logprob for chunk in chunks for entry in chunk.logprobs][1:]

    for request, chunks in zip(requests, generate_chunks(model, requests), strict=True):
        [expected] = generate_chunks(model, [request])
        assert join_text(chunks) == join_text(expected)
        assert list_logprobs(chunks) == pytest.approx(list_logprobs(expected), abs=1e-3)

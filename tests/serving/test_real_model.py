"""The server with its real inference worker, checked against stock PEFT."""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from msgspec.structs import replace
from openai import OpenAI
from peft import PeftModel
from typer.testing import CliRunner

from parallax_walk.adapter.weights import Weights
from parallax_walk.cli.app import app
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.serving.client import Client
from parallax_walk.training.replay import load_model
from parallax_walk.training.tiny_model import create_tiny_model
from tests.serving.fakes import MODEL, FakeBackend

PROMPT = "Assessment and plan:"
STEPS = (10, 20, 30)


def test_answers_equal_those_of_the_exported_adapter(start_server, tmp_path):
    server = start_server(FakeBackend(STEPS), uses_worker=True)
    # On a slow machine the site refuses some of the 12 concurrent requests for a while.
    client = Client(server.url, retry_timeout_s=120)
    tokenizer = ByteTokenizer()
    tokens = torch.tensor([tokenizer.start_tokens + tokenizer.encode_text(PROMPT)])
    expected_texts = {}
    for step in STEPS:
        directory = client.export_version(tmp_path, step)
        stock_model = PeftModel.from_pretrained(create_tiny_model(MODEL), directory).eval()
        node_model, weights = load_model(MODEL), server.backend.weights[step]
        node_model.load_values(weights.values, weights.grid_step)
        with torch.no_grad():
            torch.testing.assert_close(stock_model(tokens).logits, node_model.module(tokens).logits)
        output = stock_model.generate(input_ids=tokens, max_new_tokens=16, do_sample=False)
        expected_texts[step] = tokenizer.decode_tokens(output[0, tokens.shape[1] :].tolist())
    assert len(set(expected_texts.values())) == len(STEPS)

    with ThreadPoolExecutor(12) as executor:
        answers = executor.map(lambda s: client.complete(PROMPT, step=s, temperature=0), STEPS * 12)
        assert [(a.step, a.text) for a in answers] == list(expected_texts.items()) * 12
    for prompt in ("a" * 2047, "a" * 200_000, [1] * 2048):
        response = server.post_completion(prompt=prompt)
        assert (response.status, response.json()["error"]["code"]) == (
            400,
            "context_length_exceeded",
        )


def test_logprobs_have_the_openai_format_and_the_values_of_stock_peft(start_server, tmp_path):
    server = start_server(FakeBackend(STEPS), uses_worker=True)
    directory = Client(server.url).export_version(tmp_path)
    stock_model = PeftModel.from_pretrained(create_tiny_model(MODEL), directory).eval()
    client = OpenAI(base_url=f"{server.url}/v1", api_key="unused", max_retries=0)
    complete = functools.partial(client.completions.create, model="parallax", temperature=0)

    def compute_logprobs(tokens):
        return stock_model(torch.tensor([tokens])).logits[0].log_softmax(1).detach()

    # The request of lm-evaluation-harness: token arrays, of which one fills several steps.
    prompts = [list(b"Dx: angina"), list(b"No pain at rest. " * 80), [65]]
    answer = complete(prompt=prompts, max_tokens=1, logprobs=2, echo=True)
    for tokens, choice in zip(prompts, answer.choices, strict=True):
        expected, actual = compute_logprobs(tokens), choice.logprobs
        selected = expected[range(len(tokens)), [*tokens[1:], expected[-1].argmax()]].tolist()
        assert actual.token_logprobs[0] is None and actual.top_logprobs[0] is None
        assert actual.token_logprobs[1:] == pytest.approx(selected, abs=1e-4)
        top_logprobs = [sorted(top.values(), reverse=True)[:2] for top in actual.top_logprobs[1:]]
        torch.testing.assert_close(
            torch.tensor(top_logprobs), expected.topk(2).values, atol=1e-4, rtol=0
        )
        assert choice.text.startswith(bytes(tokens).decode())

    answer = complete(prompt="é b", max_tokens=0, logprobs=0, echo=True)
    choice, tokens = answer.choices[0], [256, *"é b".encode()]
    assert (choice.text, choice.finish_reason, answer.usage.completion_tokens) == (
        "é b",
        "length",
        0,
    )
    assert choice.logprobs.tokens == [r"bytes:\xc3", r"bytes:\xa9", " ", "b"]
    assert choice.logprobs.text_offset == [0, 0, 1, 2]
    expected = compute_logprobs(tokens)[range(1, 4), tokens[2:]].tolist()
    assert choice.logprobs.token_logprobs[1:] == pytest.approx(expected, abs=1e-4)
    assert choice.logprobs.top_logprobs[-1] == {"b": choice.logprobs.token_logprobs[-1]}

    # With tokenized_requests=False, lm-evaluation-harness writes an empty context in this way.
    actual = complete(prompt="<s>Dx<s>", max_tokens=0, logprobs=0, echo=True).choices[0].logprobs
    tokens = [256, *b"Dx<s>"]
    expected = compute_logprobs(tokens)[range(5), tokens[1:]].tolist()
    assert actual.token_logprobs[1:] == pytest.approx(expected, abs=1e-4)

    events = [event.choices[0].logprobs for event in complete(prompt="Dx", logprobs=1, stream=True)]
    assert events[0].text_offset == [2]
    chat = client.chat.completions.create(
        model="parallax",
        messages=[{"role": "user", "content": "Dx"}],
        max_tokens=3,
        temperature=0,
        logprobs=True,
        top_logprobs=3,
    ).choices[0]
    content = chat.logprobs.content
    assert [item.logprob for item in content] == [event.token_logprobs[0] for event in events[:3]]
    assert (
        b"".join(bytes(item.bytes) for item in content).decode(errors="replace")
        == chat.message.content
    )
    expected = compute_logprobs([256, *b"Dx"])[-1].topk(3).values.tolist()
    assert [top.logprob for top in content[0].top_logprobs] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize(("adapter_mb", "note"), [(0.3, ""), (0.5, "--max-lora-rank 32")])
def test_export_names_the_vllm_option_for_a_high_rank(start_server, tmp_path, adapter_mb, note):
    backend, spec = FakeBackend(), create_tiny_model_spec(adapter_mb)
    backend.manifest = replace(backend.manifest, model=spec)
    backend.weights = {10: Weights([1] * spec.parameter_count)}
    arguments = ["export", "--url", start_server(backend).url, "-o", str(tmp_path)]
    result = CliRunner().invoke(app, arguments)
    assert result.stdout == f"{tmp_path / 'parallax-step-000000010'}\n"
    assert note in result.stderr and bool(note) == bool(result.stderr)


def test_stream_helper_counts_each_logprob_once(start_server):
    server = start_server(FakeBackend(STEPS), uses_worker=True)
    completions = OpenAI(base_url=f"{server.url}/v1", api_key="unused").chat.completions
    options = {"model": "parallax", "max_tokens": 3, "temperature": 0, "logprobs": True, "n": 3}
    options["messages"] = [{"role": "user", "content": PROMPT}]
    expected = [len(choice.logprobs.content) for choice in completions.create(**options).choices]
    with completions.stream(**options) as stream:
        choices = stream.until_done().current_completion_snapshot.choices
    assert [len(choice.logprobs.content) for choice in choices] == expected == [3, 3, 3]


def test_text_prompt_keeps_its_line_endings_as_in_stock_peft(start_server, tmp_path):
    server = start_server(FakeBackend(STEPS), uses_worker=True)
    client, tokenizer, texts = Client(server.url), ByteTokenizer(), set()
    directory = client.export_version(tmp_path)
    stock_model = PeftModel.from_pretrained(create_tiny_model(MODEL), directory).eval()
    for prompt in ("pain\nfever\n", "pain\r\nfever\r\n"):
        tokens = torch.tensor([tokenizer.start_tokens + list(prompt.encode())])
        output = stock_model.generate(input_ids=tokens, max_new_tokens=16, do_sample=False)
        expected = tokenizer.decode_tokens(output[0, tokens.shape[1] :].tolist())
        assert client.complete(prompt, temperature=0).text == expected
        texts.add(expected)
    assert len(texts) == 2

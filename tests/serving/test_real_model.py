"""The server with its real inference worker, checked against stock PEFT."""

from concurrent.futures import ThreadPoolExecutor

import torch
from peft import PeftModel

from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.serving.client import Client
from parallax_walk.training.replay import load_model
from parallax_walk.training.tiny_model import create_tiny_model
from tests.serving.fakes import MODEL, FakeBackend

PROMPT = "Assessment and plan:"
STEPS = (10, 20, 30)


def test_answers_equal_those_of_the_exported_adapter(start_server, tmp_path):
    server = start_server(FakeBackend(STEPS), uses_worker=True)
    client = Client(server.url)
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
    assert server.post_completion(prompt="a" * 10_000).status == 400

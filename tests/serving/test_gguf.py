"""GGUF exports, checked against a real llama.cpp server."""

import shutil

import numpy as np
import pytest
import torch
import urllib3
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.adapter.weights import Weights
from parallax_walk.cli.app import app
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.spec import create_model_spec, create_tiny_model_spec
from parallax_walk.serving.gguf_export import INTERLEAVES_ROWS
from parallax_walk.training.replay import load_model
from parallax_walk.training.tiny_model import create_tiny_model
from tests.inference.generation_helpers import generate_chunks
from tests.model.checkpoints import GROUPED, get_auto_class, save_model
from tests.serving.fakes import MODEL, FakeBackend
from tests.serving.gguf_models import start_llama_server, write_base_gguf

PROMPT = [5, 40, 77, 130, 9, 201, 18, 64]
OVERRIDES = {
    "gemma3": {"layer_types": ["full_attention"] * 2, "query_pre_attn_scalar": 8},
    "phi3": {"rope_parameters": {"rope_type": "default", "rope_theta": 10000.0}},
    "qwen2": GROUPED,
    "qwen3": GROUPED,
}


def export_gguf(server, directory, base_path):
    arguments = ["export", "--url", server.url, "-o", str(directory), "--gguf", str(base_path)]
    return CliRunner().invoke(app, arguments, catch_exceptions=False).stdout.strip()


@pytest.mark.skipif(shutil.which("llama-server") is None, reason="needs llama-server on PATH")
@pytest.mark.parametrize("architecture", INTERLEAVES_ROWS)
def test_greedy_answer_of_llama_cpp_equals_the_nodes(start_server, tmp_path, architecture):
    directory = save_model(tmp_path / "model", architecture, **OVERRIDES.get(architecture, {}))
    base_model = get_auto_class(architecture).from_pretrained(directory)
    write_base_gguf(tmp_path / "base.gguf", base_model, architecture)
    spec, backend = create_model_spec(directory, rank=4, alpha=6.0), FakeBackend()
    weights = Weights(np.random.default_rng(0).integers(-60, 60, spec.parameter_count), 0.003)
    backend.manifest, backend.weights[10] = replace(backend.manifest, model=spec), weights
    exported = export_gguf(start_server(backend), tmp_path, tmp_path / "base.gguf")

    model = load_model(spec)
    model.load_values(weights.values, weights.grid_step)
    request = GenerationRequest(PROMPT, max_tokens=12, temperature=0, top_logprob_count=0)
    expected = [chunk.logprobs[0] for chunk in generate_chunks(model, [request])[0]]
    options = ["-m", tmp_path / "base.gguf", "--lora", f"{exported}/adapter.gguf", "-t", 1]
    options += ["-c", 256, "-np", 1, "-ctk", "f32", "-ctv", "f32", "-fa", "off"]
    with start_llama_server(*options) as url:
        body = {"prompt": PROMPT, "n_predict": 12, "temperature": 0, "n_probs": 1}
        answer = urllib3.request("POST", f"{url}/completion", json=body).json()
    actual = answer["completion_probabilities"]
    assert len(expected) == 12
    assert [model.tokenizer.get_token_bytes(item["id"]) for item in actual] == [
        item.token_bytes for item in expected
    ]
    assert [item["logprob"] for item in actual] == pytest.approx(
        [item.logprob for item in expected], abs=0.02
    )


@pytest.mark.parametrize("architecture", INTERLEAVES_ROWS)
def test_variant_of_the_same_shape_is_refused(start_server, tmp_path, architecture):
    directory = save_model(tmp_path / "model", architecture, **OVERRIDES.get(architecture, {}))
    model = get_auto_class(architecture).from_pretrained(directory)
    norms = [
        value.data for name, value in model.named_parameters() if "norm" in name or "ln_" in name
    ]
    for values in norms:
        values.copy_(torch.linspace(0.3, 2, values.numel()).view_as(values))
    model.save_pretrained(directory)
    spec, backend = create_model_spec(directory, rank=2), FakeBackend()
    backend.manifest = replace(backend.manifest, model=spec)
    backend.weights[10] = Weights(np.ones(spec.parameter_count, np.int16), 0.003)
    server = start_server(backend)
    for values in norms:
        values.copy_(values.bfloat16())
    write_base_gguf(tmp_path / "rounded.gguf", model, architecture)
    assert export_gguf(server, tmp_path / "first", tmp_path / "rounded.gguf")
    for values in norms:
        values[3] *= 1.02
    write_base_gguf(tmp_path / "variant.gguf", model, architecture)
    with pytest.raises(ConfigurationError, match="other weights than the adapter's base model"):
        export_gguf(server, tmp_path / "second", tmp_path / "variant.gguf")
    assert list((tmp_path / "second").iterdir()) == []
    # A site whose own file is not the manifest's vouches for nothing.
    model.save_pretrained(directory)
    assert start_server(backend).send_request("GET", "/v1/runs/1/final-norm").status == 404


def test_gguf_is_added_to_an_earlier_export(start_server, tmp_path):
    server = start_server()
    write_base_gguf(tmp_path / "base.gguf", create_tiny_model(MODEL), "llama")
    CliRunner().invoke(app, ["export", "--url", server.url, "-o", str(tmp_path)])
    for _ in range(2):
        assert (
            tmp_path / export_gguf(server, tmp_path, tmp_path / "base.gguf") / "adapter.gguf"
        ).exists()


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("size", "has no tensor of shape"),
        ("architecture", "has architecture olmo"),
        ("truncation", "is not a GGUF base model"),
        ("empty", "is not a GGUF base model"),
    ],
)
def test_wrong_base_model_exports_nothing(start_server, tmp_path, fault, message):
    path, output_directory = tmp_path / "base.gguf", tmp_path / "adapters"
    output_directory.mkdir()
    model = create_tiny_model(create_tiny_model_spec(0.2) if fault == "size" else MODEL)
    write_base_gguf(path, model, "olmo" if fault == "architecture" else "llama")
    path.write_bytes(path.read_bytes()[: {"truncation": 3000, "empty": 0}.get(fault)])
    with pytest.raises(ConfigurationError, match=message):
        export_gguf(start_server(), output_directory, path)
    assert list(output_directory.iterdir()) == []

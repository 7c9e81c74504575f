"""The 4-bit base model, on bitsandbytes' CPU backend."""

import importlib.util
import sys

import pytest
import torch
import transformers
from peft import PeftModel

from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.model_check import load_checked_model
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.spec import create_model_spec
from parallax_walk.training.replay import evaluate_loss, load_model, replay_visit
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.model.checkpoints import save_model
from tests.workers.worker_setup import NOTES, SETTINGS


@pytest.mark.skipif(not importlib.util.find_spec("bitsandbytes"), reason="needs the extra nf4")
def test_nf4_base_trains_serves_and_exports(tmp_path):
    directory = save_model(
        tmp_path / "base", "llama", hidden_size=64, intermediate_size=128, head_dim=16
    )
    spec = load_checked_model(directory, SETTINGS, dtype="nf4").spec
    assert spec.tensors == create_model_spec(directory).tensors
    initial = create_initial_weights(spec, SETTINGS)
    weights = replay_visit(initial, spec, SETTINGS, NOTES, 0, 0, 4)
    initial_loss = evaluate_loss(initial, spec, SETTINGS, NOTES)
    assert evaluate_loss(weights, spec, SETTINGS, NOTES) < initial_loss
    model = load_model(spec)
    assert not getattr(sys.modules["bitsandbytes.backends.cpu.ops"], "get_kernel", None)
    assert model.module.model.layers[0].mlp.up_proj.base_layer.weight.nbytes == 64 * 128 // 2
    assert {factor.dtype for factor in model.factors} == {torch.float32}

    # Serving follows training in one model, as in a fork server.
    [chunks] = generate_chunks(model, [GenerationRequest("Dx", max_tokens=4, temperature=0)])
    assert replay_visit(initial, spec, SETTINGS, NOTES, 0, 0, 4) == weights
    write_peft_adapter(tmp_path / "adapter", weights, spec)
    quantization = transformers.BitsAndBytesConfig(
        load_in_4bit=True,
        bnb_4bit_quant_type="nf4",
        bnb_4bit_use_double_quant=True,
        bnb_4bit_compute_dtype="bfloat16",
    )
    base_model = transformers.AutoModelForCausalLM.from_pretrained(
        directory, dtype="bfloat16", quantization_config=quantization, device_map="cpu"
    )
    stock_model = PeftModel.from_pretrained(base_model, tmp_path / "adapter")
    prompt = torch.tensor([model.tokenizer.encode_text("Dx")])
    output = stock_model.generate(input_ids=prompt, max_new_tokens=4, do_sample=False)
    assert join_text(chunks) == model.tokenizer.decode_tokens(output[0, 2:].tolist())


def test_missing_library_is_named(tmp_path, monkeypatch):
    directory = save_model(tmp_path, "llama")
    create_model_spec(directory)
    monkeypatch.setitem(sys.modules, "bitsandbytes", None)
    with pytest.raises(ConfigurationError, match=r"install parallax-walk\[nf4\]"):
        create_model_spec(directory, dtype="nf4")

"""`consortium init` pins a model permanently, so it must refuse every unusable one."""

import json

import pytest
import torch
import transformers
from msgspec.structs import replace
from peft import PeftModel
from safetensors.torch import load_file, save_file

from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.model_check import load_checked_model
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.files import compute_file_hashes
from parallax_walk.model.lora import describe_factors
from parallax_walk.model.spec import create_model_spec
from tests.model.checkpoints import save_model
from tests.workers.worker_setup import SETTINGS


@pytest.mark.parametrize(
    ("name", "replacement", "message"),
    [
        ("lm_head.weight", None, "incomplete.*lm_head.weight"),
        ("model.layers.1.mlp.up_proj.weight", None, "incomplete.*up_proj"),
        ("model.norm.weight", torch.ones(3), "incomplete.*model.norm.weight"),
        ("model.norm.weight", torch.full((32,), torch.nan), "not finite"),
    ],
)
def test_damaged_checkpoint_is_refused(tmp_path, name, replacement, message):
    spec = create_model_spec(save_model(tmp_path, "mistral"))
    tensors = load_file(tmp_path / "model.safetensors") | {name: replacement}
    tensors = {key: value.clone() for key, value in tensors.items() if value is not None}
    save_file(tensors, tmp_path / "model.safetensors", {"format": "pt"})
    with pytest.raises(ConfigurationError, match=message):
        load_checked_model(str(tmp_path), SETTINGS)
    if "incomplete" in message:
        # Release 0.2.0 signed such checkpoints.
        with pytest.raises(ConfigurationError, match=message):
            AdapterModel(replace(spec, file_hashes=compute_file_hashes(tmp_path)), WorkerConfig())


@pytest.mark.parametrize(
    ("model_type", "options", "message"),
    [
        ("bert", {"auto_class": transformers.AutoModelForMaskedLM}, "depends on later tokens"),
        ("llama", {"vocab_size": 200}, "only 200 embeddings"),
        ("gpt2", {"max_position_embeddings": 32}, "sequence_length is 48"),
        ("t5", {"auto_class": transformers.AutoModelForSeq2SeqLM, "d_ff": 8}, "encoder-decoder"),
    ],
)
def test_unusable_model_is_refused(tmp_path, model_type, options, message):
    with pytest.raises(ConfigurationError, match=message):
        load_checked_model(save_model(tmp_path, model_type, **options), SETTINGS)


def test_failing_completion_is_reported(tmp_path, monkeypatch):
    def fail_update(*_, **__):
        raise RuntimeError("no cache")

    monkeypatch.setattr(transformers.cache_utils.DynamicLayer, "update", fail_update)
    with pytest.raises(ConfigurationError, match="fails in a completion with RuntimeError"):
        load_checked_model(save_model(tmp_path, "llama"), SETTINGS)


def test_named_targets_stay_out_of_the_vision_tower(tmp_path):
    spec = create_model_spec(save_model(tmp_path, "gemma3"), target_modules=["q_proj"])
    assert len(spec.tensors) == 4
    assert all("language_model" in tensor.name for tensor in spec.tensors)
    with pytest.raises(ConfigurationError, match="fc1 is not a linear layer that text"):
        create_model_spec(str(tmp_path), target_modules=["fc1"])


@pytest.mark.parametrize(
    ("model_type", "old_prefix"),
    [("gemma3", "language_model.model."), ("qwen3_5", "model.")],
)
def test_manifest_with_paths_of_another_release_loads(tmp_path, model_type, old_prefix):
    spec = create_model_spec(save_model(tmp_path, model_type))
    tensors = [
        replace(tensor, name=tensor.name.replace("model.language_model.", old_prefix))
        for tensor in spec.tensors
    ]
    assert tuple(tensors) != spec.tensors
    if model_type == "gemma3":
        # Release 0.2.0 adapted the vision tower, here under its path in transformers 5.0.
        path = "model.vision_tower.vision_model.encoder.layers.0.self_attn.q_proj"
        tensors += describe_factors(path, torch.nn.Linear(32, 32), spec.rank)
    old_spec = replace(spec, tensors=tuple(tensors))
    weights = torch.randn(old_spec.parameter_count, generator=torch.Generator().manual_seed(0))
    logits = []
    for model in (AdapterModel(spec, WorkerConfig()), AdapterModel(old_spec, WorkerConfig())):
        model.flat_weights.copy_(weights[: model.spec.parameter_count] / 10)
        logits.append(model.module(input_ids=torch.arange(1, 9)[None].to(model.device)).logits)
    assert torch.equal(*logits)
    with pytest.raises(ConfigurationError, match="matches no single layer"):
        AdapterModel(replace(spec, rank=3), WorkerConfig())


def test_multimodal_export_has_the_paths_of_the_checkpoint(tmp_path):
    directory = save_model(tmp_path / "base", "qwen3_5")
    spec = create_model_spec(directory)
    write_peft_adapter(tmp_path, create_initial_weights(spec, SETTINGS), spec)
    paths = json.loads((tmp_path / "adapter_config.json").read_text())["target_modules"]
    assert all(path.startswith("model.language_model.layers.") for path in paths)
    assert set(load_file(tmp_path / "adapter_model.safetensors")) == {
        f"base_model.model.{path}.lora_{factor}.weight" for path in paths for factor in "AB"
    }
    text_model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    with pytest.raises(ValueError, match=r"not found|No modules were targeted"):
        PeftModel.from_pretrained(text_model, tmp_path)

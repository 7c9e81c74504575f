"""An imported adapter computes what stock PEFT computes with it, or it is refused."""

import json

import numpy as np
import peft
import pytest
import torch
import transformers
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from parallax_walk.adapter.export import (
    BASE_MODEL_FILE_NAME,
    CONFIG_FILE_NAME,
    WEIGHTS_FILE_NAME,
    write_peft_adapter,
)
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.files import verify_file_hashes
from parallax_walk.model.pinning import pin_model
from tests.model.checkpoints import save_model

TOKENS = torch.arange(1, 13)[None]
LFS_POINTER = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'0' * 64}\nsize 99\n"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return pin_model(save_model(tmp_path_factory.mktemp("base"), "llama"), rank=4)


def save_stock_adapter(directory, spec, **options):
    """Return the logits of a random adapter."""
    torch.manual_seed(0)
    options = {"r": 4, "lora_alpha": 8, "target_modules": list(spec.target_modules)} | options
    base = transformers.AutoModelForCausalLM.from_pretrained(spec.name)
    stock = peft.get_peft_model(base, peft.LoraConfig(task_type="CAUSAL_LM", **options)).eval()
    for name, parameter in stock.named_parameters():
        if "lora_B" in name:
            torch.nn.init.normal_(parameter, std=0.05)
    stock.save_pretrained(directory)
    return stock(input_ids=TOKENS).logits


def edit_config(directory, **changes):
    path = directory / CONFIG_FILE_NAME
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_rslora": True},
        {"lora_alpha": 3, "lora_dropout": 0.1},
        {"init_lora_weights": "gaussian"},
    ],
)
def test_imported_adapter_has_the_logits_of_stock_peft(tmp_path, model, options):
    expected = save_stock_adapter(tmp_path, model.spec, **options)
    weights = read_peft_adapter(tmp_path, model.spec)
    model.load_values(weights.values, weights.grid_step)
    torch.testing.assert_close(model.module(input_ids=TOKENS).logits, expected, atol=1e-3, rtol=0)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("init_lora_weights", "pissa"),
        ("init_lora_weights", "pissa_niter_4"),
        ("init_lora_weights", "olora"),
        ("init_lora_weights", "loftq"),
        ("alora_invocation_tokens", [1, 2]),
        ("use_dora", True),
        ("alpha_pattern", {"q_proj": 1}),
        ("layer_replication", [[0, 1], [0, 2]]),
        ("peft_type", "ADALORA"),
        ("option_of_a_later_release", 0),
        ("base_model_name_or_path", "other/model"),
        ("base_model_name_or_path", None),
        ("revision", "1" * 40),
        ("revision", "1234567"),
        ("revision", "step1000"),
    ],
)
def test_option_that_changes_the_result_is_refused_by_name(tmp_path, model, name, value):
    save_stock_adapter(tmp_path, model.spec)
    edit_config(tmp_path, **{name: value})
    with pytest.raises(ConfigurationError, match=f" {name} (=|is) "):
        read_peft_adapter(tmp_path, replace(model.spec, revision="0" * 40))


def test_export_identifies_its_base_model_by_hash_and_states_its_quantization(tmp_path, model):
    spec = replace(model.spec, dtype="nf4")
    weights = Weights(np.random.default_rng(0).integers(-9, 9, spec.parameter_count), 0.01)
    write_peft_adapter(tmp_path, weights, spec)
    quantization = json.loads((tmp_path / BASE_MODEL_FILE_NAME).read_text())["quantization_config"]
    assert transformers.BitsAndBytesConfig(**quantization).quantization_method() == "nf4"
    imported = read_peft_adapter(tmp_path, replace(spec, name="/another/directory"))
    assert np.array_equal(imported.values, weights.values)
    with pytest.raises(ConfigurationError, match="weight files differ"):
        read_peft_adapter(tmp_path, replace(spec, file_hashes={"model.safetensors": "00"}))


def test_outlier_rounds_no_other_weight_away(tmp_path, model):
    save_stock_adapter(tmp_path, model.spec)
    tensors, name = load_file(tmp_path / WEIGHTS_FILE_NAME), model.spec.tensors[3].name
    tensors[name][0, 0] = 1e3
    save_file(tensors, tmp_path / WEIGHTS_FILE_NAME)
    weights = read_peft_adapter(tmp_path, model.spec)
    expected = np.concatenate([tensors[tensor.name].ravel() for tensor in model.spec.tensors])
    assert np.abs(weights.values * weights.grid_step - expected).max() < 5e-4
    tensors[name][0, 0] = 1e6
    save_file(tensors, tmp_path / WEIGHTS_FILE_NAME)
    with pytest.raises(ConfigurationError, match=f"{name} .* has a weight of 1e\\+06"):
        read_peft_adapter(tmp_path, model.spec)


def test_git_lfs_pointer_is_named(tmp_path, model):
    save_stock_adapter(tmp_path, model.spec)
    (tmp_path / WEIGHTS_FILE_NAME).write_text(LFS_POINTER)
    with pytest.raises(
        ConfigurationError, match=r"adapter_model\.safetensors is a Git LFS pointer"
    ):
        read_peft_adapter(tmp_path, model.spec)
    (tmp_path / "model.safetensors").write_text(LFS_POINTER)
    with pytest.raises(ConfigurationError, match=r"/model\.safetensors is a Git LFS pointer"):
        pin_model(str(tmp_path))
    with pytest.raises(ConfigurationError, match=r"/model\.safetensors is a Git LFS pointer"):
        verify_file_hashes(tmp_path, model.spec.file_hashes)

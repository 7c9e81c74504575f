"""Reading adapters and evaluation texts into a manifest."""

import json

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file

from parallax_walk.adapter.export import CONFIG_FILE_NAME, WEIGHTS_FILE_NAME, write_peft_adapter
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.admin.authority import Authority
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.notes.note import PromptCompletion, decode_note
from tests.admin.consortia import create_consortium, run_command

MODEL = create_tiny_model_spec(0.05)


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_adapter(directory, model=MODEL):
    weights = Weights(np.random.default_rng(0).integers(-300, 300, model.parameter_count), 0.0007)
    write_peft_adapter(directory, weights, model)
    return weights


def test_export_is_restored_on_its_grid(tmp_path):
    weights = write_adapter(tmp_path)
    restored = read_peft_adapter(tmp_path, MODEL)
    assert np.array_equal(restored.values, weights.values)
    assert np.float32(restored.grid_step) == np.float32(weights.grid_step)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_other_adapter_is_rounded_to_16_bits(tmp_path, dtype):
    write_adapter(tmp_path)
    generator = torch.Generator().manual_seed(0)
    tensors = {t.name: torch.randn(t.shape, generator=generator).to(dtype) for t in MODEL.tensors}
    save_file(tensors, tmp_path / WEIGHTS_FILE_NAME)
    weights = read_peft_adapter(tmp_path, MODEL)
    expected = torch.cat([tensor.flatten().float() for tensor in tensors.values()]).numpy()
    assert np.abs(weights.values * weights.grid_step - expected).max() < 1e-4


@pytest.mark.parametrize(
    ("config_changes", "edit_tensors", "message"),
    [
        ({"r": 99}, None, "has r = 99"),
        ({"lora_alpha": 0}, None, "lora_alpha must be positive"),
        ({"use_dora": True}, None, "plain LoRA"),
        ({"r": "eight"}, None, "not a PEFT configuration"),
        ({}, lambda tensors: tensors.popitem(), "has shape None"),
        ({}, lambda tensors: next(iter(tensors.values())).fill_(torch.nan), "largest weight"),
    ],
)
def test_unsuitable_adapter_is_refused(tmp_path, config_changes, edit_tensors, message):
    write_adapter(tmp_path)
    config = tmp_path / CONFIG_FILE_NAME
    config.write_text(json.dumps(json.loads(config.read_text()) | config_changes))
    if edit_tensors:
        tensors = {k: v.clone() for k, v in load_file(tmp_path / WEIGHTS_FILE_NAME).items()}
        edit_tensors(tensors)
        save_file(tensors, tmp_path / WEIGHTS_FILE_NAME)
    with pytest.raises(ConfigurationError, match=message):
        read_peft_adapter(tmp_path, MODEL)


def test_new_consortium_orders_its_adapter_in_the_first_manifest(tmp_path):
    for site_id in "abc":
        run_command("site", "init", site_id, "--directory", site_id, "--listen", "127.0.0.1:0")
    (tmp_path / "sites.csv").write_text("site_id,region,address\na,x,127.0.0.1:1\nb,y\nc,z\n")
    command = ("consortium", "init", "sites.csv", "--requests", ".", "--model", "parallax-tiny")
    run_command(*command, "--authority", "first")
    model = Authority(tmp_path / "first").load_manifest().model
    write_adapter(tmp_path / "adapter", model)
    run_command(*command, "--adapter", "adapter", "--set", "evaluation.max_held_count=5")
    manifest = Authority(tmp_path / "authority").load_manifest()
    expected_hash = read_peft_adapter(tmp_path / "adapter", model).weights_hash
    assert manifest.rollback.version.weights_hash == expected_hash
    assert (manifest.rollback.serial, manifest.rollback.is_import) == (1, True)
    assert manifest.evaluation.max_held_count == 5


def test_texts_are_pinned_within_limits_and_cleared(tmp_path):
    authority = create_consortium(tmp_path)
    (tmp_path / "texts.csv").write_text("\ufeffid,text\r\n1,Fièvre élevée.\r\n2,No cough.\r\n")
    run_command("consortium", "pin-texts", "texts.csv")
    run_command("consortium", "set", "evaluation.max_loss_increase=0.1")
    for name, content, message in [
        ("many.jsonl", '{"text": "A sentence."}\n' * 513, "at most 512"),
        ("empty.jsonl", "", "no valid note"),
    ]:
        (tmp_path / name).write_text(content)
        with pytest.raises(ParallaxError, match=message):
            run_command("consortium", "pin-texts", name)
    with pytest.raises(ConfigurationError, match="max_repetition must be a positive"):
        run_command("consortium", "set", "evaluation.max_repetition=0")
    assert authority.load_manifest().evaluation_texts == ("Fièvre élevée.", "No cough.")
    (tmp_path / "chat.jsonl").write_text('{"prompt": "Fever?", "completion": "No."}\n')
    run_command("consortium", "pin-texts", "chat.jsonl")
    [example] = authority.load_manifest().evaluation_texts
    assert decode_note(example.encode()) == PromptCompletion("Fever?", "No.")
    run_command("consortium", "pin-texts", "--clear")
    manifest = authority.load_manifest()
    assert (manifest.evaluation_texts, manifest.evaluation.max_loss_increase) == ((), 0.1)

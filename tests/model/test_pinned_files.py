"""Only files whose hash is in the manifest determine the base model."""

import json

import pytest
import torch
import transformers
from msgspec.structs import replace
from peft import LoraConfig, get_peft_model
from safetensors.torch import load_file, save_file

from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pinning import add_file_hashes, pin_model
from tests.admin.consortia import create_consortium
from tests.model.checkpoints import save_model


def save_sharded_model(directory, shard_name, save_shard=save_file):
    save_model(directory, "gpt_neox")
    tensors = load_file(directory / "model.safetensors")
    head = {"embed_out.weight": tensors.pop("embed_out.weight")}
    save_file(tensors, directory / "model-1.safetensors")
    save_shard(head, directory / shard_name)
    (directory / "model.safetensors").unlink()
    weight_map = dict.fromkeys(tensors, "model-1.safetensors") | dict.fromkeys(head, shard_name)
    index = {"metadata": {}, "weight_map": weight_map}
    (directory / "model.safetensors.index.json").write_text(json.dumps(index))
    return head


def test_adapter_and_template_in_the_model_directory_have_no_effect(tmp_path):
    original = pin_model(save_model(tmp_path, "llama"), target_modules=["q_proj"])
    config = LoraConfig(target_modules=["up_proj"], init_lora_weights=False)
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    get_peft_model(base, config).save_pretrained(tmp_path)
    (tmp_path / "additional_chat_templates").mkdir()
    (tmp_path / "additional_chat_templates" / "default.jinja").write_text("another template")
    loaded = AdapterModel(original.spec, WorkerConfig())
    tokens, messages = torch.arange(1, 9)[None], [ChatMessage("user", "pain")]
    assert torch.equal(loaded.module(tokens).logits, original.module(tokens).logits)
    assert loaded.tokenizer.encode_chat(messages) == original.tokenizer.encode_chat(messages)


def test_shard_with_any_name_is_pinned(tmp_path):
    head = save_sharded_model(tmp_path, "head.safetensors")
    spec = pin_model(str(tmp_path)).spec
    hashes = {name: digest for name, digest in spec.file_hashes.items() if "head" not in name}
    with pytest.raises(ConfigurationError, match=r"head\.safetensors is not in the manifest"):
        AdapterModel(replace(spec, file_hashes=hashes), WorkerConfig())
    save_file({name: tensor + 1 for name, tensor in head.items()}, tmp_path / "head.safetensors")
    with pytest.raises(ConfigurationError, match=r"head\.safetensors has hash"):
        AdapterModel(spec, WorkerConfig())


@pytest.mark.parametrize(
    ("name", "save_shard"),
    [("head.bin", torch.save), ("head.model", torch.save), ("../head.safetensors", save_file)],
)
def test_pickled_or_external_shard_is_refused(tmp_path, name, save_shard):
    save_sharded_model(tmp_path / "model", name, save_shard)
    with pytest.raises(ConfigurationError, match=f"names the shard {name}"):
        pin_model(str(tmp_path / "model"))


def test_missing_hashes_can_be_added_to_a_manifest(tmp_path):
    directory = tmp_path / "model"
    save_sharded_model(directory, "head.safetensors")
    for path in directory.glob("tokenizer*"):
        path.unlink()
    pieces = ["<|endoftext|>", "<|startoftext|>", "<SP>", *"Tabcdefghijklmnopqrstuvwxyz,."]
    (directory / "vocab.txt").write_text("\n".join(pieces))
    (directory / "emoji.json").write_text('{"emoji": {}, "emoji_inv": {}}')
    (directory / "tokenizer_config.json").write_text(
        '{"tokenizer_class": "GPTNeoXJapaneseTokenizer"}'
    )
    spec = pin_model(str(directory)).spec
    assert "emoji.json" in spec.file_hashes
    manifest = create_consortium(tmp_path).load_manifest()
    for name in ("emoji.json", "head.safetensors"):
        hashes = {other: digest for other, digest in spec.file_hashes.items() if other != name}
        earlier = replace(manifest, model=replace(spec, file_hashes=hashes))
        with pytest.raises(ConfigurationError, match="consortium pin-model"):
            AdapterModel(earlier.model, WorkerConfig())
        assert add_file_hashes(earlier.model, None) == spec
        check_successor(earlier, replace(manifest, serial=2, model=spec))
        with pytest.raises(ConfigurationError, match="changes the model"):
            check_successor(replace(manifest, model=spec), replace(earlier, serial=2))


def test_directory_of_the_previous_model_names_where_the_next_one_belongs(tmp_path):
    spec = pin_model(save_model(tmp_path / "source", "llama")).spec
    spec = replace(spec, name="publisher/second")
    previous = save_model(tmp_path / "models", "gpt_neox")
    with pytest.raises(ConfigurationError, match=f"publisher/second to {previous}/second$"):
        AdapterModel(spec, WorkerConfig(model_directory=str(previous)))
